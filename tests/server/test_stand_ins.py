"""Models are served while a slice's holders are down or cannot blend it, and while stand-ins have faults."""

import functools
from concurrent.futures import ThreadPoolExecutor

import pytest

from fedkin.client.admin.audit import audit_model
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import RawClient, create_body, create_parameters, read_metrics
from tests.server.test_separate_failures import FAULTY_NODE_COMMAND, count_nodes, get_fault_path, inject_fault
from tests.server.test_side_failures import sync_model
from tests.server.test_slow_blends import create_patched_command, enroll_client

# No round sends full copies because of a late node, so only the holders of a slice have it.
NODE_PATCH = (
    "import fedkin.server.sync.distribution as module\n"
    "module.get_hedge_delay_s = lambda _: 60\n"
    "module.Links.list_timely_nodes = lambda _, nodes, quorum_size: nodes\n"
    # Node 2 decodes and blends everything while it can, so that its faults always matter.
    "from fedkin.server.stand_ins import blender, stand_ins\n"
    "blender.assign_buckets = stand_ins.assign_buckets = (\n"
    "    lambda grid, index, nodes: (2 if 2 in nodes else min(nodes),) * 256\n"
    ")"
)
NODE_COMMAND = create_patched_command(NODE_PATCH)
LAG_PATCH = """
import asyncio, pathlib, sys
from fedkin.server.stand_ins.lag import LagDetector

def has_fault(name):
    return pathlib.Path(sys.argv[-1]).with_name(name).exists()

async def serve_blends(*arguments, original=blender.PartBlender._serve_blends):
    while has_fault("freeze_parts"):
        pathlib.Path(sys.argv[-1]).with_name("has_frozen_part").touch()
        await asyncio.sleep(0.01)
    return await original(*arguments)

blender.PartBlender._serve_blends, stand_ins.BLEND_TIMEOUT_S = serve_blends, 600
LagDetector.add_sample = lambda detector, *_: setattr(detector, "is_lagging", has_fault("lag"))
"""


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


def test_models_do_not_wait_for_the_catch_up_of_a_stand_in():
    with LocalCluster(7, node_command=FAULTY_NODE_COMMAND) as cluster:
        clients = [enroll_client(cluster), *(RawClient.enroll(cluster, "f") for _ in range(3))]

        def sync_without_full_copies(client):
            """A late node would make the round send more parity, up to full copies."""
            trip_count = read_metrics(cluster)["fedkin_second_trips_total"]
            states = {node.state for node in cluster.admin.get_cluster_status().nodes}
            sync_model(client, client.get_highest_sequence() + 1)
            return states == {"ready"} and read_metrics(cluster)["fedkin_second_trips_total"] == trip_count

        with inject_fault(cluster, range(7), "block_catch_up"):
            for client in clients:
                wait_until(functools.partial(sync_without_full_copies, client), "a round needs one trip")
            for index in (1, 3, 5):
                cluster.kill_node(index)
            wait_until(lambda: client.send("GET").status == 200, "the other nodes have a quorum")
            for client in clients:
                assert client.send("GET", "/model").status == 200


def test_healthy_holders_that_decline_are_asked_again_before_the_stand_ins():
    command = create_patched_command("import fedkin.server.timeouts as module\nmodule.STAND_IN_DELAY_S = 60")
    with LocalCluster(7, node_command=command) as cluster:
        save_upload(client := enroll_client(cluster))
        cluster.wait_until_ready()
        with inject_fault(cluster, [1, 3, 5], "decline_blends"):
            assert client.send("GET", "/model").status != 200
        wait_for_model(client)
        assert read_metrics(cluster)["fedkin_stand_in_blends_total"] == 0


def test_uploads_without_a_blend_reach_the_stand_ins_and_are_not_decoded():
    with create_uncached_cluster(7) as cluster:
        client = enroll_client(cluster)
        kill_nodes(cluster, [1, 3, 5])
        save_upload(client)
        wait_for_model(client)
        assert read_metrics(cluster)["fedkin_stand_in_blends_total"] > 0
        assert read_metrics(cluster, 2)["fedkin_decoded_uploads_total"] == 0
        assert audit_model(cluster.admin, "f", client.client_id).problems == []


def test_all_latest_uploads_are_decoded_once_a_slice_without_holders_is_requested():
    command = create_patched_command(f"{NODE_PATCH}\nstand_ins.StandIns.send_uploads = lambda *_: None")
    with LocalCluster(7, node_command=command, node_settings={"cache_bytes": 1}) as cluster:
        cluster.create_federation("f", create_parameters(size=10), neighbor_count=1)
        clients = [RawClient.enroll(cluster, "f") for _ in range(8)]
        for client in clients[:6]:
            save_upload(client)
        kill_nodes(cluster, [1, 3, 5])
        wait_for_model(clients[0])
        for client in clients[6:]:
            save_upload(client)

        def count_decodes():
            return sum(read_metrics(cluster, each)["fedkin_decoded_uploads_total"] for each in (0, 2, 4, 6))

        wait_until(lambda: count_decodes() >= len(clients), "every upload is decoded")
        for client in clients:
            wait_for_model(client)
            assert audit_model(cluster.admin, "f", client.client_id).problems == []


def test_part_leaves_a_node_that_starts_to_lag_and_its_previous_node_answers_meanwhile():
    with LocalCluster(7, node_command=create_patched_command(NODE_PATCH + LAG_PATCH)) as cluster:
        save_upload(client := enroll_client(cluster))
        kill_nodes(cluster, [1, 3, 5])
        with ThreadPoolExecutor() as executor, inject_fault(cluster, [2], "freeze_parts"):
            is_served = executor.submit(wait_for_model, client)
            wait_until(get_fault_path(cluster, 2, "has_frozen_part").exists, "node 2 has the request")
            with inject_fault(cluster, [2], "lag"):
                is_served.result()
                assert read_metrics(cluster, 2)["fedkin_stand_in_lagging"] == 1
            wait_until(lambda: not read_metrics(cluster, 2)["fedkin_stand_in_lagging"], "node 2 recovers")
            for sequence in range(2, 12):
                sync_model(client, sequence)
        assert audit_model(cluster.admin, "f", client.client_id).problems == []
