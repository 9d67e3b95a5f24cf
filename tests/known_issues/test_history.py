"""Open bugs of rollbacks and replacements. journal/bugs/ has the attempts."""

import contextlib
import shutil

import pytest

from fedkin import Client
from fedkin.cluster.membership.replacement import EtcdMember, get_retired_url, plan_promotion
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.cluster.log_cluster import LogCluster
from tests.cluster.test_rollbacks import roll_back_last_second
from tests.http.raw_client import create_parameters
from tests.transfer.test_credentials import replace_files


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a rollback of all file systems looks like a restart"
)
def test_rollback_of_every_file_system_reuses_no_version(tmp_path):
    with LocalCluster(1) as cluster:
        cluster.create_federation("chain", create_parameters(size=4))
        client = cluster.create_client("chain", "store", timeout_s=60)
        cluster.stop_node(0)
        shutil.copytree(cluster.get_data_directory(0), tmp_path / "snapshot")
        cluster.start_node(0)
        version = client.sync(create_parameters(1, size=4)).version
        cluster.stop_node(0)
        replace_files(tmp_path / "snapshot", cluster.get_data_directory(0))
        cluster.start_node(0)
        is_suspended = cluster.admin.get_phase("chain").phase == "suspended"
        (credentials,) = cluster.create_credentials("chain", ["store"])
        with Client(credentials, tmp_path / "state", timeout_s=60) as client:
            assert is_suspended or client.sync(create_parameters(2, size=4)).version > version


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
def test_two_paused_replacements_remove_one_voter():
    """Node 1 pauses before it sends its retirement, and node 5 before it sends its removal."""
    voters = [EtcdMember(index, f"node-{index}", f"url-{index}", False) for index in range(1, 6)]
    voters[4] = EtcdMember(5, "node-5", get_retired_url(5, 200), False)
    late_step = plan_promotion([*voters, EtcdMember(6, "node-5", "url-5", True)], 6, 5)
    voters[0] = EtcdMember(1, "node-1", get_retired_url(1, 100), False)
    assert plan_promotion([*voters, EtcdMember(7, "node-1", "url-1", True)], 7, 5) == late_step
