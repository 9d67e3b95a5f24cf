"""A change log gets the changes of other admin files, and `resume` accepts a complete one."""

import shutil
import time
from contextlib import suppress
from unittest.mock import patch

import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from fedkin.cli import main
from fedkin.client import transfer
from fedkin.client.admin import AdminClient
from fedkin.client.admin.change_log import read_change_log
from fedkin.protocol.errors import ConflictError
from fedkin.protocol.transfer import ChangeLogInfo
from fedkin.testing import LocalCluster
from tests.http.raw_client import create_parameters


@pytest.fixture
def cluster():
    with LocalCluster(1) as cluster:
        cluster.create_federation("chain", create_parameters(size=4))
        cluster.admin.enroll_clients("chain", ["a"])
        yield cluster


@pytest.fixture
def backup_path(tmp_path):
    return tmp_path / "backup"


def open_admin_copy(cluster, path):
    return AdminClient.from_file(shutil.copy(cluster.admin_path, path))


def patch_host_name(host_name):
    return patch("socket.gethostname", return_value=host_name)


def run_status(admin_path):
    """Raises `RuntimeError`, which an `xfail` test does not take for its expected failure."""
    arguments = ["cluster", "status", "--admin-file", str(admin_path)]
    if (result := CliRunner().invoke(main, arguments, catch_exceptions=False)).exit_code not in (0, 3):
        raise RuntimeError(f"cluster status exited with {result.exit_code}: {result.output}")


def restore_and_resume(backup_path, *log_paths, undelete=False):
    """Return whether a new cluster serves client `a` after a restore and a `resume` with `log_paths`."""
    with LocalCluster(1) as replacement:
        admin = replacement.admin
        transfer.restore_federation(admin, backup_path)
        for path in log_paths:
            admin.changes.add_log("chain", read_change_log(path, "chain", None))
        with suppress(ConflictError):
            admin.resume_federation("chain", confirm="chain", undelete=undelete)
        return admin.get_phase("chain").phase == "active" and bool(admin.find_client("chain", "a").token_hash)


def test_status_logs_a_revocation_from_before_a_suspension(cluster, backup_path, tmp_path):
    transfer.back_up_federation(cluster.admin, "chain", backup_path)
    with patch_host_name("laptop"), open_admin_copy(cluster, tmp_path / "laptop.toml") as admin:
        admin.revoke_client("chain", "a")
    cluster.admin.suspend_federation("chain")
    run_status(cluster.admin_path)
    assert not restore_and_resume(backup_path, cluster.admin.change_log_path)


def test_undeletion_keeps_a_revocation_that_overlaps_the_deletion(cluster, backup_path, tmp_path):
    transfer.back_up_federation(cluster.admin, "chain", backup_path)
    check_federation = cluster.admin.changes.check_federation

    def revoke_after_check(name):
        check_federation(name)
        with patch_host_name("laptop"), open_admin_copy(cluster, tmp_path / "laptop.toml") as admin:
            admin.revoke_client("chain", "a")

    try:
        with patch.object(cluster.admin.changes, "check_federation", revoke_after_check):
            cluster.admin.delete_federation("chain", confirm="chain")
    except ConflictError:
        cluster.admin.delete_federation("chain", confirm="chain")
    assert not restore_and_resume(backup_path, cluster.admin.change_log_path, undelete=True)


def test_status_without_a_change_does_not_outdate_a_copy_of_the_log(cluster, backup_path, tmp_path):
    admin_path, get_time_ns = tmp_path / "workstation.toml", time.time_ns
    with patch_host_name("workstation"), open_admin_copy(cluster, admin_path) as admin:
        with patch("time.time_ns", lambda: get_time_ns() - 25 * 3600 * 10**9):
            admin.enroll_clients("chain", ["b"])
        log_path = admin.change_log_path
        copy_path = shutil.copy(log_path, tmp_path / "copy.changes.jsonl")
        run_status(admin_path)
    transfer.back_up_federation(cluster.admin, "chain", backup_path)
    log_path.unlink()
    assert restore_and_resume(backup_path, cluster.admin.change_log_path, copy_path)


def test_status_lists_a_log_under_a_second_host_name(cluster):
    """It may be a copy of the cluster directory under the same path."""
    with patch_host_name("laptop"):
        run_status(cluster.admin_path)
    assert "laptop" in [each.host for each in cluster.admin.get_phase("chain").change_logs]


def test_status_keeps_a_log_listed_for_90_days(cluster):
    def register_other_log(day_count):
        other = ChangeLogInfo("archive", "log", "", log.time_ms + day_count * 86_400_000)
        cluster.admin.register_change_log("chain", other)
        return {each.get_key(): each.time_ms for each in cluster.admin.get_phase("chain").change_logs}

    with patch_clock(-100):
        cluster.admin.changes.check_federation("chain", registers=True)
    (log,) = cluster.admin.get_phase("chain").change_logs
    with patch_clock(-98):
        cluster.admin.changes.renew_registration("chain")
    assert register_other_log(91)[log.get_key()] == log.time_ms
    assert log.get_key() not in register_other_log(93)


def test_delayed_renewal_keeps_a_later_registration(cluster):
    (log,) = cluster.admin.get_phase("chain").change_logs
    cluster.admin.revoke_client("chain", "a")
    expected = cluster.admin.get_phase("chain").change_logs
    cluster.admin.register_change_log("chain", replace(log, renewal_time_ms=time.time_ns() // 10**6))
    assert cluster.admin.get_phase("chain").change_logs == expected


def patch_clock(day_offset):
    get_time_ns = time.time_ns
    return patch("time.time_ns", lambda: get_time_ns() + day_offset * 86_400 * 10**9)


def back_up_in_containers(cluster, backup_path, container_indexes):
    for index in container_indexes:
        with patch_host_name(f"container-{index}"):
            transfer.back_up_federation(cluster.admin, "chain", backup_path)


def test_status_lets_unused_host_names_expire(cluster, backup_path):
    with patch_clock(-120):
        back_up_in_containers(cluster, backup_path, range(40))
    with patch_clock(-60), patch_host_name("monitoring"):
        run_status(cluster.admin_path)
    back_up_in_containers(cluster, backup_path, range(40, 65))
    assert restore_and_resume(backup_path, cluster.admin.change_log_path)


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
