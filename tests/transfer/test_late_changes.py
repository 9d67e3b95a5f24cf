"""A request or command that is delayed changes no state that its sender never saw."""

import itertools
import json
import sys
from contextlib import suppress
from dataclasses import replace
from functools import partial

import pytest

from fedkin.client import transfer
from fedkin.ledger import records
from fedkin.ledger.outcomes import Verdict
from fedkin.protocol.errors import ConflictError
from fedkin.protocol.messages import FederationSettings
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import RawClient, read_response
from tests.ledger.records import LedgerDriver
from tests.transfer.backups import create_history, sync_client
from tests.transfer.commands import (
    copy_data_directory,
    get_client_states,
    get_status,
    resume_federation,
    run_command,
    suspend_federation,
)
from tests.transfer.interruptions import InterruptingAdmin, Interruption, StallingAdmin, move_until

CHANGES = {
    "erase": (b"DELETE", lambda admin, name: admin.erase_client(name, "a", confirm="a")),
    "revoke": (b"DELETE", lambda admin, name: admin.revoke_client(name, "a")),
    "rotate": (b"/credentials", lambda admin, name: admin.rotate_client(name, "a")),
    "configure": (b"PATCH", lambda admin, name: admin.update_settings(name, {"upload_retention_s": 60})),
    "delete": (b"DELETE", lambda admin, name: admin.delete_federation(name, confirm=name)),
}


def raise_interruption():
    raise Interruption


def read_state(cluster, name):
    return get_client_states(cluster, name), cluster.admin.get_federation(name).settings


@pytest.mark.parametrize(
    ("change", "is_restored"),
    [
        (change, is_restored)
        for change in CHANGES
        for is_restored in (True, False)
        if is_restored or change != "delete"
    ],
)
def test_repeated_attempt_succeeds_at_once_and_changes_nothing_later(
    change, is_restored, first, name, tmp_path
):
    create_history(first, name)
    run_command(first, "federation", "backup", name, tmp_path / "backup")
    trigger, make_change = CHANGES[change]
    with StallingAdmin(first, trigger) as admin:
        make_change(admin, name)
        admin.repeat_request()
        if is_restored:
            run_command(first, "federation", "restore", tmp_path / "backup", "--replace")
            resume_federation(first, name, "--undelete")
        first.admin.rotate_client(name, "a")
        first.admin.update_settings(name, {"upload_retention_s": 86_400})
        expected = read_state(first, name)
        with pytest.raises(ConflictError, match="meanwhile"):
            admin.repeat_request()
    assert read_state(first, name) == expected


def test_revocation_of_a_revoked_client_excludes_a_delayed_readmission(first, name):
    create_history(first, name, "a")
    first.admin.revoke_client(name, "a")
    with (
        StallingAdmin(first, b"/credentials", lambda: first.admin.revoke_client(name, "a")) as admin,
        pytest.raises(ConflictError, match="meanwhile"),
    ):
        admin.rotate_client(name, "a")
    assert get_client_states(first, name) == {"a": (None, True)}


@pytest.mark.parametrize("tls", [False, True])
def test_request_without_a_precondition_is_dropped_once_its_sender_has_left(tls):
    rotation = json.dumps({"token_hashes": {"a": "0" * 64}, "replace": True}).encode()
    requests = [
        ("POST", "/credentials", rotation),
        ("PATCH", "/settings", b'{"upload_retention_s": 60}'),
        ("DELETE", "/clients/b/credential", b""),
        ("DELETE", "/clients/c/data?confirm=c", b""),
        ("DELETE", "?confirm=chain", b""),
    ]
    with LocalCluster(1, tls=tls) as cluster:
        create_history(cluster, "chain")
        expected = read_state(cluster, "chain")
        client = RawClient(cluster, cluster.admin_token, "/v1/federations/chain")
        connections = [client.connect() for _ in requests]
        for connection in connections:  # After a response the node has finished the handshake.
            connection.sendall(client.create_head("GET", "", {}))
            assert read_response(connection).status == 200
        cluster.pause_node(0)
        for connection, (method, path, body) in zip(connections, requests, strict=True):
            with connection:
                connection.sendall(client.create_head(method, path, {"Content-Length": len(body)}) + body)
        cluster.resume_node(0)

        def count_answers():
            text = RawClient(cluster, cluster.admin_token).send("GET", "/metrics").body.decode()
            operations = (
                "set_credentials",
                "update_settings",
                "revoke_client",
                "erase_client",
                "delete_federation",
            )
            lines = [
                line
                for line in text.splitlines()
                if "_total{" in line and any(f'"{each}"' in line for each in operations)
            ]
            return sum(float(line.split()[-1]) for line in lines)

        wait_until(
            lambda: count_answers() >= len(requests) + 3, "the three enrollments and all requests have ended"
        )
        assert [each.name for each in cluster.admin.list_federations()] == ["chain"]
        assert read_state(cluster, "chain") == expected


