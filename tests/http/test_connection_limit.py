"""Connections without a token, against a node that may open few files."""

import contextlib
import errno
import os
import resource
import socket
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest

from fedkin.protocol.files import write_atomically
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import RawClient, create_body, create_parameters, read_metrics, read_response

OPEN_FILE_LIMIT = 256
CONNECTION_COUNT = 3 * OPEN_FILE_LIMIT
BODY = create_body(1.0)


def test_opening_a_file_waits_for_a_free_descriptor(monkeypatch, tmp_path):
    real_open, errors = os.open, [OSError(errno.EMFILE, "Too many open files")] * 3

    def open_after_errors(*arguments):
        if errors:
            raise errors.pop()
        return real_open(*arguments)

    monkeypatch.setattr(os, "open", open_after_errors)
    write_atomically(tmp_path / "file", b"content")
    assert ((tmp_path / "file").read_bytes(), errors) == (b"content", [])


@pytest.mark.parametrize("tls", [False, True])
def test_connections_beyond_the_open_file_limit_starve_neither_the_node_nor_its_clients(tls):
    command = ["prlimit", f"--nofile={OPEN_FILE_LIMIT}", sys.executable, "-m", "fedkin"]
    settings = {"client_timeout_s": 3600}
    with (
        LocalCluster(1, tls=tls, node_command=command, node_settings=settings) as node,
        contextlib.ExitStack() as stack,
    ):
        node.create_federation("chain", create_parameters())
        slow_client, client = RawClient.enroll(node, "chain"), RawClient.enroll(node, "chain")
        slow_upload = stack.enter_context(slow_client.start_upload(1, len(BODY)))
        member = node.configs[0].member
        for index in range(CONNECTION_COUNT):
            if index % 3:
                idle = stack.enter_context(socket.create_connection((member.host, member.http_port)))
                idle.sendall(b"\x16" if tls else b"G")
            else:
                stack.enter_context(client.connect()).sendall(b"GET /healthz HTTP/1.1\r\nHost: a\r\n\r\n")
        process = psutil.Process(node.get_node_pid(0))
        wait_until(lambda: process.num_fds() < 0.8 * OPEN_FILE_LIMIT, "the node has spare descriptors", 10)
        assert client.send("PUT", "/uploads/1?return=model", BODY).status == 200
        slow_upload.sendall(BODY)
        assert read_response(slow_upload).status == 200
        assert node.is_node_running(0)


def test_burst_that_takes_the_last_descriptor_neither_stops_nor_blocks_the_node():
    command = ["prlimit", f"--nofile={OPEN_FILE_LIMIT}", sys.executable, "-m", "fedkin"]
    settings = {"client_timeout_s": 3600}
    with (
        LocalCluster(1, tls=True, node_command=command, node_settings=settings) as node,
        contextlib.ExitStack() as stack,
    ):
        node.create_federation("chain", create_parameters())
        client = node.create_client("chain", "store", keep_alive=False)
        member = node.configs[0].member
        for sequence in (1, 2, 3):
            node.pause_node(0)  # All the connections are then accepted at once.
            for _ in range(OPEN_FILE_LIMIT + 40):
                stack.enter_context(socket.create_connection((member.host, member.http_port))).send(b"\x16")
            node.resume_node(0)
            assert RawClient(node).send("GET", "/healthz").status == 200
            assert client.sync(create_parameters(sequence)).version == sequence


def test_connection_waits_for_a_descriptor_and_the_node_does_not_spin():
    with LocalCluster(1) as node:
        process = psutil.Process(node.get_node_pid(0))
        limits = process.rlimit(resource.RLIMIT_NOFILE)
        process.rlimit(resource.RLIMIT_NOFILE, (0, limits[1]))
        with RawClient(node).connect() as connection:
            connection.sendall(b"GET /healthz HTTP/1.1\r\n\r\n")
            start_cpu_s = process.cpu_times().system
            time.sleep(1)
            assert process.cpu_times().system - start_cpu_s < 0.4
            process.rlimit(resource.RLIMIT_NOFILE, limits)
            assert read_response(connection).status == 200


