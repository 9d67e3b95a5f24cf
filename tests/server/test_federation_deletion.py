"""Deleting a federation under load, on real nodes."""

import itertools
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from fedkin.client.admin.audit import audit_model, audit_uploads
from fedkin.protocol.errors import AuthenticationError, ConflictError, NotFoundError
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import create_parameters

SIZE = 100_000
MODEL_BYTES = 4 * SIZE
CLIENT_COUNT = 4
LAYOUT_LOGGING_NODE = """
import os
from fedkin.cli import main
from fedkin.server.state import federations
federations.FederationRuntime.__del__ = lambda self: os.write(2, b"layout freed\\n")
main()
"""
LATE_REPLYING_NODE = """
import asyncio
from fedkin.cli import main
from fedkin.server.sync.coordinator import Coordinator
commit_upload = Coordinator.commit_upload
async def commit_and_wait_for_deletion(self, *arguments):
    outcome = await commit_upload(self, *arguments)
    while self._context.state.federations:
        await asyncio.sleep(0.01)
    return outcome
Coordinator.commit_upload = commit_and_wait_for_deletion
main()
"""


def sync_until_deletion(client):
    with pytest.raises((AuthenticationError, NotFoundError), match="deleted"):
        for value in itertools.count():
            client.sync(create_parameters(value, SIZE))
            client.get_model()


@pytest.mark.parametrize("has_other_federation", [True, False])
def test_deletion_under_load_frees_disks_and_caches_and_reserves_the_name(has_other_federation):
    node_count, settings = 3 if has_other_federation else 1, {"max_stale_read_s": 5}
    with LocalCluster(node_count, node_settings=settings) as cluster, ThreadPoolExecutor() as executor:
        admin = cluster.admin
        cluster.create_federation("old", create_parameters(size=SIZE))
        if has_other_federation:
            cluster.create_federation("new", create_parameters(size=4), upload_retention_s=1)
            other_client = cluster.create_client("new", "store")
            other_client.sync(create_parameters(1, 4))
        clients = [cluster.create_client("old", f"store-{index}") for index in range(CLIENT_COUNT)]
        loads = [executor.submit(sync_until_deletion, client) for client in clients]
        try:
            wait_until(lambda: min(each.version for each in admin.list_clients("old")) > 2, "all have synced")
            if has_other_federation:
                cluster.kill_node(2)
        finally:
            admin.delete_federation("old", confirm="old")
        for load in loads:
            load.result()
        if has_other_federation:
            cluster.start_node(2)

        def is_space_freed():
            nodes = admin.get_cluster_status().nodes
            sizes_bytes = [max(node.fragment_bytes, 4 * node.cache_bytes) for node in nodes]
            return {node.state for node in nodes} == {"ready"} and max(sizes_bytes) < MODEL_BYTES

        wait_until(is_space_freed, "the fragments and slices are deleted", 180)
        for index in range(cluster.node_count):
            assert cluster.is_node_running(index)
            assert '"level": "error"' not in cluster.get_log_path(index).read_text()
            cluster.kill_node(index)
        for index in range(cluster.node_count):
            cluster.start_node(index, wait=False)
        cluster.wait_until_ready()
        with pytest.raises(ConflictError, match="cannot be used again"):
            cluster.create_federation("old", create_parameters(size=SIZE))
        audit = audit_uploads(admin)
        assert (audit.upload_count, audit.unreadable_count) == (has_other_federation, 0)
        if has_other_federation:
            assert other_client.sync(create_parameters(2, 4)).version > 1
            assert audit_model(admin, "new", "store").problems == []


def test_node_frees_the_layout_of_a_deleted_federation():
    command = [sys.executable, "-c", LAYOUT_LOGGING_NODE]
    with LocalCluster(1, node_command=command) as cluster:
        cluster.create_federation("old", create_parameters(size=SIZE))
        cluster.create_client("old", "store").sync(create_parameters(1, SIZE))
        assert "layout freed" not in cluster.get_log_tail(0)
        cluster.admin.delete_federation("old", confirm="old")
        wait_until(lambda: "layout freed" in cluster.get_log_tail(0), "the layout is freed")


def test_model_that_is_committed_just_before_a_deletion_does_not_stay_in_memory():
    node_command = [sys.executable, "-c", LATE_REPLYING_NODE]
    with LocalCluster(1, node_command=node_command) as cluster, ThreadPoolExecutor() as executor:
        admin = cluster.admin
        cluster.create_federation("old", create_parameters(size=SIZE))
        sync = executor.submit(cluster.create_client("old", "store").sync, create_parameters(1, SIZE))
        wait_until(lambda: admin.list_clients("old")[0].version == 1, "the model is committed")
        wait_until(lambda: admin.get_cluster_status().nodes[0].cache_bytes > 0, "the status has the upload")
        admin.delete_federation("old", confirm="old")
        assert sync.result().version == 1
        wait_until(lambda: admin.get_cluster_status().nodes[0].cache_bytes == 0, "the cache is empty", 30)
