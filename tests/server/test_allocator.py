"""The allocator's settings of `fedkin serve`."""

import os
import subprocess
import sys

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
