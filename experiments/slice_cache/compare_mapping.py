"""Compares slices in private memory with slices mapped from the segment file. See journal/slice-cache.md.

Usage: python experiments/slice_cache/compare_mapping.py DIRECTORY

Both write each round with one synced call and then blend 33 random earlier slices for each upload.
"""

import argparse
import mmap
import os
import tempfile
import time

import numpy as np

from fedkin.attention.blend import blend_rows
from fedkin.compiled.memory import allocate_aligned, get_address
from fedkin.protocol.schema import Schema

SLICE_BYTES, ROUND_SIZE, ROUND_COUNT, INPUT_COUNT, CLIENT_COUNT = 40 * 4096, 10, 1200, 33, 4000


def measure_cpu_ms(directory: str, is_mapped: bool) -> tuple[float, float]:
    """Return the CPU time of storing one slice, and of blending one."""
    schema = Schema.from_parameters({"w": np.zeros(SLICE_BYTES // 4, np.float32)})
    generator, received = np.random.default_rng(0), allocate_aligned(ROUND_SIZE * SLICE_BYTES)
    received[:] = 0
    outputs = np.empty((ROUND_SIZE, SLICE_BYTES), np.uint8)
    output_addresses = np.array(list(map(get_address, outputs)), np.uintp)
    weights, counts = np.full((ROUND_SIZE, INPUT_COUNT), 1 / INPUT_COUNT), np.full(ROUND_SIZE, INPUT_COUNT)
    slots = np.ones((CLIENT_COUNT, SLICE_BYTES), np.uint8)
    addresses = np.array(list(map(get_address, slots)), np.uintp)
    store_s = blend_s = 0.0
    with tempfile.NamedTemporaryFile(dir=directory) as file:
        file.truncate(ROUND_COUNT * len(received))
        descriptor = os.open(file.name, os.O_WRONLY | (0 if is_mapped else os.O_DIRECT))
        mapping = np.frombuffer(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ), np.uint8)
        for round_index in range(ROUND_COUNT):
            started_at, offset = time.process_time(), round_index * len(received)
            clients = (round_index * ROUND_SIZE + np.arange(ROUND_SIZE)) % CLIENT_COUNT
            os.pwrite(descriptor, received, offset)
            os.fdatasync(descriptor)
            if is_mapped:
                addresses[clients] = get_address(mapping) + offset + SLICE_BYTES * np.arange(ROUND_SIZE)
            else:
                slots[clients] = received.reshape(ROUND_SIZE, -1)
            stored_at = time.process_time()
            inputs = generator.choice(addresses, weights.shape)
            blend_rows(schema, 0, SLICE_BYTES, inputs, weights, counts, output_addresses)
            if round_index >= ROUND_COUNT // 2:
                store_s, blend_s = store_s + stored_at - started_at, blend_s + time.process_time() - stored_at
        os.close(descriptor)
    return tuple(1000 * each / (ROUND_SIZE * ROUND_COUNT // 2) for each in (store_s, blend_s))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", help="On the disk to measure.")
    arguments = parser.parse_args()
    for is_mapped in [False, True] * 3:
        store_ms, blend_ms = measure_cpu_ms(arguments.directory, is_mapped)
        print(f"{'mapped ' if is_mapped else 'private'} store {store_ms:.3f} ms, blend {blend_ms:.3f} ms")
