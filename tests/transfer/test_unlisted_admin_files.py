"""`cluster status` logs what an admin file that no backup lists has done, in every phase."""

import shutil
from contextlib import suppress
from unittest.mock import patch

import pytest
from click.testing import CliRunner

from fedkin.cli import main
from fedkin.client import transfer
from fedkin.client.admin import AdminClient
from fedkin.client.admin.change_log import read_change_log
from fedkin.protocol.errors import ConflictError
from fedkin.testing import LocalCluster
from tests.transfer.commands import copy_data_directory, resume_federation
from tests.transfer.test_log_completeness import (
    backup_path,
    cluster,
    open_admin_copy,
    patch_host_name,
    restore_and_resume,
    run_status,
)

__all__ = ["backup_path", "cluster"]


def test_status_logs_a_revocation_from_before_a_replacement(cluster, backup_path, tmp_path):
    transfer.back_up_federation(cluster.admin, "chain", backup_path)
    with patch_host_name("laptop"), open_admin_copy(cluster, tmp_path / "laptop.toml") as admin:
        admin.revoke_client("chain", "a")
        transfer.back_up_federation(admin, "chain", tmp_path / "later-backup")
        transfer.restore_federation(admin, tmp_path / "later-backup", replaces=True)
    run_status(cluster.admin_path)
    assert not restore_and_resume(backup_path, cluster.admin.change_log_path)


def test_resume_notices_a_logged_move_that_follows_an_unlogged_restore(cluster, backup_path, tmp_path):
    with patch_host_name("archive"), open_admin_copy(cluster, tmp_path / "archive.toml") as admin:
        transfer.back_up_federation(admin, "chain", backup_path)
    with patch_host_name("laptop"), open_admin_copy(cluster, tmp_path / "laptop.toml") as admin:
        transfer.restore_federation(admin, backup_path, replaces=True)
        admin.resume_federation("chain", confirm="chain")
        with LocalCluster(1) as destination:
            transfer.move_federation(admin, destination.admin, "chain", destination.endpoints, None)
            destination.admin.revoke_client("chain", "a")
            log_path = shutil.copy(destination.admin.change_log_path, tmp_path / "destination.jsonl")
    run_status(cluster.admin_path)
    assert not restore_and_resume(backup_path, cluster.admin.change_log_path)
    with LocalCluster(1) as replacement:
        transfer.restore_federation(replacement.admin, backup_path)
        options = "--change-log", cluster.admin.change_log_path, "--change-log", log_path
        assert "revoked: a" in resume_federation(replacement, "chain", *options)


def test_status_logs_a_move_whose_source_is_deleted(cluster, tmp_path):
    transfer.back_up_federation(cluster.admin, "chain", tmp_path / "backup")
    other_path = shutil.copy(cluster.admin_path, tmp_path / "other.toml")
    with AdminClient.from_file(other_path) as other_admin, LocalCluster(1) as destination:
        transfer.move_federation(other_admin, destination.admin, "chain", destination.endpoints, None)
        destination.admin.revoke_client("chain", "a")
        other_admin.delete_federation("chain", confirm="chain")
    arguments = ["cluster", "status", "--admin-file", str(cluster.admin_path)]
    CliRunner().invoke(main, arguments, catch_exceptions=False)
    with LocalCluster(1) as replacement:
        transfer.restore_federation(replacement.admin, tmp_path / "backup")
        with suppress(ConflictError):
            replacement.admin.resume_federation("chain", confirm="chain")
        assert replacement.admin.get_phase("chain").phase == "suspended"


def test_status_during_a_replacement_reports_no_rollback(cluster, backup_path):
    transfer.back_up_federation(cluster.admin, "chain", backup_path)
    cluster.admin.enroll_clients("chain", ["b"])

    def list_clients_after_replacement(name):
        transfer.restore_federation(cluster.admin, backup_path, replaces=True)
        return cluster.admin.list_clients(name)

    with (
        AdminClient.from_file(cluster.admin_path) as admin,
        patch.object(admin, "list_clients", list_clients_after_replacement),
    ):
        admin.changes.check_federation("chain")


