"""The status and the audit report success only for what they have checked."""

import json
import os
import signal
import sys
import tomllib

import numpy as np
import pytest
import tomli_w
from click.testing import CliRunner
from msgspec.structs import replace

from fedkin.cli import main
from fedkin.client.admin import AdminClient
from fedkin.client.admin.audit import audit_uploads
from fedkin.cluster.local.node_process import reserve_port
from fedkin.cluster.network.peers import PeerStatus
from fedkin.server.state.health import LINK_GRACE_TICK_COUNT, LinkCheck
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import RawClient, create_body, create_parameters, read_metrics

BODY = create_body(1.0, size=4)
# The file `full` beside the configuration makes checkpoints fail as on a disk with a quota.
FAILING_CHECKPOINT_NODE = """
import sqlite3, sys
from pathlib import Path
from fedkin.cli import main
from fedkin.ledger.database import Database
def write_checkpoint(*arguments, original=Database.write_checkpoint):
    if Path(sys.argv[-1]).with_name("full").exists():
        error = sqlite3.OperationalError("database or disk is full")
        error.sqlite_errorcode = sqlite3.SQLITE_FULL
        raise error
    return original(*arguments)
Database.write_checkpoint = write_checkpoint
main()
"""


@pytest.fixture
def closed_port():
    with reserve_port() as reservation:
        yield reservation.getsockname()[1]


def run_status(cluster):
    """Return the exit status and the nodes' states."""
    result = CliRunner().invoke(
        main, ["cluster", "status", "--json", "--admin-file", str(cluster.admin_path)]
    )
    return result.exit_code, [node["state"] for node in json.loads(result.stdout)["nodes"]]


def get_view(cluster, index):
    return RawClient(cluster, cluster.admin_token, node_index=index).send("GET", "/v1/cluster").json


def list_states(cluster, index):
    return [node["state"] for node in get_view(cluster, index)["nodes"]]


def restart_without_link(cluster, index, peer_indexes, port_name, closed_port):
    """The node's connections to one port of these peers are refused, as by a firewall."""
    path = cluster.get_log_path(index).with_name("node.toml")
    text = path.read_text()
    config = tomllib.loads(text)
    for offset, peer_index in enumerate(peer_indexes):
        config["members"][peer_index] |= {port_name: closed_port[offset]}
    cluster.stop_node(index)
    path.write_text(tomli_w.dumps(config))
    cluster.start_node(index, wait=False)
    wait_until(
        lambda: cluster.get_log_path(index).read_text().count("http_listening") == 2, "it listens", 120
    )
    path.write_text(text)


@pytest.mark.parametrize("port_name", ["peer_port", "etcd_peer_port"])
def test_broken_link_between_two_nodes_shows_in_the_view_of_the_third(port_name, closed_port):
    with LocalCluster(3) as cluster:
        restart_without_link(cluster, 1, [2], port_name, [closed_port])
        expected_states = ["ready", "partitioned", "partitioned"]
        wait_until(lambda: list_states(cluster, 0) == expected_states, "node 0 knows of the link", 40)
        for index in (1, 2):
            wait_until(lambda i=index: list_states(cluster, i)[i] == "partitioned", "it knows its own state")
        assert [run_status(cluster)[0] for _ in range(10)] == [3] * 10
        assert [read_metrics(cluster, index)["fedkin_tolerable_failures"] for index in range(3)] == [0] * 3
        assert not cluster.is_node_ready(1) and not cluster.is_node_ready(2)
        cluster.stop_node(1)
        cluster.start_node(1)
        wait_until(lambda: run_status(cluster) == (0, ["ready"] * 3), "the link works")


def test_isolated_node_decides_neither_the_status_nor_the_end_of_the_audit(closed_port):
    with LocalCluster(3, node_settings={"client_rate_per_s": 1000}) as cluster, reserve_port() as other:
        cluster.create_federation("chain", create_parameters(size=4))
        client = RawClient.enroll(cluster, "chain").select_node(1)
        restart_without_link(cluster, 0, [1, 2], "peer_port", [closed_port, other.getsockname()[1]])
        for sequence in range(1, 61):
            wait_until(
                lambda s=sequence: client.send("PUT", f"/uploads/{s}", BODY).status == 200, "it is saved"
            )
        for _ in range(15):  # Each client has its own order of the endpoints.
            with AdminClient.from_file(cluster.admin_path) as admin:
                assert audit_uploads(admin).upload_count == 60
            assert run_status(cluster)[0] == 3


