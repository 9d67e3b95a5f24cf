"""Open bugs of the cluster's membership and history."""

import contextlib
import sys

from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.cluster.test_membership_rules import ReplacementModel
from tests.http.raw_client import RawClient, create_parameters
from tests.known_issues.marks import check_behavior, mark_known_issue
from tests.ledger.stored_history import SEAL_EVERY_ROW, count_models, flip_bit
from tests.server.test_side_failures import sync_model


@mark_known_issue("etcd has no conditional removal of a member")
def test_late_eviction_of_a_promoted_learner_removes_no_second_voter():
    """Node 1 pauses before it evicts the slow learner of node 0. Node 2 fails once node 0 is ready."""
    model = ReplacementModel(5)
    for index, action in ((0, "promote"), (1, "remove")):
        model.wipe_node(index)
        model.run_until(index, action)
    model.apply_step(0)
    model.wipe_node(2)
    model.run_until(2, "promote")
    model.apply_step(1)
    check_behavior(model.count_voters() >= 4, f"etcd has {model.count_voters()} voters, expected 4")


@mark_known_issue("an erasure reads the history, and no gap can be declared")
def test_damaged_history_of_a_single_node_blocks_no_erasure():
    with LocalCluster(1, node_command=[sys.executable, "-c", SEAL_EVERY_ROW]) as cluster:
        cluster.create_federation("f", create_parameters(size=10))
        client = RawClient.enroll(cluster, "f", "a")
        directory = cluster.get_data_directory(0) / "ledger-history"
        for sequence in (1, 2):
            sync_model(client, sequence)
        wait_until(lambda: count_models(directory.with_name("ledger.sqlite")) == 2, "it has a checkpoint")
        wait_until(lambda: not any(directory.glob("*.journal")), "it has sealed its rows")
        cluster.kill_node(0)
        for path in directory.glob("*.uploads"):
            flip_bit(path, 100)
        cluster.start_node(0, wait=False)

        def is_serving():
            with contextlib.suppress(OSError):
                return client.send("GET").status == 200

        wait_until(is_serving, "the node serves", 120)
        response = RawClient(cluster, cluster.admin_token, client.prefix).send("DELETE", "/data?confirm=a")
        assert response.status in (200, 503, 504), response.body
        check_behavior(response.status == 200, f"the erasure fails: {response.body}")
