"""No `resume` gives up the real federation's uploads, or its only copy, without a statement."""

import shutil
import sys
from contextlib import nullcontext
from unittest.mock import Mock

import numpy as np
import pytest

from fedkin.client import transfer
from fedkin.client.admin import AdminClient
from fedkin.protocol.messages import ArchiveStatus
from fedkin.testing import LocalCluster
from tests.archive.clusters import (
    create_federation,
    get_phase,
    kill_nodes,
    send_admin_request,
    start_nodes,
    sync_client,
    unmount_archive,
)
from tests.archive.test_continuous_backup import SETTINGS, wait_for_backup
from tests.http.raw_client import RawClient, create_body, create_parameters
from tests.transfer.commands import get_status, run_command, suspend_federation
from tests.transfer.former_owners import RESTORE, cut_off_owner, wait_until_unowned
from tests.transfer.test_statements import RESUME, send_take_over


def pass_federation(event, first, second, backup_path):
    if event == "move":
        transfer.move_federation(first.admin, second.admin, "chain", second.endpoints, None)
        return
    suspend_federation(first, "chain")
    transfer.back_up_federation(first.admin, "chain", backup_path)
    transfer.restore_federation(second.admin, backup_path)
    run_command(second, *RESUME)


@pytest.mark.parametrize("choice", ["restore", "accept", "no later upload"])
@pytest.mark.parametrize("event", ["move", "take-over"])
def test_former_owner_does_not_serve_without_the_uploads_of_its_lost_successor(event, choice, tmp_path):
    options = {"archive": tmp_path / "archive", "node_settings": SETTINGS}
    with LocalCluster(1, **options) as first, LocalCluster(1, **options) as second:
        client, _ = create_federation(first)
        pass_federation(event, first, second, tmp_path / "backup")
        if choice != "no later upload":
            assert sync_client(RawClient(second, client.token, client.prefix), 2).status == 200
        wait_for_backup(second)
        kill_nodes(second)
        suspend_federation(first, "chain")
        if choice != "no later upload":
            output = run_command(first, *RESUME, "--take-over", exit_code=1)
            assert "sequence 2 of a" in output and "restore --from-archive chain --replace" in output
            send_take_over(first, takes_over=True).assert_error(409, "conflict", "--accept-missing")
        if choice == "restore":
            run_command(first, "federation", "restore", "--from-archive", "chain", "--replace")
        statements = {"restore": ["--keep-training"], "accept": ["--accept-missing"]}.get(choice, [])
        run_command(first, *RESUME, "--take-over", *statements)
        status = send_admin_request(first, "GET", "/clients/a/uploads/2").status
        assert status == (200 if choice == "restore" else 404)


@pytest.mark.parametrize("event", ["suspend", "replace"])
@pytest.mark.parametrize("has_archive", [True, False])
def test_only_real_copy_does_not_become_a_rehearsal(has_archive, event, tmp_path):
    with LocalCluster(1, archive=tmp_path / "archive" if has_archive else None) as cluster:
        client, _ = create_federation(cluster)
        transfer.back_up_federation(cluster.admin, "chain", tmp_path / "backup")
        if event == "suspend":
            suspend_federation(cluster, "chain")
        else:
            transfer.restore_federation(cluster.admin, tmp_path / "backup", replaces=True)
        assert "this cluster owns" in run_command(cluster, *RESUME, "--rehearsal", exit_code=1)
        send_take_over(cluster, is_rehearsal=True).assert_error(409, "conflict", "this cluster owns")
        statements = ["--trust-credentials"] * (not has_archive) + ["--keep-training"] * (event == "replace")
        run_command(cluster, *RESUME, *statements)
        assert sync_client(client, 2).status == 200


def test_extension_by_http_is_complete_only_once_it_is_archived():
    with LocalCluster(1) as cluster:
        create_federation(cluster)
        admin, body = RawClient(cluster, cluster.admin_token, "/v1/federations/chain"), create_body(0, size=8)
        with unmount_archive(cluster):
            assert admin.send("PUT", "/parameters", body).status == 202
        cluster.admin.wait_for_changes("chain")
        assert admin.send("PUT", "/parameters", body).status == 200


