"""A seeded linear map from a payload to `SKETCH_SIZE` numbers that preserves distances.

A model with at most `SKETCH_SIZE` parameters is represented exactly. projection.py has the kernels.
"""

import math
from collections.abc import Hashable, Sequence
from typing import NamedTuple, TypeAlias
from weakref import WeakValueDictionary

import blake3
import numba
import numpy as np
from numpy.typing import NDArray

from fedkin.attention.kernels import Float32Array
from fedkin.attention.projection import (
    FLOAT_FORMATS,
    HALF_VALUES,
    MAX_SKETCH_MAGNITUDE,
    RANGE_DTYPE,
    RUN_DTYPE,
    SKETCH_SIZE,
    Projection,
    compute_sketches,
)
from fedkin.attention.traits import DeclaredShape, Traits, create_trait_layout, measure_traits
from fedkin.compiled.kernel_cache import IS_CACHE_WRITABLE
from fedkin.protocol.errors import InvalidUploadError
from fedkin.protocol.int8 import BLOCK_BYTES, BLOCK_HEADER_BYTES, VALUES_PER_BLOCK, Int8Schema
from fedkin.protocol.schema import DTYPES, FLOAT_DTYPES, Buffer, Bytes, Schema, view_bytes
from fedkin.protocol.statistics import find_unlisted_statistics

__all__ = ["MAX_SKETCH_MAGNITUDE", "SKETCH_SIZE", "Sketch", "Sketcher", "is_saturated"]

Sketch: TypeAlias = NDArray[np.float32]


class _Piece(NamedTuple):
    """Consecutive elements of a float tensor."""

    name: str
    dtype: str
    start: int
    stop: int
    is_compared: bool


class Sketcher:
    """Computes sketches of uploads, relative to the initial parameters. Thread-safe."""

    def __init__(
        self,
        schema: Schema,
        initial_payload: Buffer,
        statistic_patterns: Sequence[str] = (),
        earlier_shapes: Sequence[tuple[Schema, Buffer]] = (),
        seed: str = "",
    ) -> None:
        """`statistic_patterns` is the federation setting `running_statistics`.

        `earlier_shapes` has declared schemas with their initial payloads, oldest first. The map continues
        theirs, so the sketch of an earlier upload is also that of its conversion to `schema`.
        Whoever knows `seed` can compute changes that the sketch does not show. The empty one is public.
        """
        self.schema = schema
        shapes = [
            DeclaredShape(*shape, find_unlisted_statistics(*shape, statistic_patterns))
            for shape in [*earlier_shapes, (schema.declared, initial_payload)]
        ]
        sections = _list_sections(shapes)
        key = schema.header, schema.declared.header, seed, *map(tuple, sections)
        other = _sketchers_by_layout.get(key)
        self._projection: Projection = (
            other._projection if other else _create_projection(schema, sections, seed)
        )
        _sketchers_by_layout.setdefault(key, self)
        self._initial_data = view_bytes(initial_payload)
        self._initial_address = _get_address(self._initial_data, schema.declared)
        self._trait_layout = create_trait_layout(schema, shapes, bool(seed))
        fields = *self._projection, *self._trait_layout, self._initial_address
        self._descriptor = np.array(
            [(each.ctypes.data, len(each)) if isinstance(each, np.ndarray) else (each, 0) for each in fields],
            np.int64,
        )
        self.descriptor_address = self._descriptor.ctypes.data
        """For `inspect_payloads`: the address and length of each array, or a number and 0."""

    def measure_traits(self, payloads: Sequence[Buffer]) -> Traits:
        """Return one element for each valid payload."""
        views = list(map(view_bytes, payloads))
        addresses = [_get_address(view, self.schema) for view in views]
        return measure_traits(addresses, self._trait_layout, HALF_VALUES)

    def validate_and_sketch_batch(self, payloads: Sequence[Buffer]) -> list[Sketch | InvalidUploadError]:
        """Return the sketch or the error of each payload. For valid ones, the GIL is released once in all."""
        sketches, is_valid = self._compute_sketches(payloads)
        results: list[Sketch | InvalidUploadError] = list(sketches)
        for index, is_certainly_valid in enumerate(is_valid.tolist()):
            if not is_certainly_valid:
                try:
                    self.schema.check_finite(payloads[index])
                except InvalidUploadError as error:
                    results[index] = error
        return results

    def validate_and_sketch(self, payload: Buffer) -> Sketch:
        """Return the sketch of any payload of the right size, or raise `InvalidUploadError`."""
        (result,) = self.validate_and_sketch_batch([payload])
        if isinstance(result, InvalidUploadError):
            raise result
        return result

    def compute_sketch(self, payload: Buffer) -> Sketch:
        """Return the sketch of a finite payload, which is saturated if it would not represent it.

        That is the case for huge changes, and for large values that cancel in the projection.
        """
        sketch: Sketch = self._compute_sketches([payload])[0][0]
        return sketch

    def _compute_sketches(self, payloads: Sequence[Buffer]) -> tuple[Float32Array, NDArray[np.bool_]]:
        views = list(map(view_bytes, payloads))  # While a view exists, its buffer cannot move.
        addresses = np.array([_get_address(view, self.schema) for view in views], np.int64)
        return compute_sketches(addresses, self._projection, self._initial_address)


