"""Cases in which a node cannot know more, and its true answers. See journal/cluster-limits.md."""

import contextlib
import select

from fedkin.client import transfer
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import RawClient, create_body
from tests.http.test_closed_gaps import BODY, send_request, send_uploads
from tests.http.test_overload import FULL_QUEUE_STATEMENTS
from tests.server.test_side_failures import sync_model
from tests.server.test_slow_blends import create_patched_command, enroll_client
from tests.storage.test_fragments import flip_bit


def test_corrupt_fragment_shows_in_the_status_only_once_an_audit_has_read_it():
    command = create_patched_command(
        "from fedkin.server.maintenance import scrubbing\nscrubbing._PASS_INTERVAL_S = 1e6"
    )
    with LocalCluster(1, node_command=command) as cluster:
        client = enroll_client(cluster)
        for sequence in (1, 2):
            sync_model(client, sequence)
        (path,) = (cluster.get_data_directory(0) / "segments").glob("*.segment")
        flip_bit(path, path.read_bytes().rindex(b"FKSR") + 64)
        (node,) = cluster.admin.get_cluster_status().nodes
        assert (node.state, node.lost_upload_count) == ("ready", 0)
        assert [each.is_durable for each in cluster.admin.verify_uploads(limit=10)] == [True, False]
        wait_until(
            lambda: cluster.admin.get_cluster_status().nodes[0].lost_upload_count == 1, "it is reported"
        )


def test_upload_beyond_the_memory_of_a_full_queue_is_refused_before_its_body_and_never_applied():
    size, command = 100_000, create_patched_command(FULL_QUEUE_STATEMENTS)
    body = create_body(1, size)
    settings = {"max_admitted_bytes": 16 * len(body)}
    with (
        LocalCluster(1, node_command=command, node_settings=settings) as cluster,
        contextlib.ExitStack() as stack,
    ):
        clients = [enroll_client(cluster, size=size), *(RawClient.enroll(cluster, "f") for _ in range(2))]
        (marker_path := cluster.directory / "node-0" / "node.toml.full").touch()
        connections = {stack.enter_context(client.connect()): client for client in clients}
        for connection, client in connections.items():
            connection.sendall(client.create_head("PUT", "/uploads/1", {"Content-Length": len(body)}))
        (refused,), _, _ = select.select(connections, [], [], 60)
        assert refused.recv(12) == b"HTTP/1.1 503"
        for connection in connections:
            connection.sendall(body)
            connection.close()
        refused_client = connections.pop(refused)
        wait_until(
            lambda: all(each.get_highest_sequence() for each in connections.values()), "the others apply"
        )
        assert refused_client.get_highest_sequence() == 0
        marker_path.unlink()
        wait_until(
            lambda: refused_client.send("PUT", "/uploads/1", body).status == 200, "its retry is applied"
        )


def test_lagging_node_without_a_quorum_refuses_a_repetition_like_a_new_upload():
    """Node 2 has missed upload 1, so nothing tells it from upload 2. Each refusal is true of its attempt."""
    with LocalCluster(3) as cluster:
        client = enroll_client(cluster, size=4)
        cluster.kill_node(2)
        receipt = send_request(client, "PUT", 1).json
        for index in (0, 1):
            cluster.kill_node(index)
        cluster.start_node(2, wait=False)

        def send_upload(sequence):
            with contextlib.suppress(OSError):
                return client.select_node(2).send("PUT", f"/uploads/{sequence}", BODY, {"Prefer": "failover"})

        wait_until(lambda: send_upload(1), "node 2 answers", 120)
        for sequence in (1, 2):
            send_upload(sequence).assert_error(503, "upload_refused")
        cluster.start_node(0, wait=False)
        assert send_request(client.select_node(2), "PUT", 1).json == receipt
        send_request(client.select_node(2), "GET", 2).assert_error(404, "not_found")


def test_status_after_a_restore_is_the_same_for_an_old_retry_and_a_new_upload(tmp_path):
    """Only `sequence_floor` can cover the lost sequences: `highest_sequence` must stay true for the twin."""
    with LocalCluster(1) as cluster:
        client, twin = enroll_client(cluster, size=4), RawClient.enroll(cluster, "f")
        transfer.back_up_federation(cluster.admin, "f", tmp_path / "backup")
        send_uploads(client, [1, 2, 3])
        transfer.restore_federation(cluster.admin, tmp_path / "backup", replaces=True)
        cluster.admin.resume_federation("f", confirm="f", take_over=True, keep_training=True)
        for each in client, twin:
            send_uploads(each, [1])
        status, twin_status = (each.send("GET").json | {"client_id": ""} for each in (client, twin))
        assert status == twin_status
        assert status["highest_sequence"] == 1 and status["sequence_floor"] >= 3
