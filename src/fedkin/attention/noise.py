"""The noise level, which is the unit of the objective, from the clients that can be the client's peers.

journal/bugs/estimates-from-unrelated-clients.md has the measurements.
"""

import math
from typing import NamedTuple

import numpy as np

from fedkin.attention.constants import MIN_MEDIAN_COUNT, AdaptiveConstants
from fedkin.attention.kernels import (
    Float64Array,
    Indexes,
    compile_kernel,
    compute_dot,
    find_positive_median,
    find_ranked_value,
    find_smallest,
)
from fedkin.attention.kinship import get_probe_rate
from fedkin.attention.profiles import (
    ClientIndexes,
    Profile,
    Profiles,
    estimate_update_energy,
    get_link_weight,
)
from fedkin.attention.query import Query
from fedkin.attention.search import Candidates
from fedkin.attention.sketch import SKETCH_SIZE, Sketch
from fedkin.attention.table import TableArrays

_TINY = 1e-60
_MAX_ROUNDING_RATIO = 1e-10
"""Noise below this fraction of the squared sketch is mostly rounding, from which no rate can be measured."""
_REFERENCE_COUNT = 7
"""The peers' distance without blends is the median over this many of the nearest."""


class NoiseEstimate(NamedTuple):
    level: float
    """The typical variance of an upload around the mean of its neighbors."""
    peer_noise: float
    """The median noise of the peers, of precise candidates, or of those ahead: `level` without bounds."""
    peer_rate: float
    """The median training rate of the peers."""
    nearest_distance: float
    min_own_noise: float
    """0, or the previous noise if the upload is a near copy of a neighbor's, which measures no noise."""
    max_own_noise: float
    """Infinite, unless the peers' noise is far above what the client has measured so far."""
    max_own_factor: float
    """The largest multiple of `level` that counts as the client's noise, and not as a true difference."""


