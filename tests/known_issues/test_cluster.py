"""Open bugs of the cluster's membership and history."""

import contextlib
import sys

import pytest

from fedkin.client.admin.api import ChangePendingError
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.cluster.test_membership_rules import ReplacementModel
from tests.http.raw_client import RawClient, create_parameters
from tests.known_issues.marks import check_behavior, mark_known_issue
from tests.ledger.stored_history import SEAL_EVERY_ROW, count_models, flip_bit
from tests.ledger.test_divergence import OTHER_ERASURE_RULE
from tests.server.test_invalidation import wait_for_response
from tests.server.test_side_failures import sync_model
from tests.server.test_slow_blends import create_patched_command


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


@pytest.mark.parametrize(
    "awaits_purge",
    [False, pytest.param(True, marks=mark_known_issue("no gap in the history can be declared"))],
)
def test_damaged_history_of_a_single_node_blocks_no_erasure(awaits_purge):
    script = "from fedkin.ledger.rules import retention\nretention.MAX_ATTEMPT_AGE_S = 4" + SEAL_EVERY_ROW
    with LocalCluster(1, node_command=[sys.executable, "-c", script]) as cluster:
        cluster.create_federation("f", create_parameters(size=10), weighting_rule="fedamp")
        client, neighbor = (RawClient.enroll(cluster, "f", name) for name in "ab")
        directory = cluster.get_data_directory(0) / "ledger-history"
        for each, sequence in ((client, 1), (neighbor, 1), (client, 2)):
            sync_model(each, sequence)
        wait_until(lambda: count_models(directory.with_name("ledger.sqlite")) == 3, "it has a checkpoint")
        wait_until(lambda: not any(directory.glob("*.journal")), "it has sealed its rows")
        cluster.kill_node(0)
        for path in directory.glob("*.uploads"):
            flip_bit(path, 100)
        cluster.start_node(0, wait=False)

        def is_serving():
            with contextlib.suppress(OSError):
                return client.send("GET").status == 200

        wait_until(is_serving, "the node serves", 120)
        admin = RawClient(cluster, cluster.admin_token, client.prefix)
        assert wait_for_response(admin, "DELETE", "/data?confirm=a").json == ["b"]
        if awaits_purge:

            def get_purge_state():
                return cluster.admin.get_cluster_status().nodes[0].purge_state

            wait_until(lambda: get_purge_state() != "pending", "the purge ends", 120)
            check_behavior(get_purge_state() == "finished", "the purge fails")


RARE_COMPARISONS = """
from fedkin.cluster import replica_check
replica_check._CHECK_INTERVAL_S = 1e6
"""


@mark_known_issue("a node compares its digest once a second, not before each answer")
def test_diverged_node_gives_no_other_answer_than_its_peers(tmp_path):
    command = create_patched_command(
        RARE_COMPARISONS + OTHER_ERASURE_RULE.format(marker_path=str(tmp_path / "x"))
    )
    with LocalCluster(3, node_command=command, node_settings={"max_stale_read_s": 1}) as cluster:
        cluster.create_federation("f", create_parameters(size=10))
        sync_model(client := RawClient.enroll(cluster, "f", "a"), 1)
        with contextlib.suppress(ChangePendingError):  # It is in effect, whether or not it is archived.
            cluster.admin.erase_client("f", "a", confirm="a")
        admin = RawClient(cluster, cluster.admin_token, client.prefix)
        expected, response = (admin.select_node(index).send("GET") for index in (0, 2))
        assert expected.status == 200
        check_behavior(
            response.status == 503 or response.json == expected.json, f"node 2 answers {response.body}"
        )
