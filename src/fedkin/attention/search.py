"""Finds candidate neighbors at a cost that does not depend on the size of the fleet.

A small fleet is compared in full. In a large one, the compared clients are the previous neighbors, the
latest uploads, the best matches in a window of short codes that moves with every upload, and then the
neighbors of the best of those. Each sync continues from the result of the previous one, so that the
search converges over a few syncs, and there is no index to rebuild. With partitions, the fleet is the
client's partition.
"""

from typing import Any, NamedTuple

import numba
import numpy as np

from fedkin.attention.kernels import Float64Array, compile_kernel, find_smallest
from fedkin.attention.profiles import LINK_COUNT, PROFILE_SIZE, ClientIndexes, Profile, Profiles
from fedkin.attention.sketch import SKETCH_SIZE, Sketch
from fedkin.attention.table import (
    CODE_BLOCK_SIZE,
    CODE_SIZE,
    RECENT_UPLOAD_COUNT,
    TableArrays,
    can_be_candidate,
    fold_sketch,
)
from fedkin.compiled.vectors import CACHE_LINE_SIZE, prefetch_line

# Numba compiles a kernel once more for each integer type and each literal that it is called with.
_convert_integer: Any = np.int64


class SearchLimits(NamedTuple):
    """The budget of one sync, in clients."""

    full_comparison_count: int = 256
    window_size: int = 1024
    wide_window_size: int = 16384
    """Replaces `window_size` for a client whose last model had few neighbors or none."""
    code_match_count: int = 24
    recent_count: int = 48
    expanded_count: int = 3
    shortlist_count: int = 48
    """The candidates that the default rule weighs; more if `neighbor_count` needs them."""
    aligned_count: int = 12
    """The part of the shortlist that is chosen by alignment with the update."""


class Candidates(NamedTuple):
    """Eligible other clients, in no particular order."""

    clients: ClientIndexes
    distances: Float64Array
    """Squared distances between their sketches and the query."""
    alignments: Float64Array
    """Length of the query client's update along the direction from its last cloud model to each."""


@compile_kernel
def find_candidates(
    table: TableArrays,
    client_index: int,
    sketch: Sketch,
    update: Sketch,
    neighbor_count: int,
    limits: SearchLimits,
) -> Candidates:
    totals, previous = table.totals[0], table.rows[client_index]
    recent_count = max(limits.recent_count, neighbor_count + limits.aligned_count)
    capacity = limits.code_match_count + recent_count + (limits.expanded_count + 1) * LINK_COUNT
    max_full_count, eligible_count, members = (
        max(limits.full_comparison_count, capacity),
        totals["eligible_count"],
        table.members,
    )
    if len(members):
        members = members[table.member_ranges[client_index, 0] : table.member_ranges[client_index, 1]]
        eligible_count = _count_eligible_members(table, members, max_full_count + 1)
    is_full = eligible_count <= max_full_count
    capacity = eligible_count if is_full else capacity
    found = Candidates(np.empty(capacity, np.int64), np.empty(capacity), np.empty(capacity))
    clients, count = found.clients, _convert_integer(0)
    if is_full:
        for position in range(len(members) or totals["row_count"]):
            other = members[position] if len(members) else position
            if table.is_eligible[other] and other != client_index:
                clients[count] = other
                count += 1
    else:
        has_all_links = previous["link_count"] >= min(LINK_COUNT, neighbor_count)
        window_size = limits.window_size if has_all_links else limits.wide_window_size
        if len(members):
            matches = _scan_member_codes(table, members, sketch, window_size, limits.code_match_count)
        else:
            matches = _scan_codes(table, sketch, window_size, limits.code_match_count)
        recent = np.empty(recent_count, np.int64)
        for index in range(recent_count):
            ordinal = totals["latest_ordinal"] - recent_count + 1 + index
            recent[index] = table.recent_uploads[ordinal % RECENT_UPLOAD_COUNT, 1]
        for others in (matches, recent, _get_links(previous)):
            count = _add_clients(table, client_index, clients, count, others)
    _compare_sketches(table.rows, found, _convert_integer(0), count, sketch, update)
    if count and not is_full:
        seed_count = count
        expanded = find_smallest(found.distances[:count], limits.expanded_count)
        for index in range(count):
            if found.alignments[index] > found.alignments[expanded[-1]]:
                expanded[-1] = index
        for index in expanded:
            count = _add_clients(table, client_index, clients, count, _get_links(table.rows[clients[index]]))
        _compare_sketches(table.rows, found, seed_count, count, sketch, update)
    return Candidates(clients[:count], found.distances[:count], found.alignments[:count])


@compile_kernel
def _count_eligible_members(table: TableArrays, members: ClientIndexes, max_count: int) -> int:
    count = 0
    for member in members:
        count += table.is_eligible[member]
        if count == max_count:
            break
    return count


