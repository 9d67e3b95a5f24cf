"""The compiled BLAKE3 against the library."""

import numpy as np

from fedkin.compiled.digests import compute_digests
from fedkin.protocol.schema import MAX_PAYLOAD_BYTES, compute_digest


def test_digests_match_the_library_at_every_block_chunk_and_lane_boundary():
    generator = np.random.default_rng(0)
    data = generator.integers(0, 256, MAX_PAYLOAD_BYTES + 64, np.uint8)
    sizes = [*range(2200), *(1024 * count + excess for count in range(2, 140) for excess in (-1, 0, 1))]
    sizes += [*generator.integers(2**22, size=50), MAX_PAYLOAD_BYTES]
    payloads = [data[generator.integers(64) :][:size] for size in generator.permutation(sizes)]
    assert compute_digests(payloads) == list(map(compute_digest, payloads))
    assert compute_digests([]) == []
