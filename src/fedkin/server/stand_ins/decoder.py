"""Decodes the lost slice of this node's share of the uploads, once for all nodes that blend a part of it."""

import asyncio
from collections.abc import Callable, Collection

import msgspec
import numpy as np
from prometheus_client import Counter

from fedkin.cluster.network.frames import MAX_FRAME_BYTES
from fedkin.cluster.network.peers import PeerError
from fedkin.compiled.memory import Integers
from fedkin.ledger.placement.configuration import Configuration
from fedkin.ledger.placement.grid import SYMBOLS_PER_SLICE, Grid
from fedkin.ledger.placement.keys import KEY_BYTES, create_keys
from fedkin.protocol.schema import Bytes
from fedkin.server.holder.reader import FragmentReply, UploadReader, create_fragment_reply
from fedkin.server.stand_ins.part_cache import Entry, Item, PartCache, wait_for_addresses
from fedkin.server.stand_ins.parts import Part, create_whole_slice
from fedkin.server.state.context import NodeContext
from fedkin.storage.key_table import KEY_DTYPE
from fedkin.storage.records import Fragments

_DECODES = Counter("fedkin_decoded_uploads", "Uploads of which this node has decoded a slice for a blend.")


class DecodeParts(msgspec.Struct, frozen=True, array_like=True):
    """The reply is a `FragmentReply`."""

    groups: list[tuple[Part, bytes]]
    """Each part with the attempt ids of its uploads."""


class SliceDecoder:
    """Like a holder, it trusts the checksums and tags of fragments, and so needs no upload's record."""

    def __init__(self, context: NodeContext, reader: UploadReader, get_max_bytes: Callable[[], int]) -> None:
        self.cache = PartCache(self._decode_slices, get_max_bytes, batch_slice_bytes=2**22, stream_count=8)
        self._context = context
        self._reader = reader
        context.peers.register_on_data_loop(DecodeParts, self._serve_parts)

    async def _serve_parts(self, request: DecodeParts, buffers: list[Bytes]) -> FragmentReply:
        groups, entries, ranges = request.groups, [], []
        if (
            any(len(ids) % KEY_BYTES for _, ids in groups)
            or sum(len(ids) // KEY_BYTES * part.slice_size for part, ids in groups) > MAX_FRAME_BYTES
        ):
            raise PeerError(
                f"expected ids of {KEY_BYTES} bytes, and slices of at most {MAX_FRAME_BYTES} bytes"
            )
        for part, ids in groups:
            source, attempt_ids = (part.layout_tag, part.slice_index), np.frombuffer(ids, KEY_DTYPE).tolist()
            whole = create_whole_slice(*source, part.symbol_size)
            entries += self.cache.request_entries(whole, attempt_ids, lambda _, source=source: source)  # type: ignore[misc]
            ranges += [(part.start, part.size)] * len(attempt_ids)
        addresses = np.array(await wait_for_addresses(entries), np.int64)
        starts, sizes = np.array(ranges, np.int64).reshape(-1, 2).T
        return await asyncio.to_thread(_copy_parts, addresses + starts, sizes * (addresses != 0), entries)

    async def _decode_slices(self, source: tuple[int, int], items: list[Item]) -> Fragments:
        configuration, first = find_configuration(self._context, *source), source[1] * SYMBOLS_PER_SLICE
        attempt_ids = np.frombuffer(b"".join(each for each, _ in items), KEY_DTYPE)
        slices, _ = await self._reader.read_symbols(
            configuration,
            create_keys(attempt_ids, configuration.layout_tag),
            np.array([part.symbol_size for _, part in items]),
            configuration.grid.standard_parity_count,
            range(first, first + SYMBOLS_PER_SLICE),
        )
        _DECODES.inc(int(np.count_nonzero(slices.sizes)))
        return slices


def _copy_parts(addresses: Integers, sizes: Integers, entries: list[Entry]) -> FragmentReply:
    """`entries` own the `addresses`, also if the request is cancelled."""
    return create_fragment_reply(addresses, sizes)


def list_stand_ins(context: NodeContext, grid: Grid, failed_nodes: Collection[int] = ()) -> frozenset[int]:
    """A stand-in needs no working disk. One that is cut off from a quorum would reach too few fragments."""
    ranks = {
        node: (status.is_partitioned, status.is_lagging)
        for node, status in context.peers.get_serving_nodes().items()
        if node < grid.node_count and node not in failed_nodes
    }
    best_rank = min(ranks.values(), default=None)
    return frozenset(node for node, rank in ranks.items() if rank == best_rank)


def find_configuration(context: NodeContext, layout_tag: int, slice_index: int) -> Configuration:
    """Raises `PeerError` unless other nodes can stand in for the slice."""
    for each in context.state.cluster.list_configurations():
        if each.layout_tag == layout_tag and max(slice_index, 1) < each.grid.slice_count:
            return each
    raise PeerError(f"this node knows no layout {layout_tag} with a slice {slice_index} and others")
