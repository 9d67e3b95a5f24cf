"""A cluster whose archive is unreachable, lost, outdated or not shared."""

import os
import shutil
import sys
from contextlib import suppress
from pathlib import Path

import pytest

from fedkin.client import transfer
from fedkin.cluster.local.node_process import wait_until
from fedkin.cluster.provision import ClusterDirectory
from fedkin.testing import LocalCluster
from tests.archive.clusters import (
    create_federation,
    get_cluster_status,
    get_phase,
    get_read_status,
    kill_nodes,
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
    wait_until_archived,
)
from tests.http.raw_client import create_parameters, read_metrics

CRASHING_NODE = [sys.executable, str(Path(__file__).with_name("crashing_node.py"))]


@pytest.mark.parametrize("node_count", [1, 3])
def test_changes_take_effect_without_the_archive_but_are_not_complete(node_count):
    with LocalCluster(node_count) as cluster:
        revoked, erased, other = create_federation(cluster, "abc")
        with unmount_archive(cluster):
            response = revoke_client(cluster, "a")
            assert (response.status, response.json["archive_state"]) == (202, "pending")
            assert cluster.archive in response.json["archive_error"]
            assert send_admin_request(cluster, "DELETE", "/clients/b/data?confirm=b").status == 202
            assert [sync_client(each, 2).status for each in (revoked, erased, other)] == [401, 401, 200]
            assert get_cluster_status(cluster)["archive"]["pending_federations"] == ["chain"]
            metrics = read_metrics(cluster)
            assert (metrics["fedkin_archive_pending_federations"], metrics["fedkin_archive_failing"]) == (
                1,
                1,
            )
        wait_until(lambda: revoke_client(cluster, "a").status == 204, "a repetition is complete")
        wait_until(lambda: not get_cluster_status(cluster)["archive"]["errors"], "the errors are gone")
        assert read_metrics(cluster)["fedkin_archive_pending_federations"] == 0


def test_deletion_during_an_outage_is_archived_with_the_changes_before_it(tmp_path):
    with LocalCluster(1) as cluster:
        clients = create_federation(cluster, "abc")
        transfer.back_up_federation(cluster.admin, "chain", tmp_path / "backup")
        with unmount_archive(cluster):
            for client_id in "ab":
                send_admin_request(cluster, "DELETE", f"/clients/{client_id}/credential?should_wait=0")
            assert send_admin_request(cluster, "DELETE", "?confirm=chain").status == 202
            kill_nodes(cluster)
        start_nodes(cluster)
        wait_until_archived(cluster)
        with restore_backup(tmp_path / "backup", cluster.archive) as restored:
            resume_federation(restored).assert_error(409, "conflict", "was deleted")
            assert resume_federation(restored, undeletes=True).status == 200
            assert [get_read_status(restored, each) for each in clients] == [401, 401, 200]


@pytest.mark.parametrize("node_count", [1, 3])
def test_kill_at_each_write_suspends_nothing_and_loses_no_revocation(node_count, tmp_path):
    with LocalCluster(node_count, archive=tmp_path / "archive", node_command=CRASHING_NODE) as cluster:
        clients = create_federation(cluster, ["before", "after", "other"])
        transfer.back_up_federation(cluster.admin, "chain", tmp_path / "backup")
        for moment in ("before", "after"):
            (tmp_path / "crash").write_text(f"{moment} control")
            with suppress(ConnectionError):
                revoke_client(cluster, moment)
            wait_until(lambda: not (tmp_path / "crash").exists(), "a node is killed at the record")
            if node_count > 1:
                wait_until_archived(cluster, next(filter(cluster.is_node_running, (2, 1))))
            kill_nodes(cluster)
            (tmp_path / "crash").write_text(f"{moment} starts")
            start_nodes(cluster, wait=False)
            wait_until(lambda: not (tmp_path / "crash").exists(), "a node is killed at the start")
            kill_nodes(cluster)
            start_nodes(cluster)
            wait_until_archived(cluster)
            assert get_phase(cluster)["phase"] == "active"
    with restore_backup(tmp_path / "backup", tmp_path / "archive") as restored:
        assert resume_federation(restored).status == 200
        assert [get_read_status(restored, each) for each in clients] == [401, 401, 200]


