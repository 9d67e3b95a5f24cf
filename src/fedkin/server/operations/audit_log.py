"""Writes this node's entries of the audit log, and reads those of all nodes."""

import asyncio
import time
from collections.abc import Hashable
from contextlib import suppress
from dataclasses import dataclass
from typing import Any
from weakref import WeakValueDictionary

import msgspec
import structlog
from msgspec.structs import replace

from fedkin.ledger.records import AuditRecord
from fedkin.protocol.audit_log import (
    IDS_PER_MILLISECOND,
    REFUSAL_WINDOW_S,
    REPETITION_WINDOW_S,
    UNKNOWN_OUTCOME,
    AuditEntry,
    AuditPage,
)
from fedkin.protocol.errors import OutcomeUnknownError, PermissionDeniedError, UnavailableError
from fedkin.protocol.messages import MAX_NODE_COUNT
from fedkin.server.state.context import NodeContext
from fedkin.server.state.phases import get_time_ms
from fedkin.server.state.principals import Principal

PAGE_SIZE = 1000
FLUSH_INTERVAL_S = 1.0
FLOOD_WINDOW_DAYS = 30
_MAX_PAGE_BYTES = 2**20
_MAX_OPEN_COUNT = 4096
_ID_STEP = 1 << MAX_NODE_COUNT.bit_length()

_logger = structlog.get_logger()


@dataclass(eq=False)
class OpenEntry:
    """An entry that this node can still update."""

    entry: AuditEntry
    scope: str
    revision: int = 0
    ends_at: float = 0.0
    """The monotonic time until which it counts equal requests."""


class AuditWriter:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._last_id = 0
        self._repeatable: dict[Hashable, OpenEntry] = {}
        self._unflushed: dict[OpenEntry, None] = {}
        self._flush_lock = asyncio.Lock()
        self._change_locks = WeakValueDictionary[str, asyncio.Lock]()

    async def run(self) -> None:
        while True:
            await asyncio.sleep(FLUSH_INTERVAL_S)
            await self.flush_entries()

    async def record_request(
        self, entry: AuditEntry, principal: Principal, key: Hashable | None
    ) -> OpenEntry:
        """Return once the ledger has an entry for the request, which may take effect only then.

        Requests with the same `key` share one entry for `REPETITION_WINDOW_S`, unless it records an error,
        which would hide a later success if this node failed. Raises `UnavailableError`.
        """
        if not self._context.is_start_waiting:
            self._context.check_serving()
        if (opened := self._find_repeatable(key)) and opened.entry.outcome in ("ok", UNKNOWN_OUTCOME):
            self.update_entry(opened, request_count=opened.entry.request_count + 1)
            return opened
        scope = f"{principal.federation or ''}/{principal.name}"
        if not (principal.token_id and entry.kind == "change"):
            return await self._commit_entry(entry, scope, key)
        async with self._change_locks.setdefault(scope, asyncio.Lock()):  # The check sees each earlier entry.
            self._context.check_serving()
            min_entry_id = (get_time_ms() - FLOOD_WINDOW_DAYS * 86_400_000) * IDS_PER_MILLISECOND
            if self._context.state.audit_log.is_flooded(scope, min_entry_id):
                raise PermissionDeniedError(
                    f"the changes of token {principal.name!r} in the last {FLOOD_WINDOW_DAYS} days have "
                    "filled the audit log, and another could displace them: use a token of another name"
                )
            return await self._commit_entry(entry, scope, key)

    async def _commit_entry(self, entry: AuditEntry, scope: str, key: Hashable | None) -> OpenEntry:
        opened = self._open_entry(entry, scope, REPETITION_WINDOW_S)
        try:
            await self._context.ledger.commit(AuditRecord(opened.entry, opened.revision, opened.scope))
        except OutcomeUnknownError as error:
            self.update_entry(opened, outcome=UnavailableError.code)
            raise UnavailableError(
                f"the request was not processed, since it may be unlogged: {error}"
            ) from error
        _logger.info(
            "audit", **msgspec.structs.asdict(replace(opened.entry, client_ids=entry.client_ids[:10]))
        )
        if key:
            _add_bounded(self._repeatable, key, opened)
        return opened

    def count_refusal(self, entry: AuditEntry) -> None:
        """Refusals of one token and operation share one entry for `REFUSAL_WINDOW_S`."""
        key = entry.token_id, entry.operation, entry.outcome
        if opened := self._find_repeatable(key):
            self.update_entry(opened, request_count=opened.entry.request_count + 1, address=entry.address)
        else:
            _add_bounded(self._repeatable, key, opened := self._open_entry(entry, "", REFUSAL_WINDOW_S))
            self.update_entry(opened)

    def update_entry(self, opened: OpenEntry, **fields: object) -> None:
        """The ledger gets the update with the next flush."""
        opened.entry, opened.revision = replace(opened.entry, **fields), opened.revision + 1
        if opened not in self._unflushed:
            _add_bounded(self._unflushed, opened, None)

    async def flush_entries(self) -> None:
        async with self._flush_lock:
            if self._unflushed and self._context.is_serving:
                await asyncio.gather(*map(self._flush_entry, list(self._unflushed)))

    async def read_page(self, principal: Principal, after_id: int) -> AuditPage:
        self._context.check_serving()
        await self.flush_entries()
        await self._context.ledger.wait_until_current()
        rows = self._context.state.audit_log.list_rows(after_id, PAGE_SIZE + 1)
        entries, size_bytes = list[AuditEntry](), 0
        for index, row in enumerate(rows):
            if index == PAGE_SIZE or size_bytes > _MAX_PAGE_BYTES:
                return AuditPage(entries, rows[index - 1].entry_id)
            size_bytes += len(row.content)
            entry = row.decode_entry()
            if principal.can_see_origin(entry.federation, entry.origin_id):
                entries.append(entry)
        return AuditPage(entries, None)

    async def _flush_entry(self, opened: OpenEntry) -> None:
        record = AuditRecord(opened.entry, opened.revision, opened.scope)
        with suppress(UnavailableError, OutcomeUnknownError):
            await self._context.ledger.commit(record)
            if opened.revision == record.revision:
                self._unflushed.pop(opened, None)

    def _find_repeatable(self, key: Hashable | None) -> OpenEntry | None:
        opened = self._repeatable.get(key)
        if opened and opened.ends_at <= time.monotonic():
            del self._repeatable[key]
            return None
        return opened

    def _open_entry(self, entry: AuditEntry, scope: str, window_s: float) -> OpenEntry:
        """The id's lowest bits are the node's index, so no two nodes choose the same one.

        It exceeds those in the ledger, so the clocks do not reorder consecutive requests to different nodes.
        """
        time_ms, logged_id = get_time_ms(), self._context.state.audit_log.max_entry_id
        previous_id = max(self._last_id, logged_id - logged_id % _ID_STEP)
        self._last_id = max(previous_id + _ID_STEP, time_ms * IDS_PER_MILLISECOND)
        entry = replace(entry, entry_id=self._last_id + entry.node_index, time_s=time_ms / 1000)
        return OpenEntry(entry, scope, ends_at=time.monotonic() + window_s)


def _add_bounded(items: dict[Any, Any], key: object, value: object) -> None:
    """The oldest item is dropped at the limit, which only loses an outcome or a count."""
    if len(items) >= _MAX_OPEN_COUNT:
        del items[next(iter(items))]
    items[key] = value
