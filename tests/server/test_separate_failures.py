"""A frozen disk, a full disk or a holder without the ledger fails only the requests that need it."""

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import pytest

from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import RawClient, create_body, create_parameters
from tests.server.test_side_failures import sync_model

FAULTY_NODE_COMMAND = [sys.executable, str(Path(__file__).with_name("faulty_node.py"))]


def get_fault_path(cluster, index, name):
    return cluster.directory / f"node-{index}" / name


@contextmanager
def inject_fault(cluster, indexes, name):
    for index in indexes:
        get_fault_path(cluster, index, name).touch()
    try:
        yield
    finally:
        for index in indexes:
            get_fault_path(cluster, index, name).unlink()


def count_nodes(cluster, state):
    return sum(node.state == state for node in cluster.admin.get_cluster_status().nodes)


def test_node_answers_while_reads_of_its_database_hang():
    with LocalCluster(1, node_command=FAULTY_NODE_COMMAND) as cluster:
        cluster.create_federation("f", create_parameters(size=10))
        client = RawClient.enroll(cluster, "f")
        for sequence in (1, 2):
            sync_model(client, sequence)
        admin = RawClient(cluster, cluster.admin_token)
        assert admin.send("GET", "/v1/cluster/uploads").status == 200  # It waits for a checkpoint.
        with inject_fault(cluster, [0], "freeze_lookups"):
            for path in ("/model", "/models/1/lineage", "/uploads/1"):
                client.send("GET", path).assert_error(503, "unavailable", "history was not readable")
            client.send("PUT", "/uploads/1", create_body(1, 10)).assert_error(503, "unavailable")
            assert client.send("PUT", "/uploads/2", create_body(2, 10)).status == 200
            assert admin.send("GET", "/healthz").status == 200
        assert client.send("GET", "/models/1/lineage").status == 200


@pytest.mark.parametrize("fault", ["fill_disk", "drop_frames"])
def test_refused_uploads_fail_no_read_of_their_round(fault):
    with LocalCluster(
        1, node_command=FAULTY_NODE_COMMAND, node_settings={"client_rate_per_s": 1e6}
    ) as cluster:
        cluster.create_federation("f", create_parameters(size=10))
        reader, *writers = (RawClient.enroll(cluster, "f") for _ in range(9))
        sync_model(reader, 1)
        statuses = []

        def send_uploads(writer):
            while len(statuses) < 10:
                writer.send("PUT", "/uploads/1", create_body(1, 10)).assert_error(503, "upload_refused")

        with inject_fault(cluster, [0], fault), inject_fault(cluster, [0], "throttle_rounds"):
            wait_until(lambda: fault != "fill_disk" or count_nodes(cluster, "disk_full"), "the disk is full")
            with ThreadPoolExecutor(len(writers)) as executor:
                results = executor.map(send_uploads, writers)
                time.sleep(0.5)
                statuses.extend(reader.send("GET", "/model").status for _ in range(10))
                list(results)
        assert statuses == [200] * 10


def test_models_of_a_stand_in_stay_readable_once_all_disks_are_full():
    with LocalCluster(7, node_command=FAULTY_NODE_COMMAND) as cluster:
        cluster.create_federation("f", create_parameters(size=10))
        client = RawClient.enroll(cluster, "f")
        with inject_fault(cluster, [1, 3, 5], "fill_disk"):
            wait_until(lambda: count_nodes(cluster, "disk_full") == 3, "the holders of one slice are full")
            sync_model(client, 1)
            with inject_fault(cluster, [0, 2, 4, 6], "fill_disk"):
                wait_until(lambda: count_nodes(cluster, "disk_full") == 7, "all disks are full")
                wait_until(lambda: client.send("GET", "/model").status == 200, "the model is read", 30)


def test_node_stands_in_for_a_last_holder_that_is_cut_off_from_the_ledger():
    with LocalCluster(7, node_command=FAULTY_NODE_COMMAND) as cluster:
        for index in (1, 3):
            cluster.kill_node(index)
        with inject_fault(cluster, [5], "stall_ledger"):
            cluster.create_federation("f", create_parameters(size=10))
            sync_model(RawClient.enroll(cluster, "f"), 1)


def test_read_that_prefers_failover_gets_no_stale_model():
    with LocalCluster(1, node_command=FAULTY_NODE_COMMAND) as cluster:
        cluster.create_federation("f", create_parameters(size=10))
        sync_model(client := RawClient.enroll(cluster, "f"), 1)
        with inject_fault(cluster, [0], "fail_barriers"):
            assert client.send("GET", "/model?min_version=1").headers["Fedkin-Stale"] == "true"
            response = client.send("GET", "/model?min_version=1", headers={"Prefer": "failover"})
            response.assert_error(503, "unavailable")
