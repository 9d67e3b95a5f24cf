"""Shares the federations' backups and restores among the nodes. No sync waits for them."""

import asyncio
import functools
import math
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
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
from fedkin.server.backup.obsolete_backups import ObsoleteBackups
from fedkin.server.backup.restorer import Restorer, find_restored_backup
from fedkin.server.backup.writer import BackupWriter
from fedkin.server.node import Node

_MAX_POLL_INTERVAL_S = 1.0
_LISTINGS_PER_INTERVAL = 4
"""Of the jobs and the lags, which cost time for each federation. A change of the ownership adds one."""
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


@dataclass
class _Schedule:
    run_step: Callable[[], Awaitable[bool]]
    """It returns whether the next step is due at once."""
    is_idle: Callable[[], bool] = lambda: False
    due_time: float = 0.0
    generation: int = 0
    """Of the federation, when the jobs were last listed."""
    is_running: bool = False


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
        self._schedules: dict[_Job, _Schedule] = {}
        self._errors: dict[_Job, tuple[str, float]] = {}
        self._listing_key: tuple[object, ...] = ()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            while True:
                await asyncio.sleep(self._poll_interval_s)
                self._update_schedules()
                now = time.monotonic()
                for job, schedule in self._schedules.items():
                    if now >= schedule.due_time and not schedule.is_running and job in self._assigned_jobs:
                        schedule.due_time = self._get_next_due_time(job, now)
                        if not schedule.is_idle():
                            schedule.is_running = True
                            tasks.create_task(self._run_step(job, schedule))
                # A retry that has run for longer is advancing.
                errors = (
                    text
                    for text, failed_at in self._errors.values()
                    if now < failed_at + 2 * OPERATION_TIMEOUT_S
                )
                self._node.archive.backup_error = next(errors, "")

    def _update_schedules(self) -> None:
        archive, node_indexes = self._node.archive, self._list_usable_nodes()
        key = (
            archive.change_count,
            node_indexes,
            time.monotonic() * _LISTINGS_PER_INTERVAL // self._interval_s,
        )
        if key == self._listing_key:
            return
        archive.backup_lags.update_lags()
        self._listing_key, self._assigned_jobs = key, self._list_assigned_jobs(node_indexes)
        for job in self._schedules.keys() - self._assigned_jobs:
            if not self._schedules[job].is_running:
                del self._schedules[job]
                self._errors.pop(job, None)
        for job in self._assigned_jobs:
            if not (schedule := self._schedules.get(job)):
                schedule = self._schedules[job] = self._create_schedule(job)
            if schedule.generation != (generation := self._get_generation(job)):
                schedule.due_time, schedule.generation = 0.0, generation

    def _get_next_due_time(self, job: _Job, now: float) -> float:
        """Each job has its own offset in the interval, so that the steps of many do not coincide."""
        offset_s = hash(job) % 1024 / 1024 * self._interval_s
        return offset_s + self._interval_s * (math.floor((now - offset_s) / self._interval_s) + 1)

    async def _run_step(self, job: _Job, schedule: _Schedule) -> None:
        try:
            if await schedule.run_step():
                schedule.due_time = 0.0
            self._errors.pop(job, None)
        except (FedkinError, *VALIDATION_ERRORS) as error:
            name = job.backup_id.federation if job.backup_id else None
            schedule.due_time = time.monotonic() + (self._interval_s / 4 if job in self._errors else 0.0)
            if job not in self._errors:
                _logger.warning("backup_step_failed", federation=name, cause=str(error))
            self._errors[job] = (
                (f"{name}: {error}" if name else str(error))[:_MAX_ERROR_LENGTH],
                time.monotonic(),
            )
        schedule.is_running = False

    def _create_schedule(self, job: _Job) -> _Schedule:
        if not job.backup_id:
            return _Schedule(
                functools.partial(self._delete_backups, ObsoleteBackups(self._context, self._store))
            )
        if job.is_restore:
            return _Schedule(functools.partial(self._restore_backup, job.backup_id))
        writer = BackupWriter(self._node, self._store, job.backup_id, self._segment_slots)
        return _Schedule(functools.partial(self._extend_backup, writer), writer.is_idle)

    async def _delete_backups(self, backups: ObsoleteBackups) -> bool:
        await backups.delete_backups()
        return False

    async def _extend_backup(self, writer: BackupWriter) -> bool:
        async with self._writer_slots:
            return await writer.extend_backup()

    async def _restore_backup(self, backup_id: BackupId) -> bool:
        federation = self._context.state.federations.get(backup_id.federation)
        if federation and find_restored_backup(federation) == backup_id:
            restorer = Restorer(self._node, self._store, backup_id, federation)
            async with self._restore_slots[federation.lifecycle.phase == "importing"]:
                await restorer.restore_backup(lambda: _Job(backup_id, is_restore=True) in self._assigned_jobs)
        return True

    def _get_generation(self, job: _Job) -> int:
        """A suspension is backed up at once, since a restore in another cluster often follows it."""
        federation = self._context.state.federations.get(job.backup_id.federation) if job.backup_id else None
        return federation.lifecycle.generation if federation else 0

    def _list_usable_nodes(self) -> tuple[int, ...]:
        return tuple(
            index
            for index, status in self._context.peers.get_serving_nodes().items()
            if status.has_quorum
            and status.archive_id
            and not (status.archive_error or status.has_history_gap)
        )

    def _list_assigned_jobs(self, node_indexes: tuple[int, ...]) -> set[_Job]:
        """Rendezvous hashing moves only the jobs of a node that fails or returns."""
        state, own_index = self._context.state, self._context.config.node_index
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
        return {
            job
            for job in jobs
            if choose_node(job.backup_id.federation if job.backup_id else "", node_indexes) == own_index
        }


@functools.lru_cache(maxsize=8192)
def choose_node(federation: str, node_indexes: tuple[int, ...]) -> int:
    return max(node_indexes, key=lambda index: xxhash.xxh3_64_intdigest(f"{federation}/{index}".encode()))
