"""`max_storage_bytes`, the shares of a nearly full disk, and the usage report."""

import contextlib
import itertools
import json
import re

import pytest
from click.testing import CliRunner

from fedkin import UploadRefusedError
from fedkin.cli.federation import command
from fedkin.server.operations.usage import MAX_SERIES_COUNT
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import RawClient, create_body, create_parameters, read_metrics
from tests.server.test_slow_blends import create_patched_command

SIZE = 24_997
UPLOAD_BYTES = 100_000


def run_command(cluster, *arguments):
    result = CliRunner().invoke(
        command, [*map(str, arguments), "--admin-file", str(cluster.directory / "admin.toml")]
    )
    assert result.exit_code == 0, (result.output, result.exception)
    return result.output


def get_usage(cluster, name):
    return next(each for each in cluster.admin.list_usage() if each.name == name)


def send_sync(client, sequence):
    return client.send("PUT", f"/uploads/{sequence}?return=model", create_body(sequence, SIZE))


def test_concurrent_uploads_on_all_nodes_do_not_exceed_the_storage_limit():
    with LocalCluster(3) as cluster:
        cluster.create_federation("limited", create_parameters(size=SIZE))
        cluster.admin.update_settings("limited", {"max_storage_bytes": 4 * UPLOAD_BYTES})
        client, body = RawClient.enroll(cluster, "limited"), create_body(1, SIZE)
        headers = {"Content-Length": len(body), "Expect": "100-continue"}
        with contextlib.ExitStack() as stack:
            connections = []
            for sequence in range(1, 10):
                node = client.select_node(sequence % 3)
                node.get_highest_sequence()  # The node has applied the limit.
                connections.append(connection := stack.enter_context(node.connect()))
                connection.sendall(node.create_head("PUT", f"/uploads/{sequence}", headers))
                assert connection.recv(25) == b"HTTP/1.1 100 Continue\r\n\r\n"
            for connection in connections:
                connection.sendall(body)
            statuses = sorted(int(connection.recv(12)[9:]) for connection in connections)
        assert statuses == [200] * 4 + [503] * 5
        assert get_usage(cluster, "limited").storage_bytes == 4 * UPLOAD_BYTES


def test_storage_limit_refuses_only_new_uploads_of_its_federation_until_others_expire():
    with LocalCluster(3) as cluster:
        for name in ("limited", "other"):
            cluster.create_federation(name, create_parameters(size=SIZE))
        run_command(cluster, "configure", "limited", "--max-storage-bytes", "0.4MB", "--share", "2")
        client = RawClient.enroll(cluster, "limited")
        for sequence in range(1, 5):
            assert send_sync(client.select_node(sequence % 3), sequence).status == 200
        for index in range(3):
            assert client.select_node(index).get_highest_sequence() == 4
            refusal = send_sync(client.select_node(index), 5)
            refusal.assert_error(503, "upload_refused", "max_storage_bytes, 400000")
        usage = get_usage(cluster, "limited")
        assert (usage.storage_bytes, usage.share, usage.upload_count, usage.refusal_count) == (
            400_000,
            2,
            4,
            3,
        )
        assert 0 < usage.p50_latency_s <= usage.p99_latency_s
        assert "max_storage_bytes" in run_command(cluster, "usage")
        metrics = read_metrics(cluster)
        assert metrics["fedkin_federation_storage_ratio", "limited"] == 1
        assert metrics["fedkin_storage_limited_federations"] == 1
        assert send_sync(client, 4).status == client.send("GET", "/model").status == 200
        assert send_sync(RawClient.enroll(cluster, "other"), 1).status == 200
        with (
            cluster.create_client("limited", "library", timeout_s=1) as library_client,
            pytest.raises(UploadRefusedError, match="max_storage_bytes"),
        ):
            library_client.sync(create_parameters(1, SIZE))

        cluster.admin.update_settings("limited", {"upload_retention_s": 0})
        cluster.kill_node(1)
        cluster.start_node(1)
        for index in range(3):
            wait_until(
                lambda index=index: (
                    read_metrics(cluster, index)["fedkin_federation_storage_bytes", "limited"] == UPLOAD_BYTES
                ),
                "only the latest upload is retained",
            )
        cluster.admin.update_settings("limited", {"upload_retention_s": 3600})
        assert [send_sync(client.select_node(1), sequence).status for sequence in range(5, 9)] == [
            200
        ] * 3 + [503]
        run_command(cluster, "configure", "limited", "--max-storage-bytes", "none")
        assert client.get_highest_sequence() == 7
        assert send_sync(client, 8).status == 200


def test_restored_federation_is_not_charged_for_its_expired_uploads(tmp_path):
    with LocalCluster(1) as cluster:
        cluster.create_federation("f", create_parameters(size=SIZE), upload_retention_s=0)
        idle, client = RawClient.enroll(cluster, "f"), RawClient.enroll(cluster, "f")
        assert {
            send_sync(*each).status for each in [(idle, 1), *itertools.product([client], range(1, 9))]
        } == {200}
        wait_until(
            lambda: get_usage(cluster, "f").storage_bytes == 2 * UPLOAD_BYTES, "the older uploads expire"
        )
        cluster.admin.update_settings("f", {"upload_retention_s": 86_400})
        run_command(cluster, "backup", "f", tmp_path / "backup")
    with LocalCluster(1) as cluster:
        run_command(cluster, "restore", tmp_path / "backup")
        wait_until(lambda: get_usage(cluster, "f").storage_bytes is not None, "the uploads are counted")
        assert get_usage(cluster, "f").storage_bytes == 2 * UPLOAD_BYTES


