"""A response that precedes its request's body reaches a client that writes everything before it reads."""

import time

import pytest

from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import RawClient, create_body, create_parameters, read_metrics, read_response

CLIENT_TIMEOUT_S = 5
PARAMETER_COUNT = 8_000_000  # More than the kernel buffers for a socket, in both directions.
BODY = create_body(1, PARAMETER_COUNT)


@pytest.fixture(scope="module", params=[False, True], ids=["plain", "tls"])
def saved_upload(request):
    """The client, and the headers of a retry of its saved upload."""
    with LocalCluster(1, tls=request.param, node_settings={"client_timeout_s": CLIENT_TIMEOUT_S}) as cluster:
        cluster.create_federation("large", create_parameters(size=PARAMETER_COUNT))
        client = RawClient.enroll(cluster, "large")
        wait_until(lambda: client.send("PUT", "/uploads/1?return=model", BODY).status == 200, "it syncs")
        digest = wait_until(lambda: client.send("PUT", "/uploads/1", BODY).json.get("digest"), "it repeats")
        yield client, {"Fedkin-Digest": digest, "Content-Length": len(BODY)}


def send_in_parts(client, path, headers, duration_s):
    part_bytes = len(BODY) // 20 + 1
    with client.connect() as connection:
        connection.sendall(client.create_head("PUT", path, headers))
        for start in range(0, len(BODY), part_bytes):
            time.sleep(duration_s / 20)
            connection.sendall(BODY[start : start + part_bytes])
        return read_response(connection)


@pytest.mark.parametrize("duration_s", [0, 1.6 * CLIENT_TIMEOUT_S], ids=["fast", "slow"])
def test_retry_with_a_digest_gets_its_model_if_the_client_writes_before_it_reads(saved_upload, duration_s):
    client, headers = saved_upload
    response = send_in_parts(client, "/uploads/1?return=model", headers, duration_s)
    assert response.status == 200 and len(response.body) > 4 * PARAMETER_COUNT


def test_refusal_reaches_a_client_whose_body_takes_longer_than_the_timeout(saved_upload):
    client, headers = saved_upload
    stranger = RawClient(client.cluster, "wrong", client.prefix)
    response = send_in_parts(stranger, "/uploads/2", headers, 1.6 * CLIENT_TIMEOUT_S)
    response.assert_error(401, "authentication_failed")


def test_trickle_of_discarded_bytes_does_not_keep_an_unread_response(saved_upload):
    client, headers = saved_upload
    with client.connect() as connection, pytest.raises(OSError):
        connection.sendall(client.create_head("PUT", "/uploads/1?return=model", headers))
        for _ in range(80 * CLIENT_TIMEOUT_S):
            connection.sendall(b"x")
            time.sleep(0.1)
    wait_until(lambda: read_metrics(client.cluster)["fedkin_admitted_bytes"] == 0, "it is released")
