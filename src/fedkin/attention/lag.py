"""Lets a client that is behind the fleet blend with the distant candidates that its update points to.

A candidate's *offset* is its model less the client's upload. Its *alignment* is the product of that offset
with the target's. A positive alignment replaces the objective's distance term.
"""

import math

import numpy as np

from fedkin.attention.constants import AdaptiveConstants
from fedkin.attention.kernels import Float32Array, Float64Array, compile_kernel, compute_dot
from fedkin.attention.sketch import Sketch

_MAX_DISTANCE_RATIO = 4.0
"""A newcomer follows no candidate whose squared distance differs from the median by this factor."""
_MAX_PROJECTION = 4.0
"""Nor one beyond this many updates along its update, which may be an outlier. Later updates show that."""


@compile_kernel
def compute_lag_alignments(
    offsets: Float32Array, update: Sketch, extrapolation: float, min_cosine: float
) -> Float64Array:
    """Return the alignments with a target at `extrapolation` updates, or 0 below `min_cosine`."""
    alignments, update_energy = np.zeros(len(offsets)), compute_dot(update, update)
    if extrapolation > 0:
        for index in range(len(offsets)):
            product = compute_dot(offsets[index], update)
            if product > min_cosine * math.sqrt(update_energy * compute_dot(offsets[index], offsets[index])):
                alignments[index] = (extrapolation - 1) * product
    return alignments


@compile_kernel
def raise_newcomer_alignments(
    offsets: Float32Array,
    update: Sketch,
    median_distance: float,
    chance_cosine: float,
    constants: AdaptiveConstants,
    alignments: Float64Array,
) -> None:
    """Extend the target of a late first upload to the candidate that `update` points to most clearly.

    A client with few rows fits them in a few passes. Its later updates are nearly 0, and point to nobody.
    """
    update_energy = compute_dot(update, update)
    if not 0 < constants.newcomer_lag_ratio * update_energy < median_distance:
        return
    products, best_cosine, multiple = np.zeros(len(offsets)), 0.0, 0.0
    for index in range(len(offsets)):
        # The product and the cosine are those of the update with the model less the initial parameters.
        product = compute_dot(offsets[index], update) + update_energy
        distance = compute_dot(offsets[index], offsets[index])
        cosine = product / math.sqrt(
            update_energy * max(distance + 2 * product - update_energy, update_energy)
        )
        is_typical = 1 / _MAX_DISTANCE_RATIO < distance / median_distance < _MAX_DISTANCE_RATIO
        if (
            is_typical
            and product < _MAX_PROJECTION * update_energy
            and cosine > constants.newcomer_significance * chance_cosine
        ):
            products[index] = product
            if cosine > best_cosine:
                best_cosine, multiple = cosine, distance / product
    for index in range(len(offsets)):
        alignments[index] = max(alignments[index], multiple * products[index])
