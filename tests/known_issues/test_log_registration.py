"""Complete change logs that `resume` refuses, and incomplete ones that it accepts."""

from unittest.mock import patch

import pytest

from fedkin.client import transfer
from tests.http.raw_client import RawClient
from tests.transfer.commands import copy_data_directory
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each host name registers another log")
def test_status_under_changing_host_names_does_not_block_a_resume(cluster, backup_path):
    for index in range(65):
        with patch_host_name(f"container-{index}"):
            run_status(cluster.admin_path)
    transfer.back_up_federation(cluster.admin, "chain", backup_path)
    assert restore_and_resume(backup_path, cluster.admin.change_log_path)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a suspended federation registers no log")
def test_log_that_is_first_used_during_a_suspension_is_required(cluster, backup_path, tmp_path):
    cluster.admin.suspend_federation("chain")
    with open_admin_copy(cluster, tmp_path / "laptop.toml") as admin:
        with patch_host_name("laptop"):
            run_status(tmp_path / "laptop.toml")
        cluster.admin.resume_federation("chain", confirm="chain")
        transfer.back_up_federation(cluster.admin, "chain", backup_path)
        with patch_host_name("laptop"):
            admin.revoke_client("chain", "a")
        admin.change_log_path.unlink()
    assert not restore_and_resume(backup_path, cluster.admin.change_log_path)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the activation precedes the registration")
def test_plain_http_revocation_during_a_resume_is_logged(cluster, tmp_path):
    copy_data_directory(cluster, cluster.get_data_directory(0), tmp_path / "copy")
    copy_data_directory(cluster, tmp_path / "copy", cluster.get_data_directory(0))
    register_change_log = cluster.admin.register_change_log

    def revoke_before_registration(name, change_log):
        RawClient(cluster, cluster.admin_token).send("DELETE", "/v1/federations/chain/clients/a/credential")
        register_change_log(name, change_log)

    with patch.object(cluster.admin, "register_change_log", revoke_before_registration):
        cluster.admin.resume_federation("chain", confirm="chain")
    run_status(cluster.admin_path)
    cluster.admin.suspend_federation("chain")
    assert cluster.admin.find_missing_changes("chain").unknown_causes == []
