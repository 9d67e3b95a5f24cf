"""The failure paths of holders, on real clusters with several slices."""

import contextlib
import shutil
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

from faults.injector import Injector
from fedkin.client.admin.audit import audit_model, audit_uploads
from fedkin.protocol.completeness import has_all_neighbors
from fedkin.protocol.errors import ExpiredError
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import RawClient, create_name, read_metrics

CLIENT_COUNT = 8
TIMEOUT_S = 120
NODE_COMMAND = [sys.executable, str(Path(__file__).with_name("faulty_node.py"))]
# On a busy machine a late reply causes a second trip, after which one node can have a full copy.
SINGLE_TRIP_NODE = """
from fedkin.cli import main
from fedkin.server import node, timeouts
timeouts.MIN_HEDGE_DELAY_S = 60
main()
"""


class Fleet:
    def __init__(self, cluster, encoding="float32", size=5001):
        self.cluster, self.name, self.size = cluster, create_name("f"), size
        self.generator = np.random.default_rng(0)
        cluster.create_federation(self.name, {"w": np.zeros(size, np.float32)}, encoding=encoding)
        self.client_ids = [f"c{index}" for index in range(CLIENT_COUNT)]
        self.clients = [
            cluster.create_client(self.name, each, timeout_s=TIMEOUT_S) for each in self.client_ids
        ]

    def sync_all(self):
        values = self.generator.normal(1, 0.1, (CLIENT_COUNT, self.size)).astype(np.float32)
        with ThreadPoolExecutor(CLIENT_COUNT) as executor:
            models = list(executor.map(lambda client, row: client.sync({"w": row}), self.clients, values))
        for model in models:
            assert has_all_neighbors(model.lineage, has_alike_client=model.receipt.sequence > 1)
        return models

    def audit_models(self):
        """Recompute each model from the uploads in its lineage."""
        for client_id in self.client_ids:
            assert audit_model(self.cluster.admin, self.name, client_id).problems == []

    def read_model(self, node_index, client_id):
        """Read without the client library, which would reuse its model and choose the node."""
        admin = RawClient(self.cluster, self.cluster.admin_token, f"/v1/federations/{self.name}", node_index)

        def read_body():
            response = admin.send("GET", f"/clients/{client_id}/model")
            assert response.status in (200, 503), response.body
            return response.status == 200 and response.body

        return wait_until(read_body, f"node {node_index} returns the model")

    def read_models(self, node_index):
        return [self.read_model(node_index, client_id) for client_id in self.client_ids]

    def list_reports(self):
        return [
            each for each in self.cluster.admin.verify_uploads(limit=1000) if each.federation == self.name
        ]

    def wait_until_all_nodes_hold_all(self):
        nodes = list(range(self.cluster.node_count))
        wait_until(
            lambda: all(each.holders == nodes for each in self.list_reports()), "all nodes are holders"
        )
        assert {each.is_durable for each in self.list_reports()} == {True}


@contextlib.contextmanager
def inject_fault(cluster, name, nodes):
    paths = [cluster.get_log_path(index).with_name(name) for index in nodes]
    for path in paths:
        path.touch()
    try:
        yield
    finally:
        for path in paths:
            path.unlink()


def sum_metric(cluster, name, nodes=None):
    nodes = nodes or filter(cluster.is_node_running, range(cluster.node_count))
    return sum(read_metrics(cluster, index)[name] for index in nodes)


def get_node_status(cluster, index):
    return cluster.admin.get_cluster_status().nodes[index]


def start_nodes(cluster, nodes):
    for index in nodes:
        cluster.start_node(index, wait=False)
    cluster.wait_until_ready()


@pytest.fixture(scope="module")
def cluster():
    """A backup would read from peers too."""
    with LocalCluster(7, node_command=NODE_COMMAND, archive=None) as cluster:
        yield cluster


@pytest.mark.parametrize(("encoding", "size"), [("float32", 30), ("int8", 30), ("int8", 50_001)])
def test_models_are_exact_whether_or_not_the_payload_reaches_every_slice(cluster, encoding, size):
    fleet = Fleet(cluster, encoding, size)
    fleet.sync_all()
    fleet.sync_all()
    fleet.audit_models()


