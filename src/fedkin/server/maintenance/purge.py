"""Removes the bytes of deleted federations and erased clients from all of this node's files."""

import asyncio
import shutil
from collections.abc import Awaitable, Callable
from contextlib import suppress
from pathlib import Path

import msgspec
import structlog

from fedkin.cluster.membership.log_chain import LogChain
from fedkin.ledger.database.damage import QUARANTINE_DIRECTORY_NAME
from fedkin.ledger.records import Record
from fedkin.protocol.files import list_paths, sync_directory, write_atomically
from fedkin.protocol.messages import PurgeState
from fedkin.server.state.context import NodeContext
from fedkin.storage.segments import list_segments

_COUNT_FILE_NAME = "purged-count.2"
"""The number of purged deletions and erasures. Version 1 is not read, since 0.3.0 counted failed purges."""
_SEGMENTS_FILE_NAME = "purged-segments.1"
"""The number and the salt of each segment that existed at the end of the last purge."""
SNAPSHOT_DIRECTORY_NAME = "snapshots"
_POLL_INTERVAL_S = 1.0
_RETRY_DELAY_S = 10.0

_logger = structlog.get_logger()


class Purge:
    def __init__(
        self, context: NodeContext, *, is_copy: bool = False, evict_caches: Callable[[], None] = lambda: None
    ) -> None:
        self._evict_caches = evict_caches
        self._context = context
        self._path = context.config.data_path / _COUNT_FILE_NAME
        self.purged_count = 0  # Without a readable count, the purge is repeated.
        with suppress(OSError, ValueError, msgspec.DecodeError):
            # A restore over existing files can keep the count of a later purge.
            if is_copy or _has_returned_segment(context.config.data_path):
                self._path.unlink()
                sync_directory(self._path.parent)
            else:
                self.purged_count = int(self._path.read_bytes())
        self.has_failed = False
        self._required_counts: dict[str, int] = {}
        """By federation, the count after its last erasure or deletion since the last reset."""
        self._unattributed_count = self._last_count = 0

    def handle_applied(self, record: Record) -> None:
        if (count := self._get_count()) == self._last_count:
            return
        if name := getattr(record, "federation", ""):
            self._required_counts[name] = self._last_count = count
        else:
            self.handle_reset()

    def handle_reset(self) -> None:
        """The ledger has only the total, so each earlier purge may belong to any federation."""
        self._required_counts.clear()
        self._unattributed_count = self._last_count = self._get_count()

    def classify_progress(
        self, purged_count: int, has_failed: bool, federation: str | None = None
    ) -> PurgeState:
        """Compare any node's progress with this node's count, since a heartbeat can precede an erasure."""
        if federation and purged_count >= self._required_counts.get(federation, self._unattributed_count):
            return "finished"
        if has_failed:
            return "failing"
        return "finished" if purged_count >= self._get_count() else "pending"

    async def run(
        self, purge_fragments: Callable[[], Awaitable[bool]], has_old_segments: Callable[[], bool]
    ) -> None:
        """Purge after each deletion or erasure, also those that this node missed, until cancelled."""
        while True:
            await asyncio.sleep(_POLL_INTERVAL_S)
            if (count := self._get_count()) == self.purged_count:
                continue
            try:
                await self._purge_files(purge_fragments, has_old_segments)
                await asyncio.to_thread(_save_segments, self._context.config.data_path)
                await asyncio.to_thread(write_atomically, self._path, b"%d" % count)
            except* Exception as errors:
                await self._handle_failure(str(errors.exceptions[0]))
            else:
                self.purged_count, self.has_failed = count, False
                if count == self._get_count():  # Otherwise the bytes of a later erasure remain.
                    _logger.info("purge_finished", count=count)

    def _get_count(self) -> int:
        cluster = self._context.state.cluster
        return len(cluster.deleted_federations) + cluster.erasure_count

    async def _handle_failure(self, cause: str) -> None:
        self.has_failed = True
        _logger.error("purge_failed", cause=cause)
        await asyncio.sleep(_RETRY_DELAY_S)

    async def _purge_files(
        self, purge_fragments: Callable[[], Awaitable[bool]], has_old_segments: Callable[[], bool]
    ) -> None:
        context, position = self._context, self._context.state.cluster.position
        # An upload in progress at `position` leaves fragments, and a rejected record with its sketch.
        while context.replica.synced_attempt_horizon <= position:
            await asyncio.sleep(_POLL_INTERVAL_S)

        async def purge_segments() -> None:
            while not await purge_fragments():
                await self._handle_failure(
                    "a segment was not compacted; see compaction_stopped or collection_failed"
                )
            while has_old_segments():
                await asyncio.sleep(_POLL_INTERVAL_S)

        async def purge_history() -> None:
            """The history's maintenance removes the rows. The files of a running copy may still have some."""
            database = context.replica.database
            while context.replica.history_gap or not await asyncio.to_thread(
                database.history_maintenance.is_purged
            ):
                if cause := database.history_maintenance.describe_failure():
                    await self._handle_failure(cause)
                await asyncio.sleep(_POLL_INTERVAL_S)

        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(purge_segments())
            tasks.create_task(purge_history())
            tasks.create_task(_purge_log(context, context.state.cluster.position))
            tasks.create_task(_wait_for_snapshots(context.config.data_path / SNAPSHOT_DIRECTORY_NAME))
            while not await asyncio.to_thread(context.replica.database.purge_deleted_bytes):
                await asyncio.sleep(_RETRY_DELAY_S)
        self._evict_caches()
        await asyncio.to_thread(_remove_quarantine, context.config.data_path / QUARANTINE_DIRECTORY_NAME)


def _save_segments(data_path: Path) -> None:
    directory = data_path / "segments"
    segments = list_segments(directory) if list_paths(directory) else []
    content = msgspec.json.encode([(each.number, each.salt) for each in segments])
    write_atomically(data_path / _SEGMENTS_FILE_NAME, content)


def _has_returned_segment(data_path: Path) -> bool:
    """Whether a segment from before the last purge was absent during it."""
    if not (path := data_path / _SEGMENTS_FILE_NAME).exists():
        return False
    purged = msgspec.json.decode(path.read_bytes(), type=list[tuple[int, int]])
    last_number, salts = max((number for number, _ in purged), default=0), {salt for _, salt in purged}
    return any(
        each.number <= last_number or each.path.stat().st_mtime_ns < path.stat().st_mtime_ns
        for each in list_segments(data_path / "segments")
        if each.salt not in salts
    )


async def _wait_for_snapshots(directory: Path) -> None:
    """A transfer that began before the erasure has the erased rows. Its files are deleted when it ends."""
    paths = set(list_paths(directory))
    while paths := paths.intersection(list_paths(directory)):
        await asyncio.sleep(_POLL_INTERVAL_S)


def _remove_quarantine(directory: Path) -> None:
    if directory in list_paths(directory.parent):
        shutil.rmtree(directory)
    sync_directory(directory.parent)


async def _purge_log(context: NodeContext, position: int) -> None:
    assert isinstance(context.ledger.log, LogChain)
    await context.ledger.log.purge(position)
