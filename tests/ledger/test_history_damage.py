"""A receipt or lineage that is intact on some node is neither lost nor answered as expired."""

import asyncio
import contextlib
import sys
import threading
from unittest.mock import Mock

from fedkin.client.transfer import move_federation
from fedkin.cluster.snapshots import ReadSnapshot, SnapshotExchange
from fedkin.ledger import lookups
from fedkin.ledger.history import maintenance, transfer
from fedkin.ledger.history.piece import DamagedPieceError
from fedkin.ledger.history.store import View
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import RawClient, create_body, create_parameters
from tests.ledger.stored_history import SEAL_EVERY_ROW, count_models, count_uploads, flip_bit, run_maintenance
from tests.ledger.test_database_damage import create_replica
from tests.ledger.test_replica import open_replica
from tests.server.test_invalidation import wait_for_response
from tests.server.test_side_failures import sync_model


async def test_checks_of_misses_do_not_delay_the_lookup_of_a_models_inputs(tmp_path):
    replica, release_event = await create_replica(tmp_path / "ledger", 3), threading.Event()
    client = replica.state.federations["f"].clients["a"]
    replica.database.history.find_upload = lambda *arguments: release_event.wait()
    misses = asyncio.gather(
        *(lookups.find_upload(replica, "f", client, 100) for _ in range(32)), return_exceptions=True
    )
    await asyncio.sleep(0)
    try:
        assert await lookups.find_uploads(replica, [client.upload.upload_id]) == [client.upload]
    finally:
        release_event.set()
        await misses


def test_single_node_answers_expired_for_a_moved_model_whose_erased_input_has_expired():
    """The model keeps its round id from the source, which is far above the destination's history horizon."""
    with LocalCluster(1) as source, LocalCluster(1) as destination:
        source.create_federation("f", create_parameters(size=10))
        erased, client = RawClient.enroll(source, "f", "erased"), RawClient.enroll(source, "f")
        for index in range(500):
            source.admin.update_settings("f", {"upload_retention_s": 1000 + index})
        for each in erased, client:
            sync_model(each, 1)
        # Unlike `erase_client`, the route alone rebuilds no model.
        admin = RawClient(source, source.admin_token, erased.prefix)
        assert admin.send("DELETE", "/data?confirm=erased").json == [client.client_id]
        move_federation(source.admin, destination.admin, "f", destination.endpoints, None)
        client.cluster = destination
        assert client.send("GET", "/models/1/lineage").status == 200
        destination.admin.update_settings("f", {"upload_retention_s": 1, "history_retention_s": 1})
        wait_until(lambda: client.send("GET", "/models/1/lineage").status != 200, "the receipt expires")
        client.send("GET", "/models/1/lineage").assert_error(410, "expired")


def test_running_node_repairs_damaged_and_deleted_history_files_from_its_peers():
    with LocalCluster(3, node_command=[sys.executable, "-c", SEAL_EVERY_ROW]) as cluster:
        cluster.create_federation("f", create_parameters(size=10))
        client, directory = RawClient.enroll(cluster, "f"), cluster.get_data_directory(0) / "ledger-history"
        for sequence in (1, 2, 3):
            sync_model(client, sequence)

        def read_lineage():
            response = client.send("GET", "/models/1/lineage")
            assert response.status in (200, 503)
            return response.status == 200 and response.json

        expected = wait_until(read_lineage, "node 0 answers")
        wait_until(lambda: count_models(directory.with_name("ledger.sqlite")) == 3, "it has a checkpoint")
        wait_until(lambda: not any(directory.glob("*.journal")), "it has sealed its rows")
        cluster.kill_node(0)
        paths = [*directory.glob("*.models"), *directory.glob("*.uploads")]
        for path in paths:
            if path.suffix == ".models":
                path.unlink()
            else:
                flip_bit(path, 100)
        cluster.start_node(0)
        assert wait_until(read_lineage, "node 0 answers again") == expected
        wait_until(lambda: not any(path.exists() for path in paths), "the scrub finds the other files", 120)
        assert not directory.with_name("damaged").exists()


def test_single_node_answers_expired_for_a_deleted_history_file_only_after_the_retention():
    with LocalCluster(1, node_command=[sys.executable, "-c", SEAL_EVERY_ROW]) as cluster:
        cluster.create_federation("f", create_parameters(size=10))
        client, directory = RawClient.enroll(cluster, "f"), cluster.get_data_directory(0) / "ledger-history"
        for sequence in (1, 2):
            sync_model(client, sequence)
        wait_until(lambda: count_models(directory.with_name("ledger.sqlite")) == 2, "it has a checkpoint")
        wait_until(lambda: not any(directory.glob("*.journal")), "it has sealed its rows")
        cluster.kill_node(0)
        for path in directory.glob("*.models"):
            path.unlink()
        cluster.start_node(0, wait=False)

        def read_status(path):
            with contextlib.suppress(OSError):
                return client.send("GET", path).status

        wait_until(lambda: read_status("/model") == 200, "the node serves", 120)
        client.send("GET", "/models/1/lineage").assert_error(503, "unavailable")
        cluster.admin.update_settings("f", {"upload_retention_s": 1, "history_retention_s": 1})
        wait_until(lambda: read_status("/models/1/lineage") == 410, "the lineage expires", 120)


