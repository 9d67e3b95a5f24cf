"""The jobs that write, restore and delete the federations' backups. No sync waits for them."""

import asyncio
import functools
import math
import time
from abc import abstractmethod

from fedkin.cluster.network.peers import PeerStatus
from fedkin.ledger.state import Federation
from fedkin.object_store import ObjectStore, open_store
from fedkin.object_store.store import OPERATION_TIMEOUT_S
from fedkin.server.archive.backup_lag import get_backup_chain, get_backup_interval_s, get_change_key
from fedkin.server.backup.draft import MAX_CONCURRENT_SEGMENT_COUNT
from fedkin.server.backup.formats import BackupId
from fedkin.server.backup.obsolete_backups import ObsoleteBackups, follow_kept_backups
from fedkin.server.backup.restorer import Restorer, find_restored_backup
from fedkin.server.backup.writer import BackupWriter
from fedkin.server.node import Node
from fedkin.server.runtime.jobs import PROGRESS_TIMEOUT_S, Job, JobKey

_MAX_POLL_INTERVAL_S = 1.0
_LISTINGS_PER_INTERVAL = 4
"""Of the jobs and the lags, which cost time for each federation. A change of the ownership adds one."""
_MAX_CONCURRENT_WRITER_COUNT = 64
"""A writer spends most of its time waiting for the next checkpoint."""
_MAX_CONCURRENT_RESTORE_COUNT = 4
"""Separately for imports and for backfills, which take far longer."""
_MAX_REPORTED_ERROR_COUNT = 4
_RESTORE_KIND, _BACKUP_KIND, _DELETION_KIND = _KINDS = "restore", "backup", "backup_deletion"


async def run_backups(node: Node) -> None:
    if node.config.archive:  # A store of its own, so that no revocation queues behind a segment.
        service = BackupService(node, open_store(node.config.archive))
        poll_interval_s = min(node.config.archive_interval_s, _MAX_POLL_INTERVAL_S)
        follow_backups = functools.partial(follow_kept_backups, node, service.store, service.interval_s)
        await asyncio.gather(
            node.context.jobs.run_jobs("backups", service.list_keys, service.create_job, poll_interval_s),
            node.context.jobs.run_task("kept_backups", follow_backups),
        )


class BackupService:
    """What the jobs of one node share."""

    def __init__(self, node: Node, store: ObjectStore) -> None:
        self.node = node
        self.store = store
        self.interval_s = get_backup_interval_s(node.config)
        self.segment_slots = asyncio.Semaphore(MAX_CONCURRENT_SEGMENT_COUNT)
        self.writer_slots = asyncio.Semaphore(_MAX_CONCURRENT_WRITER_COUNT)
        self.restore_slots = [asyncio.Semaphore(_MAX_CONCURRENT_RESTORE_COUNT) for _ in range(2)]
        self.failure_times: dict[JobKey, float] = {}
        self._keys: list[JobKey] = []
        self._listing_key: tuple[object, ...] = ()

    def list_keys(self) -> list[JobKey]:
        """Each poll calls it, so it also updates the node's status."""
        state, archive = self.node.context.state, self.node.archive
        archive.backup_error = self._describe_errors()
        listing_key = archive.change_count, time.monotonic() * _LISTINGS_PER_INTERVAL // self.interval_s
        if listing_key != self._listing_key:
            archive.backup_lags.update_lags()
            may_delete = bool(state.cluster.archive.archive_id and not state.cluster.archive.unchecked_start)
            self._listing_key, self._keys = listing_key, [JobKey(_DELETION_KIND)] * may_delete
            for name, federation in state.federations.items():
                if chain := get_backup_chain(state, federation):
                    backup_id = BackupId(name, chain.origin_id, chain.first_index)
                    self._keys.append(JobKey(_BACKUP_KIND, name, backup_id))
                if source_id := find_restored_backup(federation):
                    self._keys.append(JobKey(_RESTORE_KIND, name, source_id))
        return self._keys

    def create_job(self, key: JobKey) -> Job:
        job_types = {_RESTORE_KIND: _RestoreJob, _BACKUP_KIND: _BackupJob, _DELETION_KIND: _DeletionJob}
        return job_types[key.kind](self, key)  # type: ignore[abstract]

    def _describe_errors(self) -> str:
        """Return a line for each, those of restores first. A retry that has run for long is advancing."""
        errors, min_time = (
            self.node.context.jobs.get_errors(*_KINDS),
            time.monotonic() - 6 * OPERATION_TIMEOUT_S,
        )
        self.failure_times = {key: each for key, each in self.failure_times.items() if each > min_time}
        keys = sorted(
            errors.keys() & self.failure_times, key=lambda key: (_KINDS.index(key.kind), key.federation)
        )
        lines = (
            f"{key.federation}: {errors[key]}".removeprefix(": ") for key in keys[:_MAX_REPORTED_ERROR_COUNT]
        )
        return "\n".join(" ".join(line.split()) for line in lines)


