"""The nodes back up to the archive, and another cluster restores from it with no file."""

import glob
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pytest

from fedkin.client.admin.audit import audit_model, audit_uploads
from fedkin.cluster.local.node_process import wait_until
from fedkin.ledger.rules.imports import CLIENT_DECODER, MODEL_DECODER
from fedkin.protocol.names import hash_token
from fedkin.server.backup.formats import ClientPage, SegmentRows, decode_block
from fedkin.server.runtime.jobs import rank_nodes
from fedkin.testing import LocalCluster
from tests.archive.clusters import (
    create_federation,
    get_cluster_status,
    get_read_status,
    kill_nodes,
    revoke_client,
    send_admin_request,
    sync_client,
    unmount_archive,
)
from tests.http.raw_client import RawClient, read_metrics
from tests.object_store.s3_servers import run_minio
from tests.transfer.commands import resume_federation, run_command
from tests.transfer.long_histories import SYNC_COUNT, create_long_history, open_client, read_history

SETTINGS = {"archive_interval_s": 0.1}


def check_rehearsal_reads(rehearsal, clients):
    """It has each client's token, but admits a client only after a rotation."""
    for client in clients:
        assert rehearsal.admin.find_client("chain", client.client_id).token_hash == hash_token(client.token)
        token = rehearsal.admin.rotate_client("chain", client.client_id).token
        assert RawClient(rehearsal, token, client.prefix).send("GET", "/model").status == 200


def wait_for_backup(cluster, node_index=0):
    def is_current():
        send_admin_request(cluster, "GET", "/phase", node_index=node_index)  # A linearizable read.
        archive = get_cluster_status(cluster, node_index)["archive"]
        return archive["backup_lags_s"].get("chain") == 0 and not archive["incomplete_backups"]

    wait_until(is_current, "the backup has everything")


def sync_until_done(client, sequence):
    wait_until(lambda: sync_client(client, sequence).status == 200, "the sync succeeds")


@contextmanager
def restore_archive(archive, node_count=1, *resume_options):
    with LocalCluster(node_count, archive=archive, node_settings=SETTINGS) as cluster:
        run_command(cluster, "federation", "restore", "--from-archive", "chain")
        resume_federation(cluster, "chain", *resume_options)
        yield cluster


def wait_for_backfill(cluster):
    wait_until(lambda: not cluster.admin.get_phase("chain").backfill, "the backfill ends")


def list_objects(archive, kind="*"):
    # `Path.glob` raises if a node deletes a directory during the scan.
    return sorted(Path(archive, name) for name in glob.glob(f"backups/*/*.{kind}", root_dir=archive))


def check_site_loss(archive):
    writer_index = rank_nodes(((0, True), (1, True), (2, True)), "chain")[0]
    node_index = (writer_index + 1) % 3
    with LocalCluster(3, archive=archive, node_settings=SETTINGS) as lost:
        clients = create_long_history(lost, "chain", sync_count=8)
        lost.kill_node(writer_index)
        for client in clients:
            sync_until_done(client.select_node(node_index), 9)
        expected = read_history(lost, clients, node_index, sync_count=9)
        wait_for_backup(lost, node_index)
        lost.admin.revoke_client("chain", clients[0].client_id, should_wait=False)
        lost.admin.wait_for_archive("chain", invalidates_tokens=False)
        kill_nodes(lost)
    with LocalCluster(3, archive=archive, node_settings=SETTINGS) as restored:
        assert send_admin_request(restored, "PUT", "/archive-restore").status == 204
        wait_until(
            lambda: (status := restored.admin.get_phase("chain")).backfill or status.generation,
            "the import runs",
        )
        restored.kill_node(writer_index)
        run_command(restored, "federation", "restore", "--from-archive", "chain")
        resume_federation(restored, "chain")
        sync_until_done(open_client(restored, clients[1], node_index), 10)
        assert open_client(restored, clients[0], node_index).send("GET", "/model").status == 401
        wait_for_backfill(restored)
        assert read_history(restored, clients, node_index, sync_count=9) == expected
        assert audit_model(restored.admin, "chain", clients[2].client_id).problems == []


