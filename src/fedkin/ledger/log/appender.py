"""Batches records into log entries, and matches applied entries with the callers that wait for them."""

import asyncio
import math
import secrets
from collections import deque
from collections.abc import Callable, Sequence
from itertools import islice
from typing import Any, NamedTuple

from prometheus_client import Histogram

from fedkin.ledger.log.interface import (
    MAX_ENTRY_BYTES,
    RETRY_DELAY_S,
    Log,
    LogTimeoutError,
    LogUnavailableError,
    NodeRemovedError,
)
from fedkin.ledger.outcomes import Outcome
from fedkin.ledger.records import FORMAT_VERSION, Record, encode_entry, encode_record
from fedkin.protocol.errors import InvalidRequestError, OutcomeUnknownError, UnavailableError

COMMIT_TIMEOUT_S = 2.5
MAX_BATCH_BYTES = MAX_ENTRY_BYTES - 1024
MAX_QUEUED_COMMITS = 8192
_MAX_DROPPED_BATCH_COUNT = 16

_BATCH_SIZE = Histogram(
    "fedkin_ledger_batch_records",
    "Records in each entry that this node appended.",
    buckets=(1, 2, 4, 8, 16, 64),
)


class _Commit(NamedTuple):
    records: list[bytes]
    size_bytes: int
    deadline: float
    outcomes: asyncio.Future[list[Outcome]]


