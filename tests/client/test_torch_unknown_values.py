"""A restart loses no trained value silently, whatever the program did before the adapter saw its module."""

import contextlib
import threading

import pytest

from fedkin import ConfigurationError, OutcomeUnknownError, UploadRefusedError
from tests.client.torch_modules import (
    Network,
    assert_state,
    copy_state,
    create_checkpoint,
    create_module_with_constant,
    federation,
    load_checkpoint,
    nn,
    restart,
    torch,
    train_and_sync,
    train_module,
)

# isort: split
from fedkin.client.pytorch import TorchAdapter, export_parameters, local_tensors

__all__ = ["federation"]


def test_checkpoint_from_named_parameters_is_refused_until_keep_module_decides(federation):
    torch.manual_seed(1)
    train_and_sync(federation.create_client(), module := Network())
    synced_state = copy_state(module)
    train_module(module)
    resumed = load_checkpoint(checkpoint := copy_state(module))
    for _ in range(2):
        with pytest.raises(ConfigurationError, match=r"body\.0\.weight.*keep_module=True.*keep_module=False"):
            restart(federation, resumed)
    assert_state(restart(federation, resumed, keep_module=True), checkpoint)
    with pytest.raises(ConfigurationError, match="keep_module=True"):
        restart(federation, load_checkpoint(checkpoint))
    assert_state(restart(federation, load_checkpoint(checkpoint), keep_module=False), synced_state)


def test_seeded_and_random_modules_and_older_checkpoints_are_replaced_without_an_error(
    federation, monkeypatch
):
    def create_module(seed):
        torch.manual_seed(seed)
        return Network()

    monkeypatch.setattr("fedkin.client.pytorch.inference.checkpoints._MAX_EARLIER_BYTES", 1500)
    adapter = TorchAdapter(federation.create_client(), module := create_module(0))
    checkpoints = []
    for _ in range(20):
        train_module(module, 1)
        checkpoints.append(create_checkpoint(module))
        adapter.sync()
    assert (federation.directory / "a" / "earlier-checkpoints-1.txt").stat().st_size < 2000
    for restarted in (*map(load_checkpoint, checkpoints[-2:]), *map(create_module, range(100))):
        assert_state(restart(federation, restarted), copy_state(module))


@pytest.mark.parametrize(
    "change_module",
    [lambda module: setattr(module, "head", nn.Linear(6, 1)), nn.SyncBatchNorm.convert_sync_batchnorm],
    ids=["head", "normalization"],
)
def test_checkpoint_of_a_layer_that_was_replaced_since_the_sync_is_kept(federation, change_module):
    train_and_sync(federation.create_client(), module := Network())
    change_module(module)
    train_module(module)
    assert_state(restart(federation, load_checkpoint(create_checkpoint(module))), copy_state(module))


def create_frozen_module():
    torch.manual_seed(0)
    return nn.Sequential(
        nn.Sequential(nn.Linear(4, 8), nn.BatchNorm1d(8)).requires_grad_(False), nn.Linear(8, 1)
    )


def create_quantized_module():
    quantization = torch.ao.quantization
    module = nn.Sequential(quantization.QuantStub(), nn.Linear(4, 1), quantization.DeQuantStub())
    module.qconfig = quantization.get_default_qat_qconfig("x86")
    return quantization.prepare_qat(module)


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("create_module", [create_frozen_module, create_quantized_module])
def test_statistics_of_a_kept_module_survive_a_restart(single_node, create_federation, create_module):
    federation = create_federation(single_node, export_parameters(create_module()))
    train_module(module := create_module())
    TorchAdapter(federation.create_client(), module, keep_module=True).sync()
    assert_state(restart(federation, create_module()), copy_state(module))


def create_projected_module(is_frozen, seed):
    projection = nn.Identity()
    projection.register_buffer("matrix", torch.randn(4, 4, generator=torch.Generator().manual_seed(seed)))
    if is_frozen:
        projection.gain = nn.Parameter(torch.ones(1), requires_grad=False)
    return nn.Sequential(nn.Linear(4, 1), projection)


