"""A node that stores two raw slices and one parity slice on five nodes, instead of three raw slices.

It takes the arguments of `fedkin`, for example as `node_command` of `LocalCluster`. Its data directories open
only with this program. journal/placement.md has the comparison.

The parity is that of a Reed-Solomon code with five data and five parity slices. Any two nodes have at least
three distinct raw slices and two parity slices, so four replies suffice and one is spare.
"""

import functools

import numpy as np
from pyeclib.ec_iface import ECDriver

from fedkin.cli import main
from fedkin.ledger import placement
from fedkin.protocol.schema import compute_digest, view_bytes
from fedkin.server.federations import FederationRuntime
from fedkin.server.slices import reader
from fedkin.server.sync import distribution

SLICE_COUNT = 5
DRIVER = ECDriver(k=SLICE_COUNT, m=SLICE_COUNT, ec_type="isa_l_rs_cauchy")


def choose_placement(node_count, targets):
    assert node_count == SLICE_COUNT
    return placement.get_placement(
        node_count, 2 if len(targets) > 3 else 1, sum(1 << node for node in targets)
    )


def choose_coded_parts(self, nodes, is_available):
    fragments = [{(node, part) for part in self.parts[node]} for node in nodes]
    fragments = [addresses for addresses in fragments if all(map(is_available, addresses))]
    return fragments[0] | fragments[1] if self.has_parity and len(fragments) >= 2 else None


def encode_payload(runtime, chosen, slices):
    parts = [{index: slices[index] for index in indexes} for indexes in chosen.slices]
    if chosen.has_parity:
        for node_parts, symbol in zip(
            parts, DRIVER.encode(np.concatenate(slices))[SLICE_COUNT:], strict=True
        ):
            node_parts[chosen.parity_part] = view_bytes(symbol)[-runtime.slice_size :]
    return parts


@functools.cache
def get_symbol_headers(slice_size):
    return [symbol[:-slice_size] for symbol in DRIVER.encode(bytes(SLICE_COUNT * slice_size))]


def join_parts(runtime, chosen, parts):
    symbols = {
        SLICE_COUNT + node if part == chosen.parity_part else part: data
        for (node, part), data in parts.items()
    }
    headers = get_symbol_headers(runtime.slice_size)
    padded = DRIVER.decode([headers[index] + data.tobytes() for index, data in symbols.items()])
    payload = view_bytes(padded)[: runtime.schema.size_bytes]
    return payload, compute_digest(payload)


if __name__ == "__main__":
    placement.choose_placement = distribution.choose_placement = choose_placement
    placement.Placement.choose_coded_parts = choose_coded_parts
    FederationRuntime._encode_payload = encode_payload
    reader._join_parts = join_parts
    main()
