import asyncio
import time
from types import SimpleNamespace

from fedkin.cli.simulate import _run_rounds


def test_rounds_after_a_slow_one_keep_their_interval():
    start_times_s = []

    async def run_round(round_index, clients):
        start_times_s.append(time.monotonic())
        await asyncio.sleep(1.0 if round_index == 0 else 0)

    task, sync_log = SimpleNamespace(client_count=1, seed=0), SimpleNamespace(sync_count=0, errors=[])
    asyncio.run(_run_rounds(task, SimpleNamespace(run_round=run_round), sync_log, 4, 0.2))
    assert start_times_s[3] - start_times_s[0] >= 1.39
