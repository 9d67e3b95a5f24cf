"""Batches records into log entries, and matches applied entries with the callers that wait for them."""

import asyncio
import secrets
from collections import deque
from collections.abc import Sequence
from itertools import islice
from typing import NamedTuple

from prometheus_client import Histogram

from fedkin.ledger.log.interface import (
    MAX_ENTRY_BYTES,
    RETRY_DELAY_S,
    Log,
    LogTimeoutError,
    LogUnavailableError,
)
from fedkin.ledger.outcomes import Outcome
from fedkin.ledger.records import Record, encode_entry, encode_record
from fedkin.protocol.errors import InvalidRequestError, OutcomeUnknownError, UnavailableError

COMMIT_TIMEOUT_S = 2.5
MAX_BATCH_BYTES = MAX_ENTRY_BYTES - 1024
MAX_QUEUED_COMMITS = 8192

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
    """Has one entry in progress. The commits that arrive meanwhile share the next one."""

    def __init__(self, log: Log) -> None:
        self._log = log
        self._queue: deque[_Commit] = deque()
        self._has_commits = asyncio.Event()
        self._unconfirmed_since: float | None = None
        self._batch_id = b""
        self._batch: list[_Commit] = []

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
        commit = _Commit(encoded, size_bytes, loop.time() + COMMIT_TIMEOUT_S, loop.create_future())
        self._queue.append(commit)
        self._has_commits.set()
        return await commit.outcomes

    def get_stall_duration_s(self) -> float:
        """Return how long this node has been appending without seeing one of its entries applied."""
        if self._unconfirmed_since is None:
            return 0.0
        return asyncio.get_running_loop().time() - self._unconfirmed_since

    def resolve_batch(self, batch_id: bytes, outcomes: list[Outcome]) -> None:
        if batch_id != self._batch_id:
            return
        self._unconfirmed_since = None
        remaining = iter(outcomes)
        for commit in self._batch:
            commit_outcomes = list(islice(remaining, len(commit.records)))
            if not commit.outcomes.done():
                commit.outcomes.set_result(commit_outcomes)

    async def run(self) -> None:
        while await self._has_commits.wait():
            self._batch_id, self._batch, size_bytes = secrets.token_bytes(12), [], 0
            while self._queue and (size_bytes := size_bytes + self._queue[0].size_bytes) <= MAX_BATCH_BYTES:
                if not (commit := self._queue.popleft()).outcomes.done():
                    self._batch.append(commit)
            if self._batch:
                await self._append_batch()
            if not self._queue:
                self._has_commits.clear()

    async def _append_batch(self) -> None:
        """Repeat the entry until it is applied. Each commit fails at its own deadline."""
        loop = asyncio.get_running_loop()
        self._unconfirmed_since = self._unconfirmed_since or loop.time()
        records = [record for commit in self._batch for record in commit.records]
        _BATCH_SIZE.observe(len(records))
        entry = encode_entry(self._batch_id, records)
        was_sent = is_committed = False
        while oldest := next((commit for commit in self._batch if not commit.outcomes.done()), None):
            remaining_s = oldest.deadline - loop.time()
            if remaining_s <= 0 and was_sent:
                message = f"the ledger did not confirm the record within {COMMIT_TIMEOUT_S} s"
                oldest.outcomes.set_exception(OutcomeUnknownError(message))
            elif remaining_s <= 0:
                oldest.outcomes.set_exception(UnavailableError("the ledger has no quorum"))
                # The next entry must not contain the refused records.
                self._queue.extendleft(reversed(self._batch))
                return
            elif is_committed:
                await asyncio.wait([oldest.outcomes], timeout=remaining_s)
            else:
                retry_at = loop.time() + RETRY_DELAY_S
                try:
                    await self._log.append(entry, remaining_s)
                    was_sent = is_committed = True
                except (LogUnavailableError, LogTimeoutError) as error:
                    was_sent |= isinstance(error, LogTimeoutError)
                    await asyncio.sleep(retry_at - loop.time())
