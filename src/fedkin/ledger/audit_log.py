"""The audit log in the replicated state. See journal/audit-log.md."""

import heapq
from collections.abc import Iterable

import msgspec

from fedkin.protocol.audit_log import AuditEntry

MAX_LOG_BYTES = 24 * 2**20
MAX_REFUSAL_BYTES = 2**20
"""Refusals have their own limit, so they never displace another entry."""
_REFUSAL_GROUP = ("refusal", "")


class AuditRow(msgspec.Struct, frozen=True, array_like=True, gc=False):
    entry_id: int
    revision: int
    """Orders the versions of one entry."""
    group: tuple[str, str]
    content: bytes
    """The encoded entry, which takes a fifth of the memory of the decoded one."""

    def decode_entry(self) -> AuditEntry:
        return msgspec.msgpack.decode(self.content, type=AuditEntry)


class _Group(msgspec.Struct):
    entry_ids: list[int] = []
    """A heap."""
    size_bytes: int = 0


class AuditLog:
    """When it is full, the group with the most bytes loses its oldest entry.

    A group is the changes or the downloads of one token name in one federation, or of one in the whole
    cluster. So no token can displace the entries of one that has fewer.
    """

    def __init__(self, rows: Iterable[AuditRow] = ()) -> None:
        self.rows: dict[int, AuditRow] = {}
        self._groups: dict[tuple[str, str], _Group] = {}
        self._size_bytes = 0
        for row in rows:
            self._store_row(row)

    def __eq__(self, other: object) -> bool:
        return isinstance(other, AuditLog) and self.rows == other.rows

    def add_entry(self, entry: AuditEntry, revision: int, scope: str) -> list[int]:
        """Add or update `entry`, and return the ids of the changed and the removed rows."""
        group = _REFUSAL_GROUP if entry.kind == "refusal" else (entry.kind, scope)
        previous = self.rows.get(entry.entry_id)
        if previous and (previous.revision >= revision or previous.group != group):
            return []
        self._store_row(AuditRow(entry.entry_id, revision, group, msgspec.msgpack.encode(entry)))
        changed_ids = [entry.entry_id]
        while self._get_refusal_bytes() > MAX_REFUSAL_BYTES:
            changed_ids.append(self._remove_oldest(_REFUSAL_GROUP))
        while self._size_bytes - self._get_refusal_bytes() > MAX_LOG_BYTES:
            sizes = ((each.size_bytes, key) for key, each in self._groups.items() if key != _REFUSAL_GROUP)
            changed_ids.append(self._remove_oldest(max(sizes)[1]))
        return changed_ids

    def list_rows(self, after_id: int, limit: int) -> list[AuditRow]:
        return [self.rows[each] for each in heapq.nsmallest(limit, filter(after_id.__lt__, self.rows))]

    def _get_refusal_bytes(self) -> int:
        return group.size_bytes if (group := self._groups.get(_REFUSAL_GROUP)) else 0

    def _store_row(self, row: AuditRow) -> None:
        group, previous = self._groups.setdefault(row.group, _Group()), self.rows.get(row.entry_id)
        if not previous:
            heapq.heappush(group.entry_ids, row.entry_id)
        added_bytes = len(row.content) - (len(previous.content) if previous else 0)
        group.size_bytes += added_bytes
        self._size_bytes += added_bytes
        self.rows[row.entry_id] = row

    def _remove_oldest(self, key: tuple[str, str]) -> int:
        group = self._groups[key]
        row = self.rows.pop(heapq.heappop(group.entry_ids))
        group.size_bytes -= len(row.content)
        self._size_bytes -= len(row.content)
        if not group.entry_ids:
            del self._groups[key]
        return row.entry_id
