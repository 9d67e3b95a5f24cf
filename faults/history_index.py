"""Lookup tables over a history, which the checks share."""

import bisect
import math
from collections import defaultdict
from collections.abc import Iterable, Iterator

from faults.history import (
    CLOCK_UNCERTAINTY_S,
    Completion,
    CredentialChange,
    FaultEvent,
    History,
    LibraryCall,
    Operation,
)
from faults.schedule import RESTORE_FAULTS
from fedkin.protocol.messages import LineageEntry, Receipt

UploadKey = tuple[str, int | None]


class RunningMaximum:
    """For each client, the largest value that was observed before a given time."""

    def __init__(self, observations: Iterable[tuple[str, float, int]]) -> None:
        self._times: dict[str, list[float]] = defaultdict(list)
        self._maxima: dict[str, list[int]] = defaultdict(lambda: [0])
        for client_id, time_s, value in sorted(observations):
            self._times[client_id].append(time_s)
            self._maxima[client_id].append(max(value, self._maxima[client_id][-1]))

    def get_maximum(self, client_id: str, time_s: float) -> int:
        return self._maxima[client_id][bisect.bisect_left(self._times[client_id], time_s)]


class HistoryIndex:
    def __init__(self, history: History) -> None:
        self.history = history
        self.operations = sorted(history.select_events(Operation), key=lambda operation: operation.end_s)
        self.attempts: dict[UploadKey, list[Operation]] = defaultdict(list)
        self.commits: dict[UploadKey, tuple[Receipt | LineageEntry, Operation]] = {}
        """The first response that shows each upload as committed."""
        self.models = [(operation, operation.model) for operation in self.operations if operation.model]
        for operation in self.operations:
            if operation.sent:
                self.attempts[operation.client_id, operation.sequence].append(operation)
            for commit in list_commits(operation):
                self.commits.setdefault((commit.client_id, commit.sequence), (commit, operation))
        self.sequences = RunningMaximum(
            (operation.client_id, operation.end_s, operation.receipt.sequence)
            for operation in self.operations
            if operation.receipt
        )
        self.versions = RunningMaximum(
            (operation.client_id, operation.end_s, model.version) for operation, model in self.models
        )
        self.returned_versions = RunningMaximum(
            (event.client_id, event.end_s, version)
            for event in history.events
            if isinstance(event, Operation | Completion | LibraryCall)
            and (version := _get_returned_version(event))
        )
        """Like `versions`, without the responses that the proxy or the library may have dropped."""
        self.changes = {change.client_id: change for change in history.select_events(CredentialChange)}
        self._restores = [
            fault for fault in history.select_events(FaultEvent) if RESTORE_FAULTS.intersection(fault.names)
        ]

    def has_restore(self, start_s: float, end_s: float) -> bool:
        return any(start_s < fault.recovered_s and fault.start_s < end_s for fault in self._restores)

    def may_be_erased(self, client_id: str, time_s: float) -> bool:
        change = self.changes.get(client_id)
        return change is not None and change.kind == "erase" and change.start_s < time_s

    def find_attempts(self, key: UploadKey, digest: str) -> list[Operation]:
        return [item for item in self.attempts.get(key, []) if item.sent and item.sent.digest == digest]

    def get_age_s(self, operation: Operation) -> float:
        """Return an upper bound of the age of the upload that `operation` names."""
        attempts = self.attempts.get((operation.client_id, operation.sequence), [])
        return operation.end_s - min((attempt.start_s for attempt in attempts), default=-math.inf)

    def list_reads_of_commits(self) -> Iterator[tuple[Operation, Receipt | LineageEntry]]:
        """Yield the reads of uploads that were known to be committed before the read began."""
        for operation in self.operations:
            known = self.commits.get((operation.client_id, operation.sequence))
            if operation.kind == "get_upload" and known:
                commit, witness = known
                slack_s = 0 if witness.client_id == operation.client_id else CLOCK_UNCERTAINTY_S
                if witness.end_s + slack_s < operation.start_s:
                    yield operation, commit


def _get_returned_version(event: Operation | Completion | LibraryCall) -> int | None:
    if isinstance(event, Operation):
        return event.model.version if event.model and not event.is_proxied else None
    return event.version


def list_commits(operation: Operation) -> list[Receipt | LineageEntry]:
    receipts = [operation.receipt] if operation.receipt else []
    return [*receipts, *(operation.model.lineage if operation.model else [])]
