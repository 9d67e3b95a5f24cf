"""Garbage collection of this node's fragments."""

import asyncio
import time
from collections.abc import Callable

import numpy as np

from fedkin.ledger.records import ATTEMPT_ID_DTYPE
from fedkin.ledger.rules.retention import get_expiry_interval_s
from fedkin.server.maintenance.ledger_tasks import CHECKPOINT_INTERVAL_S
from fedkin.server.maintenance.purge import Purge
from fedkin.server.state.context import NodeContext
from fedkin.storage.compaction import compact_segments
from fedkin.storage.key_table import Keys

_SHORT_COLLECTION_INTERVAL_S = 10.0


async def collect_fragments(context: NodeContext, purge: Purge, has_old_segments: Callable[[], bool]) -> None:
    """Delete the fragments of expired or deleted uploads, and of attempts that can no longer commit."""
    lock = asyncio.Lock()

    async def delete_garbage(should_purge: bool) -> bool:
        async with lock:
            await asyncio.to_thread(context.fragments.delete_keys, await find_garbage(context))
            return await asyncio.to_thread(compact_segments, context.fragments, should_purge=should_purge)

    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(purge.run(lambda: delete_garbage(should_purge=True), has_old_segments))
        while True:
            await _wait_for_collection(context)
            await delete_garbage(should_purge=False)


async def _wait_for_collection(context: NodeContext) -> None:
    collected_at_s = time.monotonic()
    while True:
        await asyncio.sleep(CHECKPOINT_INTERVAL_S)
        intervals_s = [get_expiry_interval_s(each.settings) for each in context.state.federations.values()]
        # Without a federation, fragments of attempts on deleted ones may remain.
        if context.fragments.needs_space or not intervals_s:
            intervals_s.append(_SHORT_COLLECTION_INTERVAL_S)
        if time.monotonic() - collected_at_s >= min(intervals_s):
            return


async def find_garbage(context: NodeContext) -> Keys:
    """Use only synced state, so that no restart can bring back an upload whose fragment is deleted.

    The horizon is read first: every attempt before it that ever commits is already in the database.
    """
    attempt_horizon = context.replica.synced_attempt_horizon
    keys = await asyncio.to_thread(context.fragments.copy_keys)
    # A deletion is final once it is in the log, and the rows of a large federation outlast it by minutes.
    deleted_names = set(context.replica.state.cluster.deleted_federations)
    retained_ids = bytearray()
    async for uploads in context.replica.iterate_verified_uploads():
        retained_ids += b"".join(each.attempt_id for each in uploads if each.federation not in deleted_names)
    return await asyncio.to_thread(_select_garbage, keys, retained_ids, attempt_horizon)


def _select_garbage(keys: Keys, retained_ids: bytearray, attempt_horizon: int) -> Keys:
    """Ids are compared by their random half, so a collision can only keep a fragment."""
    keys = keys[keys.view(ATTEMPT_ID_DTYPE)["start_position"] < attempt_horizon]
    nonces = keys.view(ATTEMPT_ID_DTYPE)["nonce"]
    retained = np.sort(np.frombuffer(retained_ids, ATTEMPT_ID_DTYPE)["nonce"])
    is_garbage = retained.searchsorted(nonces, "left") == retained.searchsorted(nonces, "right")
    garbage: Keys = keys[is_garbage]
    return garbage
