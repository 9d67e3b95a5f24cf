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

from fedkin.protocol.schema import DTYPES, FLOAT_DTYPES, Buffer, Schema, view_bytes

Sketch: TypeAlias = NDArray[np.float32]

SKETCH_SIZE = 512
MAX_SKETCH_MAGNITUDE = 1e15
"""Sketch elements are clipped to this value, so that squared distances are finite in float32."""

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
        self._initial_projection = self._project(initial_payload)

    def compute_sketch(self, payload: Buffer) -> Sketch:
        """Return the sketch of `payload`. It is finite for every finite payload."""
        return _subtract_and_clip(self._project(payload), self._initial_projection)

    def _project(self, payload: Buffer) -> NDArray[np.float64]:
        data = view_bytes(payload)
        sums = np.zeros(2 * SKETCH_SIZE)
        position = 0
        for dtype, start, stop in self._ranges:
            values = data[start:stop].view(dtype)
            if dtype.itemsize < 4:
                values = values.astype(np.float32)
            values.flags.writeable = False  # One compiled signature serves writable and read-only payloads.
            _accumulate_blocks(values, position, self._signs, self._rotations, sums)
            position += len(values)
        return sums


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


@numba.njit(cache=True, nogil=True)
def _accumulate_blocks(
    values: NDArray[Any],
    position: int,
    signs: NDArray[np.int8],
    rotations: NDArray[np.int64],
    sums: NDArray[np.float64],
) -> None:
    """Add `values`, which start at element `position`, to `sums`, whose two halves are added later."""
    start = 0
    while start < len(values):
        block, column = divmod(position + start, SKETCH_SIZE)
        count = min(SKETCH_SIZE - column, len(values) - start)
        source = values[start : start + count]
        source_signs = signs[position + start : position + start + count]
        target = sums[rotations[block] + column :]
        for index in range(count):
            target[index] += np.float64(source[index]) * source_signs[index]
        start += count


@numba.njit(cache=True, nogil=True)
def _subtract_and_clip(sums: NDArray[np.float64], initial_sums: NDArray[np.float64]) -> Sketch:
    sketch = np.empty(SKETCH_SIZE, np.float32)
    for index in range(SKETCH_SIZE):
        wrapped = index + SKETCH_SIZE
        value = (sums[index] - initial_sums[index]) + (sums[wrapped] - initial_sums[wrapped])
        # NaN results from sums of float64 parameters that overflowed with both signs.
        is_below_limit = value < MAX_SKETCH_MAGNITUDE
        sketch[index] = max(value, -MAX_SKETCH_MAGNITUDE) if is_below_limit else MAX_SKETCH_MAGNITUDE
    return sketch
