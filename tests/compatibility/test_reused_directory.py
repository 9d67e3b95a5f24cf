"""A node whose data directory has had another node index under release 0.5.0."""

import shutil

import pytest

from fedkin.testing import LocalCluster
from fedkin.testing.local_cluster import NodeStartError
from tests.server.test_grid import Fleet, start_nodes
from tests.server.test_slow_blends import create_patched_command

FIRST_LEVEL = "from fedkin.ledger import state\nstate.MAX_LEVEL = 1"


def test_node_with_the_fragments_of_another_index_exits_before_it_is_ready():
    with LocalCluster(1, node_command=create_patched_command(FIRST_LEVEL)) as cluster:
        fleet = Fleet(cluster)
        fleet.sync_all()
        cluster.resize(7)
        assert cluster.admin.get_cluster_status().level == 1
        for index in (0, 1, 2):
            cluster.stop_node(index)
        source = cluster.get_data_directory(0) / "segments"
        for index in (1, 2):  # Node 2 has the slice of node 0, and only other parity.
            shutil.rmtree(path := cluster.get_data_directory(index) / "segments")
            shutil.copytree(source, path)
        for index in (1, 2):
            cluster.start_node(index, wait=False)
        for index in (1, 2):
            with pytest.raises(NodeStartError, match="fragments of another node index"):
                cluster.wait_until_ready([index])
            cluster.wipe_node(index)
        start_nodes(cluster, (0, 1, 2))
        fleet.sync_all()
        fleet.audit_models()
        fleet.wait_until_all_nodes_hold_all()
