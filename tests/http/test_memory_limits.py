"""A node's memory stays within its limits, whatever callers send or fail to read."""

import contextlib
import json
import socket
import threading
import time

import numpy as np
import psutil
import pytest

from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import RawClient, create_body, create_parameters, read_metrics

MIB = 2**20


def get_resident_bytes(cluster):
    return psutil.Process(cluster.get_node_pid(0)).memory_info().rss


@pytest.mark.parametrize(("value", "status"), [(1.0, 503), (np.nan, 400)])
def test_refused_uploads_do_not_keep_their_bodies(value, status):
    settings = {"max_fragment_bytes": 12 * MIB, "client_rate_per_s": 1000}
    with LocalCluster(1, node_settings=settings) as cluster:
        cluster.create_federation("chain", create_parameters(size=2 * MIB))
        client, body = RawClient.enroll(cluster, "chain"), create_body(value, 2 * MIB)
        assert client.send("PUT", "/uploads/1", create_body(2.0, 2 * MIB)).status == 200
        initial_bytes = get_resident_bytes(cluster)
        for index in range(80):
            assert client.send("PUT", "/uploads/2" + "?return=model" * (index % 2), body).status == status
            assert get_resident_bytes(cluster) - initial_bytes < 25 * len(body)


def start_unread_request(client, path, stack):
    """Return the status of a response of which the rest is never read."""
    connection = stack.enter_context(client.connect(receive_buffer_bytes=4096))
    connection.sendall(client.create_head("GET", path, {}))
    return int(connection.recv(12)[-3:])


def test_long_safetensors_header_is_refused_before_it_is_parsed():
    with LocalCluster(1) as cluster:
        cluster.create_federation("chain", create_parameters(size=2 * MIB))
        header = b'{"w":{"dtype":"F32","shape":[%b0],"data_offsets":[0,0]}}' % (b"0," * (3 * MIB))
        body = len(header).to_bytes(8, "little") + header
        for response in (
            RawClient.enroll(cluster, "chain").send("PUT", "/uploads/1", body),
            RawClient(cluster, cluster.admin_token).send("PUT", "/v1/federations/other", body),
        ):
            response.assert_error(400, "invalid_upload", f"header has {len(header)} bytes")


def test_memory_of_long_heads_is_returned():
    with LocalCluster(1) as cluster:
        initial_bytes = get_resident_bytes(cluster)
        with contextlib.ExitStack() as stack:
            for _ in range(800):
                stack.enter_context(RawClient(cluster).connect()).sendall(b"GET /".ljust(65_000, b"a"))
            wait_until(lambda: get_resident_bytes(cluster) > initial_bytes + 40 * MIB, "the heads are read")
        wait_until(lambda: get_resident_bytes(cluster) < initial_bytes + 25 * MIB, "they are released", 15)


def test_unread_responses_give_way_to_another_client():
    with (
        LocalCluster(1, node_settings={"max_admitted_bytes": 36 * MIB}) as cluster,
        contextlib.ExitStack() as stack,
    ):
        cluster.create_federation("chain", create_parameters(size=2 * MIB))
        stalled, client = RawClient.enroll(cluster, "chain"), RawClient.enroll(cluster, "chain")
        body = create_body(1.0, 2 * MIB)
        for sequence in range(1, 5):
            connection = stack.enter_context(stalled.connect(receive_buffer_bytes=4096))
            path = f"/uploads/{sequence}?return=model"
            connection.sendall(stalled.create_head("PUT", path, {"Content-Length": len(body)}) + body)
            assert connection.recv(12) == b"HTTP/1.1 200"
        assert read_metrics(cluster)["fedkin_admitted_bytes"] == 4 * len(body)
        wait_until(lambda: client.send("PUT", "/uploads/1", body).status == 200, "an upload is admitted", 15)
        assert client.send("GET", "/model").status == 200


