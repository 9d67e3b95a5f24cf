"""Rollbacks, take-overs, rehearsals and moves."""

import shutil

import pytest

from fedkin.client import transfer
from fedkin.cluster.local.node_process import wait_until
from fedkin.protocol.errors import ConflictError
from fedkin.testing import LocalCluster
from tests.archive.clusters import (
    FEDERATION_PATH,
    create_federation,
    get_cluster_status,
    get_phase,
    get_read_status,
    kill_nodes,
    read_files,
    restore_backup,
    resume_federation,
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
from tests.object_store.s3_servers import run_minio, run_rclone


@pytest.mark.parametrize("is_running", [False, True], ids=["stopped", "running"])
@pytest.mark.parametrize("node_count", [1, 3])
def test_rollback_of_every_disk_is_suspended_and_reuses_no_version(node_count, is_running, tmp_path):
    """No record of the federation follows the snapshot, so only the cluster's own objects reveal it."""
    settings = {} if is_running else {"archive_interval_s": 60}
    with LocalCluster(node_count, node_settings=settings) as cluster:
        client, _ = create_federation(cluster)
        for index in range(node_count):
            cluster.pause_node(index) if is_running else cluster.kill_node(index)
        snapshot_disks(cluster, tmp_path)
        for index in range(node_count):
            cluster.resume_node(index) if is_running else cluster.start_node(index, wait=False)
        cluster.wait_until_ready()
        wait_until(lambda: sync_client(client, 2).status == 200, "the sync succeeds")
        (progress_path,) = (cluster.directory / "archive").glob("writers/*/progress")
        if is_running:
            wait_until(lambda: b'"last_upload_id":3' in progress_path.read_bytes(), "the progress is written")
        roll_back_disks(cluster, tmp_path)
        if not is_running:
            progress_path.unlink()
        start_nodes(cluster)
        assert get_cluster_status(cluster)["fenced_federations"] == ["chain"]
        sync_client(client, 3).assert_error(503, "upload_refused", "suspended")
        assert resume_federation(cluster, trusts_credentials=not is_running).status == 200
        assert int(sync_client(client, 3).headers["Fedkin-Version"]) > 2


def test_rollback_to_before_the_archive_keeps_a_later_revocation(tmp_path):
    with LocalCluster(1, directory=tmp_path / "cluster", archive=None) as cluster:
        clients = create_federation(cluster)
    snapshot_disks(cluster, tmp_path)
    with LocalCluster(1, directory=tmp_path / "cluster", archive=tmp_path / "archive") as cluster:
        assert revoke_client(cluster, "a").status == 204
        roll_back_disks(cluster, tmp_path)
        start_nodes(cluster)
        assert get_read_status(cluster, clients[0]) == 503
        assert resume_federation(cluster).status == 200
        assert [get_read_status(cluster, each) for each in clients] == [401, 200]


def check_take_over(archive, node_count, backup_path):
    with LocalCluster(node_count, archive=archive) as owner:
        clients = create_federation(owner, "abc")
        transfer.back_up_federation(owner.admin, "chain", backup_path)
        assert revoke_client(owner, "a").status == 204
        assert send_admin_request(owner, "DELETE", "/clients/b/data?confirm=b").status == 200
        with restore_backup(backup_path, archive, 4 - node_count) as restored:
            if node_count > 1:
                owner.kill_node(0)  # Another node must go on writing.
                wait_until(lambda: sync_client(clients[2].select_node(1), 2).status == 200, "it fails over")
            resume_federation(restored, trusts_credentials=True).assert_error(409, "conflict", "still serves")
            kill_nodes(owner)
            plan = send_admin_request(restored, "GET", "/take-over").json
            assert (plan["chain_state"], plan["is_owner_running"]) == ("complete", False)
            assert (sorted(plan["changes"]), plan["erased_ids"]) == (["a", "b"], ["b"])
            resume_federation(restored, expected_record_count=1).assert_error(409, "conflict", "meanwhile")
            assert resume_federation(restored, expected_record_count=plan["record_count"]).status == 200
            assert [get_read_status(restored, each) for each in clients] == [401, 401, 200]
            assert send_admin_request(restored, "GET", "/clients?client_id=b").json[0]["erased_sequence"] == 1

            start_nodes(owner)
            assert get_cluster_status(owner)["fenced_federations"] == ["chain"]
            assert revoke_client(owner, "c").json["archive_state"] == "unowned"
            resume_federation(owner).assert_error(409, "conflict", "still serves")
            assert send_admin_request(owner, "DELETE", "?confirm=chain").status == 204
            assert revoke_client(restored, "a").status == 204
            assert get_read_status(restored, clients[2]) == 200


@pytest.mark.parametrize("node_count", [1, 3])
def test_take_over_waits_for_the_end_of_the_owner_and_fences_it(node_count, tmp_path):
    check_take_over(tmp_path / "archive", node_count, tmp_path / "backup")


def test_take_over_through_s3(tmp_path):
    with run_minio(tmp_path) as url:
        check_take_over(url, 1, tmp_path / "backup")


def test_store_that_ignores_conditional_writes_gets_no_record(tmp_path):
    with run_rclone(tmp_path) as url, LocalCluster(1, archive=url) as cluster:
        wait_for_archive_error(cluster, "ignores conditional writes")
        admin = RawClient(cluster, cluster.admin_token, FEDERATION_PATH)
        assert admin.send("PUT", body=create_body(size=4)).status == 202
        assert not list(tmp_path.rglob("control"))


def test_owner_that_was_cut_off_from_the_archive_is_fenced_when_it_returns(tmp_path):
    (tmp_path / "archive").mkdir()
    (tmp_path / "mount").symlink_to(tmp_path / "archive")
    with LocalCluster(1, archive=tmp_path / "mount") as owner:
        clients = create_federation(owner, "abc")
        transfer.back_up_federation(owner.admin, "chain", tmp_path / "backup")
        with restore_backup(tmp_path / "backup", tmp_path / "archive") as restored:
            with unmount_archive(owner):
                assert revoke_client(owner, "a").status == 202
                owner.pause_node(0)  # It does not answer the probe, as across a partition.
                assert resume_federation(restored).status == 200
                owner.resume_node(0)
                assert revoke_client(restored, "b").status == 204
            wait_until(lambda: get_cluster_status(owner)["fenced_federations"], "the old owner is fenced")
            assert get_read_status(restored, clients[2]) == 200
            change = {"expected_generation": get_phase(restored)["generation"], "phase": "suspended"}
            assert send_admin_request(restored, "PUT", "/phase", change).status == 200
            change = {"expected_generation": get_phase(owner)["generation"], "phase": "active"}
            assert send_admin_request(owner, "PUT", "/phase", change).status == 200
            assert [get_read_status(owner, each) for each in clients] == [401, 401, 200]


def test_restore_over_the_owner_keeps_its_changes_except_a_skipped_erasure(tmp_path):
    with LocalCluster(1) as cluster:
        clients = create_federation(cluster, "abc")
        transfer.back_up_federation(cluster.admin, "chain", tmp_path / "backup")
        for client_id in "ab":
            send_admin_request(cluster, "DELETE", f"/clients/{client_id}/data?confirm={client_id}")
        transfer.restore_federation(cluster.admin, tmp_path / "backup", replaces=True)
        assert resume_federation(cluster, skipped_erasure_ids=["b"]).status == 200
        assert [get_read_status(cluster, each) for each in clients] == [401, 401, 200]
        summaries = send_admin_request(cluster, "GET", "/clients").json
        assert [each["erased_sequence"] for each in summaries] == [1, 0, 0]


def test_take_over_of_more_clients_than_one_record_holds(tmp_path):
    with LocalCluster(1) as cluster:
        create_federation(cluster)
        transfer.back_up_federation(cluster.admin, "chain", tmp_path / "backup")
        cluster.create_credentials("chain", [f"store-{index}" for index in range(4100)])
        expected_hashes = {each.client_id: each.token_hash for each in cluster.admin.list_clients("chain")}
        for _ in range(2):  # The second one reads the records of the first.
            transfer.restore_federation(cluster.admin, tmp_path / "backup", replaces=True)
            assert resume_federation(cluster).status == 200
            clients = cluster.admin.list_clients("chain")
            assert {each.client_id: each.token_hash for each in clients} == expected_hashes


@pytest.mark.parametrize("source", ["backup", "copied disk"])
def test_rehearsal_writes_nothing_even_while_the_owner_is_stopped(source, tmp_path):
    archive = tmp_path / "archive"
    with LocalCluster(1, directory=tmp_path / "owner", archive=archive) as owner:
        clients = create_federation(owner, "abcd")
        transfer.back_up_federation(owner.admin, "chain", tmp_path / "backup")
        assert revoke_client(owner, "a").status == 204
        with unmount_archive(owner):  # The copy holds a record that is not written yet.
            assert revoke_client(owner, "d").status == 202
            kill_nodes(owner)
    files = read_files(archive)
    if source == "backup":
        copy_context = restore_backup(tmp_path / "backup", archive)
    else:
        copy_context = LocalCluster(1, directory=shutil.copytree(tmp_path / "owner", tmp_path / "copy"))
    with copy_context as copy:
        assert send_admin_request(copy, "DELETE", "/clients/b/data?confirm=b").status == 202
        assert resume_federation(copy, is_rehearsal=True).status == 200
        assert [bool(each.token_hash) for each in copy.admin.list_clients("chain")[:3]] == [
            False,
            False,
            True,
        ]
        assert [get_read_status(copy, each) for each in clients[:3]] == [503] * 3
        assert send_admin_request(copy, "DELETE", "/clients/c/data?confirm=c").status == 200
        transfer.back_up_federation(copy.admin, "chain", tmp_path / "rehearsal-backup")
        kill_nodes(copy)
        start_nodes(copy)
        copy.admin.suspend_federation("chain")
        assert resume_federation(copy).status == 200
        assert get_cluster_status(copy)["rehearsal_federations"] == ["chain"]
        assert send_admin_request(copy, "DELETE", "?confirm=chain").status == 204
        transfer.restore_federation(copy.admin, tmp_path / "rehearsal-backup")
        assert send_admin_request(copy, "GET", "/take-over").json["chain_state"] == "no_chain"
    assert read_files(archive) == files
    with LocalCluster(1, directory=tmp_path / "owner") as owner:
        assert [get_read_status(owner, each) for each in clients] == [401, 200, 200, 401]


def test_clone_of_stopped_machines_that_starts_first_suspends_the_original_but_erases_nothing(tmp_path):
    """The clone's start equals a restart, so it counts as the owner. The original's equals a rollback."""
    with LocalCluster(1) as cluster:
        clients = create_federation(cluster)
        kill_nodes(cluster)
        snapshot_disks(cluster, tmp_path)
        start_nodes(cluster)
        transfer.back_up_federation(cluster.admin, "chain", tmp_path / "backup")
        transfer.restore_federation(cluster.admin, tmp_path / "backup", replaces=True)
        resume_federation(cluster, is_rehearsal=True).assert_error(409, "conflict", "this cluster owns")
        assert send_admin_request(cluster, "DELETE", "/clients/a/data?confirm=a").status == 202
        roll_back_disks(cluster, tmp_path)
        start_nodes(cluster)
        assert get_phase(cluster)["phase"] == "suspended"
        assert resume_federation(cluster).status == 200
        assert [get_read_status(cluster, each) for each in clients] == [200, 200]


@pytest.mark.parametrize("defect", ["a copy", "missing", "damaged"])
def test_archive_that_may_lack_changes_needs_trust(defect, tmp_path):
    archive = tmp_path / "archive"
    with LocalCluster(1, archive=archive) as owner:
        clients = create_federation(owner)
        transfer.back_up_federation(owner.admin, "chain", tmp_path / "backup")
        assert revoke_client(owner, "a").status == 204
        owner.admin.suspend_federation("chain")
    (record_path,) = archive.glob("federations/chain/*/control/*001")
    if defect == "a copy":
        archive = shutil.copytree(archive, tmp_path / "copy")
    elif defect == "missing":
        record_path.unlink()
    else:
        record_path.write_bytes(record_path.read_bytes().replace(b'"a"', b'"b"'))
    with restore_backup(tmp_path / "backup", archive) as restored:
        resume_federation(restored).assert_error(409, "conflict", defect, "--trust-credentials")
        assert resume_federation(restored, trusts_credentials=True).status == 200
        assert [get_read_status(restored, each) for each in clients] == [401, 200]


@pytest.mark.parametrize("destination_archive", ["first", "second"])
def test_destination_of_a_move_becomes_the_owner(destination_archive, tmp_path):
    with (
        LocalCluster(1, archive=tmp_path / "first") as source,
        LocalCluster(1, archive=tmp_path / destination_archive) as destination,
    ):
        clients = create_federation(source, "abcd")
        transfer.back_up_federation(source.admin, "chain", tmp_path / "backup")
        # A restore advances the federation's `credential_time_ms` beyond that of every client.
        assert revoke_client(source, "a").status == 204
        transfer.restore_federation(source.admin, tmp_path / "backup", replaces=True)
        assert resume_federation(source).status == 200
        moves = [(source, destination), (destination, source), (source, destination)]
        for client_id, (sender, receiver) in zip("abc", moves, strict=True):
            transfer.move_federation(sender.admin, receiver.admin, "chain", receiver.endpoints, None)
            assert revoke_client(receiver, client_id).status == 204
            sender.admin.delete_federation("chain", confirm="chain")
    if destination_archive == "second":
        with restore_backup(tmp_path / "backup", source.archive) as restored:
            resume_federation(restored).assert_error(409, "conflict", "has moved")
    with restore_backup(tmp_path / "backup", destination.archive) as restored:
        if is_unknown := destination_archive == "second":  # A restore lies between the backup and that chain.
            resume_federation(restored).assert_error(409, "conflict", "--trust-credentials")
        assert resume_federation(restored, trusts_credentials=is_unknown).status == 200
        assert [get_read_status(restored, each) for each in clients] == [401, 401, 401, 200]


def test_invalidation_of_a_token_fails_on_a_former_owner(tmp_path):
    with LocalCluster(1) as former:
        clients = create_federation(former, "abc")
        transfer.back_up_federation(former.admin, "chain", tmp_path / "backup")
        kill_nodes(former)
        with restore_backup(tmp_path / "backup", former.archive) as owner:
            assert resume_federation(owner).status == 200
            start_nodes(former)
            with pytest.raises(ConflictError, match="still valid there"):
                former.admin.revoke_client("chain", "a")
            with pytest.raises(ConflictError, match="still valid there"):
                former.admin.rotate_client("chain", "b")
            assert [get_read_status(owner, each) for each in clients] == [200, 200, 200]
            kill_nodes(owner)
            with pytest.raises(ConflictError, match="still valid there"):
                former.admin.erase_client("chain", "c", confirm="c")


def test_suspended_owner_does_not_become_a_rehearsal():
    with LocalCluster(1) as cluster:
        create_federation(cluster)
        cluster.admin.suspend_federation("chain")
        resume_federation(cluster, is_rehearsal=True).assert_error(409, "conflict", "owns federation")
        assert resume_federation(cluster).status == 200
        assert revoke_client(cluster, "a").status == 204


def test_stray_object_hides_no_later_record(tmp_path):
    with LocalCluster(1) as cluster:
        clients = create_federation(cluster)
        transfer.back_up_federation(cluster.admin, "chain", tmp_path / "backup")
        (chain_directory,) = (cluster.directory / "archive").glob("federations/chain/*/control")
        (chain_directory / "999999999999").write_bytes(b"stray")
        for expected_statuses in [200, 200], [401, 200]:
            transfer.restore_federation(cluster.admin, tmp_path / "backup", replaces=True)
            assert resume_federation(cluster, trusts_credentials=True).status == 200
            assert [get_read_status(cluster, each) for each in clients] == expected_statuses
            assert revoke_client(cluster, "a").status == 204
