"""Checks a history against the promises of docs/promises.md, with one function for each promise."""

import itertools
import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator

import msgspec

from faults.history import (
    CLOCK_UNCERTAINTY_S,
    NO_RESPONSE,
    NOT_SENT,
    Completion,
    DurabilityEvent,
    FaultEvent,
    History,
    Incident,
    LibraryCall,
    Operation,
)
from faults.history_index import HistoryIndex, RunningMaximum, UploadKey, list_commits
from faults.schedule import ARCHIVE_FAULT, NETWORK_FAULTS
from faults.workload import get_group_index
from fedkin.client.http.transport import DEFAULT_TIMEOUT_S
from fedkin.protocol.completeness import has_all_neighbors
from fedkin.protocol.messages import ModelInfo

DECLINED_DIFFERENCE = "difference_declined"
REFUSAL_ERRORS = frozenset(
    {NOT_SENT, DECLINED_DIFFERENCE, "upload_refused", "overloaded", "rate_limited", "unavailable"}
)
RETRYABLE_ERRORS = REFUSAL_ERRORS | {NO_RESPONSE, "outcome_unknown", "model_pending"}
SYNC_TARGET_S = 3.0
"""The report counts the library's syncs that take longer while a quorum exists."""
STALL_TIMEOUT_S = 60.0
"""A sync that takes longer while a quorum exists has failed, on however slow a machine. See timing.py."""
EARLY_ERROR_S = DEFAULT_TIMEOUT_S - 1
REFUSAL_TIMEOUT_S = 5.0
# Under these faults an affected node still runs and is reachable by clients, so it must answer them.
_RESPONSIVE_FAULTS = frozenset(
    {*NETWORK_FAULTS, "split_all", "pause_etcd", "kill_etcd", "fill_disk", "fill_disk_reserve", "skew_clock"}
)
# Rounding each element to float32 changes a projection by a normal error whose standard deviation is below
# 2**-24 times the norm, so this tolerance is more than 16 standard deviations.
PROJECTION_TOLERANCE = 2**-20
# Stochastic rounding of a model changes its projection by a standard deviation of at most half `step_norm`.
STEP_TOLERANCE = 4


class Violation(msgspec.Struct, frozen=True):
    promise: str
    message: str


def _get_own_sequence(model: ModelInfo) -> int:
    return model.lineage[0].sequence if model.lineage else 0


def _check_saved(index: HistoryIndex) -> Iterator[str]:
    for operation in index.operations:
        is_acknowledged = operation.sent and operation.error in (None, "model_pending")
        if is_acknowledged and (operation.receipt is None or operation.receipt.round_id < 1):
            yield f"{operation} was acknowledged without a round id"
        acknowledged_sequence = index.sequences.get_maximum(operation.client_id, operation.start_s)
        if operation.status and operation.status.highest_sequence < acknowledged_sequence:
            yield f"{operation} returned {operation.status} after sequence {acknowledged_sequence}"
    for operation, commit in index.list_reads_of_commits():
        if operation.error == "not_found":
            yield f"{operation} did not find the committed upload {commit}"
        if operation.received and operation.received.digest != commit.digest:
            yield f"{operation} returned digest {operation.received.digest} for {commit}"


def _check_any_minority(index: HistoryIndex) -> Iterator[str]:
    reads: dict[UploadKey, list[Operation]] = defaultdict(list)
    for operation, _ in index.list_reads_of_commits():
        if operation.is_final:
            reads[operation.client_id, operation.sequence].append(operation)
    for attempts in reads.values():
        if all(attempt.error in RETRYABLE_ERRORS for attempt in attempts):
            yield f"{attempts[0]} failed on every retry, first with {attempts[0].error}"
    for event in index.history.select_events(DurabilityEvent):
        for failure in event.failures:
            yield f"verification at {event.time_s:.3f} found {failure}"


