"""A commit that waits for a slow earlier one does not time out."""

import time
from concurrent.futures import ThreadPoolExecutor

from fedkin.testing import LocalCluster
from tests.http.raw_client import RawClient, create_body
from tests.server.test_separate_failures import FAULTY_NODE_COMMAND, inject_fault
from tests.server.test_slow_blends import enroll_client


def test_uploads_succeed_with_slow_commits_and_a_matching_election_timeout():
    settings = {"election_timeout_ms": 10_000}
    with LocalCluster(1, node_command=FAULTY_NODE_COMMAND, node_settings=settings) as cluster:
        clients, futures = [enroll_client(cluster), *(RawClient.enroll(cluster, "f") for _ in range(7))], []
        with inject_fault(cluster, [0], "throttle_commits"), ThreadPoolExecutor(len(clients)) as executor:
            for client in clients:
                futures.append(executor.submit(client.send, "PUT", "/uploads/1", create_body(1, 10)))
                time.sleep(0.5)
        assert [future.result().status for future in futures] == [200] * len(clients)
