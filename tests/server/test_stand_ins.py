"""Models are served while a slice's holders, or its first stand-in, are reachable but cannot blend it."""

import pytest

from fedkin.client.admin.audit import audit_model
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import RawClient, create_body
from tests.server.test_separate_failures import count_nodes, inject_fault
from tests.server.test_slow_blends import create_patched_command, enroll_client

# No round sends full copies because of a late node, so only the holders of a slice have it.
NODE_COMMAND = create_patched_command(
    "import fedkin.server.sync.distribution as module\n"
    "module.get_hedge_delay_s = lambda _: 60\n"
    "module.Links.list_timely_nodes = lambda _, nodes: nodes"
)


def create_uncached_cluster(node_count):
    return LocalCluster(node_count, node_command=NODE_COMMAND, node_settings={"cache_bytes": 1})


def save_upload(client):
    wait_until(lambda: client.send("PUT", "/uploads/1", create_body(1, 10)).status == 200, "it is saved")


def kill_nodes(cluster, indexes):
    for index in indexes:
        cluster.kill_node(index)
    wait_until(lambda: count_nodes(cluster, "unreachable") == len(indexes), f"nodes {indexes} are down")


def wait_for_model(client):
    wait_until(lambda: client.send("GET", "/model").status == 200, "the model is served", 30)


def test_node_stands_in_for_holders_with_read_errors():
    with create_uncached_cluster(9) as cluster:
        client, neighbor = enroll_client(cluster), RawClient.enroll(cluster, "f")
        save_upload(neighbor)
        kill_nodes(cluster, [4, 5])
        with inject_fault(cluster, [1, 7], "fail_reads"):
            wait_for_model(neighbor)
            save_upload(client)
            wait_for_model(client)
            assert audit_model(cluster.admin, "f", client.client_id).problems == []


def test_node_stands_in_for_a_last_holder_that_cannot_copy_a_missed_upload():
    with create_uncached_cluster(7) as cluster:
        client = enroll_client(cluster)
        with inject_fault(cluster, [5], "freeze_writes"):
            with inject_fault(cluster, [5], "drop_frames"):
                save_upload(client)
                kill_nodes(cluster, [1, 3])
            wait_for_model(client)


@pytest.mark.parametrize("fault", ["fail_reads", "corrupt_reads", "freeze_reads", "freeze_writes"])
def test_next_node_replaces_a_stand_in_with_a_disk_fault(fault):
    with create_uncached_cluster(9) as cluster:
        save_upload(client := enroll_client(cluster))
        kill_nodes(cluster, [1, 4, 7])
        with inject_fault(cluster, [2], fault):
            wait_for_model(client)
        assert audit_model(cluster.admin, "f", client.client_id).problems == []


def test_next_node_replaces_a_stand_in_without_space_for_a_full_copy():
    """Node 2 does not count as full, because an upload of the small federation fits."""
    with create_uncached_cluster(9) as cluster:
        enroll_client(cluster, "small")
        client, body = enroll_client(cluster, size=300_000), create_body(1, 300_000)
        cluster.stop_node(2)
        path = cluster.get_data_directory(2).with_name("node.toml")
        path.write_text(f"max_fragment_bytes = {2**20}\n{path.read_text()}")
        cluster.start_node(2, wait=False)
        wait_until(lambda: count_nodes(cluster, "disk_full") == 1, "node 2 serves")
        wait_until(lambda: client.send("PUT", "/uploads/1", body).status == 200, "it is saved")
        kill_nodes(cluster, [1, 4, 7])
        wait_for_model(client)
