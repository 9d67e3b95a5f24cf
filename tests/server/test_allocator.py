"""The allocator's settings of `fedkin serve`."""

import os
import platform
import re
import subprocess
import sys

import pytest

from fedkin.cli.serve import _ALLOCATOR_ENVIRONMENT

BUFFER_BYTES = 30 * 2**20
PROGRAM = f"""
import psutil
from concurrent.futures import ThreadPoolExecutor

executors = [ThreadPoolExecutor(1) for _ in range(8)]
start_bytes = psutil.Process().memory_info().rss
for executor in executors:
    executor.submit(lambda: len(b"x" * {BUFFER_BYTES})).result()
print(psutil.Process().memory_info().rss - start_bytes)
"""


def test_threads_that_use_a_large_buffer_in_turn_share_its_memory():
    output = subprocess.check_output([sys.executable, "-c", PROGRAM], env=os.environ | _ALLOCATOR_ENVIRONMENT)
    assert int(output) < 3 * BUFFER_BYTES


PREFAULT_PROGRAM = """
import ctypes, time
from fedkin.server.runtime.heap_prefault import prefault_heap

libc, size_bytes, page_bytes = ctypes.CDLL(None), 24 * 2**20, 4096
libc.malloc.restype = libc.sbrk.restype = ctypes.c_void_p
flags = ctypes.create_string_buffer(size_bytes // 2 // page_bytes)

def is_resident(address):
    assert libc.mincore(ctypes.c_void_p(address & -page_bytes), size_bytes // 2, flags) == 0
    return all(flag & 1 for flag in flags.raw)

with prefault_heap():
    for _ in range(60):  # The thread may start after the first allocations.
        heap_end = libc.sbrk(0)
        while (address := libc.malloc(size_bytes)) < heap_end:
            pass
        deadline = time.monotonic() + 1
        while not is_resident(address) and time.monotonic() < deadline:
            time.sleep(0.01)
        if is_resident(address):
            break
    print(is_resident(address))
"""


@pytest.mark.skipif(
    tuple(map(int, re.findall(r"\d+", platform.release())[:2])) < (5, 14), reason="no MADV_POPULATE_WRITE"
)
def test_new_pages_of_the_heap_become_resident_before_their_first_use():
    command = [sys.executable, "-c", PREFAULT_PROGRAM]
    assert subprocess.check_output(command, env=os.environ | _ALLOCATOR_ENVIRONMENT).split() == [b"True"]