def test_node_that_misses_frames_catches_up_and_no_blend_reads_from_a_peer(cluster):
    fleet, read_count = Fleet(cluster), sum_metric(cluster, "test_peer_reads_total")
    repaired_count = sum_metric(cluster, "fedkin_repaired_fragments_total", [1])
    with inject_fault(cluster, "block_catch_up", [1]), inject_fault(cluster, "drop_frames", [1]):
        fleet.sync_all()
        fleet.sync_all()
        expected = fleet.read_models(0)
        assert all(fleet.read_models(index) == expected for index in range(1, 7))
        wait_until(lambda: get_node_status(cluster, 1).repair_backlog > 0, "the status shows the backlog")
        assert sum_metric(cluster, "test_peer_reads_total") == read_count
        assert {(1 in each.holders, each.is_durable) for each in fleet.list_reports()} == {(False, True)}
        assert sum_metric(cluster, "test_peer_reads_total") > read_count, "the counter misses reads"

    # Nothing asks for the uploads, so the node must notice by itself that it lacks them.
    expected_count = repaired_count + 2 * CLIENT_COUNT
    wait_until(
        lambda: sum_metric(cluster, "fedkin_repaired_fragments_total", [1]) >= expected_count, "it catches up"
    )
    fleet.wait_until_all_nodes_hold_all()
    with inject_fault(cluster, "decline_blends", [3, 5]):
        assert fleet.read_models(0) == expected


def test_blend_goes_to_a_node_that_is_behind_only_if_no_holder_in_sync_answers(cluster):
    fleet, missed_fleet = Fleet(cluster), Fleet(cluster)
    fleet.sync_all()
    fleet.wait_until_all_nodes_hold_all()
    with inject_fault(cluster, "block_catch_up", [1]):
        with inject_fault(cluster, "drop_frames", [1]):
            missed_fleet.sync_all()
        wait_until(lambda: get_node_status(cluster, 1).repair_backlog > 0, "node 1 is behind")
        blend_count = sum_metric(cluster, "test_blends_total", [1])
        # A node in sync blends its slice of all its own reads.
        expected = fleet.read_models(1)
        assert sum_metric(cluster, "test_blends_total", [1]) < blend_count + CLIENT_COUNT / 2
        with inject_fault(cluster, "decline_blends", [3, 5]):
            assert fleet.read_models(0) == expected
    missed_fleet.wait_until_all_nodes_hold_all()


def test_models_are_complete_after_all_holders_of_a_slice_have_missed_its_frames(cluster):
    fleet = Fleet(cluster)
    fleet.sync_all()
    with inject_fault(cluster, "drop_frames", [1, 3, 5]):
        fleet.sync_all()
    fleet.audit_models()
    fleet.wait_until_all_nodes_hold_all()


def test_syncs_and_reads_continue_while_the_disks_of_all_holders_of_a_slice_hang(cluster):
    fleet = Fleet(cluster)
    fleet.sync_all()
    with inject_fault(cluster, "block_catch_up", [1, 3, 5]), inject_fault(cluster, "delay_frames", [1, 3, 5]):
        fleet.sync_all()
        fleet.sync_all()
        fleet.audit_models()
    fleet.wait_until_all_nodes_hold_all()


def test_syncs_and_reads_continue_while_all_holders_of_a_slice_have_full_disks(cluster):
    fleet = Fleet(cluster)
    fleet.sync_all()
    with inject_fault(cluster, "fill_disk", [1, 3, 5]):
        wait_until(
            lambda: [node.state for node in cluster.admin.get_cluster_status().nodes].count("disk_full") == 3,
            "three disks are full",
        )
        fleet.sync_all()
        expected = fleet.read_models(0)
        assert fleet.read_models(1) == expected
    fleet.wait_until_all_nodes_hold_all()
    assert fleet.read_models(1) == expected


