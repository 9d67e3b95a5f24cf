"""A node converts nothing while a node of an earlier release runs."""

import contextlib
import os
import shutil
import socketserver
import sqlite3
import tarfile
import threading

import pytest

from fedkin.client.admin.audit import audit_uploads
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.compatibility.fixed_ports import lock_fixed_ports
from tests.compatibility.write_cluster_fixture import get_fixture_path
from tests.compatibility.write_history_fixture import get_lock_name
from tests.ledger.test_replica import open_replica


class EarlierNode(socketserver.TCPServer):
    """Releases 0.1.0 and 0.2.0 close a connection whose first frame has another protocol version."""

    allow_reuse_address = True

    def __init__(self, member):
        super().__init__((member.host, member.peer_port), socketserver.BaseRequestHandler)
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def close(self):
        self.shutdown()
        self.server_close()


def list_files(directory):
    return {path: (path.stat().st_size, path.stat().st_mtime_ns) for path in directory.rglob("*")}


@pytest.mark.parametrize(("release", "lock_name"), [("0.1.0", 3), ("0.2.0", get_lock_name(3, False))])
def test_data_stays_unchanged_until_the_last_earlier_node_stops(tmp_path, release, lock_name):
    with tarfile.open(get_fixture_path(release, 3)) as archive:
        archive.extractall(tmp_path, filter="data")
    for path in tmp_path.glob("node-*/data/disk-marker.1"):
        path.unlink()
    with lock_fixed_ports(lock_name), contextlib.closing(LocalCluster(3, directory=tmp_path)) as cluster:
        expected_files = [list_files(cluster.get_data_directory(index)) for index in range(2)]
        with contextlib.closing(EarlierNode(cluster.configs[2].member)):
            for index in range(2):
                cluster.start_node(index, wait=False)
                wait_until(
                    lambda index=index: '"node_indexes": [2]' in cluster.get_log_tail(index),
                    "the node names the earlier one",
                    timeout_s=120,
                )
            assert [list_files(cluster.get_data_directory(index)) for index in range(2)] == expected_files
        cluster.wait_until_ready()

        # After the conversion, a frozen peer delays no start.
        cluster.start_node(2)
        assert audit_uploads(cluster.admin).unreadable_count == 0
        cluster.kill_node(0)
        cluster.pause_node(2)
        cluster.start_node(0)
        for index in range(3):
            cluster.kill_node(index)


@pytest.mark.parametrize(("release", "node_count"), [("0.4.0", 9)])
def test_node_converts_nothing_without_a_majority(cluster):
    expected_files = list_files(cluster.get_data_directory(0))
    cluster.start_node(0, wait=False)
    wait_until(lambda: "upgrade_waiting_for_quorum" in cluster.get_log_tail(0), "the node waits", 60)
    assert list_files(cluster.get_data_directory(0)) == expected_files


@pytest.mark.parametrize(("release", "node_count"), [("0.4.0", 1)])
def test_upgrade_is_refused_without_the_space_for_the_history(cluster):
    data_path = cluster.get_data_directory(0)
    os.truncate(data_path / "ledger.sqlite", 4 * shutil.disk_usage(data_path).total)  # A sparse file.
    cluster.start_node(0, wait=False)
    wait_until(
        lambda: not cluster.is_node_running(0) or (data_path / "ledger-history").exists(), "it exits", 60
    )
    assert "Nothing was changed" in cluster.get_log_tail(0)


@pytest.mark.parametrize(("release", "node_count"), [("0.2.0", 3)])
def test_node_with_a_damaged_page_of_its_earlier_history_copies_the_ledger(cluster):
    data_path = cluster.get_data_directory(0)
    open_replica(data_path / "ledger.sqlite").database.close()
    uri = f"file:{(path := data_path / 'ledger-history/legacy.sqlite')}?immutable=1"
    with contextlib.closing(sqlite3.connect(uri, uri=True)) as connection:
        ((page_bytes,),) = connection.execute("PRAGMA page_size")
        ((page,),) = connection.execute("SELECT rootpage FROM sqlite_master WHERE name = 'models'")
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), bytes(page_bytes), (page - 1) * page_bytes)
    for index in range(3):
        cluster.start_node(index, wait=False)
    cluster.wait_until_ready([1, 2])
    wait_until(lambda: not cluster.is_node_running(0), "node 0 exits", 120)
    cluster.start_node(0)
    assert not path.exists() and audit_uploads(cluster.admin).unreadable_count == 0


@pytest.mark.parametrize(("release", "node_count"), [("0.2.0", 3)])
def test_node_that_has_missed_the_uploads_is_refused_by_the_size_of_its_peers(cluster):
    shutil.rmtree(cluster.get_data_directory(2) / "fragments")
    path = cluster.get_log_path(2).with_name("node.toml")
    path.write_text("max_fragment_bytes = 50000\n" + path.read_text())
    expected_files = list_files(cluster.get_data_directory(2))
    for index in (2, 1, 0):
        cluster.start_node(index, wait=False)
    cluster.wait_until_ready([0, 1])
    wait_until(lambda: not cluster.is_node_running(2), "node 2 exits", 20)
    assert "Nothing was changed" in cluster.get_log_tail(2)
    assert list_files(cluster.get_data_directory(2)) == expected_files