@pytest.mark.parametrize("route", ["parameters", "export"])
def test_large_admin_responses_are_admitted(route):
    with (
        LocalCluster(1, node_settings={"max_admitted_bytes": 36 * MIB}) as cluster,
        contextlib.ExitStack() as stack,
    ):
        cluster.create_federation("chain", create_parameters(size=2 * MIB))
        admin = RawClient(cluster, cluster.admin_token, "/v1/federations/chain/")
        assert [start_unread_request(admin, route, stack) for _ in range(4)] == [200, 200, 503, 503]


def test_upload_quota_survives_a_stop_and_a_kill():
    body = create_body(1.0, size=25_000)
    with LocalCluster(1, node_settings={"client_upload_bytes_per_day": 250_000}) as cluster:
        cluster.create_federation("chain", create_parameters(size=25_000))
        first, second = RawClient.enroll(cluster, "chain"), RawClient.enroll(cluster, "chain")
        assert [first.send("PUT", f"/uploads/{each}", body).status for each in (1, 2, 3, 4)] == [
            200,
            200,
            200,
            429,
        ]
        cluster.stop_node(0)
        cluster.start_node(0)
        assert first.send("PUT", "/uploads/4", body).status == 429
        assert [second.send("PUT", f"/uploads/{each}", body).status for each in (1, 2, 3)] == [200] * 3
        path = cluster.get_data_directory(0) / "upload-quota.json"
        wait_until(lambda: len(json.loads(path.read_text())["used_bytes"]) == 2, "both are saved", 30)
        assert second.client_id not in path.read_text()
        cluster.kill_node(0)
        cluster.start_node(0)
        assert first.send("PUT", "/uploads/4", body).status == 429


def test_response_that_is_being_read_slowly_is_not_aborted_for_another_read():
    with LocalCluster(1, node_settings={"max_admitted_bytes": 2 * MIB}) as cluster:
        cluster.create_federation("chain", create_parameters())
        reader, other = RawClient.enroll(cluster, "chain"), RawClient.enroll(cluster, "chain")
        size_bytes, member = len(other.send("GET", "/model").body), cluster.configs[0].member
        with socket.socket() as connection:
            # With loopback's large segments, the kernel's buffers would take the whole response.
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
            connection.connect((member.host, member.http_port))
            connection.sendall(reader.create_head("GET", "/model", {"Connection": "close"}))
            received, statuses = b"", []

            def read_other_models():
                for _ in range(10):
                    time.sleep(1)
                    statuses.append(other.send("GET", "/model").status)

            (thread := threading.Thread(target=read_other_models)).start()
            while chunk := connection.recv(4096):
                received += chunk
                time.sleep(0.15 * thread.is_alive())
            thread.join()
        assert (len(received.partition(b"\r\n\r\n")[2]), statuses[0]) == (size_bytes, 503)


def test_raised_quota_takes_effect_after_a_restart(tmp_path):
    body = create_body()
    with LocalCluster(1, directory=tmp_path, node_settings={"client_upload_bytes_per_day": 1000}) as cluster:
        cluster.create_federation("chain", create_parameters())
        client = RawClient.enroll(cluster, "chain")
        assert [client.send("PUT", f"/uploads/{each}", body).status for each in (1, 2)] == [200, 429]
    with LocalCluster(1, directory=tmp_path, node_settings={"client_upload_bytes_per_day": 2**30}):
        assert client.send("PUT", "/uploads/2", body).status == 200


def test_lowered_quota_does_not_count_what_the_earlier_one_allowed(tmp_path):
    body = create_body()
    with LocalCluster(1, directory=tmp_path, node_settings={"client_upload_bytes_per_day": 10**7}) as cluster:
        cluster.create_federation("chain", create_parameters())
        client = RawClient.enroll(cluster, "chain")
        assert [client.send("PUT", f"/uploads/{each}", body).status for each in range(1, 9)] == [200] * 8
    with LocalCluster(1, directory=tmp_path, node_settings={"client_upload_bytes_per_day": 10**6}):
        assert client.send("PUT", "/uploads/9", body).status == 200
