"""Garbage collection of this node's fragments."""

import asyncio
import time

import numpy as np
from numpy.typing import NDArray

from fedkin.ledger.records import ATTEMPT_ID_DTYPE
from fedkin.ledger.retention import get_expiry_interval_s
from fedkin.server.context import NodeContext
from fedkin.server.maintenance.ledger_tasks import CHECKPOINT_INTERVAL_S

_SHORT_COLLECTION_INTERVAL_S = 10.0


async def collect_fragments(context: NodeContext) -> None:
    """Delete the fragments of expired or deleted uploads, and of attempts that can no longer commit."""
    collected_at_s = time.monotonic()
    while True:
        await asyncio.sleep(CHECKPOINT_INTERVAL_S)
        intervals_s = [get_expiry_interval_s(each.settings) for each in context.state.federations.values()]
        # Without a federation, fragments of deleted ones may remain.
        if context.fragments.is_full or not intervals_s:
            intervals_s.append(_SHORT_COLLECTION_INTERVAL_S)
        if time.monotonic() - collected_at_s >= min(intervals_s):
            await context.fragments.delete(await find_garbage(context))
            await context.fragments.compact()
            collected_at_s = time.monotonic()


async def find_garbage(context: NodeContext) -> list[bytes]:
    """Use only synced state, so that no restart can bring back an upload whose fragment is deleted.

    The horizon is read first: every attempt before it that ever commits is already in the database.
    """
    attempt_horizon = context.replica.synced_attempt_horizon
    keys = context.fragments.list_keys()
    retained_ids = bytearray()
    async for uploads in context.replica.iterate_retained_uploads():
        retained_ids += b"".join(upload.attempt_id for upload in uploads)
    return await asyncio.to_thread(_select_garbage, keys, retained_ids, attempt_horizon)


def _select_garbage(keys: NDArray[np.void], retained_ids: bytearray, attempt_horizon: int) -> list[bytes]:
    """Ids are compared by their random half, so a collision can only keep a fragment."""
    keys = keys[keys.view(ATTEMPT_ID_DTYPE)["start_position"] < attempt_horizon]
    nonces = keys.view(ATTEMPT_ID_DTYPE)["nonce"]
    retained = np.sort(np.frombuffer(retained_ids, ATTEMPT_ID_DTYPE)["nonce"])
    is_garbage = retained.searchsorted(nonces, "left") == retained.searchsorted(nonces, "right")
    garbage: list[bytes] = keys[is_garbage].tolist()
    return garbage
