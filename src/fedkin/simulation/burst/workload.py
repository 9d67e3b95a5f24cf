"""The description of a load and its schedule. Every generator derives the same schedule from the seed."""

import math
from typing import Literal, NamedTuple

import msgspec
import numpy as np

from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.schema import Encoding

FleetKind = Literal["clustered", "continuous", "alike"]
OperationKind = Literal["sync", "retry", "read", "hub_sync", "surge_sync", "storm_read", "storm_retry"]
SYNC_KINDS = frozenset({"sync", "surge_sync"})

FRONT_COUNT = 4
FRONT_RATE_FACTOR = 9
"""The arrival rate during a front, as a multiple of the mean rate: 600/s for 8,000 syncs in 120 s."""
MAX_REPEAT_DELAY_S = 5.0
ZIPF_EXPONENT = 1.14
"""The largest of 1,000 federations has a fifth of the clients."""
MODEL_SIZE_COUNT = 21
HUB_INDEX = 0
HUB_SYNC_INTERVAL = 50
"""The hub syncs once per this many syncs. Attention would otherwise replace it with fresher uploads."""


class FederationSpec(NamedTuple):
    name: str
    client_indexes: range
    parameter_count: int


class Workload(msgspec.Struct, frozen=True, kw_only=True):
    client_count: int = 12_000
    parameter_count: int = 200_000
    federation_count: int = 1
    min_parameter_count: int | None = None
    """If set, the federations' model sizes are spread evenly from this to `parameter_count`."""
    encoding: Encoding = "float32"
    sync_count: int = 8_000
    duration_s: float = 120.0
    concurrency: int | None = None
    """If set, this many syncs are always in progress (a closed loop) and there is no schedule."""
    time_limit_s: float | None = None
    """If set, a closed loop starts no sync after this time."""
    front_share: float = 0.3
    """The fraction of syncs that arrive in clock-triggered fronts. The others arrive uniformly."""
    retry_share: float = 0.02
    read_share: float = 0.1
    slow_link_share: float = 0.0
    storm_share: float = 0.0
    """The fraction of clients that, from the peak on, read their model and repeat their last upload."""
    storm_duration_s: float = 5.0
    surge_syncs_per_s: float = 0.0
    """The rate of further syncs, which arrive uniformly from the peak on."""
    surge_duration_s: float = 60.0
    fleet: FleetKind = "clustered"
    has_hub: bool = False
    keep_alive: bool = False
    timeout_s: float = 15.0
    seed: int = 0

    def __post_init__(self) -> None:
        for name, value in msgspec.structs.asdict(self).items():
            if isinstance(value, float) and not math.isfinite(value):
                raise ConfigurationError(f"{name} is {value}, expected a finite number")
        if self.federation_count > self.client_count:
            raise ConfigurationError(
                f"federation_count {self.federation_count} exceeds client_count {self.client_count}"
            )
        if (self.min_parameter_count or 0) > self.parameter_count:
            raise ConfigurationError(
                f"min_parameter_count {self.min_parameter_count} exceeds {self.parameter_count} parameters"
            )
        if self.concurrency is not None and (self.storm_share or self.surge_syncs_per_s):
            raise ConfigurationError("a storm or a surge needs a schedule, so concurrency must not be set")
        if self.concurrency is None and self.time_limit_s is not None:
            raise ConfigurationError("time_limit_s applies to a closed loop, so concurrency must be set")

    @property
    def federation(self) -> str:
        """A name that covers everything the uploads depend on, so that equal fleets share a preload."""
        fleet = f"{self.fleet}-hub" if self.has_hub else self.fleet
        return f"bench-{fleet}-{self.client_count}x{self.parameter_count}-{self.encoding}-{self.seed}"

    def list_federations(self) -> list[FederationSpec]:
        """Return the federations by descending size. Each has one client, and a share of the rest by Zipf."""
        if (count := self.federation_count) == 1:
            return [FederationSpec(self.federation, range(self.client_count), self.parameter_count)]
        ranks = np.arange(1, count + 1)
        shares = np.cumsum(ranks**-ZIPF_EXPONENT)
        ends = [0, *(ranks + np.rint(shares / shares[-1] * (self.client_count - count))).astype(int).tolist()]
        min_size = self.min_parameter_count or self.parameter_count
        sizes = np.linspace(min_size, self.parameter_count, MODEL_SIZE_COUNT).astype(int).tolist()
        # A stride near the golden ratio keeps the mean size of the few large federations in the middle.
        return [
            FederationSpec(
                f"{self.federation}-{min_size}-{index}of{count}",
                range(ends[index], ends[index + 1]),
                sizes[(MODEL_SIZE_COUNT // 2 + 13 * index) % MODEL_SIZE_COUNT],
            )
            for index in range(count)
        ]

    @property
    def peak_time_s(self) -> float:
        """The middle of the second front."""
        return 1.5 * self.duration_s / FRONT_COUNT


class Partition(msgspec.Struct, frozen=True):
    """The clients whose index is `index` modulo `count`."""

    index: int = 0
    count: int = 1

    def __post_init__(self) -> None:
        if not 0 <= self.index < self.count:
            raise ConfigurationError(f"shard index {self.index} is outside 0 to {self.count - 1}")

    def __contains__(self, client_index: int) -> bool:
        return client_index % self.count == self.index

    def split(self, part_count: int) -> list["Partition"]:
        return [
            Partition(self.index + part * self.count, self.count * part_count) for part in range(part_count)
        ]

    def list_clients(self, client_count: int) -> range:
        return range(self.index, client_count, self.count)

    def divide_total(self, total: int) -> int:
        """Return this partition's part of `total`. The parts of all partitions sum to `total`."""
        return len(self.list_clients(total))


class Operation(NamedTuple):
    time_s: float
    kind: OperationKind
    client_index: int
    has_slow_link: bool = False


def get_client_id(client_index: int) -> str:
    return f"store-{client_index}"


def get_client_index(client_id: str) -> int:
    return int(client_id.removeprefix("store-"))


def create_schedule(workload: Workload, partition: Partition) -> list[Operation]:
    """Return the operations of the clients in `partition`, ordered by time."""
    generator = np.random.default_rng([workload.seed, 1])
    sync_count = workload.sync_count
    clients = np.resize(generator.permutation(workload.client_count), sync_count)
    has_slow_link = generator.random(workload.client_count) < workload.slow_link_share
    times = np.sort(_draw_arrival_times(workload, generator))
    batches: dict[OperationKind, tuple[list[float], list[int]]] = {"sync": (times.tolist(), clients.tolist())}
    shares: dict[OperationKind, float] = {"retry": workload.retry_share, "read": workload.read_share}
    for kind, share in shares.items() if workload.concurrency is None else ():
        # Zipf's law: a few clients retry or read many times soon after their sync, and most never do.
        popularity = 1 / (1 + generator.permutation(sync_count))
        syncs = generator.choice(sync_count, round(share * sync_count), p=popularity / popularity.sum())
        delays = generator.uniform(0, min(MAX_REPEAT_DELAY_S, workload.duration_s / 4), len(syncs))
        batches[kind] = ((times[syncs] + delays).tolist(), clients[syncs].tolist())
    peak_time_s = workload.peak_time_s
    storm_clients = generator.permutation(workload.client_count)[
        : round(workload.storm_share * workload.client_count)
    ]
    storm_times = generator.uniform(0, workload.storm_duration_s, len(storm_clients))
    batches["storm_read"] = ((peak_time_s + storm_times).tolist(), storm_clients.tolist())
    surge_count = round(workload.surge_syncs_per_s * workload.surge_duration_s)
    surge_times = np.sort(generator.uniform(0, workload.surge_duration_s, surge_count))
    surge_clients = np.resize(generator.permutation(workload.client_count), surge_count)
    batches["surge_sync"] = ((peak_time_s + surge_times).tolist(), surge_clients.tolist())
    if workload.has_hub:
        hub_times = times[::HUB_SYNC_INTERVAL].tolist()
        batches["hub_sync"] = (hub_times, [HUB_INDEX] * len(hub_times))
        has_slow_link[HUB_INDEX] = False
    return sorted(
        Operation(time_s, kind, client_index, bool(has_slow_link[client_index]))
        for kind, batch in batches.items()
        for time_s, client_index in zip(*batch, strict=True)
        if client_index in partition
    )


def _draw_arrival_times(workload: Workload, generator: np.random.Generator) -> np.ndarray:
    front_sync_count = round(workload.front_share * workload.sync_count)
    period_s = workload.duration_s / FRONT_COUNT
    front_duration_s = period_s * workload.front_share / (FRONT_RATE_FACTOR - (1 - workload.front_share))
    centers = (np.arange(front_sync_count) % FRONT_COUNT + 0.5) * period_s
    front_times = centers + generator.uniform(-0.5, 0.5, front_sync_count) * front_duration_s
    other_times = generator.uniform(0, workload.duration_s, workload.sync_count - front_sync_count)
    return np.concatenate([front_times, other_times])
