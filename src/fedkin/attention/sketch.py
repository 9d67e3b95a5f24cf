"""A seeded linear map from a payload to `SKETCH_SIZE` numbers that preserves distances.

The map is a count sketch whose memory accesses are sequential. The compared parameters are cut into
blocks of `SKETCH_SIZE`; each parameter gets a random sign, each block a random rotation, and the blocks
are summed. A model with at most `SKETCH_SIZE` parameters is represented exactly.
"""

import re
from typing import Any, TypeAlias

import blake3
import numba
import numpy as np
from numpy.typing import NDArray

from fedkin.attention.kernel_cache import IS_CACHE_WRITABLE
from fedkin.protocol.schema import DTYPES, FLOAT_DTYPES, Buffer, Schema, view_bytes

Sketch: TypeAlias = NDArray[np.float32]

SKETCH_SIZE = 512
MAX_SKETCH_MAGNITUDE = 1e15
"""Every element of a *saturated* sketch has this value. Below it, squared distances fit in float32."""
_MAX_HIDDEN_ENERGY_RATIO = 16.0

# The running statistics of batch normalization in PyTorch, Keras and Flax. They are measured in the units
# of the activations and can exceed all trained parameters by orders of magnitude.
_RUNNING_STATISTIC_NAME = re.compile(r"(running|moving)_(mean|var|variance)(:\d+)?$|batch_stats")


class Sketcher:
    """Computes sketches of uploads, relative to the initial parameters. Thread-safe."""

    def __init__(self, schema: Schema, initial_payload: Buffer) -> None:
        self._ranges = _list_compared_ranges(schema)
        element_count = sum((stop - start) // dtype.itemsize for dtype, start, stop in self._ranges)
        block_count = element_count // SKETCH_SIZE + 1
        # A hash function, unlike a NumPy generator, gives the same stream in every library version.
        stream = blake3.blake3(b"fedkin sketch 1").digest(2 * block_count + element_count)
        self._rotations = np.frombuffer(stream, "<u2", block_count).astype(np.int64) % SKETCH_SIZE
        self._signs = np.where(view_bytes(stream)[2 * block_count :] & 1, 1, -1).astype(np.int8)
        self._initial_projection, _ = self._project(initial_payload)
        self._initial_energy = self._initial_projection @ self._initial_projection

    def compute_sketch(self, payload: Buffer) -> Sketch:
        """Return the sketch of a finite payload, which is saturated if it would not represent it.

        That is the case for huge values, and for large values that cancel in the projection.
        """
        with np.errstate(over="ignore", invalid="ignore"):
            projection, energy = self._project(payload)
            sketch = projection - self._initial_projection
            visible_energy = projection @ projection + self._initial_energy
        if (
            np.abs(sketch).max() < MAX_SKETCH_MAGNITUDE
            and energy <= _MAX_HIDDEN_ENERGY_RATIO * visible_energy
        ):
            return sketch.astype(np.float32)
        return np.full(SKETCH_SIZE, MAX_SKETCH_MAGNITUDE, np.float32)

    def _project(self, payload: Buffer) -> tuple[NDArray[np.float64], float]:
        """Return the projection and the squared norm of the compared parameters."""
        data = view_bytes(payload)
        sums = np.zeros(2 * SKETCH_SIZE)
        position = 0
        energy = 0.0
        for dtype, start, stop in self._ranges:
            values = data[start:stop].view(dtype)
            if dtype.itemsize < 4:
                values = values.astype(np.float32)
            values.flags.writeable = False  # One compiled signature serves writable and read-only payloads.
            energy += _accumulate_blocks(values, position, self._signs, self._rotations, sums)
            position += len(values)
        return sums[:SKETCH_SIZE] + sums[SKETCH_SIZE:], energy


def is_saturated(sketch: Sketch) -> bool:
    return bool(sketch[0] >= np.float32(MAX_SKETCH_MAGNITUDE))


def _list_compared_ranges(schema: Schema) -> list[tuple[np.dtype[Any], int, int]]:
    """Return (dtype, start, stop) of the byte ranges that similarity is measured on."""
    floats = [tensor for tensor in schema.tensors if tensor.dtype in FLOAT_DTYPES and tensor.size_bytes]
    trained = [tensor for tensor in floats if not _RUNNING_STATISTIC_NAME.search(tensor.name)]
    ranges: list[tuple[np.dtype[Any], int, int]] = []
    for tensor in trained or floats:
        dtype = DTYPES[tensor.dtype]
        start, stop = schema.offsets[tensor.name]
        if ranges and ranges[-1][0] == dtype and ranges[-1][2] == start:
            start = ranges.pop()[1]
        ranges.append((dtype, start, stop))
    return ranges


@numba.njit(cache=IS_CACHE_WRITABLE, nogil=True, fastmath={"reassoc", "contract"})
def _accumulate_blocks(
    values: NDArray[Any],
    position: int,
    signs: NDArray[np.int8],
    rotations: NDArray[np.int64],
    sums: NDArray[np.float64],
) -> float:
    """Add `values`, which start at element `position`, to `sums` and return their squared norm.

    `sums` has twice `SKETCH_SIZE` elements, so that a rotated block does not wrap around.
    """
    energy = 0.0
    start = 0
    while start < len(values):
        block, column = divmod(position + start, SKETCH_SIZE)
        count = min(SKETCH_SIZE - column, len(values) - start)
        source = values[start : start + count]
        source_signs = signs[position + start : position + start + count]
        target = sums[rotations[block] + column :]
        for index in range(count):
            value = np.float64(source[index])
            target[index] += value * source_signs[index]
            energy += value * value
        start += count
    return energy
