"""An adapter loads the model to train from, so it accepts no stale one that lacks an upload."""

import numpy as np
import pytest

from fedkin import UnavailableError
from fedkin.testing import LocalCluster
from fedkin.testing.node_faults import kill_nodes
from tests.client.torch_modules import nn
from tests.http.raw_client import RawClient

# isort: split
from fedkin.client.pytorch import TorchAdapter, export_parameters


def test_adapter_accepts_a_stale_model_only_with_the_last_upload(create_federation):
    with LocalCluster(3, node_settings={"max_stale_read_s": 600}) as cluster:
        initial = export_parameters(module := nn.Linear(4, 1))
        federation = create_federation(cluster, initial)
        trained = {name: np.full_like(array, 100) for name, array in initial.items()}
        federation.create_client("synced", timeout_s=60).sync(trained)
        federation.create_client("uploaded", timeout_s=60).upload(trained)
        # Node 0 then has both uploads in its ledger, and this model in its cache.
        assert RawClient.enroll(cluster, federation.name, "synced").send("GET", "/model").status == 200
        with kill_nodes(cluster, [1, 2]):
            client = federation.create_client("synced", timeout_s=60)
            assert TorchAdapter(client, nn.Linear(4, 1), keep_module=False).model.is_stale
            with pytest.raises(UnavailableError):
                TorchAdapter(federation.create_client("uploaded", timeout_s=3), module, keep_module=False)
        cluster.wait_until_ready()
        TorchAdapter(federation.create_client("uploaded", timeout_s=60), module, keep_module=False)
        assert module.bias.item() == pytest.approx(100)
