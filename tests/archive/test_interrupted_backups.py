"""A backup or a restore that is interrupted at any step loses nothing."""

import contextlib
import itertools
import sys
from pathlib import Path

import numpy as np

from fedkin.client.admin.audit import audit_uploads
from fedkin.cluster.local.node_process import wait_until
from fedkin.testing import LocalCluster
from tests.archive.clusters import send_admin_request
from tests.archive.test_continuous_backup import (
    SETTINGS,
    has_client_data,
    list_objects,
    sync_until_done,
    wait_for_backfill,
    wait_for_backup,
)
from tests.transfer.commands import resume_federation, run_command
from tests.transfer.long_histories import create_long_history, read_history

# The file `crash` in the archive names the step at which the node is killed. While the file `stall` exists,
# a restore waits after the first segment of its backfill.
NODE_SCRIPT = """
import asyncio, os, pathlib, signal
from fedkin.cli import main
from fedkin.object_store.directory import DirectoryStore
from fedkin.server.archive import backup_lag
from fedkin.server.backup.restorer import Restorer
backup_lag._ARCHIVE_INTERVALS_PER_BACKUP = 5
def crash_if_requested(store, step):
    if (path := pathlib.Path(store.url, "crash")).exists() and path.read_text() == step:
        path.unlink()
        os.kill(os.getpid(), signal.SIGKILL)
async def write_stream(store, key, groups, write=DirectoryStore.write_stream):
    await write(store, key, groups)
    crash_if_requested(store, key.rpartition(".")[2])
async def delete_objects(store, keys, delete=DirectoryStore.delete_objects):
    await delete(store, keys[:1])
    if keys:
        crash_if_requested(store, "deletion")
    await delete(store, keys)
async def import_segment(restorer, *arguments, original=Restorer._import_segment):
    stall_path = pathlib.Path(restorer._node.config.archive, "stall")
    while restorer._get_backfill().last_source_upload_id and stall_path.exists():
        await asyncio.sleep(0.1)
    await original(restorer, *arguments)
DirectoryStore.write_stream, DirectoryStore.delete_objects = write_stream, delete_objects
Restorer._import_segment = import_segment
main()
"""
SYNC_COUNT = 2


def create_cluster(archive, node_count=1):
    command = [sys.executable, "-c", NODE_SCRIPT]
    return LocalCluster(node_count, archive=archive, node_settings=SETTINGS, node_command=command)


def restore_rehearsal(cluster):
    run_command(cluster, "federation", "restore", "--from-archive", "chain", "--replace")
    resume_federation(cluster, "chain", "--rehearsal")


def test_writer_that_is_killed_during_an_erasure_leaves_a_whole_backup_and_no_erased_object(tmp_path):
    with create_cluster(archive := tmp_path / "archive") as owner, create_cluster(archive) as rehearsal:
        clients = create_long_history(owner, "chain", SYNC_COUNT)
        kept_clients = clients[3:]
        expected = read_history(owner, kept_clients, sync_count=SYNC_COUNT)
        for value, (step, client) in enumerate(
            zip(("segment", "manifest", "deletion"), clients, strict=False), 12345
        ):
            sync_until_done(client, value)
            wait_for_backup(owner)
            (archive / "crash").write_text(step)
            with contextlib.suppress(OSError):
                send_admin_request(
                    owner, "DELETE", f"/clients/{client.client_id}/data?confirm={client.client_id}"
                )
            wait_until(lambda: not owner.is_node_running(0), "the writer is killed")
            restore_rehearsal(rehearsal)
            wait_for_backfill(rehearsal)
            assert read_history(rehearsal, kept_clients, sync_count=SYNC_COUNT) == expected
            owner.start_node(0)
            arguments = archive, client.client_id, np.full(4, value, np.float32).tobytes()
            wait_until(lambda each=arguments: not has_client_data(*each), "the erasure is done")


def test_backfill_survives_a_wiped_node_and_the_compaction_of_its_backup(tmp_path):
    with create_cluster(archive := tmp_path / "archive") as owner, create_cluster(archive, 3) as rehearsal:
        erased, *clients = create_long_history(owner, "chain", SYNC_COUNT)
        for sequence in SYNC_COUNT + 1, SYNC_COUNT + 2:
            wait_for_backup(owner)
            for client in clients:
                sync_until_done(client, sequence)
        wait_for_backup(owner)
        expected, first_paths = read_history(owner, clients, sync_count=4), list_objects(archive, "segment")
        (archive / "stall").touch()
        restore_rehearsal(rehearsal)
        wait_until(lambda: rehearsal.admin.get_phase("chain").backfill.upload_id, "a segment is imported")
        sequences = itertools.count(5)
        while any(map(Path.exists, first_paths[1:])):
            sync_until_done(erased, next(sequences))
            wait_for_backup(owner)

        def wipe_until_snapshot():
            rehearsal.wipe_node(2)
            rehearsal.start_node(2)
            return "snapshot_installed" in rehearsal.get_log_path(2).read_text()

        wait_until(wipe_until_snapshot, "the log is trimmed", 180)
        rehearsal.kill_node(2)
        (archive / "stall").unlink()
        wait_for_backfill(rehearsal)
        rehearsal.start_node(2)
        rehearsal.wait_until_ready()
        assert read_history(rehearsal, clients, node_index=2, sync_count=4) == expected
        audit = audit_uploads(rehearsal.admin)
        assert (audit.upload_count, audit.failures) == (4 * len(clients) + SYNC_COUNT, [])
