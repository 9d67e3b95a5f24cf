"""Compiled numerical routines that know nothing of clients.

The kernels of this package use plain loops, which Numba compiles several times faster than array
expressions. Its cache does not notice a change in a kernel that another file calls: after editing one,
delete this package's `__pycache__`.
"""

from typing import Any, TypeAlias

import numba
import numpy as np
from numpy.typing import NDArray

Vector: TypeAlias = NDArray[np.float64]
Floats: TypeAlias = NDArray[np.float32]
Positions: TypeAlias = NDArray[np.int64]

# Reassociation lets sums be vectorized. Infinity keeps its meaning, unlike with fastmath=True.
compile_kernel = numba.njit(cache=True, fastmath={"reassoc", "contract"}, error_model="numpy")

_MAX_SOLVER_STEPS_PER_VARIABLE = 8
_SOLVER_TOLERANCE = 1e-5


@compile_kernel
def compute_dot(first: NDArray[Any], second: Floats) -> float:
    total = np.float32(0)
    for index in range(len(second)):
        total += np.float32(first[index]) * second[index]
    return float(total)


@compile_kernel
def quantize_vector(vector: Floats, output: NDArray[np.int8]) -> float:
    """Fill `output` and return the scale for which output * scale approximates `vector`."""
    scale = 0.0
    for value in vector:
        scale = max(scale, abs(value) / 127.0)
    for index in range(len(vector)):
        output[index] = np.rint(vector[index] / scale) if scale > 0 else 0
    return scale


@compile_kernel
def compute_gram_matrix(rows: Floats) -> Vector:
    """Return rows @ rows.T. BLAS would wake its thread pool for a product of this size."""
    count, size = rows.shape
    gram = np.empty((count, count))
    for top in range(0, count, 2):
        bottom = min(top + 1, count - 1)
        for left in range(0, bottom + 1, 4):
            columns = left, min(left + 1, count - 1), min(left + 2, count - 1), min(left + 3, count - 1)
            x, y = rows[top], rows[bottom]
            a, b, c, d = rows[columns[0]], rows[columns[1]], rows[columns[2]], rows[columns[3]]
            xa = xb = xc = xd = ya = yb = yc = yd = np.float32(0)
            for k in range(size):
                xa, xb, xc, xd = xa + x[k] * a[k], xb + x[k] * b[k], xc + x[k] * c[k], xd + x[k] * d[k]
                ya, yb, yc, yd = ya + y[k] * a[k], yb + y[k] * b[k], yc + y[k] * c[k], yd + y[k] * d[k]
            for offset in range(4):
                gram[top, columns[offset]] = gram[columns[offset], top] = (xa, xb, xc, xd)[offset]
                gram[bottom, columns[offset]] = gram[columns[offset], bottom] = (ya, yb, yc, yd)[offset]
    return gram


@compile_kernel
def minimize_on_simplex(quadratic: Vector, linear: Vector) -> Vector:
    """Return the x >= 0 with sum 1 that minimizes x @ quadratic @ x + linear @ x.

    `quadratic` must be positive definite. Each step moves weight, by exact line search, between two
    variables (sequential minimal optimization). The step count is bounded.
    """
    count = len(linear)
    start = 0
    for index in range(count):
        if quadratic[index, index] + linear[index] < quadratic[start, start] + linear[start]:
            start = index
    x = np.zeros(count)
    x[start] = 1
    gradient = np.empty(count)
    for index in range(count):
        gradient[index] = 2 * quadratic[start, index] + linear[index]
    for _ in range(_MAX_SOLVER_STEPS_PER_VARIABLE * count):
        level = 0.0
        for index in range(count):
            level += x[index] * gradient[index]
        target, best_gain = 0, 0.0
        for index in range(count):
            # Dividing by the diagonal keeps distant variables, whose steps are tiny, from taking every step.
            gain = max(level - gradient[index], 0) ** 2 / quadratic[index, index]
            if gain > best_gain:
                target, best_gain = index, gain
        source, step, best_gain = -1, 0.0, _SOLVER_TOLERANCE
        for index in range(count):
            slope = gradient[index] - gradient[target]
            if x[index] > 0 and slope > 0:
                curvature = quadratic[index, index] + quadratic[target, target] - 2 * quadratic[target, index]
                length = min(x[index], slope / (2 * max(curvature, 1e-9)))
                gain = length * (slope - length * curvature)
                if gain > best_gain:
                    source, step, best_gain = index, length, gain
        if source < 0:
            break
        x[source] -= step
        x[target] += step
        for index in range(count):
            gradient[index] += 2 * step * (quadratic[target, index] - quadratic[source, index])
    return x


@compile_kernel
def fit_nonincreasing(values: Vector) -> Vector:
    """Return the non-increasing sequence nearest to `values`, by pooling adjacent violators."""
    fitted = np.empty(len(values))
    starts = np.empty(len(values), np.int64)
    for stop in range(len(values)):
        start, mean = stop, values[stop]
        while start > 0 and fitted[start - 1] < mean:
            pooled_start = starts[start - 1]
            total = fitted[start - 1] * (start - pooled_start) + mean * (stop + 1 - start)
            start, mean = pooled_start, total / (stop + 1 - pooled_start)
        starts[stop], fitted[stop] = start, mean
    for index in range(len(values) - 2, -1, -1):
        if starts[index + 1] <= index:
            starts[index], fitted[index] = starts[index + 1], fitted[index + 1]
    return fitted


@compile_kernel
def find_smallest(values: Vector, count: int) -> Positions:
    """Return the positions of the `count` smallest values in ascending order; ties keep their order.

    For a few hundred values, insertion runs as fast as `np.argsort` and compiles in a tenth of the time.
    """
    count = min(count, len(values))
    positions = np.empty(count, np.int64)
    for position in range(len(values)):
        rank = min(position, count)
        while rank > 0 and values[positions[rank - 1]] > values[position]:
            if rank < count:
                positions[rank] = positions[rank - 1]
            rank -= 1
        if rank < count:
            positions[rank] = position
    return positions


@compile_kernel
def find_lower_median(values: Vector) -> float:
    return float(values[find_smallest(values, (len(values) + 1) // 2)[-1]])
