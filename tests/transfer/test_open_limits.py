"""Known issues of moves and take-overs. Each test states what should hold."""

from contextlib import suppress

import pytest

from fedkin.client import transfer
from fedkin.protocol.errors import ConflictError
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.archive.backup_checks import Fleet, create_cluster
from tests.archive.clusters import (
    create_federation,
    get_cluster_status,
    kill_nodes,
    restore_backup,
    resume_federation,
    send_admin_request,
    sync_client,
)
from tests.archive.test_continuous_backup import SETTINGS, list_objects, wait_for_backup
from tests.transfer.former_owners import create_archive_link

# While the directory `late` exists, the write of a manifest goes there, and fails.
LATE_MANIFESTS = """
import time
async def write_stream(store, key, groups, original=DirectoryStore.write_stream):
    late_directory = Path(store.url).with_name("late")
    if not (key.endswith(".manifest") and late_directory.exists()):
        return await original(store, key, groups)
    content = b"".join([part async for group in groups for part in group])
    (late_directory / f"{time.monotonic_ns():020d}-{Path(key).name}").write_bytes(content)
    raise ObjectStoreError("an injected timeout")
DirectoryStore.write_stream = write_stream
"""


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
    archive, mount = create_archive_link(tmp_path)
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


@mark_open("the resumption of a rehearsal drops the redirect that its restore has interrupted")
def test_redirect_returns_when_a_rehearsal_in_the_source_of_a_move_is_deleted(tmp_path):
    with LocalCluster(1, archive=None) as source, LocalCluster(1, archive=None) as destination:
        client, _ = create_federation(source)
        transfer.back_up_federation(source.admin, "chain", tmp_path / "backup")
        transfer.move_federation(source.admin, destination.admin, "chain", destination.endpoints, None)
        transfer.restore_federation(source.admin, tmp_path / "backup", replaces=True)
        assert resume_federation(source, is_rehearsal=True).status == 200
        source.admin.delete_federation("chain", confirm="chain")
        if (status := client.send("GET", "/model").status) != 421:
            pytest.fail(f"expected the redirect, got the status {status}")


@mark_open("the source cannot tell a destination without a claim yet from one with another archive")
def test_source_of_a_move_keeps_its_backup_until_the_destination_has_one(tmp_path):
    archive, mount = create_archive_link(tmp_path)
    options = {"archive": mount, "node_settings": SETTINGS}
    with LocalCluster(1, **options) as source, LocalCluster(1, **options) as destination:
        create_federation(source)
        wait_for_backup(source)
        mount.unlink()
        transfer.move_federation(source.admin, destination.admin, "chain", destination.endpoints, None)
        kill_nodes(destination)
        mount.symlink_to(archive)
        wait_until(lambda: not get_cluster_status(source)["archive"]["errors"], "the outage has ended")
        with suppress(ConflictError):
            source.admin.delete_federation("chain", confirm="chain")
        with suppress(TimeoutError):
            wait_until(lambda: not list_objects(archive, "manifest"), "the backup is deleted")
            pytest.fail("the archive has no backup of the federation")


@mark_open("the writer deletes the segments of a manifest whose write has failed, and may still arrive")
def test_manifest_that_arrives_after_its_timeout_does_not_damage_the_backup(tmp_path):
    archive, late_directory = tmp_path / "archive", tmp_path / "late"
    with create_cluster(archive, patch=LATE_MANIFESTS) as owner:
        fleet = Fleet.create(owner)
        wait_for_backup(owner)
        late_directory.mkdir()
        fleet.sync_clients(owner, "a")
        wait_until(lambda: get_cluster_status(owner)["archive"]["backup_errors"], "a step has failed")
        kill_nodes(owner)
    (backup_directory,) = (archive / "backups").iterdir()
    first_path = min(late_directory.iterdir())
    first_path.rename(backup_directory / first_path.name.split("-")[1])
    with create_cluster(archive) as restored:
        transfer.restore_from_archive(restored.admin, "chain")
        if omissions := restored.admin.get_restore_report("chain").omissions:
            pytest.fail(f"the restore has chosen the late manifest, and lacks {omissions}")
