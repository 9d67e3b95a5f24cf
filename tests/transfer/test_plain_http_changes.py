"""Changes by callers that name no precondition."""

import json
import time
from contextlib import ExitStack

import pytest

from fedkin.client import transfer
from fedkin.client.admin import AdminClient
from fedkin.testing import LocalCluster
from tests.http.raw_client import RawClient, read_response
from tests.transfer.backups import create_history
from tests.transfer.commands import get_client_states, get_status, resume_federation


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


def test_restore_keeps_the_changes(first, second, name, tmp_path):
    create_history(first, name)
    transfer.back_up_federation(first.admin, name, tmp_path / "backup")
    enrollment = "POST", "/credentials", json.dumps({"token_hashes": {"d": "1" * 64}}).encode()
    for request in (*CHANGES.values(), enrollment):
        assert open_caller(first, name).send(*request).status < 300
    transfer.restore_federation(second.admin, tmp_path / "backup")
    first.admin.suspend_federation(name)
    second.admin.resume_federation(name, confirm=name, take_over=True)
    assert get_client_states(second, name) == get_client_states(first, name)
    first.admin.delete_federation(name, confirm=name)
    get_status(first)


def test_deletion_needs_undelete_after_a_restore(first, name, tmp_path):
    create_history(first, name)
    transfer.back_up_federation(first.admin, name, tmp_path / "backup")
    assert open_caller(first, name).send("DELETE", f"?confirm={name}").status == 204
    transfer.restore_federation(first.admin, tmp_path / "backup")
    assert "was deleted after its backup" in resume_federation(first, name, exit_code=1)
    resume_federation(first, name, "--undelete")
    get_status(first)


def test_deletion_of_a_restore_hides_no_earlier_deletion(first, name, tmp_path):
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


def test_revocation_in_a_suspended_federation_is_archived(first, name, tmp_path):
    create_history(first, name)
    transfer.back_up_federation(first.admin, name, tmp_path / "backup")
    first.admin.suspend_federation(name)
    assert open_caller(first, name).send(*CHANGES["revoke"]).status == 204
    transfer.restore_federation(first.admin, tmp_path / "backup", replaces=True)
    assert open_caller(first, name).send(*CHANGES["rotate"]).status == 202  # This copy owns no chain yet.
    assert "revoked: b" in resume_federation(first, name)
    transfer.restore_federation(first.admin, tmp_path / "backup", replaces=True)
    assert "enrolled or rotated: a" in resume_federation(first, name)


def test_repeated_enrollment_archives_only_the_new_clients(archive, first, name):
    create_history(first, name)
    token_hashes = {}
    for index in range(3):
        token_hashes[f"{name}-store-{index}"] = str(index) * 64
        body = json.dumps({"token_hashes": token_hashes}).encode()
        assert open_caller(first, name).send("POST", "/credentials", body).status == 204

    def read_records():
        return "".join(
            path.read_text() for path in sorted(archive.glob(f"federations/{name}/*/control/[0-9]*"))
        )

    text = read_records()
    assert [text.count(client_id) for client_id in token_hashes] == [1, 1, 1]
    assert open_caller(first, name).send("POST", "/credentials", body).status == 204
    assert read_records() == text
