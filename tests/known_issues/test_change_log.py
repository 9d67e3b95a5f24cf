"""A logged move that `resume` misses, and a false report of a rollback."""

from unittest.mock import patch

import pytest

from fedkin.client import transfer
from fedkin.client.admin import AdminClient
from fedkin.client.admin.change_tracker import RolledBackError
from fedkin.testing import LocalCluster
from tests.transfer.test_log_completeness import (
    backup_path,
    cluster,
    open_admin_copy,
    patch_host_name,
    restore_and_resume,
    run_status,
)

__all__ = ["backup_path", "cluster"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the move's entry is dated before the backup")
def test_resume_notices_a_logged_move_that_follows_an_unlogged_restore(cluster, backup_path, tmp_path):
    with patch_host_name("archive"), open_admin_copy(cluster, tmp_path / "archive.toml") as admin:
        transfer.back_up_federation(admin, "chain", backup_path)
    with patch_host_name("laptop"), open_admin_copy(cluster, tmp_path / "laptop.toml") as admin:
        transfer.restore_federation(admin, backup_path, replaces=True)
        admin.resume_federation("chain", confirm="chain")
        with LocalCluster(1) as destination:
            transfer.move_federation(admin, destination.admin, "chain", destination.endpoints, None)
            destination.admin.revoke_client("chain", "a")
    run_status(cluster.admin_path)
    assert not restore_and_resume(backup_path, cluster.admin.change_log_path)


@pytest.mark.xfail(strict=True, raises=RolledBackError, reason="the phase is not read after the clients")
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
