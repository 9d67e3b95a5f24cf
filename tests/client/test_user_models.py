"""Models as users have them: other memory layouts, local and frozen parts, wrappers, Opacus and LoRA."""

import copy
import csv
import itertools

import numpy as np
import pytest
import safetensors.numpy
from hypothesis import given, settings
from hypothesis import strategies as st

import fedkin
from fedkin import ConfigurationError, InvalidUploadError
from fedkin.client import jax as jax_adapter
from fedkin.client.credentials import save_credentials
from fedkin.protocol.schema import DTYPES, load_parameters
from tests.client.test_adapters import run_example
from tests.client.torch_modules import Network, nn, torch

# isort: split
from fedkin.client.pytorch import TorchAdapter, export_parameters


@pytest.fixture
def create_client(single_node, create_federation):
    torch.manual_seed(0)
    return lambda parameters: create_federation(single_node, parameters).create_client()


def shift_parameters(module, offset):
    with torch.no_grad():
        for parameter in module.parameters():
            parameter += offset


@settings(derandomize=True, deadline=None, max_examples=60)
@given(
    st.permutations(range(3)),
    st.tuples(*[st.sampled_from([1, 2, -1])] * 3),
    st.sampled_from([*DTYPES.values(), np.dtype(">f4")]),
)
def test_saved_file_holds_the_values_of_any_layout(tmp_path_factory, axes, steps, dtype):
    array = np.arange(60).reshape(3, 4, 5).astype(dtype).transpose(axes)
    expected = {
        "strided": array[tuple(slice(None, None, step) for step in steps)],
        "broadcast": np.broadcast_to(np.float32([1, 2]), (3, 2)),
        "scalar": np.float32(3),
    }
    path = tmp_path_factory.getbasetemp() / "layout.safetensors"
    fedkin.save_parameters(expected, path)
    loaded = load_parameters(path.read_bytes())
    assert {name: (item.dtype.name, item.tolist()) for name, item in loaded.items()} == {
        name: (item.dtype.name, item.tolist()) for name, item in expected.items()
    }


def test_exported_arrays_survive_the_safetensors_writer():
    module = nn.Conv2d(2, 4, 3).to(memory_format=torch.channels_last)
    module.transposed = nn.Parameter(torch.randn(2, 3).T)
    saved = safetensors.numpy.load(safetensors.numpy.save(export_parameters(module)))
    assert all(saved[name].tolist() == tensor.tolist() for name, tensor in module.state_dict().items())
    tree = {"kernel": np.asfortranarray(np.arange(6, dtype=np.float32).reshape(2, 3)), "scale": np.float32(2)}
    saved = safetensors.numpy.load(safetensors.numpy.save(jax_adapter.export_parameters(tree)))
    assert all(saved[name].tolist() == leaf.tolist() for name, leaf in tree.items())


def test_excluded_head_and_batch_norm_stay_local(create_client):
    initial = export_parameters(Network(), exclude=["head", "*.1"])
    assert list(initial) == ["body.0.weight", "body.0.bias"]
    module = Network()
    expected_head = module.head.weight.detach() + 1
    adapter = TorchAdapter(create_client(initial), module, proximal_weight=2)
    shift_parameters(module, 1)
    assert adapter.compute_proximal_loss().item() == pytest.approx(30)
    assert adapter.sync().parameters.keys() == initial.keys()
    assert torch.equal(module.head.weight, expected_head)
    assert module.body[0].bias.tolist() == (initial["body.0.bias"] + 1).tolist()


def test_exclusion_covers_tied_names_and_refuses_a_typo():
    module = nn.ModuleDict({"input": nn.Linear(3, 3), "output": nn.Linear(3, 3)})
    module["output"].weight = module["input"].weight
    assert list(export_parameters(module, exclude="output")) == ["input.bias"]
    with pytest.raises(ConfigurationError, match="'ouput', which matches no tensor"):
        export_parameters(module, exclude="ouput")


