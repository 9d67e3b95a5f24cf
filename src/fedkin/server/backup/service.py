"""Shares the federations' backups and restores among the nodes. No sync waits for them."""

import asyncio
import functools
import time
from collections.abc import Awaitable, Callable, Coroutine
from typing import NamedTuple

import structlog
import xxhash

from fedkin.ledger.rules.validation import VALIDATION_ERRORS
from fedkin.object_store import ObjectStore, open_store
from fedkin.object_store.store import OPERATION_TIMEOUT_S
from fedkin.protocol.errors import FedkinError
from fedkin.server.archive.backup_lag import get_backup_chain, get_backup_interval_s
from fedkin.server.backup.draft import MAX_CONCURRENT_SEGMENT_COUNT
from fedkin.server.backup.formats import BackupId
from fedkin.server.backup.obsolete_backups import delete_obsolete_backups
from fedkin.server.backup.restorer import Restorer, find_restored_backup
from fedkin.server.backup.writer import BackupWriter
from fedkin.server.node import Node

_MAX_POLL_INTERVAL_S = 1.0
_MAX_CONCURRENT_WRITER_COUNT = 64
"""A writer spends most of its time waiting for the next checkpoint."""
_MAX_CONCURRENT_RESTORE_COUNT = 4
"""Separately for imports and for backfills, which take far longer."""
_MAX_ERROR_LENGTH = 500

_logger = structlog.get_logger()


class _Job(NamedTuple):
    """Without `backup_id`, it is the deletion of obsolete backups."""

    backup_id: BackupId | None = None
    is_restore: bool = False


async def run_backups(node: Node) -> None:
    if node.config.archive:  # A store of its own, so that no revocation queues behind a segment.
        await BackupService(node, open_store(node.config.archive)).run()


class BackupService:
    """Two nodes can run one job while their views of the peers differ. That wastes work, but is safe."""

    def __init__(self, node: Node, store: ObjectStore) -> None:
        self._node = node
        self._context = node.context
        self._store = store
        self._interval_s = get_backup_interval_s(node.config)
        self._poll_interval_s = min(node.config.archive_interval_s, _MAX_POLL_INTERVAL_S)
        self._segment_slots = asyncio.Semaphore(MAX_CONCURRENT_SEGMENT_COUNT)
        self._writer_slots = asyncio.Semaphore(_MAX_CONCURRENT_WRITER_COUNT)
        self._restore_slots = [asyncio.Semaphore(_MAX_CONCURRENT_RESTORE_COUNT) for _ in range(2)]
        self._assigned_jobs: set[_Job] = set()
        self._steps: dict[_Job, Callable[[], Awaitable[bool]]] = {}
        """A step returns whether the next one is due at once."""
        self._due_times: dict[_Job, tuple[float, int]] = {}
        """The monotonic time of the next step, which holds while the federation has this generation."""
        self._running_jobs: set[_Job] = set()
        self._errors: dict[_Job, tuple[str, float]] = {}

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            while True:
                await asyncio.sleep(self._poll_interval_s)
                self._node.archive.backup_lags.update_lags()
                self._assigned_jobs = self._list_assigned_jobs()
                for job in self._steps.keys() - self._assigned_jobs - self._running_jobs:
                    del self._steps[job], self._due_times[job]
                    self._errors.pop(job, None)
                for job in self._assigned_jobs - self._running_jobs:
                    due_time, generation = self._due_times.get(job, (0.0, 0))
                    if time.monotonic() >= due_time or generation != self._get_generation(job):
                        self._running_jobs.add(job)
                        tasks.create_task(self._run_step(job))
                # A retry that has run for longer is advancing.
                errors = (
                    text
                    for text, failed_at in self._errors.values()
                    if time.monotonic() < failed_at + 2 * OPERATION_TIMEOUT_S
                )
                self._node.archive.backup_error = next(errors, "")

    async def _run_step(self, job: _Job) -> None:
        due_time, generation = time.monotonic() + self._interval_s, self._get_generation(job)
        if job not in self._steps:
            self._steps[job] = self._create_step(job)
        try:
            due_time = 0.0 if await self._steps[job]() else due_time
            self._errors.pop(job, None)
        except (FedkinError, *VALIDATION_ERRORS) as error:
            name = job.backup_id.federation if job.backup_id else None
            due_time = time.monotonic() + (self._interval_s / 4 if job in self._errors else 0.0)
            if job not in self._errors:
                _logger.warning("backup_step_failed", federation=name, cause=str(error))
            self._errors[job] = (
                (f"{name}: {error}" if name else str(error))[:_MAX_ERROR_LENGTH],
                time.monotonic(),
            )
        self._due_times[job] = due_time, generation
        self._running_jobs.remove(job)

    def _create_step(self, job: _Job) -> Callable[[], Coroutine[None, None, bool]]:
        if not job.backup_id:
            return self._delete_backups
        if job.is_restore:
            return functools.partial(self._restore_backup, job.backup_id)
        writer = BackupWriter(self._node, self._store, job.backup_id, self._segment_slots)
        return functools.partial(self._extend_backup, writer)

    async def _delete_backups(self) -> bool:
        await delete_obsolete_backups(self._context, self._store)
        return False

    async def _extend_backup(self, writer: BackupWriter) -> bool:
        async with self._writer_slots:
            return await writer.extend_backup()

    async def _restore_backup(self, backup_id: BackupId) -> bool:
        federation = self._context.registry.get_runtime(backup_id.federation).federation
        if find_restored_backup(federation) == backup_id:
            restorer = Restorer(self._node, self._store, backup_id, federation)
            async with self._restore_slots[federation.lifecycle.phase == "importing"]:
                await restorer.restore_backup(lambda: _Job(backup_id, is_restore=True) in self._assigned_jobs)
        return True

    def _get_generation(self, job: _Job) -> int:
        """A suspension is backed up at once, since a restore in another cluster often follows it."""
        federation = self._context.state.federations.get(job.backup_id.federation) if job.backup_id else None
        return federation.lifecycle.generation if federation else 0

    def _list_assigned_jobs(self) -> set[_Job]:
        """Rendezvous hashing moves only the jobs of a node that fails or returns."""
        state, own_index = self._context.state, self._context.config.node_index
        node_indexes = [
            index
            for index, status in self._context.peers.get_serving_nodes().items()
            if status.has_quorum
            and status.archive_id
            and not (status.archive_error or status.has_history_gap)
        ]
        if own_index not in node_indexes:
            return set()
        jobs = (
            [_Job()] if state.cluster.archive.archive_id and not state.cluster.archive.unchecked_start else []
        )
        for name, federation in state.federations.items():
            if chain := get_backup_chain(state, federation):
                jobs.append(_Job(BackupId(name, chain.origin_id, chain.first_index)))
            if backup_id := find_restored_backup(federation):
                jobs.append(_Job(backup_id, is_restore=True))
        candidates = tuple(node_indexes)
        return {
            job
            for job in jobs
            if choose_node(job.backup_id.federation if job.backup_id else "", candidates) == own_index
        }


@functools.lru_cache(maxsize=8192)
def choose_node(federation: str, node_indexes: tuple[int, ...]) -> int:
    return max(node_indexes, key=lambda index: xxhash.xxh3_64_intdigest(f"{federation}/{index}".encode()))
