"""Every route of the table, with one token that occupies all connections and reads no response."""

import contextlib
import re
import socket
import time

import pytest

from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.access.test_roles import list_operations
from tests.http.raw_client import RawClient, create_body, create_parameters
from tests.server.test_slow_blends import create_patched_command

CONNECTION_COUNT = 16
PIPELINED_COUNT = 100
SHARD_COUNT = 3
# With the smallest send buffer, about 20 responses block a connection.
SMALL_LIMITS = f"""
import pathlib, socket, sys
from fedkin.server.http import listener
from fedkin.server.http.exchange import Request

def send_response(*arguments, original=Request.send_response):
    pathlib.Path(sys.argv[-1]).with_name("responded").touch()
    return original(*arguments)

def create_listener(*arguments, original=listener._create_listener):
    result = original(*arguments)
    result.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1)
    return result

listener.MAX_CONNECTION_COUNT, listener._create_listener = {CONNECTION_COUNT}, create_listener
Request.send_response = send_response
"""


def create_request(sender, method, template):
    """A change is invalid, so it has no effect."""
    values = {"federation": "tenant", "client_id": "absent" if method == "DELETE" else "store"}
    path = re.sub(r"\{(\w+)\}", lambda match: values.get(match[1], "1"), template)
    body = b"invalid" if method in ("PUT", "POST", "PATCH") else b""
    return sender.create_head(method, path, {"Content-Length": len(body)}) + body


@contextlib.contextmanager
def occupy_connections(cluster, request):
    member, marker_path = cluster.configs[0].member, cluster.directory / "node-0" / "responded"
    with contextlib.ExitStack() as stack:
        for _ in range(2):  # The second set replaces those of the first that could be displaced.
            for _ in range(CONNECTION_COUNT):
                connection = stack.enter_context(socket.socket())
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1)
                connection.settimeout(60)
                with contextlib.suppress(ConnectionError):
                    connection.connect((member.host, member.http_port))
                    connection.send(PIPELINED_COUNT * request)
            marker_path.touch()
            wait_until(lambda: time.time() > marker_path.stat().st_mtime + 0.15, "the send buffers are full")
        yield


def is_successful(sender, *request):
    with contextlib.suppress(OSError):
        return sender.send(*request).status == 200


@pytest.mark.parametrize(
    ("holder", "shard_index"), [("client", 0), *(("owner", index) for index in range(SHARD_COUNT))]
)
def test_no_route_lets_unread_responses_lock_out_a_client_or_the_administrator(holder, shard_index):
    settings = {"client_timeout_s": 3600, "client_rate_per_s": 10_000}
    with LocalCluster(
        1, node_command=create_patched_command(SMALL_LIMITS), node_settings=settings
    ) as cluster:
        cluster.create_federation("tenant", create_parameters(size=4))
        store, client = RawClient.enroll(cluster, "tenant", "store"), RawClient.enroll(cluster, "tenant")
        assert store.send("PUT", "/uploads/1?return=model", create_body(1, 4)).status == 200
        operations = [each[1:3] for each in list_operations(cluster)]
        if holder == "client":
            sender = RawClient(cluster, store.token)
            operations = [each for each in operations if "{client_id}" in each[1]]
        else:
            sender = RawClient(cluster, cluster.admin.create_token("lab", "owner", federation="tenant")[0])
            operations = operations[shard_index::SHARD_COUNT]
        cluster.admin.close()
        admin = RawClient(cluster, cluster.admin_token, "/v1/federations/tenant")
        assert len(operations) > 10
        for sequence, (method, template) in enumerate(operations, 1):
            with occupy_connections(cluster, create_request(sender, method, template)):
                for request in (
                    (client, "PUT", f"/uploads/{sequence}?return=model", create_body(1, 4)),
                    (client, "GET", "/model"),
                    (admin, "GET", "/clients/store"),
                    (admin, "PATCH", "/settings", b"{}"),
                ):
                    description = f"{request[1:3]} succeeds beside {method} {template}"
                    wait_until(lambda request=request: is_successful(*request), description, 30)
