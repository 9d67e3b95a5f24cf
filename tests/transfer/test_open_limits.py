"""Known issues of moves and take-overs. Each test states what should hold."""

import pytest

from fedkin.client import transfer
from fedkin.testing import LocalCluster
from tests.archive.clusters import (
    create_federation,
    restore_backup,
    resume_federation,
    send_admin_request,
    sync_client,
)


def mark_open(reason):
    """A failed set-up raises another error, and so fails the test."""
    return pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason=reason)


@mark_open("the destination has no credential for the source")
def test_erasure_reaches_the_source_of_a_move():
    with LocalCluster(1) as source, LocalCluster(1) as destination:
        create_federation(source)
        transfer.move_federation(source.admin, destination.admin, "chain", destination.endpoints, None)
        destination.admin.erase_client("chain", "a", confirm="a")
        if send_admin_request(source, "GET", "/clients/a/uploads/1").status == 200:
            pytest.fail("the source serves the erased upload")


@mark_open("an owner has no lease, since syncs must not depend on the archive")
def test_owner_that_is_cut_off_from_both_acknowledges_nothing_after_a_take_over(tmp_path):
    archive, mount = tmp_path / "archive", tmp_path / "mount"
    archive.mkdir()
    mount.symlink_to(archive)
    with LocalCluster(1, archive=mount) as owner:
        client, _ = create_federation(owner)
        transfer.back_up_federation(owner.admin, "chain", tmp_path / "backup")
        mount.unlink()
        with restore_backup(tmp_path / "backup", archive) as copy:
            owner.pause_node(0)
            assert resume_federation(copy).status == 200  # The operator's statement is wrong.
            owner.resume_node(0)
            owner.wait_until_ready()
            if sync_client(client, 2).status == 200:
                pytest.fail("two clusters acknowledge uploads")
