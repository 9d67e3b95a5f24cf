"""Chooses the candidates that the default rule weighs, and reads what their profiles say about them."""

import math
from typing import NamedTuple

import numpy as np

from experiments.weighting.previous_rule.constants import AdaptiveConstants
from experiments.weighting.previous_rule.kernels import (
    Floats,
    Positions,
    Vector,
    compile_kernel,
    compute_dot,
    find_lower_median,
    find_smallest,
)
from experiments.weighting.previous_rule.profiles import Clients, Profiles
from experiments.weighting.previous_rule.query import Query
from fedkin.attention.sketch import SKETCH_SIZE

MAX_AGE_PASSES = 3.0
_MIN_NEAR_COUNT = 16
_NOISE_SAMPLE_COUNT = 32


class Evidence(NamedTuple):
    """One element per candidate, in order of increasing distance."""

    clients: Clients
    distances: Vector
    ages: Vector
    """In fleet passes: uploads since, divided by the number of clients."""
    noises: Vector
    reciprocal_shares: Vector
    """The querying client's share of the candidate's neighbor weight."""
    residual_cosines: Vector
    """Absolute cosines between the update and the candidates' residuals: a sample of chance alignment."""
    offsets: Floats
    """The candidates' denoised sketches less the query's sketch."""
    offset_products: Vector
    """The products of `offsets` with the update."""
    sampled_noise: float
    """The median noise of a sample of all compared clients, also those that are not shortlisted."""


@compile_kernel
def gather_evidence(
    rows: Profiles, query: Query, neighbor_count: int, constants: AdaptiveConstants
) -> Evidence:
    """Return the evidence on the nearest candidates and on those that the update points to."""
    positions = _choose_shortlist(rows, query, neighbor_count, constants)
    count = len(positions)
    clients, offsets = np.empty(count, np.int64), np.empty((count, SKETCH_SIZE), np.float32)
    distances, ages, noises = np.empty(count), np.empty(count), np.empty(count)
    reciprocal_shares, cosines, products = np.zeros(count), np.zeros(count), np.empty(count)
    sketch, update = query.sketch, query.update
    update_energy = compute_dot(update, update)
    for index in range(count):
        clients[index] = query.candidates.clients[positions[index]]
        distances[index] = query.candidates.distances[positions[index]]
        row = rows[clients[index]]
        ages[index] = min((query.latest_ordinal - row.base_ordinal) / query.fleet_size, MAX_AGE_PASSES)
        # A client that synced before any similar client did has overestimated its noise.
        noises[index] = min(row.noise, distances[index])
        for link in range(row.link_count):
            if row.links[link] == query.client:
                reciprocal_shares[index] = row.link_shares[link] / 255
        other, residual, offset = row.sketch, row.residual, offsets[index]
        factor = np.float32(0)
        if row.residual_energy > 0:
            # A residual beyond the nearest distance is no noise: the cloud model was a poor blend.
            noise_fraction = math.sqrt(min(1, min(noises[index], distances[0]) / row.residual_energy))
            factor = np.float32(constants.denoising * noise_fraction * row.residual_scale)
            if update_energy > 0:
                norms = math.sqrt(update_energy * row.residual_energy)
                cosines[index] = abs(compute_dot(residual, update) * row.residual_scale) / norms
        for column in range(SKETCH_SIZE):
            offset[column] = other[column] - sketch[column] - factor * np.float32(residual[column])
        products[index] = compute_dot(offset, update)
    compared = query.candidates.clients
    sample = np.empty(min(len(compared), _NOISE_SAMPLE_COUNT))
    for index in range(len(sample)):
        sample[index] = rows[compared[index * len(compared) // len(sample)]].noise
    noise = find_lower_median(sample)
    return Evidence(clients, distances, ages, noises, reciprocal_shares, cosines, offsets, products, noise)


@compile_kernel
def _choose_shortlist(
    rows: Profiles, query: Query, neighbor_count: int, constants: AdaptiveConstants
) -> Positions:
    """Return positions in `query.candidates`, in order of increasing distance."""
    clients, distances, alignments = query.candidates
    count = len(clients)
    aged_distances, misalignments, chosen_distances = np.empty(count), np.empty(count), np.empty(count)
    copy_count = 0
    for position in range(count):
        row = rows[clients[position]]
        age = min((query.latest_ordinal - row.base_ordinal) / query.fleet_size, MAX_AGE_PASSES)
        aged_distances[position] = distances[position] * (1 + constants.shortlist_age_factor * age)
        misalignments[position] = -alignments[position]
        chosen_distances[position] = math.inf
        copy_count += row.noise == 0 and distances[position] > 0
    # A copy of another client's upload adds nothing and would multiply that upload's weight. Where most
    # uploads are identical to another, that is the nature of the fleet.
    if 0 < copy_count < count / 2:
        for position in range(count):
            if rows[clients[position]].noise == 0 and distances[position] > 0:
                aged_distances[position] = misalignments[position] = math.inf
        count -= copy_count

    near_count = min(max(math.ceil(constants.near_ratio * neighbor_count), _MIN_NEAR_COUNT), count)
    aligned_count = min(math.ceil(constants.aligned_ratio * neighbor_count), count - near_count)
    for position in find_smallest(aged_distances, near_count):
        chosen_distances[position], misalignments[position] = distances[position], math.inf
    for position in find_smallest(misalignments, aligned_count):
        chosen_distances[position] = distances[position]
    return find_smallest(chosen_distances, near_count + aligned_count)