class Appender:
    """The commits that arrive while an entry is in progress share the next one.

    That follows after `max_queue_delay_s` at the latest, so concurrent commits have no order.
    """

    def __init__(
        self,
        log: Log,
        max_queue_delay_s: float | None = None,
        min_timeout_s: float = 0.0,
        get_format_version: Callable[[], int] = lambda: FORMAT_VERSION,
    ) -> None:
        self._log = log
        self._get_format_version = get_format_version
        self._max_queue_delay_s = max_queue_delay_s
        self._log_sealed: asyncio.Future[None] | None = None
        self._min_timeout_s = min_timeout_s
        self._queue: deque[_Commit] = deque()
        self._has_commits = asyncio.Event()
        self._unconfirmed_since: float | None = None
        self._confirmed_at = -math.inf
        self._batches: dict[bytes, list[_Commit]] = {}
        self._dropped_batch_ids: deque[bytes] = deque(maxlen=_MAX_DROPPED_BATCH_COUNT)
        """Batches for which no caller waits any more. Applying one still shows that the ledger commits."""

    @property
    def timeout_s(self) -> float:
        return max(COMMIT_TIMEOUT_S, self._min_timeout_s)

    async def commit(self, records: Sequence[Record]) -> list[Outcome]:
        """Append `records` in one entry, and return their outcomes once this node has applied it.

        Raises `UnavailableError` if they were never sent, and `OutcomeUnknownError` if they may still commit.
        """
        encoded = list(map(encode_record, records))
        if (size_bytes := sum(map(len, encoded))) > MAX_BATCH_BYTES:
            raise InvalidRequestError(f"record has {size_bytes} bytes; the limit is {MAX_BATCH_BYTES}")
        if len(self._queue) >= MAX_QUEUED_COMMITS:
            raise UnavailableError(f"{len(self._queue)} commits are waiting for the ledger")
        loop = asyncio.get_running_loop()
        commit = _Commit(encoded, size_bytes, loop.time() + self.timeout_s, loop.create_future())
        self._queue.append(commit)
        self._has_commits.set()
        return await commit.outcomes

    def get_stall_duration_s(self) -> float:
        """Return how long this node has been appending without seeing one of its entries applied."""
        if self._unconfirmed_since is None:
            return 0.0
        return asyncio.get_running_loop().time() - self._unconfirmed_since

    def handle_seal(self, max_queue_delay_s: float | None) -> None:
        """Repeat each unresolved entry in the next log, since one that follows the seal is never applied."""
        self._max_queue_delay_s = max_queue_delay_s
        if self._log_sealed:
            self._log_sealed.set_result(None)
            self._log_sealed = None

    def resolve_batch(self, batch_id: bytes, outcomes: list[Outcome]) -> None:
        if batch_id in self._dropped_batch_ids:
            self._dropped_batch_ids.remove(batch_id)
        elif batch_id not in self._batches:
            return
        batch = self._batches.pop(batch_id, [])
        self._confirmed_at = asyncio.get_running_loop().time()
        self._unconfirmed_since = self._confirmed_at if self._batches else None
        remaining = iter(outcomes)
        for commit in batch:
            commit_outcomes = list(islice(remaining, len(commit.records)))
            if not commit.outcomes.done():
                commit.outcomes.set_result(commit_outcomes)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            while await self._has_commits.wait():
                if batch := self._take_batch():
                    task = tasks.create_task(self._append_batch(batch))
                    # Only slow commits overlap. A backlog of full entries waits, which bounds their number.
                    await asyncio.wait([task], timeout=None if self._queue else self._max_queue_delay_s)
                if not self._queue:
                    self._has_commits.clear()

    def _take_batch(self) -> list[_Commit]:
        batch, size_bytes = [], 0
        while self._queue and (size_bytes := size_bytes + self._queue[0].size_bytes) <= MAX_BATCH_BYTES:
            if not (commit := self._queue.popleft()).outcomes.done():
                batch.append(commit)
        return batch

    async def _append_batch(self, batch: list[_Commit]) -> None:
        batch_id = secrets.token_bytes(12)
        self._batches[batch_id] = batch
        try:
            await self._repeat_entry(batch_id, batch)
        finally:
            if self._batches.pop(batch_id, None) is not None:
                self._dropped_batch_ids.append(batch_id)

    async def _repeat_entry(self, batch_id: bytes, batch: list[_Commit]) -> None:
        """Repeat the entry until it is applied. Each commit fails at its own deadline."""
        loop = asyncio.get_running_loop()
        self._unconfirmed_since = self._unconfirmed_since or loop.time()
        records = [record for commit in batch for record in commit.records]
        _BATCH_SIZE.observe(len(records))
        entry = encode_entry(batch_id, records, self._get_format_version())
        was_sent = False
        # Set once a log has committed the entry.
        committing_log_sealed: asyncio.Future[None] | None = None
        while oldest := next((commit for commit in batch if not commit.outcomes.done()), None):
            # The timeout is there to detect a lost quorum, so it starts again when another entry is applied.
            extended_deadline = min(self._confirmed_at, oldest.deadline) + self.timeout_s
            remaining_s = max(oldest.deadline, extended_deadline) - loop.time()
            if remaining_s <= 0 and was_sent:
                message = f"the ledger did not confirm the record within {self.timeout_s:g} s"
                oldest.outcomes.set_exception(OutcomeUnknownError(message))
            elif remaining_s <= 0:
                oldest.outcomes.set_exception(UnavailableError("the ledger has no quorum"))
                # The next entry must not contain the refused records.
                self._queue.extendleft(reversed(batch))
                self._has_commits.set()
                return
            elif committing_log_sealed and not committing_log_sealed.done():
                futures: list[asyncio.Future[Any]] = [oldest.outcomes, committing_log_sealed]
                await asyncio.wait(futures, timeout=remaining_s, return_when=asyncio.FIRST_COMPLETED)
            else:
                retry_at = loop.time() + RETRY_DELAY_S
                log_sealed = self._log_sealed = self._log_sealed or loop.create_future()
                try:
                    await self._log.append(entry, remaining_s)
                    was_sent, committing_log_sealed = True, log_sealed
                except NodeRemovedError as error:
                    error_type = OutcomeUnknownError if was_sent else UnavailableError
                    oldest.outcomes.set_exception(error_type(str(error)))
                except (LogUnavailableError, LogTimeoutError) as error:
                    was_sent |= isinstance(error, LogTimeoutError)
                    await asyncio.sleep(retry_at - loop.time())
