"""A move or a restore serves before its old uploads and lineages arrive."""

import pytest

from fedkin.client import transfer
from fedkin.client.admin.audit import audit_model, audit_uploads
from fedkin.client.transfer.backup_file import read_backup, write_backup
from fedkin.cluster.local.node_process import wait_until
from fedkin.protocol.errors import ConfigurationError, ConflictError
from fedkin.testing import LocalCluster
from tests.transfer.commands import get_status, run_command
from tests.transfer.interruptions import InterruptingAdmin, Interruption, move_until
from tests.transfer.long_histories import (
    SYNC_COUNT,
    create_long_history,
    open_client,
    read_history,
    sync_client,
)


@pytest.fixture(scope="module")
def backup(tmp_path_factory):
    path = tmp_path_factory.mktemp("backfill") / "backup"
    with LocalCluster(1, archive=None) as cluster:
        clients = create_long_history(cluster, "chain")
        transfer.back_up_federation(cluster.admin, "chain", path)
        return path, clients, read_history(cluster, clients[1:])


def restore_until_it_serves(cluster, path):
    with InterruptingAdmin(cluster, b"suspended") as admin, pytest.raises(Interruption):
        transfer.restore_federation(admin, path)
    cluster.admin.resume_federation("chain", confirm="chain", take_over=True, trust_credentials=True)


def check_service_without_history(cluster, client):
    client = open_client(cluster, client)
    assert audit_model(cluster.admin, "chain", client.client_id).problems == []
    assert sync_client(client, SYNC_COUNT + 1).status == 200
    for response in client.send("GET", "/models/1/lineage"), sync_client(client, 1):
        assert response.status in (503, 504) and "still being copied" in response.json["message"]
    assert client.get_highest_sequence() == SYNC_COUNT + 1
    assert "BACKFILL" in get_status(cluster, exit_code=5)


def test_restore_serves_first_and_an_erasure_reaches_its_backfill(backup, tmp_path):
    path, (erased, *clients), expected = backup
    with LocalCluster(3) as cluster:
        restore_until_it_serves(cluster, path)
        cluster.wait_until_ready()
        check_service_without_history(cluster, clients[0])
        with pytest.raises(ConflictError, match="still lacks old uploads"):
            transfer.back_up_federation(cluster.admin, "chain", tmp_path / "incomplete")
        cluster.admin.erase_client("chain", erased.client_id, confirm=erased.client_id)
        cluster.kill_node(2)
        with InterruptingAdmin(cluster, b"backfill/uploads") as admin, pytest.raises(Interruption):
            transfer.restore_federation(admin, path)
        run_command(cluster, "federation", "restore", path)
        cluster.start_node(2)
        cluster.wait_until_ready()
        cluster.kill_node(0)
        wait_until(
            lambda: sync_client(open_client(cluster, clients[1], 2), SYNC_COUNT + 1).status == 200,
            "it fails over",
        )
        assert read_history(cluster, clients, node_index=2) == expected
        audit = audit_uploads(cluster.admin)
        assert audit.upload_count == len(clients) * SYNC_COUNT + 2
        erased = open_client(cluster, erased, 2)
        erased.token = cluster.admin_token
        assert [erased.send("GET", each).status for each in ("/uploads/1", "/models/1/lineage")] == [410, 410]


def test_move_serves_first_and_its_source_stays_until_the_backfill_ends(backup):
    path, clients, expected = backup
    with LocalCluster(1) as source, LocalCluster(1) as destination:
        create_long_history(destination, "other", sync_count=1)  # So that the ids get an offset.
        transfer.restore_federation(source.admin, path)
        source.admin.resume_federation("chain", confirm="chain", take_over=True, trust_credentials=True)
        move_until(source, destination, b"export/pages", b"")
        assert sync_client(open_client(source, clients[1]), SYNC_COUNT + 1).status == 200
        move_until(source, destination, b"export/backfill", b"")
        destination.wait_until_ready()
        check_service_without_history(destination, clients[0])
        with pytest.raises(ConflictError, match="repeat the move"):
            source.admin.delete_federation("chain", confirm="chain")
        run_command(source, "federation", "move", "chain", "--to", destination.admin_path)
        source.admin.delete_federation("chain", confirm="chain")
        assert read_history(destination, clients[1:]) == expected
        assert audit_model(destination.admin, "chain", clients[1].client_id).problems == []


def test_backfill_of_a_truncated_file_can_be_abandoned(backup, tmp_path):
    path, clients, _ = backup
    (truncated_path := tmp_path / "truncated").write_bytes(path.read_bytes()[: path.stat().st_size // 2])
    with LocalCluster(1) as cluster:
        assert "truncated" in run_command(cluster, "federation", "restore", truncated_path, exit_code=1)
        cluster.admin.resume_federation("chain", confirm="chain", take_over=True, trust_credentials=True)
        run_command(cluster, "federation", "abandon-backfill", "chain", "--confirm", "chain")
        client = open_client(cluster, clients[0])
        assert [client.send("GET", each).status for each in ("/model", "/models/1/lineage")] == [200, 410]


@pytest.mark.parametrize("index", [1, 4, -2, -1])
def test_verification_finds_a_missing_frame(index, backup, tmp_path):
    frames = list(read_backup(backup[0]))
    del frames[index]
    write_backup(tmp_path / "damaged", frames)
    with pytest.raises(ConfigurationError):
        transfer.verify_backup(tmp_path / "damaged")


def test_storage_usage_counts_the_uploads_of_a_backfill(backup):
    path, clients, _ = backup
    with LocalCluster(1) as cluster:
        restore_until_it_serves(cluster, path)
        wait_until(lambda: cluster.admin.list_usage()[0].storage_bytes, "the required uploads are counted")
        run_command(cluster, "federation", "restore", path)
        expected_bytes = len(clients) * SYNC_COUNT * 7 * 4
        wait_until(lambda: cluster.admin.list_usage()[0].storage_bytes == expected_bytes, "all are counted")


@pytest.mark.parametrize("has_expired_uploads", [False, True])
def test_storage_usage_includes_a_pending_backfill(tmp_path, has_expired_uploads):
    def get_storage_bytes(cluster):
        return cluster.admin.list_usage()[0].storage_bytes

    with LocalCluster(1, archive=None) as source:
        clients = create_long_history(source, "chain")
        if has_expired_uploads:
            all_bytes = get_storage_bytes(source)
            source.admin.update_settings("chain", {"upload_retention_s": 1})
            wait_until(
                lambda: (get_storage_bytes(source) or all_bytes) < all_bytes / 4, "most uploads expire"
            )
            source.admin.update_settings("chain", {"upload_retention_s": 3600})
            for sequence in range(SYNC_COUNT + 1, SYNC_COUNT + 100):
                assert sync_client(clients[0], sequence).status == 200
        max_bytes = get_storage_bytes(source)
        transfer.back_up_federation(source.admin, "chain", tmp_path / "file")
        min_bytes = get_storage_bytes(source)
    with LocalCluster(1) as cluster:
        restore_until_it_serves(cluster, tmp_path / "file")
        wait_until(lambda: get_storage_bytes(cluster), "the uploads are counted")
        assert min_bytes <= get_storage_bytes(cluster) <= max_bytes
