"""A rotated Reed-Solomon code in which the fragment of node i starts with raw slice i of the payload.

With N nodes and k data fragments, each slice is cut into k pieces. Stripe s has N symbols, and symbol r
is on node (s + r) mod N. For r < k it is piece r of that node's slice; the others are parity. Every node
holds one symbol of every stripe, so any k fragments recover the payload. A fragment is the node's slice
followed by its parity symbols in the order of r. See journal/erasure-code.md.
"""

import functools
import math
from collections.abc import Mapping
from typing import cast

import numpy as np
from pyeclib.ec_iface import ECDriver

from fedkin.protocol.schema import Buffer, Bytes, view_bytes

SLICE_ALIGNMENT_BYTES = 64
# pyeclib holds the GIL. One call for 64 MiB would stop the event loop even from a worker thread.
_MAX_CALL_BYTES = 4 * 2**20


def get_slice_size(payload_size: int, node_count: int, alignment_bytes: int = SLICE_ALIGNMENT_BYTES) -> int:
    """Return the size of every slice. The payload is zero-padded to `node_count` slices."""
    alignment_bytes = math.lcm(alignment_bytes, SLICE_ALIGNMENT_BYTES)
    return -(-payload_size // (node_count * alignment_bytes)) * alignment_bytes


class ErasureCode:
    """Encodes and decodes payloads of one size. Thread-safe."""

    def __init__(self, payload_size: int, node_count: int, data_fragment_count: int) -> None:
        if payload_size < 1 or not 1 <= data_fragment_count <= node_count:
            raise ValueError(
                f"invalid code: payload_size {payload_size} must be positive and data_fragment_count "
                f"{data_fragment_count} must be between 1 and node_count {node_count}"
            )
        self.payload_size = payload_size
        self.node_count = node_count
        self.data_fragment_count = data_fragment_count
        self.slice_size = get_slice_size(payload_size, node_count)
        self._piece_size = -(-self.slice_size // data_fragment_count)
        self.fragment_size = self.slice_size + (node_count - data_fragment_count) * self._piece_size
        if 1 < data_fragment_count < node_count:
            self._driver = ECDriver(
                k=data_fragment_count, m=node_count - data_fragment_count, ec_type="isa_l_rs_cauchy"
            )
            # pyeclib's headers depend only on sizes and the symbol index, so fragments omit them.
            symbols = self._driver.encode(bytes(data_fragment_count * self._piece_size))
            self._symbol_headers = [symbol[: -self._piece_size] for symbol in symbols]

    def encode(self, payload: Buffer) -> list[list[Bytes]]:
        """Return, for each node, the slice and the parity whose concatenation is its fragment."""
        slices = self._split_payload(view_bytes(payload))
        parity = self._compute_parity(slices).reshape(self.node_count, -1)
        return [[slices[node], parity[node]] for node in range(self.node_count)]

    def decode(self, fragments: Mapping[int, Buffer]) -> Bytes:
        """Return the payload, given at least `data_fragment_count` fragments by node index."""
        arrays = {node: view_bytes(fragment) for node, fragment in fragments.items()}
        self._validate_fragments(arrays)
        slices = np.empty((self.node_count, self.slice_size), np.uint8)
        for node, fragment in arrays.items():
            slices[node] = fragment[: self.slice_size]
        for stripe in range(self.node_count):
            owners = [(stripe + piece) % self.node_count for piece in range(self.data_fragment_count)]
            if all(node in arrays for node in owners):
                continue
            pieces = self._decode_stripe(stripe, arrays)
            for piece, node in enumerate(owners):
                if node not in arrays:
                    target = self._get_piece(slices[node], piece)
                    target[:] = pieces[piece, : len(target)]
        return slices.reshape(-1)[: self.payload_size]

    def _split_payload(self, payload: Bytes) -> Bytes:
        """Return the (slice, byte) matrix, which is a view of `payload` unless that needs padding."""
        if len(payload) != self.payload_size:
            raise ValueError(f"payload has {len(payload)} bytes, expected {self.payload_size}")
        if padding_size := self.node_count * self.slice_size - len(payload):
            payload = np.concatenate([payload, np.zeros(padding_size, np.uint8)])
        return payload.reshape(self.node_count, self.slice_size)

    def _get_piece(self, slice_bytes: Bytes, piece: int) -> Bytes:
        """Return a view of one piece of each slice. The last may be short; the code pads them with zeros."""
        return slice_bytes[..., piece * self._piece_size : (piece + 1) * self._piece_size]

    def _compute_parity(self, slices: Bytes) -> Bytes:
        """Return the (node, symbol, byte) array of the parity symbols.

        The code works on each byte column alone, so one library call encodes several stripes side by side.
        """
        node_count, data_count = self.node_count, self.data_fragment_count
        parity = np.empty((node_count, node_count - data_count, self._piece_size), np.uint8)
        if data_count == node_count:
            return parity
        rows = np.empty((data_count, node_count, self._piece_size), np.uint8)
        for piece, row in enumerate(rows):
            pieces = self._get_piece(slices, piece)
            size = pieces.shape[1]
            np.concatenate([pieces[piece:], pieces[:piece]], out=row[:, :size])
            row[:, size:] = 0
        stripe_count = max(1, _MAX_CALL_BYTES // self.slice_size)
        for start in range(0, node_count, stripe_count):
            stripes = rows[:, start : start + stripe_count]
            nodes = np.arange(start, start + stripes.shape[1])
            # pyeclib reads a NumPy array in place; its annotation says bytes.
            data = cast(bytes, stripes.ravel())
            symbols = self._driver.encode(data) if data_count > 1 else [data] * node_count
            for symbol in range(data_count, node_count):
                values = view_bytes(symbols[symbol])[-stripes[0].size :].reshape(stripes[0].shape)
                parity[(nodes + symbol) % node_count, symbol - data_count] = values
        return parity

    def _decode_stripe(self, stripe: int, fragments: Mapping[int, Bytes]) -> Bytes:
        """Return the (piece, byte) matrix of one stripe."""
        data_count = self.data_fragment_count
        symbols = {}
        for symbol in sorted((node - stripe) % self.node_count for node in fragments)[:data_count]:
            fragment = fragments[(stripe + symbol) % self.node_count]
            if symbol < data_count:
                symbols[symbol] = self._get_piece(fragment[: self.slice_size], symbol)
            else:
                symbols[symbol] = self._get_piece(fragment[self.slice_size :], symbol - data_count)
        if data_count == 1:
            return symbols.popitem()[1].reshape(1, -1)
        framed = [
            b"".join((self._symbol_headers[symbol], data.data, bytes(self._piece_size - len(data))))
            for symbol, data in symbols.items()
        ]
        return view_bytes(self._driver.decode(framed)).reshape(data_count, self._piece_size)

    def _validate_fragments(self, fragments: Mapping[int, Bytes]) -> None:
        if len(fragments) < self.data_fragment_count:
            raise ValueError(f"got {len(fragments)} fragments, expected at least {self.data_fragment_count}")
        for node, fragment in fragments.items():
            if not 0 <= node < self.node_count:
                raise ValueError(f"node index {node} is outside 0 to {self.node_count - 1}")
            if len(fragment) != self.fragment_size:
                raise ValueError(
                    f"fragment of node {node} has {len(fragment)} bytes, expected {self.fragment_size}"
                )


@functools.lru_cache(maxsize=256)
def get_code(payload_size: int, node_count: int, data_fragment_count: int) -> ErasureCode:
    return ErasureCode(payload_size, node_count, data_fragment_count)
