"""The default rule: the weights that minimize the estimated error of the blend.

Squared distances are divided by the *noise level*, the typical squared distance between an upload and
the mean of its neighbors, so the rule has no scale of its own. docs/quality.md explains each term.
"""

import math
from typing import NamedTuple

import numpy as np

from experiments.weighting.previous_rule.constants import AdaptiveConstants
from experiments.weighting.previous_rule.evidence import Evidence, gather_evidence
from experiments.weighting.previous_rule.kernels import (
    Vector,
    compile_kernel,
    compute_dot,
    compute_gram_matrix,
    find_lower_median,
    find_smallest,
    fit_nonincreasing,
    minimize_on_simplex,
)
from experiments.weighting.previous_rule.profiles import Clients, Profiles
from experiments.weighting.previous_rule.query import Query, Weights, compute_mean_offset
from fedkin.attention.sketch import Sketch

_TINY = 1e-60
_MEDIAN_TO_DEVIATION = 1.48
"""The standard deviation of a normal distribution divided by its median absolute deviation."""
_FULL_SHORTLIST_COUNT = 48
_MAX_CHANCE_COSINE = 0.4
_ALWAYS_RANKED_COUNT = 6
"""This many nearest candidates take part in the ordering of the weights even if their share is 0."""
_NEAREST_SHARE_RATIO = 0.05
"""The least share, relative to the largest, of those among them that are about as near as the nearest."""
_TIE_BREAKING_EXPONENT = 0.1
_MIN_SHARE_RATIO = 0.002
_MAX_LOG_SPREAD = 2.0
_DEVIATION_DECAY = 0.03
_MAX_MOVE_RATIO = 9.0
_MAX_LOW_NOISE_LOG_RATIO = 2.0
_FUSION_EXPONENT = 0.75


class _Scales(NamedTuple):
    update_energy: float
    update_relevance: float
    """Below 1 if the upload is nearer to another client than to its starting point: it has arrived."""
    fleet_noise: float
    """The median noise of the candidates."""
    noise: float
    """The unit of the objective."""
    chance_cosine: float
    """The standard deviation of the cosine between the update and an unrelated direction."""


def compute_adaptive_weights(
    rows: Profiles, query: Query, neighbor_count: int, constants: AdaptiveConstants
) -> Weights:
    """Return the weights for a query with at least one candidate, and update `query.profile`."""
    evidence = gather_evidence(rows, query, neighbor_count, constants)
    scales = _estimate_scales(query, evidence)
    quadratic = compute_gram_matrix(evidence.offsets)
    projections = _compute_projections(query, evidence, quadratic, scales, constants)
    linear = _build_objective(query, evidence, quadratic, projections, scales, constants)
    shares = minimize_on_simplex(quadratic, linear)
    shares = _add_fusion_shares(shares, evidence, neighbor_count, scales, constants)
    neighbors, shares = _order_shares(shares, evidence, projections, neighbor_count, scales, constants)
    offset = compute_mean_offset(rows, neighbors, shares, query.sketch)
    neighbor_weight = _compute_neighbor_weight(query, evidence, shares, offset, scales, constants)
    return Weights(neighbors, shares, neighbor_weight, offset)


@compile_kernel
def _estimate_scales(query: Query, evidence: Evidence) -> _Scales:
    fleet_noise = find_lower_median(evidence.noises)
    # Bounding the noise by the client's own progress bounds how far any neighbor can move its model.
    progress = compute_dot(query.sketch, query.sketch)
    if progress > 0:
        fleet_noise = min(fleet_noise, 4 * progress)
    nearest_distance = math.inf
    for index in range(len(evidence.clients)):
        if evidence.reciprocal_shares[index] < 0.5:
            nearest_distance = min(nearest_distance, evidence.distances[index])
    # The first clients of each group have no similar client yet, so their noises are too large.
    noise = max(min(fleet_noise, 1.5 * nearest_distance), 1e-12 * evidence.distances[0], _TINY)
    chance_cosine = _MEDIAN_TO_DEVIATION * find_lower_median(evidence.residual_cosines)
    update_energy = compute_dot(query.update, query.update)
    update_relevance = min(1.0, nearest_distance / (update_energy + _TINY))
    return _Scales(update_energy, update_relevance, fleet_noise + _TINY, noise, chance_cosine)


