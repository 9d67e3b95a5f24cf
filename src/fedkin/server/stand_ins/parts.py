"""Which node decodes which upload of a lost slice, and which blends which part of it. All pure.

Nodes that see the same failures choose the same stand-ins. If they differ, work is only repeated.
"""

import functools
import itertools
import random

import msgspec

from fedkin.ledger.placement.grid import SYMBOLS_PER_SLICE, Grid
from fedkin.protocol.schema import MAX_PAYLOAD_BYTES
from fedkin.storage.erasure import SYMBOL_ALIGNMENT_BYTES

MIN_PART_BYTES = 3072
"""Each part repeats the list of inputs, which has about 800 bytes for each model."""
_PART_ALIGNMENT_BYTES = 64
"""See `blend_rows`."""
_BUCKET_COUNT = 256


class Part(msgspec.Struct, frozen=True, array_like=True, cache_hash=True, gc=False):
    """Bytes `start` to `end` of a slice, in the uploads of one size."""

    layout_tag: int
    slice_index: int
    symbol_size: int
    start: int
    end: int

    def __post_init__(self) -> None:
        is_aligned = not (
            self.symbol_size % SYMBOL_ALIGNMENT_BYTES or (self.start | self.end) % _PART_ALIGNMENT_BYTES
        )
        if not (
            is_aligned
            and self.slice_index >= 0
            and 0 <= self.start < self.end <= self.slice_size <= MAX_PAYLOAD_BYTES
        ):
            raise ValueError(f"{self} is no aligned range of a slice")

    @property
    def size(self) -> int:
        return self.end - self.start

    @property
    def slice_size(self) -> int:
        return SYMBOLS_PER_SLICE * self.symbol_size


def create_whole_slice(layout_tag: int, slice_index: int, symbol_size: int) -> Part:
    return Part(layout_tag, slice_index, symbol_size, 0, SYMBOLS_PER_SLICE * symbol_size)


@functools.lru_cache(maxsize=4096)
def split_slice(grid: Grid, whole: Part) -> tuple[Part, ...]:
    """The parts do not depend on which nodes are up, so a further failure moves only that node's parts."""
    count = max(
        1, min(whole.size // MIN_PART_BYTES, grid.node_count - len(grid.list_holders(whole.slice_index)))
    )
    block_count = whole.size // _PART_ALIGNMENT_BYTES
    bounds = [block_count * index // count * _PART_ALIGNMENT_BYTES for index in range(count + 1)]
    return tuple(
        msgspec.structs.replace(whole, start=start, end=end) for start, end in itertools.pairwise(bounds)
    )


@functools.lru_cache(maxsize=256)
def assign_buckets(grid: Grid, slice_index: int, nodes: frozenset[int]) -> tuple[int, ...]:
    """Return one of `nodes` for each bucket. An upload's bucket is the last byte of its attempt id.

    The buckets go in turn to the nodes that do not hold the slice. Those of an absent node are scattered.
    """
    holders = grid.list_holders(slice_index)
    others = [node for node in range(grid.node_count) if node not in holders]

    def choose_node(bucket: int) -> int:
        if (node := others[bucket % len(others)]) in nodes:
            return node
        return next(
            each for each in random.Random(bucket).sample(others, len(others)) + holders if each in nodes
        )

    return tuple(map(choose_node, range(_BUCKET_COUNT)))


def find_part_bucket(grid: Grid, federation_id: int, part: Part) -> int | None:
    """Return None unless `split_slice` yields `part`."""
    parts = split_slice(grid, create_whole_slice(part.layout_tag, part.slice_index, part.symbol_size))
    return get_part_bucket(federation_id, parts.index(part)) if part in parts else None


def get_part_bucket(federation_id: int, part_index: int) -> int:
    """The parts of a federation have consecutive buckets, and small federations start at different ones."""
    return federation_id % (_BUCKET_COUNT // 2) + part_index
