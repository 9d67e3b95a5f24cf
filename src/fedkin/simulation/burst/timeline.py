"""Arrivals, goodput and latency over time, which show a collapse under overload and the recovery from it."""

import math
from collections.abc import Sequence

import msgspec

from fedkin.simulation.burst.results import Sample
from fedkin.simulation.burst.workload import SYNC_KINDS

MAX_ROW_COUNT = 30


class Interval(msgspec.Struct, array_like=True):
    """The syncs of one second. `failed_count` and `max_ms` describe those that arrived in it."""

    arrived_count: int = 0
    completed_count: int = 0
    failed_count: int = 0
    max_ms: float = 0.0


def create_timeline(samples: Sequence[Sample]) -> list[Interval]:
    """Return one interval for each second from the start of the run until its last sync ended."""
    syncs = [sample for sample in samples if sample.kind in SYNC_KINDS]
    timeline = [Interval() for _ in range(1 + int(max((sample.finished_s for sample in syncs), default=0)))]
    for sample in syncs:
        arrival = timeline[int(sample.scheduled_s)]
        arrival.arrived_count += 1
        arrival.failed_count += sample.error is not None
        arrival.max_ms = max(arrival.max_ms, 1000 * (sample.finished_s - sample.scheduled_s))
        timeline[int(sample.finished_s)].completed_count += sample.error is None
    return timeline


def format_timeline(timeline: Sequence[Interval]) -> list[str]:
    row_s = math.ceil(len(timeline) / MAX_ROW_COUNT)
    lines = [f"{'from s':>8}{'arrived/s':>12}{'completed/s':>13}{'failed':>8}{'max ms':>10}"]
    for start_s in range(0, len(timeline), row_s):
        row = timeline[start_s : start_s + row_s]
        lines.append(
            f"{start_s:>8}{sum(item.arrived_count for item in row) / len(row):>12.0f}"
            f"{sum(item.completed_count for item in row) / len(row):>13.0f}"
            f"{sum(item.failed_count for item in row):>8}{max(item.max_ms for item in row):>10.0f}"
        )
    return lines
