"""Erasures of one client that overlap all succeed at their first attempt."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from fedkin.testing import LocalCluster
from tests.http.raw_client import RawClient, create_parameters

REQUEST_COUNT = 4


@pytest.mark.parametrize("has_precondition", [False, True])
def test_concurrent_erasures_get_no_error(has_precondition):
    with LocalCluster(3, archive=None) as cluster, ThreadPoolExecutor(REQUEST_COUNT) as executor:
        cluster.create_federation("chain", create_parameters(size=4))
        query = f"&history_id={cluster.admin.get_phase('chain').history_id}&generation=1" * has_precondition
        barrier = threading.Barrier(REQUEST_COUNT)

        def erase_client(client_id):
            client = RawClient(cluster, cluster.admin_token, f"/v1/federations/chain/clients/{client_id}")
            barrier.wait()
            return client.send("DELETE", f"/data?confirm={client_id}&should_wait=0{query}").status

        for client_id in "abcde":
            cluster.create_client("chain", client_id).sync(create_parameters(1, size=4))
            assert list(executor.map(erase_client, [client_id] * REQUEST_COUNT)) == [202] * REQUEST_COUNT
            summary = cluster.admin.find_client("chain", client_id)
            assert (summary.token_hash, summary.erased_sequence) == (None, 1)
