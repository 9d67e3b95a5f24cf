import asyncio

import pytest

from fedkin.protocol.errors import UnavailableError
from fedkin.server.tasks import SharedTasks


async def test_concurrent_callers_share_a_task_that_outlives_a_cancelled_caller():
    tasks, computed_keys = SharedTasks(), []

    def read_model(key):
        async def compute_model():
            computed_keys.append(key)
            await asyncio.sleep(0.01)
            if key == "unreadable":
                raise UnavailableError("no inputs")
            return key.upper()

        return tasks.run(key, compute_model)

    with pytest.raises(TimeoutError):
        async with asyncio.timeout(0):
            await read_model("a")
    assert await asyncio.gather(*map(read_model, "aaba")) == list("AABA")
    assert computed_keys == list("ab")

    for _ in range(2):
        with pytest.raises(UnavailableError):
            await read_model("unreadable")
    assert computed_keys.count("unreadable") == 2
