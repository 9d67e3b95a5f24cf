"""Whether a client's proposed neighbors share what it learns, or their average would only erase it.

The objective takes the distance to the nearest clients for noise, which is right only if they are alike, and
blending hides the difference. So uploads are compared *unblended*: plus `horizon` updates, which estimates
where each client would be without its blends. The *kinship* is the part of it that the neighbors have too.
journal/bugs/distinct-clients-stay-averaged.md has the measurements, and what no such test can tell apart.
A low kinship isolates a client only if consensus.py finds no agreement in the fleet.
"""

import math

import numpy as np

from fedkin.attention.consensus import measure_consensus, store_direction
from fedkin.attention.constants import AdaptiveConstants
from fedkin.attention.kernels import compile_kernel, compute_dot, count_nonzero
from fedkin.attention.profiles import ClientIndexes, Profile, Profiles, sum_with_signs
from fedkin.attention.query import Query, Weights
from fedkin.attention.sketch import SKETCH_SIZE
from fedkin.attention.table import TableArrays

_TINY = 1e-60
_MAX_COUNT = 1000
_MAX_SAMPLE_SIZE = 128
_MIN_STEP_RATIO = 0.005
"""A step below this fraction of the probe would measure only the rounding of the residual."""
_MAX_ROUNDING_RATIO = 1e-3
"""A squared change up to this fraction of the initial energy can be the rounding of an untrained upload."""


@compile_kernel
def update_history(previous: Profile, query: Query, constants: AdaptiveConstants, profile: Profile) -> None:
    """Add to the history in `profile` the measurements of a new upload that need no neighbors."""
    history, update = profile["history"], query.update
    if abs(previous["probe_step_product"]) > _MIN_STEP_RATIO * SKETCH_SIZE * previous["probe_scale"]:
        change = previous["probe_update_product"] - sum_with_signs(previous["probe_signs"], update)
        memory, scale = constants.probe_memory, np.float64(previous["probe_scale"])
        history["change_sum"] = memory * history["change_sum"] + scale * change
        history["step_sum"] = memory * history["step_sum"] + scale * previous["probe_step_product"]
    # Gradient noise makes the rate uncertain, and too high a rate hides differences.
    uncertainty = math.sqrt(max(1 - history["persistence"], 0) / (count_nonzero(update) + 1))
    rate = max(
        get_probe_rate(profile, constants) - constants.uncertainty_gain * uncertainty, constants.min_rate
    )
    horizon = min(1 / rate - 1, constants.horizon_gain * (history["comparison_count"] + 1))
    history["horizon"] = 0.0 if history["isolation_count"] or not previous["version"] else horizon
    history["isolation_count"] -= history["isolation_count"] > 1
    if not history["has_first_direction"] and history["isolation_count"] <= 1:
        store_direction(profile, query.sketch, update)
        # An untrained upload has no direction. The next replaces it, and is final if it contains no blend.
        rounding = _MAX_ROUNDING_RATIO * profile["traits"]["initial_energy"]
        previous_energy = compute_dot(previous["sketch"], previous["sketch"]) + previous["residual_energy"]
        is_first = not previous["version"] or previous_energy <= rounding
        history["has_first_direction"] = is_first and compute_dot(query.sketch, query.sketch) > rounding
        history["direction_cosine"] = profile["traits"]["initial_cosine"] if is_first else 0.0


@compile_kernel
def get_probe_rate(profile: Profile, constants: AdaptiveConstants) -> float:
    """Return the training rate along the probes. Unlike `training_rate`, gradient noise does not raise it."""
    history = profile["history"]
    if not history["step_sum"] > 0:
        return float(max(profile["training_rate"], constants.min_rate))
    return float(min(max(history["change_sum"] / history["step_sum"], constants.min_rate), 1.0))


