"""Trims the log, but only up to a position that a quorum has synced and has saved as its trim bound.

A starting node cannot ask etcd for the trim point, so the bound tells it which peer's ledger can replace its
own. See journal/bugs/peer-behind-the-trim-point-counts-as-whole.md.
"""

import asyncio
import math
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from fedkin.cluster.network.peers import PeerStatus
from fedkin.ledger.log.interface import LogUnavailableError
from fedkin.ledger.placement.durability import get_quorum_value
from fedkin.protocol.files import write_atomically
from fedkin.protocol.transfer import MAX_COUNTER
from fedkin.server.runtime.jobs import rank_nodes
from fedkin.server.state.context import NodeContext

TRIM_INTERVAL_S = 5.0
_POLL_INTERVAL_S = 0.5
_REPETITION_INTERVAL_S = 60.0
_BOUND_FILE_NAME = "trim-bound.1"
"""The 1 is the format version."""
# The log waits this many trims for a lagging node, which needs a snapshot after that.
_LAGGING_TRIM_COUNT = 12
# It waits this many more for a node that copies a snapshot, which would otherwise be too old on arrival.
_RESTORING_TRIM_COUNT = 360
# The wait also ends while etcd uses this fraction of `etcd_quota_bytes`. A full log refuses all uploads.
_MAX_RESTORING_QUOTA_USAGE = 0.5


def read_trim_bound(data_path: Path) -> int:
    """Return the highest position up to which this node may have permitted a trim, or 0 if it has no file."""
    try:
        return int((data_path / _BOUND_FILE_NAME).read_bytes())
    except FileNotFoundError:
        return 0
    except (OSError, ValueError):
        return MAX_COUNTER


class LogTrimmer:
    def __init__(self, context: NodeContext, get_quota_usage: Callable[[], float]) -> None:
        self.permitted_position = 0
        self._context = context
        self._get_quota_usage = get_quota_usage

    async def run(self) -> None:
        """The tasks are separate, so that a frozen disk on the first node stops no trim."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._permit_trims())
            tasks.create_task(self._trim_log())

    async def _permit_trims(self) -> None:
        context, data_path = self._context, self._context.config.data_path
        # The node has applied the whole log, so its position bounds the earlier trims too.
        saved_bound = await asyncio.to_thread(read_trim_bound, data_path)
        min_bound = min(saved_bound or MAX_COUNTER, context.state.cluster.position)
        quorum_positions: deque[int] = deque([0], maxlen=_LAGGING_TRIM_COUNT)
        restoring_count = 0
        while True:
            await asyncio.sleep(TRIM_INTERVAL_S)
            statuses = self._list_statuses()
            linked_statuses = (
                *context.peers.get_statuses().values(),
                *context.peers.get_inactive_statuses().values(),
            )
            restoring_count = restoring_count + 1 if any(each.is_restoring for each in linked_statuses) else 0
            has_free_space = self._get_quota_usage() < _MAX_RESTORING_QUOTA_USAGE
            if 0 < restoring_count <= _RESTORING_TRIM_COUNT and has_free_space:
                continue
            # A log that has run out of space accepts no progress record, so heartbeats count too.
            synced_positions = [
                status.synced_position if status.has_joined else node.synced_position
                for status, node in zip(statuses, context.state.cluster.nodes, strict=False)
            ]
            quorum_positions.append(get_quorum_value(synced_positions))
            # The new machines of a resize follow the log too.
            lagging_position = 0 if context.state.cluster.resize else min(synced_positions)
            position = max(lagging_position, min(quorum_positions))
            if position > self.permitted_position:
                with suppress(OSError):
                    if context.peers.node_count > 1:  # One node needs no bound, and must trim on a full disk.
                        content = b"%d" % max(position, min_bound)
                        await asyncio.to_thread(write_atomically, data_path / _BOUND_FILE_NAME, content)
                    self.permitted_position = position

    async def _trim_log(self) -> None:
        """The ledger does not show a trim, so the node of rank k repeats it after every k intervals."""
        context, trimmed_position, trimmed_at = self._context, 0, time.monotonic()
        while True:
            await asyncio.sleep(_POLL_INTERVAL_S)
            statuses = self._list_statuses()
            position = get_quorum_value(
                min(each.permitted_trim_position, each.synced_position) * each.has_joined for each in statuses
            )
            nodes = tuple((index, each.has_quorum) for index, each in enumerate(statuses) if each.has_joined)
            ranking, node_index = rank_nodes(nodes, None), context.config.node_index
            rank = ranking.index(node_index) if node_index in ranking else math.inf
            if position > trimmed_position and time.monotonic() >= trimmed_at + rank * _REPETITION_INTERVAL_S:
                with suppress(LogUnavailableError):
                    await context.ledger.log.trim(position)
                    trimmed_position, trimmed_at = position, time.monotonic()

    def _list_statuses(self) -> list[PeerStatus]:
        peers = self._context.peers
        return [peers.get_status(index) or PeerStatus() for index in range(peers.node_count)]
