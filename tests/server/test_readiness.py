"""Readiness means that it is safe to take the next node, and unrecoverable uploads are reported."""

import itertools
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import AsyncMock, MagicMock, Mock

import numpy as np
import pytest
import safetensors.numpy

from fedkin.client.admin.audit import audit_uploads
from fedkin.ledger.placement.configuration import Configuration
from fedkin.ledger.state import Upload
from fedkin.protocol.errors import ExpiredError
from fedkin.server.holder.builder import BuiltFragments
from fedkin.server.holder.copier import FragmentCopier
from fedkin.server.state.context import MAX_LEASE_PAUSE_S
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import PARAMETER_COUNT, RawClient, create_body, read_metrics

UPLOAD_COUNT = 24
# Repair takes several seconds, as it does with a real amount of data.
SLOW_REPAIR_NODE = """
import asyncio
from fedkin.cli import main
from fedkin.server.holder import builder, copier
build_fragments, copier.MAX_BATCH_COUNT = builder.FragmentBuilder.build_fragments, 8
async def build_slowly(*arguments):
    await asyncio.sleep(1)
    return await build_fragments(*arguments)
builder.FragmentBuilder.build_fragments = build_slowly
main()
"""
BLOCKED_REPORTS_NODE = """
import asyncio, os
from fedkin.cli import main
from fedkin.ledger.ledger import Ledger
async def commit(*arguments, original=Ledger.commit):
    while os.path.exists(%r):
        await asyncio.sleep(0.01)
    return await original(*arguments)
Ledger.commit = commit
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
            shutil.rmtree(cluster.get_data_directory(node_index) / "segments")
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


def test_node_with_a_full_disk_serves_but_is_not_ready():
    with LocalCluster(1, node_settings={"max_fragment_bytes": 2_000_000}) as cluster:
        cluster.create_federation("f", {"weight": np.zeros(PARAMETER_COUNT, "f4"), "bias": np.zeros(3, "f4")})
        client, monitor = RawClient.enroll(cluster, "f"), RawClient(cluster)
        statuses = [client.send("PUT", f"/uploads/{index}", create_body(index)).status for index in (1, 2, 3)]
        assert statuses == [200, 200, 503]
        wait_until(lambda: monitor.send("GET", "/readyz").status == 503, "the node is not ready", 10)
        assert monitor.send("GET", "/servingz").status == 200


def test_erasure_starts_no_repair_scan():
    with LocalCluster(1) as cluster:
        cluster.create_federation("f", create_parameters(0))
        clients = [cluster.create_client("f", f"c{index}") for index in range(4)]
        models = [client.sync(create_parameters(seed)) for seed, client in enumerate(clients)]
        erased_id = models[-1].lineage[1].client_id
        cluster.admin.erase_client("f", erased_id, confirm=erased_id)
        for _ in range(50):
            assert cluster.is_node_ready(0)
            lineage = clients[-1].sync(create_parameters(3)).lineage
            assert erased_id not in [entry.client_id for entry in lineage]
        assert cluster.get_log_path(0).read_text().count("repair_scan_finished") == 1


def test_status_names_a_node_with_a_slow_disk_and_uploads_stay_durable_without_it():
    program = """
import os, sys, time
from fedkin.cli import main
sync = os.fdatasync
if "node-2" in sys.argv[-1]:
    os.fdatasync = lambda descriptor: (time.sleep(0.3), sync(descriptor))
main()
"""
    with LocalCluster(5, node_command=[sys.executable, "-c", program]) as cluster:
        cluster.create_federation("f", create_parameters(0))
        clients = [RawClient.enroll(cluster, "f").select_node(index) for index in (0, 1, 3, 4)]
        sequences = itertools.count(1)

        def is_slow_node_named():
            path, body = f"/uploads/{next(sequences)}", safetensors.numpy.save(create_parameters(1))
            with ThreadPoolExecutor() as executor:
                assert {
                    each.status
                    for each in executor.map(lambda client: client.send("PUT", path, body), clients)
                } == {200}
            return [node.index for node in cluster.admin.get_cluster_status().nodes if node.is_slow] == [2]

        wait_until(is_slow_node_named, "the status names the slow node", 120)
        for _ in range(3):
            is_slow_node_named()
        cluster.wipe_node(0)
        cluster.wipe_node(1)
        audit = audit_uploads(cluster.admin)
        assert (audit.upload_count, audit.unreadable_count) == (4 * (next(sequences) - 1), 0)


@pytest.mark.parametrize("is_retained", [False, True])
async def test_upload_is_reported_as_lost_only_if_the_current_ledger_retains_it(is_retained):
    context, built = MagicMock(), BuiltFragments([Upload(7, "f", "a", 1, 1, "", bytes(16), 0, 1, 0.0)])
    built.lost_uploads, context.state.cluster.configuration = built.uploads, Configuration((0,))
    context.is_retained.return_value = True
    context.ledger.wait_until_current = AsyncMock(
        side_effect=lambda: context.is_retained.configure_mock(return_value=is_retained)
    )
    builder = Mock(build_fragments=AsyncMock(return_value=built))
    copier = FragmentCopier(context, builder, Mock(), context.state.cluster.configuration)
    await copier._copy_uploads(built.uploads)
    assert copier.lost_ids == ({7} if is_retained else set())


def test_paused_node_is_not_ready_until_it_has_committed_a_report(tmp_path):
    marker_path = tmp_path / "block_reports"
    with LocalCluster(
        1, node_command=[sys.executable, "-c", BLOCKED_REPORTS_NODE % str(marker_path)]
    ) as cluster:
        probe = RawClient(cluster, "", "")
        marker_path.touch()
        cluster.pause_node(0)
        time.sleep(MAX_LEASE_PAUSE_S + 0.5)
        cluster.resume_node(0)
        assert probe.send("GET", "/readyz").status == 503
        wait_until(
            lambda: cluster.admin.get_cluster_status().nodes[0].state == "joining", "the status agrees"
        )
        marker_path.unlink()
        wait_until(lambda: probe.send("GET", "/readyz").status == 200, "the node is ready")


@pytest.mark.parametrize("node_count", [1, 3])
def test_uploads_after_the_deletion_of_a_running_nodes_segments_are_durable(node_count):
    with LocalCluster(node_count) as cluster:
        cluster.create_federation("f", create_parameters(0))
        client = cluster.create_client("f", "store")
        client.sync(create_parameters(1))
        for path in (cluster.get_data_directory(0) / "segments").iterdir():
            path.unlink()
        if node_count > 1:
            cluster.stop_node(2)
        receipts = {seed: client.upload(create_parameters(seed)) for seed in range(2, 7)}
        cluster.stop_node(0)
        if node_count > 1:
            cluster.wipe_node(1)
        for node_index in range(node_count):
            cluster.start_node(node_index, wait=False)
        cluster.wait_until_ready()
        for seed, receipt in receipts.items():
            parameters = cluster.admin.get_upload("f", "store", receipt.sequence)
            np.testing.assert_equal(parameters, create_parameters(seed))
