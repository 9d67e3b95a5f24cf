"""The inputs of the checkers, and their common base."""

import json
import math
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path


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
    """The fault is over once all of these nodes are ready."""
    isolated_nodes: list[str] = field(default_factory=list)
    """Those that run without a quorum."""
    has_quorum: bool = True
    """Whether any node can accept uploads."""
    backup_start_s: float | None = None
    """Only for a restore: the backup has every upload that was acknowledged before this time."""
    change_log_s: float | None = None
    """Only for a restore: the change log has every change that was acknowledged before this time."""
    recovered_s: float = math.inf


def load_events(path):
    return [json.loads(line) for line in Path(path).read_text().splitlines()]


def load_faults(path):
    return [Fault(**event) for event in load_events(path)]


class Checker:
    """Counts the cases of each check, so that a check which never applied is visible."""

    def __init__(self, events, faults):
        self.header, self.faults = events[0], faults
        self.events = sorted(events[1:], key=lambda event: event["end"])
        self.restore = next((fault for fault in faults if fault.backup_start_s), None)
        self.case_counts, self.failures, self.figures = Counter(), defaultdict(list), defaultdict(list)

    def expect(self, name, condition, case):
        """A number at the start of `name` is that of the promise in docs/promises.md."""
        self.case_counts[name] += 1
        if not condition:
            self.failures[name].append(case)

    def is_after_backup(self, event):
        """Whether the restore may have undone the event."""
        restore = self.restore
        return restore and event["end"] > restore.backup_start_s and event["start"] < restore.injected_s
