"""A node builds on no file that is only in the page cache."""

import contextlib
import os
import shutil
from pathlib import Path

import numpy as np
import pytest

from faults.disk import LoopDisk
from fedkin.testing import LocalCluster
from tests.http.raw_client import create_parameters


@pytest.mark.skipif(os.geteuid() != 0 or not Path("/dev/loop-control").exists(), reason="needs a loop device")
@pytest.mark.parametrize("node_count", [1, 3])
def test_power_loss_after_a_start_from_unsynced_copies_loses_no_upload(tmp_path, node_count):
    cluster = LocalCluster(node_count, directory=tmp_path, node_settings={"disk_reserve_bytes": 0})
    indexes, parameters = range(node_count), create_parameters(size=4)
    with contextlib.ExitStack() as stack, cluster:
        cluster.create_federation("chain", parameters)
        with cluster.create_client("chain", "store") as client:
            expected_model = client.sync({name: values + 1 for name, values in parameters.items()})
        for index in indexes:
            cluster.stop_node(index)
        disks = []
        for index in indexes:
            data_path = cluster.get_data_directory(index)
            original_path = data_path.rename(tmp_path / f"original-{index}")
            data_path.mkdir()
            disks.append(LoopDisk(data_path, tmp_path / f"disk-{index}.image", 2**30))
            stack.callback(disks[-1].unmount)
            shutil.copytree(original_path, data_path, dirs_exist_ok=True)
        for index in indexes:
            cluster.start_node(index, wait=False)
        cluster.wait_until_ready()

        for index in indexes:
            cluster.pause_node(index)
        for index, disk in enumerate(disks):
            disk.cut_power()
            cluster.kill_node(index)
            disk.unmount()
            disk.replace_image()
            disk.mount()
        for index in indexes:
            cluster.start_node(index, wait=False)
        cluster.wait_until_ready()

        cluster.admin.resume_federation("chain", confirm="chain", take_over=True)
        with cluster.create_client("chain", "store") as client:
            np.testing.assert_equal(dict(client.get_model().parameters), dict(expected_model.parameters))
