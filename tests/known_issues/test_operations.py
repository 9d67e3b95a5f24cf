"""Open bugs of monitoring."""

import socket
import ssl
from contextlib import ExitStack, suppress

import pytest

from fedkin.testing import LocalCluster
from tests.http.test_accept_queue import DECLINING_ALERT
from tests.http.test_overload import SHEDDING_STATEMENTS
from tests.server.test_slow_blends import create_patched_command, enroll_client


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="other clients' handshakes look like those of health checks"
)
def test_health_check_is_not_declined_in_a_crowd_of_other_http_clients():
    outgoing = ssl.MemoryBIO()
    with suppress(ssl.SSLWantReadError):
        ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), outgoing, server_hostname="a").do_handshake()
    hello, command = outgoing.read(), create_patched_command(SHEDDING_STATEMENTS)
    with LocalCluster(1, tls=True, node_command=command) as cluster, ExitStack() as stack:
        client, member = enroll_client(cluster), cluster.configs[0].member
        (cluster.directory / "node-0" / "node.toml.shed").touch()
        client.send("GET")
        address = member.host, member.http_port
        connections = [stack.enter_context(socket.create_connection(address, 60)) for _ in range(800)]
        cluster.pause_node(0)
        for connection in connections:  # Any of them can be the health check.
            connection.sendall(hello)
        cluster.resume_node(0)
        assert sum(connection.recv(7) == DECLINING_ALERT for connection in connections) == 0