def test_frozen_layers_and_masks_are_not_exported():
    module = Network()
    module.body.requires_grad_(False)
    module.register_buffer("mask", torch.tensor([0, -torch.inf]))
    assert list(export_parameters(module)) == ["head.weight", "head.bias"]
    assert {"body.0.weight", "body.1.running_var"} < export_parameters(module, include_frozen=True).keys()
    with pytest.raises(ConfigurationError, match="frozen or excluded"):
        export_parameters(module.requires_grad_(False))


@pytest.mark.parametrize("change", ["shape", "dtype", "removal"])
def test_changed_module_is_refused_before_the_upload(create_client, change):
    module = Network()
    client = create_client(export_parameters(module))
    adapter = TorchAdapter(client, module)
    module.head = {"shape": nn.Linear(6, 2), "dtype": nn.Linear(6, 1).double(), "removal": None}[change]
    with pytest.raises(ConfigurationError, match=r"tensor 'head\."):
        adapter.sync()
    assert client.get_model().version == 0


def compile_body(module):
    module.body = torch.compile(module.body)
    return module


@pytest.mark.parametrize(
    "wrap_module",
    [torch.compile, nn.DataParallel, compile_body, lambda module: torch.compile(nn.DataParallel(module))],
)
def test_wrappers_do_not_change_the_names(create_client, wrap_module):
    initial, module = export_parameters(Network()), Network()
    wrapped_module = wrap_module(module)
    assert list(export_parameters(wrapped_module)) == list(initial)
    adapter = TorchAdapter(create_client(initial), wrapped_module, proximal_weight=2)
    assert module.head.bias.tolist() == initial["head.bias"].tolist()
    shift_parameters(module, 1)
    assert adapter.compute_proximal_loss().item() == pytest.approx(49)
    assert adapter.sync().parameters["head.bias"].tolist() == (initial["head.bias"] + 1).tolist()


def test_distributed_module_has_the_plain_names(create_client, monkeypatch):
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    torch.distributed.init_process_group("gloo", store=torch.distributed.HashStore(), rank=0, world_size=1)
    try:
        client = create_client(export_parameters(Network()))
        assert TorchAdapter(client, nn.parallel.DistributedDataParallel(Network())).sync().version == 1
    finally:
        torch.distributed.destroy_process_group()


def test_federation_with_the_names_of_a_wrapper_is_accepted(create_client):
    initial = {f"module.{name}": array for name, array in export_parameters(Network()).items()}
    assert TorchAdapter(create_client(initial), nn.DataParallel(Network())).sync().version == 1


@pytest.mark.filterwarnings("ignore::UserWarning")
@pytest.mark.parametrize("is_wrapped_first", [False, True])
def test_opacus_step_has_the_exact_proximal_gradient(create_client, is_wrapped_first):
    opacus = pytest.importorskip("opacus")
    module = nn.Linear(4, 1)
    client = create_client(export_parameters(module))
    adapter = None if is_wrapped_first else TorchAdapter(client, module, proximal_weight=3)
    private_module = opacus.GradSampleModule(module)
    optimizer = opacus.optimizers.DPOptimizer(
        torch.optim.SGD(module.parameters(), 0.1), noise_multiplier=0, max_grad_norm=1, expected_batch_size=2
    )
    adapter = adapter or TorchAdapter(client, private_module, proximal_weight=3)
    cloud_weight = module.weight.detach().clone()
    shift_parameters(module, 1)
    for has_proximal_term, expected_offset in [(True, 0.7), (True, 0.49), (False, 0.49)]:
        optimizer.zero_grad()
        loss = 0 * private_module(torch.ones(2, 4)).sum()
        (loss + adapter.compute_proximal_loss() if has_proximal_term else loss).backward()
        adapter.compute_proximal_loss()  # As for logging, without a backward pass.
        optimizer.step()
        torch.testing.assert_close(module.weight.detach(), cloud_weight + expected_offset)


