"""An earlier release's history answers during its conversion, which continues after a restart."""

import contextlib
import sqlite3
import tarfile
from pathlib import Path
from unittest.mock import Mock

import msgspec
import pytest
from msgspec.structs import replace

from fedkin.ledger import records
from fedkin.ledger.database.damage import decode_row, encode_row
from fedkin.ledger.history.piece import DamagedPieceError
from fedkin.ledger.outcomes import Verdict
from fedkin.ledger.records import create_attempt_id
from fedkin.ledger.state import ClientRow, Model, Upload
from fedkin.migrations.database import history_conversion as conversion
from fedkin.protocol.messages import FederationSettings
from fedkin.protocol.schema import TensorSpec, compute_digest
from tests.ledger.records import LedgerDriver, create_blend
from tests.ledger.stored_history import copy_history, run_maintenance
from tests.ledger.test_database_damage import flip_last_bit
from tests.ledger.test_history_gap import install_snapshot
from tests.ledger.test_replica import list_retained_ids, open_replica


def extract_ledger(release, directory):
    with tarfile.open(Path(__file__).with_name(f"{release}-nodes-1.tar.xz")) as archive:
        for member in archive:
            if (name := Path(member.name).name) in ("ledger.sqlite", "ledger.sqlite-wal"):
                (directory / name).write_bytes(archive.extractfile(member).read())
    return directory / "ledger.sqlite"


def read_rows(path, source, row_type):
    with contextlib.closing(sqlite3.connect(path)) as connection:
        return [
            decode_row(source, data, row_type) for (data,) in connection.execute(f"SELECT data FROM {source}")
        ]


CURRENT = "WHERE federation IN (SELECT name FROM federations)"


