"""Only the ledger and the log may stop a node: no other task's exception does, and no lack of threads."""

import contextlib
import errno
from pathlib import Path
from unittest.mock import Mock

import pytest

from fedkin.ledger.history.piece import DamagedPieceError
from fedkin.server.maintenance import history
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import create_body
from tests.server.test_side_failures import sync_model
from tests.server.test_slow_blends import create_patched_command, enroll_client

FAIL_ONCE = """
import pathlib
from fedkin.server import node

def fail_once(original, calls=[]):
    async def run(*arguments):
        calls.append(None)
        if len(calls) == 1:
            raise OSError(24, "Too many open files")
        pathlib.Path({marker!r}).touch()
        await original(*arguments)
    return run

node.{task} = fail_once(node.{task})
"""
LEDGER_FUNCTIONS = {
    "write_checkpoints",
    "maintain_history",
    "GenerationCheck.verify_repeatedly",
    "GenerationCheck.wait_until_verified",
    "Node._register_disk",
    "Node._register_disk_after_standby",
    "ArchiveService._wait_for_waiver",
}
"""Those of `fedkin.server` that write the ledger, or decide whether the node may use it."""
# Each function of the server that sleeps outside a request raises at its first sleep, on each node.
FAIL_EACH_FUNCTION = f"""
import asyncio, pathlib, sys

directory, call_counts = pathlib.Path(sys.argv[-1]).parent, {{}}

def sleep(*arguments, original=asyncio.sleep):
    frame, task = sys._getframe(1), asyncio.current_task()
    name, module = frame.f_code.co_qualname, frame.f_globals["__name__"]
    is_request = "_serve_request" in task.get_coro().__qualname__
    is_exempt = is_request or name in {LEDGER_FUNCTIONS | {"JobRunner.run_task"}!r}
    if module.startswith("fedkin.server") and not is_exempt:
        call_counts[name] = count = call_counts.get(name, 0) + 1
        if count <= 2:
            (directory / f"{{name}}.{{'failed' if count == 1 else 'restarted'}}").touch()
        if count == 1:
            raise ZeroDivisionError(name)
    return original(*arguments)

asyncio.sleep = sleep
"""
NO_NEW_THREADS = """
import pathlib, sys, threading

def start(self, original=threading.Thread.start):
    if pathlib.Path(sys.argv[-1]).with_name("no-threads").exists():
        raise RuntimeError("can't start new thread")
    original(self)

threading.Thread.start = start
"""
PERIODIC_FUNCTIONS = {
    *("Application._measure_load", "AuditWriter.run", "CapacityMeter.run", "FragmentCopier._scan_uploads"),
    *(
        "FragmentScrubber.run",
        "GenerationCheck.run",
        "LogTrimmer._trim_log",
        "Node._update_status_repeatedly",
    ),
    *("Prefetcher.run", "Purge.run", "ResizeDriver.run", "UploadDeadlines.run", "_reload_certificates"),
    *("Conversion.remove_retired_layouts", "_scrub_state", "limit_gc_pauses", "monitor_certificates"),
    *("monitor_disk_space", "recover_fragments", "report_progress"),
}
"""The test must reach at least these."""


def sync_until_served(client, sequence):
    def send_sync():
        with contextlib.suppress(OSError):
            return client.send("PUT", f"/uploads/{sequence}?return=model", create_body(1, 10)).status == 200

    wait_until(send_sync, f"node {client.node_index} serves sync {sequence}", 120)


@pytest.mark.parametrize(
    "task", ["SliceCaches.run", "StorageUsage.run", "UsageReport.run", "mark_erased_inputs"]
)
def test_failed_task_is_started_again(tmp_path, task):
    marker_path = tmp_path / "restarted"
    command = create_patched_command(FAIL_ONCE.format(task=task, marker=str(marker_path)))
    with LocalCluster(1, node_command=command) as cluster:
        wait_until(marker_path.exists, "the task runs again")
        sync_model(enroll_client(cluster), 1)


def test_exception_in_each_background_task_leaves_nodes_that_serve_repair_and_purge():
    with LocalCluster(3, tls=True, node_command=create_patched_command(FAIL_EACH_FUNCTION)) as cluster:
        client = enroll_client(cluster)
        sync_until_served(client, 1)
        cluster.wipe_node(2)
        cluster.start_node(2)
        assert all(2 in each.holders for each in cluster.admin.verify_uploads(limit=10))
        for index in range(3):
            sync_until_served(client.select_node(index), 2 + index)
        cluster.admin.erase_client("f", client.client_id, confirm=client.client_id)

        def is_purged():
            return {each.purge_state for each in cluster.admin.get_cluster_status().nodes} == {"finished"}

        def is_restarted():
            return {each.stem for each in cluster.directory.glob("node-0/*.restarted")} >= PERIODIC_FUNCTIONS

        wait_until(is_purged, "all nodes have purged", 180)
        wait_until(is_restarted, "each periodic task runs again")
        assert all(map(cluster.is_node_running, range(3)))


def test_node_that_cannot_start_a_thread_keeps_running_and_recovers():
    with LocalCluster(3, node_command=create_patched_command(NO_NEW_THREADS)) as cluster:
        (marker_path := cluster.directory / "node-0" / "no-threads").touch()
        client = enroll_client(cluster)
        cluster.kill_node(2)
        for sequence in range(1, 4):
            client.send("PUT", f"/uploads/{sequence}?return=model", create_body(1, 10))
        cluster.start_node(2, wait=False)
        sync_until_served(client.select_node(2), 4)
        marker_path.unlink()
        cluster.wait_until_ready()
        sync_until_served(client, 5)


@pytest.mark.parametrize("kind", ["journal", "piece"])
async def test_scrub_does_not_report_a_shortage_of_descriptors_as_damage(monkeypatch, kind):
    def raise_shortage(*arguments):
        raise OSError(errno.EMFILE, "Too many open files")

    def verify_piece():
        try:
            raise_shortage()
        except OSError as error:
            raise DamagedPieceError(Path("piece"), error) from error

    replica = Mock(**{"database.iterate_state_checks.return_value": iter(())})
    store = replica.database.history.store
    store.view.list_pieces.return_value = [Mock(verify_file=verify_piece, **{"info.size_bytes": 1})]
    monkeypatch.setattr(history, "read_journal", raise_shortage if kind == "journal" else Mock())
    with pytest.raises(OSError, match="Too many open files"):
        await history.verify_history(replica)
    assert (
        not store.report_damage.called and not replica.database.history_maintenance.request_new_journal.called
    )
