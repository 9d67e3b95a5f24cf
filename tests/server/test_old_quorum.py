"""A minority of a grown cluster that starts from snapshots in which it was a quorum."""

import shutil

import numpy as np
import pytest

from fedkin.protocol.errors import ConflictError, FedkinError
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.server.test_grid import TIMEOUT_S, Fleet


def grow_and_start_old_node(cluster, fleet, directory):
    """Grow from one node to three. Then start a snapshot of the one machine, while the others are paused."""
    node_directory = cluster.directory / "node-0"
    fleet.sync_all()
    cluster.pause_node(0)  # Without a restart, the archive gets no conflicting start.
    shutil.copytree(node_directory, directory / "old", ignore=shutil.ignore_patterns("*.sock"))
    (directory / "old/data/disk-marker.1").unlink()  # As in a snapshot of the whole machine.
    cluster.resume_node(0)
    cluster.resize(3)
    fleet.sync_all()
    present_settings = (node_directory / "node.toml").read_bytes()
    for index in (1, 2):
        cluster.pause_node(index)
    cluster.wipe_node(0)
    shutil.copytree(directory / "old", node_directory, dirs_exist_ok=True)
    cluster.start_node(0)
    return present_settings


def return_to_grown_cluster(cluster, fleet, present_settings):
    for index in (1, 2):
        cluster.resume_node(index)
    wait_until(lambda: not cluster.is_node_running(0), "the old node exits", TIMEOUT_S)
    (cluster.directory / "node-0/node.toml").write_bytes(present_settings)
    cluster.start_node(0)
    fleet.sync_all()
    fleet.wait_until_all_nodes_hold_all()
    fleet.audit_models()


def test_archive_suspends_the_old_quorum_and_not_the_grown_cluster(tmp_path):
    with LocalCluster(1, directory=tmp_path / "cluster", archive=tmp_path / "archive") as cluster:
        fleet = Fleet(cluster)
        offline_client = cluster.create_client(fleet.name, "offline", timeout_s=3)
        present_settings = grow_and_start_old_node(cluster, fleet, tmp_path)
        with pytest.raises(FedkinError):
            offline_client.upload({"w": np.ones(fleet.size, np.float32)})
        assert cluster.admin.get_phase(fleet.name).phase == "suspended"
        return_to_grown_cluster(cluster, fleet, present_settings)


def test_without_an_archive_only_clients_that_synced_since_reveal_the_old_quorum(tmp_path):
    with LocalCluster(1, directory=tmp_path / "cluster", archive=None) as cluster:
        fleet = Fleet(cluster)
        offline_client = cluster.create_client(fleet.name, "offline", timeout_s=TIMEOUT_S)
        present_settings = grow_and_start_old_node(cluster, fleet, tmp_path)
        parameters = {"w": np.ones(fleet.size, np.float32)}
        with pytest.raises(ConflictError, match="rolled back"):
            fleet.clients[0].upload(parameters)
        # The limit in docs/resize.md: this node and client have the state of a cluster that never grew.
        assert offline_client.upload(parameters).sequence == 1
        return_to_grown_cluster(cluster, fleet, present_settings)