def test_leader_that_is_late_for_rounds_but_not_for_probes_hands_over_the_leadership(cluster):
    """So does a node that is short of CPU time."""
    fleet, find_leader = Fleet(cluster), Injector(cluster, 0).find_leader
    (leader,) = wait_until(lambda: {find_leader()} - {None}, "etcd has a leader")

    def count_transfers():
        return cluster.get_log_path(leader).read_text().count("etcd_leadership_transferred")

    transfer_count = count_transfers()
    with inject_fault(cluster, "throttle_frames", [leader]):
        wait_until(
            lambda: fleet.sync_all() and find_leader() not in (leader, None), "another node leads", TIMEOUT_S
        )
    wait_until(lambda: count_transfers() > transfer_count, "the log names the transfer")
    fleet.wait_until_all_nodes_hold_all()


@pytest.mark.parametrize(
    ("node_count", "encoding", "down_nodes", "wiped_nodes"),
    [(7, "float32", [1, 3, 5], [0, 2, 4]), (9, "int8", [1, 4, 7, 2], [0, 3, 6, 5])],
)
def test_models_are_complete_while_all_holders_of_a_slice_are_down_and_after_their_return(
    node_count, encoding, down_nodes, wiped_nodes
):
    with LocalCluster(node_count) as cluster:
        fleet, survivor = Fleet(cluster, encoding), node_count - 1
        fleet.sync_all()
        fleet.sync_all()
        expected = fleet.read_models(survivor)
        for index in down_nodes:
            cluster.kill_node(index)
        assert fleet.read_models(survivor) == expected
        fleet.sync_all()
        fleet.audit_models()
        expected = fleet.read_models(survivor)

        start_nodes(cluster, down_nodes)
        assert fleet.read_models(down_nodes[0]) == expected
        fleet.wait_until_all_nodes_hold_all()
        for index in wiped_nodes:
            cluster.wipe_node(index)
        assert fleet.read_models(survivor) == expected
        fleet.sync_all()
        fleet.audit_models()


def test_upload_of_a_second_trip_survives_the_loss_of_a_minority_without_the_late_nodes():
    late_nodes, wiped_nodes = [1, 3], [0, 2, 5]
    with LocalCluster(7, node_command=NODE_COMMAND) as cluster:
        fleet = Fleet(cluster)
        with (
            inject_fault(cluster, "delay_frames", late_nodes),
            inject_fault(cluster, "block_catch_up", range(7)),
        ):
            fleet.sync_all()
            fleet.sync_all()
            assert sum_metric(cluster, "fedkin_second_trips_total") > 0
            expected = fleet.read_models(6)
            assert {(1 in each.holders, each.is_durable) for each in fleet.list_reports()} == {(False, True)}
            for index in wiped_nodes:
                cluster.wipe_node(index)
            audit = audit_uploads(cluster.admin)
            assert (audit.upload_count, audit.unreadable_count) == (2 * CLIENT_COUNT, 0)
        assert fleet.read_models(6) == expected
        start_nodes(cluster, wiped_nodes)
        fleet.wait_until_all_nodes_hold_all()


def test_lost_uploads_on_seven_nodes_are_reported_and_block_no_new_model():
    """Node 0 keeps its slices, so it does not know of the loss."""
    with LocalCluster(7, node_command=[sys.executable, "-c", SINGLE_TRIP_NODE]) as cluster:
        fleet = Fleet(cluster)
        fleet.sync_all()
        for index in range(7):
            cluster.kill_node(index)
        for index in range(1, 7):
            shutil.rmtree(cluster.get_data_directory(index) / "segments")
        start_nodes(cluster, range(7))

        assert [read_metrics(cluster, index)["fedkin_lost_uploads"] for index in (1, 3)] == [CLIENT_COUNT] * 2
        with pytest.raises(ExpiredError, match="unrecoverable"):
            cluster.admin.get_upload(fleet.name, "c0", 1)
        admin = RawClient(cluster, cluster.admin_token, f"/v1/federations/{fleet.name}/clients")
        admin.send("GET", "/c5/model").assert_error(410, "expired", "unrecoverable")
        for client in fleet.clients:
            model = client.sync({"w": fleet.generator.normal(1, 0.1, fleet.size).astype(np.float32)})
            assert {entry.sequence for entry in model.lineage} == {2}
        fleet.audit_models()
