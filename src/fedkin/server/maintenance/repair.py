"""Restores this node's parts of every retained upload that it lacks."""

import asyncio
import time

import structlog
from prometheus_client import Counter

from fedkin.ledger.placement import PARITY_PART, get_part_key
from fedkin.ledger.state import Upload
from fedkin.protocol.errors import NotFoundError, UnavailableError
from fedkin.server.context import NodeContext
from fedkin.server.offload import run_kernel
from fedkin.server.slices.loader import SliceLoader
from fedkin.server.slices.reader import UploadLostError, UploadReader
from fedkin.storage.fragments import DiskFullError, WriteQueueFullError

# A few repairs in flight keep the repair traffic below that of live syncs.
CONCURRENT_REPAIR_COUNT = 4
_POLL_INTERVAL_S = 0.25
_SCRUB_INTERVAL_S = 5.0
# A lost upload becomes readable if an old disk returns, and is forgotten once it has expired.
_LOST_RETRY_INTERVAL_S = 30.0

_REPAIRS = Counter("fedkin_repaired_fragments", "Fragments that this node rebuilt from those of its peers.")
_logger = structlog.get_logger()


class Repairer:
    def __init__(self, context: NodeContext, reader: UploadReader, loader: SliceLoader) -> None:
        self.lost_ids: set[int] = set()
        """The retained uploads that this node lacks and that the parts on all nodes do not recover."""
        self._context = context
        self._reader = reader
        self._loader = loader
        self._backlog: set[int] = set()
        self._scanned_backlog: set[int] = set()
        self._recent_uploads: list[Upload] = []
        # The corrupt fragment count at the last scan of all uploads. None requests a scan.
        self._scanned_corrupt_count: int | None = None
        self._is_scanning = False

    @property
    def is_repaired(self) -> bool:
        """Whether this node has everything for which it may have been counted as a holder.

        An upload that it misses while it serves was committed as durable without it.
        """
        is_incomplete = self._needs_scan() or self._is_scanning or self._context.replica.history_gap
        return not is_incomplete and not self._scanned_backlog

    def get_backlog_size(self) -> int:
        """Return the number of uploads with missing parts, but at least 1 until the node is repaired."""
        return max(len(self._backlog), 0 if self.is_repaired else 1)

    def handle_upload(self, upload: Upload) -> None:
        """Called for an upload that was committed without this node's reply."""
        if self._context.is_serving:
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
                    upload_ids = {each.upload_id for each in uploads if self._list_missing_parts(each)}
                    self._backlog |= upload_ids
                    self._scanned_backlog |= upload_ids
                self._is_scanning = False
                _logger.info("repair_scan_finished", backlog=len(self._backlog))
            # The write of a recent upload may still be in flight, so it is checked after a delay.
            uploads, self._recent_uploads = self._recent_uploads, []
            await asyncio.sleep(_POLL_INTERVAL_S)
            self._backlog.update(each.upload_id for each in uploads if self._list_missing_parts(each))

    def _list_missing_parts(self, upload: Upload) -> list[int]:
        context = self._context
        parts = context.get_placement(upload).parts[context.config.node_index]
        return [part for part in parts if get_part_key(upload.attempt_id, part) not in context.fragments]

    async def _repair_backlog(self) -> None:
        """Repair the newest uploads first. One that fails stays in the backlog for the next pass."""
        retried_at = time.monotonic()
        while True:
            await asyncio.sleep(_POLL_INTERVAL_S)
            # What a slow node has missed is durable without it, so it catches up once the load allows.
            is_slow = self._context.config.node_index in self._context.slow_nodes
            upload_ids = sorted(self._scanned_backlog if is_slow else self._backlog)
            if time.monotonic() - retried_at > _LOST_RETRY_INTERVAL_S:
                upload_ids, retried_at = [*self.lost_ids, *upload_ids], time.monotonic()
            if upload_ids:
                await asyncio.gather(
                    *(self._repair_uploads(upload_ids) for _ in range(CONCURRENT_REPAIR_COUNT))
                )

    async def _repair_uploads(self, upload_ids: list[int]) -> None:
        while upload_ids and not self._context.fragments.is_full:
            upload_id = upload_ids.pop()
            try:
                for upload in self._context.replica.find_uploads([upload_id]):
                    await self._repair_unless_expired(upload)
                self.lost_ids.discard(upload_id)
            except UploadLostError:
                if upload_id not in self.lost_ids:
                    _logger.error(
                        "upload_lost",
                        federation=upload.federation,
                        client_id=upload.client_id,
                        sequence=upload.sequence,
                    )
                self.lost_ids.add(upload_id)
                if runtime := self._context.registry.runtimes.get(upload.federation):
                    runtime.exclude_uploads([upload])
            except (UnavailableError, NotFoundError, DiskFullError, WriteQueueFullError) as error:
                _logger.debug("repair_failed", upload_id=upload_id, cause=str(error))
                await asyncio.sleep(_POLL_INTERVAL_S / 10)
                continue
            self._backlog.discard(upload_id)
            self._scanned_backlog.discard(upload_id)

    async def _repair_unless_expired(self, upload: Upload) -> None:
        try:
            await self._repair_upload(upload)
        except UploadLostError:
            # A node that is behind, as after a pause, still lists uploads that the others have collected.
            await self._context.ledger.wait_until_current()
            if self._context.is_retained(upload):
                raise

    async def _repair_upload(self, upload: Upload) -> None:
        context = self._context
        if not context.is_retained(upload) or not (parts := self._list_missing_parts(upload)):
            await asyncio.sleep(0)
            return
        if all(0 <= part < PARITY_PART for part in parts):
            slices = await self._loader.load_slices(
                {(part, upload.attempt_id): upload.upload_id for part in parts}
            )
            buffers = {part: slices[part, upload.attempt_id] for part in parts}
        else:
            runtime = context.registry.get_runtime(upload.federation)
            payload = await self._reader.read_payload(upload)
            (encoded,) = await run_kernel(
                len(payload), runtime.encode_parts, context.get_placement(upload), [payload]
            )
            buffers = encoded[context.config.node_index]
        fragments = {get_part_key(upload.attempt_id, part): [buffers[part]] for part in parts}
        await context.fragments.write_all(fragments, is_repair=True)
        _REPAIRS.inc()

    async def _scrub_fragments(self) -> None:
        while True:
            await asyncio.sleep(_SCRUB_INTERVAL_S)
            await self._context.fragments.scrub(self._context.config.scrub_bytes_per_s)
