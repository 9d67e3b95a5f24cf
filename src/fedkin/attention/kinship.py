"""Whether a client's proposed neighbors share what it learns, or their average would only erase it.

The objective takes the distance to the nearest clients for noise, which is right only if they are alike, and
blending hides the difference. So uploads are compared *unblended*: plus `horizon` updates, which estimates
where each client would be without its blends. The *kinship* is the part of it that the neighbors have too.
journal/bugs/distinct-clients-stay-averaged.md has the measurements, and what no such test can tell apart.
A low kinship isolates a client only if consensus.py finds no agreement in the fleet.
"""

import math

import numpy as np

from fedkin.attention.consensus import measure_consensus, measure_retention, remove_other_group
from fedkin.attention.constants import AdaptiveConstants
from fedkin.attention.directions import compute_direction_cosine, decode_direction, encode_direction
from fedkin.attention.kernels import compile_kernel, compute_dot, count_nonzero, find_ranked_value
from fedkin.attention.profiles import ClientIndexes, Profile, Profiles, compute_model, sum_with_signs
from fedkin.attention.query import Query, Weights
from fedkin.attention.sketch import SKETCH_SIZE, Sketch
from fedkin.attention.table import TableArrays

_TINY = 1e-60
_MAX_ENERGY = 1e38
_MAX_COUNT = 1000
_MAX_SAMPLE_SIZE = 128
_TYPICAL_BLEND_SIZE = 32
_MIN_STEP_RATIO = 0.005
"""A step below this fraction of the probe would measure only the rounding of the residual."""
_DEVIATIONS_PER_MEDIAN = 1.48
"""The standard deviation of a normal distribution over its median absolute deviation."""
_MAX_RETAINING_RATE = 0.7
"""Training with a higher rate replaces the model from which it starts."""
_MAX_ROUNDING_RATIO = 1e-3
"""A squared change up to this fraction of the initial energy can be the rounding of an untrained upload."""


@compile_kernel
def update_trajectory(rows: Profiles, query: Query, constants: AdaptiveConstants, profile: Profile) -> None:
    """Add to the trajectory in `profile` the measurements of a new upload that need no neighbors."""
    previous, trajectory, update = rows[query.client_index], profile["trajectory"], query.update
    if abs(previous["probe_step_product"]) > _MIN_STEP_RATIO * SKETCH_SIZE * previous["probe_scale"]:
        change = previous["probe_update_product"] - sum_with_signs(previous["probe_signs"], update)
        memory, scale = constants.probe_memory, np.float64(previous["probe_scale"])
        trajectory["change_sum"] = memory * trajectory["change_sum"] + scale * change
        trajectory["step_sum"] = memory * trajectory["step_sum"] + scale * previous["probe_step_product"]
    # Gradient noise makes the rate uncertain, and too high a rate hides differences.
    uncertainty = math.sqrt(max(1 - trajectory["persistence"], 0) / (count_nonzero(update) + 1))
    rate = get_probe_rate(profile, constants.min_horizon_rate) - constants.uncertainty_gain * uncertainty
    rate = max(rate, constants.min_horizon_rate)
    horizon = min(1 / rate - 1, constants.horizon_gain * (trajectory["comparison_count"] + 1))
    trajectory["horizon"] = 0.0 if trajectory["isolation_count"] or not previous["version"] else horizon
    trajectory["isolation_count"] -= trajectory["isolation_count"] > 1
    initial_energy, energy = profile["traits"]["initial_energy"], compute_dot(query.sketch, query.sketch)
    # The client's data has changed.
    if (
        _can_replace_direction(query.sketch, constants.min_change_ratio, profile)
        and compute_direction_cosine(trajectory["direction"], query.sketch) < constants.min_direction_cosine
    ):
        _replace_direction(query.sketch, profile)
    elif not trajectory["has_first_direction"] and trajectory["isolation_count"] <= 1:
        encode_direction(query.sketch + np.float32(trajectory["horizon"]) * update, trajectory["direction"])
        # An untrained upload has no direction. The next replaces it, and is final if it contains no blend.
        rounding = _MAX_ROUNDING_RATIO * initial_energy
        previous_energy = compute_dot(previous["sketch"], previous["sketch"]) + previous["residual_energy"]
        is_first = not previous["version"] or previous_energy <= rounding
        trajectory["has_first_direction"] = is_first and energy > rounding
        trajectory["direction_cosine"] = profile["traits"]["initial_cosine"] if is_first else 0.0
        if is_first and _starts_from_cloud_model(rows, query):
            trajectory["direction"][:], trajectory["direction_cosine"] = 0, 0.0


