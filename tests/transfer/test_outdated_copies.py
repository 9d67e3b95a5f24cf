"""A cluster or a change log that lacks later events hides none of them from the status or from `resume`."""

import shutil

import pytest

from fedkin.client import transfer
from fedkin.client.admin import AdminClient
from fedkin.client.admin.change_log import read_change_log
from fedkin.testing import LocalCluster
from tests.transfer.backups import create_history
from tests.transfer.commands import copy_data_directory, get_status, resume_federation, suspend_federation
from tests.transfer.interruptions import Interruption
from tests.transfer.test_credentials import replace_files


@pytest.fixture
def cluster(name, tmp_path):
    """A cluster with a copy of its data directory in `snapshot`, and a later backup in `backup`."""
    with LocalCluster(1) as cluster:
        create_history(cluster, name)
        copy_data_directory(cluster, cluster.get_data_directory(0), tmp_path / "snapshot")
        transfer.back_up_federation(cluster.admin, name, tmp_path / "backup")
        yield cluster


@pytest.fixture
def other_admin(cluster, tmp_path):
    with AdminClient.from_file(shutil.copy(cluster.admin_path, tmp_path / "other.toml")) as admin:
        yield admin


def roll_back_cluster(cluster, tmp_path):
    cluster.stop_node(0)
    replace_files(tmp_path / "snapshot", cluster.get_data_directory(0))
    cluster.start_node(0)


def start_from_copy(cluster, tmp_path):
    copy_data_directory(cluster, tmp_path / "snapshot", cluster.get_data_directory(0))


@pytest.mark.parametrize("end", ["replace", "delete"])
@pytest.mark.parametrize("revert_cluster", [roll_back_cluster, start_from_copy])
def test_end_of_an_outdated_copy_hides_no_move(revert_cluster, end, cluster, second, name, tmp_path):
    transfer.move_federation(cluster.admin, second.admin, name, second.endpoints, None)
    second.admin.revoke_client(name, "a")
    revert_cluster(cluster, tmp_path)
    if end == "delete":
        cluster.admin.delete_federation(name, confirm=name)
    transfer.restore_federation(cluster.admin, tmp_path / "backup", replaces=True)
    assert "has moved since" in resume_federation(cluster, name, "--undelete", exit_code=1)
    resume_federation(cluster, name, "--undelete", "--change-log", second.admin.change_log_path)
    assert cluster.admin.find_client(name, "a").token_hash is None


def test_replacement_of_an_outdated_copy_hides_no_deletion(cluster, name, tmp_path):
    cluster.admin.delete_federation(name, confirm=name)
    start_from_copy(cluster, tmp_path)
    transfer.restore_federation(cluster.admin, tmp_path / "backup", replaces=True)
    assert "--undelete" in resume_federation(cluster, name, exit_code=1)


def test_replacement_of_an_outdated_copy_hides_no_missing_log(
    cluster, other_admin, name, tmp_path, monkeypatch
):
    def revoke_on_other_host(client_id):
        with monkeypatch.context() as patches:
            patches.setattr("socket.gethostname", lambda: "other-host")
            other_admin.revoke_client(name, client_id)

    revoke_on_other_host("b")
    transfer.back_up_federation(cluster.admin, name, tmp_path / "backup")
    revoke_on_other_host("a")
    log_path = other_admin.change_log_path.rename(tmp_path / "other.jsonl")
    start_from_copy(cluster, tmp_path)
    transfer.restore_federation(cluster.admin, tmp_path / "backup", replaces=True)
    assert "no copy of the change log" in resume_federation(cluster, name, exit_code=1)
    resume_federation(cluster, name, "--change-log", log_path)
    assert cluster.admin.find_client(name, "a").token_hash is None


@pytest.mark.parametrize("is_deleted", [False, True])
def test_status_reports_a_rollback_to_before_a_resume(is_deleted, cluster, name, tmp_path):
    suspend_federation(cluster, name)
    resume_federation(cluster, name)
    version = cluster.admin.find_client(name, "a").version
    if is_deleted:
        cluster.admin.delete_federation(name, confirm=name)
    roll_back_cluster(cluster, tmp_path)
    assert "ROLLED BACK" in get_status(cluster, exit_code=5)
    if is_deleted:
        assert "--undelete" in resume_federation(cluster, name, exit_code=1)
    resume_federation(cluster, name, "--undelete")
    assert cluster.admin.find_client(name, "a").version > version
    get_status(cluster)


@pytest.mark.parametrize("command", ["status", "delete"])
def test_move_with_another_admin_file_is_logged(
    command, cluster, other_admin, second, replacement, name, tmp_path
):
    transfer.move_federation(other_admin, second.admin, name, second.endpoints, None)
    second.admin.revoke_client(name, "a")
    for _ in range(2):
        get_status(cluster) if command == "status" else cluster.admin.delete_federation(name, confirm=name)
    entries = read_change_log(cluster.admin.change_log_path, name, None).entries
    assert [entry.event for entry in entries].count("move") == 1
    transfer.restore_federation(replacement.admin, tmp_path / "backup")
    options = "--change-log", cluster.admin.change_log_path
    assert "has moved since" in resume_federation(replacement, name, *options, exit_code=1)
    resume_federation(replacement, name, *options, "--change-log", second.admin.change_log_path)
    assert replacement.admin.find_client(name, "a").token_hash is None


def test_cancellation_with_another_admin_file_is_no_rollback(cluster, other_admin, second, name, tmp_path):
    def interrupt_activation(step):
        if step == "Activating the destination":
            raise Interruption

    with pytest.raises(Interruption):
        transfer.move_federation(
            other_admin, second.admin, name, second.endpoints, None, interrupt_activation
        )
    assert "HANDED OVER" in get_status(cluster, exit_code=5)
    transfer.cancel_move(other_admin, second.admin, name)
    get_status(cluster)
    transfer.restore_federation(cluster.admin, tmp_path / "backup", replaces=True)
    resume_federation(cluster, name)