_sketchers_by_layout = WeakValueDictionary[Hashable, Sketcher]()
"""A projection takes milliseconds to create, so federations with one architecture and seed share it."""


@numba.njit(cache=IS_CACHE_WRITABLE, nogil=True)
def is_saturated(sketch: Sketch) -> bool:
    return not sketch[0] < np.float32(MAX_SKETCH_MAGNITUDE)


def _get_address(payload: Bytes, schema: Schema) -> int:
    if len(payload) != schema.size_bytes:  # The kernels check no bounds.
        raise ValueError(f"payload has {len(payload)} bytes, expected {schema.size_bytes}")
    return payload.ctypes.data


def _create_projection(schema: Schema, sections: list[list[_Piece]], seed: str) -> Projection:
    pieces = [piece for section in sections for piece in section]
    ranges, (signs, rotations) = _list_float_ranges(schema.declared, pieces), _draw_map(sections, "")
    if seed:  # A single block hides nothing, so the weights of a small model do not depend on the seed.
        secret_signs, secret_rotations = _draw_map(sections, seed)
        signs[SKETCH_SIZE:], rotations[1:] = secret_signs[SKETCH_SIZE:], secret_rotations[1:]
    # The kernel also reads signs and rotations for the floats that it only validates.
    padded_block_count = int(ranges["count"].sum()) // SKETCH_SIZE + 1
    projection = Projection(
        ranges,
        np.resize(signs, padded_block_count * SKETCH_SIZE),
        np.resize(rotations, padded_block_count),
        HALF_VALUES,
        np.zeros(0, RUN_DTYPE),
        np.zeros(0, np.int64),
    )
    if not isinstance(schema, Int8Schema):
        return projection
    return projection._replace(
        ranges=_list_float_ranges(schema, pieces),
        runs=_list_runs(schema, pieces, projection),
        padding_offsets=schema.padding_offsets,
    )


def _list_sections(shapes: Sequence[DeclaredShape]) -> list[list[_Piece]]:
    """Return for each declared schema the floats that the previous one lacks."""
    sections, counts = [], dict[str, int]()
    for shape in shapes:
        compared, section = set(shape.list_compared_tensors()), []
        for tensor in shape.schema.tensors:
            start, stop = counts.get(tensor.name, 0), math.prod(tensor.shape)
            if tensor.dtype in FLOAT_DTYPES and start < stop:
                section.append(_Piece(tensor.name, tensor.dtype, start, stop, tensor in compared))
                counts[tensor.name] = stop
        sections.append(section)
    return sections


