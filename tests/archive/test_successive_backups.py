"""A new backup of a federation loses nothing that an earlier one has."""

import itertools
import sys
from contextlib import ExitStack, contextmanager

import numpy as np
import pytest
from msgspec.structs import replace

from fedkin.client import transfer
from fedkin.client.admin.audit import audit_uploads
from fedkin.cluster.local.node_process import wait_until
from fedkin.protocol.errors import ConflictError, UnavailableError
from fedkin.testing import LocalCluster
from tests.archive.clusters import get_cluster_status, kill_nodes, send_admin_request
from tests.archive.test_continuous_backup import (
    SETTINGS,
    has_client_data,
    list_objects,
    restore_archive,
    sync_until_done,
    wait_for_backfill,
    wait_for_backup,
)
from tests.http.raw_client import RawClient, create_parameters
from tests.transfer.commands import resume_federation, run_command
from tests.transfer.interruptions import InterruptingAdmin, Interruption, move_until
from tests.transfer.long_histories import create_long_history, open_client, read_history

# Every backup has a backfill, which stops after its first few rows while the archive has the file `stall`.
NODE_SCRIPT = """
import asyncio, pathlib
from fedkin.cli import main
from fedkin.server.archive import backup_lag
from fedkin.server.backup.draft import Draft
from fedkin.server.transfer import exporter
from fedkin.server.operations import admin
exporter.MIN_BACKFILL_UPLOAD_COUNT, admin.MIN_BACKFILL_UPLOAD_COUNT, exporter.ROWS_PER_PAGE = 1, 1, 50
backup_lag._ARCHIVE_INTERVALS_PER_BACKUP = 5
async def copy_page_or_stall(draft, cursor, copy_page=Draft.copy_backfill_page):
    if cursor.upload_id and pathlib.Path(draft._context.config.archive, "stall").exists():
        await asyncio.sleep(0.1)
    else:
        await copy_page(draft, cursor)
Draft.copy_backfill_page = copy_page_or_stall
main()
"""
SYNC_COUNT = 4


@contextmanager
def start_site(archive):
    command = [sys.executable, "-c", NODE_SCRIPT]
    with LocalCluster(1, archive=archive, node_settings=SETTINGS, node_command=command) as cluster:
        yield cluster
        kill_nodes(cluster)


def wait_for_incomplete_backup(cluster):
    def is_current():
        send_admin_request(cluster, "GET", "/phase")
        archive = get_cluster_status(cluster)["archive"]
        return archive["backup_lags_s"].get("chain") == 0 and archive["incomplete_backups"] == ["chain"]

    wait_until(is_current, "the backup has the latest uploads")


def suspend_without_backup_wait(cluster):
    """`suspend_federation` would wait for the stalled backup."""
    cluster.admin.change_phase("chain", cluster.admin.get_phase("chain").create_change("suspended"))


def count_backups(archive):
    return len({path.parent for path in list_objects(archive, "manifest")})


def test_old_history_survives_losses_and_resumes_during_incomplete_backups(tmp_path):
    with start_site(archive := tmp_path / "archive") as cluster:
        erased, *clients = create_long_history(cluster, "chain", SYNC_COUNT)
        expected = read_history(cluster, clients, sync_count=SYNC_COUNT)
        wait_for_backup(cluster)
    (archive / "stall").touch()
    for sequence in SYNC_COUNT + 1, SYNC_COUNT + 2:
        with start_site(archive) as cluster:
            run_command(cluster, "federation", "restore", "--from-archive", "chain")
            resume_federation(cluster, "chain")
            if sequence == SYNC_COUNT + 1:
                cluster.admin.erase_client("chain", erased.client_id, confirm=erased.client_id)
                wait_for_incomplete_backup(cluster)
                suspend_without_backup_wait(cluster)
                resume_federation(cluster, "chain")
            sync_until_done(open_client(cluster, clients[0]), sequence)
            wait_for_incomplete_backup(cluster)
    assert count_backups(archive) == 4
    with restore_archive(archive) as restored:
        wait_for_backfill(restored)
        assert read_history(restored, clients, sync_count=SYNC_COUNT) == expected
        audit = audit_uploads(restored.admin)
        assert (audit.upload_count, audit.failures) == (len(clients) * SYNC_COUNT + 2, [])
        for path in "/uploads/1", "/models/1/lineage":
            assert send_admin_request(restored, "GET", f"/clients/{erased.client_id}{path}").status == 410
        wait_until(lambda: count_backups(archive) == 1, "the earlier backups are deleted")


