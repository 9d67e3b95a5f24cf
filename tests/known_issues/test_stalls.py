"""A slow part or an overload still holds up requests that do not depend on it."""

import functools
import ssl
import time
from contextlib import suppress

import psutil
import pytest

from fedkin.attention.table import ProfileTable
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import RawClient, create_body, read_metrics
from tests.server.test_separate_failures import FAULTY_NODE_COMMAND, inject_fault
from tests.server.test_side_failures import sync_model
from tests.server.test_slow_blends import create_patched_command, enroll_client


def expect_failure(reason, error_type=AssertionError):
    return pytest.mark.xfail(strict=True, raises=error_type, reason=reason)


@expect_failure("a stand-in blends only what its catch-up has copied")
def test_models_do_not_wait_for_the_catch_up_of_a_stand_in():
    with LocalCluster(7, node_command=FAULTY_NODE_COMMAND) as cluster:
        clients = [enroll_client(cluster), *(RawClient.enroll(cluster, "f") for _ in range(3))]

        def sync_without_full_copies(client):
            """A late node would make the round send more parity, up to full copies."""
            trip_count = read_metrics(cluster)["fedkin_second_trips_total"]
            states = {node.state for node in cluster.admin.get_cluster_status().nodes}
            sync_model(client, client.get_highest_sequence() + 1)
            return states == {"ready"} and read_metrics(cluster)["fedkin_second_trips_total"] == trip_count

        with inject_fault(cluster, range(7), "block_catch_up"):
            for client in clients:
                wait_until(functools.partial(sync_without_full_copies, client), "a round needs one trip")
            for index in (1, 3, 5):
                cluster.kill_node(index)
            wait_until(lambda: client.send("GET").status == 200, "the other nodes have a quorum")
            for client in clients:
                assert client.send("GET", "/model").status == 200


@expect_failure("a node that answers before the body does not read it while it sends", OSError)
def test_retry_with_a_digest_gets_its_model_if_the_client_writes_before_it_reads():
    size = 8_000_000
    with LocalCluster(1, node_settings={"client_timeout_s": 5}) as cluster:
        client, body = enroll_client(cluster, size=size), create_body(1, size)
        path = "/uploads/1?return=model"

        def read_digest():
            with suppress(OSError):
                if client.send("PUT", path, body).status == 200:
                    return client.send("PUT", "/uploads/1", body).json.get("digest")

        assert (
            client.send("PUT", path, body, {"Fedkin-Digest": wait_until(read_digest, "it syncs")}).status
            == 200
        )


@expect_failure("the profile table is written up to the highest client index that has uploaded")
def test_first_upload_of_a_late_client_takes_little_memory():
    table, process = ProfileTable(), psutil.Process()
    size_bytes = process.memory_info().rss
    table._reserve_row(200_000)
    assert process.memory_info().rss - size_bytes < 100 * 2**20


@expect_failure("an overloaded node declines handshakes before it knows their paths", ssl.SSLError)
def test_health_check_succeeds_while_a_node_sheds_uploads():
    statements = """
import os, sys
from fedkin.server.http.admission import Admission
Admission._update_shedding = lambda self: self.set_shedding(os.path.exists(sys.argv[-1] + ".shed"))
"""
    with LocalCluster(1, tls=True, node_command=create_patched_command(statements)) as cluster:
        client = enroll_client(cluster)
        (cluster.directory / "node-0" / "node.toml.shed").touch()
        client.send("GET")
        assert RawClient(cluster).send("GET", "/healthz").status == 200


@expect_failure("a complete upload is refused for overload, although its client cannot read the refusal")
def test_complete_uploads_of_disconnected_clients_are_applied_under_overload():
    statements = "from fedkin.server.http import admission\nadmission.MAX_PROCESSING_COUNTS['upload'] = 1"
    with LocalCluster(1, node_command=create_patched_command(statements)) as cluster:
        clients = [enroll_client(cluster), *(RawClient.enroll(cluster, "f") for _ in range(4))]
        body, round_metric = create_body(1, 10), ("fedkin_round_phase_seconds_count", "prepare")
        with inject_fault(cluster, [0], "delay_frames"):
            for client in clients:
                with client.connect() as connection:
                    head = client.create_head("PUT", "/uploads/1", {"Content-Length": len(body)})
                    connection.sendall(head + body)
                # Uploads that arrive together are all admitted, so the others follow the first one's round.
                wait_until(lambda: read_metrics(cluster).get(round_metric), "the first upload is in a round")
        time.sleep(5)
        assert [client.get_highest_sequence() for client in clients] == [1] * len(clients)