@pytest.mark.parametrize("path", ["/metrics", "/healthz", "/v1/federations/chain/clients/store/model"])
def test_connections_that_pipeline_requests_without_a_valid_token_are_displaced(path):
    command = ["prlimit", f"--nofile={OPEN_FILE_LIMIT}", sys.executable, "-m", "fedkin"]
    with LocalCluster(1, node_command=command) as node, contextlib.ExitStack() as stack:
        node.create_federation("chain", create_parameters())
        client, stranger = RawClient.enroll(node, "chain"), RawClient(node, "wrong")
        node.admin.close()
        head, stop_event = stranger.create_head("GET", path, {}), threading.Event()

        def pipeline_requests(connection):
            with contextlib.suppress(OSError):
                connection.sendall(4 * head)
                while not stop_event.is_set() and (data := connection.recv(2**20)):
                    connection.sendall(data.count(b"HTTP/1.1 ") * head)

        connections = [stack.enter_context(stranger.connect()) for _ in range(OPEN_FILE_LIMIT // 2)]
        for connection in connections:
            connection.sendall(head)
            read_response(connection)
        executor = stack.enter_context(ThreadPoolExecutor(len(connections)))
        stack.callback(stop_event.set)
        executor.map(pipeline_requests, connections)
        time.sleep(1)

        def is_upload_acknowledged():
            with contextlib.suppress(OSError):
                return client.send("PUT", "/uploads/1", BODY).status == 200

        wait_until(is_upload_acknowledged, "a client's connection displaces another", 20)


@pytest.mark.parametrize("role", ["client", "viewer"])
def test_responses_that_one_valid_token_does_not_read_lock_nobody_out(role):
    command = ["prlimit", f"--nofile={OPEN_FILE_LIMIT}", sys.executable, "-m", "fedkin"]
    settings = {"client_timeout_s": 600}
    with (
        LocalCluster(1, node_command=command, node_settings=settings) as node,
        contextlib.ExitStack() as stack,
    ):
        for name in ("tenant", "chain"):
            node.create_federation(name, create_parameters())
        node.create_credentials("tenant", [f"store-{index}" for index in range(2000)])
        client, sender = RawClient.enroll(node, "chain"), RawClient.enroll(node, "tenant")
        requests = 1000 * sender.create_head("GET", "", {})
        if role == "viewer":
            sender = RawClient(node, node.admin.create_token("helpdesk", "viewer", federation="tenant")[0])
            requests = 2 * sender.create_head("GET", "/v1/federations/tenant/clients", {})
        node.admin.close()
        process, member = psutil.Process(node.get_node_pid(0)), node.configs[0].member
        for index in range(OPEN_FILE_LIMIT // 2 + 16):
            connection = stack.enter_context(socket.socket())
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)  # It keeps the buffers small.
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            connection.settimeout(60)
            with contextlib.suppress(ConnectionError):
                connection.connect((member.host, member.http_port))
                connection.send(requests)
                connection.recv(1)
            if index % 8 == 7:
                wait_until(lambda: process.cpu_percent(0.1) < 20, "the send buffers are full")

        def is_upload_acknowledged():
            with contextlib.suppress(OSError):
                return client.send("PUT", "/uploads/1", BODY).status == 200

        wait_until(is_upload_acknowledged, "a client's connection displaces another", 20)
        assert RawClient(node, node.admin_token).send("GET", "/v1/tokens").status == 200


def test_unread_responses_to_a_viewer_stay_within_max_admitted_bytes():
    max_bytes, path = 8 * 2**20, "/v1/federations/tenant/clients"
    with (
        LocalCluster(1, node_settings={"max_admitted_bytes": max_bytes}) as node,
        contextlib.ExitStack() as stack,
    ):
        node.create_federation("tenant", create_parameters())
        node.create_credentials("tenant", [f"store-{index}" for index in range(2000)])
        viewer = RawClient(node, node.admin.create_token("helpdesk", "viewer", federation="tenant")[0])
        assert len(viewer.send("GET", path).body) > 2**17
        for _ in range(8):
            connection = stack.enter_context(viewer.connect(receive_buffer_bytes=4096))
            connection.sendall(32 * viewer.create_head("GET", path, {}))
        wait_until(lambda: 0 < read_metrics(node)["fedkin_admitted_bytes"] <= max_bytes, "they are reserved")