class _ArchiveJob(Job):
    is_spread = True

    def __init__(self, service: BackupService, key: JobKey) -> None:
        self._service = service
        self._context = service.node.context
        self._key = key
        self.retry_delay_s = service.interval_s / 4

    @staticmethod
    def is_preferred(status: PeerStatus) -> bool:
        return status.has_quorum and not (status.archive_error or status.has_history_gap)

    @abstractmethod
    async def _advance_job(self) -> bool:
        """Return whether the next step is due at once."""

    async def run_step(self) -> float:
        try:
            if await self._advance_job():
                return 0.0
        except Exception:
            self._service.failure_times[self._key] = time.monotonic()
            raise
        # Each job has its own offset in the interval, so that the steps of many do not coincide.
        interval_s = self._service.interval_s
        return interval_s - math.fmod(
            time.monotonic() + hash(self._key) % 1024 / 1024 * interval_s, interval_s
        )

    def _find_federation(self) -> Federation | None:
        return self._context.state.federations.get(self._key.federation)


class _BackupJob(_ArchiveJob):
    def __init__(self, service: BackupService, key: JobKey) -> None:
        super().__init__(service, key)
        assert isinstance(key.instance, BackupId)
        self.progress_timeout_s = service.interval_s + PROGRESS_TIMEOUT_S
        self._writer = BackupWriter(service.node, service.store, key.instance, service.segment_slots)
        self._generation = 0

    def get_progress(self) -> object:
        if not (federation := self._find_federation()):
            return None
        # A suspension is backed up at once, since a restore in another cluster often follows it.
        if federation.lifecycle.generation != self._generation:
            self.due_time = 0.0
        return federation.lifecycle.chain and federation.lifecycle.chain.backup

    def is_pending(self) -> bool:
        if not ((federation := self._find_federation()) and (chain := federation.lifecycle.chain)):
            return False
        return not (
            (progress := chain.backup)
            and progress.change_key == get_change_key(self._context.state, federation)
            and progress.is_verified
            and (progress.is_complete or federation.lifecycle.pending_backfill)
        )

    async def _advance_job(self) -> bool:
        self._generation = each.lifecycle.generation if (each := self._find_federation()) else 0
        if self._writer.is_idle():
            return False
        async with self._service.writer_slots:
            return await self._writer.extend_backup()


class _RestoreJob(_ArchiveJob):
    progress_timeout_s = 3 * PROGRESS_TIMEOUT_S

    def get_progress(self) -> object:
        if not ((federation := self._find_federation()) and (progress := federation.lifecycle.imported)):
            return None
        backfill, client_count = federation.lifecycle.backfill, len(federation.clients)
        return (
            progress.last_source_upload_id,
            progress.cursor,
            client_count,
            backfill and backfill.changed_position,
        )

    async def _advance_job(self) -> bool:
        federation = self._find_federation()
        if federation and (backup_id := find_restored_backup(federation)) and backup_id == self._key.instance:
            restorer = Restorer(self._service.node, self._service.store, backup_id, federation)
            async with self._service.restore_slots[federation.lifecycle.phase == "importing"]:
                await restorer.restore_backup(lambda: self.has_turn)
        return True


class _DeletionJob(_ArchiveJob):
    progress_timeout_s = 600.0
    """The ledger does not show its progress, so every node joins it in the end."""

    def __init__(self, service: BackupService, key: JobKey) -> None:
        super().__init__(service, key)
        self._backups = ObsoleteBackups(service.node, service.store, service.segment_slots)

    def get_progress(self) -> object:
        return None

    async def _advance_job(self) -> bool:
        await self._backups.delete_backups()
        return False
