"""Complete change logs that `resume` refuses, and incomplete ones that it accepts."""

import pytest

from fedkin.client import transfer
from tests.transfer.test_log_completeness import (
    back_up_in_containers,
    backup_path,
    cluster,
    open_admin_copy,
    patch_host_name,
    restore_and_resume,
    run_status,
)

__all__ = ["backup_path", "cluster"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each host name registers another log")
def test_backups_under_changing_host_names_do_not_block_a_resume(cluster, backup_path):
    back_up_in_containers(cluster, backup_path, range(65))
    assert restore_and_resume(backup_path, cluster.admin.change_log_path)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="has_served is false until the resume")
def test_status_logs_a_revocation_from_before_a_replacement(cluster, backup_path, tmp_path):
    transfer.back_up_federation(cluster.admin, "chain", backup_path)
    with patch_host_name("laptop"), open_admin_copy(cluster, tmp_path / "laptop.toml") as admin:
        admin.revoke_client("chain", "a")
        transfer.back_up_federation(admin, "chain", tmp_path / "later-backup")
        transfer.restore_federation(admin, tmp_path / "later-backup", replaces=True)
    run_status(cluster.admin_path)
    assert not restore_and_resume(backup_path, cluster.admin.change_log_path)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each host name registers another log")
def test_status_under_changing_host_names_does_not_block_a_resume(cluster, backup_path):
    for index in range(65):
        with patch_host_name(f"container-{index}"):
            run_status(cluster.admin_path)
    transfer.back_up_federation(cluster.admin, "chain", backup_path)
    assert restore_and_resume(backup_path, cluster.admin.change_log_path)
