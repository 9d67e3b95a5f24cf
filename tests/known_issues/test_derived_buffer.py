"""A buffer that `set_extra_state` derives from the loaded parameters."""

import pytest

from tests.client.torch_modules import nn, torch

# isort: split
from fedkin.client.pytorch import TorchAdapter, export_parameters
from fedkin.testing import LocalCluster


class MaskedLayer(nn.Linear):
    def __init__(self):
        torch.manual_seed(0)
        super().__init__(8, 4)
        self.register_buffer("mask", self.weight > 0)

    def get_extra_state(self):
        return {"threshold": 0}

    def set_extra_state(self, state):
        self.mask = self.weight > state["threshold"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="buffers are reset after set_extra_state")
def test_buffer_that_set_extra_state_derives_follows_the_blend():
    with LocalCluster(node_count=1) as cluster:
        cluster.create_federation("example", export_parameters(MaskedLayer()))
        # The blend changes the sign of the second client's `weight[0, 0]`.
        for client_id, value in (("a", 0.1), ("b", -1e-6)):
            module = MaskedLayer()
            adapter = TorchAdapter(cluster.create_client("example", client_id), module)
            module.weight.data.fill_(1)[0, 0] = value
            module.mask = module.weight > 0
            adapter.sync()
    assert torch.equal(module.mask, module.weight > 0)