def _check_retention(index: HistoryIndex) -> Iterator[str]:
    header = index.history.header
    current_inputs = {
        (entry.client_id, entry.sequence)
        for operation, model in index.models
        if operation.is_final
        for entry in model.lineage
    }
    attempted_sequences = RunningMaximum(
        (operation.client_id, operation.start_s, operation.sequence or 0)
        for operation in index.operations
        if operation.sent and operation.error not in REFUSAL_ERRORS
    )
    for operation in index.operations:
        key = (operation.client_id, operation.sequence)
        if operation.error != "expired" or key not in index.commits:
            continue
        if index.may_be_erased(operation.client_id, operation.end_s):
            continue
        retention_s = header.history_retention_s if operation.sent else header.upload_retention_s
        if index.get_age_s(operation) < retention_s - CLOCK_UNCERTAINTY_S:
            yield f"{operation} expired after {index.get_age_s(operation):.1f} of {retention_s} s"
        elif operation.sequence == attempted_sequences.get_maximum(operation.client_id, operation.end_s):
            yield f"{operation} expired although it is the client's latest upload"
        elif operation.is_final and key in current_inputs:
            yield f"{operation} expired although it is an input of a current model"


def _may_be_in_closed_gap(index: HistoryIndex, conflict: Operation) -> bool:
    """A gap closes while 64 ranges are above it. Each starts at a committed sequence after an unused one."""
    client_id, gap_sequence = conflict.client_id, conflict.sequence or 0
    intervals_s: dict[int, tuple[float, float]] = {}  # By sequence, when it may have started a range.
    for sequence in sorted(each or 0 for owner_id, each in index.attempts if owner_id == client_id):
        attempts = [each for each in index.attempts[client_id, sequence] if each.error not in REFUSAL_ERRORS]
        merge_times_s = [
            attempt.end_s
            for attempt in index.attempts.get((client_id, sequence - 1), [])
            if attempt.receipt and not index.has_restore(attempt.start_s, math.inf)
        ]
        if attempts and sequence > gap_sequence:
            start_s = min(attempt.start_s for attempt in attempts)
            intervals_s[sequence] = start_s, min([conflict.end_s, *merge_times_s])

    def count_ranges(time_s: float) -> int:
        range_count, last_start = 0, gap_sequence - 1
        for sequence, (start_s, end_s) in intervals_s.items():
            if sequence > last_start + 1 and start_s <= time_s < end_s:
                range_count, last_start = range_count + 1, sequence
        return range_count

    return (client_id, gap_sequence) not in index.commits and any(
        count_ranges(start_s) >= 64 for start_s, end_s in intervals_s.values() if start_s < end_s
    )


def _check_exactly_once(index: HistoryIndex) -> Iterator[str]:
    for operation in index.operations:
        for commit in list_commits(operation):
            first = index.commits[commit.client_id, commit.sequence][0]
            if (commit.round_id, commit.digest) != (first.round_id, first.digest):
                yield f"{operation} returned {commit}, but an earlier response had {first}"
        if operation.sent is None:
            continue
        key, receipt = (operation.client_id, operation.sequence), operation.receipt
        if receipt and (receipt.client_id, receipt.sequence, receipt.digest) != (*key, operation.sent.digest):
            yield f"{operation} sent digest {operation.sent.digest} and got {receipt}"
        if operation.error == "sequence_conflict" and (
            (
                all(attempt.sent == operation.sent for attempt in index.attempts[key])
                and not _may_be_in_closed_gap(index, operation)
            )
            or (key in index.commits and index.commits[key][0].digest == operation.sent.digest)
        ):
            yield f"{operation} got a conflict although no other bytes were committed"
    own_sequences = {(model.client_id, model.version): _get_own_sequence(model) for _, model in index.models}
    for (older_key, older), (newer_key, newer) in itertools.pairwise(sorted(own_sequences.items())):
        if older_key[0] == newer_key[0] and newer < older:
            yield f"model {newer_key} is built on sequence {newer}, which displaced sequence {older}"


def _check_never_backward(index: HistoryIndex) -> Iterator[str]:
    first_models: dict[tuple[str, int], ModelInfo] = {}
    for operation, model in index.models:
        first = first_models.setdefault((model.client_id, model.version), model)
        if (model.digest, model.lineage) != (first.digest, first.lineage):
            yield f"{operation} returned {model}, but that version was {first}"
    for operation in index.operations:
        result = operation.status or operation.model
        if result and operation.kind != "get_lineage":
            versions = index.returned_versions if operation.is_stale else index.versions
            floor = versions.get_maximum(operation.client_id, operation.start_s)
            if result.version < floor:
                yield f"{operation} returned version {result.version} after version {floor}"
        if operation.kind == "get_lineage" and operation.error == "not_found":
            yield f"{operation} did not find version {operation.version}, which was served"
    completions = [item for item in index.history.select_events(Completion) if item.version is not None]
    returned = RunningMaximum((item.client_id, item.end_s, item.version or 0) for item in completions)
    for item in completions:
        if (item.version or 0) <= (floor := returned.get_maximum(item.client_id, item.start_s)):
            yield f"{item} did not advance beyond version {floor}"
    for call in index.history.select_events(LibraryCall):
        floor = index.returned_versions.get_maximum(call.client_id, call.start_s)
        if call.version is not None and call.version < floor:
            yield f"{call} returned a version below {floor}"


