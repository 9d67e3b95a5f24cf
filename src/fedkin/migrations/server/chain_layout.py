"""Recovers an upload from the parts of `fedkin.migrations.ledger.chain_placement`."""

import asyncio
from collections import defaultdict
from collections.abc import Mapping, Sequence
from typing import TypeAlias

import msgspec
import numpy as np

from fedkin.cluster.network.peers import PeerError
from fedkin.compiled.memory import get_row_addresses, round_up
from fedkin.ledger.state import Upload
from fedkin.migrations.ledger.chain_placement import (
    PARITY_PART,
    WHOLE_FRAGMENT_PART,
    get_part_key,
    get_placement,
)
from fedkin.protocol.errors import FedkinError
from fedkin.protocol.schema import Bytes
from fedkin.server.holder.reader import UploadReader, create_read_error, get_payload_sizes
from fedkin.server.holder.symbols import list_fragment_views
from fedkin.server.state.context import NodeContext
from fedkin.storage.erasure import SYMBOL_ALIGNMENT_BYTES, convert_symbols

Address: TypeAlias = tuple[int, bytes]
"""A node, and a key in its store."""
Received: TypeAlias = dict[Address, Bytes | None]
"""None for a part that its node lacks."""

_SLICE_ALIGNMENT_BYTES = 64


class ReadParts(msgspec.Struct, frozen=True, array_like=True):
    """Like `ReadFragments`, from the segments of format version 1."""

    keys: bytes


class ChainLayout:
    def __init__(self, node_count: int, payload_size: int) -> None:
        self._node_count = node_count
        self._payload_size = payload_size
        self._slice_size = round_up(-(-payload_size // node_count), _SLICE_ALIGNMENT_BYTES)

    def choose_fragments(self, upload: Upload, nodes: Sequence[int], received: Received) -> list[Address]:
        def is_available(address: tuple[int, int]) -> bool:
            return received.get((address[0], get_part_key(upload.attempt_id, address[1])), True) is not None

        placement = get_placement(self._node_count, upload.data_fragment_count, upload.target_mask)
        parts = placement.choose_raw_parts(nodes, is_available) or placement.choose_coded_parts(
            nodes, is_available
        )
        return [(node, get_part_key(upload.attempt_id, part)) for node, part in parts or ()]

    def decode_fragments(self, upload: Upload, fragments: Mapping[Address, Bytes]) -> Bytes:
        placement = get_placement(self._node_count, upload.data_fragment_count, upload.target_mask)
        size = self._slice_size
        slices: dict[int, Bytes] = {}
        parity: dict[int, Bytes] = {}
        for (node, key), data in fragments.items():
            if (part := key[0] - 1) == WHOLE_FRAGMENT_PART:
                slices |= {
                    index: data[rank * size :][:size] for rank, index in enumerate(placement.slices[node])
                }
                parity[node] = data[size:]
            elif part < PARITY_PART:
                slices[part] = data
            else:
                parity[node] = data
        if len(slices) < self._node_count:
            padded = decode_stripes(self._node_count, {node: (slices[node], parity[node]) for node in parity})
        else:
            padded = np.stack([slices[index] for index in range(self._node_count)])
        return padded.reshape(-1)[: self._payload_size]


async def read_chain_payloads(
    context: NodeContext, reader: UploadReader, uploads: Sequence[Upload]
) -> list[Bytes | FedkinError]:
    """Request parts, and choose again while a node lacks one or fails. The caller verifies the digests."""
    all_nodes, sizes = (
        range(context.state.cluster.configuration.node_count),
        get_payload_sizes(context, uploads),
    )
    nodes = reader.rank_sources(all_nodes)
    layouts = [ChainLayout(len(all_nodes), size) for size in sizes.tolist()]
    replies: list[Received] = [{} for _ in uploads]

    async def fetch_from_node(node: int, requested: list[tuple[Received, bytes]]) -> None:
        request = ReadParts(b"".join(key for _, key in requested))
        try:
            parts = await reader.request_fragments(node, request, int(sizes.sum()))
        except PeerError:
            nodes.remove(node)
            return
        for (received, key), part in zip(requested, list_fragment_views(parts), strict=True):
            received[node, key] = part if len(part) else None

    def decode_upload(layout: ChainLayout, upload: Upload, received: Received) -> Bytes | FedkinError:
        if addresses := layout.choose_fragments(upload, nodes, received):
            parts = {each: part for each in addresses if (part := received[each]) is not None}
            return layout.decode_fragments(upload, parts)
        return create_read_error(upload, is_lost=not layout.choose_fragments(upload, all_nodes, received))

    while True:
        requests = defaultdict(list)
        for layout, upload, received in zip(layouts, uploads, replies, strict=True):
            for node, key in layout.choose_fragments(upload, nodes, received) - received.keys():
                requests[node].append((received, key))
        if not requests:
            return await asyncio.to_thread(list, map(decode_upload, layouts, uploads, replies))
        await asyncio.gather(*map(fetch_from_node, requests, requests.values()))


def decode_stripes(node_count: int, fragments: Mapping[int, tuple[Bytes, Bytes]]) -> Bytes:
    """Return all slices, given the slice and the parity of as many nodes as the code has data symbols.

    With k data symbols each slice is cut into k pieces. Stripe s has N symbols, and symbol r is on node
    (s + r) mod N. For r < k it is piece r of that node's slice, and its parity has the others in order.
    """
    count, slice_size = len(fragments), len(next(iter(fragments.values()))[0])
    piece_size = -(-slice_size // count)
    width = round_up(piece_size, SYMBOL_ALIGNMENT_BYTES)
    symbols = np.zeros((count, node_count, width), np.uint8)
    for rank, (data, parity) in enumerate(fragments.values()):
        pieces = np.concatenate([np.pad(data, (0, count * piece_size - slice_size)), parity])
        symbols[rank, :, :piece_size] = pieces.reshape(node_count, piece_size)
    decoded = np.empty((node_count, count, width), np.uint8)
    sources = get_row_addresses(symbols.reshape(-1, width)).reshape(count, node_count)
    targets = get_row_addresses(decoded.reshape(-1, width)).reshape(node_count, count)
    ranks = np.arange(count)
    for stripe in range(node_count):
        held = tuple((node - stripe) % node_count for node in fragments)
        owners = (stripe + ranks) % node_count
        convert_symbols(
            held, sources[ranks, held][None], tuple(range(count)), targets[owners, ranks][None], width
        )
    return decoded[:, :, :piece_size].reshape(node_count, -1)[:, :slice_size]
