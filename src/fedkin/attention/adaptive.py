"""The default rule: the weights that minimize the estimated error of the blend.

docs/quality.md explains each term. All squared distances are divided by the *noise level*, the typical
squared distance between an upload and the mean of its neighbors, so the rule has no scale of its own.
"""

import math
from typing import NamedTuple

import numpy as np

from fedkin.attention.kernels import (
    Floats,
    Vector,
    compile_kernel,
    compute_dot,
    compute_gram_matrix,
    fit_nonincreasing,
    minimize_on_simplex,
)
from fedkin.attention.profiles import Clients, Profile, Profiles, ProfileTable
from fedkin.attention.query import Query, Weights, compute_mean_offset
from fedkin.attention.sketch import SKETCH_SIZE, Sketch

_MAX_AGE_PASSES = 3.0
_MIN_SHARE_RATIO = 0.002
_MEDIAN_TO_DEVIATION = 1.48


class AdaptiveConstants(NamedTuple):
    """The same for every federation. journal/weighting-rule.md has the effect of each."""

    near_ratio: float = 1.75
    """Number of candidates chosen by distance, as a multiple of `neighbor_count`."""
    aligned_ratio: float = 0.5
    """Number of candidates chosen by alignment with the update, likewise."""
    denoising: float = 0.75
    """Fraction of a candidate's residual that is removed from its sketch."""
    variance_penalty: float = 2.0
    low_dimension_penalty: float = 50.0
    """Added to `variance_penalty`, after division by the effective dimension of the updates."""
    distance_penalty: float = 0.15
    age_penalty: float = 0.15
    echo_penalty: float = 4.0
    significance: float = 1.3
    """Standard deviations by which a cosine must exceed 0 to count as evidence."""
    initial_gain: float = 3.0
    gain_growth: float = 3.0
    max_gain: float = 30.0
    outlier_ratio: float = 1.0
    """Multiple of the noise level beyond which an upload's residual counts as its own signal."""
    extrapolation: float = 0.5
    candidate_age: float = 0.0
    nearest_ratio: float = 1.5
    pw: float = 0.75
    rf: float = 1.0
    pav: float = 1.0
    kp: float = 1.0
    ks: float = 0.0
    sw: float = 1.0
    smin: float = 0.0
    far: float = 1.0
    tilt: float = 0.05
    sl: float = 2.0
    cap: float = 3.0
    tol: float = 1.5
    fill: float = 1.0
    mad: float = 1.5
    tp: float = 1.0
    ug: float = 0.0
    hd: float = 0.0
    mine: float = 1.0
    decay: float = 0.03
    hard: float = 3.0
    dp: float = 1.0
    op: float = 6.0
    thr: float = 0.0
    flat: float = 1.0


class _Evidence(NamedTuple):
    """What the stored profiles say about each candidate."""

    noises: Vector
    echoes: Vector
    """The query client's share of the candidate's neighbor weight."""
    ages: Vector
    residual_cosines: Vector
    """Cosines between the update and the candidates' residuals: a sample of chance alignment."""
    offsets: Floats
    """The candidates' denoised sketches less the query's sketch."""


