"""The source of a finished move keeps redirecting, and never passes its copy off as the federation."""

import pytest

from fedkin.client import transfer
from tests.http.raw_client import RawClient
from tests.transfer.backups import create_history
from tests.transfer.commands import resume_federation, run_command
from tests.transfer.interruptions import StallingAdmin


@pytest.fixture
def path(first, second, name, tmp_path):
    """A backup of a federation that has moved from `first` to `second`."""
    create_history(first, name)
    run_command(first, "federation", "move", name, "--to", second.admin_path)
    run_command(second, "federation", "backup", name, tmp_path / "backup")
    return tmp_path / "backup"


def test_source_does_not_serve_beside_the_destination(first, second, name, path):
    first.admin.delete_federation(name, confirm=name)
    run_command(first, "federation", "restore", path)
    assert "still serves it" in resume_federation(first, name, exit_code=1)
    second.admin.suspend_federation(name)
    resume_federation(first, name)


def test_deleted_rehearsal_does_not_let_the_source_serve(first, name, path, replacement):
    run_command(replacement, "federation", "restore", path)
    resume_federation(replacement, name, "--rehearsal")
    replacement.admin.delete_federation(name, confirm=name)
    run_command(first, "federation", "restore", path, "--replace")
    options = "--undelete", "--trust-credentials"
    assert "still serves it" in resume_federation(first, name, *options, exit_code=1)


def test_redirect_returns_when_a_restore_on_the_source_is_deleted(first, second, name, path):
    for _ in range(2):
        run_command(first, "federation", "restore", path, "--replace")
        first.admin.delete_federation(name, confirm=name)
        response = RawClient(first, "token", f"/v1/federations/{name}/clients/a").send("GET", "/model")
        response.assert_error(421, "federation_moved")
        assert response.json["location"]["endpoints"] == second.endpoints


def test_source_gives_the_administrator_no_outdated_state_as_the_current_one(first, name, path):
    admin = RawClient(first, first.admin_token, f"/v1/federations/{name}/clients/a")
    for route in ("", "/model"):
        admin.send("GET", route).assert_error(421, "federation_moved")
    assert "has moved" in run_command(first, "client", "show", name, "a", exit_code=1)
    assert "has moved" in run_command(first, "client", "list", name)


def test_move_waits_for_the_stale_reads_of_the_source(first, second, name):
    create_history(first, name)
    phases = []
    with StallingAdmin(
        first, b"/stale-reads", lambda: phases.append(first.admin.get_phase(name).phase)
    ) as source:
        transfer.move_federation(source, second.admin, name, second.endpoints, None)
    assert phases == ["moved"]


def test_erasure_names_the_source_that_keeps_a_copy(first, second, name):
    create_history(first, name)
    erasure = "client", "erase", name
    assert "federation delete" not in run_command(first, *erasure, "a", "--confirm", "a")
    run_command(first, "federation", "move", name, "--to", second.admin_path)
    assert first.endpoints[0] in run_command(second, *erasure, "b", "--confirm", "b")
