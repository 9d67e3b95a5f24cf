"""Times the rotated code against one library call per stripe and against the unrotated code.

Usage: python experiments/storage/erasure_calls.py
"""

import argparse
import os
import timeit

import numpy as np
from pyeclib.ec_iface import ECDriver

from fedkin.storage.erasure import get_code

PAYLOAD_BYTES = 800_000


def measure_code(payload: bytes, node_count: int) -> None:
    data_count = (node_count - 1) // 2
    code = get_code(len(payload), node_count, data_count)
    driver = ECDriver(k=data_count, m=node_count - data_count, ec_type="isa_l_rs_cauchy")
    fragments = {node: b"".join(buffers) for node, buffers in enumerate(code.encode(payload)[:data_count])}
    size = code.slice_size
    variants = {
        "encode": lambda: code.encode(payload),
        "per stripe": lambda: [driver.encode(payload[i * size : (i + 1) * size]) for i in range(node_count)],
        "unrotated": lambda: driver.encode(payload),
        "decode": lambda: code.decode(fragments),
    }
    rounds = [[timeit.timeit(run, number=10) / 10 for run in variants.values()] for _ in range(40)]
    times = [
        f"{name} {1e6 * median:.0f}" for name, median in zip(variants, np.median(rounds, axis=0), strict=True)
    ]
    print(f"N={node_count} k={data_count}, us: {', '.join(times)}")


if __name__ == "__main__":
    argparse.ArgumentParser(description=__doc__).parse_args()
    bytes(30 * 2**20)  # Freeing one large block raises glibc's mmap and trim thresholds.
    for node_count in (5, 15, 31):
        measure_code(os.urandom(PAYLOAD_BYTES), node_count)
