"""The *shapes* of a federation: its schema at the creation, and one more for each extension.

A later shape has every tensor of an earlier one, with the same or more rows, and the same initial values. A
payload is *converted* to another shape by dropping values, or by adding them as unchanged. docs/api.md
specifies the conversion, and journal/extensions.md compares the designs.
"""

import itertools
import math
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedkin.protocol.errors import InvalidUploadError
from fedkin.protocol.int8 import (
    BLOCK_BYTES,
    BLOCK_HEADER_BYTES,
    NON_NEGATIVE_FLAG,
    VALUES_PER_BLOCK,
    Int8Schema,
    create_schema,
)
from fedkin.protocol.messages import Shape
from fedkin.protocol.reference_blend import blend_payloads
from fedkin.protocol.schema import (
    Buffer,
    Bytes,
    Encoding,
    Parameters,
    Schema,
    TensorSpec,
    load_parameters,
    view_bytes,
)

MAX_SHAPE_COUNT = 64


def describe_obstacle(earlier: Iterable[TensorSpec], later: Iterable[TensorSpec]) -> str | None:
    """Return None if `later` has all of `earlier`, with at least as many rows."""
    later_tensors = {tensor.name: tensor for tensor in later}
    for old in earlier:
        if (new := later_tensors.get(old.name)) is None:
            return f"tensor {old.name!r} is missing"
        if new.dtype != old.dtype:
            return f"tensor {old.name!r} has the dtype {new.dtype}, expected {old.dtype}"
        if len(new.shape) != len(old.shape) or new.shape[1:] != old.shape[1:] or new.shape < old.shape:
            return (
                f"tensor {old.name!r} has the shape {list(new.shape)}, but {list(old.shape)} can only grow "
                "along its first axis"
            )
    return None


def check_extension(earlier: Schema, later: Schema) -> None:
    """Raise `InvalidUploadError` unless the declared schema `later` can follow `earlier`."""
    if obstacle := describe_obstacle(earlier.tensors, later.tensors):
        raise InvalidUploadError(f"the parameters do not extend the federation's model: {obstacle}")
    if later.size_bytes == earlier.size_bytes:
        raise InvalidUploadError("the parameters add no value to the federation's model")
    later_names = {tensor.name for tensor in later.list_trained_tensors()}
    if any(tensor.name not in later_names for tensor in earlier.list_trained_tensors()):
        raise InvalidUploadError("a model that has only running statistics cannot get trained tensors")


def fill_parameters(parameters: Mapping[str, NDArray[Any]], defaults: Parameters) -> Parameters:
    """Return copies of `defaults`, with the tensors and the leading rows that `parameters` has too."""
    result = {name: array.copy() for name, array in defaults.items()}
    for name in result.keys() & parameters.keys():
        count = min(result[name].size, parameters[name].size)
        result[name].reshape(-1)[:count] = parameters[name].reshape(-1)[:count]
    return result


class Conversion:
    """Converts payloads from one shape to another."""

    def __init__(self, source: Schema, target: Schema, target_initial: Parameters) -> None:
        self.unchanged = np.zeros(target.size_bytes, np.uint8)
        """The payload of the initial parameters."""
        for name, array in target.unpack(self.unchanged).items():
            array[...] = target_initial.get(name, 0)
        self.ranges: list[tuple[int, int, int, bool]] = []
        """They cover the result: the offset, the source's, the size, and whether that is `unchanged`."""
        source_ranges = _locate_tensors(source)
        for name, (start, size) in _locate_tensors(target).items():
            source_start, source_size = source_ranges.get(name, (0, 0))
            self._add_range(start, source_start, min(size, source_size), is_added=False)
            self._add_range(start + source_size, start + source_size, size - source_size, is_added=True)
        self.mask_offsets, self.masks = np.zeros(0, np.int64), np.zeros(0, np.uint8)
        if isinstance(source, Int8Schema) and isinstance(target, Int8Schema):
            self._prepare_blocks(source, target, target_initial)

    def convert_payload(self, payload: Bytes) -> Bytes:
        converted = np.concatenate(
            [
                (self.unchanged if is_added else payload)[start:][:size]
                for _, start, size, is_added in self.ranges
            ]
        )
        converted[self.mask_offsets] &= self.masks
        return converted

    def _add_range(self, start: int, source_start: int, size: int, *, is_added: bool) -> None:
        if size <= 0:
            return
        if self.ranges and (last := self.ranges[-1])[3] == is_added and last[1] + last[2] == source_start:
            self.ranges[-1] = last[0], last[1], last[2] + size, is_added
        else:
            self.ranges.append((start, source_start, size, is_added))

    def _prepare_blocks(self, source: Int8Schema, target: Int8Schema, initial: Parameters) -> None:
        """A shared block loses its dropped levels, and a flag that added values contradict."""
        source_counts = {each.spec.name: math.prod(each.spec.shape) for each in source.encoded_tensors}
        blocks, masks = target.view_blocks(self.unchanged), dict[int, int]()
        for spec, block_range, _ in target.encoded_tensors:
            values, source_count = initial[spec.name].reshape(-1), source_counts.get(spec.name, 0)
            block_index, column = divmod(min(len(values), source_count), VALUES_PER_BLOCK)
            block_start = (block_range.start + block_index) * BLOCK_BYTES
            if len(values) < source_count and column:
                masks |= dict.fromkeys(
                    range(block_start + BLOCK_HEADER_BYTES + column, block_start + BLOCK_BYTES), 0
                )
            elif (values[source_count:] >= 0).all():
                blocks[block_range, 1] = NON_NEGATIVE_FLAG
            elif column:
                masks[block_start + 1] = NON_NEGATIVE_FLAG - 1
        self.mask_offsets = np.array(list(masks), np.int64)
        self.masks = np.array(list(masks.values()), np.uint8)


