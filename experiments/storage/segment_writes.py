"""Times the alternatives for segments: checksums, write modes and the in-memory index.

Usage: python experiments/storage/segment_writes.py   (TMPDIR selects the disk)
"""

import argparse
import asyncio
import os
import tempfile
import time
import tracemalloc
import zlib
from pathlib import Path

import blake3
import numpy as np
import uvloop
import xxhash

from fedkin.storage.fragments import FragmentStore
from fedkin.storage.index import FragmentIndex
from fedkin.storage.segments import ENTRY_DTYPE, allocate_aligned

FRAGMENT_BYTES = 98 * 4096
WRITE_COUNT = 320
ENTRY_COUNT = 2_000_000


def print_cost(name: str, run, count: int) -> None:
    cpu_start, start = time.process_time(), time.perf_counter()
    run()
    cpu_s, elapsed_s = time.process_time() - cpu_start, time.perf_counter() - start
    print(f"{name}: {1e6 * cpu_s / count:.1f} us CPU, {1e6 * elapsed_s / count:.1f} us elapsed")


def measure_checksums(fragment: bytes) -> None:
    checksums = {"xxh3": xxhash.xxh3_64_intdigest, "crc32": zlib.crc32, "blake3": blake3.blake3}
    for name, checksum in checksums.items():
        print_cost(name, lambda checksum=checksum: [checksum(fragment) for _ in range(1000)], 1000)


def measure_write_mode(directory: str, fragment: bytes, mode: str, group_size: int) -> None:
    path = Path(directory, f"{mode}-{group_size}")
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | (0 if mode == "buffered" else os.O_DIRECT))
    staging = allocate_aligned(8 * 2**20).data[: group_size * FRAGMENT_BYTES]
    if mode == "preallocated":
        os.posix_fallocate(descriptor, 0, WRITE_COUNT * FRAGMENT_BYTES)

    def write_groups() -> None:
        for _ in range(WRITE_COUNT // group_size):
            if mode == "buffered":
                os.writev(descriptor, [fragment] * group_size)
            else:
                for start in range(0, len(staging), FRAGMENT_BYTES):
                    staging[start : start + FRAGMENT_BYTES] = fragment
                os.write(descriptor, staging)
            os.fdatasync(descriptor)

    print_cost(f"{mode}, groups of {group_size}", write_groups, WRITE_COUNT)
    os.close(descriptor)


async def write_to_store(directory: Path, fragment: bytes, group_size: int) -> None:
    store = FragmentStore(directory, reserve_bytes=0, on_fatal_error=print)
    for _ in range(4 * WRITE_COUNT // group_size):
        await asyncio.gather(*(store.write(os.urandom(16), [fragment]) for _ in range(group_size)))
    await store.close()


def measure_indexes() -> None:
    entries = np.zeros(ENTRY_COUNT, ENTRY_DTYPE)
    entries["key"] = np.frombuffer(os.urandom(16 * ENTRY_COUNT), "V16")
    entries["offset"] = np.arange(ENTRY_COUNT)
    keys = entries["key"][::20].tolist()
    builders = {
        "buckets": lambda: FragmentIndex(entries).get_location,
        "dict": lambda: dict(zip(entries["key"].tolist(), entries["offset"].tolist(), strict=True)).get,
    }
    for name, build in builders.items():
        print_cost(f"{name}, load per entry", build, ENTRY_COUNT)
        tracemalloc.start()
        get_location = build()
        print(f"{name}: {tracemalloc.get_traced_memory()[0] / ENTRY_COUNT:.0f} bytes per entry")
        tracemalloc.stop()
        print_cost(f"{name}, lookup", lambda lookup=get_location: all(map(lookup, keys[1:])), len(keys))


def main() -> None:
    fragment = os.urandom(FRAGMENT_BYTES)
    measure_checksums(fragment)
    for group_size in (1, 16):
        with tempfile.TemporaryDirectory() as directory:
            for mode in ("buffered", "direct", "preallocated"):
                measure_write_mode(directory, fragment, mode, group_size)
            writes = write_to_store(Path(directory, "store"), fragment, group_size)
            print_cost(f"product, groups of {group_size}", lambda w=writes: uvloop.run(w), 4 * WRITE_COUNT)
    measure_indexes()


if __name__ == "__main__":
    argparse.ArgumentParser(description=__doc__).parse_args()
    main()