@pytest.mark.parametrize("is_frozen", [False, True])
def test_random_buffer_of_an_excluded_or_frozen_layer_is_refused(single_node, create_federation, is_frozen):
    parameters = export_parameters(create_projected_module(is_frozen, 0), exclude=() if is_frozen else "1")
    federation = create_federation(single_node, parameters)
    train_and_sync(federation.create_client(), module := create_projected_module(is_frozen, 0))
    assert_state(restart(federation, create_projected_module(is_frozen, 0)), copy_state(module))
    with pytest.raises(ConfigurationError, match=r"'1\.matrix' was (constant|frozen) with other values"):
        restart(federation, create_projected_module(is_frozen, 1))


def test_buffer_from_a_checkpoint_is_no_constant(single_node, create_federation):
    federation = create_federation(
        single_node, export_parameters(create_projected_module(False, 0), exclude="1")
    )
    TorchAdapter(federation.create_client(), module := create_projected_module(False, 0))
    module[1].matrix.fill_(5)
    (resumed := create_projected_module(False, 0)).load_state_dict(create_checkpoint(module))
    train_and_sync(federation.create_client(), resumed)
    assert_state(restart(federation, create_projected_module(False, 0)), copy_state(resumed))


def test_head_fits_the_body_while_another_process_syncs(federation, monkeypatch):
    adapter = train_and_sync(federation.create_client(), module := Network())
    expected, read_file = copy_state(module), local_tensors._read_file
    train_module(module)
    thread = threading.Thread(target=adapter.sync)

    def read_after_a_sync(path):
        thread.start()
        thread.join(2)  # The sync ends here unless the directory is locked.
        return read_file(path)

    monkeypatch.setattr(local_tensors, "_read_file", read_after_a_sync)
    assert_state(restart(federation), expected)
    thread.join()


def test_checkpoint_from_named_parameters_is_refused_before_the_first_sync(federation):
    torch.manual_seed(1)
    TorchAdapter(federation.create_client(), module := Network())
    train_module(module)
    with pytest.raises(ConfigurationError, match="keep_module=True"):
        restart(federation, load_checkpoint(copy_state(module)))


def create_partly_fixed_module(seed):
    torch.manual_seed(0)
    words, backbone = torch.randn(200, 16), nn.BatchNorm1d(4).requires_grad_(False)
    torch.manual_seed(seed)
    backbone(torch.randn(2, 4))
    module = nn.ModuleDict({"backbone": backbone, "words": nn.Embedding(202, 16), "hidden": nn.Linear(8, 8)})
    module.words.weight.data[:200] = words
    module.hidden.weight.data = torch.eye(8) + 0.01 * torch.randn(8, 8)
    return module


def test_partly_fixed_initialization_is_replaced_without_an_error(single_node, create_federation):
    federation = create_federation(single_node, export_parameters(create_partly_fixed_module(0)))
    TorchAdapter(federation.create_client(), module := create_partly_fixed_module(1)).sync()
    for seed in range(2, 30):
        restarted = restart(federation, create_partly_fixed_module(seed))
        torch.testing.assert_close(list(restarted.parameters()), list(module.parameters()), rtol=0, atol=0)


@pytest.mark.parametrize("keep_module", [False, True])
def test_constant_of_a_kept_or_checkpointed_module_is_not_replaced(federation, keep_module):
    if not keep_module:
        create_checkpoint(restart(federation, create_module_with_constant("", [0.0, 1.0])))
    module = create_module_with_constant("", [0.0, 1.0])
    TorchAdapter(federation.create_client(), module, keep_module=keep_module).sync()
    module = create_module_with_constant("", [2.0, 3.0])
    with pytest.raises(ConfigurationError, match="'product_bias' was constant with other values"):
        restart(federation, module)
    assert restart(federation, module, keep_unsaved_tensors=True).product_bias[0].tolist() == [2, 3]


def test_other_backbone_keeps_its_own_statistics(single_node, create_federation):
    federation = create_federation(single_node, export_parameters(create_frozen_module()))
    TorchAdapter(federation.create_client(), create_frozen_module(), keep_module=True).sync()
    module = create_frozen_module()
    module[0][0].weight.data += 1
    module[0][1].running_mean += 1
    expected = copy_state(module[0])
    assert_state(restart(federation, module, keep_unsaved_tensors=True)[0], expected)


