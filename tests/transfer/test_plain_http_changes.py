"""Changes by callers that name no precondition and write no change log."""

import json
import socket
import time
from contextlib import ExitStack

import pytest

from fedkin.client import transfer
from fedkin.client.admin import AdminClient
from fedkin.client.admin.change_log import read_change_log
from fedkin.protocol.transfer import ChangeLogInfo
from fedkin.testing import LocalCluster
from tests.http.raw_client import RawClient, read_response
from tests.transfer.backups import create_history
from tests.transfer.commands import get_client_states, get_status, resume_federation, run_command


def create_rotation(token_hash, **fields):
    return json.dumps({"token_hashes": {"a": token_hash}, "replace": True, **fields}).encode()


CHANGES = {
    "rotate": ("POST", "/credentials", create_rotation("0" * 64)),
    "revoke": ("DELETE", "/clients/b/credential", b""),
    "erase": ("DELETE", "/clients/c/data?confirm=c", b""),
}


def open_caller(cluster, name):
    return RawClient(cluster, cluster.admin_token, f"/v1/federations/{name}")


def test_paused_node_applies_no_request_of_an_open_connection_to_a_later_state():
    """The connections stay open, as those of a proxy do after its caller has given up."""
    requests = [
        *CHANGES.values(),
        ("PATCH", "/settings", b'{"upload_retention_s": 60}'),
        ("DELETE", "?confirm=chain", b""),
    ]
    with LocalCluster(3, node_settings={"max_stale_read_s": 0}) as cluster, ExitStack() as resources:
        create_history(cluster, "chain")
        caller = open_caller(cluster, "chain").select_node(2)
        admin = resources.enter_context(AdminClient(cluster.endpoints[:2], cluster.admin_token))
        cluster.pause_node(2)
        connections = [resources.enter_context(caller.connect()) for _ in requests]
        for connection, (method, path, body) in zip(connections, requests, strict=True):
            connection.sendall(caller.create_head(method, path, {"Content-Length": len(body)}) + body)
        time.sleep(0.5)  # The caller's timeout.
        admin.rotate_client("chain", "c")
        expected = admin.list_clients("chain"), admin.get_federation("chain")
        cluster.resume_node(2)
        assert [read_response(connection).status for connection in connections] == [503] * len(requests)
        assert (admin.list_clients("chain"), admin.get_federation("chain")) == expected


def test_paused_node_applies_a_request_if_nothing_has_changed(first, name):
    create_history(first, name)
    caller = open_caller(first, name)
    first.pause_node(0)
    with caller.connect() as connection:
        connection.sendall(caller.create_head("DELETE", "/clients/b/credential", {}))
        time.sleep(0.5)
        first.resume_node(0)
        assert read_response(connection).status == 204


def test_delayed_copy_of_an_erasure_spares_the_readmitted_client(first, name):
    create_history(first, name)
    caller = open_caller(first, name)
    assert [caller.send(*CHANGES["erase"]).status for _ in range(2)] == [200, 200]
    first.admin.rotate_client(name, "c")
    expected = get_client_states(first, name)
    caller.send(*CHANGES["erase"]).assert_error(409, "conflict", "pass history_id and generation")
    assert get_client_states(first, name) == expected
    first.admin.erase_client(name, "c", confirm="c")
    assert get_client_states(first, name)["c"] == (None, False)


@pytest.mark.parametrize("later_change", ["revoke_client", "rotate_client"])
def test_delayed_copy_of_a_rotation_revives_no_token(later_change, first, name):
    create_history(first, name)
    caller = open_caller(first, name)
    assert [caller.send(*CHANGES["rotate"]).status for _ in range(2)] == [204, 204]
    for _ in range(2):
        getattr(first.admin, later_change)(name, "a")
        caller.send(*CHANGES["rotate"]).assert_error(409, "conflict", "pass expected_generations")
    client = first.admin.find_client(name, "a")
    assert client.token_hash != "0" * 64
    body = create_rotation("0" * 64, expected_generations={"a": client.credential_generation})
    assert caller.send("POST", "/credentials", body).status == 204


