"""Damage from earlier releases that an upgrade does not repair. journal/bugs/ has the details."""

from contextlib import closing

import pytest

from fedkin.testing.local_cluster import NodeStartError
from tests.cluster.log_cluster import LogCluster
from tests.cluster.test_histories import elect_leader_with_conflicting_log
from tests.transfer.test_change_log import compare_logs, create_client, create_reported_entry


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an erasure of release 0.2.0 has no time")
def test_status_logs_an_erasure_of_release_0_2_0(tmp_path):
    changes = [(100, "enroll", "1"), create_reported_entry(2000, [0, 3, None, 0])]
    _, is_erased, is_refused = compare_logs(tmp_path, [changes], create_client("1"))
    assert is_erased or is_refused


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="no follower accepts the leader's log")
def test_majority_on_copies_commits_although_a_later_disk_has_won_the_election():
    with closing(LogCluster()) as cluster:
        elect_leader_with_conflicting_log(cluster)
        try:
            cluster.wait_until_ready([1], timeout_s=30)
        except NodeStartError:
            pytest.fail("the cluster has no quorum")