@compile_kernel
def _starts_from_cloud_model(rows: Profiles, query: Query) -> bool:
    """Return whether a first upload has more of the nearest candidate's blend than one pass can learn."""
    clients, distances, _ = query.candidates
    if not len(clients):
        return False
    row = rows[clients[np.argmin(distances)]]
    if row["trajectory"]["comparison_count"] < 2 or not row["probe_scale"] > 0:
        return False
    model, rate = compute_model(row), get_probe_rate(row, 0.0)
    energy, product = compute_dot(model, model), compute_dot(model, query.sketch)
    # One pass of a large client can lead far beyond the model of a small one.
    is_near = compute_dot(query.sketch, query.sketch) - 2 * product + energy < energy / 2
    return is_near and rate < _MAX_RETAINING_RATE and product > (1 + rate) / 2 * energy


@compile_kernel
def _can_replace_direction(sketch: Sketch, min_change_ratio: float, profile: Profile) -> bool:
    """Return whether an isolated client has undone its blends, and changed far beyond its initial values."""
    min_energy = min_change_ratio * profile["traits"]["initial_energy"]
    return bool(profile["trajectory"]["isolation_count"] == 1 and compute_dot(sketch, sketch) > min_energy)


@compile_kernel
def _replace_direction(sketch: Sketch, profile: Profile) -> None:
    trajectory = profile["trajectory"]
    encode_direction(sketch, trajectory["direction"])
    trajectory["has_first_direction"], trajectory["direction_cosine"] = 1, profile["traits"]["initial_cosine"]


@compile_kernel
def get_probe_rate(profile: Profile, min_rate: float) -> float:
    """Return the training rate along the probes. Unlike `training_rate`, gradient noise does not raise it."""
    trajectory = profile["trajectory"]
    if not trajectory["step_sum"] > 0:
        return float(max(profile["training_rate"], min_rate))
    return float(min(max(trajectory["change_sum"] / trajectory["step_sum"], min_rate), 1.0))


@compile_kernel
def update_isolation(
    table: TableArrays,
    query: Query,
    shortlist: ClientIndexes,
    near_clients: ClientIndexes,
    weights: Weights,
    constants: AdaptiveConstants,
    profile: Profile,
) -> None:
    """Compare a new upload with the neighbors that `weights` proposes, and begin or end an isolation.

    `near_clients` is the part of `shortlist` that determines the noise level.
    """
    rows, trajectory, candidate_count = table.rows, profile["trajectory"], len(query.candidates.clients)
    energy = _measure_kinship(rows, query, weights, constants, profile)
    if not trajectory["isolation_count"] or not profile["training"]["change_energy"]:
        _store_retention(query, energy, profile)
    deviation = 1 / math.sqrt(count_nonzero(query.sketch) + 1)
    # The best of many candidates agree by chance, and more so in few dimensions.
    chance = deviation * math.sqrt(math.log(candidate_count))
    is_persistent = trajectory["persistence"] > min(max(2 * deviation, constants.min_persistence), 0.75)
    if trajectory["isolation_count"]:
        is_related = _get_kinship(profile) > min(constants.rejoining_kinship + chance, 0.85)
        has_peer = trajectory["isolation_count"] == 1 and (
            is_related or not is_persistent or _has_clear_peer(rows, query, shortlist, constants, profile)
        )
        sample = _sample_unrelated_clients(table, query.client_index, constants)
        can_replace = _can_replace_direction(query.sketch, constants.min_common_change_ratio, profile)
        if can_replace and _has_learned_common_part(rows, query, sample, constants, profile):
            _replace_direction(query.sketch, profile)
        sample = remove_other_group(rows, sample, query, constants)
        if has_peer or _has_consensus(rows, sample, constants.rejoining_consensus, constants, profile):
            trajectory["isolation_count"] = 0
        return
    if not is_persistent or trajectory["comparison_count"] < constants.min_kinship_count:
        return
    # A change that mostly cancels the initial parameters gives the consensus too little evidence.
    if energy < min(candidate_count, constants.min_isolation_ratio) * profile["traits"]["initial_energy"]:
        return
    # Among two or three clients, each one's own part of the average looks shared, and there is less to gain.
    margin = constants.small_fleet_margin * max(1 / candidate_count - 0.2, 0)
    min_kinship = constants.min_kinship + margin + constants.chance_gain * chance
    if _get_kinship(profile) >= min_kinship or _is_noise_level_valid(rows, near_clients, min_kinship):
        return
    # Too long a horizon makes two or three alike clients look opposed. Their first uploads still agree.
    if len(near_clients) <= 2 and _has_alike_first_upload(rows, query.client_index, near_clients, constants):
        return
    if _has_clear_peer(rows, query, shortlist, constants, profile):
        return
    sample = _sample_unrelated_clients(table, query.client_index, constants)
    if not _has_consensus(rows, sample, constants.min_consensus, constants, profile):
        # Until its training has undone the blends, a client still resembles its former neighbors.
        trajectory["isolation_count"] = int(2 * trajectory["horizon"]) + 4