@compile_kernel
def _get_links(profile: Profile) -> ClientIndexes:
    links = np.empty(profile["link_count"], np.int64)
    for link in range(len(links)):
        links[link] = profile["links"][link]
    return links


@compile_kernel
def _add_clients(
    table: TableArrays, client_index: int, clients: ClientIndexes, count: int, others: ClientIndexes
) -> int:
    """Append the new and eligible `others` to the first `count` of `clients`. Returns the new count."""
    for other in others:
        match_count = 0
        for index in range(count):
            match_count += clients[index] == other
        if match_count == 0 and other != client_index and 0 <= other < len(table.rows):
            clients[count] = other
            count += can_be_candidate(table, client_index, other)
            # A row spans up to two pages. These loads start their address translations, all in parallel.
            prefetch_line(np.intp(table.rows.ctypes.data) + other * PROFILE_SIZE)
            prefetch_line(np.intp(table.rows.ctypes.data) + (other + 1) * PROFILE_SIZE - 1)
    return count


@compile_kernel
def _compare_sketches(
    rows: Profiles, found: Candidates, start: int, stop: int, sketch: Sketch, update: Sketch
) -> None:
    """Fill in the distances and alignments from `start` to `stop`."""
    for position in range(start, stop):
        # Rows are scattered over the table, which the CPU's own prefetcher cannot predict.
        address = np.intp(rows.ctypes.data) + found.clients[min(position + 2, stop - 1)] * PROFILE_SIZE
        for line_start in range(0, PROFILE_SIZE, CACHE_LINE_SIZE):
            prefetch_line(address + line_start)
        other = rows[found.clients[position]]["sketch"]
        distance = offset_energy = product = np.float32(0)
        for index in range(SKETCH_SIZE):
            difference = other[index] - sketch[index]
            offset = difference + update[index]
            distance += difference * difference
            offset_energy += offset * offset
            product += offset * update[index]
        found.distances[position] = distance
        found.alignments[position] = product / np.sqrt(offset_energy) if offset_energy > 0 else 0


@compile_kernel
def _scan_codes(table: TableArrays, sketch: Sketch, window_size: int, count: int) -> ClientIndexes:
    """Return the `count` eligible clients with the nearest codes in a cyclic window, padded with -1."""
    code, block_count = fold_sketch(sketch), -(-table.totals[0]["row_count"] // CODE_BLOCK_SIZE)
    first_block = _choose_window_start(table, block_count)
    matches, match_distances = np.full(count, -1), np.full(count, np.float32(np.inf))
    distances = np.empty(CODE_BLOCK_SIZE, np.float32)
    for step in range(min(-(-window_size // CODE_BLOCK_SIZE), block_count)):
        block = (first_block + step) % block_count
        codes = table.codes[block]
        for column in range(CODE_BLOCK_SIZE):
            distance = np.float32(0)
            for index in range(CODE_SIZE):
                distance += (codes[index, column] - code[index]) * (codes[index, column] - code[index])
            distances[column] = distance
        for column in range(CODE_BLOCK_SIZE):
            other = block * CODE_BLOCK_SIZE + column
            if distances[column] < match_distances[count - 1] and table.is_eligible[other]:
                _insert_match(matches, match_distances, other, distances[column])
    return matches


@compile_kernel
def _scan_member_codes(
    table: TableArrays, members: ClientIndexes, sketch: Sketch, window_size: int, count: int
) -> ClientIndexes:
    """Like `_scan_codes`, with a window of `members`, which may be sparse in the blocks."""
    code, start = fold_sketch(sketch), _choose_window_start(table, len(members))
    matches, match_distances = np.full(count, -1), np.full(count, np.float32(np.inf))
    for position in range(start, start + min(window_size, len(members))):
        other = members[position if position < len(members) else position - len(members)]
        if table.is_eligible[other]:
            codes, distance = table.codes[other // CODE_BLOCK_SIZE, :, other % CODE_BLOCK_SIZE], np.float32(0)
            for index in range(CODE_SIZE):
                distance += (codes[index] - code[index]) * (codes[index] - code[index])
            if distance < match_distances[count - 1]:
                _insert_match(matches, match_distances, other, distance)
    return matches


@numba.njit(inline="always")
def _choose_window_start(table: TableArrays, count: int) -> Any:
    """A hash that is linear in the ordinal would give a client the same window in every fleet pass."""
    return (table.totals[0]["latest_ordinal"] ** 2 * 2654435761 % 2**32 * count) >> 32


@numba.njit(inline="always")
def _insert_match(matches: ClientIndexes, distances: Any, client_index: int, distance: Any) -> None:
    """Replace the last of the sorted matches."""
    rank = len(matches) - 1
    while rank > 0 and distances[rank - 1] > distance:
        matches[rank], distances[rank] = matches[rank - 1], distances[rank - 1]
        rank -= 1
    matches[rank], distances[rank] = client_index, distance