def compute_adaptive_weights(
    table: ProfileTable, query: Query, neighbor_count: int, constants: AdaptiveConstants
) -> Weights:
    """Return the weights for a query with at least one candidate, and update `query.profile`."""
    clients, distances = _shortlist_candidates(table, query, neighbor_count, constants)
    evidence = _Evidence(
        *_gather_evidence(
            table.rows,
            clients,
            distances,
            query.client,
            query.sketch,
            query.update,
            constants.denoising,
            table.latest_ordinal,
            table.eligible_count,
            constants.cap,
        )
    )
    # Bounding the noise level by the client's own progress bounds how far any neighbor can move it.
    fleet_noise = min(_get_lower_median(evidence.noises), float(query.sketch @ query.sketch) or math.inf)
    nearest_distance = float(distances[evidence.echoes < 0.5].min(initial=math.inf))
    noise = max(min(fleet_noise, constants.nearest_ratio * nearest_distance), 1e-12 * distances[0], 1e-60)
    chance_cosine = _MEDIAN_TO_DEVIATION * _get_lower_median(np.abs(evidence.residual_cosines))

    quadratic = compute_gram_matrix(evidence.offsets)
    pulls, raw = _compute_pulls(
        query, clients, evidence, quadratic.diagonal(), nearest_distance, chance_cosine, constants
    )
    linear = (
        constants.distance_penalty * (quadratic.diagonal() / noise) ** constants.dp
        - 2 * (pulls + raw) / noise
    )
    linear += constants.age_penalty * evidence.ages + constants.echo_penalty * evidence.echoes
    quadratic /= noise
    variance_penalty = (
        constants.variance_penalty + constants.low_dimension_penalty * min(chance_cosine, 0.4) ** 2
    )
    quadratic.ravel()[:: len(clients) + 1] += (
        variance_penalty
        * np.maximum(
            evidence.noises
            / max(
                noise,
                0
                if query.previous is None
                else constants.mine * min(float(query.previous["noise"]), distances[0]),
            ),
            constants.rf,
        )
        ** constants.pw
    )
    shares = minimize_on_simplex(quadratic, linear)

    chosen = (-shares).argsort(kind="stable")[:neighbor_count]
    if not constants.fill:
        chosen = chosen[shares[chosen] > 0]
    chosen = chosen[
        (
            (distances - constants.op * pulls)[chosen]
            / (1 + (constants.tol - 1) * (shares[chosen] / shares.max()) ** constants.tp)
        ).argsort()
    ]
    shares = (
        fit_nonincreasing(shares[chosen] ** constants.flat)
        * (1 + distances[chosen] / noise) ** -constants.tilt
    )
    is_used = shares > _MIN_SHARE_RATIO * shares.max()
    neighbors, shares = clients[chosen[is_used]], shares[is_used] / shares[is_used].sum()

    offset = compute_mean_offset(table.rows, neighbors, shares, query.sketch)
    own_noise = float(offset @ offset) / (1 + shares @ shares)
    query.profile["noise"] = max(own_noise, distances[0] / 3)
    own_share = constants.sw * shares.max() * (1 + distances[0] / noise) ** constants.tilt
    neighbor_weight = 1 / (1 + own_share)
    spread = 1.48 * _get_lower_median(np.abs(np.log(evidence.noises / (fleet_noise + 1e-60) + 1e-9)))
    ratio = math.log(own_noise / (fleet_noise + 1e-60) + 1e-9)
    energy = query.profile["update_energy"] = float(query.update @ query.update)
    reference = max(fleet_noise, constants.ug * _get_lower_median(table.rows["update_energy"][clients]))
    previous = 0 if query.previous is None else float(query.previous["deviation"]) - constants.decay
    deviation = query.profile["deviation"] = min(
        ratio, max(previous, math.log(energy / (reference + 1e-60) + 1e-9))
    )
    threshold = constants.mad * min(spread, 2) + constants.thr
    if query.profile["target"] >= 0:
        threshold = max(threshold, math.log(constants.outlier_ratio))
    excess = max(
        deviation - threshold, ratio - math.log(constants.hard) - constants.hd * max(0, ratio - deviation)
    )
    if excess > 0:
        neighbor_weight = min(neighbor_weight, math.exp(-constants.sl * excess))
    return Weights(neighbors, shares, neighbor_weight, offset)


