"""Removes the bytes of deleted federations and erased clients from all of this node's files."""

import asyncio
import shutil
import sqlite3
from collections.abc import Awaitable, Callable

import structlog

from fedkin.cluster.etcd.purge import purge_etcd_files
from fedkin.ledger.database.damage import QUARANTINE_DIRECTORY_NAME
from fedkin.ledger.log.embedded import EmbeddedLog
from fedkin.ledger.log.interface import LogUnavailableError
from fedkin.protocol.files import write_atomically
from fedkin.server.state.context import NodeContext

_COUNT_FILE_NAME = "purged-count.1"
"""The number of deletions and erasures that are purged. The 1 is the format version."""
_POLL_INTERVAL_S = 1.0
_RETRY_DELAY_S = 10.0

_logger = structlog.get_logger()


async def purge_deleted_data(context: NodeContext, purge_fragments: Callable[[], Awaitable[bool]]) -> None:
    """Purge after each deletion or erasure, also those that this node missed, until cancelled."""
    path = context.config.data_path / _COUNT_FILE_NAME
    purged_count = path.read_bytes() if path.exists() else b"0"
    while True:
        await asyncio.sleep(_POLL_INTERVAL_S)
        cluster = context.state.cluster
        count = b"%d" % (len(cluster.deleted_federations) + cluster.erasure_count)
        if count == purged_count:
            continue
        try:
            await _purge_files(context, cluster.position, purge_fragments)
            await asyncio.to_thread(write_atomically, path, count)
        except* (OSError, sqlite3.OperationalError, LogUnavailableError) as errors:
            _logger.warning("purge_failed", cause=str(errors.exceptions[0]))
            await asyncio.sleep(_RETRY_DELAY_S)
        else:
            purged_count = count
            _logger.info("purge_finished", count=int(count))


async def _purge_files(
    context: NodeContext, position: int, purge_fragments: Callable[[], Awaitable[bool]]
) -> None:
    # An upload that was in progress at `position` leaves fragments, and a rejected record with its sketch.
    while context.replica.synced_attempt_horizon <= position:
        await asyncio.sleep(_POLL_INTERVAL_S)

    async def purge_segments() -> None:
        while not await purge_fragments():
            await asyncio.sleep(_RETRY_DELAY_S)

    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(purge_segments())
        tasks.create_task(_purge_log(context, context.state.cluster.position))
        while not await asyncio.to_thread(context.replica.database.purge_deleted_bytes):
            await asyncio.sleep(_RETRY_DELAY_S)
    await asyncio.to_thread(
        shutil.rmtree, context.config.data_path / QUARANTINE_DIRECTORY_NAME, ignore_errors=True
    )


async def _purge_log(context: NodeContext, position: int) -> None:
    if isinstance(log := context.ledger.log, EmbeddedLog):
        while not await log.purge(position):
            await asyncio.sleep(_POLL_INTERVAL_S)
    else:
        await purge_etcd_files(context.config, position)
