"""Moved machines and their clones look alike, so neither writes to the archive until the operator decides."""

import pytest

from fedkin.client import transfer
from fedkin.cluster.provision import ClusterDirectory
from fedkin.testing import LocalCluster
from tests.archive.clusters import (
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
    wait_until_archived,
)
from tests.cluster.test_member_changes import move_nodes
from tests.http.raw_client import RawClient
from tests.transfer.commands import get_status, run_command


def restart_at_new_addresses(cluster, indexes):
    kill_nodes(cluster)
    move_nodes(cluster, indexes)
    start_nodes(cluster)


def test_clone_at_another_address_that_starts_first_changes_nothing_real(tmp_path):
    """One data directory holds the clone, and then the original."""
    with LocalCluster(1, archive=tmp_path / "archive") as cluster:
        clients, original_member = create_federation(cluster), cluster.configs[0].member
        kill_nodes(cluster)
        snapshot_disks(cluster, tmp_path)
        expected_files = read_files(tmp_path / "archive")
        restart_at_new_addresses(cluster, [0])
        assert send_admin_request(cluster, "DELETE", "/clients/a/data?confirm=a").status == 202
        restart_at_new_addresses(cluster, [])
        assert send_admin_request(cluster, "DELETE", "?confirm=chain").status == 202
        assert read_files(tmp_path / "archive") == expected_files

        roll_back_disks(cluster, tmp_path)
        ClusterDirectory(cluster.directory).move_node(0, original_member)
        restart_at_new_addresses(cluster, [])
        assert [get_read_status(cluster, each) for each in clients] == [200, 200]
        assert revoke_client(cluster, "b").status == 204


@pytest.mark.parametrize("moved_indexes", [[2], [1, 2]])
def test_moved_nodes_serve_and_a_majority_archives_after_its_confirmation(moved_indexes):
    with LocalCluster(3) as cluster:
        client, _ = create_federation(cluster)
        restart_at_new_addresses(cluster, moved_indexes)
        assert sync_client(RawClient(cluster, client.token, client.prefix), 2).status == 200
        if len(moved_indexes) > 1:
            assert "confirm-move" in revoke_client(cluster, "b").json["archive_error"]
            assert "confirm-move" in get_status(cluster, exit_code=7)
            run_command(cluster, "cluster", "archive", "confirm-move")
            wait_until_archived(cluster)
            restart_at_new_addresses(cluster, [])
        assert revoke_client(cluster, "a").status == 204
        assert get_phase(cluster)["phase"] == "active"


@pytest.mark.parametrize("later_event", ["start", "take-over"])
def test_outdated_disks_at_another_address_are_suspended(later_event, tmp_path):
    with LocalCluster(1, archive=tmp_path / "archive") as cluster:
        create_federation(cluster)
        transfer.back_up_federation(cluster.admin, "chain", tmp_path / "backup")
        kill_nodes(cluster)
        if later_event == "start":
            (progress_path,) = tmp_path.glob("archive/writers/*/progress")
            progress = progress_path.read_bytes()
            snapshot_disks(cluster, tmp_path)
            start_nodes(cluster)
            roll_back_disks(cluster, tmp_path)
            progress_path.write_bytes(progress)
        else:
            with restore_backup(tmp_path / "backup", cluster.archive) as restored:
                assert resume_federation(restored).status == 200
        restart_at_new_addresses(cluster, [0])
        assert get_cluster_status(cluster)["fenced_federations"] == ["chain"]
