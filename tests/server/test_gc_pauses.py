import asyncio
import gc
import weakref

from fedkin.server.runtime import gc_pauses


class Cycle:
    def __init__(self):
        self.reference = self


async def test_survivor_of_a_slow_collection_is_collected_only_after_the_interval(monkeypatch):
    monkeypatch.setattr(gc_pauses, "MAX_PAUSE_S", -1)
    monkeypatch.setattr(gc_pauses, "_MEAN_UNFREEZE_INTERVAL_S", 0.01)
    task = asyncio.create_task(gc_pauses.limit_gc_pauses())
    await asyncio.sleep(0)
    cycle = Cycle()
    reference = weakref.ref(cycle)
    try:
        gc.collect()
        del cycle
        gc.collect()
        assert reference() is not None
        monkeypatch.setattr(gc_pauses, "MAX_PAUSE_S", float("inf"))
        await asyncio.sleep(0.02)
        await asyncio.sleep(0)
        gc.collect()
        assert reference() is None
    finally:
        task.cancel()
        gc.unfreeze()
