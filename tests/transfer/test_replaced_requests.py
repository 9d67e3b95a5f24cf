"""Requests that a node has authenticated before a restore replaced their federation."""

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
