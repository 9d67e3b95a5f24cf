"""Summarizes a history: counts, latency figures, resource use and violations."""

import bisect
from collections import Counter, defaultdict

import msgspec
import numpy as np

from faults.checker import SYNC_TARGET_S, Violation, check_history, compute_outage_s, iterate_outage_waits
from faults.history import (
    Completion,
    CredentialChange,
    DurabilityEvent,
    FaultEvent,
    History,
    Operation,
    ResourceSample,
)
from faults.timing import check_timing

MAX_LISTED_VIOLATIONS = 5
RESOURCE_INTERVAL_COUNT = 6
LATE_SYNC_STATUS = 3
"""The exit status of a run without violations in which a sync missed the latency target."""


class FaultFigures(msgspec.Struct):
    count: int = 0
    late_sync_count: int = 0
    longest_sync_s: float = 0.0
    longest_recovery_s: float = 0.0


class Report(msgspec.Struct, kw_only=True):
    node_count: int
    duration_s: float
    sync_count: int
    """The number of distinct uploads that were acknowledged together with a model."""
    fault_count: int
    credential_change_count: int
    outcome_counts: dict[str, int]
    difference_counts: dict[str, int]
    """Of successful operations."""
    stale_read_count: int
    read_back_count: int
    verified_upload_count: int
    library_sync_s: dict[str, float]
    """Quantiles of the library's sync latency, over the syncs that overlap no loss of the quorum."""
    sync_target_s: float = SYNC_TARGET_S
    late_sync_count: int
    """The library's syncs that took longer than `sync_target_s`, without the time of quorum losses."""
    longest_refusal_s: float
    """The longest time for which a running node left an upload unanswered during a loss of the quorum."""
    faults: dict[str, FaultFigures]
    """Figures for each fault that was injected alone, and for all combinations together."""
    resources_mib: dict[str, list[float]]
    """For each resource, the maximum over all nodes in each of `RESOURCE_INTERVAL_COUNT` equal intervals."""
    violation_counts: dict[str, int]
    violations: list[Violation]


def create_report(history: History, checks_timing: bool = False) -> Report:
    operations = history.select_events(Operation)
    faults = history.select_events(FaultEvent)
    outages = [fault for fault in faults if not fault.has_quorum]
    completions = [item for item in history.select_events(Completion) if item.source == "library"]
    durations_s = [
        item.end_s - item.start_s
        for item in completions
        if not any(_overlaps_fault(item, fault) for fault in outages)
    ]
    violations = check_history(history) + (check_timing(history) if checks_timing else [])
    listed_violations: dict[str, list[Violation]] = defaultdict(list)
    for violation in violations:
        listed_violations[violation.promise].append(violation)
    return Report(
        node_count=history.header.node_count,
        duration_s=round(max(item.end_s for item in operations) - min(item.start_s for item in operations)),
        sync_count=len(
            {(item.client_id, item.sequence) for item in operations if item.receipt and item.model}
        ),
        fault_count=sum(len(fault.names) for fault in faults),
        credential_change_count=len(history.select_events(CredentialChange)),
        outcome_counts=dict(
            sorted(Counter(f"{item.kind}: {item.error or 'ok'}" for item in operations).items())
        ),
        difference_counts={
            "requests": sum(item.has_difference_request and not item.error for item in operations),
            "responses": sum(item.has_difference_response for item in operations),
            "library_requests": sum(
                item.has_difference_request and item.is_proxied and not item.error for item in operations
            ),
        },
        stale_read_count=sum(item.is_stale for item in operations),
        read_back_count=sum(
            item.is_final and item.kind == "get_upload" and not item.error for item in operations
        ),
        verified_upload_count=sum(event.upload_count for event in history.select_events(DurabilityEvent)),
        library_sync_s={
            name: round(float(np.quantile(durations_s or [0.0], quantile)), 3)
            for name, quantile in {"p50": 0.5, "p99": 0.99, "max": 1.0}.items()
        },
        late_sync_count=sum(_is_late(item, outages) for item in completions),
        longest_refusal_s=round(
            max((wait_s for *_, wait_s in iterate_outage_waits(history)), default=0.0), 3
        ),
        faults=_summarize_faults(faults, completions),
        resources_mib=_summarize_resources(history.select_events(ResourceSample)),
        violation_counts={promise: len(items) for promise, items in listed_violations.items()},
        violations=[item for items in listed_violations.values() for item in items[:MAX_LISTED_VIOLATIONS]],
    )


def _is_late(completion: Completion, outages: list[FaultEvent]) -> bool:
    return completion.end_s - completion.start_s - compute_outage_s(completion, outages) > SYNC_TARGET_S


def _overlaps_fault(completion: Completion, fault: FaultEvent) -> bool:
    return completion.start_s < fault.recovered_s and fault.start_s < completion.end_s


def _summarize_faults(faults: list[FaultEvent], completions: list[Completion]) -> dict[str, FaultFigures]:
    faults = sorted(faults, key=lambda fault: fault.start_s)
    start_times_s = [fault.start_s for fault in faults]
    names = [fault.names[0] if len(set(fault.names)) == 1 else "combined" for fault in faults]
    names = [
        name + " (no quorum)" * (not fault.has_quorum) for name, fault in zip(names, faults, strict=True)
    ]
    figures: dict[str, FaultFigures] = defaultdict(FaultFigures)
    for name, fault in zip(names, faults, strict=True):
        figures[name].count += 1
        recovery_s = round(fault.recovered_s - fault.healing_s, 1)
        figures[name].longest_recovery_s = max(figures[name].longest_recovery_s, recovery_s)
    outage_indexes = [index for index, fault in enumerate(faults) if not fault.has_quorum]
    for item in completions:
        # A sync belongs to an outage that it overlaps, or else to the last fault that began before it ended.
        index = bisect.bisect(start_times_s, item.end_s) - 1
        index = next((each for each in outage_indexes if _overlaps_fault(item, faults[each])), index)
        if index >= 0:
            entry = figures[names[index]]
            entry.late_sync_count += _is_late(item, [faults[each] for each in outage_indexes])
            entry.longest_sync_s = max(entry.longest_sync_s, round(item.end_s - item.start_s, 2))
    return dict(sorted(figures.items()))


def _summarize_resources(samples: list[ResourceSample]) -> dict[str, list[float]]:
    maxima: dict[str, list[float]] = defaultdict(lambda: [0.0] * RESOURCE_INTERVAL_COUNT)
    for index, sample in enumerate(samples):
        interval_index = index * RESOURCE_INTERVAL_COUNT // len(samples)
        for name, size_bytes in sample.sizes_bytes.items():
            maxima[name][interval_index] = max(maxima[name][interval_index], round(size_bytes / 2**20, 1))
    return dict(maxima)


def format_report(report: Report) -> str:
    """Return JSON with one line for each figure, fault and violation."""
    lines = []
    for name, value in msgspec.to_builtins(report).items():
        if name in ("faults", "resources_mib"):
            rows = [f'\n  "{key}": {msgspec.json.encode(item).decode()}' for key, item in value.items()]
            lines.append(f'"{name}": {{{",".join(rows)}}}')
        elif name == "violations":
            rows = [f"\n  {msgspec.json.encode(item).decode()}" for item in value]
            lines.append(f'"{name}": [{",".join(rows)}]')
        else:
            lines.append(f'"{name}": {msgspec.json.encode(value).decode()}')
    return "{" + ",\n ".join(lines) + "}"
