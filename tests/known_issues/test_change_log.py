"""Changes that a change log misses, and complete logs that `resume` refuses."""

import shutil
import time
from contextlib import suppress
from unittest.mock import patch

import pytest
from click.testing import CliRunner

from fedkin.cli import main
from fedkin.client import transfer
from fedkin.client.admin import AdminClient
from fedkin.client.admin.change_log import read_change_log
from fedkin.client.admin.change_tracker import RolledBackError
from fedkin.protocol.errors import ConflictError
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
    """A failure of the set-up must not count as the expected one."""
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only changes during the suspension are logged")
def test_status_logs_a_revocation_from_before_a_suspension(cluster, backup_path, tmp_path):
    transfer.back_up_federation(cluster.admin, "chain", backup_path)
    with patch_host_name("laptop"), open_admin_copy(cluster, tmp_path / "laptop.toml") as admin:
        admin.revoke_client("chain", "a")
    cluster.admin.suspend_federation("chain")
    run_status(cluster.admin_path)
    assert not restore_and_resume(backup_path, cluster.admin.change_log_path)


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a deletion checks no credential_time_ms")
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each host name registers another log")
def test_status_under_changing_host_names_does_not_block_a_resume(cluster, backup_path):
    for index in range(65):
        with patch_host_name(f"container-{index}"):
            run_status(cluster.admin_path)
    transfer.back_up_federation(cluster.admin, "chain", backup_path)
    assert restore_and_resume(backup_path, cluster.admin.change_log_path)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the status registers its log once a day")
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
