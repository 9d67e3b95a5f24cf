"""Reads several sources of one table and one federation as their union."""

import heapq
from collections.abc import Iterator, Sequence
from operator import attrgetter
from typing import Protocol

from fedkin.ledger.history.piece import DamagedPieceError
from fedkin.ledger.history.rows import MAX_KEY, Batch, Integers, Table, concatenate_batches, sort_batch


class Source(Protocol):
    """`Piece` describes the methods."""

    first_key: int
    last_key: int

    def iterate_batches(self, after_key: int, last_key: int) -> Iterator[Batch]: ...

    def find_uploads(self, upload_ids: Integers) -> list[Batch]: ...

    def list_client_keys(self, client_id: bytes) -> dict[int, list[int]]: ...

    def read_client_row(self, client_id: bytes, client_key: int, location: int) -> Batch: ...

    def list_input_ids(self, first_id: int, last_id: int) -> Integers: ...


def merge_sources(
    table: Table, sources: Sequence[Source], after_key: int = -1, last_key: int = MAX_KEY
) -> Iterator[Batch]:
    """Yield the rows in a range of keys in order. A source is opened only when its first key is reached."""
    waiting = [each for each in sources if each.first_key <= last_key and each.last_key > after_key]
    waiting.sort(key=attrgetter("first_key"), reverse=True)
    heads: dict[Iterator[Batch], Batch] = {}

    def advance_iterator(iterator: Iterator[Batch]) -> None:
        heads.pop(iterator, None)
        if (batch := next((each for each in iterator if len(each.rows)), None)) is not None:
            heads[iterator] = batch

    while waiting or heads:
        bound = min((int(each.rows[table.key][-1]) for each in heads.values()), default=MAX_KEY)
        if waiting and waiting[-1].first_key <= bound:
            advance_iterator(waiting.pop().iterate_batches(after_key, last_key))
            continue
        parts = []
        for iterator, head in heads.items():
            part, heads[iterator] = head.split_rows(int(head.rows[table.key].searchsorted(bound, "right")))
            parts += [part] if len(part.rows) else []
        yield parts[0] if len(parts) == 1 else sort_batch(table, concatenate_batches(table, parts))
        for iterator in [iterator for iterator, head in heads.items() if not len(head.rows)]:
            advance_iterator(iterator)


def find_client_rows(
    sources: Sequence[Source], client_id: bytes, start_key: int, step: int, limit: int
) -> list[Batch]:
    """Return the client's first `limit` rows from `start_key` on, upward for `step` 1 and downward for -1.

    `sources` are in the order of their age, in which a client's keys nearly always rise. That guides the
    search, which ends early only with consecutive keys. Any other answer takes every source.
    """
    candidates: dict[int, list[tuple[Source, int]]] = {}
    rows: dict[int, Batch] = {}
    errors = []

    def read_rows(keys: Sequence[int]) -> list[Batch]:
        found = []
        for key in keys:
            while key not in rows and candidates[key]:
                source, location = candidates[key].pop()
                try:
                    if len((batch := source.read_client_row(client_id, key, location)).rows):
                        rows[key] = batch.split_rows(len(batch.rows) - 1)[1]
                except DamagedPieceError as error:
                    errors.append(error)
            found += [rows[key]] if key in rows else []
            if len(found) == limit:
                break
        return found

    expected_keys = range(start_key, max(start_key + step * limit, 0), step)
    ranges = [(False, 0, len(sources))]  # The flag defers the side on which the keys are unlikely.
    while ranges:
        is_deferred, start, stop = heapq.heappop(ranges)
        if start == stop:
            continue
        middle = (start + stop) // 2
        try:
            locations = sources[middle].list_client_keys(client_id)
        except DamagedPieceError as error:
            errors.append(error)
            locations = {}
        for key, values in locations.items():
            if (key - start_key) * step >= 0:
                candidates.setdefault(key, []).extend((sources[middle], each) for each in values)
        if all(key in candidates for key in expected_keys) and (
            len(found := read_rows(expected_keys)) == len(expected_keys)
        ):
            return found
        is_below = bool(locations) and max(locations) < min(expected_keys[0], expected_keys[-1])
        is_above = bool(locations) and min(locations) > max(expected_keys[0], expected_keys[-1])
        heapq.heappush(ranges, (is_deferred or is_below, start, middle))
        heapq.heappush(ranges, (is_deferred or is_above, middle + 1, stop))
    found = read_rows(sorted(candidates, reverse=step < 0))
    if errors:
        raise errors[0]
    return found