def test_archive_without_the_history_of_the_backup_still_counts_for_extensions_and_settings(tmp_path):
    """The backup is from before the move into the archive, and from before a restore there."""
    with LocalCluster(1, archive=None) as source, LocalCluster(1) as destination:
        create_federation(source)
        transfer.back_up_federation(source.admin, "chain", tmp_path / "backup")
        suspend_federation(source, "chain")
        run_command(source, *RESUME, "--trust-credentials")
        transfer.move_federation(source.admin, destination.admin, "chain", destination.endpoints, None)
        destination.admin.extend_federation(
            "chain", create_parameters(size=4) | {"added": np.zeros(2, np.float32)}
        )
        destination.admin.update_settings("chain", {"neighbor_count": 7})
        destination.admin.delete_federation("chain", confirm="chain")
        transfer.restore_federation(destination.admin, tmp_path / "backup")
        assert (
            "no record of the cluster's history"
            in destination.admin.find_missing_changes("chain").unknown_cause
        )
        output = run_command(destination, *RESUME, "--undelete", "--trust-credentials", exit_code=1)
        assert "it lacks 1 extensions" in output
        run_command(
            destination, *RESUME, "--undelete", "--trust-credentials", "--take-over", "--accept-missing"
        )
        assert get_phase(destination)["settings"]["neighbor_count"] == 7


@pytest.mark.parametrize("case", ["archive", "outage", "edited before", "no archive", "former owner"])
def test_resumption_keeps_every_acknowledged_setting(case, tmp_path):
    """The request sets `neighbor_count` to its value in the copy, which a later change has replaced."""
    with LocalCluster(1, archive=None if case == "no archive" else tmp_path / "archive") as cluster:
        create_federation(cluster)
        old_count = get_phase(cluster)["settings"]["neighbor_count"]
        later_changes = {"neighbor_count": old_count + 1, "token_lifetime_s": 86400}
        if case == "former owner":
            with LocalCluster(1, archive=cluster.archive) as successor:
                pass_federation("take-over", cluster, successor, tmp_path / "backup")
                successor.admin.update_settings("chain", later_changes)
                suspend_federation(successor, "chain")
            wait_until_unowned(cluster)
        else:
            transfer.back_up_federation(cluster.admin, "chain", tmp_path / "backup")
            cluster.admin.update_settings("chain", later_changes)
            transfer.restore_federation(cluster.admin, tmp_path / "backup", replaces=True)
            cluster.admin.find_missing_changes("chain")  # It waits for the replaced federation's last record.
        if case == "edited before":
            cluster.admin.update_settings("chain", {"neighbor_count": old_count + 2})
        with unmount_archive(cluster) if case == "outage" else nullcontext():
            changes = {"neighbor_count": old_count, "share": 2}
            assert send_admin_request(cluster, "PATCH", "/settings", changes).status in (200, 202)
        run_command(cluster, *RESUME, "--keep-training", *["--trust-credentials"] * (case == "no archive"))
        settings = cluster.admin.get_federation("chain").settings
        assert (settings.neighbor_count, settings.share, settings.token_lifetime_s) == (old_count, 2, 86400)


def test_archived_change_during_a_suspension_does_not_outrank_a_later_owner(tmp_path):
    with LocalCluster(1) as first, LocalCluster(1, archive=first.archive) as second:
        create_federation(first)
        suspend_federation(first, "chain")
        first.admin.update_settings("chain", {"neighbor_count": 5})
        pass_federation("take-over", first, second, tmp_path / "backup")
        second.admin.update_settings("chain", {"neighbor_count": 6})
        suspend_federation(second, "chain")
        run_command(first, *RESUME)
        assert get_phase(first)["settings"]["neighbor_count"] == 6


