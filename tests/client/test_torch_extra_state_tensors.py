"""Layers whose `set_extra_state` writes their parameters or buffers."""

import pytest

from fedkin import ConfigurationError
from tests.client.torch_modules import nn, torch

# isort: split
from fedkin.client.pytorch import TorchAdapter, export_parameters


class DerivedBufferLayer(nn.Linear):
    def __init__(self, derive_buffer):
        torch.manual_seed(0)
        super().__init__(8, 4)
        self.derive_buffer = derive_buffer
        self.register_buffer("derived", derive_buffer(self.weight.detach()))

    def get_extra_state(self):
        return {}

    def set_extra_state(self, state):
        self.derived = self.derive_buffer(self.weight.detach())


@pytest.fixture
def sync_pair(single_node, create_federation):
    def sync_clients(layer_type, derive_buffer, second_value, **options):
        """Return the second client's module and model. The clients differ only in `weight[0, 0]`."""
        federation = create_federation(single_node, export_parameters(layer_type(derive_buffer)))
        for client_id, value in (("a", 0.1), ("b", second_value)):
            adapter = TorchAdapter(
                federation.create_client(client_id), module := layer_type(derive_buffer), **options
            )
            module.weight.data.fill_(1)[0, 0] = value
            module.derived = derive_buffer(module.weight.detach())
            model = adapter.sync()
        assert len(model.lineage) == 2
        return module, model

    return sync_clients


@pytest.mark.parametrize("derive_buffer", [lambda weight: weight > 0, torch.sign], ids=["bool", "float"])
@pytest.mark.parametrize("value", [-1e-6, -0.5], ids=["changed sign", "same sign"])
def test_buffer_that_set_extra_state_derives_follows_the_blend(sync_pair, derive_buffer, value):
    with pytest.raises(ConfigurationError, match=r"DerivedBufferLayer\.set_extra_state.*after_load"):
        sync_pair(DerivedBufferLayer, derive_buffer, value)
    module, _ = sync_pair(
        DerivedBufferLayer, derive_buffer, value, after_load=lambda layer: layer.set_extra_state({})
    )
    assert torch.equal(module.derived, derive_buffer(module.weight))


def test_buffer_that_is_also_in_the_state_gets_the_blend(sync_pair):
    class Layer(DerivedBufferLayer):
        def get_extra_state(self):
            return self.derived.tolist()

        def set_extra_state(self, state):
            self.derived = torch.tensor(state)

    module, model = sync_pair(Layer, torch.sign, -0.5)
    assert module.derived.tolist() == model.parameters["derived"].tolist()


class AssigningLayer(nn.Linear):
    def get_extra_state(self):
        return {"bias": self.bias}

    def set_extra_state(self, state):
        self.bias = state["bias"]


class CopyingLayer(AssigningLayer):
    def set_extra_state(self, state):
        self.bias = nn.Parameter(state["bias"].detach().clone())


class StateRetainingLayer(nn.Linear):
    state = None

    def get_extra_state(self):
        return self.state or {"bias": self.bias}

    def set_extra_state(self, state):
        self.state, self.bias = state, state["bias"]


@pytest.mark.parametrize("layer_type", [AssigningLayer, CopyingLayer, StateRetainingLayer])
def test_restored_extra_state_keeps_the_parameter_objects(single_node, create_federation, layer_type):
    client = create_federation(single_node, export_parameters(layer_type(4, 2))).create_client()
    adapter = TorchAdapter(client, module := layer_type(4, 2))
    module.bias.data += 1
    adapter.sync()
    bias = (restarted := layer_type(4, 2)).bias
    adapter = TorchAdapter(client, restarted, keep_module=False)
    assert restarted.bias is bias
    assert torch.equal(bias, module.bias)
    bias.data += 1
    adapter.sync()
    assert restarted.bias is restarted.get_extra_state()["bias"] is bias
    assert torch.equal(bias, module.bias + 1)


def test_restored_extra_state_can_tie_parameters(single_node, create_federation):
    class Network(nn.Sequential):
        def __init__(self):
            super().__init__(nn.Linear(4, 4), nn.Linear(4, 4))

        def get_extra_state(self):
            return {"is_tied": self[1].weight is self[0].weight}

        def set_extra_state(self, state):
            if state["is_tied"]:
                self[1].weight = self[0].weight

    client = create_federation(single_node, export_parameters(Network())).create_client()
    adapter = TorchAdapter(client, module := Network())
    module[1].weight = module[0].weight
    adapter.sync()
    TorchAdapter(client, restarted := Network(), keep_module=False)
    assert restarted[1].weight is restarted[0].weight


@pytest.mark.parametrize("exclude", [[], ["0", "2"]], ids=["shared", "local"])
def test_restored_extra_state_can_untie_parameters(single_node, create_federation, exclude):
    class Head(nn.Linear):
        is_tied = True

        def get_extra_state(self):
            return {"is_tied": self.is_tied}

        def set_extra_state(self, state):
            if self.is_tied and not state["is_tied"]:
                self.weight, self.is_tied = nn.Parameter(self.weight.detach().clone()), False

    def create_module():
        module = nn.Sequential(nn.Linear(4, 4), nn.Linear(4, 4), Head(4, 4))
        module[2].weight = module[0].weight
        return module

    client = create_federation(
        single_node, export_parameters(create_module(), exclude=exclude)
    ).create_client()
    adapter = TorchAdapter(client, module := create_module())
    module[2].set_extra_state({"is_tied": False})
    module[2].weight.data += 1
    adapter.sync()
    TorchAdapter(client, restarted := create_module(), keep_module=False)
    torch.testing.assert_close(dict(restarted.named_parameters()), dict(module.named_parameters()))


@pytest.fixture
def create_client(single_node, create_federation):
    return lambda parameters: create_federation(single_node, parameters).create_client()


def test_stored_copy_in_an_extra_state_does_not_replace_the_blend(create_client):
    class Layer(nn.Linear):
        def get_extra_state(self):
            return {"bias": 0.0}

        def set_extra_state(self, state):
            self.bias.data.fill_(state["bias"])

    adapter = TorchAdapter(create_client(export_parameters(module := Layer(4, 1))), module)
    module.bias.data += 1
    model = adapter.sync()
    assert module.bias.tolist() == model.parameters["bias"].tolist()


def test_restored_extra_state_keeps_a_tied_parameter_object(create_client):
    def create_module():
        module = nn.Sequential(nn.Linear(4, 4), AssigningLayer(4, 4))
        module[1].bias = module[0].bias
        return module

    adapter = TorchAdapter(client := create_client(export_parameters(module := create_module())), module)
    module[1].bias.data += 1
    adapter.sync()
    TorchAdapter(client, restarted := create_module(), keep_module=False)
    assert restarted[1].bias is restarted[0].bias
