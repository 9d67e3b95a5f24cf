"""The noise level, which is the unit of the objective, from the clients that can be the client's peers.

journal/bugs/estimates-from-unrelated-clients.md has the measurements.
"""

import math
from typing import NamedTuple

import numpy as np

from fedkin.attention.constants import AdaptiveConstants
from fedkin.attention.kernels import (
    Float64Array,
    compile_kernel,
    compute_dot,
    find_positive_median,
    find_ranked_value,
)
from fedkin.attention.profiles import (
    ClientIndexes,
    Profile,
    Profiles,
    estimate_update_energy,
    get_link_weight,
)
from fedkin.attention.query import Query
from fedkin.attention.search import Candidates
from fedkin.attention.table import TableArrays

_TINY = 1e-60
_MIN_MEDIAN_COUNT = 3
"""Among fewer peers, one outlier can be the median."""


class NoiseEstimate(NamedTuple):
    level: float
    """The typical variance of an upload around the mean of its neighbors."""
    peer_noise: float
    """The median noise of the peers, which is `level` without its bounds."""
    peer_rate: float
    """Their median training rate."""
    nearest_distance: float
    min_own_noise: float
    """0, or the previous noise if the upload is a near copy of a neighbor's, which measures no noise."""
    max_own_noise: float
    """Infinite, unless the peers' noise is far above what the client has measured so far."""
    max_own_factor: float
    """The largest multiple of `level` that counts as the client's noise, and not as a true difference."""


@compile_kernel
def estimate_noise(
    table: TableArrays, query: Query, candidates: Candidates, constants: AdaptiveConstants
) -> tuple[NoiseEstimate, Float64Array]:
    """Return the estimate and the noise of each candidate.

    The *peers* are the near candidates that train, or else all near ones. Distant clients say nothing about
    the client's own group, and an untrained upload contains no noise to measure.
    """
    clients, distances, alignments = candidates
    nearest = np.argmin(distances)
    max_distance, noises = constants.noise_radius * distances[nearest], np.empty(len(clients))
    # The rows are for near candidates that train, other near ones, and distant ones.
    grouped_noises, grouped_rates = np.zeros((3, len(clients))), np.zeros((3, len(clients)))
    for index, distance in enumerate(distances):
        row = table.rows[clients[index]]
        # A client that synced before any similar client did has overestimated its noise.
        # If that is evident, it has half of the distance, like the client.
        is_overestimated = row["noise"] > constants.max_noise_ratio * distance
        noises[index] = distance / 2 if is_overestimated else min(row["noise"], distance)
        group = 2 if distance > max_distance else int(_is_idle(row, distance, constants))
        grouped_noises[group, index], grouped_rates[group, index] = noises[index], row["training_rate"]
    group = 0 if grouped_noises[0].any() else 1
    peer_noise = find_positive_median(grouped_noises[group])
    # The client's distance from the initial parameters bounds the noise level, and so the harm by outliers.
    level = min(peer_noise, distances[nearest], 4 * compute_dot(query.sketch, query.sketch)) + _TINY

    # A sole candidate that diverges would otherwise define the unit in which it is judged.
    previous, max_own_noise = table.rows[query.client_index], math.inf
    update_energy = compute_dot(query.update, query.update)
    own_noise = previous["noise"] + update_energy
    is_measured = previous["link_count"] and previous["noise"] > 0
    has_few_peers = np.count_nonzero(grouped_noises[group]) < _MIN_MEDIAN_COUNT
    if is_measured and has_few_peers and level > constants.max_noise_growth * own_noise:
        level = own_noise
        # Each further upload at that distance is evidence that it is the usual one.
        is_renewed = table.ordinals[clients[nearest]] > table.ordinals[query.client_index]
        max_own_noise = np.float64(previous["noise"]) * (constants.noise_relaxation if is_renewed else 1.0)

    # The converged clients that a late one heads for have less noise than its peers, and are no copies.
    min_distance = min(max_distance, constants.min_ahead_ratio * update_energy)
    is_ahead = (distances > min_distance) & (
        alignments > constants.min_peer_cosine * math.sqrt(update_energy)
    )
    ahead_noise = find_positive_median(noises * is_ahead)
    if 0 < ahead_noise < level:
        for position in np.flatnonzero(is_ahead):
            noises[position] *= level / ahead_noise
    peer_rate = find_positive_median(grouped_rates[group])
    is_near_copy = distances[nearest] < constants.max_copy_ratio * min(previous["noise"], update_energy)
    was_neighbor = get_link_weight(previous, clients[nearest]) > 0
    min_own_noise = np.float64(previous["noise"]) if is_near_copy and was_neighbor else 0.0
    max_factor = _bound_own_factor(
        table.rows, clients, grouped_noises[group], level, update_energy, constants
    )
    bounds = min_own_noise, max_own_noise, max_factor
    return NoiseEstimate(level, peer_noise, peer_rate, distances[nearest], *bounds), noises


@compile_kernel
def _bound_own_factor(
    rows: Profiles,
    clients: ClientIndexes,
    peer_noises: Float64Array,
    level: float,
    update_energy: float,
    constants: AdaptiveConstants,
) -> float:
    """`peer_noises` is 0 for the `clients` that are no peers.

    Noise lengthens the update as much as the distance. A client that has reached its own optimum is distant
    too, but has an ordinary update.
    """
    peers = np.flatnonzero(peer_noises)
    if not len(peers):
        return constants.max_own_noise_factor
    energies = np.empty(len(peers))
    for position, index in enumerate(peers):
        energies[position] = estimate_update_energy(rows[clients[index]])
    upper_quartile = find_ranked_value(peer_noises[peers], 3 * len(peers) // 4)
    factor = min(
        update_energy / (find_positive_median(energies) + _TINY),
        constants.max_own_noise_factor * upper_quartile / level,
    )
    return min(max(factor, constants.max_own_noise_factor), constants.max_confirmed_noise_factor)


@compile_kernel
def _is_idle(row: Profile, distance: float, constants: AdaptiveConstants) -> bool:
    """Idle clients that blend with each other soon have no noise, so `distance` is a second measure."""
    max_energy = max(constants.max_idle_ratio * row["noise"], constants.max_idle_distance_ratio * distance)
    return bool(estimate_update_energy(row) < max_energy)
