"""Counts the loads of one stand-in's cache when a slice of 24,000 uploads is lost at 800 syncs/s.

The 12 decoders are simulated, and answer after 3 ms.
"""

import asyncio
import os
import random
import time
from collections import Counter

import numpy as np

from fedkin.server.holder.symbols import create_packed_fragments
from fedkin.server.stand_ins.part_cache import PartCache, wait_for_addresses
from fedkin.server.stand_ins.parts import Part

PART = Part(0, 0, 13_824, 0, 3456)
ROUNDS_PER_S, SYNCS_PER_ROUND, DURATION_S = 100, 8, 8


async def count_loads():
    attempt_ids, counts, delays_s = [os.urandom(16) for _ in range(24_000)], Counter(), []

    async def load_items(node, items):
        counts[int(time.monotonic() - started_at)] += 1
        await asyncio.sleep(0.003)
        return create_packed_fragments(np.full(len(items), PART.size))

    async def request_inputs(inputs):
        requested_at = time.monotonic()
        await wait_for_addresses(cache.request_entries(PART, inputs, lambda each: each[-1] % 12))
        delays_s.append(time.monotonic() - requested_at)

    cache = PartCache(load_items, lambda: 2**30, batch_slice_bytes=2**23, stream_count=2)
    rounds = [random.sample(attempt_ids, 32 * SYNCS_PER_ROUND) for _ in range(ROUNDS_PER_S * DURATION_S)]
    started_at, cpu_s = time.monotonic(), time.process_time()
    async with asyncio.TaskGroup() as tasks:
        for index, inputs in enumerate(rounds):
            await asyncio.sleep(started_at + index / ROUNDS_PER_S - time.monotonic())
            tasks.create_task(request_inputs(inputs))
    print(
        f"{counts.total()} loads, by second {list(counts.values())}; {time.process_time() - cpu_s:.2f} CPU s"
    )
    print(f"wait: median {np.median(delays_s):.3f} s, maximum {max(delays_s):.3f} s")


if __name__ == "__main__":
    asyncio.run(count_loads())