@compile_kernel
def _has_alike_first_upload(
    rows: Profiles, own_index: int, near_clients: ClientIndexes, constants: AdaptiveConstants
) -> bool:
    """Return whether the first uploads of `near_clients` agree with the client's, and one of them closely.

    Significance alone is no evidence of a peer: in many dimensions, any shared part is significant.
    """
    if measure_consensus(rows, np.append(near_clients, own_index)) < constants.min_significance:
        return False
    own = np.empty(SKETCH_SIZE, np.float32)
    decode_direction(rows[own_index]["trajectory"]["direction"], 1.0, own)
    for client_index in near_clients:
        cosine = compute_direction_cosine(rows[client_index]["trajectory"]["direction"], own)
        if cosine >= constants.min_pair_cosine:
            return True
    return False


@compile_kernel
def _has_clear_peer(
    rows: Profiles, query: Query, shortlist: ClientIndexes, constants: AdaptiveConstants, profile: Profile
) -> bool:
    """Return whether one candidate's unblended upload resembles the client's far more than most do.

    The kinship misses such a peer, since unrelated neighbors dilute it and its running mean lags.
    """
    if len(shortlist) < 3:
        return False
    own = query.sketch + np.float32(profile["trajectory"]["horizon"]) * query.update
    cosines, other = np.empty(len(shortlist)), np.empty(SKETCH_SIZE, np.float32)
    for position, client_index in enumerate(shortlist):
        row = rows[client_index]
        factor = row["trajectory"]["horizon"] * row["residual_scale"]
        for index in range(SKETCH_SIZE):
            other[index] = row["sketch"][index] + factor * np.float32(row["residual"][index])
        energy = compute_dot(own, own) * compute_dot(other, other)
        cosines[position] = compute_dot(own, other) / math.sqrt(energy + _TINY)
    rank = (len(cosines) - 1) // 2
    median = find_ranked_value(cosines, rank)
    spread = _DEVIATIONS_PER_MEDIAN * find_ranked_value(np.abs(cosines - median), rank)
    chance = max(spread, 1 / math.sqrt(count_nonzero(own) + 1)) * math.sqrt(2 * math.log(len(cosines)))
    median = max(median, 0.0)
    return bool(cosines.max() > median + max((1 - median) * constants.min_peer_kinship, chance))


@compile_kernel
def _store_retention(query: Query, energy: float, profile: Profile) -> None:
    """`energy` is that of the unblended upload, whose cosine is taken to be that of its stored direction."""
    trajectory, traits = profile["trajectory"], profile["traits"]
    if trajectory["has_first_direction"]:
        change = trajectory["direction_cosine"] * math.sqrt(energy)
    else:
        change = traits["initial_cosine"] * math.sqrt(compute_dot(query.sketch, query.sketch))
    profile["training"]["change_energy"] = min(max(energy, 1e-37), _MAX_ENERGY)
    profile["training"]["retained_length"] = math.sqrt(traits["initial_energy"]) + change