@pytest.mark.parametrize("release", ["0.2.0", "0.3.0", "0.4.0"])
async def test_every_row_is_found_after_each_step_and_restart(tmp_path, monkeypatch, release):
    path = extract_ledger(release, tmp_path)
    uploads, models = (
        read_rows(path, f"uploads {CURRENT}", Upload),
        read_rows(path, f"models {CURRENT}", Model),
    )
    monkeypatch.setattr(conversion, "QUERIES_PER_STEP", 1)
    monkeypatch.setattr(conversion, "ROWS_PER_QUERY", len(uploads) // 3)
    step_count, has_work = 0, True
    while has_work:
        replica = open_replica(path, 1)
        history = replica.database.history
        assert await list_retained_ids(replica) == sorted(
            each.upload_id for each in uploads if replica.state.is_retained(each)
        )
        for upload in uploads:
            assert history.find_upload(upload.federation, upload.client_id, upload.sequence) == upload
        for model in models:
            client = replica.state.federations[model.federation].clients[model.client_id]
            expected = [] if client.is_version_erased(model.version) else [model]
            assert history.list_models(model.federation, model.client_id, model.version, 1) == expected
        has_work = progress = history.store.view.manifest.unconverted_rows
        while has_work and progress == history.store.view.manifest.unconverted_rows:
            assert replica.database.history_maintenance.run_step()
        replica.database.close()
        step_count += 1
    assert step_count > 3
    assert not any(tmp_path.glob("ledger-history/*.sqlite*"))


async def test_conversion_ends_below_the_disk_reserve(tmp_path):
    replica = open_replica(extract_ledger("0.4.0", tmp_path), 1)
    while replica.database.history_maintenance.run_step(has_space=False):
        pass
    assert not any(tmp_path.glob("ledger-history/*.sqlite*"))


async def test_damaged_row_is_converted_to_a_range_that_needs_repair(tmp_path):
    path = extract_ledger("0.4.0", tmp_path)
    damaged, intact, *_ = read_rows(path, f"uploads {CURRENT}", Upload)
    flip_last_bit(path, "uploads", f"upload_id = {damaged.upload_id}")
    replica = open_replica(path, 1)
    for _ in range(2):
        assert replica.find_uploads([intact.upload_id]) == [intact]
        with pytest.raises(DamagedPieceError):
            replica.find_uploads([damaged.upload_id])
        run_maintenance(replica)
    (piece,) = replica.database.history.store.list_damaged_pieces()
    assert piece.first_key == piece.last_key == damaged.upload_id


async def test_snapshot_keeps_no_unconverted_row_of_an_abandoned_history(tmp_path):
    """The receiver's rows after the last common time mark have other sequences and versions."""
    (tmp_path / "sender").mkdir()
    sender = open_replica(extract_ledger("0.4.0", tmp_path / "sender"), 1)
    sender.machine.apply(sender.state.cluster.position + 1, records.IncarnationRecord(1, 0, 0))
    await sender.write_checkpoint()
    run_maintenance(sender)
    mark, path = sender.state.cluster.time_marks[-1], extract_ledger("0.4.0", tmp_path)
    uploads = read_rows(path, f"uploads {CURRENT}", Upload)
    upload = next(each for each in uploads if each.upload_id > mark.upload_id)
    model = next(
        each for each in read_rows(path, f"models {CURRENT}", Model) if each.round_id > mark.position
    )
    with contextlib.closing(sqlite3.connect(path)) as connection, connection:
        query = "UPDATE uploads SET sequence = 1000, data = ? WHERE upload_id = ?"
        connection.execute(query, (encode_row(replace(upload, sequence=1000)), upload.upload_id))
        query = (
            "UPDATE models SET version = 1000, data = ? WHERE (federation, client_id, version) = (?, ?, ?)"
        )
        key = model.federation, model.client_id
        connection.execute(query, (encode_row(replace(model, version=1000)), *key, model.version))

    receiver = open_replica(path, 1)
    await install_snapshot(sender, receiver, tmp_path / "export")
    await copy_history(sender, receiver, tmp_path / "export")
    for _ in range(2):  # Before and after the conversion.
        receiver.database.close()
        history = (receiver := open_replica(path, 1)).database.history
        assert history.find_upload(upload.federation, upload.client_id, 1000) is None
        assert history.find_uploads([each.upload_id for each in uploads]) == sorted(
            uploads, key=lambda each: each.upload_id
        )
        assert history.list_models(*key, 1000, 100) == sender.database.history.list_models(*key, 1000, 100)
        run_maintenance(receiver)


async def test_latest_upload_whose_row_an_earlier_release_lost_is_retained_again(tmp_path):
    (tmp_path / "intact").mkdir()
    state = open_replica(extract_ledger("0.3.0", tmp_path / "intact"), 1).state
    upload = next(c.upload for each in state.federations.values() for c in each.clients_by_index if c.upload)
    with (
        contextlib.closing(sqlite3.connect(path := extract_ledger("0.3.0", tmp_path))) as connection,
        connection,
    ):
        connection.execute("DELETE FROM uploads WHERE upload_id = ?", (upload.upload_id,))
    assert upload.upload_id in await list_retained_ids(open_replica(path, 1))


@pytest.mark.parametrize(
    "step", ["ledger.database.database.upgrade_tables", "migrations.database.tables.write_clients"]
)
def test_state_is_converted_by_the_start_after_an_interrupted_one(tmp_path, monkeypatch, step):
    (tmp_path / "expected").mkdir()
    expected, path = (
        open_replica(extract_ledger("0.4.0", tmp_path / "expected"), 1),
        extract_ledger("0.4.0", tmp_path),
    )
    with monkeypatch.context() as patch, pytest.raises(InterruptedError):
        patch.setattr(f"fedkin.{step}", Mock(side_effect=InterruptedError))
        open_replica(path, 1)
    assert expected.state.federations
    assert open_replica(path, 1).state == expected.state


@pytest.mark.parametrize("digest", ["not hexadecimal", "ab" * 33, ""])
def test_invalid_digests_that_a_release_has_imported_become_zeros(tmp_path, digest):
    """0.4.0 did not check the digest of a receipt without bytes, and 0.3.0 not that of a model."""
    path = extract_ledger("0.4.0", tmp_path)
    upload, other_upload, *_ = read_rows(path, f"uploads {CURRENT}", Upload)
    client = next(each for each in read_rows(path, f"clients {CURRENT}", ClientRow) if each.model)
    model = client.model
    client.model = replace(model, blend=replace(model.blend, digest=digest))
    key = model.federation, model.client_id, model.version
    with contextlib.closing(sqlite3.connect(path)) as connection, connection:
        for table, row, condition, values in [
            ("uploads", replace(upload, digest=digest), "upload_id = ?", [upload.upload_id]),
            ("models", client.model, "federation = ? AND client_id = ? AND version = ?", key),
            ("clients", client, "federation = ? AND client_index = ?", [model.federation, client.index]),
        ]:
            query = f"UPDATE {table} SET data = ? WHERE {condition}"
            assert connection.execute(query, (encode_row(row), *values)).rowcount == 1
    replica, expected_model = (
        open_replica(path, 1),
        replace(model, blend=replace(model.blend, digest="0" * 64)),
    )
    assert replica.state.federations[model.federation].clients[model.client_id].model == expected_model
    for _ in range(2):
        assert replica.database.history.list_models(*key, 1) == [expected_model]
        assert replica.find_uploads([upload.upload_id, other_upload.upload_id]) == [
            replace(upload, digest="0" * 64),
            other_upload,
        ]
        run_maintenance(replica)
    assert not replica.database.history.store.view.earlier_history


def test_stored_model_with_too_many_neighbors_is_rebuilt_above_its_version(tmp_path):
    path = extract_ledger("0.4.0", tmp_path)
    client = next(each for each in read_rows(path, f"clients {CURRENT}", ClientRow) if each.model)
    client.model = replace(client.model, blend=create_blend([1] * 257))
    with contextlib.closing(sqlite3.connect(path)) as connection, connection:
        query = "UPDATE clients SET data = ? WHERE federation = ? AND client_index = ?"
        connection.execute(query, (encode_row(client), client.model.federation, client.index))
    converted = open_replica(path, 1).state.federations[client.model.federation].clients[client.client_id]
    assert converted.needs_model and converted.version > client.version
    assert (converted.upload, converted.token_hash) == (client.upload, client.token_hash)
    assert not converted.is_initial_version(client.version) and not converted.is_version_erased(
        client.version
    )


@pytest.mark.parametrize("neighbor_count", [0, 257])
@pytest.mark.parametrize(("format_version", "verdict"), [(6, Verdict.APPLIED), (7, Verdict.INVALID)])
def test_invalid_digest_in_a_released_log_entry_is_applied_as_by_its_release(
    format_version, verdict, neighbor_count
):
    driver, attempt_id, tensors = LedgerDriver(1), create_attempt_id(0), [TensorSpec("w", "F32", (2,))]
    driver.apply(records.InitialChunkRecord(attempt_id, 0, bytes(8)))
    driver.apply(
        records.FederationRecord(
            attempt_id, "g", tensors, compute_digest(bytes(8)), FederationSettings(), 9, "source"
        )
    )
    upload = replace(driver.create_upload("a", 1, federation="g"), digest="invalid", attempt_id=b"")
    model = Model("g", "a", 1, 1, 1, replace(create_blend([1] * neighbor_count), digest="invalid"))
    client = ClientRow("a", 0, "hash", 1, (1, 2), None, model, b"", 1)
    for record in (
        records.ImportUploadsRecord("g", 0, [records.ImportedUpload(1, 1, 1, upload)]),
        records.ImportRowsRecord("g", [msgspec.msgpack.encode(model)], [msgspec.msgpack.encode(client)]),
    ):
        assert driver.machine.apply(driver.cluster.position + 1, record, format_version).verdict is verdict
    clients = driver.machine.state.federations["g"].clients_by_index
    expected = (2, None) if neighbor_count else (1, "0" * 64)
    assert [(each.version, each.model and each.model.blend.digest) for each in clients] == [expected] * (
        verdict is Verdict.APPLIED
    )
