"""Open bugs of the continuous backup and the backfill. A failed set-up raises another error."""

import itertools

import pytest

from fedkin.client import transfer
from fedkin.client.transfer.archive_restore import restore_from_archive
from fedkin.cluster.local.node_process import wait_until
from fedkin.testing import LocalCluster
from tests.archive.backup_checks import Fleet, create_cluster, make_unreadable
from tests.archive.clusters import get_cluster_status
from tests.archive.test_continuous_backup import list_objects, wait_for_backfill
from tests.archive.test_damaged_restores import sync_in_steps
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
