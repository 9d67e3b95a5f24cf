"""The history gives the same answers from the journal and from pieces, and removes only what it may."""

import contextlib
import errno
import itertools
import random
from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

from fedkin.ledger.database import Database
from fedkin.ledger.history import maintenance, pacing, piece_writer, transfer
from fedkin.ledger.history.piece import DamagedPieceError, Piece
from fedkin.ledger.history.rows import MODELS, UPLOADS
from fedkin.ledger.records import CredentialChange, CredentialRecord, DeletionRecord, SettingsRecord
from fedkin.ledger.replica import Replica
from fedkin.protocol.errors import UnavailableError
from fedkin.protocol.messages import FederationSettings
from fedkin.server.maintenance.collection import Collector, find_garbage
from tests.ledger.records import CLIENT_IDS, LedgerDriver
from tests.ledger.stored_history import (
    copy_history,
    count_models,
    count_uploads,
    flip_bit,
    read_stored_rows,
    run_maintenance,
)
from tests.ledger.test_erasure import change_token, create_next_upload, erase_client
from tests.ledger.test_history_gap import install_snapshot
from tests.ledger.test_lifecycle import create_federation_record
from tests.ledger.test_replica import add_syncs, list_retained_ids, open_replica


@pytest.fixture(autouse=True)
def use_small_pieces(monkeypatch):
    monkeypatch.setattr(maintenance, "MAX_JOURNAL_ROWS", 8)
    monkeypatch.setattr(maintenance, "MERGED_PIECE_COUNT", 3)
    monkeypatch.setattr(piece_writer, "ROWS_PER_BLOCK", {"uploads": 5, "models": 3})


