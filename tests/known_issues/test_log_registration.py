"""Complete change logs that `resume` refuses, and incomplete ones that it accepts."""

import shutil
import time
from unittest.mock import patch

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


def patch_clock(day_offset):
    get_time_ns = time.time_ns
    return patch("time.time_ns", lambda: get_time_ns() + day_offset * 86_400 * 10**9)


def back_up_in_containers(cluster, backup_path, container_indexes):
    for index in container_indexes:
        with patch_host_name(f"container-{index}"):
            transfer.back_up_federation(cluster.admin, "chain", backup_path)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each host name registers another log")
def test_backups_under_changing_host_names_do_not_block_a_resume(cluster, backup_path):
    back_up_in_containers(cluster, backup_path, range(65))
    assert restore_and_resume(backup_path, cluster.admin.change_log_path)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the status renews every host name of its log")
def test_status_lets_unused_host_names_expire(cluster, backup_path):
    with patch_clock(-120):
        back_up_in_containers(cluster, backup_path, range(40))
    with patch_clock(-60), patch_host_name("monitoring"):
        run_status(cluster.admin_path)
    back_up_in_containers(cluster, backup_path, range(40, 65))
    assert restore_and_resume(backup_path, cluster.admin.change_log_path)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the status registers no ninth host name")
def test_resume_requires_the_log_of_a_ninth_host_name(cluster, backup_path, tmp_path):
    back_up_in_containers(cluster, backup_path, range(7))
    log_path = cluster.admin.change_log_path
    remote_path = shutil.copy(log_path, tmp_path / "remote-log")

    def run_remote_status():
        """The other machine has its own copy of the log under `log_path`."""
        local_path = shutil.move(log_path, tmp_path / "local-log")
        shutil.move(remote_path, log_path)
        with patch_host_name("monitoring"):
            run_status(cluster.admin_path)
        shutil.move(log_path, remote_path)
        shutil.move(local_path, log_path)

    run_remote_status()
    transfer.back_up_federation(cluster.admin, "chain", backup_path)
    with patch_host_name("laptop"), open_admin_copy(cluster, tmp_path / "laptop.toml") as admin:
        admin.revoke_client("chain", "a")
    run_remote_status()
    assert not restore_and_resume(backup_path, log_path)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="has_served is false until the resume")
def test_status_logs_a_revocation_from_before_a_replacement(cluster, backup_path, tmp_path):
    transfer.back_up_federation(cluster.admin, "chain", backup_path)
    with patch_host_name("laptop"), open_admin_copy(cluster, tmp_path / "laptop.toml") as admin:
        admin.revoke_client("chain", "a")
        transfer.back_up_federation(admin, "chain", tmp_path / "later-backup")
        transfer.restore_federation(admin, tmp_path / "later-backup", replaces=True)
    run_status(cluster.admin_path)
    assert not restore_and_resume(backup_path, cluster.admin.change_log_path)
