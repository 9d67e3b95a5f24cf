"""Compiled numerical routines that know nothing of clients.

The kernels of this package use plain loops, which Numba compiles several times faster than array
expressions.
"""

from typing import Any, TypeAlias

import numba
import numpy as np
from numpy.typing import NDArray

from fedkin.compiled.kernel_cache import IS_CACHE_WRITABLE
from fedkin.compiled.vectors import CACHE_LINE_SIZE, LANE_COUNT, add_product, load_vector, store_vector

Float64Array: TypeAlias = NDArray[np.float64]
Float32Array: TypeAlias = NDArray[np.float32]
Indexes: TypeAlias = NDArray[np.int64]

# Reassociation lets sums be vectorized. Infinity keeps its meaning, unlike with fastmath=True.
_FASTMATH = {"reassoc", "contract"}
compile_kernel = numba.njit(cache=IS_CACHE_WRITABLE, nogil=True, fastmath=_FASTMATH, error_model="numpy")
compile_short_kernel = numba.njit(cache=IS_CACHE_WRITABLE, fastmath=_FASTMATH, error_model="numpy")
"""For calls of microseconds. A thread that releases the GIL may wait milliseconds to get it back."""

_MAX_PIVOTS_PER_VARIABLE = 4


@compile_kernel
def compute_dot(first: NDArray[Any], second: Float32Array) -> float:
    total = np.float32(0)
    for index in range(len(second)):
        total += np.float32(first[index]) * second[index]
    return np.float64(total)  # In Numba, float() would keep float32, in which products overflow.


@compile_kernel
def count_nonzero(vector: Float32Array) -> int:
    count = 0
    for value in vector:
        count += value != 0
    return count


@compile_kernel
def estimate_element_count(vector: Float32Array) -> float:
    """Return the length of a Gaussian vector whose energy is as concentrated, at most the nonzero count."""
    square_sum = fourth_power_sum = 0.0
    for value in vector:
        square = np.float64(value) ** 2
        square_sum, fourth_power_sum = square_sum + square, fourth_power_sum + square * square
    return min(3 * square_sum**2 / fourth_power_sum, count_nonzero(vector))


@compile_kernel
def quantize_vector(vector: Float32Array, output: NDArray[np.int8]) -> float:
    """Fill `output` and return the scale for which output * scale approximates `vector`."""
    # Magnitudes have the order of their bits. LLVM vectorizes a maximum of integers, but not of floats.
    largest = np.zeros(1, np.int32)
    bits, largest_bits = vector.view(np.int32), np.int32(0)
    for index in range(len(bits)):
        largest_bits = max(largest_bits, np.int32(bits[index] & 0x7FFFFFFF))
    largest[0] = largest_bits
    scale: float = largest.view(np.float32)[0] / 127.0
    factor = 1 / scale if scale > 0 else 0.0
    for index in range(len(vector)):
        output[index] = np.int32(np.rint(vector[index] * factor))
    return scale