def sync_client(driver, generator, client_id):
    uploads = [
        driver.federation.clients[each].upload
        for each in generator.sample(CLIENT_IDS, generator.randrange(4))
    ]
    record = create_next_upload(
        driver, client_id, neighbor_upload_ids=[each.upload_id for each in uploads if each]
    )
    weights = np.array([generator.random() for _ in range(len(record.blend.weights) // 8)])
    blend = replace(record.blend, digest=generator.randbytes(32).hex(), weights=weights.tobytes())
    return driver.apply(replace(record, blend=blend))


async def create_history(path, sync_count):
    """Return a replica with one piece of each table, and the outcomes of its syncs."""
    replica, generator = open_replica(path), random.Random(0)
    driver = LedgerDriver(3, replica.machine)
    outcomes = [sync_client(driver, generator, generator.choice(CLIENT_IDS)) for _ in range(sync_count)]
    await replica.write_checkpoint()
    run_maintenance(replica)
    return replica, driver, outcomes


def assert_has_sync(history, outcome):
    upload, model = outcome.upload, outcome.model
    assert history.find_upload("f", upload.client_id, upload.sequence) == upload
    assert history.find_uploads([upload.upload_id]) == [upload]
    assert history.list_models("f", model.client_id, model.version, 1) == [model]


@pytest.mark.parametrize("seed", range(4))
async def test_answers_match_the_log_across_seals_merges_expiry_erasures_and_restarts(tmp_path, seed):
    generator, replica = random.Random(seed), open_replica(path := tmp_path / "ledger")
    driver = LedgerDriver(3, replica.machine, upload_retention_s=6, history_retention_s=40)
    outcomes = []
    for step in range(80):
        for client_id in generator.choices(CLIENT_IDS, [30, 30, 3, 1], k=generator.randrange(5)):
            outcomes.append(sync_client(driver, generator, client_id))
        if step % 30 == 29:
            erase_client(driver, "a")
            change_token(driver, "a", "hash")
        driver.advance_time(2)
        await replica.write_checkpoint()
        run_maintenance(replica)
        if step % 17 == 16:
            replica.database.close()
            driver.machine = (replica := open_replica(path)).machine
        history, retention = replica.database.history, driver.federation.retention
        uploads = [each.upload for each in outcomes]
        assert await list_retained_ids(replica) == [
            each.upload_id for each in uploads if replica.state.is_retained(each)
        ]
        for upload in uploads[step % 3 :: 3]:
            if upload.round_id > retention.receipt_horizon or replica.state.is_retained(upload):
                assert history.find_upload("f", upload.client_id, upload.sequence) == upload
        for client_id in CLIENT_IDS:
            client = driver.federation.clients[client_id]
            expected = [
                model
                for model in filter(None, (each.model for each in reversed(outcomes)))
                if model.client_id == client_id
                and model.round_id > retention.history_horizon
                and not client.is_version_erased(model.version)
            ]
            assert history.list_models("f", client_id, client.version, 1000) == expected
            input_ids = sorted({upload_id for model in expected for upload_id in model.get_upload_ids()})
            assert [each.upload_id for each in history.find_uploads(input_ids, "f")] == input_ids
    assert max(count_models(path), count_uploads(path)) < len(outcomes) / 2


async def test_export_omits_expired_receipts_before_their_removal_and_keeps_inputs(tmp_path):
    replica = open_replica(path := tmp_path / "ledger")
    driver = LedgerDriver(3, replica.machine, upload_retention_s=2, history_retention_s=60)
    _, pinned, _ = (driver.apply(create_next_upload(driver, each)).upload for each in "aba")
    await replica.write_checkpoint()
    driver.advance_time(50)
    driver.apply(create_next_upload(driver, "a", neighbor_upload_ids=[pinned.upload_id]))
    for client_id in "ab":
        driver.apply(create_next_upload(driver, client_id))
    driver.advance_time(30)
    await replica.write_checkpoint()
    assert pinned.round_id <= driver.federation.retention.receipt_horizon and count_uploads(path) == 6
    for limit in 1, 100:
        uploads = replica.database.history.list_uploads("f", 0, 100, limit)
        assert [each.upload_id for each in uploads] == [pinned.upload_id, 4, 5, 6][:limit]


@pytest.mark.parametrize("max_journal_rows", [8, 1000])
async def test_erasure_leaves_no_lineage_in_any_file(tmp_path, monkeypatch, max_journal_rows):
    monkeypatch.setattr(maintenance, "MAX_JOURNAL_ROWS", max_journal_rows)
    replica, driver, outcomes = await create_history(tmp_path / "ledger", 60)

    def count_stored_digests():
        content = b"".join(path.read_bytes() for path in (tmp_path / "ledger-history").iterdir())
        models = (each.model for each in outcomes if each.model.client_id == "a")
        return sum(bytes.fromhex(model.blend.digest) in content for model in models)

    erase_client(driver, "a")
    await replica.write_checkpoint()
    assert count_stored_digests() > 5
    assert not replica.database.history_maintenance.is_purged()
    run_maintenance(replica)
    assert (count_stored_digests(), replica.database.history_maintenance.is_purged()) == (0, True)
    for outcome in outcomes:
        if outcome.model.client_id != "a":
            assert_has_sync(replica.database.history, outcome)


async def test_import_under_a_deleted_name_neither_reads_nor_finds_the_old_history(tmp_path):
    replica, driver, outcomes = await create_history(path := tmp_path / "ledger", 30)
    old_paths = [piece.path for piece in replica.database.history.store.view.list_pieces()]
    for old_path in old_paths:
        old_path.write_bytes(b"unreadable")
    driver.apply(DeletionRecord("f"))
    driver.apply(create_federation_record(driver, "f", source_id="backup"))
    assert await replica.write_checkpoint()
    for each in replica, open_replica(path):
        assert each.database.history.find_upload("f", outcomes[0].upload.client_id, 1) is None
        assert await list_retained_ids(each) == []
    run_maintenance(replica)
    assert len(old_paths) == 2
    assert not any(each.exists() for each in old_paths)


@pytest.mark.parametrize("table", [UPLOADS, MODELS], ids=lambda table: table.name)
async def test_flipped_bit_changes_no_answer_and_is_repaired_from_a_peer(tmp_path, table):
    peer, driver, outcomes = await create_history(tmp_path / "peer", 12)
    keys = np.frombuffer(b"".join(each.upload.attempt_id for each in outcomes), "V16")
    replica, generator = await follow_log(path := tmp_path / "ledger", driver), random.Random(0)
    for _ in range(100):
        replica.database.close()
        history = (replica := open_replica(path)).database.history
        (piece,) = history.store.view.pieces[driver.federation.federation_id, table.name]
        flip_bit(piece.path, generator.randrange(piece.info.size_bytes), generator.randrange(8))
        for outcome in outcomes:
            with contextlib.suppress(UnavailableError):
                assert_has_sync(history, outcome)
        with contextlib.suppress(UnavailableError):
            assert not len(find_garbage(history, keys, 2**40))
        with pytest.raises(DamagedPieceError):
            piece.verify_file()
        repair_from_peer(history.store, piece, peer, tmp_path)
        assert not history.store.damaged_names
        assert read_stored_rows(path, table).tobytes() == read_stored_rows(tmp_path / "peer", table).tobytes()


def repair_from_peer(store, piece, peer, directory):
    ranges = transfer.list_damaged_ranges(piece)
    paths = [directory / f"patch-{index}" for index in range(len(ranges))]
    for (first_key, last_key), path in zip(ranges, paths, strict=True):
        transfer.export_piece(
            peer.database.history.store, piece.info.federation_id, piece.table, first_key - 1, last_key, path
        )
    transfer.repair_piece(store, piece, ranges, paths)


async def follow_log(path, driver):
    replica = open_replica(path)
    for position, record in enumerate(driver.log, 1):
        replica.machine.apply(position, record)
    await replica.write_checkpoint()
    run_maintenance(replica)
    return replica


@pytest.mark.parametrize("table", [UPLOADS, MODELS], ids=lambda table: table.name)
async def test_two_nodes_with_different_damage_repair_each_other_and_a_wiped_one(tmp_path, table):
    first, driver, outcomes = await create_history(tmp_path / "first", 30)
    replicas, pieces = [first, await follow_log(tmp_path / "second", driver)], []
    for replica, fraction in zip(replicas, (0.01, 0.4), strict=True):
        pieces += replica.database.history.store.view.pieces[driver.federation.federation_id, table.name]
        flip_bit(pieces[-1].path, int(fraction * pieces[-1].info.size_bytes))
    if table is UPLOADS:
        with pytest.raises(DamagedPieceError):
            first.database.export_snapshot(tmp_path / "damaged-export")
    for replica, piece, peer in zip(replicas, pieces, reversed(replicas), strict=True):
        assert len(transfer.list_damaged_ranges(piece)) == 1
        repair_from_peer(replica.database.history.store, piece, peer, tmp_path)
    await install_snapshot(first, wiped := open_replica(tmp_path / "wiped"), tmp_path / "export")
    await copy_history(replicas[1], wiped, tmp_path / "export")
    for replica, outcome in itertools.product([*replicas, wiped], outcomes):
        assert_has_sync(replica.database.history, outcome)


async def test_small_pieces_of_many_federations_are_merged_in_one_step(tmp_path, monkeypatch):
    monkeypatch.setattr(maintenance, "MERGED_PIECE_COUNT", 100)
    replica = open_replica(tmp_path / "ledger")
    driver, names = LedgerDriver(3, replica.machine), "ghij"
    for name in names:
        driver.apply(create_federation_record(driver, name))
        driver.apply(CredentialRecord(name, [CredentialChange("a", 0, "hash")]))
    for sequence in range(1, 16):
        for name in names:
            driver.apply(driver.create_upload("a", sequence, federation=name))
        if sequence % 5 == 0:
            await replica.write_checkpoint()
            run_maintenance(replica)
    monkeypatch.setattr(maintenance, "MERGED_PIECE_COUNT", 3)
    assert replica.database.history_maintenance.run_step()
    assert [each.info.row_count for each in replica.database.history.store.view.list_pieces()] == [15] * 4


@pytest.mark.parametrize(("sync_count", "is_paced"), [(3, True), (9, False)])
async def test_seal_starts_at_the_fraction_of_its_node_and_pauses_unless_it_is_behind(
    tmp_path, sync_count, is_paced
):
    replica, driver, _ = await create_history(tmp_path / "ledger", 0)
    for _ in range(sync_count):
        sync_client(driver, random.Random(0), "a")
    await replica.write_checkpoint()
    replica.database.history_maintenance.journal_fraction = 0.75
    assert replica.database.history_maintenance.run_step(pause=(pause := Mock()))
    assert (len(replica.database.history.store.view.list_pieces()), pause.called) == (2, is_paced)


async def test_step_that_a_stop_interrupts_changes_nothing(tmp_path, monkeypatch):
    monkeypatch.setattr(pacing, "_SLICE_S", 0)
    replica, driver, _ = await create_history(tmp_path / "ledger", 0)
    outcomes = [sync_client(driver, random.Random(0), "a") for _ in range(6)]
    await replica.write_checkpoint()
    stop_event = Mock(wait=Mock(side_effect=[False, False, True]))
    with pytest.raises(InterruptedError):
        replica.database.history_maintenance.run_step(pause=pacing.Pacer(stop_event).pause_if_due)
    run_maintenance(replica)
    assert len(list((tmp_path / "ledger-history").iterdir())) == 2
    for outcome in outcomes:
        assert_has_sync(replica.database.history, outcome)


async def test_uploads_that_filled_gaps_are_found_in_any_piece(tmp_path, monkeypatch):
    monkeypatch.setattr(maintenance, "MERGED_PIECE_COUNT", 100)
    replica = open_replica(tmp_path / "ledger")
    driver, uploads = LedgerDriver(3, replica.machine), {}
    for sequence in random.Random(0).sample(range(1, 61), 55):
        uploads[sequence] = driver.apply(driver.create_upload("a", sequence, [])).upload
        await replica.write_checkpoint()
        run_maintenance(replica)
    for sequence in range(1, 62):
        assert replica.database.history.find_upload("f", "a", sequence) == uploads.get(sequence)


@pytest.mark.parametrize("change", ["expiry", "erasure", "deletion", "import"])
async def test_removal_of_a_large_history_needs_the_space_of_one_piece(tmp_path, monkeypatch, change):
    monkeypatch.setattr(maintenance, "MAX_PIECE_ROWS", 20)
    replica, driver, _ = await create_history(path := tmp_path / "ledger", 0)
    for sequence in range(1, 200, 2):
        add_syncs(driver, [sequence, sequence + 1])
        await replica.write_checkpoint()
        run_maintenance(replica)
    if change == "expiry":
        driver.apply(SettingsRecord("f", 1, FederationSettings(upload_retention_s=2, history_retention_s=2)))
        driver.advance_time(30)
    elif change == "erasure":
        erase_client(driver, "a")
    else:
        driver.apply(DeletionRecord("f"))
        if change == "import":
            driver.apply(create_federation_record(driver, "f", source_id="backup"))
    await replica.write_checkpoint()
    store, added_counts = replica.database.history.store, []
    commit_edit = store._commit_edit
    store._commit_edit = lambda edit: (
        added_counts.append(sum(each.row_count for each in edit.added)),
        commit_edit(edit),
    )
    run_maintenance(replica)
    assert max(added_counts) <= 20
    assert (count_uploads(path), count_models(path)) == {"expiry": (2, 0), "erasure": (400, 200)}.get(
        change, (0, 0)
    )


@pytest.mark.parametrize("is_copy", [False, True])
async def test_import_under_a_deleted_name_is_replayed_after_a_crash_before_its_checkpoint(tmp_path, is_copy):
    replica, driver, outcomes = await create_history(path := tmp_path / "ledger", 30)
    position = driver.cluster.position
    driver.apply(DeletionRecord("f"))
    driver.apply(create_federation_record(driver, "f", source_id="backup"))
    run_maintenance(replica)
    replica.database.close()
    replica = Replica(Database(path, 3, is_copy=is_copy))
    assert_has_sync(replica.database.history, outcomes[0])
    for index, record in enumerate(driver.log[position:], position + 1):
        replica.machine.apply(index, record)
    await replica.write_checkpoint()
    run_maintenance(replica)
    assert (replica.state.federations["f"].lifecycle.phase, count_uploads(path)) == ("importing", 0)


async def test_erased_lineages_from_the_journal_of_a_peer_are_purged(tmp_path, monkeypatch):
    monkeypatch.setattr(maintenance, "MAX_JOURNAL_ROWS", 1000)
    sender, driver, _ = await create_history(tmp_path / "sender", 20)
    erase_client(driver, "a")
    await sender.write_checkpoint()
    await install_snapshot(sender, receiver := open_replica(path := tmp_path / "ledger"), tmp_path / "export")
    run_maintenance(receiver)
    await copy_history(sender, receiver, tmp_path / "export")
    assert not receiver.database.history_maintenance.is_purged()
    run_maintenance(receiver)
    assert b"a" not in read_stored_rows(path, MODELS)["client_id"]


async def test_journal_of_a_failed_first_checkpoint_is_removed(tmp_path, monkeypatch):
    replica, driver, _ = await create_history(tmp_path / "ledger", 0)
    add_syncs(driver, [1])
    with monkeypatch.context() as patch:
        patch.setattr("os.fdatasync", Mock(side_effect=OSError(errno.ENOSPC, "No space left on device")))
        assert not await replica.write_checkpoint()
    run_maintenance(replica)
    assert not any((tmp_path / "ledger-history").iterdir())


async def test_damage_without_a_repair_stops_no_collection_of_other_uploads(tmp_path):
    replica = open_replica(tmp_path / "ledger")
    driver = LedgerDriver(3, replica.machine, upload_retention_s=2)
    driver.apply(create_federation_record(driver, "g"))
    driver.apply(CredentialRecord("g", [CredentialChange("a", 0, "hash")]))
    driver.apply(SettingsRecord("g", 1, FederationSettings(upload_retention_s=2)))
    for sequence in range(1, 11):
        add_syncs(driver, [sequence])
        driver.apply(driver.create_upload("a", sequence, federation="g"))
    await replica.write_checkpoint()
    run_maintenance(replica)
    (piece,) = replica.database.history.store.view.pieces[driver.federation.federation_id, UPLOADS.name]
    flip_bit(piece.path, 0)
    collector = Collector(replica, Mock())
    driver.advance_time(20)
    await replica.write_checkpoint()
    assert collector.delete_expired_keys() == 9


async def test_files_of_an_uncommitted_checkpoint_or_seal_are_ignored_and_removed(tmp_path):
    replica, driver, outcomes = await create_history(path := tmp_path / "ledger", 2)
    (journal_path,) = (tmp_path / "ledger-history").iterdir()
    with journal_path.open("ab") as file:
        file.write(b"torn" * 10)
    (orphan_path := journal_path.with_suffix(".models")).write_bytes(b"torn")
    driver.machine = (replica := open_replica(path)).machine
    outcomes.append(sync_client(driver, random.Random(1), "a"))
    await replica.write_checkpoint()
    run_maintenance(replica)
    assert not orphan_path.exists()
    for outcome in outcomes:
        assert_has_sync(open_replica(path).database.history, outcome)


async def test_collection_reads_only_the_federation_whose_uploads_have_expired(tmp_path, monkeypatch):
    replica = open_replica(tmp_path / "ledger")
    driver = LedgerDriver(3, replica.machine)
    driver.apply(create_federation_record(driver, "g"))
    driver.apply(CredentialRecord("g", [CredentialChange("a", 0, "hash")]))
    driver.apply(SettingsRecord("g", 1, FederationSettings(upload_retention_s=2)))
    uploads = []
    for sequence in range(1, 11):
        add_syncs(driver, [sequence])
        uploads.append(driver.apply(driver.create_upload("a", sequence, federation="g")).upload)
    await replica.write_checkpoint()
    run_maintenance(replica)
    deleted_keys, read_ids = set(), set()

    class Fragments:
        def delete_keys(self, keys):
            deleted_keys.update(key[1:] for key in keys.tolist())

    def read_block(piece, *arguments, original=Piece.read_block):
        read_ids.add(piece.info.federation_id)
        return original(piece, *arguments)

    monkeypatch.setattr(Piece, "read_block", read_block)
    collector = Collector(replica, Fragments())
    for expected_count in 9, 1:  # The latest upload stays pinned until the next one.
        driver.advance_time(20)
        await replica.write_checkpoint()
        assert collector.delete_expired_keys() == expected_count
        driver.apply(driver.create_upload("a", 11, federation="g"))
    assert deleted_keys == {upload.attempt_id[1:] for upload in uploads}
    assert read_ids == {replica.state.federations["g"].federation_id}
