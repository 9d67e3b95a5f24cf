"""Open bugs of rollbacks and replacements. journal/bugs/ has the attempts."""

import contextlib

import pytest

from fedkin import Client
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.cluster.log_cluster import LogCluster
from tests.cluster.test_histories import roll_back_last_second
from tests.cluster.test_membership_rules import ReplacementModel
from tests.cluster.test_rollbacks import roll_back_one_sync
from tests.http.raw_client import create_parameters
from tests.ledger.test_divergence import run_check_of_diverged_node


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a rollback of all file systems looks like a restart"
)
def test_rollback_of_every_file_system_reuses_no_version(tmp_path):
    with LocalCluster(1) as cluster:
        cluster.create_federation("chain", create_parameters(size=4))
        client = cluster.create_client("chain", "store", timeout_s=60)
        version = roll_back_one_sync(cluster, client, tmp_path / "snapshot")
        is_suspended = cluster.admin.get_phase("chain").phase == "suspended"
        (credentials,) = cluster.create_credentials("chain", ["store"])
        with Client(credentials, tmp_path / "state", timeout_s=60) as client:
            assert is_suspended or client.sync(create_parameters(3, size=4)).version > version


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the only node with the entries is down")
def test_file_system_rolled_back_to_its_last_second_does_not_vote():
    with LogCluster() as cluster:
        roll_back_last_second(cluster)
        for index in (1, 2):
            cluster.start_node(index, wait=False)
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: cluster.is_node_ready(1), "node 1 votes", 120)
        assert not cluster.is_node_ready(1) or cluster.read_entries(1) == cluster.acknowledged


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="etcd has no conditional removal of a member")
def test_late_eviction_of_a_promoted_learner_leaves_enough_voters():
    """Node 1 pauses before it evicts the slow learner of node 0. Node 2 fails once node 0 is ready."""
    model = ReplacementModel(5)
    for index, action in ((0, "promote"), (1, "remove")):
        model.wipe_node(index)
        model.run_until(index, action)
    model.apply_step(0)
    model.wipe_node(2)
    model.run_until(2, "promote")
    model.apply_step(1)
    assert model.count_voters() == 4


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only a new entry makes digests cover the state"
)
async def test_diverged_node_is_not_confirmed_while_the_log_is_full(tmp_path):
    assert await run_check_of_diverged_node(tmp_path, is_log_full=True) != "confirmed"