def test_own_outdated_chain_does_not_hide_the_owner_of_a_backup(tmp_path):
    """The federation has been restored at a site with another archive, and its backup comes from there."""
    with (
        LocalCluster(1) as second,
        LocalCluster(1, node_settings={"replaced_endpoints": second.endpoints}) as first,
    ):
        create_federation(first)
        suspend_federation(first, "chain")
        for source, target in (first, second), (second, first):
            transfer.back_up_federation(source.admin, "chain", tmp_path / "backup")
            transfer.restore_federation(target.admin, tmp_path / "backup", replaces=True)
            if target is second:
                run_command(second, *RESUME, "--take-over", "--trust-credentials")
                second.admin.update_settings("chain", {"neighbor_count": 7})
        resumption = *RESUME, "--trust-credentials", "--keep-training"
        assert "still serves it" in run_command(first, *resumption, "--take-over", exit_code=1)
        kill_nodes(second)
        assert "--take-over" in run_command(first, *resumption, exit_code=1)
        run_command(first, *resumption, "--take-over")
        assert get_phase(first)["settings"]["neighbor_count"] == 7


@pytest.mark.parametrize("is_suspended", [False, True])
def test_restore_in_a_former_owner_deletes_no_upload_that_only_it_has(is_suspended, tmp_path, caplog):
    with cut_off_owner(tmp_path) as outage:
        owner = outage.owner
        if is_suspended:
            owner.admin.suspend_federation("chain")
            assert "may lack uploads" in caplog.text
        outage.take_over_federation()
        outage.restore_mount()
        start_nodes(owner)
        run_command(owner, *RESTORE, "--replace", exit_code=1)  # It may not know of its successor yet.
        wait_until_unowned(owner)
        assert "a up to sequence 2" in get_status(owner, exit_code=5)
        assert "only this copy has" in run_command(owner, *RESTORE, "--replace", exit_code=1)
        run_command(owner, "federation", "backup", "chain", tmp_path / "backup")
        run_command(owner, *RESTORE, "--replace")


@pytest.mark.parametrize("has_destination_backup", [False, True])
def test_restore_in_the_source_of_a_move_deletes_no_upload_that_only_it_has(has_destination_backup, tmp_path):
    restore = *RESTORE, "--replace"
    with cut_off_owner(tmp_path) as outage:
        source, destination_archive = outage.owner, outage.archive if has_destination_backup else None
        with LocalCluster(1, archive=destination_archive, node_settings=SETTINGS) as destination:
            transfer.move_federation(source.admin, destination.admin, "chain", destination.endpoints, None)
            if has_destination_backup:
                wait_for_backup(destination)
        deletion = "federation", "delete", "chain", "--confirm", "chain"
        assert "may have no backup" in run_command(source, *deletion, exit_code=1)
        outage.restore_mount()
        if not has_destination_backup:
            assert "only this copy has" in run_command(source, *restore, exit_code=1)
            suspend_federation(source, "chain")
            assert "only this copy has" in run_command(source, *restore, exit_code=1)
            run_command(source, "federation", "backup", "chain", tmp_path / "backup")
        run_command(source, *restore)


@pytest.mark.parametrize("has_new_backup", [False, True])
def test_standby_does_not_serve_without_the_uploads_since_its_restore(has_new_backup, tmp_path):
    options = {"archive": tmp_path / "archive", "node_settings": SETTINGS}
    with LocalCluster(1, **options) as owner, LocalCluster(1, **options) as standby:
        client, _ = create_federation(owner)
        wait_for_backup(owner)
        transfer.restore_from_archive(standby.admin, "chain")
        if has_new_backup:
            suspend_federation(owner, "chain")
            run_command(owner, *RESUME)
        assert sync_client(client, 2).status == 200
        wait_for_backup(owner)
        suspend_federation(owner, "chain")
        assert "sequence 2 of a" in run_command(standby, *RESUME, exit_code=1)
        transfer.restore_from_archive(standby.admin, "chain", replaces=True)
        run_command(standby, *RESUME, "--keep-training")
        assert send_admin_request(standby, "GET", "/clients/a/uploads/2").status == 200


