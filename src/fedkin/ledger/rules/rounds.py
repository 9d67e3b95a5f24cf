"""Applies a `RoundRecord`: one compiled call, and Python for the rows that need objects.

Those are rows whose sequence does not follow the client's highest one, and a client's first after a restore.
"""

from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace

from fedkin.attention.profiles import PROFILE_SIZE
from fedkin.attention.table import UPLOAD_SIZE
from fedkin.ledger.client_table import ClientTable
from fedkin.ledger.outcomes import AppliedRound, Changes, Outcome, Verdict
from fedkin.ledger.packing import MODEL_STRUCT, UPLOAD_STRUCT, unpack_model, unpack_upload
from fedkin.ledger.records import FORMAT_VERSION, RoundRecord, get_start_position
from fedkin.ledger.row_types import ROUND_NEIGHBOR_DTYPE, ROUND_ROW_DTYPE, create_struct
from fedkin.ledger.rules import erasure, lifecycle
from fedkin.ledger.rules.round_kernel import (
    CONTEXT_DTYPE,
    HAS_MODEL,
    HAS_SCANNED_INPUT,
    HAS_UNSTORED_PROFILE,
    INVALID,
    VERDICT_MASK,
    apply_rows,
    find_inputs,
)
from fedkin.ledger.sequences import add_sequence, contains_sequence, find_gap_start
from fedkin.ledger.state import Client, LedgerState, create_state
from fedkin.protocol.transfer import MAX_COUNTER

ROUND_ROW_STRUCT = create_struct(ROUND_ROW_DTYPE)
_CONTEXT_STRUCT = create_struct(CONTEXT_DTYPE)
_WORDS = {name: index for index, name in enumerate(CONTEXT_DTYPE.names or ())}
_PROGRESS = slice(_WORDS["upload_count"], _WORDS["flags"] + 1)
_VERDICTS = tuple(Verdict)


class RoundOptions(NamedTuple):
    """What all rows of a round share. The fields with defaults serve single and released records."""

    is_durable: bool
    holder_mask: int
    parity_count: int
    target_mask: int = 0
    data_fragment_count: int = 0
    has_basis: bool = True
    has_upload: bool = True
    """If False, each row is a model for its client's latest upload."""
    time_ms: int = 0
    node_index: int = -1
    omitted_weight: float = 0.0


class _PreparedRow(NamedTuple):
    row_index: int
    client: Client
    sequence: int
    used_sequences: tuple[int, ...]
    """From before the row."""


def apply_round(state: LedgerState, changes: Changes, record: RoundRecord) -> Outcome:
    applied = apply_columns(state, changes, record, check_placements(state, record.placements))
    if len(applied.upload_rows) < len(applied.results) * UPLOAD_SIZE:
        for result, row in zip(applied.results, np.frombuffer(record.rows, ROUND_ROW_DTYPE), strict=True):
            if result & VERDICT_MASK not in (0, INVALID):
                federation = state.federations_by_id.get(int(row["federation_id"]))
                clients = federation.clients_by_index if federation else []
                client = clients[index] if 0 <= (index := int(row["client_index"])) < len(clients) else None
                erasure.count_late_sketch(
                    state, federation, client, get_start_position(bytes(row["attempt_id"]))
                )
    return Outcome(Verdict.APPLIED, applied_round=applied)


def apply_columns(
    state: LedgerState,
    changes: Changes,
    record: RoundRecord,
    options: RoundOptions,
    format_version: int = FORMAT_VERSION,
) -> AppliedRound:
    """Raises `ValueError`, and changes nothing, if the sizes of the record's columns do not match."""
    cluster, row_count = state.cluster, len(record.rows) // ROUND_ROW_STRUCT.size
    context = bytearray(
        _CONTEXT_STRUCT.pack(
            *(0, 0, 0, 0, 0, 0, cluster.last_upload_id, 0),
            *(-1, 0, 0),
            *(cluster.position, cluster.attempt_horizon, MAX_COUNTER, bool(record.profile_suffixes)),
            record.received_at_s,
            *options,
        )
    )
    words = memoryview(context).cast("q")
    results, input_ids, weights = (
        bytearray(row_count),
        bytearray(len(record.weights)),
        bytearray(len(record.weights)),
    )
    uploads, models = bytearray(row_count * UPLOAD_STRUCT.size), bytearray(row_count * MODEL_STRUCT.size)
    columns = record.rows, record.neighbors, record.weights, record.profiles
    prepared = None
    while True:
        index = apply_rows(
            state.directory.rows, context, *columns, results, uploads, models, input_ids, weights
        )
        if index < 0:
            raise ValueError(f"the columns have {list(map(len, columns))} bytes, which do not match the rows")
        if prepared and options.has_upload and not results[prepared.row_index] & VERDICT_MASK:
            _add_sequence(prepared, format_version)
        if index == row_count:
            break
        prepared = _prepare_row(state, record, index, words, format_version)
    upload_count, model_count, input_count, cluster.last_upload_id, flags = words[_PROGRESS]
    del uploads[upload_count * UPLOAD_STRUCT.size :], models[model_count * MODEL_STRUCT.size :]
    del input_ids[8 * input_count :], weights[8 * (input_count + model_count) :]
    if flags & HAS_UNSTORED_PROFILE:
        _store_profiles(state, record, results)
    if flags & HAS_SCANNED_INPUT:
        _add_scanned_inputs(state, record, results)
    applied = AppliedRound(results, uploads, models, input_ids, weights)
    if uploads or models:
        changes.rounds.append(applied)
    return applied