def _draw_map(sections: list[list[_Piece]], seed: str) -> tuple[NDArray[np.int8], NDArray[np.int64]]:
    """Return the sign of each compared float, and the rotation of each block. A section only appends."""
    signs, rotations = np.zeros(0, np.int8), np.zeros(0, np.int64)
    for index, section in enumerate(sections):
        count = sum(piece.stop - piece.start for piece in section if piece.is_compared)
        block_count = (len(signs) + count) // SKETCH_SIZE + 1 - len(rotations)
        # A hash function, unlike a NumPy generator, gives the same stream in every library version.
        stream = blake3.blake3(f"fedkin sketch {index + 1}{seed}".encode()).digest(2 * block_count + count)
        rotations = np.append(rotations, np.frombuffer(stream, "<u2", block_count) % SKETCH_SIZE)
        signs = np.append(signs, np.where(view_bytes(stream)[2 * block_count :] & 1, np.int8(1), np.int8(-1)))
    return signs, rotations


def _list_float_ranges(schema: Schema, pieces: Sequence[_Piece]) -> NDArray[np.void]:
    """Return the pieces that `schema` has as floats, as `RANGE_DTYPE`. Adjacent ones of a kind are merged."""
    ranges: list[tuple[int, int, int, bool]] = []
    previous_stop = -1
    for piece in pieces:
        if piece.name in schema.offsets:
            offset, item_size = schema.offsets[piece.name][0], DTYPES[piece.dtype].itemsize
            start, stop = offset + piece.start * item_size, offset + piece.stop * item_size
            kind = FLOAT_FORMATS.index(piece.dtype), piece.is_compared
            if start == previous_stop and ranges[-1][2:] == kind:
                start = ranges.pop()[0]
            ranges.append((start, (stop - start) // item_size, *kind))
            previous_stop = stop
    return np.array(ranges, RANGE_DTYPE)


def _list_runs(schema: Int8Schema, pieces: Sequence[_Piece], projection: Projection) -> NDArray[np.void]:
    """Split the values where their `int8` block or their rotation changes, to apply the same map."""
    parts, position = [], 0
    first_blocks = {tensor.spec.name: tensor.blocks.start for tensor in schema.encoded_tensors}
    for piece in (each for each in pieces if each.name in first_blocks):
        block_starts = np.arange(
            piece.start // VALUES_PER_BLOCK * VALUES_PER_BLOCK, piece.stop, VALUES_PER_BLOCK
        )
        if not piece.is_compared:  # An empty run only validates its block.
            indexes = first_blocks[piece.name] + block_starts // VALUES_PER_BLOCK
            parts.append([0 * indexes, 0 * indexes, indexes, 0 * indexes])
            continue
        origin, stop = position - piece.start, position + piece.stop - piece.start
        rotation_starts = np.arange(position + -position % SKETCH_SIZE, stop, SKETCH_SIZE)
        starts = np.union1d(np.maximum(origin + block_starts, position), rotation_starts)
        block_indexes, columns = np.divmod(starts - origin, VALUES_PER_BLOCK)
        parts.append(
            [starts, np.diff(starts, append=stop), first_blocks[piece.name] + block_indexes, columns]
        )
        position = stop
    starts, counts, block_indexes, columns = np.hstack(parts)
    first_lanes, lanes = columns + BLOCK_HEADER_BYTES, np.arange(BLOCK_BYTES, dtype=np.int8)
    is_in_run = (lanes >= first_lanes[:, None]) & (lanes < (first_lanes + counts)[:, None])
    is_negative = np.zeros_like(is_in_run)
    is_negative[is_in_run] = projection.signs[:position] < 0
    runs = np.empty(len(starts), RUN_DTYPE)
    runs["offset"] = block_indexes * BLOCK_BYTES
    runs["target"] = (projection.rotations[starts // SKETCH_SIZE] + starts - first_lanes) % SKETCH_SIZE
    bit_pairs = np.stack([is_in_run, is_negative], axis=2).reshape(len(runs), -1)
    runs["factors"] = np.packbits(bit_pairs, axis=1, bitorder="little")
    return runs
