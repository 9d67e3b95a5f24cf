"""A layer that clears its extra state at the start of each load."""

import pytest

from tests.client.torch_modules import nn

# isort: split
from fedkin.client.pytorch import TorchAdapter, export_parameters
from fedkin.testing import LocalCluster


class Layer(nn.Linear):
    def get_extra_state(self):
        return dict(self.vocabulary)

    def set_extra_state(self, state):
        self.vocabulary.update(state)

    def _load_from_state_dict(self, *arguments):
        self.vocabulary = {}
        super()._load_from_state_dict(*arguments)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the adapter reads the state during the load")
def test_sync_keeps_an_extra_state_that_a_load_clears_first():
    (module := Layer(4, 2)).vocabulary = {}
    with LocalCluster(node_count=1) as cluster:
        cluster.create_federation("example", export_parameters(module))
        adapter = TorchAdapter(cluster.create_client("example", "a"), module)
        module.vocabulary["milk"] = 0
        adapter.sync()
    assert module.vocabulary == {"milk": 0}
