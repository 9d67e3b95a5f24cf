"""Requests that need no body or no blend, and what is charged for them."""

import math
import random
import socket
import sys
import time

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedkin.server.http.steering import choose_redirect_target, decay_delays
from fedkin.server.timeouts import MAX_RETRY_QUEUE_DELAY_S
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import RawClient, create_body, create_parameters, read_metrics, read_response

BODY = create_body(1.0)
NODE_WITH_ENDLESS_READS = """
import asyncio
from fedkin.cli import main
from fedkin.server.kernels import compile_kernels
compile_kernels()
from fedkin.server.sync.coordinator import Coordinator
Coordinator.blend_model = lambda *arguments: asyncio.sleep(3600)
main()
"""


def test_model_is_not_sent_while_its_entity_tag_is_current(client):
    def read_model(etag, query=""):
        return client.select_node(1).send("GET", f"/model{query}", headers={"If-None-Match": etag})

    initial_etag = client.send("GET", "/model").headers["ETag"]
    assert read_model(initial_etag).status == 304
    etag = client.send("PUT", "/uploads/1?return=model", BODY).headers["ETag"]
    assert (read_model(initial_etag).status, read_model(initial_etag).headers["ETag"]) == (200, etag)
    response = read_model(etag, "?min_version=1")
    assert (response.status, response.body, response.headers["Fedkin-Stale"]) == (304, b"", "false")
    read_model(etag, "?min_version=2").assert_error(409, "conflict")
    client.send("PUT", "/uploads/2", create_body(2.0))
    assert read_model(etag).headers["Fedkin-Version"] == "2"


def test_retry_that_names_its_digest_is_answered_before_its_body(cluster, client):
    def send_head(path, digest):
        with client.connect() as connection:
            headers = {"Content-Length": len(BODY), "Expect": "100-continue", "Fedkin-Digest": digest}
            connection.sendall(client.create_head("PUT", path, headers))
            return read_response(connection)

    receipt = client.send("PUT", "/uploads/1", BODY).json
    assert send_head("/uploads/1", receipt["digest"]).json == receipt
    response = send_head("/uploads/1?return=model", receipt["digest"])
    assert (response.status, response.headers["Fedkin-Round-Id"]) == (200, str(receipt["round_id"]))
    assert "Server-Timing" in response.headers
    assert response.body == client.send("PUT", "/uploads/1?return=model", BODY).body
    response = client.send("PUT", "/uploads/1", create_body(2.0), {"Fedkin-Digest": "0" * 64})
    response.assert_error(409, "sequence_conflict")
    cluster.admin.revoke_client("chain", client.client_id)
    for path in ("/uploads/1", "/uploads/1?return=model"):
        send_head(path, receipt["digest"]).assert_error(401, "authentication_failed")


def test_retry_that_names_its_digest_does_not_join_a_long_queue_of_reads():
    with LocalCluster(1, node_command=[sys.executable, "-c", NODE_WITH_ENDLESS_READS]) as node:
        node.create_federation("chain", create_parameters())
        client = RawClient.enroll(node, "chain")
        receipt = client.send("PUT", "/uploads/1", BODY).json
        with client.connect() as connection:
            connection.sendall(client.create_head("GET", "/model", {}))
            wait_until(lambda: read_metrics(node)["fedkin_admitted_requests"] == 1, "the read is admitted")
            time.sleep(MAX_RETRY_QUEUE_DELAY_S)
            response = client.send(
                "PUT", "/uploads/1?return=model", BODY, {"Fedkin-Digest": receipt["digest"]}
            )
        node.kill_node(0)
    response.assert_error(504, "model_pending", "read its model")
    assert response.json["receipt"] == receipt


def test_daily_quota_counts_only_stored_uploads():
    with LocalCluster(1, node_settings={"client_upload_bytes_per_day": 5 * len(BODY) // 2}) as node:
        node.create_federation("chain", create_parameters())
        client = RawClient.enroll(node, "chain")
        for _ in range(4):
            client.send("PUT", "/uploads/1", create_body(float("nan"))).assert_error(400, "invalid_upload")
            with client.start_upload(1, len(BODY)) as connection:
                connection.shutdown(socket.SHUT_WR)
                connection.recv(4096)
        assert [client.send("PUT", f"/uploads/{n}", BODY).status for n in (1, 1, 1, 2, 1, 3)] == [200] * 6
        client.send("PUT", "/uploads/4", BODY).assert_error(429, "rate_limited", "bytes_per_day")
        assert client.send("PUT", "/uploads/2", BODY).status == 200


@settings(derandomize=True)
@given(st.lists(st.floats(0, 10), min_size=1, max_size=15), st.randoms(use_true_random=False))
def test_redirect_goes_only_to_a_much_shorter_queue(delays_s, generator):
    target = choose_redirect_target(dict(enumerate(delays_s)), 0, generator)
    assert target is None or 1.5 * delays_s[target] + 0.1 <= delays_s[0]


@pytest.mark.parametrize(
    ("own_delay_s", "expected_share"), [(0.2, 0), (0.25, 0), (0.3125, 0.5), (0.4, 1), (2.5, 1)]
)
def test_redirected_share_rises_with_the_excess_and_is_spread(own_delay_s, expected_share):
    delays_s, generator = {0: own_delay_s, 1: 0.1, 2: 0.1, 3: 0.1, 4: 3.0}, random.Random(0)
    targets = [choose_redirect_target(delays_s, 0, generator) for _ in range(3000)]
    assert [targets.count(index) / 1000 for index in (1, 2, 3)] == pytest.approx(
        [expected_share] * 3, abs=0.07
    )


def test_idle_node_gets_redirects_although_most_nodes_are_slow():
    delays_s, generator = {0: 2.0, 1: 0.3, 2: 2.0, 3: 2.0, 4: math.inf}, random.Random(0)
    assert {choose_redirect_target(delays_s, 0, generator) for _ in range(100)} == {None, 1}


def test_delay_for_steering_rises_at_once_and_falls_slowly():
    previous_s = {0: 0.1, 1: 2.0, 2: math.inf, 3: 1.0}
    delays_s = decay_delays(previous_s, current_s := {0: 3.0, 1: 0.0, 2: 0.2, 4: 0.5})
    assert delays_s == pytest.approx(current_s | {1: 1.9})
    for _ in range(200):
        delays_s = decay_delays(delays_s, current_s)
    assert delays_s == pytest.approx(current_s, abs=0.001)


def test_upload_is_applied_if_the_client_disconnects_before_the_node_reads_it():
    with LocalCluster(1, tls=True) as cluster:
        cluster.create_federation("f", create_parameters(size=2000))
        client, body = RawClient.enroll(cluster, "f"), create_body(1.0, size=2000)
        with client.connect() as connection:
            connection.sendall(client.create_head("GET", "", {}))
            assert read_response(connection).status == 200
            cluster.pause_node(0)
            head = client.create_head("PUT", "/uploads/1?return=model", {"Content-Length": len(body)})
            connection.sendall(head + body)
            connection.settimeout(0.05)
            with pytest.raises(TimeoutError):
                connection.unwrap()
        cluster.resume_node(0)
        wait_until(lambda: client.get_highest_sequence() == 1, "the upload is applied", 20)
