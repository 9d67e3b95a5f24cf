"""Gives more weight to the neighbors with more data, as FedAvg does by row count.

The objective cannot: if most clients have few rows, their noise is the noise level, and a precise upload is
just as distant as any other. journal/client-sizes.md compares the sources of a client's size.
"""

import math

import numpy as np
from numpy.typing import NDArray

from fedkin.attention.constants import AdaptiveConstants
from fedkin.attention.directions import WORD_COUNT, count_large_elements
from fedkin.attention.kernels import Float64Array, compile_kernel, compute_dot, find_smallest
from fedkin.attention.profiles import ClientIndexes, Profile, Profiles
from fedkin.compiled.vectors import count_bits

_MIN_INPUT_COUNT = 4
"""Among fewer inputs, the median agreement is not that of a typical one."""


@compile_kernel
def weight_by_size(
    rows: Profiles,
    clients: ClientIndexes,
    weights: Float64Array,
    own_index: int,
    stated_sizes: Float64Array,
    constants: AdaptiveConstants,
    profile: Profile,
) -> None:
    """Multiply `weights`, those of `clients`, by their sizes relative to the own one, and normalize them.

    `stated_sizes` is by client index. If it is empty, the sizes are estimated.
    """
    if len(stated_sizes):
        factors = np.empty(len(clients))
        for index, client_index in enumerate(clients):
            factors[index] = (stated_sizes[client_index] / stated_sizes[own_index]) ** constants.size_exponent
    else:
        factors = _estimate_size_factors(rows, clients, weights, constants, profile)
    if factors.max() > 1:
        _reduce_unlike_factors(rows, clients, weights, constants, profile, factors)
    total = largest = weighted_total = 0.0
    for index in range(len(clients)):
        total, largest = total + weights[index], max(largest, weights[index])
        weighted_total += factors[index] * weights[index]
    self_weight = max(1 - total, largest)
    for index in range(len(clients)):
        weights[index] *= factors[index] * ((self_weight + total) / (self_weight + weighted_total))


@compile_kernel
def _reduce_unlike_factors(
    rows: Profiles,
    clients: ClientIndexes,
    weights: Float64Array,
    constants: AdaptiveConstants,
    profile: Profile,
    factors: Float64Array,
) -> None:
    """Lower the `factors` above 1 of inputs that resemble the client far less than its other inputs do.

    More data removes noise, so it raises the cosine of an alike upload. It does not remove a difference.
    """
    lengths, mean_length = np.zeros(len(clients)), 0.0
    for index in np.flatnonzero(weights):
        sketch = rows[clients[index]]["sketch"]
        norm = math.sqrt(compute_dot(sketch, sketch) + 1e-60)
        # The own upload's length along this one is proportional to their cosine.
        lengths[index] = compute_dot(profile["sketch"], sketch) / norm
        mean_length += weights[index] * lengths[index]
    if mean_length > 0:
        low, high = constants.min_size_cosine_ratio, constants.full_size_cosine_ratio
        ratios = lengths * (weights.sum() / mean_length)
        for index in np.flatnonzero(factors > 1):
            factors[index] **= min(max((ratios[index] - low) / (high - low), 0.0), 1.0)


@compile_kernel
def _estimate_size_factors(
    rows: Profiles,
    clients: ClientIndexes,
    weights: Float64Array,
    constants: AdaptiveConstants,
    profile: Profile,
) -> Float64Array:
    """Return one factor for each of `clients`, from the agreement between the inputs' first uploads.

    Those contain no blend. The cosine between two alike ones is the product of their cosines with the true
    direction, so an upload with little noise agrees better with all others than they do with each other.
    An input without a direction has the median size.
    """
    factors, chosen, chosen_count = np.ones(len(clients)), np.empty(len(clients), np.int64), 0
    for index, client_index in enumerate(clients):
        if weights[index] > 0 and count_large_elements(rows[client_index]["trajectory"]["direction"]):
            chosen[chosen_count], chosen_count = index, chosen_count + 1
    has_own_direction = count_large_elements(profile["trajectory"]["direction"]) > 0
    count = chosen_count + has_own_direction
    if count < _MIN_INPUT_COUNT:
        return factors
    masks = np.empty((count, 2 * WORD_COUNT), np.uint32)
    for rank in range(count):
        trajectory = (
            rows[clients[chosen[rank]]]["trajectory"] if rank < chosen_count else profile["trajectory"]
        )
        for word in range(2 * WORD_COUNT):
            masks[rank, word] = trajectory["direction"][word]
    scores = _compute_agreement_scores(masks.view(np.uint64))
    median_score = max(scores[find_smallest(scores, (count + 1) // 2)[-1]], constants.min_median_agreement)
    for rank in range(count):
        scores[rank] = (
            max((scores[rank] - constants.agreement_margin) / median_score, 1.0)
            ** constants.agreement_exponent
        )
    for rank in range(chosen_count):
        factors[chosen[rank]] = scores[rank]
    return factors / scores[-1] if has_own_direction else factors


@compile_kernel
def _compute_agreement_scores(masks: NDArray[np.uint64]) -> Float64Array:
    """Return the sum of each direction's products with the others, in standard deviations of chance."""
    count, word_count = len(masks), WORD_COUNT // 2
    sums, variances = np.zeros(count), np.ones(count)
    for first in range(count):
        for second in range(first):
            overlap_count = opposite_count = 0
            for word in range(word_count):
                nonzero = masks[first, word_count + word] & masks[second, word_count + word]
                overlap_count += count_bits(nonzero)
                opposite_count += count_bits((masks[first, word] ^ masks[second, word]) & nonzero)
            for index in (first, second):
                sums[index] += overlap_count - 2 * opposite_count
                variances[index] += overlap_count
    for index in range(count):
        sums[index] /= math.sqrt(variances[index])
    return sums
