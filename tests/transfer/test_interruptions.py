"""A command that is killed after any one of its requests does the right thing when it is repeated."""

import itertools
from contextlib import suppress

from fedkin.client import transfer
from fedkin.client.admin.audit import audit_model
from tests.transfer.backups import create_history, sync_client
from tests.transfer.commands import get_status, run_command
from tests.transfer.interruptions import InterruptingAdmin, Interruption, interrupt_after


def test_move_is_finished_after_each_request(first, second, name):
    for request_count in itertools.count(1):
        federation, trigger = f"{name}-{request_count}", interrupt_after(request_count)
        client = create_history(first, federation, "ab", sync_count=1)["a"]
        with (
            InterruptingAdmin(first, trigger) as source,
            InterruptingAdmin(second, trigger) as destination,
            suppress(Interruption),
        ):
            transfer.move_federation(source, destination, federation, second.endpoints, None)
        phases = [status.phase for each in (first, second) if (status := each.admin.find_phase(federation))]
        assert phases.count("active") <= 1
        run_command(first, "federation", "move", federation, "--to", second.admin_path)
        assert sync_client(client, 10).version == second.admin.get_client_status(federation, "a").version == 2
        if not (source.is_interrupted or destination.is_interrupted):
            break
    assert request_count > 15
    for cluster in (first, second):
        get_status(cluster)


def test_restore_and_resume_are_finished_after_each_request(first, name, tmp_path):
    path, admin = tmp_path / "chain.backup", first.admin
    for request_count in itertools.count(1):
        federation = f"{name}-{request_count}"
        create_history(first, federation, "abc", sync_count=1)
        path.unlink(missing_ok=True)
        transfer.back_up_federation(admin, federation, path)
        admin.erase_client(federation, "a", confirm="a")
        for client_id in "ab":
            admin.rotate_client(federation, client_id)
        admin.enroll_clients(federation, ["late", "revoked"])
        admin.revoke_client(federation, "revoked")
        expected = {each.client_id: each.token_hash for each in admin.list_clients(federation)}
        with InterruptingAdmin(first, interrupt_after(request_count)) as interrupted, suppress(Interruption):
            transfer.restore_federation(interrupted, path, replaces=True)
            interrupted.resume_federation(federation, confirm=federation, take_over=True, keep_training=True)
        transfer.restore_federation(admin, path, replaces=True)
        admin.resume_federation(federation, confirm=federation, take_over=True, keep_training=True)
        assert {each.client_id: each.token_hash for each in admin.list_clients(federation)} == expected
        model = first.create_client(federation, "c").get_model()
        assert "a" not in [entry.client_id for entry in model.lineage]
        assert audit_model(admin, federation, "c").problems == []
        if not interrupted.is_interrupted:
            break
    assert request_count > 15
    get_status(first)
