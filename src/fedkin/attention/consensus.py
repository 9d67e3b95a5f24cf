"""Whether many clients agree on a direction, although each shares too little with its neighbors to show it.

Alike clients with few or noisy rows have a low kinship, and gain the most from an average. First uploads
contain no blend, so their mean cosine is 0 for unrelated clients, with an error that falls with the number
of pairs. journal/bugs/alike-clients-with-little-data-isolated.md has the measurements.
"""

import math

import numpy as np

from fedkin.attention.constants import AdaptiveConstants
from fedkin.attention.directions import WORD_COUNT, decode_direction
from fedkin.attention.kernels import compile_kernel, compute_dot, count_nonzero
from fedkin.attention.profiles import ClientIndexes, Profiles
from fedkin.attention.query import Query
from fedkin.attention.sketch import SKETCH_SIZE, Sketch
from fedkin.compiled.vectors import count_bits

_COSINE_ATTENUATION = 0.8
"""The factor by which that quantization lowers a small cosine."""
_MAX_CHANCE_SQUARE = 1.1
"""A squared product over its overlap has the mean 1 by chance, and this with slightly correlated features."""


@compile_kernel
def measure_retention(rows: Profiles, clients: ClientIndexes, constants: AdaptiveConstants) -> float:
    """Return the squared length of the clients' mean along the initial parameters, or 0 if it is cancelled.

    Training cancels random initial parameters and retains pretrained ones. Those can hold all that alike
    clients share, and then their changes are only noise.
    """
    retained = initial = count = 0.0
    for client_index in clients:
        row = rows[client_index]
        if row["training"]["change_energy"] > 0:
            retained += row["training"]["retained_length"]
            initial += math.sqrt(row["traits"]["initial_energy"])
            count += 1
    if -initial <= retained <= constants.max_cancelled_share * initial:
        return 0.0
    # Networks amplify their initial parameters, whether or not their clients are alike.
    return (min(retained, initial) / count) ** 2


@compile_kernel
def remove_other_group(
    rows: Profiles, clients: ClientIndexes, query: Query, constants: AdaptiveConstants
) -> ClientIndexes:
    """Return `clients`, or only the isolated ones if the rest agree on something that the querying one lacks.

    One noisy upload shows little, so all isolated ones are judged together. They contain no recent blend.
    """
    directions, total = np.empty((len(clients), SKETCH_SIZE), np.float32), np.zeros(SKETCH_SIZE, np.float32)
    isolated, isolated_count, member_count = np.empty_like(clients), 0, 0
    for client_index in clients:
        trajectory = rows[client_index]["trajectory"]
        if trajectory["isolation_count"]:
            isolated[isolated_count], isolated_count = client_index, isolated_count + 1
        else:
            decode_direction(trajectory["direction"], 1.0, directions[member_count])
            total += directions[member_count]
            member_count += 1
    own_score = _measure_agreement(query.sketch, total)
    if member_count < 2 or own_score >= constants.rejoining_consensus:
        return clients
    member_score, score_sum, score_count = 0.0, own_score, 1
    for direction in directions[:member_count]:
        member_score += _measure_agreement(direction, total - direction) / member_count
    for client_index in isolated[:isolated_count]:
        if client_index != query.client_index:
            # One that has found its peers decides nothing for the rest.
            score_sum += min(_measure_agreement(rows[client_index]["sketch"], total), constants.min_consensus)
            score_count += 1
    score, chance = score_sum / score_count, constants.rejoining_consensus / math.sqrt(score_count)
    return (
        isolated[:isolated_count] if score < min(chance, member_score / 2, member_score - chance) else clients
    )


@compile_kernel
def _measure_agreement(direction: Sketch, total: Sketch) -> float:
    """Return their product, in standard deviations of that with random signs in `direction`."""
    products = direction * total
    return float(products.sum() / math.sqrt(max(compute_dot(products, products), 1.0)))


@compile_kernel
def measure_consensus(rows: Profiles, clients: ClientIndexes) -> float:
    """Return the sum of the products of all pairs of directions, in standard deviations of chance.

    The deviation is that of independent elements, or that of the products if correlations make it larger.
    A part against the initial parameters is subtracted, since unrelated clients also cancel random ones.
    Two other sums are returned if they are more significant: that of the squared products, in which opposed
    groups do not cancel, and that of the cosines with the initial parameters, which may be partly trained.
    """
    masks, projections = np.empty((len(clients), 2 * WORD_COUNT), np.uint32), np.empty(len(clients))
    total = square_sum = independent_variance = excess_sum = excess_square_sum = 0.0
    cosine_sum = cosine_variance = 0.0
    for client_index in clients:
        cosine_sum += rows[client_index]["trajectory"]["direction_cosine"]
        cosine_variance += 1 / max(count_nonzero(rows[client_index]["sketch"]), 1)
    for first, client_index in enumerate(clients):
        trajectory, energy = rows[client_index]["trajectory"], 0
        for word in range(2 * WORD_COUNT):
            masks[first, word] = trajectory["direction"][word]
        for word in range(WORD_COUNT):
            energy += count_bits(masks[first, WORD_COUNT + word])
        cosine = trajectory["direction_cosine"] if cosine_sum < 0 else 0.0
        projections[first] = cosine * math.sqrt(_COSINE_ATTENUATION * energy)
        for second in range(first):
            overlap_count = opposite_count = 0
            for word in range(WORD_COUNT):
                nonzero = masks[first, WORD_COUNT + word] & masks[second, WORD_COUNT + word]
                opposite = (masks[first, word] ^ masks[second, word]) & nonzero
                overlap_count += count_bits(nonzero)
                opposite_count += count_bits(opposite)
            independent_variance += overlap_count
            product = overlap_count - 2 * opposite_count - projections[first] * projections[second]
            total, square_sum = total + product, square_sum + product * product
            if overlap_count:
                excess = product * product / overlap_count - _MAX_CHANCE_SQUARE
                excess_sum, excess_square_sum = excess_sum + excess, excess_square_sum + excess * excess
    pair_count = len(clients) * (len(clients) - 1) // 2
    variance = (pair_count * square_sum - total * total) / max(pair_count - 1, 1)
    # The square of a standard normal value has the variance 2.
    group_consensus = excess_sum / math.sqrt(max(excess_square_sum, 2.0 * pair_count, 1.0))
    initial_consensus = cosine_sum / math.sqrt(max(cosine_variance, 1 / SKETCH_SIZE))
    pair_consensus = total / math.sqrt(max(variance, independent_variance, 1.0))
    return max(pair_consensus, group_consensus, initial_consensus)