class Shapes:
    """Schemas and conversions by shape index, each made at its first use. Any thread may call the methods."""

    def __init__(self, encoding: Encoding, descriptions: Sequence[Shape], initial_payload: Buffer) -> None:
        """`descriptions` starts with the oldest shape, and `initial_payload` is that of the newest."""
        self.descriptions = descriptions
        self.newest_index = len(descriptions) - 1
        self._encoding = encoding
        self._initial_payloads = {self.newest_index: view_bytes(initial_payload)}
        self._schemas: dict[int, Schema] = {}
        self._conversions: dict[tuple[int, int], Conversion] = {}

    def get_schema(self, index: int) -> Schema:
        if schema := self._schemas.get(index):
            return schema
        declared = Schema(self.descriptions[index].tensors)
        schema = create_schema(self._encoding, declared, self.get_initial_payload(index))
        return self._schemas.setdefault(index, schema)

    def get_initial_payload(self, index: int) -> Bytes:
        """In the layout of the declared tensors, under every encoding."""
        return self._initial_payloads.setdefault(index, self.create_initial_payload(index))

    def create_initial_payload(self, index: int) -> Bytes:
        """As `get_initial_payload`, but a new copy is not cached."""
        if index in self._initial_payloads:
            return self._initial_payloads[index]
        newest = Schema(self.descriptions[-1].tensors).unpack(self._initial_payloads[self.newest_index])
        declared = Schema(self.descriptions[index].tensors)
        payload = np.empty(declared.size_bytes, np.uint8)
        for name, array in declared.unpack(payload).items():
            array.reshape(-1)[:] = newest[name].reshape(-1)[: array.size]
        return payload

    def get_initial_parameters(self, index: int) -> Parameters:
        """Return views, which the caller must not change."""
        return self.get_schema(index).declared.unpack(self.get_initial_payload(index))

    def find_index(self, initial_digest: str | None) -> int | None:
        digests = [each.initial_digest for each in self.descriptions]
        return digests.index(initial_digest) if initial_digest in digests else None

    def get_conversion(self, source_index: int, target_index: int) -> Conversion:
        if conversion := self._conversions.get(key := (source_index, target_index)):
            return conversion
        schemas = self.get_schema(source_index), self.get_schema(target_index)
        return self._conversions.setdefault(
            key, Conversion(*schemas, self.get_initial_parameters(target_index))
        )

    def convert_payload(self, payload: Bytes, source_index: int, target_index: int) -> Bytes:
        if source_index == target_index:
            return payload
        return self.get_conversion(source_index, target_index).convert_payload(payload)

    def blend_inputs(self, inputs: Iterator[tuple[int, Bytes]], weights: Sequence[float]) -> Bytes:
        """`blend_payloads` for pairs of a shape index and a payload. The model has the first one's shape."""
        target_index, first = next(inputs)
        others = (self.convert_payload(payload, index, target_index) for index, payload in inputs)
        return blend_payloads(self.get_schema(target_index), itertools.chain([first], others), weights)

    def parse_body(self, body: Buffer) -> tuple[int, Bytes]:
        """Return the shape index and the payload of a safetensors body. See `Schema.parse_body`."""
        newest = self.get_schema(self.newest_index)
        if not self.newest_index:
            return 0, newest.parse_body(body)
        data = view_bytes(body)
        for index in range(self.newest_index, -1, -1):
            header, size = (schema := self.get_schema(index)).header, schema.size_bytes
            if len(data) == len(header) + size and data[: len(header)].tobytes() == header:
                return index, data[len(header) :]
        newest.check_body_size(len(data))
        return self.pack_tensors(load_parameters(data.tobytes(), newest.max_body_bytes - newest.size_bytes))

    def pack_tensors(self, tensors: Parameters) -> tuple[int, Bytes]:
        """Like `parse_body`, for tensors in the federation's encoding. An error names the newest shape."""
        dimensions = {name: array.shape for name, array in tensors.items()}
        for index in range(self.newest_index + 1):
            if dimensions == {each.name: each.shape for each in self.get_schema(index).tensors}:
                break
        return index, self.get_schema(index).pack(tensors)


def _locate_tensors(schema: Schema) -> dict[str, tuple[int, int]]:
    """Return the offset and the size of each declared tensor's bytes in a payload, in order."""
    ranges = {name: (start, stop - start) for name, (start, stop) in schema.offsets.items()}
    if not isinstance(schema, Int8Schema):
        return ranges
    del ranges[schema.blocks_name]
    return {
        spec.name: (blocks.start * BLOCK_BYTES, (blocks.stop - blocks.start) * BLOCK_BYTES)
        for spec, blocks, _ in schema.encoded_tensors
    } | ranges
