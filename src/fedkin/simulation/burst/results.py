"""The raw results of a run. They can be saved as JSON and merged with those of other shards."""

from collections.abc import Sequence
from typing import Literal

import msgspec

from fedkin.protocol.errors import ConfigurationError
from fedkin.simulation.burst.workload import OperationKind, Workload


class Sample(msgspec.Struct, array_like=True, gc=False):
    """One operation. Times count from the start of the run."""

    kind: OperationKind
    has_slow_link: bool
    scheduled_s: float
    started_s: float
    finished_s: float = 0.0
    error: str | None = None
    attempt_count: int = 0
    body_bytes: int = 0
    """The request and response bodies of the successful attempt."""
    endpoint: str = ""
    input_count: int = 0
    has_hub_input: bool = False


class Measurements(msgspec.Struct):
    """What one or more generator processes observed."""

    samples: list[Sample] = []
    violations: list[str] = []
    recomputed_count: int = 0
    cpu_s: float = 0.0

    def extend(self, other: "Measurements") -> None:
        self.samples += other.samples
        self.violations += other.violations
        self.recomputed_count += other.recomputed_count
        self.cpu_s += other.cpu_s


class NodeUsage(msgspec.Struct):
    """The increase of a node's counters during the run, and its largest sampled memory size."""

    endpoint: str
    cpu_s: float = 0.0
    """CPU time of the node and its etcd."""
    etcd_cpu_s: float = 0.0
    peer_sent_bytes: float = 0.0
    sync_duration_s: float = 0.0
    sync_count: float = 0.0
    resident_bytes: float = 0.0
    has_quorum: bool = False
    is_reachable: bool = False
    """Whether the node answered the last scrape. If not, its counters end at an earlier one."""


class RunResult(msgspec.Struct, kw_only=True):
    format_version: Literal[1] = 1
    workload: Workload
    shard_indexes: list[int]
    shard_count: int
    start_time: float
    """Unix time of the start of the schedule."""
    fault: str | None
    quorum_time_s: float | None = None
    """When a node first reported a quorum after the fault had ended."""
    nodes: list[NodeUsage]
    measurements: Measurements


def merge_results(results: Sequence[RunResult]) -> RunResult:
    """Combine the shards of one run. The node counters are those of shard 0, which alone scrapes them."""
    first = min(results, key=lambda result: result.shard_indexes)
    expected = (first.workload, first.shard_count)
    if any((result.workload, result.shard_count) != expected for result in results):
        raise ConfigurationError("the results have different workloads or shard counts")
    shard_indexes = sorted(index for result in results for index in result.shard_indexes)
    if shard_indexes != list(range(first.shard_count)):
        raise ConfigurationError(
            f"the results cover shards {shard_indexes}, expected each of 0 to {first.shard_count - 1} once"
        )
    measurements = Measurements()
    for result in results:
        measurements.extend(result.measurements)
    return msgspec.structs.replace(first, shard_indexes=shard_indexes, measurements=measurements)
