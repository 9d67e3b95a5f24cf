"""The ledger as a node uses it: follow the log, commit records, and read linearizably."""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import aclosing
from typing import Protocol

import structlog

from fedkin.ledger.digests import RecentDigests
from fedkin.ledger.levels import check_level, get_formats
from fedkin.ledger.log.appender import COMMIT_TIMEOUT_S, Appender
from fedkin.ledger.log.barrier import ReadBarrier
from fedkin.ledger.log.interface import Log, LogTrimmedError
from fedkin.ledger.outcomes import Outcome, Verdict
from fedkin.ledger.records import Record, decode_entry
from fedkin.ledger.replica import Replica
from fedkin.protocol.errors import ConfigurationError, UnavailableError

READ_TIMEOUT_S = COMMIT_TIMEOUT_S
"""A read barrier passes through the log, so it must outlast the same elections as a commit."""
_MIN_TIME_SLICE_S, _MAX_TIME_SLICE_S = 0.005, 0.1
"""A node with a backlog of entries lets other tasks run after each time slice."""
_TIME_SLICE_RATIO = 3
"""A time slice is this many times the other tasks' last iteration. Each of their requests waits for the
ledger, and a fixed slice would be a small share of a busy event loop. See journal/vendor-bottleneck.md."""
_MAX_QUEUE_DELAY_S = 0.2
"""Commits wait this long for an earlier entry, so that slow disks cost them one commit instead of two."""

_logger = structlog.get_logger()


class LedgerListener(Protocol):
    """Keeps data derived from the state up to date."""

    def handle_applied(self, record: Record, outcome: Outcome) -> None: ...

    def handle_entry_end(self) -> None: ...

    def handle_reset(self) -> None:
        """The whole state was replaced."""


class Ledger:
    def __init__(
        self,
        log: Log,
        replica: Replica,
        listener: LedgerListener,
        restore_snapshot: Callable[[], Awaitable[None]],
        min_commit_timeout_s: float = 0.0,
    ) -> None:
        self.log = log
        self._replica = replica
        self.appender = Appender(
            log,
            self._get_max_queue_delay_s(),
            min_commit_timeout_s,
            lambda: get_formats(replica.state.cluster.level).log_entry,
        )
        self.is_restoring = False
        self.is_disputed = False
        """Whether a peer has another state, and no quorum has confirmed this one since."""
        self.is_state_confirmed = False
        """Whether a quorum has confirmed a digest that covers the state, which an old release's does not."""
        self.recent_digests = RecentDigests()
        self.confirmed_at = -math.inf
        """The monotonic time at which the last committed report began. The state is at least that new."""
        self.applied_at = -math.inf
        """The monotonic time of the last entry. With a quorum, there is one about every second."""
        self._listener = listener
        self._restore_snapshot = restore_snapshot
        self._position_changed = asyncio.Event()
        self._barrier = ReadBarrier(log, READ_TIMEOUT_S)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.appender.run())
            tasks.create_task(self._barrier.run())
            tasks.create_task(self._follow_log())

    async def commit(self, record: Record) -> Outcome:
        (outcome,) = await self.commit_all([record])
        return outcome

    async def commit_all(self, records: Sequence[Record]) -> list[Outcome]:
        """Commit `records` in one entry. Raises `UnavailableError` or `OutcomeUnknownError`."""
        return await self.appender.commit(records)

    async def wait_until_current(self, timeout_s: float = READ_TIMEOUT_S) -> None:
        """Return once every record committed before this call is applied. Raises `UnavailableError`."""
        try:
            async with asyncio.timeout(timeout_s):
                while not await self._pass_barrier():
                    pass
        except TimeoutError:
            raise UnavailableError(
                f"no quorum confirmed the ledger's position within {timeout_s} s"
            ) from None

    def get_read_stall_duration_s(self) -> float:
        return self._barrier.get_stall_duration_s()

    async def wait_for_position(self, position: int) -> None:
        while self._replica.state.cluster.position < position:
            await self._position_changed.wait()

    def _get_generation(self) -> int:
        return self._replica.state.cluster.configuration.generation

    def _get_max_queue_delay_s(self) -> float | None:
        """The embedded log syncs one entry at a time, so smaller ones would only wait longer."""
        return _MAX_QUEUE_DELAY_S if self._replica.state.cluster.node_count > 1 else None

    async def _pass_barrier(self) -> bool:
        """Return False if the log turns out to be sealed, since the next one may have later entries."""
        generation = self._get_generation()
        position = await self._barrier.get_position()
        while generation == self._get_generation():
            if self._replica.state.cluster.position >= position:
                return True
            await self._position_changed.wait()
        return False

    async def _follow_log(self) -> None:
        remaining_s = _MIN_TIME_SLICE_S
        while True:
            generation = self._get_generation()
            try:
                async with aclosing(self.log.subscribe(self._replica.state.cluster.position)) as entries:
                    async for position, data in entries:
                        self._apply_entry(position, data)
                        if generation != self._get_generation():
                            break
                        if (remaining_s := remaining_s - (time.monotonic() - self.applied_at)) < 0:
                            remaining_s = await _wait_for_time_slice()
            except LogTrimmedError:
                _logger.info("log_trimmed", applied_position=self._replica.state.cluster.position)
                self.is_restoring = True
                await self._restore_snapshot()
                self._listener.handle_reset()
                self.is_restoring = False
                self._notify_position()
            if generation != self._get_generation():
                self.appender.handle_seal(self._get_max_queue_delay_s())

    def _apply_entry(self, position: int, data: bytes) -> None:
        self.applied_at = time.monotonic()
        try:
            entry = decode_entry(data)
        except ValueError as error:  # Skipping it could lose uploads that another release has acknowledged.
            raise ConfigurationError(
                f"cannot decode the log entry at position {position}: {error}. If a later release has "
                "written it, upgrade this node"
            ) from None
        outcomes = []
        for record in entry.records:
            outcome = self._replica.machine.apply(position, record, entry.format_version)
            if outcome.verdict is Verdict.APPLIED:
                self._listener.handle_applied(record, outcome)
            if outcome.needs_reset:
                self._listener.handle_reset()
            outcomes.append(outcome)
        changed_clients = self._replica.machine.changes.pop_unhashed_clients()
        self.recent_digests.add_entry(self._replica.state, entry, outcomes, changed_clients)
        check_level(self._replica.state.cluster.level)
        self._listener.handle_entry_end()
        self.appender.resolve_batch(entry.batch_id, outcomes)
        self._notify_position()

    def _notify_position(self) -> None:
        self._position_changed.set()
        self._position_changed.clear()


async def _wait_for_time_slice() -> float:
    """Let the other tasks run once, and return the duration of the next time slice."""
    started_at = time.monotonic()
    await asyncio.sleep(0)
    return min(max(_TIME_SLICE_RATIO * (time.monotonic() - started_at), _MIN_TIME_SLICE_S), _MAX_TIME_SLICE_S)
