"""Without an archive, only the saved state tells `resume` that the federation has moved since its backup."""

import itertools
import shutil
import time

import pytest

from fedkin.client import transfer
from fedkin.client.admin import AdminClient
from fedkin.protocol.errors import FederationMovedError
from tests.transfer.backups import create_history
from tests.transfer.commands import resume_federation

COMMANDS = {
    "status": lambda admin, name: admin.local_files.check_federation(name),
    "enroll": lambda admin, name: admin.enroll_clients(name, ["d"]),
    "revoke": lambda admin, name: admin.revoke_client(name, "a"),
}


@pytest.fixture(scope="module")
def archive():
    return None


class OvertakenAdmin(AdminClient):
    """Calls `overtake` between its request with the index `request_index` and the use of the response."""

    def __init__(self, cluster, request_index, overtake):
        super().__init__(cluster.endpoints, cluster.admin_token, admin_path=cluster.admin_path)
        self.request_index, self.overtake, self.request_count = request_index, overtake, 0

    def _send_request(self, request, parse):
        result = super()._send_request(request, parse)
        self.request_count += 1
        if self.request_count == self.request_index + 1:
            self.overtake()
        return result


def move_federation(source, destination, name):
    transfer.move_federation(source.admin, destination.admin, name, destination.endpoints, None)


def get_refusal_after_restore(source, replacement, name, path):
    saved_states = (cluster.directory / "admin.federations" for cluster in (source, replacement))
    shutil.copytree(*saved_states, dirs_exist_ok=True)
    transfer.restore_federation(replacement.admin, path)
    return resume_federation(replacement, name, exit_code=1)


@pytest.mark.parametrize("command", COMMANDS)
def test_command_that_overlaps_a_move_does_not_hide_it(command, first, second, replacement, name, tmp_path):
    """The whole move passes after each of the command's requests in turn."""
    for request_index in itertools.count():
        create_history(first, federation := f"{name}-{request_index}", sync_count=1)
        transfer.back_up_federation(first.admin, federation, path := tmp_path / federation)

        def overtake(federation=federation):
            move_federation(first, second, federation)

        with OvertakenAdmin(first, request_index, overtake) as admin:
            try:
                COMMANDS[command](admin, federation)
            except FederationMovedError:
                assert admin.request_count > request_index
        if admin.request_count <= request_index:
            break
        assert "has moved since" in get_refusal_after_restore(first, replacement, federation, path)
    assert request_index > 1


def test_backup_from_a_host_with_a_fast_clock_hides_no_later_move(
    first, second, replacement, name, tmp_path, monkeypatch
):
    create_history(first, name)
    read_clock = time.time
    with monkeypatch.context() as patches:
        patches.setattr("time.time", lambda: read_clock() + 3600)
        transfer.back_up_federation(first.admin, name, tmp_path / "backup")
    move_federation(first, second, name)
    assert "has moved since" in get_refusal_after_restore(first, replacement, name, tmp_path / "backup")
