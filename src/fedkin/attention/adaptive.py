"""The default rule: the weights that minimize the estimated error of the blend.

Squared distances are divided by the *noise level*, the typical squared distance between an upload and
the mean of its neighbors, so the rule has no scale of its own. docs/quality.md explains each term.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedkin.attention.constants import AdaptiveConstants
from fedkin.attention.evidence import Evidence, gather_evidence
from fedkin.attention.kernels import Vector, compute_gram_matrix, fit_nonincreasing, minimize_on_simplex
from fedkin.attention.profiles import ProfileTable
from fedkin.attention.query import Query, Weights, compute_mean_offset

_TINY = 1e-60
_MEDIAN_TO_DEVIATION = 1.48
"""The standard deviation of a normal distribution divided by its median absolute deviation."""
_FULL_SHORTLIST_COUNT = 48
_MAX_CHANCE_COSINE = 0.4
_ALWAYS_RANKED_COUNT = 6
"""This many nearest candidates take part in the ordering of the weights even if their share is 0."""
_TIE_BREAKING_EXPONENT = 0.1
_MIN_SHARE_RATIO = 0.002
_MAX_LOG_SPREAD = 2.0
_DEVIATION_DECAY = 0.03


class _Scales(NamedTuple):
    update_energy: float
    fleet_noise: float
    """The median noise of the candidates."""
    nearest_distance: float
    """To the nearest candidate that does not mostly depend on this client."""
    noise: float
    """The unit of the objective."""
    chance_cosine: float
    """The standard deviation of the cosine between the update and an unrelated direction."""


def compute_adaptive_weights(
    table: ProfileTable, query: Query, neighbor_count: int, constants: AdaptiveConstants
) -> Weights:
    """Return the weights for a query with at least one candidate, and update `query.profile`."""
    evidence = gather_evidence(table, query, neighbor_count, constants)
    scales = _estimate_scales(query, evidence)
    gram = compute_gram_matrix(evidence.offsets)
    pulls = _compute_pulls(query, evidence, gram.diagonal(), scales, constants)
    shares = _minimize_error(query, evidence, gram, pulls, scales, constants)
    positions, shares = _order_shares(shares, evidence.distances, pulls, neighbor_count, scales, constants)

    neighbors = evidence.clients[positions]
    offset = compute_mean_offset(table.rows, neighbors, shares, query.sketch)
    own_noise = float(offset @ offset) / (1 + float(shares @ shares))
    nearest_distance = evidence.distances[0]
    # Neighbors can interpolate an upload of few dimensions exactly, which does not make it noise-free.
    query.profile["noise"] = max(own_noise, nearest_distance / 3) if nearest_distance else 0
    own_share = shares.max() * (1 + nearest_distance / scales.noise) ** _TIE_BREAKING_EXPONENT
    limit = _limit_neighbor_weight(query, evidence, own_noise, scales, constants)
    return Weights(neighbors, shares, min(1 / (1 + own_share), limit), offset)


def _estimate_scales(query: Query, evidence: Evidence) -> _Scales:
    # Bounding the noise by the client's own progress bounds how far any neighbor can move its model.
    progress = float(query.sketch @ query.sketch) or math.inf
    fleet_noise = min(_get_lower_median(evidence.noises), 4 * progress) + _TINY
    nearest_distance = float(evidence.distances[evidence.echoes < 0.5].min(initial=math.inf))
    # The first clients of each group have no similar client yet, so their noises are too large.
    noise = max(min(fleet_noise, 1.5 * nearest_distance), 1e-12 * evidence.distances[0], _TINY)
    chance_cosine = _MEDIAN_TO_DEVIATION * _get_lower_median(evidence.residual_cosines)
    return _Scales(float(query.update @ query.update), fleet_noise, nearest_distance, noise, chance_cosine)


def _compute_pulls(
    query: Query, evidence: Evidence, offset_energies: Vector, scales: _Scales, constants: AdaptiveConstants
) -> Vector:
    """Return the amplified product of the update with the direction to each candidate, less chance.

    One training pass covers a small part of the way to the true neighbors of a new or changed client.
    The gain grows for as long as the updates point to clients that the last blend moved toward.
    """
    energy = scales.update_energy
    energies = np.maximum(offset_energies + (2 * evidence.offset_products + energy), 0)
    significance = constants.significance + constants.low_dimension_significance * scales.chance_cosine
    chance = significance * scales.chance_cosine * np.sqrt(energies * energy)
    excesses = evidence.offset_products + energy - chance
    # An update that only undoes the noise of the last cloud model points to every client. The
    # candidates within one update of that model show by how much.
    excesses -= excesses[energies <= energy].max(initial=0)
    is_pointed_to = excesses > 0
    if not is_pointed_to.any():
        return np.zeros(len(excesses))
    gain = constants.initial_gain
    if (previous := query.previous) is not None and previous["gain"]:
        links = previous["links"][: previous["link_count"]]
        if (evidence.clients[is_pointed_to, None] == links).any():
            gain = min(constants.gain_growth * float(previous["gain"]), constants.max_gain)
    query.profile["gain"] = gain
    pulls: Vector = gain * _compute_update_relevance(scales) * np.maximum(excesses, 0)
    return pulls


def _compute_update_relevance(scales: _Scales) -> float:
    """An upload that is much nearer to another client than to its starting point needs no extrapolation."""
    return min(1.0, scales.nearest_distance / (scales.update_energy + _TINY))


def _minimize_error(
    query: Query,
    evidence: Evidence,
    gram: Vector,
    pulls: Vector,
    scales: _Scales,
    constants: AdaptiveConstants,
) -> Vector:
    """Return the shares that minimize bias + variance + penalties, one per candidate."""
    extrapolation = constants.extrapolation * _compute_update_relevance(scales)
    linear = constants.distance_penalty * gram.diagonal()
    linear -= 2 * (pulls + extrapolation * evidence.offset_products)
    linear /= scales.noise
    linear += constants.age_penalty * evidence.ages + constants.echo_penalty * np.minimum(
        evidence.echoes, constants.max_echo
    )

    count = len(linear)
    inverse_dimension = min(scales.chance_cosine, _MAX_CHANCE_COSINE) ** 2
    overfit_penalty = constants.overfit_penalty + constants.low_dimension_penalty * inverse_dimension
    penalty = constants.variance_penalty + overfit_penalty * min(1, count / _FULL_SHORTLIST_COUNT)
    # The stores of a rare type share a large residual. Only noise above the client's own is penalized.
    reference = scales.noise
    if query.previous is not None:
        reference = max(reference, min(float(query.previous["noise"]), evidence.distances[0]))
    quadratic = gram / scales.noise
    quadratic.ravel()[:: count + 1] += penalty * np.maximum(evidence.noises / reference, 1) ** 0.75
    return minimize_on_simplex(quadratic, linear)


def _order_shares(
    shares: Vector,
    distances: Vector,
    pulls: Vector,
    neighbor_count: int,
    scales: _Scales,
    constants: AdaptiveConstants,
) -> tuple[NDArray[np.intp], Vector]:
    """Keep the largest shares and make them decrease with distance. Returns positions and shares.

    A candidate that the update points to keeps its share: it is similar to where the client is going.
    """
    positions = (-shares).argsort(kind="stable")[:neighbor_count]
    positions = positions[(shares[positions] > 0) | (positions < _ALWAYS_RANKED_COUNT)]
    tolerances = 1 + (constants.order_tolerance - 1) / shares[positions[0]] * shares
    positions = positions[(distances / tolerances)[positions].argsort()]
    ordered = shares[positions]
    is_ranked = pulls[positions] == 0
    ordered[is_ranked] = fit_nonincreasing(ordered[is_ranked])
    ordered *= (1 + distances[positions] / scales.noise) ** -_TIE_BREAKING_EXPONENT
    is_used = ordered > _MIN_SHARE_RATIO * ordered.max()
    ordered = ordered[is_used]
    return positions[is_used], ordered / ordered.sum()


def _limit_neighbor_weight(
    query: Query, evidence: Evidence, own_noise: float, scales: _Scales, constants: AdaptiveConstants
) -> float:
    """Return an upper bound of the neighbor weight, which is low if the residual is more than noise.

    A high self weight accumulates the residual, which would raise the self weight further. Below
    `outlier_ratio`, a residual therefore counts only as far as one single update has shown it.
    """
    log_ratio = math.log(own_noise / scales.fleet_noise + _TINY)
    shown = math.log(scales.update_energy / scales.fleet_noise + _TINY)
    remembered = 0 if query.previous is None else float(query.previous["deviation"]) - _DEVIATION_DECAY
    deviation = query.profile["deviation"] = min(log_ratio, max(shown, remembered))
    if query.profile["gain"]:
        excess = log_ratio - math.log(constants.moving_outlier_ratio)
    else:
        excess = log_ratio - math.log(constants.outlier_ratio)
        if deviation > 0:
            log_noises = np.log(evidence.noises / scales.fleet_noise + _TINY)
            spread = min(_MEDIAN_TO_DEVIATION * _get_lower_median(np.abs(log_noises)), _MAX_LOG_SPREAD)
            excess = max(excess, deviation - constants.deviation_significance * spread)
    return math.exp(-2 * max(excess, 0))


def _get_lower_median(values: Vector) -> float:
    return float(np.sort(values)[(len(values) - 1) // 2])
