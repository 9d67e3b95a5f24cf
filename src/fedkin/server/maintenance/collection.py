"""Garbage collection of this node's fragments.

It uses only synced state, so that no restart can bring back an upload whose fragment is deleted.
"""

import asyncio
import threading
import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress

import numpy as np
import structlog

from fedkin.ledger.history.policy import Policy
from fedkin.ledger.history.queries import ROWS_PER_PAGE, History
from fedkin.ledger.history.rows import NO_INTEGERS, Rows, are_members, has_attempt_id
from fedkin.ledger.placement.keys import (
    FOUNDING_LAYOUT_TAG,
    PROFILE_TAG,
    create_keys,
    get_attempt_ids,
    get_tags,
)
from fedkin.ledger.records import ATTEMPT_ID_DTYPE
from fedkin.ledger.replica import Replica
from fedkin.protocol.errors import UnavailableError
from fedkin.server.maintenance.ledger_tasks import CHECKPOINT_INTERVAL_S
from fedkin.server.maintenance.purge import Purge
from fedkin.server.state.context import NodeContext
from fedkin.storage.compaction import compact_segments
from fedkin.storage.fragments import FragmentStore
from fedkin.storage.key_table import Keys

_MIN_SWEEP_INTERVAL_S = 5.0
_FULL_DISK_SWEEP_INTERVAL_S = 30.0
_SWEPT_KEYS_PER_S = 1000
"""It sets the interval between sweeps, so that their share of the CPU is the same for any number of keys."""
_KEYS_PER_FEDERATION = 100
"""The lookups in one federation take a sweep as long as this many keys."""

_logger = structlog.get_logger()


class Collector:
    """Deletes the fragments of uploads as they expire, at a cost proportional to their number.

    A sweep compares all keys with the retained uploads. It finds the fragments of attempts that never
    committed, of erased clients and deleted federations, and those that a restart has indexed again.
    """

    def __init__(self, replica: Replica, fragments: FragmentStore) -> None:
        self._replica = replica
        self._history = replica.database.history
        self._fragments = fragments
        self._policies: Mapping[int, Policy] = self._history.store.view.policies
        self._tags = {FOUNDING_LAYOUT_TAG, PROFILE_TAG}
        self._swept_at_s = time.monotonic()
        self._sweep_interval_s = _MIN_SWEEP_INTERVAL_S

    def is_sweep_due(self) -> bool:
        elapsed_s = time.monotonic() - self._swept_at_s
        needs_space = self._fragments.needs_space and elapsed_s >= _FULL_DISK_SWEEP_INTERVAL_S
        has_deletion = not self._policies.keys() <= self._history.store.view.policies.keys()
        return needs_space or has_deletion or elapsed_s >= self._sweep_interval_s

    def delete_expired_keys(self) -> int:
        """Delete what has expired since the last call, and return the number of uploads.

        A sweep after the repair of a damaged piece finds what it has hidden.
        """
        previous, self._policies = self._policies, self._history.store.view.policies
        upload_count = 0
        for federation_id, policy in self._policies.items():
            if (earlier := previous.get(federation_id, policy)).retention != policy.retention:
                for rows in _iterate_expired_rows(self._history, earlier, policy):
                    attempt_ids = rows["attempt_id"][has_attempt_id(rows) & ~policy.are_retained(rows)]
                    upload_count += len(attempt_ids)
                    for tag in self._tags:
                        self._fragments.delete_keys(create_keys(attempt_ids, tag))
        return upload_count

    def sweep_keys(self) -> None:
        """The horizon is read first: every attempt before it that ever commits is already in the history."""
        self._swept_at_s, attempt_horizon = time.monotonic(), self._replica.synced_attempt_horizon
        keys = self._fragments.copy_keys()
        self._tags = {FOUNDING_LAYOUT_TAG, PROFILE_TAG, *np.flatnonzero(np.bincount(get_tags(keys))).tolist()}
        self._fragments.delete_keys(garbage := find_garbage(self._history, keys, attempt_horizon))
        key_count = len(keys) - len(garbage) + _KEYS_PER_FEDERATION * len(self._policies)
        self._sweep_interval_s = max(_MIN_SWEEP_INTERVAL_S, key_count / _SWEPT_KEYS_PER_S)


async def collect_fragments(context: NodeContext, purge: Purge, has_old_segments: Callable[[], bool]) -> None:
    lock, collector = threading.Lock(), Collector(context.replica, context.fragments)

    def run_collection(should_purge: bool) -> bool:
        if should_purge:
            with context.fragments.copy_lock:  # The sweep must see a write that began before the erasure.
                pass
        should_sweep = should_purge or collector.is_sweep_due()
        has_garbage, is_swept = collector.delete_expired_keys() or should_sweep, True
        try:
            if should_sweep:
                collector.sweep_keys()
        except UnavailableError as error:  # Damage without a repair must not keep expired fragments too.
            _logger.warning("collection_failed", cause=str(error))
            is_swept = False
        if has_garbage or context.fragments.needs_space:
            return compact_segments(context.fragments, should_purge=should_purge and is_swept) and is_swept
        return is_swept

    def run_exclusively(should_purge: bool) -> bool:
        with lock:  # The thread of a cancelled caller continues.
            return run_collection(should_purge)

    async def collect_repeatedly() -> None:
        while True:
            await asyncio.sleep(CHECKPOINT_INTERVAL_S)
            await asyncio.to_thread(run_exclusively, False)

    async def purge_repeatedly() -> None:
        await purge.run(lambda: asyncio.to_thread(run_exclusively, True), has_old_segments)

    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(context.jobs.run_task("purge", purge_repeatedly))
        tasks.create_task(context.jobs.run_task("collection", collect_repeatedly))


def find_garbage(history: History, keys: Keys, attempt_horizon: int) -> Keys:
    """Ids are compared by their random half, so a collision can only keep a fragment."""
    attempt_ids = get_attempt_ids(keys).view(ATTEMPT_ID_DTYPE)
    nonces = [
        rows["attempt_id"].view(ATTEMPT_ID_DTYPE)["nonce"].astype(np.int64)
        for name in history.store.view.federation_ids
        for rows in history.iterate_retained_rows(name)
    ]
    is_retained = are_members(
        attempt_ids["nonce"].astype(np.int64), np.sort(np.concatenate([NO_INTEGERS, *nonces]))
    )
    garbage: Keys = keys[(attempt_ids["start_position"] < attempt_horizon) & ~is_retained]
    return garbage


def _iterate_expired_rows(history: History, earlier: Policy, policy: Policy) -> Iterator[Rows]:
    """Yield pages that include every upload which only `earlier` retains."""
    released_ids = earlier.pinned_ids[~are_members(earlier.pinned_ids, policy.pinned_ids)]
    for start in range(0, len(released_ids), ROWS_PER_PAGE):
        with suppress(UnavailableError):
            yield history.find_rows(released_ids[start : start + ROWS_PER_PAGE], policy.name)
    after_id, last_id = earlier.retention.upload_horizon, policy.retention.upload_horizon
    with suppress(UnavailableError):
        while after_id < last_id and len(
            rows := history.list_rows(policy.name, after_id, last_id, ROWS_PER_PAGE)
        ):
            yield rows
            after_id = int(rows["upload_id"][-1]) if len(rows) == ROWS_PER_PAGE else last_id