def test_draining_node_is_not_ready_and_not_advertised():
    with LocalCluster(3) as cluster:
        cluster.create_federation("chain", create_parameters(size=4))
        client = RawClient.enroll(cluster, "chain")
        with client.start_upload(1, len(BODY)):
            os.kill(cluster.get_node_pid(0), signal.SIGTERM)
            wait_until(
                lambda: list_states(cluster, 1)[0] == list_states(cluster, 2)[0] == "stopping",
                "both peers know of the signal",
                10,
            )
            assert run_status(cluster)[0] == 3
            headers = client.select_node(1).send("PUT", "/uploads/2", BODY).headers
            assert cluster.endpoints[0] not in headers["fedkin-endpoints"].split(",")


def test_node_without_a_quorum_is_not_ready_in_json():
    with LocalCluster(3) as cluster:
        cluster.kill_node(1)
        cluster.kill_node(2)
        wait_until(lambda: not get_view(cluster, 0)["has_quorum"], "the quorum is lost")
        expected = (1, ["no_quorum", "unreachable", "unreachable"])
        wait_until(lambda: run_status(cluster) == expected, "the status shows it", 15)


def test_full_disk_is_reported_before_the_node_has_joined():
    cluster = LocalCluster(3, node_settings={"disk_reserve_bytes": 2**60})
    try:
        cluster.start_node(0, wait=False)
        wait_until(lambda: "http_listening" in cluster.get_log_path(0).read_text(), "it listens", 120)
        wait_until(lambda: read_metrics(cluster)["fedkin_disk_full"] == 1, "the metric is set", 10)
        assert list_states(cluster, 0)[0] == "joining"  # `disk_full` says that it serves reads.
    finally:
        cluster.close()


def test_node_whose_checkpoints_fail_is_not_ready():
    with LocalCluster(1, node_command=[sys.executable, "-c", FAILING_CHECKPOINT_NODE]) as cluster:
        (fault_path := cluster.get_log_path(0).with_name("full")).touch()
        wait_until(lambda: run_status(cluster) == (3, ["disk_full"]), "the status shows it", 15)
        fault_path.unlink()
        cluster.wait_until_ready()


def test_refused_large_upload_keeps_no_small_one_away():
    with LocalCluster(1, node_settings={"max_fragment_bytes": 2**20}) as cluster:
        cluster.create_federation("small", create_parameters(size=4))
        cluster.create_federation("large", {"weight": np.zeros(2**19, "f4"), "bias": np.zeros(3, "f4")})
        small, large = RawClient.enroll(cluster, "small"), RawClient.enroll(cluster, "large")
        assert large.send("PUT", "/uploads/1", create_body(1.0, 2**19)).status == 503
        wait_until(lambda: list_states(cluster, 0) == ["disk_full"], "the status shows the lack of space", 10)
        wait_until(lambda: small.send("PUT", "/uploads/1", BODY).status == 200, "a small upload is saved", 10)
        assert list_states(cluster, 0) == ["disk_full"]
        cluster.admin.delete_federation("large", confirm="large")
        cluster.wait_until_ready()


def test_paused_federation_is_an_unfinished_move():
    with LocalCluster(1) as cluster:
        cluster.create_federation("chain", create_parameters(size=4))
        cluster.admin.change_phase("chain", cluster.admin.get_phase("chain").create_change("paused"))
        wait_until(lambda: run_status(cluster) == (5, ["ready"]), "the status shows it", 15)


def test_failure_that_the_nodes_notice_at_different_times_breaks_no_link():
    def update_links(reachable_nodes, linked_nodes_of_peer):
        status = PeerStatus(has_quorum=True, is_voting=True, reachable_nodes=reachable_nodes)
        peer_status = replace(status, linked_nodes=linked_nodes_of_peer)
        check.update_links({0: status, 1: peer_status})
        return check.has_broken_link

    check = LinkCheck(0, 3)
    assert update_links((0, 1), (0, 2)), "a node that starts gets no grace"
    assert not update_links((0, 1), (0,))
    for _ in range(3):
        assert not any(update_links((0, 1), (0, 2)) for _ in range(LINK_GRACE_TICK_COUNT - 1))
        assert not update_links((0, 1), (0,))
    assert any(update_links((0, 1), (0, 2)) for _ in range(LINK_GRACE_TICK_COUNT))
