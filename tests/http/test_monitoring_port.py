"""A health check has the same handshake as a client, so only a separate port can exempt it."""

import http.client
import socket
import ssl
from contextlib import ExitStack, closing, suppress

from fedkin.cluster.local.node_process import reserve_port
from fedkin.testing import LocalCluster
from tests.http.test_accept_queue import DECLINING_ALERT
from tests.http.test_overload import SHEDDING_STATEMENTS
from tests.server.test_slow_blends import create_patched_command, enroll_client


def test_health_check_is_not_declined_in_a_crowd_of_other_http_clients():
    outgoing = ssl.MemoryBIO()
    with suppress(ssl.SSLWantReadError):
        ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), outgoing, server_hostname="a").do_handshake()
    hello, command = outgoing.read(), create_patched_command(SHEDDING_STATEMENTS)
    with ExitStack() as stack:
        port = stack.enter_context(reserve_port()).getsockname()[1]
        cluster = LocalCluster(1, tls=True, node_command=command, node_settings={"monitoring_port": port})
        stack.enter_context(cluster)
        client, member = enroll_client(cluster), cluster.configs[0].member
        (cluster.directory / "node-0" / "node.toml.shed").touch()
        client.send("GET")
        connections = [
            stack.enter_context(socket.create_connection((member.host, target_port), 60))
            for target_port in [member.http_port] * 800 + [port] * 60
        ]
        cluster.pause_node(0)
        for connection in connections:
            connection.sendall(hello)
        cluster.resume_node(0)
        is_declined = [connection.recv(7) == DECLINING_ALERT for connection in connections]
        assert any(is_declined[:800])
        assert not any(is_declined[800:])

        context = ssl.create_default_context(cadata=cluster.ca_certificate)
        headers = {"authorization": f"Bearer {cluster.admin_token}"}
        for path, expected_status in [("/servingz", 200), ("/metrics", 200), ("/v1/cluster", 404)]:
            with closing(http.client.HTTPSConnection(member.host, port, context=context)) as connection:
                connection.request("GET", path, headers=headers)
                assert connection.getresponse().status == expected_status
