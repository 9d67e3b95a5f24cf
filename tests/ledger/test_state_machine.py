import contextlib

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedkin.ledger.outcomes import Verdict
from fedkin.ledger.records import (
    FORMAT_VERSION,
    CredentialChange,
    CredentialRecord,
    FederationRecord,
    InitialChunkRecord,
    ModelRecord,
    create_attempt_id,
    decode_entry,
    encode_entry,
    encode_record,
)
from fedkin.ledger.rules.retention import add_time_mark, find_time_mark
from fedkin.ledger.sequences import MAX_RANGE_COUNT, add_sequence, contains_sequence, list_gaps
from fedkin.ledger.state import TimeMark, create_state
from fedkin.ledger.state_machine import StateMachine
from fedkin.protocol.messages import FederationSettings
from fedkin.protocol.schema import TensorSpec, compute_digest
from tests.ledger.records import CLIENT_IDS, LedgerDriver, create_blend

RETENTION_S = 6
_client_ids = st.sampled_from(CLIENT_IDS)
_upload_ids = st.lists(st.integers(1, 20), max_size=3)
OPERATIONS = st.lists(
    st.one_of(
        st.tuples(st.just("upload"), _client_ids, st.integers(1, 8), st.none() | _upload_ids),
        st.tuples(st.just("model"), _client_ids, _upload_ids),
        st.tuples(st.just("replay"), st.integers(0, 10_000)),
        st.tuples(st.just("advance_time"), st.integers(2, 8)),
    ),
    min_size=10,
    max_size=60,
)


def apply_operation(driver, name, *arguments):
    if name == "upload":
        return driver.apply(driver.create_upload(*arguments))
    if name == "model":
        client = driver.federation.clients[arguments[0]]
        upload_id = client.upload.upload_id if client.upload else 0
        blend = create_blend(arguments[1])
        return driver.apply(ModelRecord("f", client.client_id, client.version, upload_id, b"", blend))
    if name == "replay":
        outcome = driver.apply(driver.log[arguments[0] % len(driver.log)])
        assert (outcome.upload, outcome.model) == (None, None)
        return outcome
    return driver.advance_time(*arguments)


@pytest.mark.parametrize("node_count", range(1, 32, 2))
@settings(derandomize=True, deadline=None, max_examples=15)
@given(OPERATIONS)
def test_invariants_hold_after_every_record(node_count, operations):
    driver = LedgerDriver(node_count, upload_retention_s=RETENTION_S)
    committed_at_s, identities, versions = {}, set(), dict.fromkeys(CLIENT_IDS, 0)
    for operation in operations:
        outcome = apply_operation(driver, *operation)
        retention = driver.federation.retention
        if operation[0] == "upload":
            assert (outcome.verdict is Verdict.DUPLICATE) == (operation[1:3] in identities)
        if outcome and outcome.upload:
            identities.add((outcome.upload.client_id, outcome.upload.sequence))
            committed_at_s[outcome.upload.upload_id] = driver.clock_s
        if outcome and outcome.model:
            versions[outcome.model.client_id] += 1
            assert outcome.model.version == versions[outcome.model.client_id]
        for client in driver.federation.clients_by_index:
            sequences = [sequence for client_id, sequence in identities if client_id == client.client_id]
            assert (client.upload.sequence if client.upload else 0) == max(sequences, default=0)
            assert client.upload is None or retention.is_retained(client.upload.upload_id)
            for upload_id in client.model.get_upload_ids() if client.model else []:
                assert upload_id in committed_at_s
                assert retention.is_retained(upload_id)
        for upload_id, clock_s in committed_at_s.items():
            assert retention.is_retained(upload_id) or driver.clock_s - clock_s >= RETENTION_S

    replica = StateMachine(create_state(node_count))
    for position, record in enumerate(driver.log, 1):
        replica.apply(position, decode_entry(encode_entry(b"", [encode_record(record)])).records[0])
    assert replica.state == driver.machine.state


def test_upload_expires_once_it_is_old_and_unreferenced():
    driver = LedgerDriver(3, upload_retention_s=RETENTION_S)
    first = driver.apply(driver.create_upload("a", 1)).upload
    driver.apply(driver.create_upload("b", 1, [first.upload_id]))
    driver.apply(driver.create_upload("a", 2))
    driver.advance_time(20)
    assert driver.federation.retention.is_retained(first.upload_id)

    driver.apply(driver.create_upload("b", 2, []))
    driver.advance_time(4)
    assert not driver.federation.retention.is_retained(first.upload_id)
    outcome = driver.apply(driver.create_upload("c", 1, [first.upload_id]))
    assert (outcome.verdict, outcome.model) == (Verdict.APPLIED, None)
    assert driver.federation.clients["c"].needs_model


