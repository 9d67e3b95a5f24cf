"""The PyTorch and JAX adapters and their examples, against a real node."""

import runpy
from pathlib import Path

import jax
import jax.numpy as jnp
import numpy as np
import pytest

from fedkin import ConfigurationError
from fedkin.client import jax as jax_adapter
from fedkin.client.credentials import save_credentials
from fedkin.protocol.schema import load_parameters

EXAMPLES = Path(__file__).parents[2] / "examples"


@pytest.fixture
def torch():
    module = pytest.importorskip("torch")
    module.manual_seed(0)
    return module


def run_example(monkeypatch, name, *arguments):
    monkeypatch.setattr("sys.argv", [name, *map(str, arguments)])
    return runpy.run_path(str(EXAMPLES / name), run_name="__main__")


@pytest.mark.parametrize("name", ["pytorch_training.py", "jax_training.py"])
def test_example_trains_two_clients(
    name, request, single_node, create_federation, tmp_path, monkeypatch, capsys
):
    if name.startswith("pytorch"):
        request.getfixturevalue("torch")
    run_example(monkeypatch, name, "initialize", tmp_path / "initial.safetensors")
    federation = create_federation(
        single_node, load_parameters((tmp_path / "initial.safetensors").read_bytes())
    )
    for client_id in "ab":
        save_credentials(federation.get_credentials(client_id), tmp_path / "client.toml")
        run_example(monkeypatch, name, "train", tmp_path / "client.toml", tmp_path / client_id)
        lines = capsys.readouterr().out.splitlines()
        assert lines[-1].startswith("version 5:")
        assert float(lines[-1].split()[-1]) < 0.5  # Predicting 0 has a loss of 5.


@pytest.mark.parametrize("include_buffers", [True, False])
def test_torch_buffer_policy_and_bfloat16(torch, single_node, create_federation, include_buffers):
    from fedkin.client.pytorch import TorchAdapter, export_parameters

    def create_module():
        return torch.nn.Sequential(torch.nn.Linear(4, 4), torch.nn.BatchNorm1d(4)).to(torch.bfloat16)

    initial_module = create_module()
    initial = export_parameters(initial_module, include_buffers=include_buffers)
    federation = create_federation(single_node, initial)
    module = create_module()
    weight = module[0].weight
    adapter = TorchAdapter(federation.create_client(), module, proximal_weight=4)
    assert torch.equal(weight, initial_module[0].weight) and adapter.compute_proximal_loss() == 0

    module(torch.randn(8, 4, dtype=torch.bfloat16))
    with torch.no_grad():
        module[1].bias += 0.5
    loss = adapter.compute_proximal_loss()
    loss.backward()
    assert loss == 2 and torch.equal(module[1].bias.grad, torch.full((4,), 2, dtype=torch.bfloat16))

    expected = {name: tensor.clone() for name, tensor in module.state_dict().items()}
    adapter.sync()
    assert module[0].weight is weight
    torch.testing.assert_close(dict(module.state_dict()), expected, rtol=0, atol=0)
    uploaded = federation.get_upload(1)
    assert ("1.running_var" in uploaded, "1.num_batches_tracked" in uploaded) == (include_buffers, False)
    assert uploaded["0.weight"].dtype.name == "bfloat16"


def test_torch_state_dict_round_trip_and_mismatch(torch, single_node, create_federation):
    from fedkin.client.pytorch import TorchAdapter, convert_to_parameters, convert_to_state_dict

    state_dict = {
        "weight": torch.randn(3, 2).T,
        "scale": torch.tensor(1.5, dtype=torch.bfloat16),
        "code": torch.tensor(2**60),
    }
    federation = create_federation(single_node, convert_to_parameters(state_dict))
    model = federation.create_client().sync(convert_to_parameters(state_dict))
    torch.testing.assert_close(convert_to_state_dict(model.parameters), state_dict, rtol=0, atol=0)
    with pytest.raises(ConfigurationError, match="'code' is missing in the module"):
        TorchAdapter(federation.create_client(), torch.nn.Linear(3, 2))


@pytest.mark.parametrize("has_counter", [False, True])
def test_converted_state_dict_uploads_no_counter(torch, single_node, create_federation, has_counter):
    from fedkin.client.pytorch.conversion import convert_to_parameters, convert_to_state_dict, copy_to_arrays

    module = torch.nn.BatchNorm1d(4)
    initial = (copy_to_arrays if has_counter else convert_to_parameters)(module.state_dict())
    federation = create_federation(single_node, initial)
    module(torch.randn(8, 4))
    client = federation.create_client()
    model = client.sync(convert_to_parameters(module.state_dict()))
    module.load_state_dict(convert_to_state_dict(model.parameters))
    assert module.num_batches_tracked == 1
    client.fit(lambda *_: convert_to_parameters(module.state_dict()), lambda *_: 1.0, 8)
    for sequence in (1, 2):
        assert federation.get_upload(sequence).get("num_batches_tracked") == (0 if has_counter else None)


def test_jax_tree_keeps_its_structure_and_dtypes(single_node, create_federation):
    tree = {"layers": [(jnp.ones((2, 3), jnp.bfloat16), jnp.zeros(3))], "step": jnp.int32(7)}
    federation = create_federation(single_node, jax_adapter.export_parameters(tree))
    adapter = jax_adapter.JaxAdapter(federation.create_client(), tree)
    cloud_tree = adapter.get_parameters()
    trained = jax.tree.map(lambda leaf: leaf + 1, cloud_tree)
    assert jax.jit(jax_adapter.compute_proximal_loss)(trained, cloud_tree, 2.0) == 9
    jax.tree.map(
        lambda *leaves: np.testing.assert_array_equal(*leaves, strict=True), adapter.sync(trained), trained
    )
    with pytest.raises(ConfigurationError, match="'extra' is float32"):
        jax_adapter.JaxAdapter(federation.create_client(), tree | {"extra": jnp.ones(1)}).get_parameters()


def test_conversions_preserve_a_programs_counters_across_a_restart(torch, single_node, create_federation):
    from fedkin.client.pytorch.conversion import convert_to_parameters, convert_to_state_dict, copy_to_arrays

    module = torch.nn.BatchNorm1d(4)
    module.register_buffer("global_step", torch.tensor(0))
    client = create_federation(single_node, copy_to_arrays(module.state_dict())).create_client()
    module(torch.randn(8, 4))
    module.global_step += 10
    client.sync(convert_to_parameters(module.state_dict()))
    module.global_step.zero_()
    module.load_state_dict(convert_to_state_dict(client.get_model().parameters))
    assert (module.global_step, module.num_batches_tracked) == (10, 1)


def test_fit_continues_from_a_head_that_was_stored_with_a_counter(torch, single_node, create_federation):
    from fedkin.client.pytorch.conversion import convert_to_parameters, copy_to_arrays

    def train(parameters, row_indexes):
        return parameters | {"head.bias": parameters["head.bias"] + 1}

    head = torch.nn.BatchNorm1d(4).state_dict(prefix="head.")
    client = create_federation(single_node, {"weight": np.zeros(4, np.float32)}).create_client()
    for convert in (copy_to_arrays, convert_to_parameters):  # The first is the conversion of 0.5.0.
        model = client.fit(train, lambda *_: 1.0, 8, local_parameters=convert(head))
    assert model.parameters["head.bias"].tolist() == [2] * 4
