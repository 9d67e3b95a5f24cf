"""What a PyTorch program has after a restart: its local tensors, and its own checkpoint if that is newer."""

import copy
import io
import queue

import pytest

from fedkin import ConfigurationError, InvalidUploadError, OutcomeUnknownError, UploadRefusedError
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
from fedkin.client.pytorch import TorchAdapter, export_parameters
from fedkin.client.pytorch.digests import compute_tensor_digest

__all__ = ["federation"]


def test_personal_head_survives_restarts_with_and_without_a_wrapper(federation):
    train_and_sync(federation.create_client(), module := Network())
    expected = copy_state(module)
    assert_state(restart(federation), expected)
    assert_state(restart(federation, nn.DataParallel(Network())).module, expected)


def test_head_that_is_frozen_during_each_sync_survives_two_restarts(federation):
    def create_module():
        module = Network()
        module.head.requires_grad_(False)
        return module

    adapter = TorchAdapter(federation.create_client(), module := create_module())
    module.head.weight.data += 1
    adapter.sync()
    expected = module.head.weight.clone()
    train_and_sync(federation.create_client(), create_module())
    assert torch.equal(restart(federation, create_module()).head.weight, expected)


def test_statistics_of_a_frozen_backbone_survive_and_its_weights_are_not_stored(
    single_node, create_federation
):
    def create_module():
        torch.manual_seed(0)
        backbone = nn.Sequential(nn.Linear(4, 500), nn.Linear(500, 500), nn.BatchNorm1d(500))
        return nn.Sequential(backbone.requires_grad_(False), nn.Linear(500, 1))

    federation = create_federation(single_node, export_parameters(create_module()))
    train_and_sync(federation.create_client(), module := create_module())
    assert_state(restart(federation, create_module()), copy_state(module))
    assert sum(path.stat().st_size for path in (federation.directory / "a").iterdir()) < 50_000


@pytest.mark.parametrize("is_applied", [True, False])
def test_head_belongs_to_the_body_after_a_failed_sync(federation, is_applied):
    proxy = federation.create_proxy()
    client = federation.create_client(proxies=[proxy])
    adapter = train_and_sync(client, module := Network())
    synced_state = copy_state(module)
    train_module(module)
    client.transport.timeout_s = 1
    proxy.upload_faults, proxy.refuses_after_fault, proxy.is_refusing = (
        ["lose_response"],
        True,
        not is_applied,
    )
    with pytest.raises(OutcomeUnknownError if is_applied else UploadRefusedError):
        adapter.sync()
    assert_state(restart(federation), copy_state(module) if is_applied else synced_state)


def test_changed_or_missing_head_and_a_damaged_file_are_refused(federation):
    train_and_sync(federation.create_client(), synced := Network())
    module = Network()
    module.head = nn.Linear(6, 3)
    expected = copy_state(module)
    with pytest.raises(ConfigurationError, match=r"'head\.weight' has the shape.*keep_unsaved_tensors=True"):
        restart(federation, module)
    assert_state(module, expected)
    restart(federation, module, keep_unsaved_tensors=True)
    assert torch.equal(module.head.weight, expected["head.weight"])
    assert_state(module.body, copy_state(synced.body))
    path = federation.directory / "a" / "local-tensors.pt"
    path.write_bytes(path.read_bytes()[:100])
    with pytest.raises(ConfigurationError, match=r"local-tensors\.pt \(delete it"):
        restart(federation)
    path.unlink()
    with pytest.raises(ConfigurationError, match=r"'head\.weight' is not saved; 'head\.bias' is not saved"):
        restart(federation)
    assert_state(restart(federation, keep_unsaved_tensors=True).body[0], copy_state(synced.body[0]))


@pytest.mark.parametrize("wrap_module", [lambda module: module, nn.DataParallel], ids=["plain", "wrapped"])
def test_checkpoint_is_kept_only_until_the_next_sync(federation, wrap_module):
    module = Network()
    train_and_sync(federation.create_client(), wrap_module(module))
    synced_state = copy_state(module)
    train_module(module)
    checkpoint = create_checkpoint(module)
    train_module(module)
    assert_state(restart(federation), synced_state)

    adapter = TorchAdapter(federation.create_client(), resumed := load_checkpoint(checkpoint))
    assert_state(resumed, dict(checkpoint))
    assert adapter.compute_proximal_loss() > 0
    train_module(resumed)
    adapter.sync()
    assert_state(restart(federation, load_checkpoint(checkpoint)), copy_state(resumed))


