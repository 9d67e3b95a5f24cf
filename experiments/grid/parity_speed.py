"""Times the parity of one upload with the compiled kernel and with ISA-L, whose binding holds the GIL."""

import timeit

import numpy as np
from pyeclib.ec_iface import ECDriver

from fedkin.ledger.placement.grid import get_grid
from fedkin.server.holder.codec import FragmentCodec

ROW_COUNT = 8


def measure_microseconds(function):
    return min(timeit.repeat(function, number=1, repeat=50)) * 1e6


def compare_encoders(node_count, payload_size):
    grid, payload = get_grid(node_count), np.random.default_rng(0).integers(0, 256, payload_size, np.uint8)
    parity_count, codec = grid.choose_parity_count(range(node_count)), FragmentCodec(grid, payload_size)
    padded, counts = codec.pad_payloads([payload] * ROW_COUNT), dict.fromkeys(range(node_count), parity_count)
    driver = ECDriver(k=grid.data_count, m=node_count * parity_count, ec_type="isa_l_rs_cauchy")
    data = padded[0].tobytes()
    kernel_us = measure_microseconds(lambda: codec.encode_fragments(padded, counts)) / ROW_COUNT
    library_us = measure_microseconds(lambda: driver.encode(data))
    print(f"{node_count} nodes, {payload_size} bytes: kernel {kernel_us:.0f} us, ISA-L {library_us:.0f} us")


if __name__ == "__main__":
    for node_count in (7, 9, 15):
        for payload_size in (206_464, 800_000):
            compare_encoders(node_count, payload_size)
