"""Short intervals of a resize that a run on a cluster rarely meets."""

import asyncio
import contextlib
import sys
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import AsyncMock, Mock

import pytest

from fedkin.client.admin.admin_file import load_admin_file
from fedkin.cluster.membership.disk_marker import read_copy_id, write_marker
from fedkin.cluster.network.peers import PeerStatus
from fedkin.cluster.provision import ClusterDirectory, create_member
from fedkin.cluster.quorum_check import is_ledger_served_by_peers
from fedkin.ledger.etcd.connection import EtcdWatch
from fedkin.ledger.etcd.messages import METHOD_TYPES
from fedkin.ledger.records import ConvertedRecord, ResizeStepRecord
from fedkin.server.resize.driver import ResizeDriver
from fedkin.testing import LocalCluster
from tests.cluster.test_cluster_commands import run_command
from tests.cluster.test_resize_command import reserve_first_port
from tests.http.raw_client import RawClient, create_body, create_parameters
from tests.ledger.test_resize_steps import Simulation

REJECT_FIRST_ATTEMPT = """
from fedkin.cli import main
from fedkin.ledger.outcomes import Outcome, Verdict
from fedkin.server.sync.coordinator import Coordinator

async def commit_upload(*arguments, original=Coordinator.commit_upload):
    Coordinator.commit_upload = original
    print("attempt_rejected", flush=True)
    return Outcome(Verdict.NOT_DURABLE)

Coordinator.commit_upload = commit_upload
main()
"""


@pytest.mark.parametrize(("cluster_id", "is_delivered"), [(7, True), (8, False)])
def test_watch_delivers_no_response_of_another_generation(cluster_id, is_delivered):
    response = METHOD_TYPES["Watch/Watch"][1](header={"cluster_id": cluster_id, "revision": 2})
    stream = Mock(receive_message=AsyncMock(return_value=response.SerializeToString()))
    assert asyncio.run(EtcdWatch(stream, 7).read_response()) == (response if is_delivered else None)


def test_disk_is_no_copy_while_the_members_of_two_logs_renew_its_marker(tmp_path):
    def renew_marker(_):
        write_marker(tmp_path)
        return read_copy_id(tmp_path)

    with ThreadPoolExecutor(2) as executor:
        assert set(executor.map(renew_marker, range(100))) == {""}


@pytest.mark.parametrize("lost_ids", [set(), {5}, {5, 6}])
def test_replacement_suspends_the_resize_if_an_upload_is_lost_since_its_standby(lost_ids):
    simulation = Simulation(3, 0)
    simulation.begin_resize(3, replaced_count=1)
    resize = simulation.cluster.resize
    resize.founder_ids[0] = "founder"
    context = Mock(incarnation=9, config=Mock(node_index=0), ledger=AsyncMock(), replica=AsyncMock())
    catch_up = Mock(list_lost_ids=lambda: frozenset(lost_ids))
    driver = ResizeDriver(context, Mock(), AsyncMock(), catch_up)
    driver._standby_lost_ids, resize.step = frozenset({5}), "converting"
    asyncio.run(driver._prepare_target(resize))
    context.ledger.commit.assert_awaited_once_with(
        ResizeStepRecord(1, "suspend", resize.step_position)
        if 6 in lost_ids
        else ConvertedRecord(1, 0, 9, resize.step_position)
    )


def test_single_node_without_peers_finds_no_quorum(tmp_path):
    """A shrink can leave the marker of a suspected ledger, after which a start asks the peers."""
    (files := ClusterDirectory(tmp_path)).create([create_member("127.0.0.1", 7400)], tls=False)
    assert not is_ledger_served_by_peers(files.load_configs()[0])


@pytest.mark.parametrize("is_repaired", [False, True])
def test_standby_that_has_lost_its_disk_since_its_record_does_not_take_over(is_repaired):
    simulation = Simulation(3, 0)
    simulation.begin_resize(3, replaced_count=1)
    context = Mock(state=Mock(cluster=simulation.cluster))
    context.peers.get_inactive_statuses = lambda: {
        0: PeerStatus(is_target_voting=True, is_repaired=is_repaired)
    }
    assert ResizeDriver(context, Mock(), Mock(), Mock())._are_standbys_linked() == is_repaired


def test_node_resends_an_upload_whose_placement_a_step_has_outdated():
    with LocalCluster(1, node_command=[sys.executable, "-c", REJECT_FIRST_ATTEMPT]) as cluster:
        cluster.create_federation("f", create_parameters(size=10))
        response = RawClient.enroll(cluster, "f").send("PUT", "/uploads/1", create_body(1, 10))
        assert "attempt_rejected" in cluster.get_log_path(0).read_text()
        assert response.status == 200, response.body


def test_admin_file_lists_only_the_remaining_node_after_a_shrink(tmp_path):
    with contextlib.ExitStack() as resources:
        port = reserve_first_port(resources, 3)
        cluster = resources.enter_context(LocalCluster(3, directory=tmp_path, first_port=port))
        run_command("resize", "--directory", tmp_path, f"127.0.0.1:{port}")
        assert load_admin_file(cluster.admin_path).endpoints == cluster.endpoints[:1]