def test_site_loss_with_killed_writers_and_a_directory(tmp_path):
    check_site_loss(tmp_path / "archive")


def test_site_loss_with_killed_writers_and_s3(tmp_path):
    with run_minio(tmp_path) as url:
        check_site_loss(url)


def test_existing_history_is_backed_up_and_survives_two_losses(tmp_path):
    archive = tmp_path / "archive"
    with LocalCluster(1, directory=tmp_path / "cluster", archive=None) as cluster:
        clients = create_long_history(cluster, "chain")
        expected = read_history(cluster, clients)
    with LocalCluster(1, directory=tmp_path / "cluster", archive=archive, node_settings=SETTINGS) as cluster:
        wait_for_backup(cluster)
    for loss_count in 1, 2:
        with restore_archive(archive) as restored:
            sync_until_done(open_client(restored, clients[0]), SYNC_COUNT + loss_count)
            wait_for_backfill(restored)
            assert read_history(restored, clients) == expected
            wait_for_backup(restored)
            wait_until(lambda: len(list(archive.glob("backups/*"))) == 1, "the earlier backup is deleted")
            audit = audit_uploads(restored.admin)
            assert (audit.upload_count, audit.failures) == (len(clients) * SYNC_COUNT + loss_count, [])


def has_client_data(archive, client_id, payload_part):
    """Decode every stored lineage and client row. Objects can be replaced meanwhile."""
    try:
        pages = [
            decode_block(path.read_bytes(), ClientPage)
            for kind in ("clients", "manifest")
            for path in list_objects(archive, kind)
        ]
        segments = {
            each.name: each for page in pages if page.manifest for each in page.manifest.list_segments()
        }
        for path in list_objects(archive, "segment"):
            data, segment = path.read_bytes(), segments[path.name]
            rows = decode_block(data[segment.payload_bytes + segment.index_bytes :], SegmentRows)
            if payload_part in data or any(
                MODEL_DECODER.decode(row).client_id == client_id for row in rows.models
            ):
                return True
    except (FileNotFoundError, KeyError):
        return True
    clients = (CLIENT_DECODER.decode(row) for page in pages for row in page.clients)
    return any(client.client_id == client_id and (client.profile or client.model) for client in clients)


def test_erasure_and_deletion_reach_the_backup():
    with LocalCluster(1, node_settings=SETTINGS) as cluster:
        clients = create_federation(cluster, "abc")
        sync_until_done(clients[0], 12345)
        wait_for_backup(cluster)
        payload_part = np.full(4, 12345, np.float32).tobytes()
        assert any(payload_part in path.read_bytes() for path in list_objects(cluster.archive, "segment"))
        cluster.admin.erase_client("chain", "a", confirm="a")
        wait_until(lambda: not has_client_data(cluster.archive, "a", payload_part), "the erasure is done")
        wait_for_backup(cluster)
        with restore_archive(cluster.archive, 1, "--rehearsal") as rehearsal:
            assert rehearsal.admin.find_client("chain", "a").token_hash is None
            check_rehearsal_reads(rehearsal, clients[1:])
        cluster.admin.delete_federation("chain", confirm="chain")
        wait_until(lambda: not list_objects(cluster.archive), "the backup is deleted")
        assert "has no backup" in run_command(
            cluster, "federation", "restore", "--from-archive", "chain", exit_code=1
        )


def test_expiry_bounds_the_backup_and_keeps_the_inputs_of_current_models():
    with LocalCluster(1, node_settings=SETTINGS) as cluster:
        clients = create_long_history(cluster, "chain", sync_count=20)
        wait_for_backup(cluster)

        def count_rows():
            manifest = decode_block(
                list_objects(cluster.archive, "manifest")[-1].read_bytes(), ClientPage
            ).manifest
            return sum(each.payload_count for each in manifest.segments), sum(
                each.last_position > 0 for each in manifest.segments
            )

        assert count_rows()[0] == 20 * len(clients)
        cluster.admin.update_settings("chain", {"upload_retention_s": 1, "history_retention_s": 2})
        wait_until(
            lambda: (counts := count_rows())[0] < 10 * len(clients) and not counts[1], "the rows expire"
        )
        kill_nodes(cluster)
        with restore_archive(cluster.archive) as restored:
            for client in clients:
                assert audit_model(restored.admin, "chain", client.client_id).problems == []


