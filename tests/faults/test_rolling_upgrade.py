"""Rolling upgrades from the previous release, and to one that `faults.next_release` builds from this one."""

import contextlib
import shutil
import sqlite3

import pytest
from click.testing import CliRunner

from faults.next_release import get_release_path
from faults.previous_release import has_previous_release
from faults.report import format_report
from faults.runner import LAUNCHER, run_faults
from faults.schedule import Episode, Fault
from faults.traffic import TrafficSettings
from fedkin.cli import cluster as cluster_commands
from fedkin.ledger.levels import FORMATS_BY_LEVEL, MAX_LEVEL, RELEASE
from fedkin.protocol.errors import ConflictError
from fedkin.testing.local_cluster import LocalCluster, NodeStartError
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import create_parameters
from tests.http.test_operations import read_metrics

FILE_VERSION = FORMATS_BY_LEVEL[MAX_LEVEL].ledger_file


def read_file_version(data_directory):
    with contextlib.closing(sqlite3.connect(data_directory / "ledger.sqlite")) as connection:
        return connection.execute("PRAGMA user_version").fetchone()[0]


def run_command(cluster, name):
    return CliRunner().invoke(
        cluster_commands.command, [name], env={"FEDKIN_ADMIN_FILE": str(cluster.admin_path)}
    )


def start_release(cluster, index, offset):
    get_release_path(cluster.configs[index]).write_text(str(offset))
    cluster.start_node(index)
    wait_until(
        lambda: all(node.state == "ready" for node in cluster.admin.get_cluster_status().nodes),
        "the status shows all nodes as ready",
    )


def change_release(cluster, indexes, offset):
    for index in indexes:
        cluster.stop_node(index)
        start_release(cluster, index, offset)


@pytest.mark.parametrize("is_from_previous_release", [False, True])
def test_promises_hold_through_a_rollback_and_an_upgrade(tmp_path, is_from_previous_release):
    if is_from_previous_release and not has_previous_release():
        pytest.skip("the repository's history lacks the previous release")
    upgrade = Episode([Fault("upgrade", [0])], 0, first_release="oldest")
    episodes = [
        *[upgrade] * 2,
        Episode([Fault("downgrade", [0]), Fault("wipe", [0])], 0, first_release="newest"),
        *[upgrade] * 2,
        Episode([Fault("finalize", []), Fault("wipe", [0])], 1, is_leader_first=True),
    ]
    settings = TrafficSettings(client_count=24, syncs_per_s=10, seed=1)
    report = run_faults(
        tmp_path, 3, episodes, settings, starts_with_previous_release=is_from_previous_release
    )
    assert not report.violations, format_report(report)
    assert report.fault_count == 8 and report.read_back_count >= 12
    expected_version = FILE_VERSION if is_from_previous_release else FILE_VERSION + 1
    assert list(map(read_file_version, tmp_path.glob("cluster/*/data"))) == [expected_version] * 3


def test_finalization_needs_every_node_and_stops_one_that_has_returned():
    with LocalCluster(3, node_command=LAUNCHER) as cluster:
        cluster.create_federation("chain", create_parameters(size=4))
        client = cluster.create_client("chain", "store", timeout_s=60)
        assert cluster.admin.finalize_upgrade().level == MAX_LEVEL
        change_release(cluster, [0, 1], 1)
        status = cluster.admin.get_cluster_status()
        assert [node.release for node in status.nodes] == [f"{RELEASE}+next1"] * 2 + [RELEASE]
        assert "Nodes without the new release: 2." in run_command(cluster, "status").output
        metrics = read_metrics(cluster)
        assert (metrics["fedkin_cluster_level"], metrics["fedkin_node_max_level"]) == (
            MAX_LEVEL,
            MAX_LEVEL + 1,
        )
        with pytest.raises(ConflictError, match=r"nodes \[2\] have not reported"):
            cluster.admin.finalize_upgrade()

        change_release(cluster, [2], 1)
        assert client.sync(create_parameters(1, size=4)).version == 1
        assert [read_file_version(cluster.get_data_directory(index)) for index in range(3)] == [
            FILE_VERSION
        ] * 3
        cluster.stop_node(2)
        wait_until(lambda: cluster.admin.get_cluster_status().nodes[2].state != "ready", "node 2 is down")
        with pytest.raises(ConflictError, match=r"nodes \[2\] are not ready"):
            cluster.admin.finalize_upgrade()
        directory = cluster.get_data_directory(2)
        old_copy = shutil.copytree(directory, cluster.directory / "copy")
        start_release(cluster, 2, 1)
        assert f"at level {MAX_LEVEL + 1}" in run_command(cluster, "finalize").output
        wait_until(lambda: read_file_version(directory) == FILE_VERSION + 1, "the level is checkpointed")

        cluster.stop_node(2)
        with pytest.raises(NodeStartError, match="finalized with a later release"):
            start_release(cluster, 2, 0)
        assert not (directory / "damaged").exists()
        cluster.wipe_node(2)
        shutil.copytree(old_copy, directory, dirs_exist_ok=True)
        with pytest.raises(NodeStartError, match="finalized"):
            start_release(cluster, 2, 0)
        assert read_file_version(directory) == FILE_VERSION
        start_release(cluster, 2, 1)
        cluster.kill_node(0)
        assert client.sync(create_parameters(2, size=4)).version == 2


def test_one_node_returns_until_it_is_finalized_and_skips_no_release():
    with LocalCluster(1, node_command=LAUNCHER) as cluster:
        cluster.create_federation("chain", create_parameters(size=4))
        client = cluster.create_client("chain", "store", timeout_s=60)
        for version, offset in enumerate([1, 0], 1):
            change_release(cluster, [0], offset)
            assert client.sync(create_parameters(version, size=4)).version == version
        cluster.stop_node(0)
        with pytest.raises(NodeStartError, match=f"needs at least level {MAX_LEVEL + 1}"):
            start_release(cluster, 0, 2)
        start_release(cluster, 0, 1)
        assert cluster.admin.finalize_upgrade().level == MAX_LEVEL + 1
        assert client.sync(create_parameters(3, size=4)).version == 3


def test_nodes_of_the_previous_release_join_before_the_finalization():
    with LocalCluster(1, node_command=LAUNCHER) as cluster:
        cluster.create_federation("chain", create_parameters(size=4))
        client = cluster.create_client("chain", "store", timeout_s=60)
        change_release(cluster, [0], 1)
        assert client.sync(create_parameters(1, size=4)).version == 1
        cluster.resize(3)
        with pytest.raises(ConflictError, match=r"nodes \[1, 2\] have not reported"):
            cluster.admin.finalize_upgrade()
        assert client.sync(create_parameters(2, size=4)).version == 2


def test_new_cluster_begins_at_the_level_of_its_release():
    cluster = LocalCluster(1, node_command=LAUNCHER)
    get_release_path(cluster.configs[0]).write_text("2")
    with cluster:
        assert cluster.admin.get_cluster_status().level == MAX_LEVEL + 2
