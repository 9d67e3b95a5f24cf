"""A change takes effect while the archive is unreachable, but no command reports it as complete."""

import pytest

from fedkin.client.admin import ChangePendingError
from fedkin.client.credentials import load_credentials
from fedkin.protocol.names import hash_token
from tests.transfer.backups import create_history, sync_client
from tests.transfer.commands import (
    get_client_states,
    resume_federation,
    run_command,
    unmount_archive,
)


@pytest.fixture
def path(first, name, tmp_path):
    """A backup of the clients a, b and c in `first`."""
    create_history(first, name)
    run_command(first, "federation", "backup", name, tmp_path / "backup")
    return tmp_path / "backup"


def test_revocation_finishes_its_list_and_fails_until_it_is_archived(first, name, path):
    with unmount_archive(first):
        output = run_command(first, "client", "revoke", name, "a", "b", exit_code=1)
        assert "Revoked" not in output and "a, b: the change" in output and "is in effect" in output
        assert [bool(token_hash) for token_hash, _ in get_client_states(first, name).values()] == [
            False,
            False,
            True,
        ]
        assert sync_client(first.create_client(name, "c"), 10).version == 3
    assert run_command(first, "client", "revoke", name, "a", "b") == "Revoked a\nRevoked b\n"
    run_command(first, "federation", "restore", path, "--replace")
    assert "revoked: a, b" in resume_federation(first, name)


def test_revocation_finishes_its_list_although_a_client_is_unknown(first, name, path):
    output = run_command(first, "client", "revoke", name, "a", "unknown", "b", exit_code=1)
    assert "Revoked a\nRevoked b\n" in output and "'unknown' is not enrolled" in output
    assert first.admin.get_phase(name).archive_state == "archived"


def test_pending_rotation_writes_the_valid_token(first, name, path, tmp_path):
    with unmount_archive(first):
        assert "is in effect" in run_command(
            first, "client", "rotate", name, "a", "--output-directory", tmp_path, exit_code=1
        )
    assert get_client_states(first, name)["a"][0] == hash_token(load_credentials(tmp_path / "a.toml").token)


def test_pending_erasure_and_deletion_are_archived_later(first, name, path):
    with unmount_archive(first):
        assert "is in effect" in run_command(first, "client", "erase", name, "a", "--confirm=a", exit_code=1)
        for _ in range(2):
            with pytest.raises(ChangePendingError):
                first.admin.delete_federation(name, confirm=name)
    first.admin.delete_federation(name, confirm=name)
    run_command(first, "federation", "restore", path)
    assert "--undelete" in resume_federation(first, name, exit_code=1)
    assert "erased: a" in resume_federation(first, name, "--undelete")


def test_enrollment_only_warns(first, name, path, tmp_path, caplog):
    with unmount_archive(first):
        run_command(first, "client", "enroll", name, "d", "--output-directory", tmp_path)
    assert "a restore would undo it" in caplog.text


def test_replacement_keeps_a_pending_revocation_and_resume_waits_for_the_archive(first, name, path):
    with unmount_archive(first):
        first.admin.revoke_client(name, "a", should_wait=False)
        run_command(first, "federation", "restore", path, "--replace")
        assert "archive is unreachable" in resume_federation(first, name, "--trust-credentials", exit_code=1)
    assert "revoked: a" in resume_federation(first, name)
