"""Requests that overlap with a restore that replaces their federation."""

from fedkin.client.admin import AdminClient
from tests.http.raw_client import RawClient, create_body, create_parameters, read_response
from tests.transfer.commands import resume_federation, run_command


def test_valid_token_gets_a_retryable_error_after_a_replacement(first, name, tmp_path):
    path, body = tmp_path / "backup", create_body(1.0, size=4)
    first.create_federation(name, create_parameters(size=4))
    client = RawClient.enroll(first, name)
    run_command(first, "federation", "backup", name, path)
    with client.start_upload(1, len(body)) as connection:
        run_command(first, "federation", "restore", path, "--replace", input_text=f"{name}\n")
        resume_federation(first, name)
        connection.sendall(body)
        read_response(connection).assert_error(503, "upload_refused", "replaced during the request")
    client.send("GET", "/uploads/1").assert_error(404, "not_found")
    assert client.send("PUT", "/uploads/1", body).status == 200


def test_replacement_keeps_a_concurrent_revocation(first, name, tmp_path, monkeypatch):
    first.create_federation(name, create_parameters(size=4))
    client = RawClient.enroll(first, name)
    run_command(first, "federation", "backup", name, tmp_path / "backup")
    send_message = AdminClient.send_transfer_message

    def send_after_revocation(*arguments):
        assert RawClient(first, first.admin_token, client.prefix).send("DELETE", "/credential").status == 204
        monkeypatch.setattr(AdminClient, "send_transfer_message", send_message)
        return send_message(*arguments)

    monkeypatch.setattr(AdminClient, "send_transfer_message", send_after_revocation)
    arguments = "federation", "restore", tmp_path / "backup", "--replace"
    run_command(first, *arguments, input_text=f"{name}\n")
    resume_federation(first, name)
    client.send("GET").assert_error(401, "authentication_failed")


def test_valid_token_gets_a_retryable_error_after_a_move_and_the_deletion_of_the_source(first, second, name):
    body = create_body(1.0, size=4)
    first.create_federation(name, create_parameters(size=4))
    client = RawClient.enroll(first, name)
    with client.start_upload(1, len(body)) as connection:
        run_command(first, "federation", "move", name, "--to", second.admin_path)
        first.admin.delete_federation(name, confirm=name)
        connection.sendall(body)
        assert read_response(connection).status in (421, 503)
    assert client.send("PUT", "/uploads/1", body).status == 421
