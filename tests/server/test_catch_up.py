"""The order and the sizes of the batches that a node copies, with a large and a small federation."""

import asyncio
from types import SimpleNamespace
from typing import NamedTuple
from unittest.mock import Mock

import numpy as np

from fedkin.ledger import state
from fedkin.ledger.packing import pack_upload
from fedkin.protocol.messages import FederationSettings
from fedkin.server.holder.copier import BATCH_BYTES, MAX_BATCH_COUNT, FragmentCopier

SIZES_BYTES = {"large": BATCH_BYTES // 4, "small": 1024}
LARGE_IDS, SMALL_IDS = range(1001, 1401), range(1, 201)


class Upload(NamedTuple):
    upload_id: int
    federation: str


async def find_uploads(upload_ids):
    return [Upload(each, "small" if each in SMALL_IDS else "large") for each in upload_ids]


class RecordingCopier(FragmentCopier):
    def __init__(self):
        schemas = {name: Mock(size_bytes=size) for name, size in SIZES_BYTES.items()}
        runtimes = {
            name: Mock(schema=each, get_schema=Mock(return_value=each)) for name, each in schemas.items()
        }
        context = SimpleNamespace(
            state=state.create_state(3),
            registry=SimpleNamespace(runtimes=runtimes),
            fragments=SimpleNamespace(is_full=False),
            replica=SimpleNamespace(wait_for_uploads=find_uploads),
        )
        super().__init__(context, Mock(), Mock(), context.state.cluster.configuration)
        self.batches = []

    def _select_missing(self, uploads):
        return uploads

    async def _copy_uploads(self, uploads):
        self.batches.append(uploads)
        return set()

    async def copy_all(self):
        task = asyncio.create_task(self._copy_backlogs())
        async with asyncio.timeout(60):
            while sum(map(len, self.batches)) < len(LARGE_IDS) + len(SMALL_IDS):
                await asyncio.sleep(0.001)
        task.cancel()
        assert sorted(each.upload_id for batch in self.batches for each in batch) == [*SMALL_IDS, *LARGE_IDS]
        assert all(
            sum(SIZES_BYTES[each.federation] for each in batch) <= BATCH_BYTES for batch in self.batches
        )
        return [index for index, batch in enumerate(self.batches) if batch[-1].federation == "small"]


async def test_requests_of_a_small_federation_do_not_wait_for_later_ones_of_a_large_federation():
    copier = RecordingCopier()
    for federation_id, upload_ids in enumerate([LARGE_IDS[:200], SMALL_IDS, LARGE_IDS[200:]]):
        copier.add_requests(federation_id % 2, set(upload_ids))
    assert await copier.copy_all() == [1]


async def test_batches_of_small_uploads_are_not_limited_by_the_size_of_another_federation():
    copier = RecordingCopier()
    copier._add_ids(copier._scanned, [*SMALL_IDS, *LARGE_IDS])
    assert len(await copier.copy_all()) <= MAX_BATCH_COUNT.bit_length()


async def test_fragment_that_was_dropped_as_corrupt_before_its_commit_is_copied():
    copier = RecordingCopier()
    context = copier._context
    context.config, context.is_serving, context.incarnation = SimpleNamespace(node_index=0), True, 1
    context.fragments = SimpleNamespace(corrupt_count=1, get_sizes=lambda keys: np.zeros(len(keys)))
    context.is_retained = lambda _: True
    copier = FragmentCopier(context, Mock(), Mock(), context.state.cluster.configuration)
    copier._scanned_corrupt_count = 1
    federation = state.Federation(state.FederationDefinition("small", [], "", b""), FederationSettings())
    federation.add_client("a")
    context.state.add_federation(federation)
    upload = state.Upload(7, "small", "a", 1, 1, "00" * 32, bytes(15) + b"1", 0, 1, 0.0, holder_mask=0b111)
    copier.handle_round(pack_upload(upload, federation.federation_id, 0))
    task = asyncio.create_task(copier._check_recent_uploads())
    async with asyncio.timeout(30):
        while list(copier._latest.upload_ids) != [7]:
            await asyncio.sleep(0.01)
    task.cancel()