@pytest.mark.parametrize("sync_count", [0, 3])
def test_checkpoint_of_a_seeded_and_sparsely_trained_embedding_is_refused(
    single_node, create_federation, sync_count
):
    def create_module():
        torch.manual_seed(0)
        return nn.Embedding(300, 16)

    federation = create_federation(single_node, export_parameters(create_module()))
    adapter = TorchAdapter(federation.create_client(), module := create_module())
    for _ in range(sync_count):
        module.weight.data[:60] += 0.1
        adapter.sync()
    module.weight.data[:60] += 0.1
    (resumed := create_module()).load_state_dict(copy_state(module))
    with pytest.raises(ConfigurationError, match="keep_module=True"):
        restart(federation, resumed)


def test_frozen_statistics_that_never_changed_are_the_program_s(single_node, create_federation):
    federation = create_federation(single_node, export_parameters(create_frozen_module()))
    TorchAdapter(federation.create_client(), create_frozen_module()).sync()
    (module := create_frozen_module())[0][1].running_mean += 1
    assert restart(federation, module)[0][1].running_mean[0] == 1


@pytest.mark.parametrize("has_synced", [False, True])
def test_second_adapter_of_a_trained_module_is_refused_until_keep_module_decides(federation, has_synced):
    adapter = TorchAdapter(federation.create_client(), module := Network())
    if has_synced:
        train_module(module)
        adapter.sync()
    synced_body = copy_state(restart(federation, module).body[0])
    train_module(module)
    expected = copy_state(module)
    with pytest.raises(ConfigurationError, match=r"body\.0\.weight.*keep_module=True.*keep_module=False"):
        restart(federation, module)
    assert_state(restart(federation, module, keep_module=True), expected)
    assert_state(restart(federation, module, keep_module=False).body[0], synced_body)


def test_second_adapter_loads_a_later_sync_of_another_module(federation):
    train_and_sync(client := federation.create_client(), module := Network())
    train_and_sync(client, other := Network())
    assert_state(restart(federation, module), copy_state(other))


@pytest.mark.parametrize("is_applied", [False, True])
def test_second_adapter_after_a_failed_sync_has_the_training_without_an_argument(federation, is_applied):
    proxy = federation.create_proxy()
    client = federation.create_client(proxies=[proxy])
    adapter = train_and_sync(client, module := Network())
    train_module(module)
    expected = copy_state(module)
    client.transport.timeout_s = 2
    proxy.upload_faults, proxy.refuses_after_fault = ["lose_response"], True
    proxy.is_refusing = not is_applied
    with pytest.raises(OutcomeUnknownError if is_applied else UploadRefusedError):
        adapter.sync()
    if not is_applied:
        with pytest.raises(ConfigurationError, match="failed sync"):
            restart(federation, module, keep_module=False)
    assert_state(restart(federation, module), expected)


def test_statistics_of_a_checkpoint_are_not_replaced_after_a_forward_pass(federation):
    train_and_sync(federation.create_client(), module := Network())
    synced_state = copy_state(module)
    train_module(module)
    resumed, fresh = load_checkpoint(create_checkpoint(module)), Network()
    for each in (resumed, *[fresh] * 5):
        each(torch.randn(16, 4))
    expected = copy_state(resumed)
    with pytest.raises(ConfigurationError, match=r"num_batches_tracked.*keep_module=True"):
        restart(federation, resumed)
    assert_state(restart(federation, resumed, keep_module=True), expected)
    assert_state(restart(federation, fresh), synced_state)


def test_class_weights_of_a_loss_are_the_program_s(federation):
    for weights in ([1.0, 2.0], [1.0, 3.0]):
        (module := Network()).criterion = nn.CrossEntropyLoss(torch.tensor(weights))
        TorchAdapter(federation.create_client(), module).sync()
        assert module.criterion.weight.tolist() == weights


def test_early_checkpoint_from_named_parameters_is_kept_or_refused(single_node, create_federation):
    torch.manual_seed(0)
    module, restarted = torch.nn.Linear(64, 4), torch.nn.Linear(64, 4)
    client = create_federation(single_node, export_parameters(module)).create_client()
    adapter = TorchAdapter(client, module)
    module.weight.data += 0.01 * torch.randn(4, 64)
    adapter.sync()
    module.weight.data += 0.03 * torch.randn(4, 64)
    restarted.load_state_dict(dict(module.named_parameters()))
    with contextlib.suppress(ConfigurationError):
        TorchAdapter(client, restarted)
    assert torch.equal(restarted.weight, module.weight)


