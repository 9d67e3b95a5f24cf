"""Chooses the rows of each round from all federations, by their shares. See journal/rounds.md."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

from fedkin.server.holder.frames import MAX_ROUND_ROWS
from fedkin.server.runtime.fair_queue import FairQueue
from fedkin.server.state.federations import FederationRuntime
from fedkin.server.sync.pending import PendingUpload
from fedkin.server.sync.shared_blends import PendingBlend

MAX_ROUND_BYTES = 8 * 2**20
MAX_ROUND_INPUTS = 64 * MAX_ROUND_ROWS
"""With this many, a round's record still fits one log entry."""
_FREE_INPUT_COUNT = 64
"""A row with more inputs counts as larger, so that its blend delays the other rows of its round no longer."""
MAX_TIMELY_BLENDS = 3
"""Unfinished blends of one federation that are not late yet. Its further rows wait."""


@dataclass(slots=True)
class RoundRows:
    uploads: list[PendingUpload] = field(default_factory=list)
    reads: list[PendingBlend] = field(default_factory=list)
    blending_runtimes: set[FederationRuntime] = field(default_factory=set)
    cost: float = 0.0


class RoundQueue:
    """A row's *cost* is the fraction of a round that it takes. Admission bounds the number of rows.

    A federation with its limit of unfinished blends only stores, and its models wait as reads.
    """

    def __init__(self, drop_read: Callable[[PendingBlend], None]) -> None:
        self.max_timely_count = MAX_TIMELY_BLENDS
        self._max_blend_count = 2 * MAX_TIMELY_BLENDS
        self._drop_read = drop_read
        self._uploads = FairQueue[tuple[PendingUpload, float]]()
        self._reads = FairQueue[tuple[PendingBlend, float]]()
        self._cost = 0.0
        self._blocked_rows = defaultdict[FederationRuntime, list[PendingUpload | PendingBlend]](list)
        self._timely_counts = Counter[FederationRuntime]()
        self._blend_counts = Counter[FederationRuntime]()

    @property
    def has_full_round(self) -> bool:
        return self._cost >= 1

    def has_rows(self, *, includes_uploads: bool) -> bool:
        return bool(self._reads or (includes_uploads and self._uploads))

    def set_blend_limit(self, max_blend_count: int) -> None:
        """Limit the unfinished blends of each federation. A higher limit unblocks the waiting rows."""
        if max_blend_count > self._max_blend_count:
            for runtime in list(self._blocked_rows):
                self._unblock_rows(runtime)
        self._max_blend_count = max_blend_count

    def add_row(self, row: PendingUpload | PendingBlend) -> None:
        runtime, cost = row.runtime, get_row_cost(row.runtime)
        self._cost += cost
        if isinstance(row, PendingUpload):
            self._uploads.push_item(runtime, (row, cost), runtime.federation.settings.share, cost)
        else:
            self._reads.push_item(runtime, (row, cost), runtime.federation.settings.share, cost)

    def take_rows(self, *, includes_uploads: bool) -> RoundRows:
        """Start a timely blend of each of the result's `blending_runtimes`."""
        rows = RoundRows()
        # Reads get a quarter of a round, and whatever the uploads leave.
        self._take_reads(rows, 0.25)
        if includes_uploads:
            self._take_uploads(rows)
        self._take_reads(rows, 1)
        if not self.has_rows(includes_uploads=True):
            self._cost = 0.0
        self._timely_counts.update(rows.blending_runtimes)
        self._blend_counts.update(rows.blending_runtimes)
        return rows

    def record_late_blend(self, runtime: FederationRuntime) -> None:
        _decrement_count(self._timely_counts, runtime)
        self._unblock_rows(runtime)

    def finish_blends(self, runtimes: Iterable[FederationRuntime], *, is_late: bool = False) -> None:
        for runtime in runtimes:
            _decrement_count(self._blend_counts, runtime)
            if not is_late:
                _decrement_count(self._timely_counts, runtime)
            self._unblock_rows(runtime)

    def _unblock_rows(self, runtime: FederationRuntime) -> None:
        for row in self._blocked_rows.pop(runtime, ()):
            self.add_row(row)

    def _take_uploads(self, rows: RoundRows) -> None:
        """Uploads for which nobody waits any more are dropped."""
        while self._uploads and (not rows.uploads or rows.cost + self._uploads.peek_item()[1] <= 1):
            upload, cost = self._uploads.pop_item()
            self._cost -= cost
            if upload.result.done():
                continue
            if self._timely_counts.get(runtime := upload.runtime, 0) >= self.max_timely_count:
                self._blocked_rows[runtime].append(upload)
                continue
            upload.should_blend &= self._blend_counts.get(runtime, 0) < self._max_blend_count
            if upload.should_blend:
                rows.blending_runtimes.add(runtime)
            rows.uploads.append(upload)
            rows.cost += cost

    def _take_reads(self, rows: RoundRows, max_cost: float) -> None:
        """Reads for which nobody waits any more are dropped, which loses no work."""
        while self._reads and (not rows.cost or rows.cost + self._reads.peek_item()[1] <= max_cost):
            read, cost = self._reads.pop_item()
            self._cost -= cost
            if not read.waiter_count:
                self._drop_read(read)
            elif self._blend_counts.get(read.runtime, 0) >= self._max_blend_count or (
                self._timely_counts.get(read.runtime, 0) >= self.max_timely_count
            ):
                self._blocked_rows[read.runtime].append(read)
            else:
                rows.blending_runtimes.add(read.runtime)
                rows.reads.append(read)
                rows.cost += cost


def get_row_cost(runtime: FederationRuntime) -> float:
    input_count = runtime.federation.settings.neighbor_count + 1
    size_bytes = runtime.schema.size_bytes * max(1, input_count / _FREE_INPUT_COUNT)
    return max(1 / MAX_ROUND_ROWS, input_count / MAX_ROUND_INPUTS, size_bytes / MAX_ROUND_BYTES)


def _decrement_count(counts: Counter[FederationRuntime], runtime: FederationRuntime) -> None:
    if count := counts.pop(runtime) - 1:
        counts[runtime] = count
