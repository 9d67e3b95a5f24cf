"""A node's memory stays within its limits, whatever callers send or fail to read."""

import numpy as np
import psutil
import pytest

from fedkin.testing import LocalCluster
from tests.http.raw_client import RawClient, create_body, create_parameters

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