@pytest.mark.parametrize("command", ["rotate", "revoke", "erase"])
def test_failed_command_in_a_former_owner_does_not_block_the_failback(command, tmp_path):
    options = {"archive": tmp_path / "archive", "node_settings": SETTINGS}
    arguments = {"rotate": ["--output-directory", tmp_path / "new"], "erase": ["--confirm", "b"]}
    change = "client", command, "chain", "b", *arguments.get(command, [])
    restore = "federation", "restore", "--from-archive", "chain", "--replace"
    with LocalCluster(1, **options) as first, LocalCluster(1, **options) as second:
        client, _ = create_federation(first)
        pass_federation("take-over", first, second, tmp_path / "backup")
        wait_until_unowned(first)
        assert "another cluster owns" in run_command(first, *change, exit_code=1)
        assert sync_client(RawClient(second, client.token, client.prefix), 2).status == 200
        if command != "rotate":
            suspend_federation(second, "chain")
            wait_for_backup(second)
            assert "only this copy has the changes" in run_command(first, *restore, exit_code=1)
        run_command(second, *(("client", "revoke", "chain", "b") if command == "rotate" else change))
        suspend_federation(second, "chain")
        wait_for_backup(second)
        run_command(first, *restore)
        run_command(first, *RESUME, "--keep-training")
        assert not first.admin.find_client("chain", "b").token_hash
        assert send_admin_request(first, "GET", "/clients/a/uploads/2").status == 200


def test_former_owner_does_not_serve_without_the_uploads_of_copies_of_its_disks(tmp_path):
    """A renamed directory keeps the identity of its files."""
    with LocalCluster(1, archive=tmp_path / "archive", node_settings=SETTINGS) as cluster:
        client, _ = create_federation(cluster)
        wait_for_backup(cluster)
        cluster.stop_node(0)
        shutil.copytree((directory := cluster.get_data_directory(0)).rename(tmp_path / "original"), directory)
        start_nodes(cluster)
        run_command(cluster, *RESUME, "--take-over")
        assert sync_client(client, 2).status == 200
        suspend_federation(cluster, "chain")
        cluster.stop_node(0)
        shutil.rmtree(directory)
        (tmp_path / "original").rename(directory)
        start_nodes(cluster)
        assert "sequence 2 of a" in run_command(cluster, *RESUME, exit_code=1)


DELAYED_BACKUP_SCRIPT = """
import asyncio, fedkin.cli
from fedkin.server.backup.directory import BackupDirectory
write_object = BackupDirectory.write_object

async def delay_write(*arguments):
    await asyncio.sleep(1)
    await write_object(*arguments)

BackupDirectory.write_object = delay_write
fedkin.cli.main()
"""


def test_owner_can_be_stopped_once_its_suspension_has_returned(tmp_path):
    options = {"archive": tmp_path / "archive", "node_settings": SETTINGS}
    with LocalCluster(1, **options) as successor:
        with LocalCluster(1, node_command=[sys.executable, "-c", DELAYED_BACKUP_SCRIPT], **options) as owner:
            client, _ = create_federation(owner)
            wait_for_backup(owner)
            assert sync_client(client, 2).status == 200
            suspend_federation(owner, "chain")
            kill_nodes(owner)
        transfer.restore_from_archive(successor.admin, "chain")
        run_command(successor, *RESUME)
        assert send_admin_request(successor, "GET", "/clients/a/uploads/2").status == 200


