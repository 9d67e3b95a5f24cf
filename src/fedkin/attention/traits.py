"""What the rules need to know of an upload's single tensors, which its sketch mixes or leaves out."""

import math
import re
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from fedkin.attention.kernels import Float32Array, Float64Array, compile_short_kernel
from fedkin.attention.projection import FLOAT_FORMATS, load_float, subtract_initial
from fedkin.compiled.vectors import load_scalar
from fedkin.protocol.int8 import BLOCK_BYTES, BLOCK_HEADER_BYTES, EXPONENT_BIAS, VALUES_PER_BLOCK, Int8Schema
from fedkin.protocol.schema import DTYPES, FLOAT_DTYPES, Buffer, Schema, TensorSpec
from fedkin.protocol.statistics import Statistic

LEVEL_COUNT = 128
LEVELS_PER_OCTAVE = 4

PROFILE_TRAITS_DTYPE = np.dtype(
    [
        # The fraction of the upload's change that lies in tensors without a trace of their initial values,
        # and the squared norm of those tensors. If all changed tensors of a network began at 0, the share
        # is 0 and the energy is theirs, and the default rule decides.
        ("foreign_share", "<f4"),
        ("foreign_energy", "<f4"),
        # The squared norm of the changed elements' initial values, and their cosine with the change.
        ("initial_energy", "<f4"),
        ("initial_cosine", "<f4"),
        # For each layer with running statistics and each group of its channels, the logarithm of the largest
        # mean or standard deviation, from 1 to 255. All are 0 if they are unknown or there is no such layer.
        ("levels_per_layer", "<i2"),
        # Sketches are comparable only if these are equal.
        ("projection_flags", "<u2"),
        ("levels", "u1", LEVEL_COUNT),
    ],
    align=True,
)
ADDED_LEVEL_NAMES = (
    "max_added_level",
    "mean_added_level",
    "addition_count",
    "max_earlier_level",
    "mean_earlier_level",
)
"""The largest and the mean level of the layers whose running statistics `levels` does not cover, since an
extension added them, and the number of such extensions, or 0. A layer's level is that of the root mean
square of its variances. The levels are comparable only if that number is equal. The *earlier* levels omit the
layers and rows of the latest such extension, so they are comparable with those of the shape before it."""
TRAITS_DTYPE = np.dtype(PROFILE_TRAITS_DTYPE.descr + [(name, "u1") for name in ADDED_LEVEL_NAMES], align=True)
Traits: TypeAlias = NDArray[np.void]
"""One element of `TRAITS_DTYPE` for each upload."""

_UNLISTED_STATISTICS_FLAG = 1
"""The sketch omits the tensors of protocol/statistics.py, unlike those of earlier releases."""
_SECRET_SEED_FLAG = 2
"""An import by an earlier release, or into a cluster at level 1, keeps the profiles and loses the seed."""
_SEGMENT_COUNT, _SAMPLE_SIZE = 32, 256
_MIN_TRACEABLE_RATIO = 0.1
"""Initial values below this fraction of the trained ones cannot be traced, and count as kept."""
_INT8_FORMAT = len(FLOAT_FORMATS)
_MAX_ENERGY = 1e38
_STATISTIC_KIND = re.compile(r"(mean|var|variance)(:\d+)?$")
SEGMENT_DTYPE = np.dtype([(name, "<i8") for name in ("offset", "format", "start", "count", "size")])
"""`size` values of a tensor, of which the `count` from index `start` are read. `offset` is the tensor's."""
_STATISTIC_FIELDS = "offset", "format", "count", "layer", "is_variance", "additions", "earlier_count", "start"
STATISTIC_DTYPE = np.dtype([(name, "<i8") for name in _STATISTIC_FIELDS])
"""Under `int8`, the tensor's initial values begin at `start` of `TraitLayout.initial_statistics`.
`additions` is 0 if `levels` covers the tensor, and otherwise the trait `addition_count`.
The earlier levels cover its first `earlier_count` elements."""


class TraitLayout(NamedTuple):
    segments: NDArray[np.void]
    initial_values: Float64Array
    """Those of the segments' samples, in order."""
    has_hidden_units: bool
    """False with fewer than two matrices: such a model trains from zeros, and has no units to reorder."""
    projection_flags: int
    statistics: NDArray[np.void]
    initial_statistics: Float64Array
    levels_per_layer: int


