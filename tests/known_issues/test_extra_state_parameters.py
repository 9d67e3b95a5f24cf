"""An extra state that contains a parameter object."""

import pytest

from tests.client.torch_modules import nn

# isort: split
from fedkin.client.pytorch import TorchAdapter, export_parameters
from fedkin.testing import LocalCluster


class Layer(nn.Linear):
    def get_extra_state(self):
        return {"bias": self.bias}

    def set_extra_state(self, state):
        self.bias = state["bias"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the layer assigns the saved object")
def test_restored_extra_state_keeps_the_parameter_objects():
    with LocalCluster(node_count=1) as cluster:
        cluster.create_federation("example", export_parameters(Layer(4, 2)))
        client = cluster.create_client("example", "a")
        adapter = TorchAdapter(client, module := Layer(4, 2))
        module.bias.data += 1
        adapter.sync()
        bias = (restarted := Layer(4, 2)).bias
        TorchAdapter(client, restarted, keep_module=False)
    assert restarted.bias is bias