def test_cancelled_move_does_not_activate_a_later_import(first, second, name):
    create_history(first, name)

    def start_another_move():
        run_command(first, "federation", "move", name, "--to", second.admin_path, "--cancel")
        move_until(first, second, None, b"import/rows", name)

    with StallingAdmin(second, b'"active"', start_another_move) as destination, suppress(ConflictError):
        transfer.move_federation(first.admin, destination, name, second.endpoints, None)
    assert [each.admin.get_phase(name).phase for each in (first, second)] == ["active", "importing"]
    run_command(first, "federation", "move", name, "--to", second.admin_path)


@pytest.mark.parametrize("step", [b"import/uploads", b"import/rows", b'"suspended"'])
def test_replaced_restore_does_not_write_into_the_later_import(step, first, second, name, tmp_path):
    client = create_history(first, name, "a")["a"]
    run_command(first, "federation", "backup", name, tmp_path / "old")
    sync_client(client, 10)
    run_command(first, "federation", "backup", name, tmp_path / "new")

    def start_later_restore():
        with StallingAdmin(second, step, raise_interruption) as later, pytest.raises(Interruption):
            transfer.restore_federation(later, tmp_path / "new", replaces=True)

    with (
        StallingAdmin(second, step, start_later_restore) as admin,
        pytest.raises(ConflictError, match="meanwhile"),
    ):
        transfer.restore_federation(admin, tmp_path / "old")
    transfer.restore_federation(second.admin, tmp_path / "new", replaces=True)
    assert [each.sequence for each in second.admin.list_clients(name)] == [3]


def test_restore_of_the_same_file_replaces_a_federation_that_has_served(first, name, tmp_path):
    client, path = create_history(first, name, "a")["a"], tmp_path / "backup"
    run_command(first, "federation", "backup", name, path)
    run_command(first, "federation", "restore", path, "--replace")
    resume_federation(first, name)
    sync_client(client, 10)
    assert "already exists" in run_command(first, "federation", "restore", path, exit_code=1)
    suspend_federation(first, name)
    run_command(first, "federation", "restore", path, "--replace")
    assert [each.sequence for each in first.admin.list_clients(name)] == [2]
    resume_federation(first, name)


@pytest.mark.parametrize("is_confirmed", [True, False])
def test_import_in_copied_directories_serves_only_after_a_resume(is_confirmed, first, name, tmp_path):
    client = create_history(first, name, "ab")["a"]
    with LocalCluster(1) as destination:
        arguments = ("federation", "move", name, "--to", destination.admin_path)
        move_until(first, destination, None, b"import/rows", name)
        copy_data_directory(destination, destination.get_data_directory(0), tmp_path / "copy")
        move_until(first, destination, None, b'"active"', name)
        if is_confirmed:
            run_command(first, *arguments)
        version = sync_client(client, 10).version
        destination.admin.revoke_client(name, "b")
        copy_data_directory(destination, tmp_path / "copy", destination.get_data_directory(0))

        assert "'fedkin federation suspend'" in run_command(first, *arguments, exit_code=1)
        suspend_federation(destination, name)
        assert "revoked: b" in resume_federation(destination, name)
        assert destination.admin.get_client_status(name, "a").version > version
        run_command(first, *arguments)


@pytest.mark.parametrize("event", ["suspension", "deletion"])
def test_cancel_removes_the_import_of_an_earlier_history(event, first, second, name):
    create_history(first, name)
    move_until(first, second, None, b"import/rows", name)
    if event == "deletion":
        first.admin.delete_federation(name, confirm=name)
    else:
        suspend_federation(first, name)
        resume_federation(first, name)
    run_command(first, "federation", "move", name, "--to", second.admin_path, "--cancel")
    assert second.admin.find_phase(name) is None
    get_status(second)


