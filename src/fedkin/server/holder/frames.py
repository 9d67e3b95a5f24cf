"""The two requests of a round, and their frames on a peer channel. Every field is an array.

store: the item count; the items; their bytes
reply: the incarnation that has synced them, or 0

blend: layout tag, slice index, `may_load`, row count, input count; by row the federation ids, the shape
       indexes, the slice sizes and the input counts; the inputs; the weights
reply: an `InputState` for each input; the slice of each row whose inputs are all present
"""

import enum
import itertools
from typing import Any, NamedTuple, Protocol, TypeAlias

import numpy as np
from numpy.typing import NDArray

from fedkin.cluster.network.channel import NO_EXTENTS, Channel, Extents, get_extents
from fedkin.compiled.memory import Integers, get_address
from fedkin.protocol.schema import MAX_PAYLOAD_BYTES, Bytes
from fedkin.storage.key_table import KEY_DTYPE

MAX_ROUND_ROWS = 128
MAX_ITEM_COUNT = 2 * MAX_ROUND_ROWS
MAX_FRAME_BYTES = 2 * (MAX_PAYLOAD_BYTES + 2**16)
"""A round can have a read and an upload of the largest model, each with its padding."""
UPLOAD_DTYPE = np.dtype([("key", KEY_DTYPE), ("upload_id", "<i8"), ("client_index", "<i8")])
"""The key is the attempt id. The upload id is 0 until the commit."""
Uploads: TypeAlias = NDArray[np.void]
ITEM_DTYPE = np.dtype(
    [("key", KEY_DTYPE), *((name, "<i8") for name in ("federation_id", "client_index", "size", "slice_size"))]
)
"""The key has its tag, and the size is a multiple of 64. The receiver caches the first `slice_size` bytes."""
Items: TypeAlias = NDArray[np.void]


class InputState(enum.IntEnum):
    PRESENT = 0
    MISSING = 1
    LOST = 2


class BlendRows(NamedTuple):
    """The inputs of several models, one model after another, each with its client's own upload first."""

    input_counts: Integers
    inputs: Uploads
    weights: NDArray[np.float64]

    def select_rows(self, rows: list[int]) -> "BlendRows":
        """`rows` are in ascending order."""
        is_selected = np.zeros(len(self.input_counts), bool)
        is_selected[rows] = True
        is_input = is_selected.repeat(self.input_counts)
        return BlendRows(self.input_counts[rows], self.inputs[is_input], self.weights[is_input])

    def list_complete_rows(self, states: Bytes) -> list[int]:
        data = states.tobytes()
        if data.count(0) == len(data):
            return list(range(len(self.input_counts)))
        ends = itertools.accumulate(counts := self.input_counts.tolist())
        return [row for row, end in enumerate(ends) if data.count(0, end - counts[row], end) == counts[row]]


class BlendReply(NamedTuple):
    """The reply of the stand-ins, for the rows of one federation."""

    states: Bytes
    slices: Bytes
    """By row. Only the complete rows are defined."""


class FrameHandler(Protocol):
    def store_locally(self, request: "StoreRequest") -> int: ...

    def blend_slice(self, request: "BlendRequest") -> Bytes: ...


class StoreRequest(NamedTuple):
    """Both calls return the incarnation that has synced the items, or 0."""

    extents: Extents
    """The frame. The first extent has the item count and the items, and no other one spans two items."""
    buffers: Any
    """The memory of `extents`."""

    @classmethod
    def from_items(cls, items: Items, values: list[Bytes]) -> "StoreRequest":
        head = len(items).to_bytes(8, "little") + items.tobytes()
        return cls(get_extents(head, *values), (head, values))

    def call_locally(self, holder: FrameHandler) -> int:
        return holder.store_locally(self)

    def call_peer(self, channel: Channel) -> int:
        return channel.request_integer(self.extents)


class BlendRequest(NamedTuple):
    """Both calls write the slice of each complete row to its output, and return the inputs' states."""

    layout_tag: int
    slice_index: int
    may_load: bool
    """Whether the holder may read inputs from its disk. Such a request has the rows of one federation."""
    federation_ids: Integers
    shape_indexes: Integers
    """All inputs of a row have this shape."""
    slice_sizes: Integers
    rows: BlendRows
    outputs: Integers
    buffers: Any
    """The memory of `outputs`."""

    def call_locally(self, holder: FrameHandler) -> Bytes:
        return holder.blend_slice(self)

    def call_peer(self, channel: Channel) -> Bytes:
        rows, states = self.rows, np.empty(len(self.rows.inputs), np.uint8)
        prefix = np.array([self.layout_tag, self.slice_index, self.may_load, len(self.outputs), len(states)])
        channel.transfer(
            get_extents(prefix, self.federation_ids, self.shape_indexes, self.slice_sizes, *rows),
            get_extents(states),
        )
        channel.transfer(NO_EXTENTS, self.list_slice_extents(states))
        return states

    def list_slice_extents(self, states: Bytes) -> Extents:
        extents = np.array([self.outputs, self.slice_sizes]).T
        rows = self.rows.list_complete_rows(states)
        return extents if len(rows) == len(extents) else extents[rows]


def allocate_outputs(slice_sizes: Integers) -> tuple[Integers, Bytes]:
    """Return the last two fields of a `BlendRequest`."""
    ends = slice_sizes.cumsum()
    buffer = np.empty(ends[-1], np.uint8)
    return get_address(buffer) + ends - slice_sizes, buffer


def serve_blends(holder: FrameHandler, channel: Channel) -> None:
    prefix = np.empty(5, np.int64)
    prefix_extents = get_extents(prefix)
    while True:
        channel.transfer(NO_EXTENTS, prefix_extents)
        _serve_blend(holder, channel, *prefix.tolist())


def _serve_blend(
    holder: FrameHandler,
    channel: Channel,
    layout_tag: int,
    slice_index: int,
    may_load: int,
    row_count: int,
    input_count: int,
) -> None:
    if not 0 < row_count <= MAX_ROUND_ROWS or not 0 < input_count < 2**16:
        raise ConnectionError(f"invalid frame: {row_count} rows with {input_count} inputs")
    federation_ids, shape_indexes, slice_sizes, input_counts = columns = np.empty((4, row_count), np.int64)
    rows = BlendRows(input_counts, np.empty(input_count, UPLOAD_DTYPE), np.empty(input_count))
    channel.transfer(NO_EXTENTS, get_extents(columns, rows.inputs, rows.weights))
    ids, indexes, sizes, counts = columns.tolist()
    if min(counts) < 1 or sum(counts) != input_count:
        raise ConnectionError(f"invalid frame: input counts {counts} for {input_count} inputs")
    if min(sizes) < 1 or sum(sizes) > MAX_FRAME_BYTES:
        raise ConnectionError(f"invalid frame: slice sizes {sizes}")
    if may_load and len(set(zip(ids, indexes, sizes, strict=True))) > 1:
        raise ConnectionError(f"invalid frame: may_load with federation ids {ids} and slice sizes {sizes}")
    outputs = allocate_outputs(slice_sizes)
    request = BlendRequest(
        layout_tag, slice_index, bool(may_load), federation_ids, shape_indexes, slice_sizes, rows, *outputs
    )
    states = holder.blend_slice(request)
    channel.transfer(np.concatenate([get_extents(states), request.list_slice_extents(states)]), NO_EXTENTS)
