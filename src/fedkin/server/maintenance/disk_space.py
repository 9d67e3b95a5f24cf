"""Keeps a node's knowledge of its free space current, also before it has joined."""

import asyncio

from fedkin.cluster.membership.log_directories import create_ballast
from fedkin.compiled.memory import BLOCK_BYTES
from fedkin.protocol.schema import MAX_PAYLOAD_BYTES
from fedkin.server.maintenance.ledger_tasks import CHECKPOINT_INTERVAL_S
from fedkin.server.state.context import NodeContext


async def monitor_disk_space(context: NodeContext) -> None:
    while True:
        context.fragments.min_batch_bytes = min(_list_upload_sizes(context), default=BLOCK_BYTES)
        await asyncio.to_thread(context.fragments.check_space)
        if context.peers.node_count == 1 and context.is_serving and not is_short_of_space(context):
            await asyncio.to_thread(create_ballast, context.config.data_path)  # As after a shrink.
        await asyncio.sleep(CHECKPOINT_INTERVAL_S)


def is_short_of_space(context: NodeContext) -> bool:
    """Whether the node cannot save its ledger, or cannot store an upload of some federation."""
    available_bytes = context.fragments.space.available_bytes
    # The first comparison saves a pass over all federations in each heartbeat.
    return context.has_failed_checkpoint or (
        available_bytes < 2 * MAX_PAYLOAD_BYTES
        and available_bytes < max(_list_upload_sizes(context), default=0)
    )


def _list_upload_sizes(context: NodeContext) -> list[int]:
    """Return the space for a full copy of each size of upload, which a bare quorum must store."""
    runtimes = {runtime.schema.size_bytes: runtime for runtime in context.registry.runtimes.values()}
    return [runtime.codec.padded_size + BLOCK_BYTES for runtime in runtimes.values()]