def _check_lineage(index: HistoryIndex) -> Iterator[str]:
    for operation, model in index.models:
        if operation.received and operation.received.digest != model.digest:
            yield f"{operation} returned digest {operation.received.digest}, not {model.digest}"
        if operation.reference_digest not in (None, model.digest):
            yield f"{operation} has digest {model.digest}, expected {operation.reference_digest}"
        if not model.lineage:
            continue
        weights = [entry.weight for entry in model.lineage]
        if not math.isclose(sum(weights), 1, abs_tol=1e-6) or min(weights) <= 0:
            yield f"{operation} has weights {weights}, expected positive weights with sum 1"
        projection = 0.0
        for entry in model.lineage:
            attempts = index.find_attempts((entry.client_id, entry.sequence), entry.digest)
            if not any(attempt.start_s < operation.end_s + CLOCK_UNCERTAINTY_S for attempt in attempts):
                yield f"{operation} lists {entry}, which no client had sent"
                break
            sent = next(item.sent for item in attempts if item.sent)
            shape_index = (operation.received or sent).shape_index
            if entry is model.lineage[0] and sent.shape_index != shape_index:
                yield f"{operation} has shape {shape_index}, but its first input has {sent.shape_index}"
            projection += entry.weight * sent.get_projection(shape_index)
        else:
            received = operation.received
            if received and not abs(received.projection - projection) <= (
                PROJECTION_TOLERANCE * received.norm + STEP_TOLERANCE * received.step_norm
            ):
                yield f"{operation} has projection {received.projection}, expected {projection}"


def _check_refusal(index: HistoryIndex) -> Iterator[str]:
    applied: set[tuple[UploadKey, str]] = {(key, commit.digest) for key, (commit, _) in index.commits.items()}
    for operation in index.operations:
        if operation.kind == "get_upload" and operation.received:
            applied.add(((operation.client_id, operation.sequence), operation.received.digest))
        if operation.status:
            key: UploadKey = (operation.client_id, operation.status.highest_sequence)
            if _are_all_refused(index.attempts.get(key, [])):
                yield f"{operation} shows the refused upload {key} as applied"
    for key, digest in applied:
        if _are_all_refused(index.find_attempts(key, digest)):
            yield f"upload {key} with digest {digest} was applied although every attempt was refused"
    outages = [fault for fault in index.history.select_events(FaultEvent) if not fault.has_quorum]
    for (commit, witness), fault in itertools.product(index.commits.values(), outages):
        if fault.injected_s < witness.end_s < fault.healing_s:
            attempts = index.find_attempts((commit.client_id, commit.sequence), commit.digest)
            start_s = min((attempt.start_s for attempt in attempts), default=-math.inf)
            if start_s > fault.injected_s and not fault.has_majority_with_space(start_s, witness.end_s):
                yield f"{commit} was sent and committed during {fault.names}, without a quorum"
    for operation, fault, wait_s in iterate_outage_waits(index.history):
        if wait_s > REFUSAL_TIMEOUT_S:
            yield (
                f"{operation} was unanswered for {wait_s:.1f} s without a quorum during "
                f"{fault.names}, expected at most {REFUSAL_TIMEOUT_S} s"
            )


def iterate_outage_waits(history: History) -> Iterator[tuple[Operation, FaultEvent, float]]:
    """Yield the time for which a running node left each upload unanswered while no quorum existed."""
    uploads = [operation for operation in history.select_events(Operation) if operation.sent]
    for fault in history.select_events(FaultEvent):
        if fault.has_quorum:
            continue
        stopped_nodes = [] if _RESPONSIVE_FAULTS.issuperset(fault.names) else fault.node_indexes
        for upload in uploads:
            wait_s = min(upload.end_s, fault.healing_s) - max(upload.start_s, fault.injected_s)
            if wait_s > 0 and upload.node_index not in stopped_nodes:
                yield upload, fault, wait_s


