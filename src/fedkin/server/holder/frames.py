"""The two requests of a round, and their frames on a peer channel. Every field is an array.

store: federation id, upload count, fragment size; the uploads; their fragments
reply: the incarnation that has synced them, or 0

blend: federation id, slice index, row count, input count; each row's input count; inputs; weights
reply: an `InputState` for each input; the slice of each row whose inputs are all present
"""

import enum
import itertools
from typing import NamedTuple, Protocol, TypeAlias

import numpy as np
from numpy.typing import NDArray

from fedkin.cluster.network.channel import NO_EXTENTS, Channel, Extents, get_extents
from fedkin.compiled.memory import Integers, get_address
from fedkin.protocol.schema import Bytes
from fedkin.server.holder.codec import EncodedFragments
from fedkin.storage.key_table import KEY_DTYPE

MAX_ROUND_ROWS = 32
UPLOAD_DTYPE = np.dtype([("key", KEY_DTYPE), ("upload_id", "<i8"), ("client_index", "<i8")])
"""The key is the attempt id. The upload id is 0 until the commit, and the client index is -1 in an import."""
Uploads: TypeAlias = NDArray[np.void]


class InputState(enum.IntEnum):
    PRESENT = 0
    MISSING = 1
    LOST = 2


class BlendRows(NamedTuple):
    """The inputs of several models, one model after another, each with its client's own upload first."""

    input_counts: Integers
    inputs: Uploads
    weights: NDArray[np.float64]

    def list_complete_rows(self, states: Bytes) -> list[int]:
        data = states.tobytes()
        ends = itertools.accumulate(counts := self.input_counts.tolist())
        return [row for row, end in enumerate(ends) if data.count(0, end - counts[row], end) == counts[row]]


class BlendReply(NamedTuple):
    states: Bytes
    slices: Bytes
    """By row. Only the complete rows are defined."""


class FrameHandler(Protocol):
    def store_locally(self, federation_id: int, uploads: Uploads, fragments: EncodedFragments) -> int: ...

    def blend_slice(self, federation_id: int, slice_index: int, rows: BlendRows) -> BlendReply: ...


class StoreRequest(NamedTuple):
    federation_id: int
    uploads: Uploads
    fragments: EncodedFragments

    def call_locally(self, holder: FrameHandler) -> int:
        return holder.store_locally(*self)

    def call_peer(self, channel: Channel) -> int:
        prefix = np.array([self.federation_id, len(self.uploads), self.fragments.fragment_size])
        reply = np.empty(1, np.uint64)
        sent = np.concatenate([get_extents(prefix, self.uploads), self.fragments.extents])
        channel.transfer(sent, get_extents(reply))
        return int(reply[0])


class BlendRequest(NamedTuple):
    federation_id: int
    slice_index: int
    slice_size: int
    rows: BlendRows

    def call_locally(self, holder: FrameHandler) -> BlendReply:
        return holder.blend_slice(self.federation_id, self.slice_index, self.rows)

    def call_peer(self, channel: Channel) -> BlendReply:
        row_count, input_count = len(self.rows.input_counts), len(self.rows.inputs)
        prefix = np.array([self.federation_id, self.slice_index, row_count, input_count])
        reply = BlendReply(np.empty(input_count, np.uint8), np.empty((row_count, self.slice_size), np.uint8))
        channel.transfer(get_extents(prefix, *self.rows), get_extents(reply.states))
        channel.transfer(NO_EXTENTS, _list_slice_extents(self.rows, reply))
        return reply


def serve_blends(holder: FrameHandler, channel: Channel) -> None:
    prefix = np.empty(4, np.int64)
    channel.transfer(NO_EXTENTS, get_extents(prefix))
    while True:
        federation_id, slice_index, row_count, input_count = prefix.tolist()
        if not 0 < row_count <= MAX_ROUND_ROWS or not 0 < input_count < 2**16:
            raise ConnectionError(f"invalid frame: {row_count} rows with {input_count} inputs")
        rows = BlendRows(
            np.empty(row_count, np.int64), np.empty(input_count, UPLOAD_DTYPE), np.empty(input_count)
        )
        channel.transfer(NO_EXTENTS, get_extents(*rows))
        counts = rows.input_counts.tolist()
        if min(counts) < 1 or sum(counts) != input_count:
            raise ConnectionError(f"invalid frame: input counts {counts} for {input_count} inputs")
        reply = holder.blend_slice(federation_id, slice_index, rows)
        sent = np.concatenate([get_extents(reply.states), _list_slice_extents(rows, reply)])
        channel.transfer(sent, get_extents(prefix))


def _list_slice_extents(rows: BlendRows, reply: BlendReply) -> Extents:
    address, size = get_address(reply.slices.reshape(-1)), reply.slices.shape[1]
    extents = [(address + row * size, size) for row in rows.list_complete_rows(reply.states)]
    return np.array(extents, np.int64).reshape(-1, 2)