@pytest.mark.parametrize("format_version", [1, 2])
def test_start_values_of_earlier_formats_are_read(format_version, federation):
    torch.manual_seed(1)
    train_and_sync(federation.create_client(), module := Network())
    path = federation.directory / "a" / "start-values-3.pt"
    torch.save(torch.load(path)[: format_version + 1], path.with_name(f"start-values-{format_version}.pt"))
    path.unlink()
    train_module(module)
    with pytest.raises(ConfigurationError, match="keep_module=True"):
        restart(federation, load_checkpoint(copy_state(module)))


@pytest.mark.parametrize("saves_all_layers", [False, True])
@pytest.mark.parametrize("forward_count", [0, 1])
def test_recalibrated_statistics_replace_pretrained_ones(federation, saves_all_layers, forward_count):
    train_module(pretrained := Network(), 30)
    adapter = TorchAdapter(federation.create_client(), module := load_checkpoint(copy_state(pretrained)))
    train_module(module)
    torch.optim.swa_utils.update_bn([torch.randn(16, 4) + 3], module)
    adapter.sync()
    if saves_all_layers:
        create_checkpoint(module)
    (resumed := load_checkpoint(copy_state(pretrained))).head.load_state_dict(module.head.state_dict())
    for _ in range(forward_count):
        resumed(torch.randn(16, 4))
    assert_state(restart(federation, resumed), copy_state(module))


def test_second_adapter_of_an_unchanged_module_loads_a_rebuilt_model(single_node, create_federation):
    torch.manual_seed(0)
    federation = create_federation(single_node, export_parameters(nn.Linear(64, 4)))
    change = torch.randn(4, 64)
    for client_id in "baba":
        adapter = TorchAdapter(federation.create_client(client_id), module := nn.Linear(64, 4))
        module.weight.data += 0.01 * change + 0.001 * torch.randn(4, 64)
        model = adapter.sync()
    assert len(model.lineage) == 2
    single_node.admin.erase_client(federation.name, "b", confirm="b")
    assert restart(federation, module).weight.tolist() == federation.get_upload(2)["weight"].tolist()


@pytest.mark.parametrize("has_synced", [False, True])
def test_seeded_start_with_other_rounding_errors_is_replaced(single_node, create_federation, has_synced):
    """The result of `orthogonal_`, for example, depends on the thread count."""
    module, restarted = nn.Linear(64, 4), nn.Linear(64, 4)
    restarted.load_state_dict({name: tensor * (1 + 2e-5) for name, tensor in copy_state(module).items()})
    federation = create_federation(single_node, export_parameters(module))
    adapter = TorchAdapter(federation.create_client(), module)
    if has_synced:
        module.weight.data += 0.01 * torch.randn(4, 64)
        adapter.sync()
    assert_state(restart(federation, restarted), copy_state(module))


def test_recalibrated_statistics_replace_those_of_an_older_checkpoint(federation):
    adapter = TorchAdapter(federation.create_client(), module := Network())
    train_module(module, 5)
    resumed = load_checkpoint(create_checkpoint(module))
    torch.optim.swa_utils.update_bn([torch.randn(16, 4) + 3], module)
    adapter.sync()
    create_checkpoint(module)
    assert_state(restart(federation, resumed), copy_state(module))


def test_checkpoint_that_training_has_returned_close_to_the_first_start_is_refused(
    single_node, create_federation
):
    torch.manual_seed(0)
    module, resumed = nn.Linear(16, 16, bias=False), nn.Linear(16, 16, bias=False)
    federation = create_federation(single_node, export_parameters(module))
    adapter = TorchAdapter(federation.create_client(), module)
    module.weight.data += (change := 0.1 * torch.randn(16, 16))
    adapter.sync()
    module.weight.data += 0.01 * torch.randn(16, 16) - change
    resumed.load_state_dict(dict(module.named_parameters()))
    with pytest.raises(ConfigurationError, match="keep_module=True"):
        restart(federation, resumed)