def _are_all_refused(attempts: list[Operation]) -> bool:
    return bool(attempts) and all(attempt.error in REFUSAL_ERRORS for attempt in attempts)


def compute_outage_s(call: Completion | LibraryCall, outages: Iterable[FaultEvent]) -> float:
    """Return the part of a call's duration from the start of an outage until a majority was ready."""
    return sum(
        max(0.0, min(call.end_s, fault.get_majority_ready_s()) - max(call.start_s, fault.start_s))
        for fault in outages
    )


def _check_availability(index: HistoryIndex) -> Iterator[str]:
    outages = [fault for fault in index.history.select_events(FaultEvent) if not fault.has_quorum]
    for item in index.history.select_events(Completion):
        if item.error or item.end_s - item.start_s - compute_outage_s(item, outages) > STALL_TIMEOUT_S:
            yield f"{item} failed on every retry, or took more than {STALL_TIMEOUT_S} s with a quorum"
    for call in index.history.select_events(LibraryCall):
        # An admin's change names the state that it has read, so it conflicts with a later restore.
        is_outdated = call.is_admin and index.has_restore(call.start_s, call.end_s)
        if not call.is_retryable and not is_outdated:
            yield f"{call} raised an error that is not retryable"
        # A slow machine can make a call run into its timeout, but not make it raise early.
        is_early = call.error and call.end_s - call.start_s < EARLY_ERROR_S
        if is_early and call.is_retryable and not compute_outage_s(call, outages):
            yield f"{call} raised before its timeout although a quorum existed"
    expected_errors = RETRYABLE_ERRORS | {None, "expired", "not_found", "sequence_conflict"}
    for operation in index.operations:
        if operation.error not in expected_errors and not operation.has_old_token:
            yield f"{operation} failed with {operation.error}: {operation.message}"
        if operation.error == DECLINED_DIFFERENCE and not (
            operation.has_difference_request and "without Content-Encoding" in operation.message
        ):
            yield f"{operation} has a valid body, but was declined: {operation.message}"
    for incident in index.history.select_events(Incident):
        yield f"{incident.message} (at {incident.time_s:.3f})"


def _check_older_reads(index: HistoryIndex) -> Iterator[str]:
    for operation, model in index.models:
        if operation.kind == "get_lineage":
            continue
        if operation.is_stale and operation.version is None:
            yield f"{operation} is stale although it stated no min_version"
        if model.version < (operation.version or 0):
            yield f"{operation} returned version {model.version}, below {operation.version}"
        sequence = index.sequences.get_maximum(operation.client_id, operation.start_s)
        expected_sequence = max(sequence, operation.sequence or 0)
        if not operation.is_stale and _get_own_sequence(model) < expected_sequence:
            yield f"{operation} is not labeled stale, but lacks sequence {expected_sequence}"


def _check_only_parameters(index: HistoryIndex) -> Iterator[str]:
    for operation in index.operations:
        if operation.extra_fields:
            yield f"{operation} sent {operation.extra_fields} in addition to the parameters"


def _check_no_global_model(index: HistoryIndex) -> Iterator[str]:
    initial_digests = index.history.header.initial_digest, *index.history.header.later_initial_digests
    for operation in index.operations:
        received = operation.received if operation.kind == "get_initial_model" else None
        if received and received.digest not in initial_digests:
            yield f"{operation} returned digest {received.digest}, not the initial parameters"
    for operation, model in index.models:
        is_initial = not model.lineage and model.digest in initial_digests
        if model.version == 0 and not is_initial:
            yield f"{operation} returned a version 0 that differs from the initial parameters"
        # A restore also raises the version of a client without an upload.
        if model.version and not model.lineage and not (is_initial and index.has_restore(0, operation.end_s)):
            yield f"{operation} returned version {model.version} without inputs"
        owners = {model.client_id, *(entry.client_id for entry in model.lineage[:1])}
        if owners != {operation.client_id}:
            yield f"{operation} returned a model of {sorted(owners)}"