@compile_kernel
def _compute_projections(
    query: Query, evidence: Evidence, gram: Vector, scales: _Scales, constants: AdaptiveConstants
) -> Vector:
    """Return the amplified product of the update with the direction to each candidate, less chance.

    One training pass covers a small part of the way to the true neighbors of a new or changed client.
    The gain grows for as long as the updates point to clients that the last blend moved toward.
    """
    energy, previous = scales.update_energy, query.previous
    significance = constants.significance + constants.low_dimension_significance * scales.chance_cosine
    projections = np.empty(len(gram))
    # An update that only undoes the noise of the last cloud model points to every client. The candidates
    # within one update of that model show by how much.
    baseline = 0.0
    for index in range(len(projections)):
        product = evidence.offset_products[index]
        model_distance = max(gram[index, index] + 2 * product + energy, 0)
        chance = significance * scales.chance_cosine * math.sqrt(model_distance * energy)
        projections[index] = product + energy - chance
        if model_distance <= energy:
            baseline = max(baseline, projections[index])
    gain = 0.0
    for index in range(len(projections)):
        if projections[index] > baseline:
            gain = max(gain, constants.initial_gain)
            for link in range(previous["link_count"]):
                if previous["links"][link] == evidence.clients[index]:
                    gain = max(gain, min(constants.gain_growth * previous["gain"], constants.max_gain))
    query.profile["gain"] = gain
    for index in range(len(projections)):
        projections[index] = gain * scales.update_relevance * max(projections[index] - baseline, 0)
    return projections


@compile_kernel
def _build_objective(
    query: Query,
    evidence: Evidence,
    gram: Vector,
    projections: Vector,
    scales: _Scales,
    constants: AdaptiveConstants,
) -> Vector:
    """Turn `gram` into the quadratic term of bias + variance + penalties, and return the linear term."""
    count = len(gram)
    extrapolation = constants.extrapolation * scales.update_relevance
    chance_cosine = min(scales.chance_cosine, _MAX_CHANCE_COSINE)
    overfit_penalty = constants.overfit_penalty + constants.low_dimension_penalty * chance_cosine**2
    variance_penalty = constants.variance_penalty + overfit_penalty * min(1, count / _FULL_SHORTLIST_COUNT)
    # The clients of a rare type share a large residual. Only noise above the client's own is penalized.
    reference_noise = max(scales.noise, min(query.previous["noise"], evidence.distances[0]))
    linear = np.empty(count)
    for index in range(count):
        projection = projections[index] + extrapolation * evidence.offset_products[index]
        reciprocal_share = min(evidence.reciprocal_shares[index], constants.max_reciprocal_share)
        log_noise_ratio = math.log((evidence.sampled_noise + _TINY) / (evidence.noises[index] + _TINY))
        linear[index] = (
            (constants.distance_penalty * gram[index, index] - 2 * projection) / scales.noise
            + constants.age_penalty * evidence.ages[index]
            + constants.reciprocity_penalty * reciprocal_share
            + constants.low_noise_penalty * min(max(log_noise_ratio, 0), _MAX_LOW_NOISE_LOG_RATIO)
        )
        for column in range(count):
            gram[index, column] /= scales.noise
        gram[index, index] += variance_penalty * max(evidence.noises[index] / reference_noise, 1) ** 0.75
    return linear


@compile_kernel
def _add_fusion_shares(
    shares: Vector, evidence: Evidence, neighbor_count: int, scales: _Scales, constants: AdaptiveConstants
) -> Vector:
    """Return the largest `shares`, with small ones added for the freshest candidates that had none.

    A closed group accumulates its own noise until that looks like a difference from all other clients.
    As in a fused lasso, each step toward them has a fixed length, about the noise of the group's mean.
    """
    keys, fused_shares = np.empty(len(shares)), np.zeros(len(shares))
    squared_share_sum = 0.0
    for index in range(len(shares)):
        keys[index] = -shares[index]
        squared_share_sum += shares[index] ** 2
    fusion_count = int(constants.fusion_ratio * neighbor_count)
    largest = find_smallest(keys, neighbor_count - fusion_count)
    for index in largest:
        fused_shares[index] = shares[index]
    for index in range(len(shares)):
        is_in_range = evidence.distances[index] < constants.max_fusion_distance * scales.noise
        keys[index] = evidence.ages[index] if is_in_range and fused_shares[index] == 0 else math.inf
    step = constants.fusion_strength * (squared_share_sum / (1 + squared_share_sum)) ** _FUSION_EXPONENT
    for index in find_smallest(keys, fusion_count):
        if keys[index] < math.inf:
            distance = max(evidence.distances[index] / scales.noise, 2)
            fused_shares[index] = step / math.sqrt(distance) / fusion_count
    return fused_shares


