"""The inputs of the checkers, and their common base."""

import json
import math
from collections import Counter, defaultdict
from dataclasses import dataclass, field, replace
from pathlib import Path

DEFAULT_TIMEOUT_S = 15
"""That of the client library."""
SYNC_TARGET_S = 3


@dataclass
class Fault:
    """One line of a faults file. Times are Unix times, and nodes are named by their endpoints.

    The fault begins after `start_s`, and is certainly in force from `injected_s` to `healing_s`.
    """

    name: str
    start_s: float
    injected_s: float
    healing_s: float
    cluster: list[str]
    """The fault is over once all of these nodes are ready, and an outage once their majority is."""
    failed_nodes: list[str] = field(default_factory=list)
    isolated_nodes: list[str] = field(default_factory=list)
    """Those that run without a quorum."""
    has_quorum: bool = True
    """Whether any node can accept uploads."""
    backup_start_s: float | None = None
    """Only for a restore: the backup has every upload that was acknowledged before this time."""
    recovered_s: float = math.inf
    majority_ready_s: float = math.inf


def load_events(path):
    return [json.loads(line) for line in Path(path).read_text().splitlines()]


def load_faults(path):
    return [Fault(**event) for event in load_events(path)]


def find_recovery(fault, polls, node_count):
    """Return the first time after the healing at which `node_count` nodes were ready."""
    polls = (each for each in polls if each["start"] > fault.healing_s)
    return next(
        (each["end"] for each in polls if len({*fault.cluster} & {*each["ready"]}) >= node_count), math.inf
    )


class Checker:
    """Counts the cases of each check, so that a check which never applied is visible."""

    def __init__(self, events, faults):
        self.header, events = events[0], sorted(events[1:], key=lambda event: event["end"])
        self.polls = [event for event in events if event["kind"] == "readiness"]
        self.events = [event for event in events if event["kind"] != "readiness"]
        self.faults = [
            replace(
                fault,
                recovered_s=find_recovery(fault, self.polls, len(fault.cluster)),
                majority_ready_s=find_recovery(fault, self.polls, len(fault.cluster) // 2 + 1),
            )
            for fault in faults
        ]
        self.restore = next((fault for fault in faults if fault.backup_start_s), None)
        self.case_counts, self.failures, self.figures = Counter(), defaultdict(list), defaultdict(list)

    def expect(self, name, condition, case):
        """A number at the start of `name` is that of the promise in docs/promises.md."""
        self.case_counts[name] += 1
        if not condition:
            self.failures[name].append(case)

    def compute_outage_s(self, event):
        """Return the part of the event's duration in which no majority was healthy."""
        return sum(
            max(0, min(event["end"], fault.majority_ready_s) - max(event["start"], fault.start_s))
            for fault in self.faults
            if not fault.has_quorum
        )

    def is_after_backup(self, event):
        """Whether the restore may have undone the event."""
        restore = self.restore
        return restore and event["end"] > restore.backup_start_s and event["start"] < restore.injected_s