def test_outage_delays_no_sync_and_shows_as_lag():
    with LocalCluster(1, node_settings=SETTINGS) as cluster:
        client, _ = create_federation(cluster)
        wait_for_backup(cluster)
        with unmount_archive(cluster):
            assert sync_client(client, 2).status == 200
            wait_until(
                lambda: read_metrics(cluster)["fedkin_backup_lag_seconds", "chain"] > 3, "the lag rises"
            )
            assert sync_client(client, 3).status == 200
        wait_for_backup(cluster)
        kill_nodes(cluster)
        with restore_archive(cluster.archive) as restored:
            assert restored.admin.get_upload("chain", "a", 3)["weight"][0] == 3


def test_former_owner_cannot_damage_the_backup(tmp_path):
    (archive := tmp_path / "archive").mkdir()
    (tmp_path / "mount").symlink_to(archive)
    with LocalCluster(1, archive=tmp_path / "mount", node_settings=SETTINGS) as former:
        clients = create_federation(former)
        wait_for_backup(former)
        former.pause_node(0)  # It does not answer the probe of `resume`, as across a partition.
        with unmount_archive(former), restore_archive(archive) as owner:
            former.resume_node(0)
            assert send_admin_request(former, "DELETE", "/clients/a/data?confirm=a").status == 202
            assert sync_client(clients[1], 7).status == 200
            sync_until_done(open_client(owner, clients[1]), 2)
            wait_for_backup(owner)
        wait_until(lambda: get_cluster_status(former)["fenced_federations"], "the former owner is fenced")
        send_admin_request(former, "DELETE", "?confirm=chain").assert_error(409, "conflict", "--rehearsal")
        resume_federation(former, "chain", "--rehearsal")
        assert send_admin_request(former, "DELETE", "?confirm=chain").status == 204
        with restore_archive(archive) as restored:
            sequences = [
                restored.admin.get_restore_report("chain").clients[index].restored_sequence
                for index in (0, 1)
            ]
            assert sequences == [1, 2]
            assert [get_read_status(restored, each) for each in clients] == [200, 200]
            assert revoke_client(restored, "a").status == 204


@pytest.mark.parametrize("damage", ["missing", "corrupt"])
def test_restore_survives_a_damaged_segment_and_the_owner_repairs_it(damage):
    with LocalCluster(1, node_settings=SETTINGS) as cluster:
        clients = create_federation(cluster, "abc")
        wait_for_backup(cluster)
        sync_until_done(clients[0], 2)
        wait_for_backup(cluster)
        for path in list_objects(cluster.archive, "segment")[:-1]:
            path.unlink() if damage == "missing" else path.write_bytes(path.read_bytes()[::-1])
        with LocalCluster(1, archive=cluster.archive, node_settings=SETTINGS) as rehearsal:
            output = run_command(rehearsal, "federation", "restore", "--from-archive", "chain", exit_code=4)
            assert "The latest uploads 1 of b, 1 of c are lost" in output
            resume_federation(rehearsal, "chain", "--rehearsal")
            check_rehearsal_reads(rehearsal, clients)
            assert rehearsal.admin.get_upload("chain", "a", 2)["weight"][0] == 2
            wait_for_backfill(rehearsal)
            cluster.admin.erase_client("chain", "c", confirm="c")  # It makes the owner read every segment.
            wait_until(
                lambda: (
                    len(list_objects(cluster.archive, "segment")) <= 2
                    and not path.exists()
                    and not list_objects(cluster.archive, "definition")[0].name.startswith(f"{1:012d}")
                ),
                "the owner writes the backup anew",
            )
            wait_for_backup(cluster)
            run_command(rehearsal, "federation", "restore", "--from-archive", "chain", "--replace")
            resume_federation(rehearsal, "chain", "--rehearsal")
            assert rehearsal.admin.get_upload("chain", "b", 1)["weight"][0] == 1