def test_checkpoint_that_precedes_an_upload_of_another_program_is_replaced(federation):
    train_and_sync(federation.create_client(), module := Network())
    train_module(module)
    checkpoint, parameters = create_checkpoint(module), export_parameters(Network(), exclude="head")
    federation.create_client().sync(parameters)
    weight = restart(federation, load_checkpoint(checkpoint)).body[0].weight
    assert weight.tolist() == parameters["body.0.weight"].tolist()


def test_checkpoint_of_the_shared_tensors_gets_the_saved_head(federation):
    train_and_sync(federation.create_client(), module := Network())
    expected_head = copy_state(module.head)
    train_module(module)
    resumed = Network()
    resumed.body.load_state_dict(create_checkpoint(module.body))
    assert_state(restart(federation, resumed).body[0], copy_state(module.body[0]))
    assert_state(resumed.head, expected_head)


def test_pickled_module_is_a_checkpoint_and_loads_without_fedkin(federation):
    train_and_sync(federation.create_client(), module := Network())
    train_module(module)
    torch.save(module, file := io.BytesIO())
    assert b"fedkin" not in file.getvalue()
    resumed = torch.load(io.BytesIO(file.getvalue()), weights_only=False)
    assert create_checkpoint(resumed).keys() == copy_state(module).keys()
    assert_state(restart(federation, resumed), copy_state(module))


def test_keep_module_keeps_any_values(federation):
    train_and_sync(federation.create_client(), Network())
    expected = copy_state(module := Network())
    assert_state(restart(federation, module, keep_module=True), expected)


def test_module_that_several_clients_share_gets_the_tensors_of_each(federation):
    train_and_sync(federation.create_client(), module := Network())
    expected = copy_state(module)
    train_and_sync(federation.create_client("b"), module)
    create_checkpoint(module)
    assert_state(restart(federation, module), expected)


@pytest.mark.filterwarnings("error::torch.jit.TracerWarning", "ignore::DeprecationWarning")
def test_module_with_an_adapter_can_be_traced_scripted_and_exported(federation):
    train_and_sync(federation.create_client(), module := Network())
    inputs = torch.randn(3, 4)
    module.eval()
    converted = (
        torch.jit.trace(module, inputs),
        torch.jit.script(module),
        torch.export.export(module, (inputs,)).module(),
    )
    for item in converted:
        torch.testing.assert_close(item(inputs), module(inputs))


@pytest.mark.parametrize("is_diverged", [False, True])
def test_failed_sync_does_not_replace_the_head_of_an_applied_upload(federation, is_diverged):
    proxy = federation.create_proxy()
    client = federation.create_client(proxies=[proxy])
    adapter = train_and_sync(client, module := Network())
    train_module(module)
    expected = copy_state(module)
    client.transport.timeout_s = 2
    proxy.upload_faults, proxy.refuses_after_fault = ["lose_response"], True
    with pytest.raises(OutcomeUnknownError):
        adapter.sync()
    for parameter in module.parameters():
        parameter.data += torch.nan if is_diverged else 1
    with pytest.raises(InvalidUploadError if is_diverged else OutcomeUnknownError):
        adapter.sync()
    assert_state(restart(federation), expected)


def test_head_with_nan_is_not_saved(federation):
    adapter = train_and_sync(federation.create_client(), module := Network())
    expected = copy_state(module)
    module.head.bias.data.fill_(torch.nan)
    with pytest.raises(InvalidUploadError, match=r"local tensor 'head\.bias' contains NaN"):
        adapter.sync()
    assert_state(restart(federation), expected)


def test_checkpoint_of_only_the_head_is_kept(federation):
    train_and_sync(federation.create_client(), module := Network())
    expected_body = copy_state(module.body)
    train_module(module)
    (resumed := Network()).head.load_state_dict(create_checkpoint(module.head))
    assert_state(restart(federation, resumed).head, copy_state(module.head))
    assert_state(resumed.body, expected_body)


