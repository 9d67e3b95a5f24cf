"""The change logs that a federation listed before `restore --replace`."""

import pytest

from fedkin.client import transfer
from tests.transfer.test_log_completeness import (
    backup_path,
    cluster,
    open_admin_copy,
    patch_host_name,
    restore_and_resume,
    run_status,
)

__all__ = ["backup_path", "cluster"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a restore keeps only the backup's list")
def test_log_that_a_replaced_federation_has_listed_stays_required(cluster, backup_path, tmp_path):
    transfer.back_up_federation(cluster.admin, "chain", backup_path)
    with open_admin_copy(cluster, tmp_path / "laptop.toml") as admin:
        with patch_host_name("laptop"):
            admin.enroll_clients("chain", ["b"])
        run_status(cluster.admin_path)
        transfer.restore_federation(cluster.admin, backup_path, replaces=True)
        cluster.admin.resume_federation("chain", confirm="chain")
        with patch_host_name("laptop"):
            admin.revoke_client("chain", "a")
        admin.change_log_path.rename(tmp_path / "remote.jsonl")
    assert not restore_and_resume(backup_path, cluster.admin.change_log_path)