@pytest.mark.parametrize("node_count", [1, 3])
def test_only_a_start_of_all_nodes_waits_for_the_archive(node_count):
    with LocalCluster(node_count) as cluster:
        client, _ = create_federation(cluster)
        with unmount_archive(cluster):
            if node_count > 1:
                cluster.kill_node(0)
                cluster.start_node(0)
                assert sync_client(client, 2).status == 200
            kill_nodes(cluster)
            start_nodes(cluster, wait=False)
            wait_until(lambda: "waiting_for_archive" in cluster.get_log_tail(0), "the node logs its wait")
            assert get_cluster_status(cluster)["archive"]["is_start_waiting"]
            sync_client(client, 3).assert_error(503, "upload_refused", "archive")
            assert client.send("GET", "/model?min_version=1").status == 503
        cluster.wait_until_ready()
        assert sync_client(client, 3).status == 200


@pytest.mark.parametrize(("node_count", "is_rolled_back"), [(1, True), (3, False)])
def test_skipped_check_follows_when_the_archive_returns(node_count, is_rolled_back, tmp_path):
    with LocalCluster(node_count) as cluster:
        client, _ = create_federation(cluster)
        kill_nodes(cluster)
        if is_rolled_back:
            snapshot_disks(cluster, tmp_path)
            start_nodes(cluster)
            roll_back_disks(cluster, tmp_path)
        with unmount_archive(cluster):
            start_nodes(cluster, wait=False)
            wait_for_archive_error(cluster, "cannot access")
            assert send_admin_request(cluster, "POST", "/v1/cluster/archive/skip-check").status == 204
            cluster.wait_until_ready()
            for sequence in range(2, 30):  # The ledger overtakes the lost one.
                assert sync_client(client, sequence).status == 200
            assert get_cluster_status(cluster)["archive"]["is_start_unchecked"]
        wait_until(lambda: not get_cluster_status(cluster)["archive"]["is_start_unchecked"], "it is checked")
        wait_until(lambda: not get_cluster_status(cluster)["archive"]["errors"], "the errors are gone")
        assert get_phase(cluster)["phase"] == ("suspended" if is_rolled_back else "active")


@pytest.mark.parametrize("loss", ["emptied", "outdated", "damaged"])
def test_only_a_reset_continues_in_a_lost_archive(loss, tmp_path):
    archive = tmp_path / "archive"
    with LocalCluster(1, archive=archive) as cluster:
        clients = create_federation(cluster, "abc")
        transfer.back_up_federation(cluster.admin, "chain", tmp_path / "backup")
        assert revoke_client(cluster, "a").status == 204
        head_path = max(archive.glob("federations/chain/*/control/0*"))
        if loss == "emptied":
            archive.rename(tmp_path / "lost")
            archive.mkdir()
        elif loss == "outdated":
            head_path.unlink()
        else:
            head_path.write_bytes(head_path.read_bytes()[:-9])
        assert revoke_client(cluster, "b").status == 202
        kill_nodes(cluster)
        start_nodes(cluster, wait=False)
        wait_for_archive_error(cluster, "fedkin cluster archive reset")
        assert not cluster.is_node_ready(0)
        assert send_admin_request(cluster, "POST", "/v1/cluster/archive/reset").status == 204
        cluster.wait_until_ready()
        wait_until_archived(cluster)
    with restore_backup(tmp_path / "backup", archive) as restored:
        assert resume_federation(restored).status == 200
        assert [get_read_status(restored, each) for each in clients] == [401, 401, 200]


def test_periodic_check_reaches_the_last_of_many_idle_federations():
    with LocalCluster(1) as cluster:
        for index in range(40):
            cluster.create_federation(f"idle-{index}", create_parameters(size=4))
        shutil.rmtree(Path(cluster.archive, "federations", "idle-39"))
        wait_for_archive_error(cluster, "lacks the object federations/idle-39")
        create_federation(cluster)
        assert revoke_client(cluster, "a").status == 204


