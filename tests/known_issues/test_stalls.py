"""A slow part or an overload still holds up requests that do not depend on it."""

import functools

import pytest

from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import RawClient, read_metrics
from tests.server.test_separate_failures import FAULTY_NODE_COMMAND, inject_fault
from tests.server.test_side_failures import sync_model
from tests.server.test_slow_blends import enroll_client


def expect_failure(reason, error_type=AssertionError):
    return pytest.mark.xfail(strict=True, raises=error_type, reason=reason)


@expect_failure("a stand-in blends only what its catch-up has copied")
def test_models_do_not_wait_for_the_catch_up_of_a_stand_in():
    with LocalCluster(7, node_command=FAULTY_NODE_COMMAND) as cluster:
        clients = [enroll_client(cluster), *(RawClient.enroll(cluster, "f") for _ in range(3))]

        def sync_without_full_copies(client):
            """A late node would make the round send more parity, up to full copies."""
            trip_count = read_metrics(cluster)["fedkin_second_trips_total"]
            states = {node.state for node in cluster.admin.get_cluster_status().nodes}
            sync_model(client, client.get_highest_sequence() + 1)
            return states == {"ready"} and read_metrics(cluster)["fedkin_second_trips_total"] == trip_count

        with inject_fault(cluster, range(7), "block_catch_up"):
            for client in clients:
                wait_until(functools.partial(sync_without_full_copies, client), "a round needs one trip")
            for index in (1, 3, 5):
                cluster.kill_node(index)
            wait_until(lambda: client.send("GET").status == 200, "the other nodes have a quorum")
            for client in clients:
                assert client.send("GET", "/model").status == 200
