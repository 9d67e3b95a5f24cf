"""Rebuilds this node's fragment of every retained upload that it lacks."""

import asyncio

import structlog
from prometheus_client import Counter

from fedkin.ledger.state import Upload
from fedkin.protocol.errors import UnavailableError
from fedkin.server.context import NodeContext
from fedkin.server.workers.pool import WorkerPool
from fedkin.server.workers.worker import Worker
from fedkin.storage.fragments import DiskFullError, WriteQueueFullError

# A few repairs in flight keep the repair traffic below that of live syncs.
CONCURRENT_REPAIR_COUNT = 4
_POLL_INTERVAL_S = 0.25
_SCRUB_INTERVAL_S = 5.0

_REPAIRS = Counter("fedkin_repaired_fragments", "Fragments that this node rebuilt from those of its peers.")
_logger = structlog.get_logger()


class Repairer:
    def __init__(self, context: NodeContext, workers: WorkerPool) -> None:
        self._context = context
        self._workers = workers
        self._backlog: set[int] = set()
        self._recent_uploads: list[Upload] = []
        # The corrupt fragment count at the last scan of all uploads. None requests a scan.
        self._scanned_corrupt_count: int | None = None
        self._is_scanning = False

    def get_backlog_size(self) -> int:
        """Return the number of missing fragments, but at least 1 before a scan or with a history gap."""
        is_incomplete = self._needs_scan() or self._is_scanning or bool(self._context.replica.history_gap)
        return max(len(self._backlog), int(is_incomplete))

    def handle_upload(self, upload: Upload) -> None:
        if self._context.is_serving and upload.attempt_id not in self._context.fragments:
            self._recent_uploads.append(upload)

    def handle_reset(self) -> None:
        self._scanned_corrupt_count = None

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._find_missing_fragments())
            tasks.create_task(self._repair_backlog())
            tasks.create_task(self._scrub_fragments())

    def _needs_scan(self) -> bool:
        return self._scanned_corrupt_count != self._context.fragments.corrupt_count

    async def _find_missing_fragments(self) -> None:
        context = self._context
        while True:
            if self._needs_scan() and await context.replica.write_checkpoint():
                self._is_scanning, self._scanned_corrupt_count = True, context.fragments.corrupt_count
                async for uploads in context.replica.iterate_retained_uploads():
                    self._add_missing(uploads)
                self._is_scanning = False
                _logger.info("repair_scan_finished", backlog=len(self._backlog))
            # The write of a recent upload is usually still in flight, so it is checked after a delay.
            uploads, self._recent_uploads = self._recent_uploads, []
            await asyncio.sleep(_POLL_INTERVAL_S)
            self._add_missing(uploads)

    def _add_missing(self, uploads: list[Upload]) -> None:
        fragments = self._context.fragments
        self._backlog.update(upload.upload_id for upload in uploads if upload.attempt_id not in fragments)

    async def _repair_backlog(self) -> None:
        """Repair the newest uploads first. One that fails stays in the backlog for the next pass."""
        while True:
            await asyncio.sleep(_POLL_INTERVAL_S)
            if self._backlog and not self._context.fragments.is_full:
                upload_ids = sorted(self._backlog)
                await asyncio.gather(
                    *(self._repair_uploads(upload_ids) for _ in range(CONCURRENT_REPAIR_COUNT))
                )

    async def _repair_uploads(self, upload_ids: list[int]) -> None:
        while upload_ids and not self._context.fragments.is_full:
            upload_id = upload_ids.pop()
            try:
                for upload in self._context.replica.find_uploads([upload_id]):
                    await self._repair_upload(upload)
            except (UnavailableError, DiskFullError, WriteQueueFullError) as error:
                _logger.debug("repair_failed", upload_id=upload_id, cause=str(error))
                await asyncio.sleep(_POLL_INTERVAL_S / 10)
            else:
                self._backlog.discard(upload_id)

    async def _repair_upload(self, upload: Upload) -> None:
        context = self._context
        if upload.attempt_id in context.fragments or not context.is_retained(upload):
            await asyncio.sleep(0)
            return
        fragment = await self._workers.call(Worker.rebuild_fragment, upload)
        await context.fragments.write(upload.attempt_id, [fragment], is_repair=True)
        _REPAIRS.inc()

    async def _scrub_fragments(self) -> None:
        while True:
            await asyncio.sleep(_SCRUB_INTERVAL_S)
            await self._context.fragments.scrub(self._context.config.scrub_bytes_per_s)
