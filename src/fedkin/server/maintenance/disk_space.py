"""Keeps a node's knowledge of its free space current, also before it has joined."""

import asyncio

from fedkin.compiled.memory import BLOCK_BYTES
from fedkin.server.maintenance.ledger_tasks import CHECKPOINT_INTERVAL_S
from fedkin.server.state.context import NodeContext


async def monitor_disk_space(context: NodeContext) -> None:
    while True:
        context.fragments.min_batch_bytes = min(_list_upload_sizes(context), default=BLOCK_BYTES)
        await asyncio.to_thread(context.fragments.check_space)
        await asyncio.sleep(CHECKPOINT_INTERVAL_S)


def is_short_of_space(context: NodeContext) -> bool:
    """Whether the node cannot save its ledger, or cannot store an upload of some federation."""
    required_bytes = max(_list_upload_sizes(context), default=0)
    return context.has_failed_checkpoint or context.fragments.space.available_bytes < required_bytes


def _list_upload_sizes(context: NodeContext) -> list[int]:
    """Return the space for a full copy of each federation's upload, which a bare quorum must store."""
    return [runtime.codec.padded_size + BLOCK_BYTES for runtime in context.registry.runtimes.values()]