def test_owner_keeps_a_damaged_backup_until_its_replacement_is_complete(tmp_path):
    with start_site(archive := tmp_path / "archive") as cluster:
        erased, *clients = create_long_history(cluster, "chain", SYNC_COUNT)
        expected = read_history(cluster, clients, sync_count=SYNC_COUNT)
        wait_for_backup(cluster)
        (archive / "stall").touch()
        (definition_path,) = list_objects(archive, "definition")
        definition_path.unlink()
        cluster.admin.erase_client(
            "chain", erased.client_id, confirm=erased.client_id
        )  # It causes a listing.
        wait_for_incomplete_backup(cluster)
        with restore_archive(archive, 1, "--rehearsal") as rehearsal:
            wait_for_backfill(rehearsal)
            assert read_history(rehearsal, clients, sync_count=SYNC_COUNT) == expected
        (definition_path,) = list_objects(archive, "definition")
        (archive / "stall").unlink()
        wait_until(
            lambda: list_objects(archive)[0].name[:12] == definition_path.name[:12],
            "the old objects are deleted",
        )


def test_restore_of_an_older_file_keeps_the_later_backup_without_erased_rows(tmp_path):
    with start_site(archive := tmp_path / "archive") as cluster:
        clients = create_long_history(cluster, "chain", 1)
        run_command(cluster, "federation", "backup", "chain", tmp_path / "file")
        sync_until_done(clients[0], 2)
        sync_until_done(clients[1], 12345)
        wait_for_backup(cluster)
        run_command(cluster, "federation", "restore", tmp_path / "file", "--replace")
        resume_federation(cluster, "chain")
        wait_until(lambda: "backup_kept" in cluster.get_log_path(0).read_text(), "the backup is judged")
        with LocalCluster(1, archive=archive, node_settings=SETTINGS) as rehearsal:
            command = "federation", "restore", "--from-archive", "chain", "--previous"
            assert "has 1 previous" in run_command(rehearsal, *command, "--previous", exit_code=1)
            run_command(rehearsal, *command[:-1])
            assert "pass --replace" in run_command(rehearsal, *command, exit_code=1)
            run_command(rehearsal, *command, "--replace")
            run_command(rehearsal, *command)
            assert "pass --replace" in run_command(rehearsal, *command[:-1], exit_code=1)
            resume_federation(rehearsal, "chain", "--rehearsal")
            assert rehearsal.admin.get_upload("chain", clients[0].client_id, 2)["weight"][0] == 2
        assert count_backups(archive) == 2
        cluster.admin.erase_client("chain", clients[1].client_id, confirm=clients[1].client_id)
        arguments = archive, clients[1].client_id, np.full(4, 12345, np.float32).tobytes()
        wait_until(lambda: not has_client_data(*arguments), "the erasure reaches both backups")
        run_command(cluster, *command, "--replace")
        resume_federation(cluster, "chain")
        wait_for_backfill(cluster)
        assert cluster.admin.get_upload("chain", clients[0].client_id, 2)["weight"][0] == 2
        assert [each.send("GET", "/model").status for each in clients[:3]] == [200, 401, 200]


