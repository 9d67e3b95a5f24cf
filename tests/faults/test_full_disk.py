"""A single node has no peer that could serve its reads."""

import contextlib
import os
from pathlib import Path

import pytest

from faults.disk import LoopDisk
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.ledger.test_database_damage import create_synced_client


@pytest.mark.skipif(os.geteuid() != 0 or not Path("/dev/loop-control").exists(), reason="needs a loop device")
def test_single_node_without_a_free_block_starts_and_serves_reads(tmp_path):
    cluster = LocalCluster(1, directory=tmp_path, node_settings={"disk_reserve_bytes": 2**25})
    with contextlib.ExitStack() as stack:
        disk = LoopDisk(cluster.get_data_directory(0), tmp_path / "disk.image", 2**28)
        stack.callback(disk.unmount)
        client = create_synced_client(stack.enter_context(cluster))
        expected = client.send("GET", "/model").body
        for _ in range(2):
            cluster.stop_node(0)
            disk.fill(0)
            cluster.start_node(0, wait=False)

            def read_model():
                assert cluster.is_node_running(0), cluster.get_log_tail(0)
                with contextlib.suppress(OSError):
                    return (response := client.send("GET", "/model")).status == 200 and response.body

            assert wait_until(read_model, "the node serves", 120) == expected
            cluster.stop_node(0)
            disk.free_space()
            cluster.start_node(0)


def test_single_node_restores_its_ballast_without_a_restart(tmp_path):
    with LocalCluster(1, directory=tmp_path) as cluster:
        (path := cluster.get_data_directory(0) / "ballast").unlink()
        wait_until(path.exists, "the ballast exists")
