"""The change log of a workstation that runs only `cluster status`."""

import shutil
from unittest.mock import patch

import pytest

from fedkin.client.admin import AdminClient
from fedkin.protocol.errors import UnavailableError
from fedkin.testing import LocalCluster
from tests.http.raw_client import RawClient
from tests.transfer.backups import create_history
from tests.transfer.commands import (
    copy_data_directory,
    get_client_states,
    get_status,
    resume_federation,
    run_command,
    suspend_federation,
)
from tests.transfer.test_log_completeness import patch_clock


@pytest.fixture
def admin_path(first, name, tmp_path):
    create_history(first, name)
    (directory := tmp_path / "workstation").mkdir()
    return shutil.copy(first.admin_path, directory / "admin.toml")


def test_resume_requires_the_log_of_a_status(first, second, name, admin_path, tmp_path, monkeypatch):
    def get_remote_status():
        with monkeypatch.context() as patches:
            patches.setattr("socket.gethostname", lambda: "workstation")
            get_status(first, "--admin-file", admin_path)

    get_remote_status()
    run_command(first, "federation", "backup", name, tmp_path / "backup")
    caller = RawClient(first, first.admin_token, f"/v1/federations/{name}")
    assert caller.send("DELETE", "/clients/a/credential?is_logged=1").status == 204
    get_remote_status()
    directory = admin_path.parent.rename(tmp_path / "remote")
    run_command(second, "federation", "restore", tmp_path / "backup")
    assert "on host workstation" in resume_federation(second, name, exit_code=1)
    resume_federation(second, name, "--change-log", directory / "admin.changes.jsonl")
    assert get_client_states(second, name)["a"][0] is None


def test_repeated_status_does_not_outdate_a_copy_of_the_log(first, name, admin_path):
    get_status(first, "--admin-file", admin_path)
    logs = first.admin.get_phase(name).change_logs
    get_status(first, "--admin-file", admin_path)
    assert len(logs) == 2
    assert first.admin.get_phase(name).change_logs == logs


def test_status_registers_no_log_that_it_cannot_write(first, name, admin_path, caplog):
    admin_path.with_name("admin.changes.jsonl").symlink_to("absent/admin.changes.jsonl")
    logs = first.admin.get_phase(name).change_logs
    get_status(first, "--admin-file", admin_path)
    assert "cannot append" in caplog.text
    assert first.admin.get_phase(name).change_logs == logs


def test_status_with_a_clock_far_ahead_unlists_no_log(first, name, admin_path):
    logs = first.admin.get_phase(name).change_logs
    with patch_clock(100):
        output = get_status(first, "--admin-file", admin_path)
    assert first.admin.get_phase(name).change_logs == logs
    assert "100 days ahead" in output


def test_status_checks_every_federation_while_registrations_fail(first, name, admin_path):
    """Commits can begin to fail after the status has found a quorum."""
    create_history(first, f"{name}-other")
    error = UnavailableError("the quota is exceeded")
    with patch.object(AdminClient, "register_change_log", side_effect=error) as register_change_log:
        assert "cannot register" in get_status(first, "--admin-file", admin_path)
    assert register_change_log.call_count == 1
    assert f"{name}-other" in admin_path.with_name("admin.changes.jsonl").read_text()


def test_repetition_of_an_interrupted_resume_registers_the_log(name, tmp_path):
    with LocalCluster(1) as cluster:
        create_history(cluster, name)
        copy_data_directory(cluster, cluster.get_data_directory(0), tmp_path / "copy")
        copy_data_directory(cluster, tmp_path / "copy", cluster.get_data_directory(0))
        with patch.object(AdminClient, "register_change_log", side_effect=UnavailableError("no quorum")):
            resume_federation(cluster, name, exit_code=1)
        resume_federation(cluster, name)
        caller = RawClient(cluster, cluster.admin_token, f"/v1/federations/{name}")
        assert caller.send("DELETE", "/clients/a/credential").status == 204
        get_status(cluster)
        suspend_federation(cluster, name)
        resume_federation(cluster, name)
