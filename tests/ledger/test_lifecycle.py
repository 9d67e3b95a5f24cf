"""The rules of phases, erasures and imports, and their rows in the database."""

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedkin.ledger.database import Database, create_checkpoint
from fedkin.ledger.outcomes import Changes, Verdict
from fedkin.ledger.records import (
    CopiedDiskRecord,
    CredentialChange,
    CredentialRecord,
    DeletionRecord,
    ErasureRecord,
    FederationRecord,
    ImportedUpload,
    ImportUploadsRecord,
    InitialChunkRecord,
    PhaseRecord,
    create_attempt_id,
    decode_entry,
    encode_entry,
)
from fedkin.protocol.messages import FederationSettings
from fedkin.protocol.schema import TensorSpec, compute_digest
from tests.ledger.records import LedgerDriver


def create_federation_record(driver, name, **options):
    attempt_id, payload = create_attempt_id(driver.cluster.position), bytes(4)
    driver.apply(InitialChunkRecord(attempt_id, 0, payload))
    tensors = [TensorSpec("w", "F32", (1,))]
    return FederationRecord(
        attempt_id, name, tensors, compute_digest(payload), FederationSettings(), **options
    )


def write_checkpoint(driver, database):
    database.write_checkpoint(create_checkpoint(driver.machine.state, driver.machine.changes))
    driver.machine.changes = Changes()


def test_limits_bind_only_records_that_state_them():
    driver = LedgerDriver(1)
    record = create_federation_record(driver, "g", max_federation_count=1)
    assert driver.apply(record).verdict is Verdict.LIMIT_REACHED
    # Release 0.1.0 wrote the tag and five fields.
    fields = msgspec.msgpack.decode(msgspec.msgpack.encode(create_federation_record(driver, "g")))[:6]
    (old_record,) = decode_entry(encode_entry(b"", [msgspec.msgpack.encode(fields)])).records
    assert driver.apply(old_record).verdict is Verdict.APPLIED
    assert (
        driver.apply(CredentialRecord("f", [CredentialChange("e", 0, "x")], 4)).verdict
        is Verdict.LIMIT_REACHED
    )
    assert driver.apply(CredentialRecord("f", [CredentialChange("a", 1, "x")], 4)).verdict is Verdict.APPLIED


def test_upload_that_a_pause_refused_is_never_applied():
    driver = LedgerDriver(1)
    upload = driver.create_upload("a", 1)
    driver.apply(PhaseRecord("f", 0, "paused", None, 0))
    assert driver.apply(upload).verdict is Verdict.NOT_ACTIVE
    driver.advance_time(50)
    assert driver.federation.lifecycle.phase == "active"
    assert driver.apply(upload).verdict is Verdict.NOT_ACTIVE
    assert driver.apply(driver.create_upload("a", 1)).verdict is Verdict.APPLIED


def test_blend_that_was_in_progress_cannot_commit_an_erased_input():
    driver = LedgerDriver(1)
    erased_id = driver.apply(driver.create_upload("a", 1, [])).upload.upload_id
    driver.apply(driver.create_upload("b", 1, [erased_id]))
    driver.apply(driver.create_upload("d", 1, []))
    late_record = driver.create_upload("c", 1, [erased_id])
    driver.apply(ErasureRecord("f", "a", 1, [erased_id]))
    assert driver.apply(late_record).model is None
    assert [client.needs_model for client in driver.federation.clients_by_index] == [False, True, True, False]


@pytest.mark.parametrize(("has_progress", "phase"), [(False, "suspended"), (True, "active")])
def test_only_a_quorum_of_copies_is_a_restore(has_progress, phase):
    driver = LedgerDriver(3)
    driver.apply(CopiedDiskRecord(0, 0, 1000))
    if has_progress:
        driver.report_clock(2, 1.0)
    driver.apply(CopiedDiskRecord(1, 0, 1000))
    assert driver.federation.lifecycle.phase == phase


@settings(derandomize=True, deadline=None)
@given(st.lists(st.integers(1, 1000), min_size=1, unique=True), st.lists(st.integers(-2, 5)))
def test_import_assigns_each_upload_one_rising_id_in_any_order_of_delivery(source_ids, deliveries):
    driver, source_ids = LedgerDriver(1), sorted(source_ids)
    driver.apply(create_federation_record(driver, "g", source_id="source"))
    uploads = [
        ImportedUpload(each, 1, 1, driver.create_upload("a", each, federation="g")) for each in source_ids
    ]
    batches = [
        ImportUploadsRecord("g", [0, *source_ids][start], uploads[start : start + 3])
        for start in range(0, len(uploads), 3)
    ]
    state, stored = driver.machine.state, {}
    for sequence, index in enumerate([*deliveries, *range(len(batches))], 1):
        driver.apply(driver.create_upload("a", sequence) if index < 0 else batches[index % len(batches)])
        found = driver.machine.changes.find_uploads(state, range(state.cluster.last_upload_id + 1))
        stored |= {each.upload_id: each for each in found}
    progress = state.federations["g"].lifecycle.imported
    assert list(stored) == sorted(stored)
    assert len(stored) == len(source_ids) + sum(index < 0 for index in deliveries)
    assert [stored[progress.get_upload_id(each)].digest for each in source_ids] == [
        compute_digest(f"a/{n}".encode()) for n in source_ids
    ]


@pytest.mark.parametrize("change", ["erasure", "import"])
def test_node_that_missed_a_change_drops_the_old_rows_with_a_snapshot(change, tmp_path):
    driver, (sender, lagging) = (
        LedgerDriver(3),
        (Database(tmp_path / name, 3) for name in ("sender", "lagging")),
    )
    for client_id in "ab":
        driver.apply(driver.create_upload(client_id, 1, []))
    lagging.write_checkpoint(create_checkpoint(driver.machine.state, driver.machine.changes))
    write_checkpoint(driver, sender)
    position = driver.cluster.position
    if change == "erasure":
        driver.apply(ErasureRecord("f", "a", 1, [1]))
    else:
        driver.apply(driver.create_upload("c", 1, []))
        driver.apply(DeletionRecord("f"))
        driver.apply(create_federation_record(driver, "f", source_id="source"))
        assert driver.apply(DeletionRecord("f")).verdict is Verdict.UNKNOWN_TARGET
        driver.apply(ImportUploadsRecord("f", 0, [ImportedUpload(1, 1, 1, driver.create_upload("b", 1))]))
    write_checkpoint(driver, sender)
    sender.load_state()
    sender.export_snapshot(tmp_path / "snapshot")
    lagging.import_snapshot(tmp_path / "snapshot", position)
    for database in (sender, lagging):
        assert database.load_state() == driver.machine.state
        retained_ids = database.history.list_retained_rows(0, 10)["upload_id"].tolist()
        assert retained_ids == ([2] if change == "erasure" else [4])
        assert database.history.list_models("f", "a", 1, 1) == []
        database.close()