@compile_kernel
def _order_shares(
    shares: Vector,
    evidence: Evidence,
    projections: Vector,
    neighbor_count: int,
    scales: _Scales,
    constants: AdaptiveConstants,
) -> tuple[Clients, Vector]:
    """Keep the largest shares and make them decrease with distance. Returns neighbors and their shares.

    A candidate that the update points to keeps its share: it is similar to where the client is going.
    """
    keys = np.empty(len(shares))
    for index in range(len(shares)):
        keys[index] = -shares[index]
    largest = find_smallest(keys, neighbor_count)
    keys[:] = math.inf
    count = 0
    for index in largest:
        is_among_nearest = evidence.distances[index] <= constants.order_tolerance * evidence.distances[0]
        if index < _ALWAYS_RANKED_COUNT and is_among_nearest:
            shares[index] = max(shares[index], _NEAREST_SHARE_RATIO * shares[largest[0]])
        if shares[index] > 0 or index < _ALWAYS_RANKED_COUNT:
            tolerance = 1 + (constants.order_tolerance - 1) * shares[index] / shares[largest[0]]
            keys[index] = evidence.distances[index] / tolerance
            count += 1
    order = find_smallest(keys, count)

    ranked = np.empty(count)
    ranked_count = 0
    for index in order:
        if projections[index] == 0:
            ranked[ranked_count] = shares[index]
            ranked_count += 1
    fitted = fit_nonincreasing(ranked[:ranked_count])
    ranked_count = 0
    largest_share = 0.0
    for index in order:
        if projections[index] == 0:
            shares[index] = fitted[ranked_count]
            ranked_count += 1
        shares[index] *= (1 + evidence.distances[index] / scales.noise) ** -_TIE_BREAKING_EXPONENT
        largest_share = max(largest_share, shares[index])

    neighbors, used_shares = np.empty(count, np.int64), np.empty(count)
    count, total = 0, 0.0
    for index in order:
        if shares[index] > _MIN_SHARE_RATIO * largest_share:
            neighbors[count], used_shares[count] = evidence.clients[index], shares[index]
            count, total = count + 1, total + shares[index]
    for index in range(count):
        used_shares[index] /= total
    return neighbors[:count], used_shares[:count]


@compile_kernel
def _compute_neighbor_weight(
    query: Query,
    evidence: Evidence,
    shares: Vector,
    offset: Sketch,
    scales: _Scales,
    constants: AdaptiveConstants,
) -> float:
    """The client weighs as much as a neighbor at distance 0, and more if its residual is more than noise.

    A high self weight accumulates the residual, which would raise the self weight further. Below
    `outlier_ratio`, a residual therefore counts only as far as one single update has shown it.
    """
    largest_share = squared_share_sum = 0.0
    for share in shares:
        largest_share, squared_share_sum = max(largest_share, share), squared_share_sum + share * share
    offset_energy = compute_dot(offset, offset)
    own_noise = offset_energy / (1 + squared_share_sum)
    nearest_distance = evidence.distances[0]
    # Neighbors can interpolate an upload of few dimensions exactly, which does not make it noise-free.
    query.profile["noise"] = max(own_noise, nearest_distance / 3) if nearest_distance > 0 else 0

    log_ratio = math.log(own_noise / scales.fleet_noise + _TINY)
    shown = math.log(scales.update_energy / scales.fleet_noise + _TINY)
    deviation = min(log_ratio, max(shown, query.previous["deviation"] - _DEVIATION_DECAY))
    query.profile["deviation"] = deviation
    if query.profile["gain"] > 0:
        excess = log_ratio - math.log(constants.moving_outlier_ratio)
    else:
        log_errors = np.empty(len(evidence.noises))
        for index in range(len(log_errors)):
            log_errors[index] = abs(math.log(evidence.noises[index] / scales.fleet_noise + _TINY))
        spread = min(_MEDIAN_TO_DEVIATION * find_lower_median(log_errors), _MAX_LOG_SPREAD)
        excess = max(
            log_ratio - math.log(constants.outlier_ratio),
            deviation - constants.deviation_significance * spread,
        )
    limit = math.exp(-2 * max(excess, 0))
    # A far mean is no sign of an outlier if consecutive updates point to it and it is of the model's scale.
    is_offset_bounded = 0 < offset_energy < _MAX_MOVE_RATIO * compute_dot(query.sketch, query.sketch)
    if query.profile["gain"] > constants.initial_gain and is_offset_bounded:
        step = query.profile["gain"] * scales.update_relevance * compute_dot(query.update, offset)
        limit = max(limit, step / offset_energy)
    if 0 < offset_energy < constants.max_fusion_distance * scales.noise:
        limit = max(limit, constants.fusion_strength * math.sqrt(scales.noise / offset_energy))
    own_share = largest_share * (1 + nearest_distance / scales.noise) ** _TIE_BREAKING_EXPONENT
    return float(min(1 / (1 + own_share), limit))
