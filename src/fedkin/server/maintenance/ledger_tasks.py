"""Periodic work that keeps the ledger bounded: checkpoints, progress records and log trimming."""

import asyncio
import time
from collections import deque
from contextlib import suppress

from fedkin.ledger.log.interface import LogUnavailableError
from fedkin.ledger.placement.durability import get_quorum_value
from fedkin.ledger.records import ProgressRecord
from fedkin.protocol.errors import OutcomeUnknownError, UnavailableError
from fedkin.server.state.context import NodeContext

CHECKPOINT_INTERVAL_S = 1.0
TRIM_INTERVAL_S = 5.0
# The log waits this many trims for a lagging node, which needs a snapshot after that.
_LAGGING_TRIM_COUNT = 12
# It waits this many more for a node that copies a snapshot, which would otherwise be too old on arrival.
_RESTORING_TRIM_COUNT = 360
_MIN_PROGRESS_INTERVAL_S = 1.0
_PROGRESS_RECORDS_PER_S = 2
_PROGRESS_RETRY_DELAY_S = 0.01
_MAX_COUNTED_COMMIT_S = 0.5
"""The rest of a slower commit counts as time without a quorum."""


async def write_checkpoints(context: NodeContext) -> None:
    while True:
        await asyncio.sleep(CHECKPOINT_INTERVAL_S)
        context.has_failed_checkpoint = not await context.replica.write_checkpoint()


async def report_progress(context: NodeContext) -> None:
    """Commit this node's synced position and clock.

    The clock follows the monotonic clock, and is moved forward to ledger time whenever it is behind. It
    stops while reports do not commit, so neither an outage nor the wall clock can expire an upload.
    """
    interval_s = max(_MIN_PROGRESS_INTERVAL_S, context.config.node_count / _PROGRESS_RECORDS_PER_S)
    committed_clock_s, committed_at_s = 0.0, time.monotonic()
    while True:
        cluster, now_s = context.state.cluster, time.monotonic()
        elapsed_s = min(now_s - committed_at_s, interval_s + _MAX_COUNTED_COMMIT_S)
        record = ProgressRecord(
            context.config.node_index,
            context.incarnation,
            context.replica.synced_position,
            max(committed_clock_s + elapsed_s, cluster.clock_s),
            cluster.position,
            cluster.last_upload_id,
            context.config.max_stale_read_s,
        )
        # After a failure the next report follows at once, and so detects when the ledger has recovered.
        with suppress(UnavailableError, OutcomeUnknownError):
            await context.ledger.commit(record)
            context.ledger.confirmed_at = now_s
            committed_clock_s, committed_at_s = record.clock_s, now_s
            await asyncio.sleep(interval_s)
        await asyncio.sleep(_PROGRESS_RETRY_DELAY_S)


async def trim_log(context: NodeContext) -> None:
    """Trim only entries that a quorum of current disks has synced. The first ready node does it."""
    quorum_positions: deque[int] = deque([0], maxlen=_LAGGING_TRIM_COUNT)
    restoring_count = 0
    while True:
        await asyncio.sleep(TRIM_INTERVAL_S)
        statuses = filter(None, map(context.peers.get_status, range(context.config.node_count)))
        restoring_count = restoring_count + 1 if any(status.is_restoring for status in statuses) else 0
        if 0 < restoring_count <= _RESTORING_TRIM_COUNT:
            continue
        # A log that has run out of space accepts no progress record, so heartbeats count too.
        serving_nodes = context.peers.get_serving_nodes()
        synced_positions = [
            serving_nodes[index].synced_position if index in serving_nodes else node.synced_position
            for index, node in enumerate(context.state.cluster.nodes)
        ]
        quorum_positions.append(get_quorum_value(synced_positions))
        position = max(min(synced_positions), min(quorum_positions))
        first_index = min(
            serving_nodes, key=lambda index: (not serving_nodes[index].has_quorum, index), default=None
        )
        if position and first_index == context.config.node_index:
            with suppress(LogUnavailableError):
                await context.ledger.log.trim(position)