def _shortlist_candidates(
    table: ProfileTable, query: Query, neighbor_count: int, constants: AdaptiveConstants
) -> tuple[Clients, Vector]:
    """Return the nearest candidates and those that the update points to, with their distances."""
    clients, distances, alignments = query.candidates
    near_count = max(math.ceil(constants.near_ratio * neighbor_count), 16)
    aligned_count = (
        max(math.ceil(constants.aligned_ratio * neighbor_count), 4) if constants.aligned_ratio else 0
    )
    if len(clients) <= near_count + aligned_count:
        return clients, distances
    ages = np.minimum((table.latest_ordinal - table.rows["base_ordinal"][clients]) / table.eligible_count, 3)
    order = (distances * (1 + constants.candidate_age * ages)).argsort()
    near, rest = order[:near_count], order[near_count:]
    chosen = np.sort(np.concatenate([near, rest[(-alignments[rest]).argsort()[:aligned_count]]]))
    return clients[chosen], distances[chosen]


def _compute_pulls(
    query: Query,
    clients: Clients,
    evidence: _Evidence,
    offset_energies: Vector,
    nearest_distance: float,
    chance_cosine: float,
    constants: AdaptiveConstants,
) -> Vector:
    """Return the product of each candidate's offset with an extrapolation of the client's update.

    One training pass covers a small part of the way to a new or changed client's true neighbors. The
    step is multiplied by a gain that grows for as long as the updates point to the same client.
    """
    update_energy = float(query.update @ query.update)
    if update_energy == 0:
        return np.zeros(len(clients)), 0
    raw = evidence.offsets @ query.update
    products = raw + update_energy
    energies = np.maximum(offset_energies + 2 * products - update_energy, 0)
    excesses = products - constants.significance * chance_cosine * np.sqrt(energies * update_energy)
    excesses[(excesses < 0) | (energies <= constants.far * update_energy)] = 0
    gain = constants.initial_gain
    if (
        query.previous is not None
        and query.previous["gain"]
        and (clients[excesses > 0, None] == query.previous["links"][: query.previous["link_count"]]).any()
    ):
        gain = min(constants.gain_growth * float(query.previous["gain"]), constants.max_gain)
    if excesses.any():
        query.profile["target"] = clients[(excesses / np.sqrt(energies + 1e-300)).argmax()]
        query.profile["gain"] = gain
    # An upload that is much nearer to another client than to its own starting point has arrived.
    factor = min(1, nearest_distance / update_energy)
    return factor * gain * excesses, factor * constants.extrapolation * raw


def _get_lower_median(values: Vector) -> float:
    return float(np.sort(values)[(len(values) - 1) // 2])


@compile_kernel
def _gather_evidence(
    rows: Profiles,
    clients: Clients,
    distances: Vector,
    client: int,
    sketch: Sketch,
    update: Sketch,
    denoising: float,
    latest_ordinal: int,
    fleet_size: int,
    cap: float,
) -> tuple[Vector, Vector, Vector, Vector, Floats]:
    count = len(clients)
    noises, echoes, ages, cosines = np.zeros(count), np.zeros(count), np.zeros(count), np.zeros(count)
    offsets = np.empty((count, SKETCH_SIZE), np.float32)
    update_energy = compute_dot(update, update)
    for position in range(count):
        row = rows[clients[position]]
        # A client that synced before its true neighbors did has overestimated its noise.
        noises[position] = min(row.noise, distances[position])
        ages[position] = min((latest_ordinal - row.base_ordinal) / fleet_size, cap)
        for link in range(row.link_count):
            if row.links[link] == client:
                echoes[position] = row.link_shares[link] / 255
        other, residual, offset = row.sketch, row.residual, offsets[position]
        factor = np.float32(0)
        if row.residual_energy > 0:
            factor = np.float32(
                denoising * row.residual_scale * math.sqrt(min(1, noises[position] / row.residual_energy))
            )
            norms = math.sqrt(update_energy * row.residual_energy)
            cosines[position] = row.residual_scale * compute_dot(residual, update) / norms if norms else 0
        for index in range(SKETCH_SIZE):
            offset[index] = other[index] - sketch[index] - factor * np.float32(residual[index])
    return noises, echoes, ages, cosines, offsets
