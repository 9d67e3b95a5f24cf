"""Real clusters with zones."""

import json
import sys

import msgspec
import pytest

from fedkin.cluster.generations import apply_configured_members
from fedkin.cluster.network.round_trips import find_central_nodes
from fedkin.cluster.provision import ClusterDirectory
from fedkin.ledger.replica import open_replica
from fedkin.protocol.errors import ConfigurationError
from fedkin.testing import LocalCluster
from fedkin.testing.local_cluster import NodeStartError
from fedkin.testing.node_process import wait_until
from tests.cluster.test_cluster_commands import run_command
from tests.http.raw_client import read_metrics
from tests.server.test_grid import SINGLE_TRIP_NODE, Fleet, start_nodes, sum_metric

ZONES = list("abc" * 3)


def write_zones(cluster, zones):
    members = [
        {**msgspec.to_builtins(member), "zone": zone}
        for member, zone in zip(cluster.configs[0].members, zones, strict=True)
    ]
    ClusterDirectory(cluster.directory).update_settings({"members": members})


def wait_until_any_zone_can_be_lost(cluster):
    wait_until(lambda: cluster.admin.get_cluster_status().can_lose_any_zone, "any zone can be lost")


@pytest.fixture(scope="module")
def cluster():
    with LocalCluster(zones=ZONES, node_command=[sys.executable, "-c", SINGLE_TRIP_NODE]) as cluster:
        yield cluster


def test_stores_cross_zones_and_blends_do_not(cluster):
    fleet = Fleet(cluster, size=250_000)
    total_bytes = 4 * fleet.size * len(fleet.clients)

    def measure_model_sizes(action):
        names = ["fedkin_peer_sent_bytes_total", "fedkin_cross_zone_sent_bytes_total"]
        initial = {name: sum_metric(cluster, name) for name in names}
        action()
        return [(sum_metric(cluster, name) - initial[name]) / total_bytes for name in names]

    assert measure_model_sizes(fleet.sync_all)[1] > 2
    fleet.wait_until_all_nodes_hold_all()
    sent_size, cross_zone_size = measure_model_sizes(lambda: [fleet.read_models(node) for node in range(9)])
    assert sent_size > 5 and cross_zone_size < sent_size / 5


def test_nine_nodes_lose_any_zone_with_its_disks(cluster, monkeypatch):
    monkeypatch.setenv("FEDKIN_ADMIN_FILE", str(cluster.admin_path))
    fleet = Fleet(cluster)
    fleet.sync_all()
    for first_node, zone in enumerate("abc"):
        wait_until_any_zone_can_be_lost(cluster)
        nodes, survivor = range(first_node, 9, 3), (first_node + 1) % 3
        expected = fleet.read_models(survivor)
        for node in nodes:
            cluster.wipe_node(node)
        assert fleet.read_models(survivor) == expected
        wait_until(lambda: sum_metric(cluster, "fedkin_can_lose_any_zone") == 0, "all nodes see the loss")
        message = f"Zones that CANNOT be lost now: {', '.join(sorted(set(ZONES) - {zone}))}."
        wait_until(
            lambda i=first_node: cluster.admin.get_cluster_status().zones[i].can_be_lost, "six are ready"
        )
        assert message in run_command("status", exit_code=3)
        fleet.sync_all()
        fleet.audit_models()
        start_nodes(cluster, nodes)
        fleet.wait_until_all_nodes_hold_all()
    assert len(fleet.list_reports()) == 4 * len(fleet.clients)
    status = json.loads(run_command("status", "--json"))
    assert [node["zone"] for node in status["nodes"]] == ZONES and status["can_lose_any_zone"]
    assert sorted(zone["round_trip_s"] > 0 for zone in status["zones"]) == [False, True, True]
    assert read_metrics(cluster, 0)["fedkin_can_lose_any_zone"] == 1


def test_node_with_other_slices_is_refused_by_its_disk_its_ledger_and_its_peers(cluster):
    fleet, node = Fleet(cluster), 1
    fleet.sync_all()
    cluster.stop_node(node)
    write_zones(cluster, sorted(ZONES))
    with pytest.raises(NodeStartError, match=r"data: the nodes hold the slices \[0, 0, 0, 1"):
        cluster.start_node(node)
    config = ClusterDirectory(cluster.directory).load_configs()[node]
    replica = open_replica(config.data_path / "ledger.sqlite", 9, config.configuration.slice_by_node)
    with pytest.raises(ConfigurationError, match="the nodes hold the slices"):
        apply_configured_members(config, replica.state.cluster.configuration)
    cluster.wipe_node(node)
    cluster.start_node(node, wait=False)
    wait_until(lambda: "including its zones" in cluster.get_log_tail(node), "the peers refuse the node")
    fleet.sync_all()
    assert cluster.admin.get_cluster_status().nodes[node].state == "unreachable"
    assert not cluster.is_node_ready(node)
    cluster.kill_node(node)
    write_zones(cluster, ZONES)
    start_nodes(cluster, [node])
    fleet.wait_until_all_nodes_hold_all()
    fleet.audit_models()


def test_serving_cluster_names_its_zones_if_no_slice_changes():
    with LocalCluster(3) as cluster:
        fleet = Fleet(cluster)
        write_zones(cluster, "abc")
        for node in range(3):
            fleet.sync_all()
            cluster.stop_node(node)
            start_nodes(cluster, [node])
            assert [read_metrics(cluster, each)["fedkin_zones"] for each in range(3)].count(3) == node + 1
        wait_until_any_zone_can_be_lost(cluster)
        fleet.audit_models()


@pytest.mark.parametrize(
    ("zones", "message"),
    [
        (["a", "a", "b"], "2 of 3"),
        (["a", "b", None], "no zone"),
        (["a", "b"], "one name"),
        (["a", "b", ""], "zone"),
    ],
)
def test_local_cluster_refuses_invalid_zones(zones, message):
    with pytest.raises(ConfigurationError, match=message):
        LocalCluster(3, zones=zones)


def test_move_keeps_the_zone_and_refuses_one_that_changes_the_slices(tmp_path):
    def list_zones():
        return [member.zone for member in ClusterDirectory(tmp_path).load_configs()[0].members]

    run_command(
        "init",
        "--no-archive",
        *(f"[::{9 + node}]:443@{zone}" for node, zone in enumerate(ZONES)),
        "--directory",
        tmp_path,
    )
    run_command("move", 0, "new.example", "--directory", tmp_path)
    assert "hold the slices" in run_command("move", 0, "new.example@b", "--directory", tmp_path, exit_code=1)
    assert list_zones() == ZONES


@pytest.mark.parametrize(
    ("rows_ms", "expected"),
    [
        ({0: (0, 30, 50), 1: (30, 0, 70), 2: (50, 70, 0)}, [[], [], [0, 1]]),
        ({0: (0, 30, 50), 1: (30, 0, 70), 2: (0, 0, 0)}, [[], [], [0, 1]]),
        ({0: (0, 1, 3), 1: (1, 0, 2), 2: (3, 2, 0)}, [[], [], []]),
        ({1: (30, 0, 70), 2: (50, 70, 0)}, [[], [], []]),
        ({2: (50, 70, 0)}, [[], [], []]),
    ],
)
def test_only_a_distant_leader_finds_more_central_nodes(rows_ms, expected):
    rows_s = {node: [each / 1000 for each in row] for node, row in rows_ms.items()}
    assert [find_central_nodes(rows_s, leader, 3) for leader in range(3)] == expected