def list_outcomes(applied: AppliedRound, names: list[tuple[str, str]]) -> list[Outcome]:
    """Return the outcome of each row as objects. `names` has each row's federation and client_id."""
    uploads, models = (
        UPLOAD_STRUCT.iter_unpack(applied.upload_rows),
        MODEL_STRUCT.iter_unpack(applied.model_rows),
    )
    input_ids, weights = bytes(applied.neighbor_upload_ids), bytes(applied.weights)
    outcomes, id_offset, weight_offset = [], 0, 0
    for result, (federation, client_id) in zip(applied.results, names, strict=True):
        upload = model = None
        if applied.upload_rows and not result & VERDICT_MASK:
            upload = unpack_upload(next(uploads), federation, client_id)
        if result & HAS_MODEL:
            values = next(models)
            id_stop, weight_stop = id_offset + 8 * values[-2], weight_offset + 8 * values[-2] + 8
            model = unpack_model(
                values,
                input_ids[id_offset:id_stop],
                weights[weight_offset:weight_stop],
                federation,
                client_id,
            )
            id_offset, weight_offset = id_stop, weight_stop
        outcomes.append(Outcome(_VERDICTS[result & VERDICT_MASK], upload, model))
    return outcomes


def compute_holder_mask(state: LedgerState, holder_incarnations: dict[int, int]) -> int:
    """Return the holders whose disks are still current."""
    nodes, mask = state.cluster.nodes, 0
    for index, incarnation in holder_incarnations.items():
        if 0 <= index < len(nodes) and nodes[index].incarnation == incarnation:
            mask |= 1 << index
    return mask


def check_placements(state: LedgerState, placements: list[tuple[int, dict[int, int], int]]) -> RoundOptions:
    """The uploads must be durable in every configuration. Their rows describe the current one."""
    durable_placements = []
    for configuration in state.cluster.list_configurations():
        for layout_tag, holder_incarnations, parity_count in placements:
            holder_mask = compute_holder_mask(state, holder_incarnations)
            if layout_tag == configuration.layout_tag and configuration.grid.is_durable(
                holder_mask, parity_count
            ):
                durable_placements.append((holder_mask, parity_count))
                break
        else:
            return RoundOptions(False, 0, 0)
    return RoundOptions(True, *durable_placements[0])


def compile_round_kernels() -> None:
    apply_round(create_state(1), Changes(), RoundRecord([], 0.0, b"", b"", b"", b""))
    table = ClientTable("", 1)
    find_inputs(table.header_address, np.zeros(0, np.int64), 0, 0)


def _prepare_row(
    state: LedgerState, record: RoundRecord, index: int, words: Any, format_version: int
) -> _PreparedRow:
    federation_id, _, sequence, *_, client_index, neighbor_count = _unpack_row(record, index)
    client = state.federations_by_id[federation_id].clients_by_index[client_index]
    client.table.reserve_neighbors(neighbor_count)
    used_sequences = client.used_sequences
    is_duplicate = contains_sequence(used_sequences, sequence)
    has_gap_start = format_version >= 6 and not is_duplicate
    words[_WORDS["prepared_index"]], words[_WORDS["is_duplicate"]] = index, is_duplicate
    words[_WORDS["gap_start"]] = find_gap_start(used_sequences, sequence) if has_gap_start else 0
    return _PreparedRow(index, client, sequence, used_sequences)


def _add_sequence(row: _PreparedRow, format_version: int) -> None:
    _, client, sequence, used_sequences = row
    if format_version >= 4:
        lifecycle.record_closed_gap(client, used_sequences, sequence)
    # The kernel sets the last boundary, which regular rows of the same client may have raised since.
    client.lower_boundaries = add_sequence(used_sequences, sequence)[:-1]
    if (mark := client.restore_mark) and mark.next_sequence is None and sequence > mark.sequence:
        client.restore_mark = replace(mark, next_sequence=sequence)


def _unpack_row(record: RoundRecord, index: int) -> tuple[Any, ...]:
    return ROUND_ROW_STRUCT.unpack_from(record.rows, index * ROUND_ROW_STRUCT.size)


def _store_profiles(state: LedgerState, record: RoundRecord, results: bytearray) -> None:
    """A selection holds the table, or the table must grow, or the profiles have suffixes."""
    for index, result in enumerate(results):
        if result & HAS_UNSTORED_PROFILE:
            values = _unpack_row(record, index)
            table, client_index = state.federations_by_id[values[0]].table, values[-2]
            profile = record.profiles[index * PROFILE_SIZE : (index + 1) * PROFILE_SIZE]
            table.store_profile(client_index, profile + record.profile_suffixes.get(index, b""))


def _add_scanned_inputs(state: LedgerState, record: RoundRecord, results: bytearray) -> None:
    """The scan may have passed the model's client already."""
    upload_ids, stop = np.frombuffer(record.neighbors, ROUND_NEIGHBOR_DTYPE)["upload_id"].tolist(), 0
    for result, values in zip(results, ROUND_ROW_STRUCT.iter_unpack(record.rows), strict=True):
        start, stop = stop, stop + max(values[-1], 0)
        if result & HAS_SCANNED_INPUT:
            scan = state.cluster.expiry_scans[state.federations_by_id[values[0]].name]
            scan.new_input_ids += [each for each in upload_ids[start:stop] if each <= scan.upload_horizon]
