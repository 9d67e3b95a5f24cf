"""Open bugs of revocation and of etcd's protection. journal/bugs/ has the designs that were examined."""

import asyncio
import contextlib

import pytest

from fedkin.ledger.etcd.connection import EtcdConnection, EtcdError
from tests.compatibility.conftest import cluster  # noqa: F401
from tests.compatibility.test_upgrade import start_nodes
from tests.server.test_invalidation import revoke_behind_broken_links


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only AdminClient waits for a partitioned node")
def test_plain_http_revocation_has_ended_stale_reads_behind_a_partition():
    assert revoke_behind_broken_links(["etcd_client_port", "peer_port"]) != 200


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