@pytest.mark.parametrize(
    "archive_state, fields, expected",
    [
        ("archived", {"backup_lags_s": {"f": 1e6}, "backup_errors": {0: "other: failed"}}, "other: failed"),
        ("archived", {"incomplete_backups": ["f"]}, "incomplete"),
        ("unowned", {}, "does not write it"),
    ],
)
def test_suspension_warns_if_its_backup_lacks_uploads(archive_state, fields, expected, caplog, monkeypatch):
    monkeypatch.setattr("fedkin.client.admin.api.ARCHIVE_TIMEOUT_S", 0)
    phases = [Mock(phase="active", archive_state="pending"), Mock(archive_state=archive_state)]
    status = Mock(archive=ArchiveStatus("url", **fields), level=2)
    with AdminClient(["http://127.0.0.1:1"], "token") as admin:
        monkeypatch.setattr(admin, "get_phase", Mock(side_effect=phases))
        monkeypatch.setattr(admin, "change_phase", Mock())
        monkeypatch.setattr(admin, "get_cluster_status", lambda: status)
        admin.suspend_federation("f")
    assert expected in caplog.text


def test_previous_backup_needs_no_further_statement_about_the_skipped_one(tmp_path):
    options = {"archive": tmp_path / "archive", "node_settings": SETTINGS}
    with LocalCluster(1, **options) as owner, LocalCluster(1, **options) as standby:
        client, _ = create_federation(owner)
        transfer.back_up_federation(owner.admin, "chain", tmp_path / "backup")
        assert sync_client(client, 2).status == 200
        wait_for_backup(owner)
        transfer.restore_federation(owner.admin, tmp_path / "backup", replaces=True)
        run_command(owner, *RESUME, "--keep-training")
        assert sync_client(client, 3).status == 200
        wait_for_backup(owner)
        suspend_federation(owner, "chain")
        transfer.restore_from_archive(standby.admin, "chain", previous_count=1)
        run_command(standby, *RESUME)
        assert send_admin_request(standby, "GET", "/clients/a/uploads/2").status == 200


@pytest.mark.parametrize("has_archive", [True, False])
def test_newer_file_keeps_its_settings_after_an_older_one_has_served(has_archive, tmp_path):
    with LocalCluster(1, archive=None) as lost:
        create_federation(lost)
        for count in 3, 4:
            lost.admin.update_settings("chain", {"neighbor_count": count})
            transfer.back_up_federation(lost.admin, "chain", tmp_path / f"{count}.backup")
    with LocalCluster(1, archive=tmp_path / "archive" if has_archive else None) as cluster:
        for count in 3, 4:
            transfer.restore_federation(cluster.admin, tmp_path / f"{count}.backup", replaces=True)
            run_command(cluster, *RESUME, "--take-over", "--trust-credentials", "--keep-training")
        assert get_phase(cluster)["settings"]["neighbor_count"] == 4


@pytest.mark.parametrize("restored_counts", [(4,), (3, 4)])
def test_saved_change_to_the_value_of_an_earlier_restored_file_is_repeated(restored_counts, tmp_path):
    def restore_file(count):
        transfer.restore_federation(cluster.admin, tmp_path / f"{count}.backup", replaces=True)
        run_command(cluster, *RESUME, "--trust-credentials", "--keep-training")

    with LocalCluster(1, archive=None) as cluster:
        create_federation(cluster)
        for count in 3, 4:
            cluster.admin.update_settings("chain", {"neighbor_count": count})
            transfer.back_up_federation(cluster.admin, "chain", tmp_path / f"{count}.backup")
        restore_file(3)
        assert get_phase(cluster)["settings"]["neighbor_count"] == 4
        cluster.admin.update_settings("chain", {"neighbor_count": 3})
        for count in restored_counts:
            restore_file(count)
        assert get_phase(cluster)["settings"]["neighbor_count"] == 3


def test_source_of_a_move_without_an_archive_can_rehearse_its_own_backup(tmp_path):
    with LocalCluster(1, archive=None) as source, LocalCluster(1, archive=None) as destination:
        create_federation(source)
        transfer.back_up_federation(source.admin, "chain", tmp_path / "backup")
        transfer.move_federation(source.admin, destination.admin, "chain", destination.endpoints, None)
        transfer.restore_federation(source.admin, tmp_path / "backup", replaces=True)
        assert "REHEARSAL" in run_command(source, *RESUME, "--rehearsal")