class DeclaredShape(NamedTuple):
    schema: Schema
    initial_payload: Buffer
    unlisted: Mapping[str, Statistic]
    """The running statistics among its trained tensors."""

    def list_compared_tensors(self) -> list[TensorSpec]:
        return [tensor for tensor in self.schema.list_trained_tensors() if tensor.name not in self.unlisted]

    def list_statistic_tensors(self) -> list[TensorSpec]:
        """Return the float tensors that are blended but not sketched."""
        compared = set(self.list_compared_tensors())
        floats = (each for each in self.schema.tensors if each.dtype in FLOAT_DTYPES and each.size_bytes)
        return [tensor for tensor in floats if tensor not in compared]


def create_trait_layout(
    schema: Schema, shapes: Sequence[DeclaredShape], has_secret_seed: bool
) -> TraitLayout:
    """`shapes` ends with that of `schema`. Traits are comparable across all of a federation's shapes.

    So they cover the first shape, and their `levels` the first one that has running statistics.
    """
    first, tensors = shapes[0], shapes[0].list_compared_tensors()
    initial, locations = first.schema.unpack(first.initial_payload), _locate_floats(schema)
    segments, initial_values = [], []
    for tensor in tensors:
        values = initial[tensor.name].reshape(-1)
        segment_count = max(1, min(_SEGMENT_COUNT // len(tensors), len(values) // _SAMPLE_SIZE))
        size = len(values) // segment_count
        count = min(size, _SAMPLE_SIZE)
        for start in range(0, size * segment_count, size):
            segments.append((*locations[tensor.name], start, count, size))
            initial_values.append(values[start : start + count].astype(np.float64))
    return TraitLayout(
        np.array(segments, SEGMENT_DTYPE),
        np.concatenate(initial_values),
        sum(len(tensor.shape) > 1 for tensor in tensors) > 1,
        _UNLISTED_STATISTICS_FLAG * bool(first.unlisted) | _SECRET_SEED_FLAG * has_secret_seed,
        *_list_statistics(schema, shapes),
    )


def _locate_floats(schema: Schema) -> dict[str, tuple[int, int]]:
    """Return the payload offset and the format of each float tensor."""
    locations = {
        tensor.name: (schema.offsets[tensor.name][0], FLOAT_FORMATS.index(tensor.dtype))
        for tensor in schema.tensors
        if tensor.dtype in FLOAT_DTYPES
    }
    if isinstance(schema, Int8Schema):
        for tensor, blocks, _ in schema.encoded_tensors:
            locations[tensor.name] = blocks.start * BLOCK_BYTES, _INT8_FORMAT
    return locations


def _list_statistics(
    schema: Schema, shapes: Sequence[DeclaredShape]
) -> tuple[NDArray[np.void], Float64Array, int]:
    """Return the last fields of `TraitLayout`, for a payload of `schema`."""
    first = next((each for each in shapes if each.list_statistic_tensors()), shapes[0])
    covered = first.list_statistic_tensors()
    added = [tensor for tensor in shapes[-1].list_statistic_tensors() if tensor not in covered]
    tensor_lists = dict.fromkeys(tuple(each.list_statistic_tensors()) for each in shapes)
    additions = [tensors for tensors in tensor_lists if tensors not in ((), tuple(covered))]
    earlier_counts = {
        tensor.name: math.prod(tensor.shape)
        for tensors in additions[:-1]
        for tensor in tensors
        if tensor not in covered
    }
    layers: list[dict[str, int]] = [{}, {}]
    rows, initial_values, start, locations = [], [np.zeros(0)], 0, _locate_floats(schema)
    for is_added, (shape, tensors) in enumerate([(first, covered), (shapes[-1], added)]):
        initial = shape.schema.unpack(shape.initial_payload)
        for tensor in tensors:
            kind = _STATISTIC_KIND.search(tensor.name)
            listed = Statistic(_STATISTIC_KIND.sub("", tensor.name), bool(kind and kind[1] != "mean"))
            layer_name, is_variance = shape.unlisted.get(tensor.name, listed)
            layer = layers[is_added].setdefault(layer_name, len(layers[is_added])) % LEVEL_COUNT
            count = tensor.size_bytes // DTYPES[tensor.dtype].itemsize
            addition = is_added * len(additions), earlier_counts.get(tensor.name, 0)
            rows.append((*locations[tensor.name], count, layer, is_variance, *addition, start))
            initial_values.append(initial[tensor.name].reshape(-1).astype(np.float64))
            start += count
    levels_per_layer = max(1, LEVEL_COUNT // len(layers[0])) if layers[0] else 0
    return np.array(rows, STATISTIC_DTYPE), np.concatenate(initial_values), levels_per_layer


def measure_traits(addresses: Sequence[int], layout: TraitLayout, half_values: Float32Array) -> Traits:
    """Each address is that of a valid payload of the layout's schema."""
    traits = np.zeros(len(addresses), TRAITS_DTYPE)
    measure_payloads(np.array(addresses, np.int64), layout, half_values, traits)
    return traits


@compile_short_kernel
def measure_payloads(addresses: Any, layout: TraitLayout, half_values: Float32Array, traits: Traits) -> None:
    for row, address in enumerate(addresses):
        share, energy, initial_energy, cosine = _compare_with_initial(address, layout, half_values)
        traits[row]["foreign_share"] = share if 0 <= share <= 1 else 0.0
        traits[row]["foreign_energy"] = energy if energy < _MAX_ENERGY else _MAX_ENERGY
        traits[row]["initial_energy"] = initial_energy if initial_energy < _MAX_ENERGY else _MAX_ENERGY
        traits[row]["initial_cosine"] = cosine if abs(cosine) < 2 else 0.0
        traits[row]["levels_per_layer"] = layout.levels_per_layer
        traits[row]["projection_flags"] = layout.projection_flags
        _measure_levels(address, layout, half_values, traits[row])


@compile_short_kernel
def _compare_with_initial(
    address: int, layout: TraitLayout, half_values: Float32Array
) -> tuple[float, float, float, float]:
    """Return the first four fields of `TRAITS_DTYPE`. A tensor that has not changed affects none."""
    total_change = foreign_change = foreign_energy = untraceable_energy = 0.0
    total_initial_energy = total_product = zero_initial_change = 0.0
    position, differences = 0, np.empty(_SAMPLE_SIZE)
    for segment in layout.segments:
        count, offset = segment["count"], address + segment["offset"]
        _load_differences(offset, segment, layout.initial_values[position:], half_values, differences)
        change = product = initial_energy = total = 0.0
        initial_values = layout.initial_values[position:]
        for index in range(count):  # Without a branch, so that it is vectorized.
            initial, difference = initial_values[index], differences[index]
            change += difference * difference
            product += difference * initial
            initial_energy += initial * initial if difference != 0 else 0.0
            total += difference
        position += count
        if change == 0:
            continue
        weight, energy = segment["size"] / count, max(initial_energy + 2 * product + change, 0.0)
        if initial_energy == 0:
            # Nearly equal values, such as normalization gains, do not cancel.
            untraceable_energy += weight * min(change, 4 * max(change - total * total / count, 0.0))
            zero_initial_change += weight * change
            continue
        # The fraction of the initial values that is missing, less the standard deviation of chance.
        scale = initial_energy + _MIN_TRACEABLE_RATIO**2 * energy
        deviation = math.sqrt(change / scale * initial_energy / scale / count)
        missing = min(max((-product / scale - deviation) / max(1 - 3 * deviation, 0.5), 0.0), 1.0)
        total_change += weight * change
        total_initial_energy += weight * initial_energy
        total_product += weight * product
        foreign_change += weight * missing * change
        foreign_energy += weight * missing * energy
    if total_change == 0:
        return 0.0, untraceable_energy if layout.has_hidden_units else 0.0, 0.0, 0.0
    cosine = total_product / (math.sqrt((total_change + zero_initial_change) * total_initial_energy) + 1e-300)
    return (
        foreign_change / total_change,
        foreign_energy if foreign_change > 0 else 0.0,
        total_initial_energy,
        cosine,
    )


@compile_short_kernel
def _load_differences(
    address: int, segment: Any, initial_values: Float64Array, half_values: Float32Array, output: Float64Array
) -> None:
    start, count, index = segment["start"], segment["count"], 0
    if segment["format"] != _INT8_FORMAT:
        for index in range(count):
            value = load_float(address, start + index, segment["format"], half_values)
            output[index] = subtract_initial(value, initial_values[index])
        return
    while index < count:
        block_index, column = divmod(start + index, VALUES_PER_BLOCK)
        block, run = address + block_index * BLOCK_BYTES, output[index:count][: VALUES_PER_BLOCK - column]
        step = _load_step(block)
        for lane in range(len(run)):
            run[lane] = load_scalar(block + BLOCK_HEADER_BYTES + column + lane, np.int8) * step
        index += len(run)


@compile_short_kernel
def _load_step(block: int) -> float:
    exponent = np.int64(load_scalar(block, np.uint8)) - EXPONENT_BIAS
    return float(np.int64(exponent + 1023 << 52).view(np.float64))


@compile_short_kernel
def _load_difference(address: int, index: int) -> float:
    """Return element `index` of the `int8` blocks at `address`, less its initial value."""
    block = address + index // VALUES_PER_BLOCK * BLOCK_BYTES
    level = load_scalar(block + BLOCK_HEADER_BYTES + index % VALUES_PER_BLOCK, np.int8)
    return float(level * _load_step(block))


@compile_short_kernel
def _measure_levels(address: int, layout: TraitLayout, half_values: Float32Array, traits: Any) -> None:
    group_count, levels = layout.levels_per_layer, traits["levels"]
    added_levels = np.zeros((2, LEVEL_COUNT if group_count else 0), np.int64)  # All, and the earlier ones.
    for tensor in layout.statistics:
        if tensor["additions"]:
            traits["addition_count"] = tensor["additions"] % 256
            square_sum = 0.0  # A plain mean would hide one large variance among many channels.
            for index in range(tensor["count"]):
                value = _load_magnitude(address, tensor, index, layout, half_values)
                variance = value if tensor["is_variance"] else value * value
                square_sum += variance * variance
                for row, count in enumerate((tensor["count"], tensor["earlier_count"])):
                    if index + 1 == count:
                        level = _compute_level(math.sqrt(square_sum / count), True)
                        added_levels[row, tensor["layer"]] = max(added_levels[row, tensor["layer"]], level)
            continue
        for group in range(group_count):
            start, largest = group * tensor["count"] // group_count, 0.0
            for index in range(start, max((group + 1) * tensor["count"] // group_count, start + 1)):
                largest = max(largest, _load_magnitude(address, tensor, index, layout, half_values))
            index = tensor["layer"] * group_count + group
            levels[index] = max(levels[index], _compute_level(largest, tensor["is_variance"] != 0))
    traits["max_added_level"], traits["mean_added_level"] = _summarize_levels(added_levels[0])
    traits["max_earlier_level"], traits["mean_earlier_level"] = _summarize_levels(added_levels[1])


@compile_short_kernel
def _summarize_levels(levels: NDArray[np.int64]) -> tuple[int, int]:
    """Return the maximum and the mean of the nonzero `levels`, or zeros."""
    max_level = level_sum = level_count = 0
    for level in levels:
        max_level, level_sum, level_count = (
            max(max_level, level),
            level_sum + level,
            level_count + (level > 0),
        )
    return max_level, level_sum // max(level_count, 1)


@compile_short_kernel
def _load_magnitude(
    address: int, tensor: Any, index: int, layout: TraitLayout, half_values: Float32Array
) -> float:
    """`tensor` is an element of `layout.statistics`."""
    if tensor["format"] == _INT8_FORMAT:
        value = _load_difference(address + tensor["offset"], index)
        value += layout.initial_statistics[tensor["start"] + index]
    else:
        value = load_float(address + tensor["offset"], index, tensor["format"], half_values)
    return abs(value)


@compile_short_kernel
def _compute_level(magnitude: float, is_variance: bool) -> int:
    octaves = math.log2(magnitude + 1e-300) / (1 + is_variance)
    return int(min(max(128.5 + LEVELS_PER_OCTAVE * octaves, 1.0), 255.0))
