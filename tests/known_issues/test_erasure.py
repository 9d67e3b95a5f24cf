"""Open bugs of revocation. journal/bugs/ has the designs that were examined."""

import pytest

from tests.server.test_invalidation import revoke_behind_broken_links


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only AdminClient waits for a partitioned node")
def test_plain_http_revocation_has_ended_stale_reads_behind_a_partition():
    assert revoke_behind_broken_links(["etcd_client_port", "peer_port"]) != 200
