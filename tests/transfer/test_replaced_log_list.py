"""The change logs that a federation listed before `restore --replace`."""

import pytest

from fedkin.client import transfer
from fedkin.testing import LocalCluster
from tests.transfer.commands import resume_federation
from tests.transfer.test_log_completeness import (
    backup_path,
    cluster,
    open_admin_copy,
    patch_clock,
    patch_host_name,
    restore_and_resume,
    run_status,
)

__all__ = ["backup_path", "cluster"]


@pytest.fixture
def remote_log_path(cluster, backup_path, tmp_path):
    """The log of an admin file that enrolls `b` before the replacement, and revokes `a` after it."""
    transfer.back_up_federation(cluster.admin, "chain", backup_path)
    with open_admin_copy(cluster, tmp_path / "laptop.toml") as admin:
        with patch_host_name("laptop"):
            admin.enroll_clients("chain", ["b"])
        run_status(cluster.admin_path)
        transfer.restore_federation(cluster.admin, backup_path, replaces=True)
        cluster.admin.resume_federation("chain", confirm="chain")
        transfer.back_up_federation(cluster.admin, "chain", tmp_path / "later-backup")
        with patch_host_name("laptop"):
            admin.revoke_client("chain", "a")
        return admin.change_log_path.rename(tmp_path / "remote.jsonl")


@pytest.mark.parametrize("backup_name", ["backup", "later-backup"])
def test_log_that_a_replaced_federation_has_listed_stays_required(
    backup_name, cluster, remote_log_path, tmp_path
):
    with LocalCluster(1) as replacement:
        transfer.restore_federation(replacement.admin, tmp_path / backup_name)
        options = "--change-log", cluster.admin.change_log_path
        assert "on host laptop" in resume_federation(replacement, "chain", *options, exit_code=1)
        output = resume_federation(replacement, "chain", *options, "--change-log", remote_log_path)
        assert "revoked: a" in output


@pytest.mark.parametrize(("day_count", "is_required"), [(89, True), (91, False)])
def test_log_that_a_replaced_federation_has_listed_expires(
    day_count, is_required, cluster, backup_path, tmp_path
):
    transfer.back_up_federation(cluster.admin, "chain", backup_path)
    with patch_host_name("laptop"), open_admin_copy(cluster, tmp_path / "laptop.toml") as admin:
        admin.enroll_clients("chain", ["b"])
        admin.change_log_path.unlink()
    transfer.restore_federation(cluster.admin, backup_path, replaces=True)
    cluster.admin.resume_federation("chain", confirm="chain")
    with patch_clock(day_count):
        cluster.admin.enroll_clients("chain", ["c"])
    assert restore_and_resume(backup_path, cluster.admin.change_log_path) != is_required
