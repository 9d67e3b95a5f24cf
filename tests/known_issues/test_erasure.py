"""Open bugs of revocation and of etcd's protection. journal/bugs/ has the designs that were examined."""

import asyncio
import contextlib
import os
import signal

import pytest

from fedkin.ledger.etcd.connection import EtcdConnection, EtcdError
from fedkin.testing import LocalCluster
from tests.compatibility.conftest import cluster  # noqa: F401
from tests.compatibility.test_upgrade import start_nodes
from tests.http.raw_client import RawClient, create_parameters
from tests.server.test_invalidation import BODY, wait_for_response


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only AdminClient waits for stale reads to end")
def test_plain_http_revocation_has_ended_stale_reads_when_it_returns():
    with LocalCluster(3, node_settings={"max_stale_read_s": 3600}) as nodes:
        nodes.create_federation("f", create_parameters(size=4))
        client = RawClient.enroll(nodes, "f").select_node(2)
        wait_for_response(client, "PUT", "/uploads/1?return=model", BODY)
        etcd_pid = nodes.get_etcd_pid(2)
        nodes.pause_node(2)
        wait_for_response(RawClient(nodes, nodes.admin_token, client.prefix), "DELETE", "/credential")
        nodes.kill_node(0)
        nodes.kill_node(1)
        os.kill(etcd_pid, signal.SIGKILL)
        nodes.resume_node(2)
        assert 200 not in [client.send("GET", "/model?min_version=1").status for _ in range(3)]


async def read_revision(member):
    """Return None if etcd refuses a caller without a certificate."""
    with contextlib.closing(EtcdConnection(member.host, member.etcd_client_port)) as connection:
        for _ in range(5):
            with contextlib.suppress(EtcdError):
                return await connection.get_committed_revision(10)
            await asyncio.sleep(1)
    return None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only 'cluster up' converts etcd to TLS")
@pytest.mark.parametrize(("release", "node_count"), [("0.2.0", 3)])
def test_etcd_of_an_upgraded_loopback_cluster_requires_a_certificate(cluster):  # noqa: F811
    start_nodes(cluster, range(3))
    cluster.wait_until_ready()
    assert asyncio.run(read_revision(cluster.configs[0].member)) is None
