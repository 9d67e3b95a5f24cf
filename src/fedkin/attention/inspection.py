"""The sketches and traits of payloads of any federations, in one call without the GIL."""

from collections.abc import Sequence
from typing import Any

import numba
import numpy as np
from numpy.typing import NDArray

from fedkin.attention.kernels import Float32Array, Indexes
from fedkin.attention.projection import (
    HALF_VALUES,
    RANGE_DTYPE,
    RUN_DTYPE,
    SKETCH_SIZE,
    Projection,
    compute_sketches,
)
from fedkin.attention.sketch import Sketch, Sketcher
from fedkin.attention.traits import (
    SEGMENT_DTYPE,
    STATISTIC_DTYPE,
    TRAITS_DTYPE,
    TraitLayout,
    Traits,
    measure_payloads,
)
from fedkin.compiled.kernel_cache import IS_CACHE_WRITABLE
from fedkin.compiled.memory import get_address, view_memory
from fedkin.protocol.errors import InvalidUploadError
from fedkin.protocol.schema import Bytes


def inspect_payloads(
    sketchers: Sequence[Sketcher], payloads: Sequence[Bytes]
) -> tuple[list[Sketch | InvalidUploadError], Traits]:
    """Like `validate_and_sketch_batch` and `measure_traits`, with one of `sketchers` for each payload."""
    addresses = []
    for sketcher, payload in zip(sketchers, payloads, strict=True):
        if len(payload) != sketcher.schema.size_bytes:  # The kernels check no bounds.
            raise ValueError(f"payload has {len(payload)} bytes, expected {sketcher.schema.size_bytes}")
        addresses += [sketcher.descriptor_address, get_address(payload)]
    traits = np.zeros(len(payloads), TRAITS_DTYPE)
    sketches, is_valid = _inspect_payloads(np.array(addresses, np.int64), HALF_VALUES, traits)
    results: list[Sketch | InvalidUploadError] = list(sketches)
    for index, is_certainly_valid in enumerate(is_valid.tolist()):
        if not is_certainly_valid:
            (results[index],) = sketchers[index].validate_and_sketch_batch([payloads[index]])
    return results, traits


@numba.njit()
def _view_field(descriptor: Indexes, index: int, dtype: Any) -> Any:
    return view_memory(descriptor[2 * index], 0, descriptor[2 * index + 1], dtype)


@numba.njit(nogil=True, cache=IS_CACHE_WRITABLE)
def _inspect_payloads(
    addresses: Indexes, half_values: Float32Array, traits: Traits
) -> tuple[Float32Array, NDArray[np.bool_]]:
    """`addresses` alternates between a `Sketcher.descriptor_address` and a payload."""
    sketches, is_valid = np.empty((len(traits), SKETCH_SIZE), np.float32), np.empty(len(traits), np.bool_)
    for row in range(len(traits)):
        fields, payload = view_memory(addresses[2 * row], 0, 28, np.int64), addresses[2 * row + 1 :][:1]
        projection = Projection(
            _view_field(fields, 0, RANGE_DTYPE),
            _view_field(fields, 1, np.int8),
            _view_field(fields, 2, np.int64),
            half_values,
            _view_field(fields, 4, RUN_DTYPE),
            _view_field(fields, 5, np.int64),
        )
        layout = TraitLayout(
            _view_field(fields, 6, SEGMENT_DTYPE),
            _view_field(fields, 7, np.float64),
            fields[2 * 8] != 0,
            fields[2 * 9],
            _view_field(fields, 10, STATISTIC_DTYPE),
            _view_field(fields, 11, np.float64),
            fields[2 * 12],
        )
        sketch, flags = compute_sketches(payload, projection, fields[2 * 13])
        is_valid[row] = flags[0]
        for index in range(SKETCH_SIZE):
            sketches[row, index] = sketch[0, index]
        measure_payloads(payload, layout, half_values, traits[row:][:1])
    return sketches, is_valid