def test_source_of_an_unconfirmed_move_gets_the_changes_of_its_destination(archive, first, name):
    create_history(first, name)
    with LocalCluster(1, archive=archive) as destination:
        move_until(first, destination, None, b'"active"', name)
        destination.admin.revoke_client(name, "a")
        suspend_federation(first, name)
        assert "still serves it" in resume_federation(first, name, exit_code=1)
        destination.kill_node(0)
        assert "revoked: a" in resume_federation(first, name)


def test_destination_of_a_cancelled_move_refuses_valid_tokens_retryably(first, second, name):
    create_history(first, name, "a")
    client = replace(RawClient.enroll(first, name, "a"), cluster=second)
    move_until(first, second, b'"moved"', None, name)
    run_command(first, "federation", "move", name, "--to", second.admin_path, "--cancel")
    client.send("GET", "/model").assert_error(503, "upload_refused", "cancelled")


def test_repeated_deletion_does_not_delete_a_later_restore(first, name, tmp_path):
    create_history(first, name, "a")
    run_command(first, "federation", "backup", name, tmp_path / "backup")
    first.admin.delete_federation(name, confirm=name)
    restore = partial(run_command, first, "federation", "restore", tmp_path / "backup")
    with StallingAdmin(first, b"DELETE", restore) as admin, pytest.raises(ConflictError, match="meanwhile"):
        admin.delete_federation(name, confirm=name)
    resume_federation(first, name, "--undelete")


def test_backup_does_not_mix_two_histories(first, name, tmp_path):
    create_history(first, name, "a")
    run_command(first, "federation", "backup", name, tmp_path / "backup")
    restore = partial(run_command, first, "federation", "restore", tmp_path / "backup", "--replace")
    with (
        StallingAdmin(first, b"export/pages", restore) as admin,
        pytest.raises(ConflictError, match="during its backup"),
    ):
        transfer.back_up_federation(admin, name, tmp_path / "mixed")
    resume_federation(first, name)


def test_erasure_that_fails_after_its_revocation_has_an_unknown_outcome():
    script = """
from fedkin.cli import main
from fedkin.ledger.replica import Replica
from fedkin.protocol.errors import UnavailableError
async def fail(replica):
    raise UnavailableError("no quorum")
Replica.sync_history = fail
main()
"""
    with LocalCluster(1, node_command=[sys.executable, "-c", script]) as cluster:
        create_history(cluster, "chain", "a")
        response = RawClient(cluster, cluster.admin_token).send(
            "DELETE", "/v1/federations/chain/clients/a/data?confirm=a"
        )
        assert (response.status, get_client_states(cluster, "chain")) == (504, {"a": (None, True)})


@pytest.mark.parametrize("history_offset", [0, 1])
def test_state_machine_applies_a_record_only_in_its_history(history_offset):
    """A node can be paused between its check and its append."""
    driver = LedgerDriver(1)
    position, start_ms = driver.machine.state.federations["f"].lifecycle.history_key
    history = position, start_ms + history_offset
    late_records = [
        records.SettingsRecord("f", 1, FederationSettings(), history),
        records.CredentialRecord("f", [records.CredentialChange("a", 1, None)], history=history),
        records.ErasureRecord("f", "a", 2, [], 1, history=history),
        records.PhaseRecord("f", 0, "paused", None, 0, history=history),
        records.DeletionRecord("f", position, history=history),
    ]
    expected = Verdict.PREDECESSOR_CHANGED if history_offset else Verdict.APPLIED
    assert [driver.apply(record).verdict for record in late_records] == [expected] * len(late_records)


@pytest.mark.parametrize("change", ["revoke", "rotate", "erase", "partition"])
def test_change_during_the_import_of_a_replacement_waits_for_its_clients(change, first, name, tmp_path):
    create_history(first, name)
    transfer.back_up_federation(first.admin, name, tmp_path / "backup")
    with InterruptingAdmin(first, b"/import?") as admin, pytest.raises(Interruption):
        transfer.restore_federation(admin, tmp_path / "backup", replaces=True)

    def finish_import_after_two_requests():
        yield False
        transfer.restore_federation(first.admin, tmp_path / "backup")
        yield from itertools.repeat(False)

    with InterruptingAdmin(first, finish_import_after_two_requests()) as admin:
        {
            "revoke": lambda: admin.revoke_client(name, "a"),
            "rotate": lambda: admin.rotate_client(name, "a"),
            "erase": lambda: admin.erase_client(name, "a", confirm="a"),
            "partition": lambda: admin.set_partition(name, ["a"], "canary"),
        }[change]()
    client = first.admin.find_client(name, "a")
    assert client.partition == "canary" if change == "partition" else client.is_overriding
