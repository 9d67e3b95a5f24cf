"""A copy from a clean stop is restored over the data directory of a later crash."""

import os
import shutil

import numpy as np
import pytest

from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.transfer.commands import run_command


@pytest.mark.parametrize("node_count", [1, 3])
def test_copy_from_a_clean_stop_overwrites_the_write_ahead_logs_of_a_crash(tmp_path, node_count):
    with LocalCluster(node_count) as cluster:
        cluster.create_federation("f", {"w": np.zeros(64, np.float32)})
        client, data_directory = cluster.create_client("f", "a"), cluster.get_data_directory(0)
        client.sync({"w": np.full(64, 1, np.float32)})
        for _ in range(2 * node_count):  # Each read of the history can open a connection in another thread.
            run_command(cluster, "audit", "uploads")
        cluster.stop_node(0)
        shutil.copytree(data_directory, tmp_path / "copy")
        cluster.start_node(0)
        client.sync({"w": np.full(64, 2, np.float32)})
        wait_until(lambda: (data_directory / "ledger.sqlite-wal").stat().st_size, "a checkpoint is written")
        cluster.kill_node(0)
        wal_paths = list(data_directory.rglob("*.sqlite-wal"))
        shutil.copytree(tmp_path / "copy", data_directory, dirs_exist_ok=True)
        assert not any(path.stat().st_size for path in wal_paths)
        cluster.start_node(0)
        assert cluster.admin.get_upload("f", "a", 1)["w"][0] == 1


def test_empty_write_ahead_log_has_the_owner_and_mode_of_its_database():
    with LocalCluster(1) as cluster:
        path = cluster.get_data_directory(0) / "etcd" / "log.sqlite"
        path.chmod(0o640)
        os.chown(path, os.geteuid() or 65534, -1)
        cluster.stop_node(0)
        status, expected = path.with_name("log.sqlite-wal").stat(), path.stat()
        assert (status.st_uid, status.st_mode) == (expected.st_uid, expected.st_mode)
