"""The checks whose verdict depends on the machine's speed. Only the long suite applies them."""

from collections.abc import Callable, Iterator

from faults.checker import DECLINED_DIFFERENCE, RETRYABLE_ERRORS, SYNC_TARGET_S, Violation, compute_outage_s
from faults.history import Completion, FaultEvent, History, LibraryCall, Operation
from fedkin.client.http.transport import DEFAULT_TIMEOUT_S

_REQUEST_ERRORS = RETRYABLE_ERRORS - {"model_pending", DECLINED_DIFFERENCE}
"""`model_pending` acknowledges the upload. The duration of the whole sync bounds the delay of its model.
A node may decline any difference, and the sender then repeats the request with the plain body."""


def _list_outages(history: History) -> list[FaultEvent]:
    """Return the faults under which no majority is healthy."""
    return [
        fault
        for fault in history.select_events(FaultEvent)
        if not fault.has_quorum or len(fault.node_indexes) > history.header.node_count // 2
    ]


def _check_default_timeout(history: History) -> Iterator[str]:
    outages = _list_outages(history)
    for call in history.select_events(LibraryCall):
        outage_s = compute_outage_s(call, outages)
        if call.error and (not outage_s or call.end_s - call.start_s - outage_s > SYNC_TARGET_S):
            yield f"{call} failed although no majority was healthy for only {outage_s:.1f} s of it"
    for item in history.select_events(Completion):
        if item.end_s - item.start_s - compute_outage_s(item, outages) > DEFAULT_TIMEOUT_S:
            yield f"{item} took more than {DEFAULT_TIMEOUT_S} s with a healthy majority"


def _check_healthy_nodes(history: History) -> Iterator[str]:
    """A healthy node in a healthy majority answers every request, and none with a stale model."""
    faults, outages = history.select_events(FaultEvent), _list_outages(history)
    failures_by_node = [
        [(fault.start_s, fault.get_ready_s(index)) for fault in faults if index in fault.node_indexes]
        + [(fault.start_s, max(fault.get_ready_s(index), fault.get_majority_ready_s())) for fault in outages]
        for index in range(history.header.node_count)
    ]
    for operation in history.select_events(Operation):
        if operation.is_abandoned or not (operation.is_stale or operation.error in _REQUEST_ERRORS):
            continue
        failures = failures_by_node[operation.node_index]
        if not any(start_s < operation.end_s and operation.start_s < end_s for start_s, end_s in failures):
            result = f"{operation.error}: {operation.message}" if operation.error else "a stale model"
            yield f"{operation} got {result} from a healthy node in a healthy majority"


TIMING_INVARIANTS: dict[str, Callable[[History], Iterator[str]]] = {
    "default_timeout": _check_default_timeout,
    "healthy_nodes": _check_healthy_nodes,
}


def check_timing(history: History) -> list[Violation]:
    return [
        Violation(name, message) for name, check in TIMING_INVARIANTS.items() for message in check(history)
    ]
