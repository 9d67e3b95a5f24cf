"""An erasure is complete although a node is paused, a record is damaged or a segment cannot be deleted."""

import contextlib
import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import safetensors.numpy

from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import RawClient, read_response
from tests.server.test_erasure import (
    NODE_COMMAND,
    NODE_SCRIPT,
    SIZE,
    create_parameters,
    find_files,
    list_patterns,
)
from tests.server.test_invalidation import wait_for_response

# While a file `protect_segments` is beside its configuration, the node cannot delete a segment.
PROTECTED_SEGMENTS_SCRIPT = """
import errno, os, pathlib, sys
def unlink_unprotected(path, original=pathlib.Path.unlink, **options):
    if path.suffix == ".segment" and pathlib.Path(sys.argv[-1]).with_name("protect_segments").exists():
        raise OSError(errno.EIO, os.strerror(errno.EIO))
    original(path, **options)
pathlib.Path.unlink = unlink_unprotected
"""


def create_body(seed):
    return safetensors.numpy.save(create_parameters(seed))


def list_upload_patterns(seed):
    return list_patterns(create_parameters(seed)["weight"].data)[::8]


def create_fleet(cluster, client_count, federation="f"):
    """Return clients that have uploaded the parameters whose seed is their index plus one."""
    cluster.create_federation(federation, {"weight": np.zeros(SIZE, np.float32)})
    clients = [RawClient.enroll(cluster, federation) for _ in range(client_count)]
    for seed, client in enumerate(clients, 1):
        wait_for_response(client, "PUT", "/uploads/1?return=model", create_body(seed))
    return clients


def send_sync(client, connection, sequence, body):
    head = client.create_head("PUT", f"/uploads/{sequence}?return=model", {"Content-Length": len(body)})
    connection.sendall(head + body)


def request_erasure(client):
    """Return once node 0 has committed the erasure, without a wait for the other nodes."""
    admin = RawClient(client.cluster, client.cluster.admin_token, client.prefix)
    path = f"/data?confirm={client.client_id}&should_wait=0"
    wait_until(lambda: admin.send("DELETE", path).status in (200, 202), "the erasure is committed")


def wait_for_purges(cluster, node_indexes):
    def is_purged(index):
        return "purge_finished" in cluster.get_log_path(index).read_text()

    wait_until(lambda: all(map(is_purged, node_indexes)), "the nodes have purged their files", 240)


def test_purge_removes_a_damaged_record_of_the_unsealed_segment():
    with LocalCluster(1, node_command=NODE_COMMAND) as cluster:
        clients, patterns = create_fleet(cluster, 10), list_upload_patterns(4)
        cluster.kill_node(0)
        (path,) = cluster.get_data_directory(0).glob("segments/*.segment")
        content = path.read_bytes()
        with path.open("r+b") as file:
            file.seek(offset := content.index(patterns[0]))
            file.write(bytes([content[offset] ^ 1]))
        cluster.start_node(0)
        assert ".segment" in find_files(cluster, patterns)
        request_erasure(clients[3])
        wait_for_purges(cluster, [0])
        assert find_files(cluster, patterns) == set()


def test_purge_fails_until_the_segment_with_the_erased_upload_can_be_deleted():
    command = [sys.executable, "-c", PROTECTED_SEGMENTS_SCRIPT + NODE_SCRIPT]
    with LocalCluster(1, node_command=command) as cluster:
        clients, patterns = create_fleet(cluster, 10), list_upload_patterns(4)
        (fault_path := cluster.get_log_path(0).with_name("protect_segments")).touch()
        request_erasure(clients[3])

        def get_purge_state():
            return cluster.admin.get_cluster_status().nodes[0].purge_state

        wait_until(lambda: get_purge_state() in ("failing", "finished"), "the node has tried to purge", 120)
        assert (get_purge_state(), find_files(cluster, patterns)) == ("failing", {".segment"})
        fault_path.unlink()
        wait_for_purges(cluster, [0])
        assert find_files(cluster, patterns) == set()


def test_resumed_node_writes_no_erased_upload_to_the_nodes_that_have_purged():
    with LocalCluster(3, node_command=NODE_COMMAND, node_settings={"max_stale_read_s": 5}) as cluster:
        erased, body = create_fleet(cluster, 10)[3], create_body(100)
        with contextlib.closing(erased.select_node(2).connect()) as connection:
            cluster.pause_node(2)
            send_sync(erased, connection, 2, body)
            wait_for_response(erased, "PUT", "/uploads/2", body)
            request_erasure(erased)
            wait_for_purges(cluster, [0, 1])
            cluster.resume_node(2)
            with contextlib.suppress(ConnectionError):  # The node may close a connection that was idle.
                assert read_response(connection).status != 200
        wait_for_purges(cluster, [2])
        assert find_files(cluster, list_upload_patterns(100)) == set()


def erase_busy_client_during_pause(cluster, federation):
    """Return the erased client, and the clients that have sent a sync to the paused node afterwards."""
    erased, *readers = (client.select_node(2) for client in create_fleet(cluster, 5, federation))
    wait_for_response(erased, "PUT", "/uploads/2", body := create_body(20))

    def upload_sequence(sequence):
        wait_for_response(erased.select_node(sequence % 2), "PUT", f"/uploads/{sequence}", body)

    with contextlib.ExitStack() as resources:
        connections = [resources.enter_context(reader.connect()) for reader in readers]
        wait_for_response(readers[0], "GET", "/model")
        cluster.pause_node(2)
        list(resources.enter_context(ThreadPoolExecutor(6)).map(upload_sequence, range(3, 303)))
        request_erasure(erased)
        for reader, connection in zip(readers, connections, strict=True):
            send_sync(reader, connection, 2, body)
        cluster.resume_node(2)
        for reader, connection in zip(readers, connections, strict=True):
            with contextlib.suppress(ConnectionError):  # The node may close a connection that was idle.
                assert erased.client_id.encode() not in read_response(connection).body
            wait_for_response(reader, "PUT", "/uploads/2", body)
    return erased, readers


def test_resumed_node_blends_no_upload_of_a_client_that_was_erased_hundreds_of_uploads_later():
    """The resumed node must plan its round before it has caught up, which takes several trials."""
    with LocalCluster(3) as cluster:
        for trial_index in range(6):
            erased, readers = erase_busy_client_during_pause(cluster, f"f{trial_index}")
            for reader in readers:
                response = wait_for_response(reader.select_node(0), "GET", "/model")
                assert erased.client_id.encode() not in response.body
