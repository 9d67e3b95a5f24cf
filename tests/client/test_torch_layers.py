"""Layers whose tensors need more than a blend: BatchNorm, pruning, quantization, TorchScript and PEFT."""

import io

import pytest

from fedkin import ConfigurationError
from tests.client.torch_modules import Network, assert_state, copy_state, nn, torch, train_module

# isort: split
from torch.nn.utils import prune

from fedkin.client.pytorch import TorchAdapter, convert_to_parameters, export_parameters

pytestmark = pytest.mark.filterwarnings("ignore::DeprecationWarning", "ignore:Please use quant_min")


@pytest.fixture
def create_torch_federation(single_node, create_federation):
    torch.manual_seed(0)
    return lambda parameters: create_federation(single_node, parameters)


def create_residual_network():
    shortcut = nn.Sequential(nn.Conv2d(1, 1, 1, bias=False), nn.BatchNorm2d(1))
    block = nn.ModuleDict({"bn1": nn.BatchNorm2d(1), "bn2": nn.BatchNorm2d(1), "downsample": shortcut})
    return nn.ModuleDict({"bn1": nn.BatchNorm2d(1), "norm": nn.LayerNorm(1, bias=False), "block": block})


@pytest.mark.filterwarnings("ignore:exclude has the pattern")
@pytest.mark.parametrize("exclusion", [nn.BatchNorm2d, "*.bn?"], ids=["type", "pattern"])
@pytest.mark.parametrize("convert_module", [lambda module: module, torch.jit.script], ids=["plain", "script"])
def test_batch_norm_layers_are_excluded_whatever_their_names(exclusion, convert_module):
    exported = export_parameters(convert_module(create_residual_network()), exclude=exclusion)
    assert list(exported) == ["norm.weight", "block.downsample.0.weight"]


def test_other_exclusions_cover_only_what_they_name():
    module = create_residual_network()
    with pytest.warns(UserWarning, match=r"\['block.downsample.1', 'bn1'\] stay local too"):
        export_parameters(module, exclude="*.bn?")
    for exclusion in ("block.bn?", "*.bn?.bias", "*.downsample"):
        assert "bn1.running_mean" in export_parameters(module, exclude=exclusion)
    assert "block.bn1.running_mean" in export_parameters(module, exclude="bn1")
    with pytest.raises(ConfigurationError, match="type BatchNorm1d, which matches no tensor"):
        export_parameters(module, exclude=nn.BatchNorm1d)
    with pytest.raises(ConfigurationError, match=r"closest are \['norm.weight'"):
        export_parameters(module, exclude="norm.weights")


def create_prunable_network():
    prune.identity((module := Network()).body[0], "weight")
    return module


@pytest.mark.parametrize(
    "export_module",
    [export_parameters, lambda module: convert_to_parameters(module.state_dict())],
    ids=["exported", "state_dict"],
)
def test_each_client_keeps_its_pruning_mask_over_syncs_and_a_restart(create_torch_federation, export_module):
    federation = create_torch_federation(export_module(create_prunable_network()))
    modules = {client_id: create_prunable_network() for client_id in "abcdef"}
    adapters = [TorchAdapter(federation.create_client(name), module) for name, module in modules.items()]
    for module in modules.values():
        train_module(module, 20)
        prune.random_unstructured(module.body[0], "weight", 0.5)
    expected = modules["a"].body[0].weight_mask.clone()
    for _ in range(3):
        for module, adapter in zip(modules.values(), adapters, strict=True):
            train_module(module)
            adapter.sync()
    assert len(adapters[0].model.lineage) > 1
    TorchAdapter(federation.create_client("a"), restarted := create_prunable_network())
    for module in (modules["a"], restarted):
        torch.testing.assert_close(module.body[0].weight_mask, expected, rtol=0, atol=0)


def test_initial_mask_reaches_every_client_and_a_fraction_in_it_is_refused(create_torch_federation):
    initial_module, module = create_prunable_network(), create_prunable_network()
    prune.random_unstructured(initial_module.body[0], "weight", 0.5)
    adapter = TorchAdapter(create_torch_federation(export_parameters(initial_module)).create_client(), module)
    assert_state(module, copy_state(initial_module))
    module.body[0].weight_mask *= 0.5
    with pytest.raises(ConfigurationError, match=r"weight_mask' is torch\.float32"):
        adapter.sync()


def test_quantizers_stay_local_and_survive_a_restart(create_torch_federation):
    def create_module():
        module = Network()
        module.qconfig = torch.ao.quantization.get_default_qat_qconfig("x86")
        return torch.ao.quantization.prepare_qat(module)

    federation = create_torch_federation(initial := export_parameters(create_module()))
    assert initial.keys() == export_parameters(Network()).keys()
    adapter = TorchAdapter(federation.create_client(), module := create_module())
    train_module(module)
    adapter.sync()
    adapter = TorchAdapter(federation.create_client(), restarted := create_module())
    assert_state(restarted, copy_state(module))
    train_module(restarted)
    assert adapter.sync().version == 2


