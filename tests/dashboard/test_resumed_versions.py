"""The time of a version that `federation resume` has numbered anew."""

import time

from fedkin.testing import LocalCluster
from tests.http.raw_client import RawClient, create_body, create_parameters


def require_success(response):
    if response.status != 200:
        raise RuntimeError(f"the set-up failed: {response.body[:300]}")
    return response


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
        assert require_success(admin.send("GET", f"/neighbors?start_s={end_s}")).json["version_count"] >= 1