@compile_kernel
def _sample_unrelated_clients(
    table: TableArrays, own_index: int, constants: AdaptiveConstants
) -> ClientIndexes:
    """Return a sample of the clients that have no clearly related neighbors.

    The candidates of a query are no such sample, since the search selects them for their agreement.
    """
    totals, members = table.totals[0], table.members
    if len(members):
        members = members[table.member_ranges[own_index, 0] : table.member_ranges[own_index, 1]]
        members = members[: np.searchsorted(members, max(totals["row_count"], own_index + 1))]
    stride = max(min(totals["eligible_count"], len(members) or totals["row_count"]) // _MAX_SAMPLE_SIZE, 1)
    clients, count = np.empty(_MAX_SAMPLE_SIZE, np.int64), 0
    for position in range(0, len(members) or totals["row_count"], stride):
        client_index = members[position] if len(members) else position
        row = table.rows[client_index]
        is_related = (
            row["trajectory"]["comparison_count"] >= constants.min_kinship_count
            and not row["trajectory"]["isolation_count"]
            and _get_kinship(row) > constants.rejoining_kinship
        )
        if table.is_eligible[client_index] and not is_related and count < _MAX_SAMPLE_SIZE:
            clients[count] = client_index
            count += 1
    return clients[:count]


@compile_kernel
def _has_learned_common_part(
    rows: Profiles, query: Query, sample: ClientIndexes, constants: AdaptiveConstants, profile: Profile
) -> bool:
    """Return whether an isolated client shares more with `sample` than its blends can have left.

    With fewer rows than parameters, training never undoes a part of the blends. A blend of n unrelated
    clients has about 1 / n of the energy of a change.
    """
    product_sum, count = 0.0, 0
    for client_index in sample:
        if client_index != query.client_index:
            product_sum += compute_dot(rows[client_index]["sketch"], query.sketch)
            count += 1
    if count < constants.min_common_sample_size:
        return False
    blend_energy = profile["training"]["change_energy"] / min(count, _TYPICAL_BLEND_SIZE)
    return bool(product_sum / count > constants.min_common_ratio * blend_energy)


@compile_kernel
def _has_consensus(
    rows: Profiles,
    sample: ClientIndexes,
    min_consensus: float,
    constants: AdaptiveConstants,
    profile: Profile,
) -> bool:
    count = len(sample)
    # The mean of n changes has 1 / n of their noise, which the common part exceeds from a product of 1.
    # The bound rises with `min_consensus`, so that ending an isolation takes more than preventing it.
    pooling_gain = count - 1 + 2 * max(count - constants.large_fleet_size, 0)
    retention = measure_retention(rows, sample, constants) / profile["training"]["change_energy"]
    return bool(
        retention * pooling_gain >= min_consensus / constants.min_consensus
        or measure_consensus(rows, sample) >= min_consensus
    )


@compile_kernel
def _is_noise_level_valid(rows: Profiles, near_clients: ClientIndexes, min_kinship: float) -> bool:
    """Return whether most near clients have related neighbors, so that their median noise is really noise.

    The objective then judges the client by it. One that differs from them may just have little data.
    """
    balance = 0
    for client_index in near_clients:
        row = rows[client_index]
        if row["trajectory"]["comparison_count"]:
            is_related = not row["trajectory"]["isolation_count"] and _get_kinship(row) >= min_kinship
            balance += 1 if is_related else -1
    return balance > 1  # A single candidate is related only to the client itself.


@compile_kernel
def _measure_kinship(
    rows: Profiles, query: Query, weights: Weights, constants: AdaptiveConstants, profile: Profile
) -> float:
    """Average in the products of the unblended upload with the previous one and with the neighbors' mean.

    Returns the mean squared norm of the two unblended uploads.
    """
    previous, trajectory = rows[query.client_index], profile["trajectory"]
    own, earlier = np.empty(SKETCH_SIZE, np.float32), np.empty(SKETCH_SIZE, np.float32)
    horizon, residual = trajectory["horizon"], previous["residual"]
    for index in range(SKETCH_SIZE):
        own[index] = query.sketch[index] + horizon * query.update[index]
        earlier[index] = previous["sketch"][index] + horizon * previous["residual_scale"] * residual[index]
    shared = compute_dot(own, query.sketch) + compute_dot(own, weights.mean_offset)
    for position, neighbor in enumerate(weights.neighbors):
        row = rows[neighbor]
        factor = weights.shares[position] * row["trajectory"]["horizon"] * row["residual_scale"]
        shared += factor * compute_dot(row["residual"], own)
    energy = (compute_dot(own, own) + compute_dot(earlier, earlier)) / 2 + _TINY
    persistence = compute_dot(own, earlier) / energy
    trajectory["persistence"] = _smooth_fraction(trajectory["persistence"], persistence, constants)
    trajectory["sharing"] = _smooth_fraction(trajectory["sharing"], shared / energy, constants)
    trajectory["comparison_count"] = min(trajectory["comparison_count"] + 1, _MAX_COUNT)
    return energy


@compile_kernel
def _get_kinship(profile: Profile) -> float:
    """Return at most 1. Noise that is new in each pass counts in neither part of the quotient."""
    trajectory = profile["trajectory"]
    return (
        min(trajectory["sharing"] / trajectory["persistence"], 1.0) if trajectory["persistence"] > 0 else 1.0
    )


@compile_kernel
def _smooth_fraction(mean: float, value: float, constants: AdaptiveConstants) -> float:
    """Return the running mean after one more `value`, which counts up to a magnitude of 1."""
    if not math.isfinite(value):
        return mean
    return mean + constants.kinship_smoothing * (min(max(value, -1.0), 1.0) - mean)
