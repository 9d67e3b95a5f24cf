"""Open bugs of a node's memory and of the dashboard."""

import re
import time
from pathlib import Path

import pytest

from fedkin.testing import LocalCluster
from tests.http.raw_client import RawClient, create_body, create_parameters

MIB = 2**20


def require_success(response):
    if response.status != 200:
        raise RuntimeError(f"the set-up failed: {response.body[:300]}")
    return response


def get_peak_bytes(cluster):
    return 1024 * int(
        re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{cluster.get_node_pid(0)}/status").read_text())[1]
    )


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a blend loads all uncached inputs of a model at once"
)
def test_blend_of_uncached_inputs_needs_bounded_memory():
    with LocalCluster(1, node_settings={"cache_bytes": 16 * MIB, "max_admitted_bytes": 16 * MIB}) as cluster:
        cluster.create_federation("chain", create_parameters(size=MIB), neighbor_count=96)
        *neighbors, client = [RawClient.enroll(cluster, "chain") for _ in range(97)]
        body = create_body(1.0, MIB)
        for neighbor in neighbors:
            require_success(neighbor.send("PUT", "/uploads/1", body))
        initial_bytes = get_peak_bytes(cluster)
        client.send("PUT", "/uploads/1?return=model", body)
        cluster.create_client("chain", client.client_id, timeout_s=120).get_model()
        assert get_peak_bytes(cluster) - initial_bytes < 160 * MIB


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a version without a newer input has no time of its own"
)
def test_resumed_version_is_not_counted_in_the_period_of_its_upload():
    with LocalCluster(1) as cluster:
        cluster.create_federation("chain", create_parameters(size=4))
        client = RawClient.enroll(cluster, "chain")
        require_success(client.send("PUT", "/uploads/1?return=model", create_body(1.0, 4)))
        end_s = int(time.time()) + 1
        time.sleep(1.1)
        cluster.admin.suspend_federation("chain")
        cluster.admin.resume_federation("chain", confirm="chain")
        require_success(client.send("GET", "/model"))
        admin = RawClient(cluster, cluster.admin_token, client.prefix)
        assert require_success(admin.send("GET", f"/neighbors?end_s={end_s}")).json["version_count"] == 1