def test_checkpoint_without_the_buffers_keeps_its_parameters(federation):
    train_and_sync(federation.create_client(), module := Network())
    expected = copy_state(module)
    train_module(module)
    names = dict(module.named_parameters())
    checkpoint = {name: item for name, item in create_checkpoint(module).items() if name in names}
    assert_state(restart(federation, load_checkpoint(checkpoint)), expected | checkpoint)


def test_checkpoint_during_a_refused_sync_is_kept(federation):
    proxy = federation.create_proxy()
    client = federation.create_client(proxies=[proxy])
    adapter = train_and_sync(client, module := Network())
    train_module(module)
    checkpoints, send_request = [], client.transport.send

    async def save_and_send(*arguments, **options):
        checkpoints.append(create_checkpoint(module))
        return await send_request(*arguments, **options)

    client.transport.send, client.transport.timeout_s, proxy.is_refusing = save_and_send, 0.2, True
    with pytest.raises(UploadRefusedError):
        adapter.sync()
    assert_state(restart(federation, load_checkpoint(checkpoints[0])), dict(checkpoints[0]))


@pytest.mark.parametrize("has_refused_sync", [False, True])
def test_checkpoint_is_kept_after_a_layer_was_unfrozen(federation, has_refused_sync):
    proxy = federation.create_proxy()
    client, module = federation.create_client(proxies=[proxy]), Network()
    module.extra = nn.Linear(1, 1).requires_grad_(False)
    resumed = copy.deepcopy(module)
    adapter = train_and_sync(client, module)
    module.extra.requires_grad_(True).bias.data += 1
    if has_refused_sync:
        client.transport.timeout_s, proxy.is_refusing = 0.2, True
        with pytest.raises(UploadRefusedError):
            adapter.sync()
    train_module(module)
    resumed.load_state_dict(create_checkpoint(module))
    assert_state(restart(federation, resumed), copy_state(module))


def test_record_of_a_checkpoint_is_synced_to_disk(federation, monkeypatch):
    train_and_sync(federation.create_client(), module := Network())
    synced_paths = queue.Queue()
    monkeypatch.setattr("fedkin.client.pytorch.inference.checkpoints.sync_path", synced_paths.put)
    create_checkpoint(module)
    assert synced_paths.get(timeout=60) == federation.directory / "a" / "checkpoints-2.txt"


def test_files_of_format_1_are_restored(federation):
    train_and_sync(federation.create_client(), module := Network())
    directory, expected_head = federation.directory / "a", copy_state(module.head)
    tensors = torch.load(directory / "local-tensors.pt")["tensors"]
    (directory / "local-tensors.pt").unlink()
    torch.save(
        {"format_version": 1, "model_sequence": 0, "tensors": tensors}, directory / "staged-local-tensors.pt"
    )
    train_module(module)
    state = copy_state(module)
    shared = {name: state[name] for name in sorted(export_parameters(Network(), exclude="head"))}
    (directory / "checkpoints-1.txt").write_text(f"1 {compute_tensor_digest(shared.values())} 00\n")
    resumed = restart(federation, load_checkpoint(shared))
    assert_state(resumed.head, expected_head)
    assert_state(resumed.body[0], copy_state(module.body[0]))


class ConstrainedParameter(nn.Parameter):
    pass


def test_parameter_subclasses_are_restored(single_node, create_federation):
    def create_module():
        module = nn.Module()
        module.shared, module.local = (
            ConstrainedParameter(torch.randn(4)),
            ConstrainedParameter(torch.randn(4)),
        )
        return module

    federation = create_federation(single_node, export_parameters(create_module(), exclude="local"))
    TorchAdapter(federation.create_client(), module := create_module()).sync()
    create_checkpoint(module)
    assert_state(restart(federation, create_module()), copy_state(module))


def test_other_frozen_layer_is_refused(single_node, create_federation):
    def create_module(seed):
        torch.manual_seed(seed)
        return nn.Sequential(nn.Linear(4, 4).requires_grad_(False), nn.Linear(4, 1))

    federation = create_federation(single_node, export_parameters(create_module(0)))
    train_and_sync(federation.create_client(), module := create_module(0))
    assert_state(restart(federation, create_module(0)), copy_state(module))
    with pytest.raises(ConfigurationError, match=r"'0\.weight' was frozen with other values"):
        restart(federation, create_module(1))


