"""Finds candidate neighbors at a cost that does not depend on the size of the fleet.

A small fleet is compared in full. In a large one, the compared clients are the previous neighbors, the
latest uploads, the best matches in a window of short codes that moves with every upload, and then the
neighbors of the best of those. Each sync continues from the result of the previous one, so that the
search converges over a few syncs, and there is no index to rebuild.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedkin.attention.kernels import Floats, Vector, compile_kernel
from fedkin.attention.profiles import CODE_SIZE, Clients, Profile, Profiles, ProfileTable, compute_code
from fedkin.attention.sketch import SKETCH_SIZE, Sketch


class SearchLimits(NamedTuple):
    full_comparison_count: int = 256
    window_size: int = 8192
    code_match_count: int = 32
    recent_count: int = 96
    expanded_count: int = 3


class Candidates(NamedTuple):
    """Eligible other clients, in order of increasing distance."""

    clients: Clients
    distances: Vector
    """Squared distances between their sketches and the query."""
    alignments: Vector
    """Length of the query client's update along the direction from its last cloud model to each."""


def find_candidates(
    table: ProfileTable,
    client: int,
    previous: Profile | None,
    sketch: Sketch,
    update: Sketch,
    neighbor_count: int,
    limits: SearchLimits,
) -> Candidates:
    is_unseen = table.is_eligible[: table.row_count].copy()
    is_unseen[client : client + 1] = False
    if table.eligible_count <= max(limits.full_comparison_count, 2 * neighbor_count):
        found = _compare(table.rows, np.flatnonzero(is_unseen), is_unseen, sketch, update)
    else:
        ordinals = table.latest_ordinal - np.arange(max(limits.recent_count, 2 * neighbor_count))
        # The multiplier is a prime, so that consecutive uploads scan unrelated windows.
        window_start = table.latest_ordinal * 2654435761 % table.row_count
        seeds = [
            table.recent_clients.take(ordinals, mode="wrap"),
            _scan_codes(
                table.codes,
                is_unseen,
                compute_code(sketch),
                window_start,
                limits.window_size,
                limits.code_match_count,
            ),
        ]
        if previous is not None:
            seeds.append(previous["links"][: previous["link_count"]])
        first = _compare(table.rows, np.concatenate(seeds), is_unseen, sketch, update)
        best = np.concatenate([first[1].argsort()[: limits.expanded_count], first[2].argsort()[-1:]])
        links = table.rows["links"][first[0][best]].ravel().astype(np.int64)
        second = _compare(table.rows, links, is_unseen, sketch, update)
        found = tuple(np.concatenate(pair) for pair in zip(first, second, strict=True))
    order = found[1].argsort(kind="stable")
    return Candidates(found[0][order], found[1][order], found[2][order])


@compile_kernel
def _compare(
    rows: Profiles, clients: Clients, is_unseen: NDArray[np.bool_], sketch: Sketch, update: Sketch
) -> tuple[NDArray[np.generic], ...]:
    """Return the fields of `Candidates` for those of `clients` that are unseen, and mark them as seen."""
    compared = np.empty(len(clients), np.int64)
    distances, alignments = np.empty(len(clients)), np.empty(len(clients))
    count = 0
    for client in clients:
        if not (0 <= client < len(is_unseen) and is_unseen[client]):
            continue
        is_unseen[client] = False
        other = rows[client].sketch
        distance = offset_energy = product = np.float32(0)
        for index in range(SKETCH_SIZE):
            difference = other[index] - sketch[index]
            offset = difference + update[index]
            distance += difference * difference
            offset_energy += offset * offset
            product += offset * update[index]
        compared[count], distances[count] = client, distance
        alignments[count] = product / np.sqrt(offset_energy) if offset_energy > 0 else 0
        count += 1
    return compared[:count], distances[:count], alignments[:count]


@compile_kernel
def _scan_codes(
    codes: Floats, is_unseen: NDArray[np.bool_], code: Floats, start: int, window_size: int, count: int
) -> Clients:
    """Return the `count` unseen clients with the nearest codes in a cyclic window; -1 fills the rest."""
    matches = np.full(count, -1)
    distances = np.full(count, np.inf, np.float32)
    row_count = len(is_unseen)
    for position in range(start, start + min(window_size, row_count)):
        client = position if position < row_count else position - row_count
        other = codes[client]
        distance = np.float32(0)
        for index in range(CODE_SIZE):
            distance += (other[index] - code[index]) * (other[index] - code[index])
        if distance < distances[count - 1] and is_unseen[client]:
            rank = count - 1
            while rank > 0 and distances[rank - 1] > distance:
                matches[rank], distances[rank] = matches[rank - 1], distances[rank - 1]
                rank -= 1
            matches[rank], distances[rank] = client, distance
    return matches
