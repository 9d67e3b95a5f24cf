"""The order and the sizes of the batches that a node copies, with a large and a small federation."""

import asyncio
from types import SimpleNamespace
from typing import NamedTuple
from unittest.mock import Mock

import numpy as np

from fedkin.server.holder.catch_up import BATCH_BYTES, MAX_BATCH_COUNT, CatchUp

SIZES_BYTES = {"large": BATCH_BYTES // 4, "small": 1024}
LARGE_IDS, SMALL_IDS = range(1001, 1401), range(1, 201)


class Upload(NamedTuple):
    upload_id: int
    federation: str


class RecordingCatchUp(CatchUp):
    def __init__(self):
        runtimes = {name: Mock(codec=Mock(padded_size=size)) for name, size in SIZES_BYTES.items()}
        context = SimpleNamespace(
            registry=SimpleNamespace(runtimes=runtimes),
            fragments=SimpleNamespace(is_full=False),
            replica=SimpleNamespace(
                find_uploads=lambda ids: [
                    Upload(each, "small" if each in SMALL_IDS else "large") for each in ids
                ]
            ),
        )
        super().__init__(context, Mock(), Mock())
        self.batches = []

    def _select_missing(self, uploads, needs_full_copy=False):
        return uploads

    async def _copy_uploads(self, uploads, needs_full_copy):
        self.batches.append(uploads)
        return set()

    async def copy_all(self):
        task = asyncio.create_task(self._copy_backlogs())
        async with asyncio.timeout(60):
            while sum(map(len, self.batches)) < len(LARGE_IDS) + len(SMALL_IDS):
                await asyncio.sleep(0.001)
        task.cancel()
        assert sorted(each.upload_id for batch in self.batches for each in batch) == [*SMALL_IDS, *LARGE_IDS]
        assert all(len(batch) * SIZES_BYTES[batch[0].federation] <= BATCH_BYTES for batch in self.batches)
        return [index for index, batch in enumerate(self.batches) if batch[0].federation == "small"]


async def test_requests_of_a_small_federation_do_not_wait_for_later_ones_of_a_large_federation():
    catch_up = RecordingCatchUp()
    for federation_id, upload_ids in enumerate([LARGE_IDS[:200], SMALL_IDS, LARGE_IDS[200:]]):
        catch_up.request_uploads(federation_id % 2, np.array(upload_ids), needs_full_copy=False)
    assert await catch_up.copy_all() == [1]


async def test_batches_of_small_uploads_are_not_limited_by_the_size_of_another_federation():
    catch_up = RecordingCatchUp()
    catch_up._add_ids(catch_up._scanned, [*SMALL_IDS, *LARGE_IDS])
    assert len(await catch_up.copy_all()) <= MAX_BATCH_COUNT.bit_length()


async def test_fragment_that_was_dropped_as_corrupt_before_its_commit_is_copied():
    catch_up = RecordingCatchUp()
    context = catch_up._context
    context.config, context.is_serving = SimpleNamespace(node_index=0), True
    context.fragments = SimpleNamespace(corrupt_count=1, get_sizes=lambda keys: np.zeros(len(keys)))
    catch_up.handle_upload(SimpleNamespace(upload_id=7, attempt_id=bytes(16), holder_mask=0b111))
    task = asyncio.create_task(catch_up._check_recent_uploads())
    async with asyncio.timeout(30):
        while list(catch_up._latest.upload_ids) != [7]:
            await asyncio.sleep(0.01)
    task.cancel()