@compile_kernel
def compute_gram_matrix(rows: Float32Array) -> Float64Array:
    """Return rows @ rows.T. BLAS would wake its thread pool for a product of this size."""
    count, size = rows.shape
    gram = np.empty((count, count))
    for top in range(0, count, 3):
        for left in range(0, top + 1, 3):
            first = top, min(top + 1, count - 1), min(top + 2, count - 1)
            second = left, min(left + 1, count - 1), min(left + 2, count - 1)
            x, y, z = rows[first[0]], rows[first[1]], rows[first[2]]
            a, b, c = rows[second[0]], rows[second[1]], rows[second[2]]
            xa = xb = xc = ya = yb = yc = za = zb = zc = np.float32(0)
            for k in range(size):
                xa, xb, xc = xa + x[k] * a[k], xb + x[k] * b[k], xc + x[k] * c[k]
                ya, yb, yc = ya + y[k] * a[k], yb + y[k] * b[k], yc + y[k] * c[k]
                za, zb, zc = za + z[k] * a[k], zb + z[k] * b[k], zc + z[k] * c[k]
            for index, product in enumerate((xa, xb, xc, ya, yb, yc, za, zb, zc)):
                row, column = first[index // 3], second[index % 3]
                gram[row, column] = gram[column, row] = product
    return gram


@compile_kernel
def minimize_nonnegative(quadratic: Float64Array, linear: Float64Array, max_count: int) -> Float64Array:
    """Return the x >= 0 that minimizes x @ quadratic @ x + linear @ x, for a positive definite `quadratic`.

    This is forward selection. Each step removes the most negative variable if there is one, and otherwise
    adds the variable that lowers the minimum most, until none does or `max_count` are positive. A step
    is one pivot of the sweep operator, after which the tableau's last row holds the selected variables.
    """
    count = len(linear)
    width = (count // LANE_COUNT + 1) * LANE_COUNT
    # A vector that crosses a cache line takes two stores.
    memory, pivot_row = np.zeros((count + 2) * width), np.zeros(width)
    skipped_count = -np.intp(memory.ctypes.data) % CACHE_LINE_SIZE // memory.itemsize
    tableau = memory[skipped_count : skipped_count + (count + 1) * width].reshape(count + 1, width)
    for row in range(count):
        for column in range(count):
            tableau[row, column] = quadratic[row, column]
        tableau[row, count] = tableau[count, row] = -linear[row] / 2
    solution, is_selected, selected_count = tableau[count], np.zeros(count, np.bool_), 0
    scores, diagonal = np.empty(count), np.empty(count)
    for _ in range(_MAX_PIVOTS_PER_VARIABLE * count):
        # These loops have no branch to mispredict. Positive floats have the order of their bits.
        for index in range(count):
            diagonal[index] = tableau[index, index]
        has_negative = False
        for index in range(count):
            has_negative |= is_selected[index] & (solution[index] < 0)
        if not has_negative and selected_count >= max_count:
            break
        for index in range(count):
            value = solution[index]
            score = -value if has_negative else value * abs(value) / diagonal[index]
            scores[index] = score if (is_selected[index] == has_negative) & (score > 0) else 0.0
        bits, largest_bits, pivot = scores.view(np.int64), 0, count
        for index in range(count):
            largest_bits = max(largest_bits, bits[index])
        if largest_bits == 0:
            break
        for index in range(count):
            pivot = min(pivot, index if bits[index] == largest_bits else count)
        inverse, sign = 1 / tableau[pivot, pivot], -1 if is_selected[pivot] else 1
        for column in range(count + 1):
            pivot_row[column] = tableau[pivot, column]
        for start in range(0, tableau.strides[0], LANE_COUNT * tableau.itemsize):
            source = load_vector(np.intp(pivot_row.ctypes.data) + start, np.float64)
            for row in range(count + 1):
                address = np.intp(tableau.ctypes.data) + row * tableau.strides[0] + start
                target = load_vector(address, np.float64)
                store_vector(address, add_product(target, source, -pivot_row[row] * inverse))
        for index in range(count + 1):
            tableau[index, pivot] = tableau[pivot, index] = sign * pivot_row[index] * inverse
        tableau[pivot, pivot] = -inverse
        is_selected[pivot] = sign > 0
        selected_count += sign
    x = np.zeros(count)
    for index in range(count):
        if is_selected[index] and solution[index] > 0:
            x[index] = solution[index]
    return x


@compile_kernel
def find_ranked_value(values: Float64Array, rank: int) -> float:
    """Return sorted(values)[rank], by a quickselect whose loops have no branch to mispredict."""
    remaining, count, pivot = values.copy(), len(values), np.inf
    while count > 0:
        pivot, lower_count, equal_count = remaining[count // 2], 0, 0
        for index in range(count):
            lower_count += remaining[index] < pivot
            equal_count += remaining[index] == pivot
        if lower_count <= rank < lower_count + equal_count:
            break
        is_lower, kept_count = rank < lower_count, 0
        for index in range(count):
            value = remaining[kept_count] = remaining[index]
            kept_count += value < pivot if is_lower else value > pivot
        count, rank = kept_count, rank if is_lower else rank - lower_count - equal_count
    return pivot


@compile_kernel
def find_smallest(values: Float64Array, count: int) -> Indexes:
    """Return the indexes of the `count` smallest values in ascending order; ties keep their order."""
    indexes = np.zeros(min(count, len(values)), np.int64)
    threshold = find_ranked_value(values, len(indexes) - 1)
    small_indexes, small_values, small_count = np.empty(len(values), np.int64), np.empty(len(values)), 0
    for index in range(len(values)):
        small_indexes[small_count], small_values[small_count] = index, values[index]
        small_count += values[index] <= threshold
    for index in range(small_count):
        value, rank = small_values[index], 0
        for other in range(small_count):
            rank += (small_values[other] < value) | ((small_values[other] == value) & (other < index))
        if rank < len(indexes):
            indexes[rank] = small_indexes[index]
    return indexes


@compile_kernel
def find_positive_median(values: Float64Array) -> float:
    """Return the lower median of the positive ones among the nonnegative `values`, or 0 if there is none."""
    zero_count = 0
    for value in values:
        zero_count += value == 0
    return find_ranked_value(values, (len(values) + zero_count - 1) // 2)
