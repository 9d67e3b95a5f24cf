"""The summary of a run, as a structure for JSON and as text."""

from collections import Counter
from collections.abc import Sequence
from typing import Literal

import msgspec
import numpy as np

from fedkin.simulation.burst.results import RunResult, Sample
from fedkin.simulation.burst.timeline import Interval, create_timeline, format_timeline
from fedkin.simulation.burst.workload import SYNC_KINDS, Workload

MAX_LISTED_PROBLEMS = 5


class LatencySummary(msgspec.Struct):
    """Latency from the scheduled arrival to a verified model. A failure counts until it was given up."""

    count: int
    completed_count: int
    p50_ms: float
    p99_ms: float
    max_ms: float


class NodeSummary(msgspec.Struct):
    endpoint: str
    answered_count: int
    cpu_s: float
    peer_sent_mb: float
    resident_mb: float
    is_reachable: bool


class Report(msgspec.Struct, kw_only=True):
    """Figures per sync are totals of the run, reads and retries included, divided by completed syncs."""

    format_version: Literal[1] = 1
    workload: Workload
    fault: str | None
    latencies: dict[str, LatencySummary]
    timeline: list[Interval]
    quorum_time_s: float | None
    max_ms_after_quorum: float | None
    """The longest that a sync took from `quorum_time_s`, or from its arrival if that was later."""
    elapsed_s: float
    syncs_per_s: float
    attempts_per_operation: float
    mean_input_count: float
    hub_share: float
    server_cpu_ms_per_sync: float
    etcd_cpu_ms_per_sync: float
    mean_server_duration_ms: float
    """The nodes' own measure: from the last byte of the upload to the response."""
    client_bytes_per_sync: float
    peer_bytes_per_sync: float
    max_node_load_ratio: float
    """CPU time of the busiest node over the mean of the reachable nodes."""
    nodes: list[NodeSummary]
    generator_cpu_ms_per_operation: float
    generator_delay_p99_ms: float
    """How late operations started. It is part of the latency, and large if the generator is saturated."""
    recomputed_count: int
    violation_count: int
    error_counts: dict[str, int]
    problems: list[str]

    @property
    def is_successful(self) -> bool:
        return not self.violation_count and not self.error_counts


def create_report(result: RunResult) -> Report:
    measurements, nodes = result.measurements, result.nodes
    samples = measurements.samples
    groups: dict[str, list[Sample]] = {}
    ordered = sorted(samples, key=lambda sample: (sample.has_slow_link, sample.kind != "sync", sample.kind))
    for sample in ordered:
        group_name = f"{sample.kind}_slow_link" if sample.has_slow_link else sample.kind
        groups.setdefault(group_name, []).append(sample)
    syncs = [sample for sample in samples if sample.kind in SYNC_KINDS and sample.error is None]
    sync_count, sample_count = max(1, len(syncs)), max(1, len(samples))
    errors = [sample.error for sample in samples if sample.error]
    elapsed_s = max((sample.finished_s for sample in samples), default=0.0)
    answered_counts = Counter(sample.endpoint for sample in samples)
    loads = [node.cpu_s for node in nodes if node.is_reachable]
    delays_ms = [1000 * (sample.started_s - sample.scheduled_s) for sample in samples]
    server_duration_s = sum(node.sync_duration_s for node in nodes)
    return Report(
        workload=result.workload,
        fault=result.fault,
        latencies={name: _summarize_latency(group) for name, group in groups.items()},
        timeline=create_timeline(samples),
        quorum_time_s=result.quorum_time_s,
        max_ms_after_quorum=_find_max_ms_after(samples, result.quorum_time_s),
        elapsed_s=elapsed_s,
        syncs_per_s=len(syncs) / elapsed_s if syncs else 0.0,
        attempts_per_operation=sum(sample.attempt_count for sample in samples) / sample_count,
        mean_input_count=sum(sample.input_count for sample in syncs) / sync_count,
        hub_share=sum(sample.has_hub_input for sample in syncs) / sync_count,
        server_cpu_ms_per_sync=1000 * sum(node.cpu_s for node in nodes) / sync_count,
        etcd_cpu_ms_per_sync=1000 * sum(node.etcd_cpu_s for node in nodes) / sync_count,
        mean_server_duration_ms=1000 * server_duration_s / max(1, sum(node.sync_count for node in nodes)),
        client_bytes_per_sync=sum(sample.body_bytes for sample in samples) / sync_count,
        peer_bytes_per_sync=sum(node.peer_sent_bytes for node in nodes) / sync_count,
        max_node_load_ratio=max(loads) * len(loads) / sum(loads) if any(loads) else 0.0,
        nodes=[
            NodeSummary(
                node.endpoint,
                answered_counts[node.endpoint],
                node.cpu_s,
                node.peer_sent_bytes / 1e6,
                node.resident_bytes / 1e6,
                node.is_reachable,
            )
            for node in nodes
        ],
        generator_cpu_ms_per_operation=1000 * measurements.cpu_s / sample_count,
        generator_delay_p99_ms=float(np.percentile(delays_ms or [0.0], 99)),
        recomputed_count=measurements.recomputed_count,
        violation_count=len(measurements.violations),
        error_counts=dict(Counter(error.partition(":")[0] for error in errors)),
        problems=measurements.violations[:MAX_LISTED_PROBLEMS] + errors[:MAX_LISTED_PROBLEMS],
    )