def test_nearly_full_disk_first_refuses_the_federation_above_its_share():
    with LocalCluster(1, node_settings={"max_fragment_bytes": 200 * UPLOAD_BYTES}) as cluster:
        for name in ("large", "small"):
            cluster.create_federation(name, create_parameters(size=SIZE))
        large, small = RawClient.enroll(cluster, "large"), RawClient.enroll(cluster, "small")
        responses = (send_sync(large, sequence) for sequence in range(1, 200))
        next(each for each in responses if each.status != 200).assert_error(
            503, "upload_refused", "its share"
        )
        assert large.get_highest_sequence() > 150
        assert {send_sync(small, sequence).status for sequence in range(1, 6)} == {200}
        cluster.admin.update_settings("large", {"share": 100})
        wait_until(lambda: send_sync(large, 200).status == 200, "the federation is within its share")


def test_metrics_name_a_bounded_number_of_federations_and_the_report_names_all():
    with LocalCluster(1) as cluster:
        names = [f"f-{index:02}" for index in range(MAX_SERIES_COUNT + 5)]
        for name in names:
            cluster.create_federation(name, create_parameters(size=SIZE))
        assert send_sync(RawClient.enroll(cluster, names[-1]), 1).status == 200
        metrics = read_metrics(cluster)
        assert sum(key[0] == "fedkin_federation_recent_uploads" for key in metrics) == MAX_SERIES_COUNT
        assert metrics["fedkin_federation_recent_uploads", names[-1]] == 1
        assert [each["name"] for each in json.loads(run_command(cluster, "usage", "--json"))] == names


def test_node_that_has_not_counted_the_expired_uploads_does_not_report_the_storage_limit():
    statements = """
import asyncio
from fedkin.server.state.storage_usage import StorageUsage
StorageUsage._follow_expiries = lambda self: asyncio.Event().wait()
"""
    with LocalCluster(1, node_command=create_patched_command(statements)) as cluster:
        cluster.create_federation("limited", create_parameters(size=SIZE), upload_retention_s=1)
        client = RawClient.enroll(cluster, "limited")
        for sequence in range(1, 5):
            assert send_sync(client, sequence).status == 200
        wait_until(lambda: client.send("GET", "/uploads/3").status == 410, "three uploads have expired")
        cluster.admin.update_settings("limited", {"max_storage_bytes": 4 * UPLOAD_BYTES})
        send_sync(client, 5).assert_error(503, "upload_refused", "has not counted")


@pytest.mark.parametrize("is_wiped", [False, True])
def test_returning_node_accepts_its_first_upload_below_the_storage_limit(is_wiped):
    """Its count starts late, and a wiped node never gets the old receipts."""
    statements = """
import asyncio
from fedkin.cluster.history_exchange import HistoryExchange
from fedkin.server.operations.service import SyncService
from fedkin.server.state.storage_usage import StorageUsage

has_upload = asyncio.Event()

async def follow_expiries(self, original=StorageUsage._follow_expiries):
    if self._context.config.node_index == 2:
        await has_upload.wait()
    await original(self)

async def commit_upload(*arguments, original=SyncService._commit_upload, **options):
    asyncio.get_running_loop().call_later(0.2, has_upload.set)
    return await original(*arguments, **options)

StorageUsage._follow_expiries, SyncService._commit_upload = follow_expiries, commit_upload
HistoryExchange.run = lambda self: asyncio.Event().wait()
from fedkin.server.operations import service
service.UPLOAD_TIMEOUT_S = 30
"""
    with LocalCluster(3, node_command=create_patched_command(statements)) as cluster:
        cluster.create_federation("limited", create_parameters(size=SIZE), upload_retention_s=1)
        client = RawClient.enroll(cluster, "limited")
        for sequence in range(1, 9):
            wait_until(lambda sequence=sequence: send_sync(client, sequence).status == 200, "it is saved")
        wait_until(lambda: client.send("GET", "/uploads/7").status == 410, "seven uploads have expired")
        cluster.admin.update_settings("limited", {"max_storage_bytes": 4 * UPLOAD_BYTES})
        trim_path = cluster.get_data_directory(0) / "trim-bound.1"
        wait_until(trim_path.exists, "a wiped node needs a snapshot")
        cluster.wipe_node(2) if is_wiped else cluster.stop_node(2)
        cluster.start_node(2, wait=False)

        def is_serving():
            with contextlib.suppress(OSError):
                return RawClient(cluster, node_index=2).send("GET", "/servingz").status == 200

        def is_accepted():
            response = send_sync(client.select_node(2), 9)
            assert response.status == 200 or not re.search(b"counted|storage", response.body)
            return response.status == 200

        wait_until(is_serving, "node 2 serves", 120)
        wait_until(is_accepted, "node 2 accepts the upload")
        usages = RawClient(cluster, cluster.admin_token, node_index=2).send("GET", "/v1/usage").json
        assert usages[0]["storage_bytes"] <= 2 * UPLOAD_BYTES
