"""Rounds with several federations of different schemas and encodings, on real clusters."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from fedkin.client.admin.audit import audit_model
from fedkin.testing import LocalCluster
from tests.http.raw_client import read_metrics
from tests.server.test_separate_failures import FAULTY_NODE_COMMAND, inject_fault


@pytest.mark.parametrize(
    ("node_count", "cache_bytes", "killed_nodes"), [(1, 200_000, []), (7, 2**26, [1, 3, 5])]
)
def test_models_of_federations_that_share_rounds_match_their_lineages(node_count, cache_bytes, killed_nodes):
    settings = {"cache_bytes": cache_bytes}
    with LocalCluster(node_count, node_command=FAULTY_NODE_COMMAND, node_settings=settings) as cluster:
        members = []
        for index, dtype in enumerate([np.float32, np.float16, np.float64] * 2):
            parameters = {"w": np.zeros(10 + 3000 * index, dtype), "step": np.zeros(3, np.int64)}
            cluster.create_federation(
                name := f"f{index}", parameters, encoding=["float32", "int8"][index % 2]
            )
            members += [
                (cluster.create_client(name, f"c{each}", timeout_s=120), parameters) for each in range(4)
            ]

        def sync_client(seed):
            client, parameters = members[seed % len(members)]
            values = np.random.default_rng(seed).normal(1, 0.1, len(parameters["w"]))
            model = client.sync(parameters | {"w": values.astype(parameters["w"].dtype)})
            return len(model.lineage)

        with inject_fault(cluster, range(node_count), "throttle_rounds"), ThreadPoolExecutor(24) as executor:
            for step in range(3):
                for node in killed_nodes * (step == 2):
                    cluster.kill_node(node)
                input_counts = list(executor.map(sync_client, range(24 * step, 24 * step + 24)))
        assert max(input_counts) == 4
        for client, _ in members:
            credentials = client.credentials
            assert audit_model(cluster.admin, credentials.federation, credentials.client_id).problems == []
        nodes = set(range(node_count)).difference(killed_nodes)
        assert sum(read_metrics(cluster, node)["test_shared_blends_total"] for node in nodes) > 0