def test_sparse_embedding_gets_the_exact_gradient_as_a_sparse_one(create_client):
    module = nn.Embedding(10, 2, sparse=True)
    adapter = TorchAdapter(create_client(export_parameters(module)), module, proximal_weight=3)
    (module(torch.tensor([1])).sum() + adapter.compute_proximal_loss()).backward()
    assert module.weight.grad.is_sparse
    module.zero_grad()
    with torch.no_grad():
        module.weight[7] += 1
    adapter.compute_proximal_loss().backward()
    torch.testing.assert_close(module.weight.grad.to_dense(), 3.0 * (torch.arange(10) == 7).repeat(2, 1).T)
    torch.optim.SparseAdam(module.parameters()).step()


def test_copy_of_a_module_has_an_adapter_for_the_copy(create_client):
    module = Network()
    module.adapter = TorchAdapter(create_client(export_parameters(module)), module)
    copied_module = copy.deepcopy(module)
    shift_parameters(copied_module, 1)
    assert module.adapter.compute_proximal_loss() == 0
    assert copied_module.adapter.sync().parameters["head.bias"] == module.head.bias.item() + np.float32(1)


def test_sync_returns_the_tensors_in_the_order_of_the_upload(create_client):
    parameters = {"z": np.ones(2, np.float16), "step": np.int64(1), "a": np.ones(2, np.float32)}
    client = create_client(parameters)
    for names in itertools.permutations(parameters):
        assert tuple(client.sync({name: parameters[name] for name in names}).parameters) == names


@pytest.mark.parametrize(
    "value", [torch.ones(2, requires_grad=True), torch.ones(2, dtype=torch.bfloat16), [[1.0], [1.0, 2.0]]]
)
def test_value_that_is_no_array_is_refused_by_name(create_client, value):
    with pytest.raises(InvalidUploadError, match="tensor 'weight' is a"):
        create_client({"weight": np.ones(2, np.float32)}).sync({"weight": value})


def test_lora_example_exchanges_only_its_adapters_and_learns(
    single_node, create_federation, tmp_path, monkeypatch
):
    """Downloads the pretrained encoder. The reviews are generated, and the held-out words are unseen."""
    pytest.importorskip("peft")
    monkeypatch.setenv("HF_HUB_DISABLE_TELEMETRY", "1")
    torch.manual_seed(0)
    example = run_example(monkeypatch, "lora_training.py", "initialize", tmp_path / "initial.safetensors")
    initial = load_parameters((tmp_path / "initial.safetensors").read_bytes())
    assert sum(array.size for array in initial.values()) == 74_498
    federation = create_federation(single_node, initial)
    adjectives = [["bad", "awful", "stale", "poor"], ["good", "great", "fresh", "tasty"]]
    for client_id, products in [("a", ["bread", "cake"]), ("b", ["milk", "cheese"])]:
        with (tmp_path / "reviews.csv").open("w", newline="") as file:
            rows = [
                (f"the {product} was {adjective}", label)
                for product, label in itertools.product(products, (0, 1))
                for adjective in adjectives[label]
            ]
            csv.writer(file).writerows([("text", "label"), *rows])
        save_credentials(federation.get_credentials(client_id), tmp_path / "client.toml")
        paths = [tmp_path / name for name in ("client.toml", client_id, "reviews.csv")]
        run_example(monkeypatch, "lora_training.py", "train", *paths)

    module = example["create_module"]().eval()
    adapter = TorchAdapter(federation.create_client("b"), module, keep_module=False)
    assert adapter.model.version == 8
    texts = [f"the soup was {word}" for word in ("terrible", "horrible", "excellent", "delicious")]
    tokenizer = example["AutoTokenizer"].from_pretrained(example["MODEL_NAME"])
    tokens = tokenizer(texts, padding=True, return_tensors="pt")
    cloud_logits = module(**tokens).logits
    adapter.load_private_model()
    for logits in (cloud_logits, module(**tokens).logits):
        assert logits.softmax(1)[range(4), [0, 0, 1, 1]].min() > 0.8
