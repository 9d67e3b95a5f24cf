"""A node answers `/healthz` while it loads its files, and refuses everything else."""

import http.client
import json
import ssl

import pytest

from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import create_parameters
from tests.server.test_slow_blends import create_patched_command

BLOCK_LOADING = """
import os, time
from fedkin.ledger.database import Database

def load_state(database, original=Database.load_state):
    while os.path.exists({path!r}):
        time.sleep(0.01)
    return original(database)

Database.load_state = load_state
"""


def send_request(cluster, method, path, body=None, protocols=("http/1.1",)):
    """Return the status and the body, or None if the connection fails."""
    member = cluster.configs[0].member
    connection = http.client.HTTPConnection(member.host, member.http_port, timeout=30)
    if cluster.ca_certificate:
        context = ssl.create_default_context(cadata=cluster.ca_certificate)
        context.set_alpn_protocols(protocols)
        connection = http.client.HTTPSConnection(member.host, member.http_port, timeout=30, context=context)
    try:
        connection.request(method, path, body)
        response = connection.getresponse()
        return response.status, response.read()
    except OSError:
        return None
    finally:
        connection.close()


@pytest.mark.parametrize("tls", [False, True])
def test_loading_node_is_alive_and_refuses_requests(tls, tmp_path):
    command = create_patched_command(BLOCK_LOADING.format(path=str(marker_path := tmp_path / "blocked")))
    with LocalCluster(1, tls=tls, node_command=command) as cluster:
        cluster.create_federation("f", create_parameters(size=4))
        client = cluster.create_client("f", "a")
        cluster.stop_node(0)
        marker_path.touch()
        cluster.start_node(0, wait=False)

        def wait_for_response(*arguments):
            return wait_until(lambda: send_request(cluster, *arguments), "the node answers")

        assert wait_for_response("GET", "/healthz") == (200, b"ok\n")
        assert [wait_for_response("GET", path)[0] for path in ("/readyz", "/servingz")] == [503, 503]
        status, body = wait_for_response("PUT", "/v1/federations/f/clients/a/uploads/1", bytes(2**20))
        assert (status, json.loads(body)["code"]) == (503, "upload_refused")
        if tls:
            assert not send_request(cluster, "GET", "/healthz", protocols=["fedkin-federation-0", "http/1.1"])
        marker_path.unlink()
        cluster.wait_until_ready()
        assert client.sync(create_parameters(size=4)).version == 1