@compile_kernel
def estimate_noise(
    table: TableArrays, query: Query, candidates: Candidates, constants: AdaptiveConstants, profile: Profile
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
    for index in _find_slow_members(table.rows, query, candidates, grouped_noises[0], constants, profile):
        grouped_noises[0, index] = grouped_rates[0, index] = 0
    group = 0 if grouped_noises[0].any() else 1
    peer_noises = grouped_noises[group]
    precise_noise = _measure_precise_noise(
        table.rows, query, candidates, noises, peer_noises, constants, profile
    )
    update_energy = compute_dot(query.update, query.update)
    is_aligned = alignments > constants.min_peer_cosine * math.sqrt(update_energy)
    peer_noise = find_positive_median(peer_noises)
    # A few slow clients are each other's peers, far behind most of their group, which their updates point to.
    leader_noises = noises * (is_aligned & (distances > max_distance))
    if precise_noise > 0:
        peer_noise = precise_noise
    elif np.count_nonzero(leader_noises) > np.count_nonzero(peer_noises):
        peer_noise = max(peer_noise, find_positive_median(leader_noises))
    # The client's distance from the initial parameters bounds the noise level, and so the harm by outliers.
    level = min(peer_noise, distances[nearest], 4 * compute_dot(query.sketch, query.sketch)) + _TINY

    # A sole candidate that diverges would otherwise define the unit in which it is judged.
    previous, max_own_noise = table.rows[query.client_index], math.inf
    own_noise = previous["noise"] + update_energy
    is_measured = previous["link_count"] and previous["noise"] > 0
    has_few_peers = np.count_nonzero(peer_noises) < MIN_MEDIAN_COUNT
    if is_measured and has_few_peers and level > constants.max_noise_growth * own_noise:
        level, max_own_noise = own_noise, np.float64(previous["noise"])

    # The converged clients that a late one heads for have less noise than its peers, and are no copies.
    min_distance = min(max_distance, constants.min_ahead_ratio * update_energy)
    is_ahead = is_aligned & (distances > min_distance)
    ahead_noise = find_positive_median(noises * is_ahead)
    if 0 < ahead_noise < level:
        for position in np.flatnonzero(is_ahead):
            noises[position] *= level / ahead_noise
    peer_rate = find_positive_median(grouped_rates[group])
    is_near_copy = distances[nearest] < constants.max_copy_ratio * min(previous["noise"], update_energy)
    was_neighbor = get_link_weight(previous, clients[nearest]) > 0
    min_own_noise = np.float64(previous["noise"]) if is_near_copy and was_neighbor else 0.0
    max_factor = _bound_own_factor(table.rows, clients, peer_noises, level, update_energy, constants)
    bounds = min_own_noise, max_own_noise, max_factor
    return NoiseEstimate(level, peer_noise, peer_rate, distances[nearest], *bounds), noises


@compile_kernel
def _find_slow_members(
    rows: Profiles,
    query: Query,
    candidates: Candidates,
    peer_noises: Float64Array,
    constants: AdaptiveConstants,
    profile: Profile,
) -> Indexes:
    """Return the indexes of the peers with far smaller updates, if they are of the client's own group.

    Their noise is small because they train slowly or precisely, and says nothing about that of the others.
    Without blends, they are nearer than the other peers, and have most of the client's model.
    """
    clients, distances, _ = candidates
    peers = np.flatnonzero(peer_noises)
    energies = np.array([estimate_update_energy(rows[index]) for index in clients[peers]])
    is_slow = energies < constants.max_slow_update_ratio * distances[peers]
    slow, active, min_rate = peers[is_slow], peers[~is_slow], constants.min_rate
    update_energy = compute_dot(query.update, query.update)
    if (
        not (len(slow) and len(active) >= constants.min_active_count)
        or update_energy < constants.max_slow_update_ratio * find_positive_median(distances[slow])
        or profile["trajectory"]["comparison_count"] < constants.min_kinship_count
    ):
        return slow[:0]
    own = _compute_unblended_upload(profile, query.sketch, min_rate)
    max_distance = min(
        constants.max_slow_distance_ratio * _compute_median_distance(rows, clients[active], own, min_rate),
        constants.max_slow_energy_ratio * compute_dot(own, own),
    )
    # The rate 1 leaves the slow uploads as they are. Their own rate would amplify their noise.
    return slow if _compute_median_distance(rows, clients[slow], own, 1.0) < max_distance else slow[:0]


@compile_kernel
def _measure_precise_noise(
    rows: Profiles,
    query: Query,
    candidates: Candidates,
    noises: Float64Array,
    peer_noises: Float64Array,
    constants: AdaptiveConstants,
    profile: Profile,
) -> float:
    """Return the median noise of far more precise candidates that are as near as the peers, or else 0.

    Distinct clients that blend with each other become each other's peers, and a precise group then looks
    distant or idle. Without the blends, it has the same distance as they have. The precise members of a
    noisy client's own group have half of that, and another group has more.
    """
    if not (constants.isolation and constants.grouping):  # The operator states that the peers are alike.
        return 0.0
    clients, distances, _ = candidates
    max_noise = find_positive_median(peer_noises) / constants.min_precision_ratio
    precise = np.flatnonzero((noises > 0) & (noises < max_noise))
    # A few clients with the same rows look precise too, and must not separate many alike ones.
    min_count = max(
        constants.min_precise_share * np.count_nonzero(peer_noises >= max_noise), MIN_MEDIAN_COUNT
    )
    if len(precise) < min_count or profile["trajectory"]["comparison_count"] < constants.min_kinship_count:
        return 0.0
    # A pair can measure a tenth of its true rate, which would inflate its distance.
    min_rate = find_positive_median(
        np.array([get_probe_rate(rows[index], constants.min_horizon_rate) for index in clients[precise]])
    )
    own = _compute_unblended_upload(profile, query.sketch, min_rate)
    peers = np.flatnonzero(peer_noises >= max_noise)
    nearest = clients[peers[find_smallest(distances[peers], _REFERENCE_COUNT)]]
    reference = _compute_median_distance(rows, nearest, own, min_rate)
    ratio = constants.unblended_distance_ratio
    max_distance = reference * ratio
    equidistant_noises, nearer_count = np.zeros(len(clients)), 0
    max_idle_rate = constants.max_idle_rate_ratio * get_probe_rate(profile, constants.min_rate)
    max_rounding = _MAX_ROUNDING_RATIO * compute_dot(query.sketch, query.sketch)
    # Updates that do not repeat are noise, which alone leads this far from the client's own group.
    max_noise_distance = 0.0
    if profile["update_weight_sum"] > 1:
        update_energy = compute_dot(query.update, query.update)
        max_noise_distance = constants.noise_distance_gain * update_energy / profile["training_rate"]
    for index in precise:
        row = rows[clients[index]]
        if distances[index] < max_distance:
            other = _compute_unblended_upload(row, row["sketch"], min_rate)
            # A few active clients drift away together from the idle rest of their group.
            may_be_idle = row["training_rate"] < max_idle_rate or noises[index] < max_rounding
            min_ratio = constants.min_idle_distance_ratio if may_be_idle else 1 / ratio
            # A slow group that is still leaving the initial parameters is nearer only since it is shorter.
            scale = math.sqrt(compute_dot(own, own) / (compute_dot(other, other) + _TINY))
            if min_rate < max_idle_rate and scale > 1 and _is_growing(row, constants):
                other, min_ratio = np.float32(scale) * other, constants.min_scaled_distance_ratio
            distance = compute_dot(other - own, other - own)
            if distance < min_ratio * reference or distances[index] < max_noise_distance:
                nearer_count += 1
            elif distance < max_distance and not _is_idle(row, 0.0, constants):
                equidistant_noises[index] = noises[index]
    count = np.count_nonzero(equidistant_noises)
    return find_positive_median(equidistant_noises) if count >= min_count and count > nearer_count else 0.0


@compile_kernel
def _compute_median_distance(
    rows: Profiles, clients: ClientIndexes, sketch: Sketch, min_rate: float
) -> float:
    """Return the median squared distance from `sketch` to the unblended uploads of `clients`."""
    distances = np.empty(len(clients))
    for position, index in enumerate(clients):
        offset = _compute_unblended_upload(rows[index], rows[index]["sketch"], min_rate) - sketch
        distances[position] = compute_dot(offset, offset)
    return find_positive_median(distances)


@compile_kernel
def _compute_unblended_upload(row: Profile, upload: Sketch, min_rate: float) -> Sketch:
    """Return where the client of `row`, whose upload is `upload`, would be without its blends."""
    # The stored horizon has a margin, which would inflate distances.
    horizon = min(row["trajectory"]["horizon"], 1 / get_probe_rate(row, min_rate) - 1)
    factor, mean_update = np.float32(horizon * row["mean_update_scale"]), row["mean_update"]
    unblended = np.empty(SKETCH_SIZE, np.float32)
    for index in range(SKETCH_SIZE):
        unblended[index] = upload[index] + factor * np.float32(mean_update[index])
    return unblended


@compile_kernel
def _is_growing(row: Profile, constants: AdaptiveConstants) -> bool:
    """Return whether the mean update of `row` continues its change from the initial parameters."""
    update, upload = row["mean_update"].astype(np.float32), row["sketch"]
    length_product = math.sqrt(compute_dot(update, update) * compute_dot(upload, upload))
    return compute_dot(update, upload) > constants.min_peer_cosine * length_product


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
