"""Tensors whose names mislead: renamed by a wrapper, tied, or counters. Also Opacus's ghost clipping."""

import pytest

from fedkin import ConfigurationError
from tests.client.torch_modules import Network, assert_state, copy_state, nn, torch, train_module

# isort: split
from torch.distributed.algorithms._checkpoint.checkpoint_wrapper import checkpoint_wrapper

from fedkin.client.pytorch import TorchAdapter, export_parameters
from fedkin.client.pytorch.conversion import copy_to_arrays


def test_layers_under_activation_checkpointing_are_excluded_by_type_and_by_being_frozen():
    block = nn.Sequential(nn.Linear(4, 4), nn.BatchNorm1d(4))
    module = nn.Sequential(nn.BatchNorm1d(4), checkpoint_wrapper(block))
    assert list(export_parameters(module, exclude=nn.BatchNorm1d)) == ["1.0.weight", "1.0.bias"]
    block[1].requires_grad_(False)
    assert not [name for name in export_parameters(module) if name.startswith("1.1.")]


@pytest.mark.parametrize("is_wrapped_first", [False, True])
def test_proximal_loss_covers_layers_under_activation_checkpointing(
    single_node, create_federation, is_wrapped_first
):
    module = nn.Sequential(nn.Linear(4, 2))
    client = create_federation(single_node, export_parameters(module)).create_client()
    adapter = None if is_wrapped_first else TorchAdapter(client, module, proximal_weight=2)
    module[0] = checkpoint_wrapper(module[0])
    adapter = adapter or TorchAdapter(client, module, proximal_weight=2)
    for parameter in module.parameters():
        parameter.data += 1
    assert adapter.compute_proximal_loss().item() == pytest.approx(10)


@pytest.mark.filterwarnings("ignore::UserWarning")
@pytest.mark.parametrize("max_grad_norm", [100.0, 0.001])
def test_proximal_gradient_under_ghost_clipping_depends_on_no_sample(
    single_node, create_federation, max_grad_norm
):
    opacus = pytest.importorskip("opacus")
    federation = create_federation(single_node, export_parameters(nn.Sequential(nn.Linear(8, 4))))

    def run_step(has_proximal_term):
        torch.manual_seed(0)
        inputs, labels, module = torch.randn(16, 8), torch.randint(4, (16,)), nn.Sequential(nn.Linear(8, 4))
        private_module, optimizer, criterion, _ = opacus.PrivacyEngine().make_private(
            module=module,
            optimizer=torch.optim.SGD(module.parameters(), lr=1.0),
            data_loader=torch.utils.data.DataLoader(torch.utils.data.TensorDataset(inputs, labels), 16),
            criterion=nn.CrossEntropyLoss(),
            noise_multiplier=0.0,
            max_grad_norm=max_grad_norm,
            poisson_sampling=False,
            grad_sample_mode="ghost",
        )
        adapter = TorchAdapter(federation.create_client(), private_module, proximal_weight=0.25)
        for parameter in module.parameters():
            parameter.data += 1
        loss = criterion(private_module(inputs), labels)
        (loss + adapter.compute_proximal_loss() if has_proximal_term else loss).backward()
        optimizer.step()
        return module[0].weight.detach()

    torch.testing.assert_close(run_step(False) - run_step(True), torch.full((4, 8), 0.25))


def test_tied_embedding_keeps_its_own_rows(single_node, create_federation):
    def create_module():
        module = nn.Module()
        module.embedding, module.output = nn.Embedding(16, 8), nn.Linear(8, 16, bias=False)
        module.output.weight, module.dense = module.embedding.weight, nn.Parameter(torch.zeros(400))
        return module

    torch.manual_seed(0)
    federation = create_federation(single_node, export_parameters(create_module()))
    modules = [create_module() for _ in range(4)]
    adapters = [
        TorchAdapter(federation.create_client(name), item) for name, item in zip("abcd", modules, strict=True)
    ]
    for index in [*range(4)] * 6:
        modules[index].embedding.weight.data[index] += 0.5
        modules[index].dense.data += (1 + 2 * torch.randn(400) - modules[index].dense.data) / 2
        expected = modules[index].embedding.weight[index].tolist()
        model = adapters[index].sync()
    assert model.lineage[0].weight < 0.9
    assert modules[-1].output.weight[3].tolist() == expected == model.parameters["output.weight"][3].tolist()
    assert adapters[-1].compute_proximal_loss() == 0


@pytest.mark.parametrize("has_counters", [False, True])
def test_counters_never_leave_and_survive_a_restart(single_node, create_federation, has_counters):
    def create_module():
        (module := Network()).register_buffer("sample_count", torch.tensor(0))
        return module

    initial = (
        copy_to_arrays(create_module().state_dict()) if has_counters else export_parameters(create_module())
    )
    federation = create_federation(single_node, initial)
    adapter = TorchAdapter(federation.create_client(), module := create_module())
    train_module(module)
    module.sample_count += 48
    adapter.sync()
    uploaded = [array.item() for array in federation.get_upload(1).values() if array.dtype.kind == "i"]
    assert (uploaded, module.sample_count) == ([0, 0] * has_counters, 48)
    TorchAdapter(federation.create_client(), restarted := create_module())
    assert_state(restarted, copy_state(module))


def test_sparse_buffers_and_inference_tensors_do_not_stop_a_sync(single_node, create_federation):
    (module := Network()).register_buffer("adjacency", torch.eye(4).to_sparse())
    adapter = TorchAdapter(create_federation(single_node, export_parameters(module)).create_client(), module)
    with torch.inference_mode():
        module.body.half().float()
    assert adapter.sync().version == 1


def test_lazy_layer_is_refused_by_name(single_node, create_federation):
    client = create_federation(single_node, export_parameters(nn.Linear(2, 2))).create_client()
    for call in (export_parameters, lambda module: TorchAdapter(client, module)):
        with pytest.raises(ConfigurationError, match="is uninitialized"):
            call(nn.LazyLinear(2))


@pytest.mark.filterwarnings("ignore::DeprecationWarning", "ignore::UserWarning")
def test_dynamically_quantized_backbone_stays_local(single_node, create_federation):
    def create_module():
        torch.manual_seed(0)
        return torch.ao.quantization.quantize_dynamic(nn.Sequential(nn.Linear(4, 4), nn.Linear(4, 1)), {"0"})

    initial = export_parameters(create_module())
    assert list(initial) == ["1.weight", "1.bias"]
    federation = create_federation(single_node, initial)
    for version in (1, 2):
        assert TorchAdapter(federation.create_client(), create_module()).sync().version == version
