"""Readiness means that it is safe to take the next node, and unrecoverable uploads are reported."""

import shutil
import subprocess
import sys

import numpy as np
import pytest

from fedkin.client.audit import audit_uploads
from fedkin.protocol.errors import ExpiredError
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import RawClient, read_metrics

UPLOAD_COUNT = 24
# Repair takes several seconds, as it does with a real amount of data.
SLOW_REPAIR_NODE = """
import asyncio
from fedkin.cli import main
from fedkin.server.maintenance.repair import Repairer
repair_upload = Repairer._repair_upload
async def repair_slowly(self, upload):
    await asyncio.sleep(1)
    await repair_upload(self, upload)
Repairer._repair_upload = repair_slowly
main()
"""


def create_parameters(seed):
    return {"w": 1 + np.random.default_rng(seed).normal(0, 0.1, 2000).astype(np.float32)}


def run_status_command(cluster):
    command = [sys.executable, "-m", "fedkin", "cluster", "status", "--admin-file", str(cluster.admin_path)]
    return subprocess.run(command, capture_output=True, text=True)


def test_replacing_every_disk_in_turn_after_readiness_loses_nothing():
    with LocalCluster(3, node_command=[sys.executable, "-c", SLOW_REPAIR_NODE]) as cluster:
        cluster.create_federation("f", create_parameters(0))
        client = cluster.create_client("f", "store")
        for seed in range(UPLOAD_COUNT):
            client.upload(create_parameters(seed))
        for node_index in range(3):
            cluster.wipe_node(node_index)
            if node_index == 0:
                assert run_status_command(cluster).returncode == 3
            cluster.start_node(node_index)
            assert read_metrics(cluster, node_index)["fedkin_repaired_fragments_total"] == UPLOAD_COUNT
        audit = audit_uploads(cluster.admin)
        assert (audit.upload_count, audit.unreadable_count) == (UPLOAD_COUNT, 0)
        wait_until(lambda: run_status_command(cluster).returncode == 0, "the status command succeeds")


def test_unrecoverable_uploads_are_reported_and_block_neither_readiness_nor_new_models():
    with LocalCluster(3) as cluster:
        cluster.create_federation("f", create_parameters(0))
        clients = [cluster.create_client("f", f"c{index}", timeout_s=120) for index in range(6)]
        for seed, client in enumerate(clients):
            client.sync(create_parameters(seed))
        for node_index in range(3):
            cluster.stop_node(node_index)
            shutil.rmtree(cluster.get_data_directory(node_index) / "fragments")
        for node_index in range(3):
            cluster.start_node(node_index, wait=False)
        cluster.wait_until_ready()

        wait_until(lambda: run_status_command(cluster).returncode == 4, "the status command reports the loss")
        assert "6 uploads are unrecoverable" in run_status_command(cluster).stdout
        assert read_metrics(cluster)["fedkin_lost_uploads"] == 6
        with pytest.raises(ExpiredError, match="unrecoverable"):
            cluster.admin.get_upload("f", "c0", 1)
        RawClient(cluster, cluster.admin_token).send(
            "GET", "/v1/federations/f/clients/c5/model"
        ).assert_error(410, "expired", "unrecoverable")
        for seed, client in enumerate(clients):
            assert {entry.sequence for entry in client.sync(create_parameters(10 + seed)).lineage} == {2}
