"""Recovers an upload from the parts of `fedkin.ledger.placement.chain`."""

from collections.abc import Mapping, Sequence

import msgspec
import numpy as np

from fedkin.compiled.memory import get_row_addresses, round_up
from fedkin.ledger.placement.chain import PARITY_PART, WHOLE_FRAGMENT_PART, get_part_key, get_placement
from fedkin.ledger.state import Upload
from fedkin.protocol.schema import Bytes
from fedkin.server.holder.codec import FragmentCodec
from fedkin.server.holder.reader import Address, Received
from fedkin.storage.erasure import SYMBOL_ALIGNMENT_BYTES, convert_symbols

_SLICE_ALIGNMENT_BYTES = 64


class ReadParts(msgspec.Struct, frozen=True, array_like=True):
    """Like `ReadFragments`, from the segments of format version 1."""

    keys: bytes


class ChainLayout:
    def __init__(self, codec: FragmentCodec) -> None:
        self._node_count = codec.grid.node_count
        self._payload_size = codec.payload_size
        self._slice_size = round_up(-(-codec.payload_size // self._node_count), _SLICE_ALIGNMENT_BYTES)

    def create_request(self, keys: bytes) -> msgspec.Struct:
        return ReadParts(keys)

    def choose_fragments(self, upload: Upload, nodes: Sequence[int], received: Received) -> list[Address]:
        def is_available(address: tuple[int, int]) -> bool:
            return received.get((address[0], get_part_key(upload.attempt_id, address[1])), True) is not None

        placement = get_placement(self._node_count, upload.data_fragment_count, upload.target_mask)
        parts = placement.choose_raw_parts(nodes, is_available) or placement.choose_coded_parts(
            nodes, is_available
        )
        return [(node, get_part_key(upload.attempt_id, part)) for node, part in parts or ()]

    def decode_uploads(self, fragments: Sequence[tuple[Upload, Mapping[Address, Bytes]]]) -> list[Bytes]:
        return [self.decode_fragments(upload, each) for upload, each in fragments]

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
