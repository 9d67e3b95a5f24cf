"""Bounds the pauses of Python's cycle collector, which otherwise grow with the number of clients.

With 120,000 clients a full collection takes longer than the peers wait for a heartbeat. See journal/scale.md.
"""

import asyncio
import gc
import random
import time

MAX_PAUSE_S = 0.05
_OLDEST_GENERATION = 2
_YOUNG_OBJECT_COUNT = 20_000
_MEAN_UNFREEZE_INTERVAL_S = 3600.0


async def limit_gc_pauses() -> None:
    """Exclude the survivors of a slow full collection from later ones.

    Those that later become cyclic garbage are collected about once an hour, at another time on each node.
    """
    started_at = 0.0

    def handle_collection(phase: str, info: dict[str, int]) -> None:
        nonlocal started_at
        if phase == "start":
            started_at = time.monotonic()
        elif info["generation"] == _OLDEST_GENERATION and time.monotonic() - started_at > MAX_PAUSE_S:
            gc.freeze()

    # With the default of 700, each round would cause several collections of objects that are still in use.
    gc.set_threshold(_YOUNG_OBJECT_COUNT)
    gc.callbacks.append(handle_collection)
    try:
        while True:
            await asyncio.sleep(random.uniform(0.5, 1.5) * _MEAN_UNFREEZE_INTERVAL_S)
            gc.unfreeze()
    finally:
        gc.callbacks.remove(handle_collection)