def test_removing_the_setting_needs_a_reset():
    with LocalCluster(1) as cluster:
        create_federation(cluster)
        kill_nodes(cluster)
        ClusterDirectory(cluster.directory).update_settings({"archive": None})
        start_nodes(cluster, wait=False)
        wait_until(lambda: "waiting_for_archive" in cluster.get_log_tail(0), "the node logs its wait")
        assert send_admin_request(cluster, "POST", "/v1/cluster/archive/reset").status == 204
        cluster.wait_until_ready()
        assert revoke_client(cluster, "a").status == 204
        assert get_cluster_status(cluster)["archive"] is None


def test_running_cluster_uses_an_archive_only_once_all_nodes_see_the_same(tmp_path):
    def restart_nodes_with(archive):
        ClusterDirectory(cluster.directory).update_settings({"archive": archive})
        for index in range(3):
            cluster.stop_node(index)
            cluster.start_node(index)
        cluster.wait_until_ready()

    with LocalCluster(3, archive=None) as cluster:
        clients = create_federation(cluster, "abc")
        transfer.back_up_federation(cluster.admin, "chain", tmp_path / "backup")
        assert revoke_client(cluster, "a").status == 204
        for index in range(3):
            (cluster.directory / f"node-{index}" / "local").mkdir()
        restart_nodes_with("local")
        wait_for_archive_error(cluster, "another archive", node_index=1)
        assert revoke_client(cluster, "b").status == 202
        restart_nodes_with(str(tmp_path))
        wait_until_archived(cluster)
    with restore_backup(tmp_path / "backup", tmp_path) as restored:
        assert resume_federation(restored).status == 200
        assert [get_read_status(restored, each) for each in clients] == [401, 401, 200]


@pytest.mark.parametrize("pattern", ["writers/*/starts/0*", "identity"])
def test_reset_continues_after_damage_to_an_object_of_the_cluster(pattern):
    with LocalCluster(1) as cluster:
        create_federation(cluster)
        kill_nodes(cluster)
        start_nodes(cluster)
        kill_nodes(cluster)
        max(Path(cluster.archive).glob(pattern)).write_bytes(b"")
        start_nodes(cluster, wait=False)
        wait_for_archive_error(cluster, "is damaged")
        assert send_admin_request(cluster, "POST", "/v1/cluster/archive/reset").status == 204
        cluster.wait_until_ready(timeout_s=30)
        wait_until_archived(cluster)


def test_node_syncs_and_stops_while_the_archive_hangs():
    """Opening a FIFO without a writer blocks, as each call on a hanging mount does."""
    with LocalCluster(1) as cluster:
        client, _ = create_federation(cluster)
        os.mkfifo(fifo_path := Path(cluster.archive, "fifo"))
        fifo_path.replace(fifo_path.with_name("identity"))
        assert revoke_client(cluster, "b").status == 202
        assert sync_client(client, 2).status == 200
        cluster.stop_node(0)


def test_two_moves_during_one_outage_suspend_nothing(tmp_path):
    with (
        LocalCluster(1, archive=tmp_path / "archive") as first,
        LocalCluster(1, archive=tmp_path / "archive") as second,
        LocalCluster(1, archive=tmp_path / "archive") as third,
    ):
        create_federation(first)
        with unmount_archive(first):
            for source, destination in ((first, second), (second, third)):
                transfer.move_federation(
                    source.admin, destination.admin, "chain", destination.endpoints, None
                )
                kill_nodes(source)
        wait_until(lambda: get_phase(third)["archive_state"] != "pending", "the claim is decided")
        assert get_phase(third)["phase"] == "active"
        assert revoke_client(third, "a").status == 204


def test_deletion_waits_for_the_first_record_of_a_chain(tmp_path):
    with (
        LocalCluster(1, archive=tmp_path / "archive") as source,
        LocalCluster(1, archive=source.archive) as destination,
    ):
        create_federation(source)
        transfer.back_up_federation(source.admin, "chain", tmp_path / "backup")
        with unmount_archive(source):
            transfer.move_federation(source.admin, destination.admin, "chain", destination.endpoints, None)
            kill_nodes(source)
            response = send_admin_request(destination, "DELETE", "?confirm=chain")
            response.assert_error(503, "unavailable", "was not deleted")
        wait_until_archived(destination)
        assert send_admin_request(destination, "DELETE", "?confirm=chain").status == 204
        transfer.restore_federation(destination.admin, tmp_path / "backup")
        resume_federation(destination).assert_error(409, "conflict", "was deleted")