def test_loss_during_the_backfill_of_a_file_loses_no_row(tmp_path):
    with start_site(archive := tmp_path / "archive") as cluster:
        clients = create_long_history(cluster, "chain", SYNC_COUNT)
        expected = read_history(cluster, clients, sync_count=SYNC_COUNT)
        run_command(cluster, "federation", "backup", "chain", tmp_path / "file")
        wait_for_backup(cluster)
    with start_site(archive) as cluster:
        with InterruptingAdmin(cluster, b"suspended") as admin, pytest.raises(Interruption):
            transfer.restore_federation(admin, tmp_path / "file")
        resume_federation(cluster, "chain")
        wait_for_incomplete_backup(cluster)
    with restore_archive(archive) as restored:
        wait_for_backfill(restored)
        assert read_history(restored, clients, sync_count=SYNC_COUNT) == expected


def test_loss_during_the_backfill_of_a_move_loses_no_row(tmp_path):
    delay = """
async def copy_page_later(draft, copy_page=Draft.copy_page):
    await asyncio.sleep(10)
    return await copy_page(draft)
Draft.copy_page = copy_page_later
main()
"""
    script = NODE_SCRIPT.replace("\nmain()", delay)
    options = {"node_settings": SETTINGS, "node_command": [sys.executable, "-c", script]}
    with (
        LocalCluster(1, archive=(archive := tmp_path / "archive"), **options) as source,
        ExitStack() as resources,
    ):
        source.create_federation("chain", create_parameters(size=4))
        wait_for_backup(source)
        destination = resources.enter_context(start_site(archive))
        clients = [RawClient.enroll(source, "chain") for _ in range(3)]
        for sequence, client in itertools.product(range(1, SYNC_COUNT + 1), clients):
            sync_until_done(client, sequence)
        expected = read_history(source, clients, sync_count=SYNC_COUNT)
        move_until(source, destination, b"export/backfill", b"")
        wait_for_incomplete_backup(destination)
        kill_nodes(source)
    with restore_archive(archive) as restored:
        wait_for_backfill(restored)
        assert read_history(restored, clients, sync_count=SYNC_COUNT) == expected


def test_source_of_a_move_stays_until_the_destination_has_a_complete_backup(tmp_path):
    def interrupt_wait(text):
        if "continuous backup" in text:
            raise Interruption

    (other_archive := tmp_path / "other").mkdir()
    with start_site(tmp_path / "archive") as source, start_site(other_archive) as destination:
        clients = create_long_history(source, "chain", SYNC_COUNT)
        expected = read_history(source, clients, sync_count=SYNC_COUNT)
        (other_archive / "stall").touch()
        arguments = source.admin, destination.admin, "chain", destination.endpoints, None
        with pytest.raises(Interruption):
            transfer.move_federation(*arguments, interrupt_wait)
        with pytest.raises(ConflictError):
            source.admin.delete_federation("chain", confirm="chain")
        (other_archive / "stall").unlink()
        transfer.move_federation(*arguments)
        assert not get_cluster_status(destination)["archive"]["incomplete_backups"]
        source.admin.delete_federation("chain", confirm="chain")
    with restore_archive(other_archive) as restored:
        wait_for_backfill(restored)
        assert read_history(restored, clients, sync_count=SYNC_COUNT) == expected


def test_move_fails_if_only_the_archive_of_the_destination_does(tmp_path, monkeypatch):
    """Both sites name their own archives by one URL."""

    def fail_archive(text):
        if "continuous backup" in text:
            other_archive.rename(tmp_path / "unmounted")

    def get_status_with_other_url():
        status = type(source.admin).get_cluster_status(source.admin)
        return replace(status, archive=replace(status.archive, url=str(other_archive)))

    monkeypatch.setattr("fedkin.client.transfer.source_backup.MAX_BACKUP_LAG_S", 3)
    (other_archive := tmp_path / "other").mkdir()
    with start_site(tmp_path / "archive") as source, start_site(other_archive) as destination:
        create_long_history(source, "chain", SYNC_COUNT)
        monkeypatch.setattr(source.admin, "get_cluster_status", get_status_with_other_url)
        (other_archive / "stall").touch()
        with pytest.raises(UnavailableError, match="cannot back it up"):
            transfer.move_federation(
                source.admin, destination.admin, "chain", destination.endpoints, None, fail_archive
            )
        with pytest.raises(ConflictError):
            source.admin.delete_federation("chain", confirm="chain")
