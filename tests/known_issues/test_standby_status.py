"""A `cluster status` of a standby cluster, whose restored federation has never served."""

import pytest

from fedkin.client import transfer
from fedkin.client.admin.change_log import read_change_log
from fedkin.testing import LocalCluster
from tests.transfer.test_log_completeness import backup_path, cluster, open_admin_copy, run_status

__all__ = ["backup_path", "cluster"]

XFAIL = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a logged restore may have served")


@pytest.mark.parametrize("runs_status", [False, pytest.param(True, marks=XFAIL)])
def test_status_of_a_standby_does_not_block_a_resume(runs_status, cluster, backup_path, tmp_path):
    transfer.back_up_federation(cluster.admin, "chain", backup_path)
    transfer.restore_federation(cluster.admin, backup_path, replaces=True)
    with LocalCluster(1) as standby, open_admin_copy(standby, tmp_path / "monitor.toml") as monitor:
        transfer.restore_federation(standby.admin, backup_path)
        if runs_status:
            run_status(tmp_path / "monitor.toml")
    cluster.admin.resume_federation("chain", confirm="chain")
    cluster.admin.revoke_client("chain", "a")
    transfer.restore_federation(cluster.admin, backup_path, replaces=True)
    cluster.admin.changes.add_log("chain", read_change_log(monitor.change_log_path, "chain", None))
    assert cluster.admin.find_missing_changes("chain").unknown_causes == []
