"""The noise level, which is the unit of the objective, from the clients that can be the client's peers.

journal/bugs/estimates-from-unrelated-clients.md has the measurements.
"""

import math
from typing import NamedTuple

import numpy as np

from fedkin.attention.constants import AdaptiveConstants
from fedkin.attention.kernels import Float64Array, compile_kernel, compute_dot, find_positive_median
from fedkin.attention.profiles import Profile, estimate_update_energy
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
    max_own_noise: float
    """Infinite, unless the peers' noise is far above what the client has measured so far."""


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
    distant_noise = find_positive_median(grouped_noises[2])
    if 0 < distant_noise < level:
        min_alignment = constants.min_peer_cosine * math.sqrt(update_energy)
        for index, distance in enumerate(distances):
            if distance > max_distance and alignments[index] > min_alignment:
                noises[index] *= level / distant_noise
    peer_rate = find_positive_median(grouped_rates[group])
    return NoiseEstimate(level, peer_noise, peer_rate, distances[nearest], max_own_noise), noises


@compile_kernel
def _is_idle(row: Profile, distance: float, constants: AdaptiveConstants) -> bool:
    """Idle clients that blend with each other soon have no noise, so `distance` is a second measure."""
    max_energy = max(constants.max_idle_ratio * row["noise"], constants.max_idle_distance_ratio * distance)
    return bool(estimate_update_energy(row) < max_energy)