def test_a_minority_of_fast_clocks_expires_nothing():
    driver = LedgerDriver(5, upload_retention_s=100)
    first = driver.apply(driver.create_upload("a", 1)).upload
    driver.apply(driver.create_upload("a", 2))
    driver.advance_time(4)
    for clock_s in (1e6, 2e6):
        driver.report_clock(0, clock_s)
        driver.report_clock(1, clock_s)
    assert driver.federation.retention.is_retained(first.upload_id)


def test_attempt_that_began_before_the_horizon_is_rejected():
    driver = LedgerDriver(3)
    record = driver.create_upload("a", 1)
    driver.advance_time(40)
    assert driver.apply(record).verdict is Verdict.ATTEMPT_EXPIRED


def test_upload_authenticated_before_a_revocation_is_rejected():
    driver = LedgerDriver(3)
    record = driver.create_upload("a", 1)
    driver.apply(CredentialRecord("f", [CredentialChange("a", 1, None)]))
    assert driver.apply(record).verdict is Verdict.CREDENTIAL_CHANGED


def test_time_marks_stay_few_and_delay_expiry_by_a_small_fraction():
    marks, now_s = [], 0
    for now_s in range(0, 100_000, 10):
        marks = add_time_mark(marks, TimeMark(now_s, now_s, now_s), now_s)
    assert len(marks) < 400
    for retention_s in (1000, 10_000, 86_400):
        assert retention_s <= now_s - find_time_mark(marks, now_s - retention_s).clock_s < 1.07 * retention_s


@settings(derandomize=True, deadline=None)
@given(st.lists(st.integers(1, 400), max_size=300, unique=True))
def test_sequence_set_is_bounded_and_forgets_nothing(sequences):
    boundaries = ()
    for sequence in sequences:
        if not contains_sequence(boundaries, sequence):
            boundaries = add_sequence(boundaries, sequence)
    members = {sequence for sequence in range(402) if contains_sequence(boundaries, sequence)}
    assert len(boundaries) <= 2 * MAX_RANGE_COUNT
    assert members >= set(sequences)
    unused = [sequence for first, last in list_gaps(boundaries) for sequence in range(first, last + 1)]
    assert unused == sorted(set(range(1, max(members, default=0))) - members)
    assert max(members, default=0) == max(sequences, default=0)
    if len(sequences) <= MAX_RANGE_COUNT:
        assert members == set(sequences)


def test_entry_of_another_format_version_is_rejected():
    with pytest.raises(ValueError, match=str(FORMAT_VERSION + 1)):
        decode_entry(msgspec.msgpack.encode((FORMAT_VERSION + 1, b"", [])))


@settings(derandomize=True, deadline=None, max_examples=500)
@given(st.lists(st.tuples(st.integers(0, 10_000), st.integers(0, 255)), min_size=1, max_size=3))
def test_corrupt_entry_is_rejected_or_applied_without_an_exception(mutations):
    driver = LedgerDriver(3, upload_retention_s=2)
    driver.apply(driver.create_upload("a", 1, []))
    driver.apply(driver.create_upload("b", 1, [1]))
    driver.advance_time(4)
    entry = bytearray(encode_entry(b"id", [encode_record(record) for record in driver.log]))
    for offset, value in mutations:
        entry[offset % len(entry)] = value
    records = []
    with contextlib.suppress(ValueError):
        records = decode_entry(bytes(entry)).records
    machine = StateMachine(create_state(3))
    outcomes = [machine.apply(1, record) for record in records]
    assert machine.state.cluster.last_upload_id == sum(outcome.upload is not None for outcome in outcomes)


def test_initial_parameters_expire_only_when_their_chunks_stop_arriving():
    """64 MiB take longer than the limit of an attempt's age on a slow link or to 30 followers."""
    driver = LedgerDriver(3)
    attempt_id, abandoned_id = (create_attempt_id(driver.cluster.position) for _ in range(2))
    driver.apply(InitialChunkRecord(abandoned_id, 0, bytes(4)))
    for offset in range(0, 40, 4):
        assert driver.apply(InitialChunkRecord(attempt_id, offset, bytes(4))).verdict is Verdict.APPLIED
        driver.advance_time(10)
    tensors = [TensorSpec("w", "F32", (10,))]
    record = FederationRecord(attempt_id, "slow", tensors, compute_digest(bytes(40)), FederationSettings())
    assert driver.apply(record).verdict is Verdict.APPLIED
    assert driver.apply(InitialChunkRecord(abandoned_id, 4, bytes(4))).verdict is Verdict.ATTEMPT_EXPIRED
    assert not driver.cluster.initial_chunks
