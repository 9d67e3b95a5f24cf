"""Batches records into log entries, and matches applied entries with the callers that wait for them."""

import asyncio
import secrets
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from prometheus_client import Histogram

from fedkin.ledger.log import MAX_ENTRY_BYTES, RETRY_DELAY_S, Log, LogTimeoutError, LogUnavailableError
from fedkin.ledger.records import Record, encode_entry, encode_record
from fedkin.ledger.state_machine import Outcome
from fedkin.protocol.errors import InvalidRequestError, OutcomeUnknownError, UnavailableError

COMMIT_TIMEOUT_S = 2.5
MAX_BATCH_BYTES = MAX_ENTRY_BYTES - 1024
MAX_QUEUED_RECORDS = 8192
# A proposal sent to a failed leader is lost without an error, so an entry is appended again this soon.
_FIRST_APPEND_TIMEOUT_S = 0.3
_APPEND_TIMEOUT_GROWTH = 1.2
# An entry costs every etcd member a sync, whatever its size. A busy node therefore waits for more records.
_LINGER_PER_PRODUCER_S = 0.001
_MAX_LINGER_S = 0.1

_BATCH_SIZE = Histogram(
    "fedkin_ledger_batch_records",
    "Records in each entry that this node appended.",
    buckets=(1, 2, 4, 8, 16, 64),
)


class Appender:
    def __init__(self, log: Log) -> None:
        self._log = log
        self._queue: deque[tuple[bytes, float, asyncio.Future[Outcome]]] = deque()
        self._queue_changed = asyncio.Event()
        self._producer_count = 0
        self._unconfirmed_since: float | None = None
        self._pending_batches: dict[bytes, asyncio.Future[list[Outcome]]] = {}

    async def commit(self, record: Record) -> Outcome:
        """Return the outcome of `record` once this node has applied it.

        Raises `UnavailableError` if it was never sent, and `OutcomeUnknownError` if it may still commit.
        """
        data = encode_record(record)
        if len(data) > MAX_BATCH_BYTES:
            raise InvalidRequestError(f"record has {len(data)} bytes; the limit is {MAX_BATCH_BYTES}")
        if len(self._queue) >= MAX_QUEUED_RECORDS:
            raise UnavailableError(f"{len(self._queue)} records are waiting for the ledger")
        loop = asyncio.get_running_loop()
        future: asyncio.Future[Outcome] = loop.create_future()
        self._queue.append((data, loop.time() + COMMIT_TIMEOUT_S, future))
        if len(self._queue) == 1 or self._is_batch_complete():
            self._queue_changed.set()
        return await future

    def get_stall_duration_s(self) -> float:
        """Return how long this node has been appending without seeing one of its entries applied."""
        if self._unconfirmed_since is None:
            return 0.0
        return asyncio.get_running_loop().time() - self._unconfirmed_since

    @contextmanager
    def expect_record(self) -> Iterator[None]:
        """Announce a request that will soon commit a record, so that a batch may wait for it."""
        self._producer_count += 1
        try:
            yield
        finally:
            self._producer_count -= 1

    def resolve_batch(self, batch_id: bytes, outcomes: list[Outcome]) -> None:
        if future := self._pending_batches.pop(batch_id, None):
            self._unconfirmed_since = None
            future.set_result(outcomes)

    async def run(self) -> None:
        while True:
            if not self._queue:
                self._queue_changed.clear()
                await self._queue_changed.wait()
            if not self._is_batch_complete():
                self._queue_changed.clear()
                linger_s = min(self._producer_count * _LINGER_PER_PRODUCER_S, _MAX_LINGER_S)
                with suppress(TimeoutError):
                    async with asyncio.timeout(linger_s):
                        await self._queue_changed.wait()
            await self._commit_batch()

    def _is_batch_complete(self) -> bool:
        return 2 * len(self._queue) >= self._producer_count

    async def _commit_batch(self) -> None:
        deadline = self._queue[0][1]
        records, futures, size_bytes = [], [], 0
        while self._queue and (size_bytes := size_bytes + len(self._queue[0][0])) <= MAX_BATCH_BYTES:
            data, _, future = self._queue.popleft()
            records.append(data)
            futures.append(future)
        _BATCH_SIZE.observe(len(records))
        batch_id = secrets.token_bytes(12)
        applied = self._pending_batches[batch_id] = asyncio.get_running_loop().create_future()
        was_sent = await self._append_until_applied(encode_entry(batch_id, records), applied, deadline)
        self._pending_batches.pop(batch_id, None)
        for index, future in enumerate(futures):
            if future.done():
                continue
            if applied.done():
                future.set_result(applied.result()[index])
            elif was_sent:
                future.set_exception(
                    OutcomeUnknownError(f"the ledger did not confirm the record within {COMMIT_TIMEOUT_S} s")
                )
            else:
                future.set_exception(UnavailableError("the ledger has no quorum"))

    async def _append_until_applied(
        self, entry: bytes, applied: asyncio.Future[list[Outcome]], deadline: float
    ) -> bool:
        """Return whether any attempt may have reached the log."""
        loop = asyncio.get_running_loop()
        self._unconfirmed_since = self._unconfirmed_since or loop.time()
        was_sent = False
        timeout_s = _FIRST_APPEND_TIMEOUT_S
        while not applied.done() and (remaining_s := deadline - loop.time()) > 0:
            try:
                await self._log.append(entry, min(timeout_s, remaining_s))
            except LogUnavailableError:
                await asyncio.sleep(RETRY_DELAY_S)
            except LogTimeoutError:
                was_sent = True
                timeout_s *= _APPEND_TIMEOUT_GROWTH
                await asyncio.sleep(RETRY_DELAY_S)
            else:
                if not applied.done():
                    await asyncio.wait([applied], timeout=max(deadline - loop.time(), 0))
                return True
        return was_sent