def test_float_mask_is_not_replaced_by_its_blend(single_node, create_federation):
    def create_module():
        module = nn.Linear(50, 4)
        module.register_buffer("product_mask", torch.tensor([1.0, 0.5]))
        return module

    federation = create_federation(single_node, export_parameters(create_module()), weighting_rule="fedaghn")
    other_adapter = TorchAdapter(federation.create_client("b"), other := create_module())
    other.product_mask[0] = 0
    other_adapter.sync()
    assert TorchAdapter(federation.create_client(), create_module()).sync().parameters["product_mask"][0] < 1
    assert restart(federation, create_module()).product_mask.tolist() == [1, 0.5]


@pytest.mark.parametrize(
    "create_head",
    [
        lambda: nn.Sequential(nn.LazyBatchNorm1d(), nn.LazyLinear(1)),
        lambda: nn.utils.parametrizations.orthogonal(nn.Linear(6, 6)),
    ],
    ids=["lazy", "random_buffer"],
)
def test_head_that_has_other_values_at_each_start_is_restored(federation, create_head):
    module, restarted = Network(), Network()
    module.head, restarted.head = create_head(), create_head()
    adapter = TorchAdapter(federation.create_client(), module)
    module(torch.randn(16, 4))
    train_module(module)
    adapter.sync()
    assert_state(restart(federation, restarted), copy_state(module))


def test_buffers_that_training_creates_or_resizes_are_restored(federation):
    def create_module(table_size):
        (module := Network()).register_buffer("prototypes", None)
        module.register_buffer("memory", torch.zeros(1))
        module.register_buffer("table", torch.ones(table_size))
        return module

    adapter = TorchAdapter(federation.create_client(), module := create_module(2))
    module.prototypes, module.memory = torch.randn(3), torch.randn(5)
    adapter.sync()
    assert_state(restart(federation, create_module(2)), copy_state(module))
    assert_state(
        restart(federation, create_module(4), keep_unsaved_tensors=True),
        copy_state(module) | {"table": torch.ones(4)},
    )


def test_saved_layer_that_the_module_lacks_is_refused(federation):
    adapter = TorchAdapter(federation.create_client(), module := Network())
    module.second_head = nn.Linear(6, 1, bias=False)
    adapter.sync()
    with pytest.raises(
        ConfigurationError, match=r"'second_head\.weight' is saved, but missing in the module"
    ):
        restart(federation)


def test_constant_buffer_of_a_personal_head_with_other_values_is_refused(federation):
    for _ in range(2):
        TorchAdapter(federation.create_client(), create_module_with_constant("head", [0.0, 1.0])).sync()
    with pytest.raises(ConfigurationError, match=r"'head\.product_bias' was constant with other values"):
        restart(federation, create_module_with_constant("head", [1.0, 0.0]))
    module = restart(federation, create_module_with_constant("head", [1.0, 0.0]), keep_unsaved_tensors=True)
    assert module.head.product_bias.tolist() == [[1.0, 0.0]] * 2


def test_unused_copy_of_a_head_that_peft_saves_does_not_block_a_restart(single_node, create_federation):
    peft = pytest.importorskip("peft")

    def create_module(seed):
        torch.manual_seed(0)
        body = nn.Linear(4, 4)
        torch.manual_seed(seed)
        config = peft.LoraConfig(r=2, target_modules=["body"], modules_to_save=["head"])
        return peft.get_peft_model(nn.ModuleDict({"body": body, "head": nn.Linear(4, 1)}), config)

    federation = create_federation(single_node, export_parameters(create_module(1)))
    TorchAdapter(federation.create_client(), module := create_module(2)).sync()
    assert torch.equal(restart(federation, create_module(3)).head(torch.ones(4)), module.head(torch.ones(4)))


@pytest.mark.parametrize("options", [{"include_buffers": False}, {"exclude": nn.BatchNorm1d}])
def test_statistics_from_before_the_adapter_survive_a_restart(single_node, create_federation, options):
    federation = create_federation(single_node, export_parameters(Network(), **options))
    train_module(module := Network())
    TorchAdapter(federation.create_client(), module, keep_module=True).sync()
    assert_state(restart(federation), copy_state(module))
