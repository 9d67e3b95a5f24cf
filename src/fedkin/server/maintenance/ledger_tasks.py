"""Periodic work that keeps the ledger bounded: checkpoints and progress records."""

import asyncio
import time
from contextlib import suppress

from fedkin.ledger.levels import MAX_LEVEL, RELEASE
from fedkin.ledger.records import ProgressRecord
from fedkin.protocol.errors import OutcomeUnknownError, UnavailableError
from fedkin.server.state.context import NodeContext
from fedkin.server.timeouts import MAX_NORMAL_LAG_S

CHECKPOINT_INTERVAL_S = 1.0
MAX_CHECKPOINT_INTERVAL_COUNT = 4
"""A node whose ledger lags postpones a checkpoint, for at most this many intervals."""
_MIN_PROGRESS_INTERVAL_S = 1.0
_PROGRESS_RECORDS_PER_S = 2
_PROGRESS_RETRY_DELAY_S = 0.01
_MAX_COUNTED_COMMIT_S = 0.5
"""The rest of a slower commit counts as time without a quorum."""


async def write_checkpoints(context: NodeContext) -> None:
    while True:
        for _ in range(MAX_CHECKPOINT_INTERVAL_COUNT):
            await asyncio.sleep(CHECKPOINT_INTERVAL_S)
            if context.ledger_lag_s <= MAX_NORMAL_LAG_S:
                break
        context.has_failed_checkpoint = not await context.replica.write_checkpoint()


async def report_progress(context: NodeContext) -> None:
    """Commit this node's synced position, clock and release.

    The clock follows the monotonic clock, and is moved forward to ledger time whenever it is behind. It
    stops while reports do not commit, so neither an outage nor the wall clock can expire an upload.
    """
    committed_clock_s, committed_at_s = 0.0, time.monotonic()
    while True:
        cluster, now_s = context.state.cluster, time.monotonic()
        interval_s = max(_MIN_PROGRESS_INTERVAL_S, cluster.node_count / _PROGRESS_RECORDS_PER_S)
        elapsed_s = min(now_s - committed_at_s, interval_s + _MAX_COUNTED_COMMIT_S)
        record = ProgressRecord(
            context.config.node_index,
            context.incarnation,
            context.replica.synced_position,
            max(committed_clock_s + elapsed_s, cluster.clock_s),
            cluster.position,
            cluster.last_upload_id,
            context.config.max_stale_read_s,
            RELEASE,
            MAX_LEVEL,
        )
        # After a failure the next report follows at once, and so detects when the ledger has recovered.
        with suppress(UnavailableError, OutcomeUnknownError):
            await context.ledger.commit(record)
            context.ledger.confirmed_at = now_s
            committed_clock_s, committed_at_s = record.clock_s, now_s
            await asyncio.sleep(interval_s)
        await asyncio.sleep(_PROGRESS_RETRY_DELAY_S)
