"""A seeded linear map from a payload to `SKETCH_SIZE` numbers that preserves distances.

The map is a count sketch whose memory accesses are sequential. The compared parameters are cut into
blocks of `SKETCH_SIZE`; each parameter gets a random sign, each block a random rotation, and the blocks
are summed. A model with at most `SKETCH_SIZE` parameters is represented exactly.
"""

from typing import Any, TypeAlias

import blake3
import numba
import numpy as np
from numpy.typing import NDArray

from fedkin.attention.int8_blend import get_power_of_two
from fedkin.attention.kernel_cache import IS_CACHE_WRITABLE
from fedkin.attention.vectors import convert_vector, fill_vector, load_vector, store_vector
from fedkin.protocol.int8 import BLOCK_BYTES, BLOCK_HEADER_BYTES, EXPONENT_BIAS, VALUES_PER_BLOCK, Int8Schema
from fedkin.protocol.schema import DTYPES, Buffer, Schema, view_bytes

Sketch: TypeAlias = NDArray[np.float32]

SKETCH_SIZE = 512
MAX_SKETCH_MAGNITUDE = 1e15
"""Every element of a *saturated* sketch has this value. Below it, squared distances fit in float32."""
_MAX_HIDDEN_ENERGY_RATIO = 16.0


class Sketcher:
    """Computes sketches of uploads, relative to the initial parameters. Thread-safe."""

    def __init__(self, schema: Schema, initial_payload: Buffer) -> None:
        self._schema = schema
        self._ranges = _list_compared_ranges(schema.declared)
        compared_bytes = sum(stop - start for _, start, stop in self._ranges)
        float_bytes = sum(region.stop - region.start for region in schema.float_regions)
        self._compares_all_floats = schema is schema.declared and compared_bytes == float_bytes
        element_count = sum((stop - start) // dtype.itemsize for dtype, start, stop in self._ranges)
        block_count = element_count // SKETCH_SIZE + 1
        # A hash function, unlike a NumPy generator, gives the same stream in every library version.
        stream = blake3.blake3(b"fedkin sketch 1").digest(2 * block_count + element_count)
        self._rotations = np.frombuffer(stream, "<u2", block_count).astype(np.int64) % SKETCH_SIZE
        self._signs = np.where(view_bytes(stream)[2 * block_count :] & 1, 1, -1).astype(np.int8)
        self._initial_projection, _ = self._project(initial_payload)
        self._initial_energy = self._initial_projection @ self._initial_projection
        self._runs = self._list_runs(schema) if isinstance(schema, Int8Schema) else None

    def get_initial_sketch(self) -> Sketch:
        """Return the sketch of the initial parameters, relative to 0."""
        return np.clip(self._initial_projection, -MAX_SKETCH_MAGNITUDE, MAX_SKETCH_MAGNITUDE).astype(
            np.float32
        )

    def validate_and_sketch(self, payload: Buffer) -> Sketch:
        """Return the sketch of any payload of the right size, or raise `InvalidUploadError`.

        NaN or infinity saturates the sketch, so most payloads are read only once.
        """
        sketch = self.compute_sketch(payload)
        if is_saturated(sketch) or not self._compares_all_floats:
            self._schema.check_finite(payload)
        return sketch

    def compute_sketch(self, payload: Buffer) -> Sketch:
        """Return the sketch of a finite payload, which is saturated if it would not represent it.

        That is the case for huge values, and for large values that cancel in the projection.
        """
        with np.errstate(over="ignore", invalid="ignore"):
            if self._runs:
                sketch, energy = self._project_levels(payload, *self._runs)
                projection = sketch
            else:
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

    def _project_levels(
        self, payload: Buffer, runs: NDArray[np.int64], signs: NDArray[np.int8]
    ) -> tuple[NDArray[np.float64], float]:
        """Return the projection and the squared norm of the differences that `int8` blocks hold."""
        data = view_bytes(payload)
        if len(data) != self._schema.size_bytes:
            raise ValueError(f"payload has {len(data)} bytes, expected {self._schema.size_bytes}")
        data.flags.writeable = False
        return _accumulate_runs(data, runs, signs)

    def _list_runs(self, schema: Int8Schema) -> tuple[NDArray[np.int64], NDArray[np.int8]]:
        """Split the values where their `int8` block or their rotation changes, to apply the same map.

        Return each run's payload offset and index in the sums, and the sign of each byte of its block.
        """
        parts, position = [], 0
        for _, blocks, values in schema.encoded_tensors:
            stop = position + values.stop - values.start
            rotation_starts = np.arange(position + -position % SKETCH_SIZE, stop, SKETCH_SIZE)
            starts = np.union1d(np.arange(position, stop, VALUES_PER_BLOCK), rotation_starts)
            block_indexes, columns = np.divmod(starts - position, VALUES_PER_BLOCK)
            parts.append([starts, np.diff(starts, append=stop), blocks.start + block_indexes, columns])
            position = stop
        starts, counts, block_indexes, columns = np.hstack(parts)
        first_lanes = columns + BLOCK_HEADER_BYTES
        lanes = np.arange(BLOCK_BYTES, dtype=np.int8)
        signs = np.zeros((len(starts), BLOCK_BYTES), np.int8)
        signs[(lanes >= first_lanes[:, None]) & (lanes < (first_lanes + counts)[:, None])] = self._signs
        targets = (self._rotations[starts // SKETCH_SIZE] + starts - first_lanes) % SKETCH_SIZE
        return np.column_stack([block_indexes * BLOCK_BYTES, targets]), signs


@numba.njit(cache=IS_CACHE_WRITABLE, nogil=True)
def is_saturated(sketch: Sketch) -> bool:
    return not sketch[0] < np.float32(MAX_SKETCH_MAGNITUDE)


def _list_compared_ranges(schema: Schema) -> list[tuple[np.dtype[Any], int, int]]:
    """Return (dtype, start, stop) of the byte ranges that similarity is measured on."""
    ranges: list[tuple[np.dtype[Any], int, int]] = []
    for tensor in schema.list_trained_tensors():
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


@numba.njit(cache=IS_CACHE_WRITABLE, nogil=True)
def _accumulate_runs(
    payload: NDArray[np.uint8], runs: NDArray[np.int64], signs: NDArray[np.int8]
) -> tuple[NDArray[np.float64], float]:
    """Return the projection and the squared norm. An invalid exponent gives wrong numbers, but no fault."""
    # Consecutive runs overlap. Alternating rows keep a load from waiting for the store before it.
    sums = np.zeros((2, SKETCH_SIZE + BLOCK_BYTES), np.float32)
    energies = fill_vector(0, np.float32)
    for index in range(len(runs)):
        offset = runs[index, 0]
        levels = convert_vector(load_vector(np.intp(payload.ctypes.data) + offset, np.int8), np.float32)
        run_signs = load_vector(np.intp(signs.ctypes.data) + index * BLOCK_BYTES, np.int8)
        step = get_power_of_two(payload[offset] + (127 - EXPONENT_BIAS))
        values = levels * convert_vector(run_signs, np.float32) * step
        target = np.intp(sums.ctypes.data) + index % 2 * sums.strides[0] + runs[index, 1] * sums.itemsize
        store_vector(target, load_vector(target, np.float32) + values)
        energies = energies + values * values
    total = sums[0].astype(np.float64) + sums[1]
    total[:BLOCK_BYTES] += total[SKETCH_SIZE:]
    store_vector(sums.ctypes.data, energies)
    return total[:SKETCH_SIZE], float(sums[0, :BLOCK_BYTES].sum())
