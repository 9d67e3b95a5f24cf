"""The audit log in the replicated state. See journal/audit-log.md."""

import heapq
from collections import Counter
from collections.abc import Iterable

import msgspec

from fedkin.protocol.audit_log import AuditEntry

MAX_LOG_BYTES = 24 * 2**20
MAX_REFUSAL_BYTES = 2**20
"""Refusals have their own limit, so they never displace another entry."""
MAX_FLOODED_USAGE = 3 / 4
"""The rest of the log takes other tokens' entries, which would otherwise displace those of a flood."""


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
    federation: str | None
    """None for the refusals."""
    entry_ids: list[int] = []
    """A heap."""
    size_bytes: int = 0


class AuditLog:
    """When it is full, the largest group of the largest federation loses its oldest entry.

    A group is the changes or the downloads of one token name, and the cluster's tokens count as one
    federation. So no token can displace the entries of one that has fewer, and no owner of a federation
    can displace those of a smaller federation by creating many names. The refusals have one group for each
    federation, of which the largest loses its oldest entry.
    """

    def __init__(self, rows: Iterable[AuditRow] = ()) -> None:
        self.rows: dict[int, AuditRow] = {}
        self.max_entry_id = 0
        self._groups: dict[tuple[str, str], _Group] = {}
        self._federation_bytes = Counter[str]()
        """Of the groups by the federation of their tokens, without the refusals."""
        self._refusal_bytes = Counter[str]()
        """By the federation of the refused token."""
        for row in rows:
            self._store_row(row)

    def __eq__(self, other: object) -> bool:
        return isinstance(other, AuditLog) and self.rows == other.rows

    def add_entry(
        self, entry: AuditEntry, revision: int, scope: str, *, groups_refusals: bool = True
    ) -> list[int]:
        """Add or update `entry`, and return the ids of the changed and the removed rows.

        `scope` is the token's federation, which is empty for the cluster, `/`, and the token's name.
        Without `groups_refusals`, as before level 2, all refusals count as the cluster's.
        """
        previous = self.rows.get(entry.entry_id)
        if entry.kind == "refusal":
            scope = previous.group[1] if previous else (entry.federation or "") if groups_refusals else ""
        group = entry.kind, scope
        if previous and (previous.revision >= revision or previous.group != group):
            return []
        self._store_row(AuditRow(entry.entry_id, revision, group, msgspec.msgpack.encode(entry)))
        changed_ids = [entry.entry_id]
        while self._refusal_bytes.total() > MAX_REFUSAL_BYTES:
            _, federation = max((size_bytes, name) for name, size_bytes in self._refusal_bytes.items())
            changed_ids.append(self._remove_oldest(("refusal", federation)))
        return changed_ids + self._remove_excess()

    def is_flooded(self, scope: str, min_entry_id: int) -> bool:
        """Whether the changes of `scope` would lose the next entry, and most ids exceed `min_entry_id`."""
        group, totals = self._groups.get(("change", scope)), self._federation_bytes
        if not group or totals.total() < MAX_FLOODED_USAGE * MAX_LOG_BYTES:
            return False
        siblings = (each for each in self._groups.values() if each.federation == group.federation)
        return (
            totals[group.federation or ""] == max(totals.values())
            and group.size_bytes == max(each.size_bytes for each in siblings)
            and 2 * sum(each > min_entry_id for each in group.entry_ids) > len(group.entry_ids)
        )

    def list_rows(self, after_id: int, limit: int) -> list[AuditRow]:
        return [self.rows[each] for each in heapq.nsmallest(limit, filter(after_id.__lt__, self.rows))]

    def _remove_excess(self) -> list[int]:
        """One large entry can displace hundreds, so each federation's groups are scanned only once."""
        heaps: dict[str, list[tuple[int, int, tuple[str, str]]]] = {}
        removed_ids = []
        while self._federation_bytes.total() > MAX_LOG_BYTES:
            _, federation = max((size_bytes, name) for name, size_bytes in self._federation_bytes.items())
            if not (heap := heaps.setdefault(federation, [])):
                heap += (
                    (-group.size_bytes, group.entry_ids[0], key)
                    for key, group in self._groups.items()
                    if group.federation == federation
                )
                heapq.heapify(heap)
            *_, key = heapq.heappop(heap)
            removed_ids.append(self._remove_oldest(key))
            if group := self._groups.get(key):
                heapq.heappush(heap, (-group.size_bytes, group.entry_ids[0], key))
        return removed_ids

    def _add_bytes(self, key: tuple[str, str], size_bytes: int) -> None:
        group = self._groups[key]
        group.size_bytes += size_bytes
        if group.federation is None:
            totals, federation = self._refusal_bytes, key[1]
        else:
            totals, federation = self._federation_bytes, group.federation
        totals[federation] += size_bytes
        if not totals[federation]:
            del totals[federation]

    def _store_row(self, row: AuditRow) -> None:
        federation = None if row.group[0] == "refusal" else row.group[1].rpartition("/")[0]
        group, previous = self._groups.setdefault(row.group, _Group(federation)), self.rows.get(row.entry_id)
        if not previous:
            heapq.heappush(group.entry_ids, row.entry_id)
        self._add_bytes(row.group, len(row.content) - (len(previous.content) if previous else 0))
        self.rows[row.entry_id] = row
        self.max_entry_id = max(self.max_entry_id, row.entry_id)

    def _remove_oldest(self, key: tuple[str, str]) -> int:
        group = self._groups[key]
        row = self.rows.pop(heapq.heappop(group.entry_ids))
        self._add_bytes(key, -len(row.content))
        if not group.entry_ids:
            del self._groups[key]
        return row.entry_id