def format_report(report: Report) -> str:
    payload_bytes = 4 * report.workload.parameter_count
    lines = [f"{'operation':<18}{'completed':>16}{'p50 ms':>10}{'p99 ms':>10}{'max ms':>10}"]
    lines += [
        f"{name:<18}{f'{row.completed_count}/{row.count}':>16}"
        f"{row.p50_ms:>10.1f}{row.p99_ms:>10.1f}{row.max_ms:>10.1f}"
        for name, row in report.latencies.items()
    ]
    if report.fault or report.workload.storm_share or report.workload.surge_syncs_per_s:
        lines += ["", *format_timeline(report.timeline)]
    if report.quorum_time_s is not None:
        lines.append(
            f"after the fault: a quorum at {report.quorum_time_s:.1f} s, from which the longest sync took "
            f"{report.max_ms_after_quorum:.0f} ms"
        )
    if report.nodes:
        lines += ["", f"{'node':<32}{'answered':>10}{'CPU s':>9}{'sent MB':>10}{'RSS MB':>9}"]
        lines += [
            f"{node.endpoint:<32}{node.answered_count:>10}{node.cpu_s:>9.1f}{node.peer_sent_mb:>10.0f}"
            f"{node.resident_mb:>9.0f}{'' if node.is_reachable else '  unreachable at the end'}"
            for node in report.nodes
        ]
        lines += [
            "",
            f"server CPU per sync: {report.server_cpu_ms_per_sync:.2f} ms, of which etcd "
            f"{report.etcd_cpu_ms_per_sync:.2f}; busiest node {report.max_node_load_ratio:.2f} x the mean",
            f"server time per sync: {report.mean_server_duration_ms:.1f} ms (mean, after the last body byte)",
            f"bytes per sync: {report.client_bytes_per_sync:,.0f} with clients, "
            f"{report.peer_bytes_per_sync:,.0f} between nodes "
            f"({report.peer_bytes_per_sync / payload_bytes:.2f} x the float32 model, without etcd)",
        ]
    else:
        lines += ["", "no server figures: only the first shard reads them, at each node's own address"]
    hub = f", hub in {report.hub_share:.0%}" if report.workload.has_hub else ""
    lines += [
        f"throughput: {report.syncs_per_s:.1f} syncs/s over {report.elapsed_s:.1f} s, "
        f"{report.attempts_per_operation:.3f} attempts per operation, fault: {report.fault or 'none'}",
        f"{report.workload.encoding} models: {report.mean_input_count:.1f} inputs on average{hub}; "
        f"{report.recomputed_count} recomputed from their lineages; {report.violation_count} wrong answers",
        f"generator: {report.generator_cpu_ms_per_operation:.2f} ms CPU per operation, "
        f"p99 start delay {report.generator_delay_p99_ms:.1f} ms",
    ]
    lines += [f"failed: {count} x {name}" for name, count in report.error_counts.items()]
    return "\n".join(lines + report.problems)


def _find_max_ms_after(samples: Sequence[Sample], time_s: float | None) -> float | None:
    if time_s is None:
        return None
    syncs = [sample for sample in samples if sample.kind in SYNC_KINDS]
    return 1000 * max([0.0, *(sample.finished_s - max(sample.scheduled_s, time_s) for sample in syncs)])


def _summarize_latency(samples: Sequence[Sample]) -> LatencySummary:
    latencies_ms = [1000 * (sample.finished_s - sample.scheduled_s) for sample in samples]
    p50, p99, maximum = np.percentile(latencies_ms, [50, 99, 100], method="higher").tolist()
    return LatencySummary(len(samples), sum(sample.error is None for sample in samples), p50, p99, maximum)