async def test_rows_of_an_uncommitted_checkpoint_are_purged_from_an_idle_journal(tmp_path):
    (await create_replica(path := tmp_path / "ledger", 3)).database.close()
    with next(tmp_path.glob("ledger-history/*.journal")).open("ab") as file:
        file.write(b"uncommitted rows")
    replica = open_replica(path)
    assert not replica.database.history_maintenance.is_purged()
    run_maintenance(replica)
    assert replica.database.history_maintenance.is_purged() and count_models(path) == count_uploads(path) > 0
    assert not any(b"uncommitted rows" in each.read_bytes() for each in tmp_path.glob("ledger-history/*"))


async def test_piece_that_is_removed_while_its_damage_is_reported_needs_no_repair(tmp_path, monkeypatch):
    monkeypatch.setattr(maintenance, "MAX_JOURNAL_ROWS", 1)
    run_maintenance(replica := await create_replica(tmp_path / "ledger", 3))
    store, list_pieces = replica.database.history.store, View.list_pieces
    piece = store.view.list_pieces()[0]

    def list_and_remove(view):
        monkeypatch.setattr(View, "list_pieces", list_pieces)
        with store.open_change() as change:
            change.removed.append(piece)
        return list_pieces(view)

    monkeypatch.setattr(View, "list_pieces", list_and_remove)
    store.report_damage(DamagedPieceError(piece.path, "it is missing"))
    assert not replica.lacks_history


async def test_both_machines_of_a_node_read_their_exports(tmp_path):
    exchange = SnapshotExchange(Mock(), await create_replica(tmp_path / "ledger", 1), tmp_path / "snapshots")
    infos = [await exchange.create_export(1, lambda path: path.write_bytes(b"rows")) for _ in range(3)]
    assert len(list((tmp_path / "snapshots").iterdir())) == 2
    for info in infos[1:]:
        assert await exchange._read_snapshot(ReadSnapshot(1, info.snapshot_id, 0), []) == (True, [b"rows"])


async def test_snapshot_splits_the_retained_receipts_into_pieces_of_bounded_size(tmp_path, monkeypatch):
    monkeypatch.setattr(transfer, "MAX_ROW_COUNT", 2)
    monkeypatch.setattr(transfer, "MAX_PIECE_ROWS", 4)
    (sender := await create_replica(tmp_path / "sender", 10)).database.export_snapshot(tmp_path / "snapshot")
    await (receiver := open_replica(tmp_path / "receiver")).install_snapshot(tmp_path / "snapshot")
    assert max(each.info.row_count for each in receiver.database.history.store.view.list_pieces()) == 4
    upload_ids = range(1, sender.state.cluster.last_upload_id + 1)
    assert receiver.find_uploads(upload_ids) == sender.find_uploads(upload_ids)


def test_erasure_beside_unreadable_receipts_keeps_the_uploads_of_other_clients_usable():
    """The rollback makes an upload the latest again whose receipt was unreadable during the erasure."""
    with LocalCluster(1, node_command=[sys.executable, "-c", SEAL_EVERY_ROW]) as cluster:
        cluster.create_federation("f", create_parameters(size=10), weighting_rule="fedamp")
        erased, neighbor, client = (RawClient.enroll(cluster, "f", name) for name in "abc")
        body = create_body(1, 10)
        for each in (erased, neighbor, client):
            wait_for_response(each, "PUT", "/uploads/1?return=model", body)
        round_id = wait_for_response(client, "PUT", "/uploads/1", body).json["round_id"]
        wait_for_response(neighbor, "PUT", "/uploads/2?return=model", body)
        directory = cluster.get_data_directory(0) / "ledger-history"
        wait_until(lambda: count_models(directory.with_name("ledger.sqlite")) == 4, "it has a checkpoint")
        wait_until(lambda: not any(directory.glob("*.journal")), "it has sealed its rows")

        def restart_with_flipped_bits():
            cluster.kill_node(0)
            for path in paths:
                flip_bit(path, 100)
            cluster.start_node(0, wait=False)
            wait_until(lambda: cluster._fetch_page(0, "/servingz"), "the node serves", 120)

        paths = list(directory.glob("*.uploads"))
        restart_with_flipped_bits()
        admin = RawClient(cluster, cluster.admin_token, erased.prefix)
        assert wait_for_response(admin, "DELETE", "/data?confirm=a").json == ["b", "c"]
        restart_with_flipped_bits()

        cluster.admin.rollback_federation("f", to_round=round_id, confirm="f")
        wait_for_response(client, "GET", "/model")
        wait_for_response(client, "PUT", "/uploads/2?return=model", body)
        lineage = client.send("GET", f"/models/{client.send('GET').json['version']}/lineage").json["lineage"]
        assert [(each["client_id"], each["sequence"]) for each in lineage] == [("c", 2), ("b", 1)]


async def test_lookups_wait_for_their_threads_at_the_limit_of_threads(tmp_path, monkeypatch):
    replica = await create_replica(tmp_path / "ledger", 3)
    client = replica.state.federations["f"].clients["a"]
    monkeypatch.setattr(lookups, "LOOKUP_TIMEOUT_S", 60)
    with monkeypatch.context() as patch:
        patch.setattr(threading.Thread, "start", Mock(side_effect=RuntimeError("can't start new thread")))
        assert await lookups.find_uploads(replica, [client.upload.upload_id]) == [client.upload]
        assert (await lookups.find_upload(replica, "f", client, 1)).sequence == 1
