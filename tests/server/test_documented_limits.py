"""Cases in which a node knows too little: what holds, and what is open. See journal/cluster-limits.md."""

import contextlib
import select
import time

import pytest

from fedkin.client import transfer
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.cluster.test_cluster_commands import run_command
from tests.http.raw_client import RawClient, create_body
from tests.http.test_closed_gaps import BODY, send_request, send_uploads
from tests.http.test_overload import FULL_QUEUE_STATEMENTS
from tests.server.test_side_failures import sync_model
from tests.server.test_slow_blends import create_patched_command, enroll_client
from tests.storage.test_fragments import flip_bit


def mark_open(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@pytest.mark.parametrize(
    "is_audited", [True, pytest.param(False, marks=mark_open("only a read or the scrub finds a flipped bit"))]
)
def test_corrupt_fragment_shows_in_the_status(is_audited):
    command = create_patched_command(
        "from fedkin.server.maintenance import scrubbing\nscrubbing._PASS_INTERVAL_S = 1e6"
    )
    with LocalCluster(1, node_command=command) as cluster:
        client = enroll_client(cluster)
        for sequence in (1, 2):
            sync_model(client, sequence)
        (path,) = (cluster.get_data_directory(0) / "segments").glob("*.segment")
        flip_bit(path, path.read_bytes().rindex(b"FKSR") + 64)
        if not is_audited:
            (node,) = cluster.admin.get_cluster_status().nodes
            assert node.state != "ready" or node.lost_upload_count
        assert [each.is_durable for each in cluster.admin.verify_uploads(limit=10)] == [True, False]
        wait_until(
            lambda: cluster.admin.get_cluster_status().nodes[0].lost_upload_count == 1, "it is reported"
        )


@pytest.mark.parametrize(
    "has_read_refusal", [True, pytest.param(False, marks=mark_open("it is refused before its body arrives"))]
)
def test_upload_beyond_the_memory_of_a_full_queue_is_applied_unless_its_client_read_a_refusal(
    has_read_refusal,
):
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
        assert not has_read_refusal or refused.recv(12) == b"HTTP/1.1 503"
        for connection in connections:
            connection.sendall(body)
            connection.close()
        refused_client = connections.pop(refused)
        wait_until(
            lambda: all(each.get_highest_sequence() for each in connections.values()), "the others apply"
        )
        assert refused_client.get_highest_sequence() == (0 if has_read_refusal else 1)
        marker_path.unlink()
        wait_until(
            lambda: refused_client.send("PUT", "/uploads/1", body).status == 200, "its retry is applied"
        )


@pytest.mark.parametrize("is_behind_proxy", [False, True])
def test_lagging_node_without_a_quorum_refuses_only_what_cannot_have_been_applied(is_behind_proxy):
    """Node 2 has missed upload 1. A refusal is true of a direct attempt, but not of a proxy's repetition."""
    headers = {"Prefer": "failover"} | ({"X-Forwarded-For": "192.0.2.1"} if is_behind_proxy else {})
    with LocalCluster(3) as cluster:
        client = enroll_client(cluster, size=4)
        cluster.kill_node(2)
        receipt = send_request(client, "PUT", 1).json
        for index in (0, 1):
            cluster.kill_node(index)
        cluster.start_node(2, wait=False)

        def send_upload(sequence):
            with contextlib.suppress(OSError):
                return client.select_node(2).send("PUT", f"/uploads/{sequence}", BODY, headers)

        wait_until(lambda: send_upload(1), "node 2 answers", 120)
        if is_behind_proxy:
            assert send_upload(1).status == 504
        else:
            for sequence in (1, 2):
                send_upload(sequence).assert_error(503, "upload_refused")
        cluster.start_node(0, wait=False)
        assert send_request(client.select_node(2), "PUT", 1).json == receipt
        send_request(client.select_node(2), "GET", 2).assert_error(404, "not_found")


@pytest.mark.parametrize(
    "field",
    [
        "sequence_floor",
        pytest.param("highest_sequence", marks=mark_open("an old retry looks like a new upload")),
    ],
)
def test_status_after_a_restore_and_an_old_retry_covers_the_lost_sequences(tmp_path, field):
    """`highest_sequence` must stay true for the twin, whose upload is new."""
    with LocalCluster(1) as cluster:
        client, twin = enroll_client(cluster, size=4), RawClient.enroll(cluster, "f")
        transfer.back_up_federation(cluster.admin, "f", tmp_path / "backup")
        send_uploads(client, [1, 2, 3])
        transfer.restore_federation(cluster.admin, tmp_path / "backup", replaces=True)
        cluster.admin.resume_federation("f", confirm="f", take_over=True, keep_training=True)
        for each in client, twin:
            send_uploads(each, [1])
        twin_status = twin.send("GET").json
        assert twin_status["highest_sequence"] == 1 and twin_status["sequence_floor"] >= 3
        assert client.send("GET").json[field] >= 3


def test_status_has_the_age_of_the_last_complete_scrub_also_after_a_restart():
    with LocalCluster(1) as cluster:

        def get_age_s():
            return cluster.admin.get_cluster_status().nodes[0].scrub_age_s

        sync_model(enroll_client(cluster), 1)
        wait_until(lambda: get_age_s() is not None, "a pass ends")
        cluster.stop_node(0)
        (cluster.get_data_directory(0) / "scrub-end.1").write_text(str(int(time.time()) - 7200))
        path = cluster.directory / "node-0/node.toml"
        path.write_text(f"scrub_bytes_per_s = 1\n{path.read_text()}")
        cluster.start_node(0)
        assert get_age_s() >= 7200
        assert "over its fragments within 2." in run_command("status", "--admin-file", cluster.admin_path)
