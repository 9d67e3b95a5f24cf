"""A minority of a grown cluster that starts from snapshots in which it was a quorum."""

import shutil

import numpy as np
import pytest

from fedkin.protocol.errors import ConflictError, FedkinError
from fedkin.testing import LocalCluster
from fedkin.testing.node_faults import pause_nodes
from fedkin.testing.node_process import wait_until
from tests.server.test_grid import TIMEOUT_S, Fleet, start_nodes


def grow_and_start_old_quorum(cluster, fleet, directory, node_count=3):
    """Grow to `node_count`. Then start snapshots of an earlier quorum, while the other nodes are paused."""
    old_nodes = range(cluster.node_count // 2 + 1)
    fleet.sync_all()
    with pause_nodes(cluster, list(old_nodes)):  # Without a restart, the archive gets no conflicting start.
        for index in old_nodes:
            snapshot = directory / f"old-{index}"
            shutil.copytree(
                cluster.directory / f"node-{index}", snapshot, ignore=shutil.ignore_patterns("*.sock")
            )
            (snapshot / "data/disk-marker.1").unlink()  # As in a snapshot of the whole machine.
    cluster.resize(node_count)
    fleet.sync_all()
    present_settings = [(cluster.directory / f"node-{index}/node.toml").read_bytes() for index in old_nodes]
    for index in range(len(old_nodes), node_count):
        cluster.pause_node(index)
    for index in old_nodes:
        cluster.wipe_node(index)
        shutil.copytree(directory / f"old-{index}", cluster.directory / f"node-{index}", dirs_exist_ok=True)
    for index in old_nodes:
        cluster.start_node(index, wait=False)
    cluster.wait_until_ready(old_nodes)
    return present_settings


def return_to_grown_cluster(cluster, fleet, present_settings):
    old_nodes = range(len(present_settings))
    for index in range(len(old_nodes), cluster.node_count):
        cluster.resume_node(index)
    wait_until(lambda: not all(map(cluster.is_node_running, old_nodes)), "an old node exits", TIMEOUT_S)
    for index in old_nodes:
        cluster.kill_node(index)
        (cluster.directory / f"node-{index}/node.toml").write_bytes(present_settings[index])
    start_nodes(cluster, old_nodes)
    fleet.sync_all()
    fleet.wait_until_all_nodes_hold_all()
    fleet.audit_models()


@pytest.mark.parametrize(("old_node_count", "node_count"), [(1, 3), (3, 5)])
def test_archive_suspends_the_old_quorum_and_not_the_grown_cluster(tmp_path, old_node_count, node_count):
    with LocalCluster(
        old_node_count, directory=tmp_path / "cluster", archive=tmp_path / "archive"
    ) as cluster:
        fleet = Fleet(cluster)
        offline_client = cluster.create_client(fleet.name, "offline", timeout_s=3)
        present_settings = grow_and_start_old_quorum(cluster, fleet, tmp_path, node_count)
        with pytest.raises(FedkinError):
            offline_client.upload({"w": np.ones(fleet.size, np.float32)})
        assert cluster.admin.get_phase(fleet.name).phase == "suspended"
        return_to_grown_cluster(cluster, fleet, present_settings)


def test_without_an_archive_clients_that_synced_since_reveal_the_old_quorum(tmp_path):
    with LocalCluster(1, directory=tmp_path / "cluster", archive=None) as cluster:
        fleet = Fleet(cluster)
        present_settings = grow_and_start_old_quorum(cluster, fleet, tmp_path)
        parameters = {"w": np.ones(fleet.size, np.float32)}
        with pytest.raises(ConflictError, match="rolled back"):
            fleet.clients[0].upload(parameters)
        return_to_grown_cluster(cluster, fleet, present_settings)


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="it has the state of a cluster that never grew"
)
def test_without_an_archive_the_old_quorum_acknowledges_no_upload(tmp_path):
    with LocalCluster(1, directory=tmp_path / "cluster", archive=None) as cluster:
        fleet = Fleet(cluster)
        offline_client = cluster.create_client(fleet.name, "offline", timeout_s=60)
        grow_and_start_old_quorum(cluster, fleet, tmp_path)
        with pytest.raises(FedkinError):
            offline_client.upload({"w": np.ones(fleet.size, np.float32)})