def _check_complete_models(index: HistoryIndex) -> Iterator[str]:
    exact_count = index.history.header.exact_neighbor_count
    models_with_alike_neighbor = {
        (model.client_id, model.version)
        for _, model in index.models
        for entry in model.lineage[1:]
        if get_group_index(entry.client_id) == get_group_index(model.client_id)
        and entry.client_id not in index.changes
    }
    for operation, model in index.models:
        has_alike_client = (model.client_id, model.version - 1) in models_with_alike_neighbor
        if not has_all_neighbors(model.lineage, has_alike_client=has_alike_client):
            yield f"{operation} returned a model that lacks a chosen neighbor: {model.lineage}"
        if exact_count is not None and model.lineage and len(model.lineage) != 1 + exact_count:
            yield f"{operation} has {len(model.lineage) - 1} neighbors, expected {exact_count}"
    yield from _check_second_versions(index)


def _check_second_versions(index: HistoryIndex) -> Iterator[str]:
    """Only the erasure of an input or a restore gives an upload another version."""
    first_responses = {
        (model.client_id, model.version): (each, model) for each, model in reversed(index.models)
    }
    for (_, (earlier, older)), (_, (later, newer)) in itertools.pairwise(sorted(first_responses.items())):
        if (older.client_id, _get_own_sequence(older)) != (newer.client_id, _get_own_sequence(newer)):
            continue
        attempts = index.attempts.get((older.client_id, _get_own_sequence(older)), [])
        sent_s = min((attempt.start_s for attempt in attempts), default=earlier.start_s)
        is_rebuilt = any(index.may_be_erased(entry.client_id, later.end_s) for entry in older.lineage)
        if not is_rebuilt and not index.has_restore(sent_s, later.end_s):
            yield f"{later} returned version {newer.version} for the upload of {older.version}"


def _check_revocation(index: HistoryIndex) -> Iterator[str]:
    """A change is in force on every node, even one that is cut off, once the admin's call has returned."""
    for operation in index.operations:
        is_rejected = (
            operation.error in {"authentication_failed", *RETRYABLE_ERRORS} and not operation.receipt
        )
        if operation.has_old_token and not is_rejected:
            yield f"{operation} was answered although its token was invalid"
        change = index.changes.get(operation.client_id)
        if change and change.kind == "erase" and change.end_s < operation.start_s and operation.received:
            yield f"{operation} returned parameters after {change}"
    for operation, model in index.models:
        attempts = index.attempts.get((model.client_id, _get_own_sequence(model)), [])
        sent_s = min((attempt.start_s for attempt in attempts), default=-math.inf)
        for change in filter(None, (index.changes.get(entry.client_id) for entry in model.lineage[1:])):
            if change.kind != "rotate" and change.end_s < sent_s:
                yield f"{operation} returned a new model with an input after {change}"
            elif (
                change.kind == "erase"
                and change.end_s < operation.start_s
                and operation.kind != "get_lineage"
            ):
                yield f"{operation} returned a model with an input after {change}"
    for commit, _ in index.commits.values():
        attempts = index.find_attempts((commit.client_id, commit.sequence), commit.digest)
        if attempts and all(attempt.has_old_token for attempt in attempts):
            yield f"{commit} was applied although its token was invalid"
    for fault, change in itertools.product(index.history.select_events(FaultEvent), index.changes.values()):
        is_during_fault = fault.injected_s < change.start_s and change.end_s < fault.healing_s
        if is_during_fault and ARCHIVE_FAULT in fault.names:
            yield f"{change} was reported as complete while the archive was unreachable"


INVARIANTS: dict[str, Callable[[HistoryIndex], Iterator[str]]] = {
    "saved": _check_saved,
    "any_minority": _check_any_minority,
    "retention": _check_retention,
    "exactly_once": _check_exactly_once,
    "never_backward": _check_never_backward,
    "lineage": _check_lineage,
    "refusal": _check_refusal,
    "availability": _check_availability,
    "older_reads": _check_older_reads,
    "only_parameters": _check_only_parameters,
    "no_global_model": _check_no_global_model,
    "complete_models": _check_complete_models,
    "revocation": _check_revocation,
}


def check_history(history: History) -> list[Violation]:
    index = HistoryIndex(history)
    return [Violation(name, message) for name, check in INVARIANTS.items() for message in check(index)]