@compile_kernel
def update_isolation(
    table: TableArrays,
    query: Query,
    shortlist: ClientIndexes,
    weights: Weights,
    constants: AdaptiveConstants,
    profile: Profile,
) -> None:
    """Compare a new upload with the neighbors that `weights` proposes, and begin or end an isolation."""
    rows, history, candidate_count = table.rows, profile["history"], len(query.candidates.clients)
    energy = _measure_kinship(rows, query, weights, constants, profile)
    deviation = 1 / math.sqrt(count_nonzero(query.sketch) + 1)
    # The best of many candidates agree by chance, and more so in few dimensions.
    chance = deviation * math.sqrt(math.log(candidate_count))
    is_persistent = history["persistence"] > min(max(2 * deviation, constants.min_persistence), 0.75)
    if history["isolation_count"]:
        is_related = _get_kinship(profile) > min(constants.rejoining_kinship + chance, 0.85)
        has_peer = history["isolation_count"] == 1 and (is_related or not is_persistent)
        if has_peer or _measure_fleet_consensus(table, constants) > constants.rejoining_consensus:
            history["isolation_count"] = 0
        return
    if not is_persistent or history["comparison_count"] < constants.min_kinship_count:
        return
    # Pretrained parameters can hold all that alike clients share, and then their changes are only noise.
    # The mean of n changes has 1 / n of that noise.
    if energy < min(candidate_count, constants.min_change_ratio) * profile["traits"]["initial_energy"]:
        return
    # Among two or three clients, each one's own part of the average looks shared, and there is less to gain.
    margin = constants.small_fleet_margin * max(1 / candidate_count - 0.2, 0)
    min_kinship = constants.min_kinship + margin + constants.chance_gain * chance
    if _get_kinship(profile) >= min_kinship or _is_noise_level_valid(rows, shortlist, min_kinship):
        return
    if _measure_fleet_consensus(table, constants) < constants.min_consensus:
        # Until its training has undone the blends, a client still resembles its former neighbors.
        history["isolation_count"] = int(2 * history["horizon"]) + 4


@compile_kernel
def _measure_fleet_consensus(table: TableArrays, constants: AdaptiveConstants) -> float:
    """Return the consensus of a sample of the clients. Those with clearly related neighbors do not count.

    The candidates of a query are no such sample, since the search selects them for their agreement.
    """
    row_count = table.totals[0]["row_count"]
    stride = max(table.totals[0]["eligible_count"] // _MAX_SAMPLE_SIZE, 1)
    clients, count = np.empty(_MAX_SAMPLE_SIZE, np.int64), 0
    for client_index in range(0, row_count, stride):
        row = table.rows[client_index]
        is_related = (
            row["history"]["comparison_count"] >= constants.min_kinship_count
            and not row["history"]["isolation_count"]
            and _get_kinship(row) > constants.rejoining_kinship
        )
        if table.is_eligible[client_index] and not is_related and count < _MAX_SAMPLE_SIZE:
            clients[count] = client_index
            count += 1
    return measure_consensus(table.rows, clients[:count])


@compile_kernel
def _is_noise_level_valid(rows: Profiles, shortlist: ClientIndexes, min_kinship: float) -> bool:
    """Return whether most candidates have related neighbors, so that their median noise is really noise.

    The objective then judges the client by it. One that differs from them may just have little data.
    """
    balance = 0
    for client_index in shortlist:
        row = rows[client_index]
        if row["history"]["comparison_count"]:
            is_related = not row["history"]["isolation_count"] and _get_kinship(row) >= min_kinship
            balance += 1 if is_related else -1
    return balance > 1  # A single candidate is related only to the client itself.


@compile_kernel
def _measure_kinship(
    rows: Profiles, query: Query, weights: Weights, constants: AdaptiveConstants, profile: Profile
) -> float:
    """Average in the products of the unblended upload with the previous one and with the neighbors' mean.

    Returns the mean squared norm of the two unblended uploads.
    """
    previous, history = rows[query.client_index], profile["history"]
    own, earlier = np.empty(SKETCH_SIZE, np.float32), np.empty(SKETCH_SIZE, np.float32)
    horizon, residual = history["horizon"], previous["residual"]
    for index in range(SKETCH_SIZE):
        own[index] = query.sketch[index] + horizon * query.update[index]
        earlier[index] = previous["sketch"][index] + horizon * previous["residual_scale"] * residual[index]
    shared = compute_dot(own, query.sketch) + compute_dot(own, weights.mean_offset)
    for position, neighbor in enumerate(weights.neighbors):
        row = rows[neighbor]
        factor = weights.shares[position] * row["history"]["horizon"] * row["residual_scale"]
        shared += factor * compute_dot(row["residual"], own)
    energy = (compute_dot(own, own) + compute_dot(earlier, earlier)) / 2 + _TINY
    persistence = compute_dot(own, earlier) / energy
    history["persistence"] = _smooth_fraction(history["persistence"], persistence, constants)
    history["sharing"] = _smooth_fraction(history["sharing"], shared / energy, constants)
    history["comparison_count"] = min(history["comparison_count"] + 1, _MAX_COUNT)
    return energy


@compile_kernel
def _get_kinship(profile: Profile) -> float:
    """Return at most 1. Noise that is new in each pass counts in neither part of the quotient."""
    history = profile["history"]
    return min(history["sharing"] / history["persistence"], 1.0) if history["persistence"] > 0 else 1.0


@compile_kernel
def _smooth_fraction(mean: float, value: float, constants: AdaptiveConstants) -> float:
    """Return the running mean after one more `value`, which counts up to a magnitude of 1."""
    if not math.isfinite(value):
        return mean
    return mean + constants.kinship_smoothing * (min(max(value, -1.0), 1.0) - mean)