def save_and_load_script(module):
    torch.jit.save(torch.jit.script(module), file := io.BytesIO())
    return torch.jit.load(io.BytesIO(file.getvalue()))


@pytest.mark.parametrize("convert_module", [torch.jit.script, save_and_load_script], ids=["script", "loaded"])
def test_torchscript_module_trains_syncs_and_restarts(create_torch_federation, convert_module):
    initial = export_parameters(convert_module(Network()), exclude="head", include_buffers=False)
    assert list(initial) == list(export_parameters(Network(), exclude="head", include_buffers=False))
    federation = create_torch_federation(initial)
    adapter = TorchAdapter(federation.create_client(), module := convert_module(Network()))
    train_module(module)
    assert adapter.compute_proximal_loss() > 0 and adapter.sync().version == 1
    TorchAdapter(federation.create_client(), restarted := convert_module(Network()))
    assert_state(restarted, copy_state(module))


@pytest.fixture
def peft():
    return pytest.importorskip("peft")


def create_lora_network(peft, **options):
    torch.manual_seed(0)
    config = peft.LoraConfig(target_modules=["body.0"], modules_to_save=["head"], **options)
    return peft.get_peft_model(Network(), config)


def test_head_of_a_peft_model_is_excluded_by_its_name_and_survives_a_restart(peft, create_torch_federation):
    initial = export_parameters(create_lora_network(peft), exclude="head")
    assert list(initial) == [f"base_model.model.body.0.lora_{matrix}.default.weight" for matrix in "AB"]
    federation = create_torch_federation(initial)
    adapter = TorchAdapter(federation.create_client(), module := create_lora_network(peft))
    train_module(module)
    adapter.sync()
    TorchAdapter(federation.create_client(), restarted := create_lora_network(peft))
    assert_state(restarted, copy_state(module))


@pytest.mark.parametrize("use_dora", [False, True])
def test_federation_with_the_names_of_a_peft_checkpoint_is_accepted(peft, create_torch_federation, use_dora):
    module = create_lora_network(peft, use_dora=use_dora)
    federation = create_torch_federation(convert_to_parameters(peft.get_peft_model_state_dict(module)))
    adapter = TorchAdapter(federation.create_client(), nn.DataParallel(module))
    train_module(module)
    assert adapter.compute_proximal_loss() > 0
    expected = {name: item.tolist() for name, item in peft.get_peft_model_state_dict(module).items()}
    assert {name: item.tolist() for name, item in adapter.sync().parameters.items()} == expected


def create_prompt_model(peft, config_name, **options):
    import transformers

    torch.manual_seed(0)
    backbone = transformers.GPT2LMHeadModel(
        transformers.GPT2Config(vocab_size=16, n_embd=8, n_layer=1, n_head=1)
    )
    return peft.get_peft_model(
        backbone, getattr(peft, config_name)(task_type="CAUSAL_LM", num_virtual_tokens=3, **options)
    )


@pytest.mark.parametrize("config_name", ["PromptTuningConfig", "PrefixTuningConfig"])
def test_federation_of_a_peft_checkpoint_with_a_prompt_is_accepted(
    peft, create_torch_federation, config_name
):
    module = create_prompt_model(peft, config_name)
    federation = create_torch_federation(convert_to_parameters(peft.get_peft_model_state_dict(module)))
    adapter = TorchAdapter(federation.create_client(), module)
    module.prompt_encoder.default.embedding.weight.data += 1
    expected = {name: item.tolist() for name, item in peft.get_peft_model_state_dict(module).items()}
    assert {name: item.tolist() for name, item in adapter.sync().parameters.items()} == expected


@pytest.mark.parametrize(
    ("config_name", "options"),
    [
        ("PromptEncoderConfig", {}),
        ("PromptEncoderConfig", {"encoder_reparameterization_type": "LSTM"}),
        ("PrefixTuningConfig", {"prefix_projection": True}),
    ],
)
def test_computed_prompt_is_refused_with_a_remedy_that_syncs_its_encoder(
    peft, create_torch_federation, config_name, options
):
    module, restarted = (create_prompt_model(peft, config_name, **options) for _ in range(2))
    federation = create_torch_federation(convert_to_parameters(peft.get_peft_model_state_dict(module)))
    with pytest.raises(ConfigurationError, match=r"'prompt_embeddings' is the output .*export_parameters"):
        TorchAdapter(federation.create_client(), module)
    federation = create_torch_federation(export_parameters(module))
    adapter = TorchAdapter(federation.create_client(), module)
    for parameter in module.prompt_encoder.parameters():
        parameter.data += 1
    expected = copy_state(module)
    adapter.sync()
    TorchAdapter(federation.create_client(state_name="empty"), restarted, keep_unsaved_tensors=True)
    assert_state(restarted, expected)
