"""A federation whose upload ids span more than a backfill may reserve is imported whole."""

import itertools

import pytest

from fedkin.cluster.local.node_process import wait_until
from tests.archive.backup_checks import Fleet, create_cluster, restore_archive, restore_rehearsal
from tests.archive.test_continuous_backup import wait_for_backup
from tests.archive.test_damaged_restores import flip_payload_bit, sync_in_steps
from tests.archive.test_successive_backups import wait_for_incomplete_backup
from tests.http.raw_client import RawClient, create_body, create_parameters
from tests.transfer.commands import resume_federation, run_command

# The limits are scaled down. With the file `stall`, a backup stays incomplete.
SMALL_LIMITS = """
from fedkin.ledger.rules import backfill, imports
from fedkin.server.transfer import exporter
backfill._MAX_RESERVED_ID_COUNT, imports._MAX_ID_GAP, exporter.MIN_BACKFILL_UPLOAD_COUNT = {limit}, 4, 1
async def copy_page(self, cursor, copy_page=draft.Draft.copy_backfill_page):
    is_stalled = Path(self._context.config.archive, "stall").exists()
    await (asyncio.sleep(0.1) if is_stalled else copy_page(self, cursor))
draft.Draft.copy_backfill_page = copy_page
"""


def create_limited_cluster(archive, limit, **options):
    return create_cluster(archive, patch=SMALL_LIMITS.format(limit=limit), **options)


def test_restores_of_other_federations_prevent_no_restore(tmp_path):
    with create_limited_cluster(archive := tmp_path / "archive", 32) as cluster:
        others = {}
        for name in "pqrs":
            cluster.create_federation(name, create_parameters(size=4))
            others[name] = RawClient.enroll(cluster, name)
            assert others[name].send("PUT", "/uploads/1?return=model", create_body(1, 4)).status == 200
        fleet = Fleet.create(cluster)
        for name, client in others.items():
            assert client.send("PUT", "/uploads/2?return=model", create_body(2, 4)).status == 200
            wait_until(
                lambda name=name: cluster.admin.get_cluster_status().archive.backup_lags_s[name] == 0,
                "it is backed up",
            )
            run_command(cluster, "federation", "restore", "--from-archive", name, "--replace")
            resume_federation(cluster, name)
            assert cluster.admin.get_upload(name, client.client_id, 2)["weight"][0] == 2
        sync_in_steps(cluster, fleet, "abc")
        run_command(cluster, "federation", "backup", "chain", tmp_path / "file")
    with create_limited_cluster(archive, 32) as restored:
        for source in ["--from-archive", "chain"], [tmp_path / "file"]:
            run_command(restored, "federation", "restore", *source, "--replace")
            resume_federation(restored, "chain", "--rehearsal")
            fleet.check_rows(restored)


@pytest.mark.parametrize("defect", ["damaged", "incomplete"])
def test_whole_import_leaves_out_only_what_the_backup_lacks(tmp_path, defect):
    archive, directory = tmp_path / "archive", tmp_path / "cluster"
    with create_cluster(None, directory=directory) as cluster:
        fleet = Fleet.create(cluster, "abcabcabc")
    archive.mkdir()
    if defect == "incomplete":
        (archive / "stall").touch()
    with create_limited_cluster(archive, 1, directory=directory) as cluster:
        (wait_for_incomplete_backup if defect == "incomplete" else wait_for_backup)(cluster)
    if defect == "damaged":
        flip_payload_bit(archive, fleet, "c", 3)
    with create_limited_cluster(archive, 1) as restored:
        assert {"damaged": "3 of c", "incomplete": "incomplete"}[defect] in restore_archive(
            restored, exit_code=4
        )
        resume_federation(restored, "chain", "--rehearsal")
        for client_id in "abc":
            assert fleet.send_request(restored, client_id, "GET", "/model").status == 200
            status = fleet.send_request(restored, client_id, "GET", "/uploads/3").status
            assert (status == 200) == (defect == "incomplete" or client_id != "c")
        if defect == "damaged":
            fleet.check_rows(restored, [key for key in fleet.rows if key != ("c", 3)])


@pytest.mark.parametrize("copied_page_count", [0, 6])
def test_second_loss_after_a_whole_import_keeps_the_old_uploads(tmp_path, copied_page_count):
    # The new backup stalls before its first old row, or after all uploads and some lineages.
    patch = (
        SMALL_LIMITS.format(limit=1)
        + f"""
exporter.ROWS_PER_PAGE, page_count = 4, 0
async def copy_some_pages(self, cursor):
    global page_count
    if (page_count := page_count + 1) > {copied_page_count}:
        Path(self._context.config.archive, "stall").touch()
    await copy_page(self, cursor)
draft.Draft.copy_backfill_page = copy_some_pages
"""
    )
    with create_cluster(archive := tmp_path / "archive") as owner:
        fleet = Fleet.create(owner)
        owner.create_federation("other", create_parameters(size=4))
        other, sequences = RawClient.enroll(owner, "other"), itertools.count(1)
        for _ in range(4):  # The import closes these gaps in the ids.
            for sequence in itertools.islice(sequences, 8):
                assert other.send("PUT", f"/uploads/{sequence}", create_body(1, 4)).status < 300
            sync_in_steps(owner, fleet, "abc")
    with create_cluster(archive, patch=patch) as restored:
        restore_archive(restored)
        resume_federation(restored, "chain")
        fleet.sync_clients(restored, "ab")
        wait_until((archive / "stall").exists, "the backup stalls")
        fleet.sync_clients(restored, "a")
        wait_for_incomplete_backup(restored)
    with create_cluster(archive) as rehearsal:
        restore_rehearsal(rehearsal)
        fleet.check_rows(rehearsal)
