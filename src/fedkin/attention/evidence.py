"""Chooses the candidates that the default rule weighs, and reads what their profiles say about them."""

import math
from typing import NamedTuple

import numpy as np

from fedkin.attention.constants import AdaptiveConstants
from fedkin.attention.kernels import Floats, Vector, compile_kernel, compute_dot
from fedkin.attention.profiles import Clients, Profiles, ProfileTable
from fedkin.attention.query import Query
from fedkin.attention.sketch import SKETCH_SIZE, Sketch

MAX_AGE_PASSES = 3.0
_MIN_NEAR_COUNT = 16


class Evidence(NamedTuple):
    """One element per candidate, in order of increasing distance."""

    clients: Clients
    distances: Vector
    ages: Vector
    """In fleet passes: uploads since, divided by the number of clients."""
    noises: Vector
    echoes: Vector
    """The querying client's share of the candidate's neighbor weight."""
    residual_cosines: Vector
    """Absolute cosines between the update and the candidates' residuals: a sample of chance alignment."""
    offsets: Floats
    """The candidates' denoised sketches less the query's sketch."""
    offset_products: Vector
    """The products of `offsets` with the update."""


def gather_evidence(
    table: ProfileTable, query: Query, neighbor_count: int, constants: AdaptiveConstants
) -> Evidence:
    """Return the evidence on the nearest candidates and on those that the update points to."""
    clients, distances, alignments = query.candidates
    # A copy of another client's upload adds nothing and would multiply that upload's weight. Where most
    # uploads are identical to another, that is the nature of the fleet.
    is_copy = (table.rows["noise"][clients] == 0) & (distances > 0)
    if 0 < np.count_nonzero(is_copy) < len(clients) / 2:
        clients, distances, alignments = clients[~is_copy], distances[~is_copy], alignments[~is_copy]
    ages = (table.latest_ordinal - table.rows["base_ordinal"][clients]) / table.eligible_count
    ages = np.minimum(ages, MAX_AGE_PASSES)

    near_count = max(math.ceil(constants.near_ratio * neighbor_count), _MIN_NEAR_COUNT)
    aligned_count = math.ceil(constants.aligned_ratio * neighbor_count)
    if len(clients) > near_count + aligned_count:
        order = (distances * (1 + constants.shortlist_age_factor * ages)).argsort()
        rest = order[near_count:]
        rest[:] = rest[(-alignments[rest]).argsort()]
        chosen = order[: near_count + aligned_count]
        chosen.sort()
        clients, distances, ages = clients[chosen], distances[chosen], ages[chosen]
    fields = _read_profiles(
        table.rows, clients, distances, query.client, query.sketch, query.update, constants.denoising
    )
    return Evidence(clients, distances, ages, *fields)


@compile_kernel
def _read_profiles(
    rows: Profiles,
    clients: Clients,
    distances: Vector,
    client: int,
    sketch: Sketch,
    update: Sketch,
    denoising: float,
) -> tuple[Vector, Vector, Vector, Floats, Vector]:
    count = len(clients)
    noises, echoes, cosines, products = np.zeros(count), np.zeros(count), np.zeros(count), np.zeros(count)
    offsets = np.empty((count, SKETCH_SIZE), np.float32)
    update_energy = compute_dot(update, update)
    for position in range(count):
        row = rows[clients[position]]
        # A client that synced before any similar client did has overestimated its noise.
        noises[position] = min(row.noise, distances[position])
        for link in range(row.link_count):
            if row.links[link] == client:
                echoes[position] = row.link_shares[link] / 255
        other, residual, offset = row.sketch, row.residual, offsets[position]
        factor = np.float32(0)
        if row.residual_energy > 0:
            # A residual beyond the nearest distance is no noise: the cloud model was a poor blend.
            noise_fraction = math.sqrt(min(1, min(noises[position], distances[0]) / row.residual_energy))
            factor = np.float32(denoising * noise_fraction * row.residual_scale)
            if update_energy > 0:
                norms = math.sqrt(update_energy * row.residual_energy)
                cosines[position] = abs(compute_dot(residual, update)) * row.residual_scale / norms
        for index in range(SKETCH_SIZE):
            offset[index] = other[index] - sketch[index] - factor * np.float32(residual[index])
        products[position] = compute_dot(offset, update)
    return noises, echoes, cosines, offsets, products
