"""Open bugs of the continuous backup and the backfill. A failed set-up raises another error."""

import itertools

import pytest

from fedkin.client import transfer
from fedkin.client.transfer.archive_restore import restore_from_archive
from fedkin.cluster.local.node_process import wait_until
from fedkin.testing import LocalCluster
from tests.archive.backup_checks import Fleet, create_cluster, make_unreadable, restore_archive
from tests.archive.clusters import get_cluster_status
from tests.archive.test_continuous_backup import list_objects, wait_for_backfill, wait_for_backup
from tests.archive.test_damaged_restores import sync_in_steps
from tests.archive.test_sparse_upload_ids import create_limited_cluster
from tests.archive.test_successive_backups import wait_for_incomplete_backup
from tests.transfer.commands import resume_federation
from tests.transfer.long_histories import SYNC_COUNT, create_long_history
from tests.transfer.test_backfill import restore_until_it_serves
from tests.transfer.test_open_limits import mark_open


@mark_open("the destination does not know how many uploads of the backfill are retained")
def test_storage_usage_includes_a_pending_backfill(tmp_path):
    with LocalCluster(1, archive=None) as source:
        clients = create_long_history(source, "chain")
        transfer.back_up_federation(source.admin, "chain", tmp_path / "file")
    with LocalCluster(1) as cluster:
        restore_until_it_serves(cluster, tmp_path / "file")
        wait_until(lambda: cluster.admin.list_usage()[0].storage_bytes, "the uploads are counted")
        if (size_bytes := cluster.admin.list_usage()[0].storage_bytes) < len(clients) * SYNC_COUNT * 7 * 4:
            pytest.fail(f"only {size_bytes} bytes count toward max_storage_bytes")


@mark_open("--accept-missing does not reach the job, which cannot tell a lasting read error from an outage")
def test_restore_with_accept_missing_omits_an_unreadable_object(tmp_path):
    def get_errors():
        return str(get_cluster_status(cluster)["archive"]["backup_errors"])

    def has_backfill():
        return bool(cluster.admin.get_phase("chain").backfill)

    with create_cluster(archive := tmp_path / "archive") as owner:
        sync_in_steps(owner, fleet := Fleet.create(owner), "abc", "abc", "abc")
    make_unreadable(path := list_objects(archive, "segment")[0])
    with create_cluster(archive) as cluster:
        restore_from_archive(cluster.admin, "chain", accept_missing=True)
        wait_until(lambda: not has_backfill() or path.name in get_errors(), "the backfill meets the object")
        is_blocked = has_backfill()
        path.unlink()  # The documented workaround.
        resume_federation(cluster, "chain")
        wait_for_backfill(cluster)
        for client_id, sequence in itertools.product("abc", (2, 3, 4)):
            assert fleet.send_request(cluster, client_id, "GET", f"/uploads/{sequence}").status == 200
        if is_blocked:
            pytest.fail("the backfill waits until the unreadable object is deleted")


@mark_open("a whole import renumbers the uploads, so no id offset links the new backup to its source")
def test_second_loss_after_a_whole_import_keeps_the_old_uploads(tmp_path):
    with create_cluster(archive := tmp_path / "archive") as owner:
        fleet = Fleet.create(owner, "abcabcabc")
        wait_for_backup(owner)
    (archive / "stall").touch()
    with create_limited_cluster(archive, 1) as restored:
        restore_archive(restored)
        resume_federation(restored, "chain")
        fleet.check_rows(restored)
        wait_for_incomplete_backup(restored)
    with create_cluster(archive) as rehearsal:
        restore_from_archive(rehearsal.admin, "chain")
        resume_federation(rehearsal, "chain", "--rehearsal")
        wait_for_backfill(rehearsal)
        if (status := fleet.send_request(rehearsal, "a", "GET", "/uploads/1").status) != 200:
            pytest.fail(f"an upload that the previous backup has gets status {status}")
