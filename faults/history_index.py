"""Lookup tables over a history, which the checks share."""

import bisect
import math
from collections import defaultdict
from collections.abc import Iterable, Iterator

from faults.history import (
    CLOCK_UNCERTAINTY_S,
    History,
    Operation,
)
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


def list_commits(operation: Operation) -> list[Receipt | LineageEntry]:
    receipts = [operation.receipt] if operation.receipt else []
    return [*receipts, *(operation.model.lineage if operation.model else [])]