def test_delayed_copy_of_a_deletion_spares_the_restored_federation(first, name, tmp_path):
    create_history(first, name)
    caller = open_caller(first, name)
    transfer.back_up_federation(first.admin, name, tmp_path / "backup")
    assert [caller.send("DELETE", f"?confirm={name}").status for _ in range(2)] == [204, 204]
    transfer.restore_federation(first.admin, tmp_path / "backup")
    caller.send("DELETE", f"?confirm={name}").assert_error(409, "conflict", "pass history_id")
    history_id = first.admin.get_phase(name).history_id
    assert caller.send("DELETE", f"?confirm={name}&history_id={history_id}").status == 204


def test_restore_keeps_the_changes_that_no_command_has_logged(first, second, name, tmp_path):
    create_history(first, name)
    transfer.back_up_federation(first.admin, name, tmp_path / "backup")
    enrollment = "POST", "/credentials", json.dumps({"token_hashes": {"d": "1" * 64}}).encode()
    for request in (*CHANGES.values(), enrollment):
        assert open_caller(first, name).send(*request).status < 300
    transfer.restore_federation(second.admin, tmp_path / "backup")
    second.admin.resume_federation(name, confirm=name)
    assert get_client_states(second, name) == get_client_states(first, name)
    get_status(first)


def test_node_appends_to_no_other_file_than_a_change_log(first, name, tmp_path):
    create_history(first, name)
    (target := tmp_path / "notes.txt").touch()
    (link := tmp_path / "link.changes.jsonl").symlink_to(target)
    for path in (target, link, tmp_path / "absent.changes.jsonl"):
        log = ChangeLogInfo(socket.gethostname(), str(path), "", time.time_ns() // 10**6)
        first.admin.register_change_log(name, log)
    assert open_caller(first, name).send(*CHANGES["revoke"]).status == 204
    assert (sorted(tmp_path.iterdir()), target.read_bytes()) == ([link, target], b"")


@pytest.mark.parametrize("evidence", ["backup", "status"])
@pytest.mark.parametrize("is_logged", [False, True])
def test_resume_asks_about_a_caller_without_a_log(
    is_logged, evidence, first, second, name, tmp_path, monkeypatch
):
    """The workstation is another machine, so no node reaches its log."""
    monkeypatch.setattr("socket.gethostname", lambda: "workstation")
    create_history(first, name)
    transfer.back_up_federation(first.admin, name, tmp_path / "backup")
    first.admin.revoke_client(name, "a")
    path = f"/clients/b/credential?is_logged={is_logged:d}"
    assert open_caller(first, name).send("DELETE", path).status == 204
    if evidence == "backup":
        transfer.back_up_federation(first.admin, name, tmp_path / "backup")
    else:
        get_status(first)
    run_command(second, "federation", "restore", tmp_path / "backup")
    if not is_logged:
        assert "caller without a change log" in resume_federation(second, name, exit_code=1)
    resume_federation(second, name, *["--trust-credentials"] * (not is_logged))
    assert get_client_states(second, name) == get_client_states(first, name)


def test_deletion_needs_undelete_after_a_restore(first, name, tmp_path):
    create_history(first, name)
    transfer.back_up_federation(first.admin, name, tmp_path / "backup")
    assert open_caller(first, name).send("DELETE", f"?confirm={name}").status == 204
    transfer.restore_federation(first.admin, tmp_path / "backup")
    assert "was deleted after its backup" in resume_federation(first, name, exit_code=1)
    resume_federation(first, name, "--undelete")
    get_status(first)


def test_repeated_deletion_is_logged_if_the_first_attempt_was_not(second, name, tmp_path):
    """The first attempt commits and appends nothing, as if its node had been killed in between."""
    with LocalCluster(1) as cluster:
        create_history(cluster, name)
        transfer.back_up_federation(cluster.admin, name, tmp_path / "backup")
        log_path = cluster.admin.change_log_path
        log_path.rename(tmp_path / "log")
        assert open_caller(cluster, name).send("DELETE", f"?confirm={name}").status == 204
        (tmp_path / "log").rename(log_path)
        cluster.stop_node(0)
        cluster.start_node(0)
        assert open_caller(cluster, name).send("DELETE", f"?confirm={name}").status == 204
        cluster.kill_node(0)
        transfer.restore_federation(second.admin, tmp_path / "backup")
        assert "was deleted after its backup" in resume_federation(second, name, exit_code=1)


def test_restore_needs_undelete_after_a_deletion_that_no_change_log_has_seen(
    first, name, tmp_path, monkeypatch
):
    monkeypatch.setattr("socket.gethostname", lambda: "workstation")  # No node reaches its log.
    create_history(first, name)
    transfer.back_up_federation(first.admin, name, tmp_path / "backup")
    for _ in range(2):  # The second deletion is that of a restore that never served.
        query = f"?confirm={name}&history_id={first.admin.get_phase(name).history_id}"
        assert open_caller(first, name).send("DELETE", query).status == 204
        transfer.restore_federation(first.admin, tmp_path / "backup")
        assert first.admin.find_missing_changes(name).is_deleted
    resume_federation(first, name, "--undelete")
    get_status(first)
    transfer.restore_federation(first.admin, tmp_path / "backup", replaces=True)
    resume_federation(first, name)


@pytest.mark.parametrize("clock_offset_s", [0, 3600])
def test_status_logs_a_deletion_that_no_node_could_log(
    clock_offset_s, first, second, name, tmp_path, monkeypatch
):
    """With an offset, the workstation's entries seem to follow the deletion."""
    read_clock = time.time
    monkeypatch.setattr("socket.gethostname", lambda: "workstation")
    monkeypatch.setattr("time.time", lambda: read_clock() + clock_offset_s)
    create_history(first, name)
    transfer.back_up_federation(first.admin, name, tmp_path / "backup")
    assert open_caller(first, name).send("DELETE", f"?confirm={name}").status == 204
    for _ in range(2):
        get_status(first)
        entries = read_change_log(first.admin.change_log_path, name, None).entries
        assert [entry.event for entry in entries].count("delete") == 1
    transfer.restore_federation(second.admin, tmp_path / "backup")
    assert "was deleted after its backup" in resume_federation(second, name, exit_code=1)


@pytest.mark.parametrize("transition", ["move", "restore"])
def test_caller_without_a_log_stays_listed_in_another_cluster(
    transition, first, second, name, tmp_path, monkeypatch
):
    monkeypatch.setattr("socket.gethostname", lambda: "workstation")
    create_history(first, name)
    assert open_caller(first, name).send("DELETE", "/clients/a/credential").status == 204
    if transition == "move":
        transfer.move_federation(first.admin, second.admin, name, second.endpoints, None)
    else:
        transfer.back_up_federation(first.admin, name, tmp_path / "old")
        transfer.restore_federation(second.admin, tmp_path / "old")
        resume_federation(second, name, "--trust-credentials")
    transfer.back_up_federation(second.admin, name, tmp_path / "backup")
    assert open_caller(second, name).send("DELETE", "/clients/b/credential").status == 204
    with LocalCluster(1) as cluster:
        transfer.restore_federation(cluster.admin, tmp_path / "backup")
        assert "caller without a change log" in resume_federation(cluster, name, exit_code=1)


@pytest.mark.parametrize("observer", ["status", "restore"])
def test_revocation_in_a_suspended_federation_reaches_the_log(observer, first, second, name, tmp_path):
    create_history(first, name)
    transfer.back_up_federation(first.admin, name, tmp_path / "backup")
    transfer.back_up_federation(first.admin, name, tmp_path / "later")
    transfer.restore_federation(second.admin, tmp_path / "backup")
    caller = open_caller(second, name)
    assert caller.send(*CHANGES["revoke"]).status == 204
    if observer == "status":
        get_status(second)
        assert caller.send("DELETE", f"?confirm={name}").status == 204
    transfer.restore_federation(second.admin, tmp_path / "later", replaces=True)
    try:
        assert "has changes of b" in resume_federation(second, name, exit_code=1)
    finally:
        second.admin.delete_federation(name, confirm=name)


def test_repeated_enrollment_logs_only_the_new_clients(first, name):
    create_history(first, name)
    token_hashes = {}
    for index in range(3):
        token_hashes[f"{name}-store-{index}"] = str(index) * 64
        body = json.dumps({"token_hashes": token_hashes}).encode()
        assert open_caller(first, name).send("POST", "/credentials", body).status == 204
    text = first.admin.change_log_path.read_text()
    assert [text.count(client_id) for client_id in token_hashes] == [1, 1, 1]
    assert open_caller(first, name).send("POST", "/credentials", body).status == 204
    assert first.admin.change_log_path.read_text() == text