def test_status_logs_nothing_for_a_restore_without_unknown_changes(cluster, backup_path):
    transfer.back_up_federation(cluster.admin, "chain", backup_path)
    cluster.admin.rotate_client("chain", "a")
    transfer.restore_federation(cluster.admin, backup_path, replaces=True)
    expected = cluster.admin.change_log_path.read_bytes()
    run_status(cluster.admin_path)
    assert cluster.admin.change_log_path.read_bytes() == expected


@pytest.mark.parametrize("source_state", ["deleted", "suspended"])
def test_move_from_an_ended_history_needs_the_log_of_its_destination(
    source_state, cluster, backup_path, tmp_path
):
    transfer.back_up_federation(cluster.admin, "chain", backup_path)
    with LocalCluster(1) as destination, LocalCluster(1) as replacement:
        with patch_host_name("laptop"), open_admin_copy(cluster, tmp_path / "laptop.toml") as admin:
            transfer.move_federation(admin, destination.admin, "chain", destination.endpoints, None)
            destination.admin.revoke_client("chain", "a")
            if source_state == "deleted":
                admin.delete_federation("chain", confirm="chain")
            else:
                admin.suspend_federation("chain")
        for _ in range(2):
            run_status(cluster.admin_path)
        entries = read_change_log(cluster.admin.change_log_path, "chain", None).entries
        assert [entry.event for entry in entries].count("move") == 1
        transfer.restore_federation(replacement.admin, backup_path)
        assert "has moved since" in resume_federation(replacement, "chain", exit_code=1)
        resume_federation(replacement, "chain", "--change-log", destination.admin.change_log_path)
        assert replacement.admin.find_client("chain", "a").token_hash is None


def test_resume_requires_a_log_that_a_status_has_seen_only_during_a_suspension(
    cluster, backup_path, tmp_path
):
    transfer.back_up_federation(cluster.admin, "chain", backup_path)
    with open_admin_copy(cluster, tmp_path / "laptop.toml") as admin:
        with patch_host_name("laptop"):
            run_status(tmp_path / "laptop.toml")
            admin.suspend_federation("chain")
        run_status(cluster.admin_path)
        with patch_host_name("laptop"):
            admin.resume_federation("chain", confirm="chain")
            admin.revoke_client("chain", "a")
        log_path = admin.change_log_path.rename(tmp_path / "remote.jsonl")
    with LocalCluster(1) as replacement:
        transfer.restore_federation(replacement.admin, backup_path)
        assert "on host laptop" in resume_federation(replacement, "chain", exit_code=1)
        assert "revoked: a" in resume_federation(replacement, "chain", "--change-log", log_path)


def test_resume_requires_a_log_that_only_the_copied_disks_list(cluster, tmp_path):
    with patch_host_name("laptop"), open_admin_copy(cluster, tmp_path / "laptop.toml") as admin:
        run_status(tmp_path / "laptop.toml")
        copy_data_directory(cluster, cluster.get_data_directory(0), tmp_path / "copy")
        admin.revoke_client("chain", "a")
        log_path = admin.change_log_path.rename(tmp_path / "remote.jsonl")
    copy_data_directory(cluster, tmp_path / "copy", cluster.get_data_directory(0))
    assert "on host laptop" in resume_federation(cluster, "chain", exit_code=1)
    assert "revoked: a" in resume_federation(cluster, "chain", "--change-log", log_path)


@pytest.mark.parametrize("is_own_change", [False, True])
def test_restore_lists_a_setting_that_was_seen_only_during_a_suspension(
    is_own_change, cluster, backup_path, tmp_path
):
    transfer.back_up_federation(cluster.admin, "chain", backup_path)
    cluster.admin.suspend_federation("chain")
    if is_own_change:
        cluster.admin.update_settings("chain", {"neighbor_count": 3})
    else:
        with patch_host_name("laptop"), open_admin_copy(cluster, tmp_path / "laptop.toml") as admin:
            admin.update_settings("chain", {"neighbor_count": 3})
        run_status(cluster.admin_path)
    with LocalCluster(1) as replacement:
        transfer.restore_federation(replacement.admin, backup_path)
        assert replacement.admin.find_missing_changes("chain").settings == {"neighbor_count": 3}
