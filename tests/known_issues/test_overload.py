"""Open bugs of overloaded nodes."""

import asyncio
import http.client
import ssl
from contextlib import closing, suppress

from fedkin.client.http.transport import Request
from fedkin.server.sync.coordinator import MAX_SEPARATE_BLENDS
from fedkin.server.timeouts import REFUSAL_TIMEOUT_S
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.client.scripted_server import CONTINUE, OK, create_response, send_request, serve_connections
from tests.http.raw_client import create_body
from tests.known_issues.marks import check_behavior, mark_known_issue
from tests.server.test_slow_blends import (
    NO_TIMEOUT_COMMAND,
    create_patched_command,
    enroll_client,
    start_hanging_blends,
)


@mark_known_issue("each hanging blend keeps a thread, and the threads are bounded")
def test_many_hanging_blends_block_no_model_of_another_federation():
    with LocalCluster(1, node_command=NO_TIMEOUT_COMMAND) as cluster:
        other = enroll_client(cluster, "other")
        with start_hanging_blends(cluster, 2 * MAX_SEPARATE_BLENDS + 1, 1):
            status = other.send("PUT", "/uploads/1?return=model", create_body(1, 10)).status
        check_behavior(status == 200, f"the sync of another federation has got {status}")


CROWD_STATEMENTS = """
import os, sys
from fedkin.server.http.handshakes import HandshakeControl
def update_untagged(self):
    if os.path.exists(sys.argv[-1] + ".crowd"):
        for thread in self._threads:
            thread.status["is_declining"], thread.status["exempted_until"] = True, float("inf")
        open(sys.argv[-1] + ".declining", "w").close()
HandshakeControl._update_untagged = update_untagged
"""


@mark_known_issue(
    "a health check has the same handshake as another HTTP client, and shares its port by default"
)
def test_health_check_succeeds_by_default_after_other_clients_have_used_the_exempt_handshakes():
    with LocalCluster(1, tls=True, node_command=create_patched_command(CROWD_STATEMENTS)) as cluster:
        config, node_directory, status = cluster.configs[0], cluster.directory / "node-0", None
        (node_directory / "node.toml.crowd").touch()
        wait_until((node_directory / "node.toml.declining").exists, "the node declines handshakes")
        port = config.monitoring_port or config.member.http_port
        context = ssl.create_default_context(cadata=cluster.ca_certificate)
        connection = http.client.HTTPSConnection(config.member.host, port, timeout=20, context=context)
        with closing(connection), suppress(ssl.SSLError, ConnectionError):
            connection.request("GET", "/servingz")
            status = connection.getresponse().status
        check_behavior(status == 200, "the handshake of a health check was declined")


@mark_known_issue("a frozen node looks like a slow link whose buffers hide the progress of the body")
async def test_upload_behind_one_load_balancer_leaves_a_node_that_freezes_after_its_body():
    body, upload_count, response = bytes(800_000), 0, None

    async def handle_connection(reader, writer):
        nonlocal upload_count
        while (head := await reader.readuntil(b"\r\n\r\n")).startswith(b"GET"):
            writer.write(create_response(200, headers="Fedkin-Node: http://127.0.0.1:1\r\n"))
        writer.write(CONTINUE * (b"100-continue" in head))
        await reader.readexactly(len(body))
        upload_count += 1
        writer.write(OK * (upload_count > 1))
        await reader.read()

    async with serve_connections(handle_connection) as url:
        with suppress(TimeoutError):
            call = send_request([url], Request("PUT", "/uploads/1", [body]))
            response = await asyncio.wait_for(call, 2 * REFUSAL_TIMEOUT_S)
    check_behavior(response is not None, "the client has not repeated the upload")
