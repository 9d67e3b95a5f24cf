"""Open bugs of restores, rolled-back disks and delayed admin requests."""

import shutil

import pytest

from fedkin.client import transfer
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.archive.clusters import (
    create_federation,
    get_read_status,
    restore_backup,
    revoke_client,
    roll_back_disks,
    send_admin_request,
    snapshot_disks,
    start_nodes,
    sync_client,
    unmount_archive,
    wait_for_archive_error,
)
from tests.http.raw_client import RawClient, create_body
from tests.known_issues.marks import check_behavior, mark_known_issue
from tests.transfer.commands import resume_federation, run_command, take_snapshot


def check_revocation(cluster, client):
    check_behavior(get_read_status(cluster, client) != 200, "the revoked token reads its model")


def check_version_is_not_reused(client, lost_response):
    response = client.send("PUT", "/uploads/2?return=model", create_body(9, size=4))
    version = lost_response.headers["Fedkin-Version"]
    is_reused = response.status == 200 and response.headers["Fedkin-Version"] == version
    check_behavior(not is_reused, f"version {version} names two models")


@mark_known_issue("without an archive, a rollback of all disks looks like a restart")
def test_rollback_of_all_disks_without_an_archive_keeps_a_revocation(tmp_path):
    with LocalCluster(1, archive=None) as cluster:
        client, _ = create_federation(cluster)
        take_snapshot(cluster, tmp_path / "snapshot")
        cluster.admin.revoke_client("chain", "a")
        assert get_read_status(cluster, client) == 401
        roll_back_disks(cluster, tmp_path / "snapshot")
        start_nodes(cluster)
        check_revocation(cluster, client)


@mark_known_issue("no saved state has a revocation that was made by HTTP")
def test_restore_without_an_archive_keeps_a_revocation_by_http(tmp_path):
    with LocalCluster(1, archive=None) as cluster:
        client, _ = create_federation(cluster)
        transfer.back_up_federation(cluster.admin, "chain", tmp_path / "backup")
        assert revoke_client(cluster, "a").status < 300
    with restore_backup(tmp_path / "backup", None) as restored:
        resume_federation(restored, "chain", "--trust-credentials")
        check_revocation(restored, client)


@mark_known_issue("the archive agrees with the disks")
def test_rollback_of_the_disks_and_the_archive_keeps_a_revocation(tmp_path):
    with LocalCluster(1, archive=(archive := tmp_path / "archive")) as cluster:
        client, _ = create_federation(cluster)
        cluster.stop_node(0)
        snapshot_disks(cluster, tmp_path / "snapshot")
        shutil.copytree(archive, tmp_path / "old-archive")
        start_nodes(cluster)
        cluster.admin.revoke_client("chain", "a")
        roll_back_disks(cluster, tmp_path / "snapshot")
        shutil.rmtree(archive)
        shutil.move(tmp_path / "old-archive", archive)
        start_nodes(cluster)
        check_revocation(cluster, client)


@mark_known_issue("the archive learns of a version only after it is served")
def test_rollback_within_the_archive_interval_reuses_no_version(tmp_path):
    """The archive is unmounted during the lost sync, which stands in for a crash before its next write."""
    (archive := tmp_path / "archive").mkdir()
    (mount := tmp_path / "mount").symlink_to(archive)
    with LocalCluster(1, archive=mount) as cluster:
        client, _ = create_federation(cluster)
        cluster.pause_node(0)
        mount.unlink()
        snapshot_disks(cluster, tmp_path / "snapshot")
        cluster.resume_node(0)
        wait_until(lambda: sync_client(client, 2).status == 200, "the node serves again")
        lost_response = client.send("GET", "/model")
        roll_back_disks(cluster, tmp_path / "snapshot")
        mount.symlink_to(archive)
        start_nodes(cluster)
        check_version_is_not_reused(client, lost_response)


@mark_known_issue("the clone's start looks like a restart, and the original's like a rollback")
def test_erasure_in_a_clone_at_the_same_addresses_does_not_reach_the_original(tmp_path):
    with LocalCluster(1) as cluster:
        create_federation(cluster)
        take_snapshot(cluster, tmp_path)  # The snapshot is the original, and the running node is the clone.
        cluster.admin.erase_client("chain", "a", confirm="a")
        roll_back_disks(cluster, tmp_path)
        start_nodes(cluster)
        resume_federation(cluster, "chain")
        response = send_admin_request(cluster, "GET", "/clients/a/uploads/1")
        check_behavior(response.status == 200, "the clone's erasure has reached the original")


@mark_known_issue("skip-check serves the disks as they are")
def test_skipped_archive_check_keeps_a_revocation(tmp_path):
    with LocalCluster(1) as cluster:
        client, _ = create_federation(cluster)
        take_snapshot(cluster, tmp_path)
        cluster.admin.revoke_client("chain", "a")
        roll_back_disks(cluster, tmp_path)
        with unmount_archive(cluster):
            start_nodes(cluster, wait=False)
            wait_for_archive_error(cluster, "cannot access")
            run_command(cluster, "cluster", "archive", "skip-check")
            cluster.wait_until_ready()
            check_revocation(cluster, client)


@pytest.fixture
def cluster():
    with LocalCluster(1) as cluster:
        create_federation(cluster)
        yield cluster


@mark_known_issue("without preconditions, the delayed copy equals a new request")
def test_delayed_change_of_settings_does_not_undo_a_later_one(cluster):
    for neighbor_count in (3, 7):
        assert (
            send_admin_request(cluster, "PATCH", "/settings", {"neighbor_count": neighbor_count}).status < 300
        )
    send_admin_request(cluster, "PATCH", "/settings", {"neighbor_count": 3})
    neighbor_count = cluster.admin.get_federation("chain").settings.neighbor_count
    check_behavior(neighbor_count == 7, f"neighbor_count is {neighbor_count}, expected 7")


@mark_known_issue("without preconditions, the delayed copy equals a new request")
def test_delayed_revocation_does_not_undo_a_readmission(cluster):
    assert revoke_client(cluster, "a").status < 300
    token = cluster.admin.rotate_client("chain", "a").token
    client = RawClient(cluster, token, "/v1/federations/chain/clients/a")
    assert get_read_status(cluster, client) == 200
    revoke_client(cluster, "a")
    check_behavior(get_read_status(cluster, client) == 200, "the new token is revoked")
