"""Layers whose `set_extra_state` discards values or parameter objects."""

import pytest

from tests.client.torch_modules import nn

# isort: split
from fedkin.client.pytorch import TorchAdapter, export_parameters
from fedkin.testing import LocalCluster
from tests.client.test_torch_extra_state import DictRefillingLayer
from tests.client.test_torch_extra_state_tensors import AssigningLayer, check_restart_unties_parameters


@pytest.fixture
def create_client():
    def enroll_client(parameters):
        cluster.create_federation("example", parameters)
        return cluster.create_client("example", "a")

    with LocalCluster(node_count=1) as cluster:
        yield enroll_client


class FinalizedDict(dict):
    def __del__(self):
        pass


class UncopyableDict(dict):
    def __deepcopy__(self, memo):
        raise TypeError("cannot copy UncopyableDict")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the layer gets its own object, not a copy")
@pytest.mark.parametrize("state_type", [FinalizedDict, UncopyableDict])
def test_sync_keeps_a_refilled_state_without_a_safe_copy(create_client, state_type):
    module = nn.Sequential(nn.Linear(4, 1), DictRefillingLayer(state_type()))
    adapter = TorchAdapter(create_client(export_parameters(module)), module)
    module[1].state["milk"] = 3
    adapter.sync()
    assert module[1].state == {"milk": 3}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="what set_extra_state writes stays")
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the assignment may be meant to untie it")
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="tied names get one value before the restore")
def test_restored_extra_state_can_untie_shared_parameters(create_client):
    check_restart_unties_parameters(create_client, exclude=[])
