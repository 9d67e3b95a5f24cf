import asyncio

import pytest

from fedkin.protocol.errors import UnavailableError
from fedkin.server.recent_models import RecentModels


async def test_reads_share_a_computation_until_it_fails_or_is_evicted():
    recent, computed_keys = RecentModels(max_bytes=20), []

    def read_model(key):
        async def compute_model():
            computed_keys.append(key)
            await asyncio.sleep(0)
            if key == "unreadable":
                raise UnavailableError("no inputs")
            return key.upper()

        return recent.get_model(key, 10, compute_model)

    assert await asyncio.gather(*map(read_model, "aaba")) == list("AABA")
    assert [await read_model(key) for key in "bca"] == list("BCA")
    assert computed_keys == list("abca")

    for _ in range(2):
        with pytest.raises(UnavailableError):
            await read_model("unreadable")
    assert computed_keys.count("unreadable") == 2
