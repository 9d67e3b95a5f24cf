"""A sketch in two bits per element: one mask of the negative elements, then one of the large elements."""

import math
from typing import TypeAlias

import numpy as np
from numpy.typing import NDArray

from fedkin.attention.kernels import compile_kernel, compute_dot, count_nonzero
from fedkin.attention.sketch import SKETCH_SIZE, Sketch
from fedkin.compiled.vectors import count_bits

Direction: TypeAlias = NDArray[np.uint32]

WORD_COUNT = SKETCH_SIZE // 32
"""The words of each mask."""
_MIN_MAGNITUDE_RATIO = 0.75
"""Elements below this fraction of the mean magnitude count as 0, which best preserves Gaussian cosines."""


@compile_kernel
def encode_direction(vector: Sketch, direction: Direction) -> float:
    """Fill `direction`, and return the mean magnitude of the large elements of `vector`."""
    total = 0.0
    for value in vector:
        total += abs(value)
    threshold = _MIN_MAGNITUDE_RATIO * total / max(count_nonzero(vector), 1)
    large_total, large_count = 0.0, 0
    for word in range(WORD_COUNT):
        negative = large = 0
        for bit in range(32):
            value = vector[32 * word + bit]
            is_large = abs(value) > threshold
            negative |= (value < 0) << bit
            large |= is_large << bit
            large_total, large_count = large_total + is_large * abs(value), large_count + is_large
        direction[word], direction[WORD_COUNT + word] = negative, large
    return large_total / max(large_count, 1)


@compile_kernel
def decode_direction(direction: Direction, scale: float, output: Sketch) -> None:
    """Set each element of `output` to -`scale`, 0 or `scale`."""
    magnitude = np.float32(scale)
    for word in range(WORD_COUNT):
        negative, large = direction[word], direction[WORD_COUNT + word]
        for bit in range(32):
            value = -magnitude if negative >> bit & 1 else magnitude
            output[32 * word + bit] = value if large >> bit & 1 else np.float32(0)


@compile_kernel
def count_large_elements(direction: Direction) -> int:
    """Return 0 if the direction is unknown."""
    count = 0
    for word in range(WORD_COUNT):
        count += count_bits(direction[WORD_COUNT + word])
    return count


@compile_kernel
def compute_direction_cosine(direction: Direction, vector: Sketch) -> float:
    """Return 0 if either is all zeros. A Gaussian vector has about 0.9 with its own direction."""
    decoded = np.empty(SKETCH_SIZE, np.float32)
    decode_direction(direction, 1.0, decoded)
    energy = compute_dot(decoded, decoded) * compute_dot(vector, vector)
    return compute_dot(decoded, vector) / math.sqrt(energy) if energy > 0 else 0.0
