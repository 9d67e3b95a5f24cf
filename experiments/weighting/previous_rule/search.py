"""Finds candidate neighbors at a cost that does not depend on the size of the fleet.

A small fleet is compared in full. In a large one, the compared clients are the previous neighbors, the
latest uploads, the best matches in a window of short codes that moves with every upload, and then the
neighbors of the best of those. Each sync continues from the result of the previous one, so that the
search converges over a few syncs, and there is no index to rebuild.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from experiments.weighting.previous_rule.kernels import Floats, Vector, compile_kernel, find_smallest
from experiments.weighting.previous_rule.profiles import (
    CODE_SIZE,
    LINK_COUNT,
    Clients,
    Profile,
    Profiles,
    ProfileTable,
    fold_sketch,
)
from fedkin.attention.sketch import SKETCH_SIZE, Sketch

_ISOLATED_SELF_WEIGHT = 0.6


class SearchLimits(NamedTuple):
    full_comparison_count: int = 256
    window_size: int = 4096
    isolated_window_size: int = 16384
    """Replaces `window_size` for a client whose last blend was mostly its own upload."""
    code_match_count: int = 24
    recent_count: int = 80
    expanded_count: int = 3


class Candidates(NamedTuple):
    """Eligible other clients, in no particular order."""

    clients: Clients
    distances: Vector
    """Squared distances between their sketches and the query."""
    alignments: Vector
    """Length of the query client's update along the direction from its last cloud model to each."""


def find_candidates(
    table: ProfileTable,
    client: int,
    previous: Profile,
    sketch: Sketch,
    update: Sketch,
    neighbor_count: int,
    limits: SearchLimits,
) -> Candidates:
    is_unseen = table.is_eligible[: table.row_count].copy()
    is_unseen[client : client + 1] = False
    if table.eligible_count <= max(limits.full_comparison_count, 2 * neighbor_count):
        return Candidates(*_compare(table.rows, is_unseen.nonzero()[0], 0, is_unseen, sketch, update))
    recent_count = max(limits.recent_count, 2 * neighbor_count)
    ordinals = np.arange(table.latest_ordinal, table.latest_ordinal - recent_count, -1)
    code = np.empty(CODE_SIZE, np.float32)
    fold_sketch(sketch, code)
    # A hash that is linear in the ordinal would give a client the same window in every fleet pass.
    window_start = (table.latest_ordinal**2 * 2654435761 % 2**32 * table.row_count) >> 32
    is_isolated = previous["self_weight"] > _ISOLATED_SELF_WEIGHT * 255
    window_size = limits.isolated_window_size if is_isolated else limits.window_size
    matches = _scan_codes(table.codes, is_unseen, code, window_start, window_size, limits.code_match_count)
    recent_clients = table.recent_clients[ordinals % len(table.recent_clients)]
    seeds = np.concatenate([matches, recent_clients, previous["links"][: previous["link_count"]]])
    return Candidates(*_compare(table.rows, seeds, limits.expanded_count, is_unseen, sketch, update))


@compile_kernel
def _compare(
    rows: Profiles,
    seeds: Clients,
    expanded_count: int,
    is_unseen: NDArray[np.bool_],
    sketch: Sketch,
    update: Sketch,
) -> tuple[Clients, Vector, Vector]:
    """Return the fields of `Candidates` for the unseen among `seeds` and the links of the best seeds.

    Those are the best aligned seed and the `expanded_count` - 1 nearest ones.
    """
    capacity = len(seeds) + expanded_count * LINK_COUNT
    clients, distances, alignments = np.empty(capacity, np.int64), np.empty(capacity), np.empty(capacity)
    count = 0
    for is_expansion in (False, True):
        start = count
        for client in seeds:
            if 0 <= client < len(is_unseen) and is_unseen[client]:
                is_unseen[client] = False
                clients[count] = client
                count += 1
        for position in range(start, count):
            other = rows[clients[position]].sketch
            distance = offset_energy = product = np.float32(0)
            for index in range(SKETCH_SIZE):
                difference = other[index] - sketch[index]
                offset = difference + update[index]
                distance += difference * difference
                offset_energy += offset * offset
                product += offset * update[index]
            distances[position] = distance
            alignments[position] = product / math.sqrt(offset_energy) if offset_energy > 0 else 0
        if is_expansion or not count or not expanded_count:
            break
        expanded = find_smallest(distances[:count], expanded_count)
        for position in range(count):
            if alignments[position] > alignments[expanded[-1]]:
                expanded[-1] = position
        seeds = np.empty(len(expanded) * LINK_COUNT, np.int64)
        for index in range(len(seeds)):
            row = rows[clients[expanded[index // LINK_COUNT]]]
            seeds[index] = row.links[index % LINK_COUNT] if index % LINK_COUNT < row.link_count else -1
    return clients[:count], distances[:count], alignments[:count]


@compile_kernel
def _scan_codes(
    codes: Floats, is_unseen: NDArray[np.bool_], code: Floats, start: int, window_size: int, count: int
) -> Clients:
    """Return the `count` unseen clients with the nearest codes in a cyclic window."""
    row_count = len(is_unseen)
    distances = np.empty(min(window_size, row_count))
    for position in range(len(distances)):
        client = start + position if start + position < row_count else start + position - row_count
        distance = np.float32(0)
        # With a constant bound, LLVM unrolls this loop and does not vectorize it.
        for index in range(len(code)):
            distance += (codes[client, index] - code[index]) * (codes[client, index] - code[index])
        distances[position] = distance if is_unseen[client] else math.inf
    matches = find_smallest(distances, count)
    for rank in range(len(matches)):
        matches[rank] = (start + matches[rank]) % row_count
    return matches
