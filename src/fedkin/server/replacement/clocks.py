"""Compares the nodes' wall clocks. Uploads that one wrong clock has dated are in no disorder themselves."""

import time
from collections.abc import Sequence

import msgspec

from fedkin.cluster.network.transport import PeerError
from fedkin.protocol.concurrency import gather_calls
from fedkin.protocol.schema import Bytes
from fedkin.server.state.context import NodeContext
from fedkin.server.timeouts import COMPLETION_TIMEOUT_S


class ReadClock(msgspec.Struct, frozen=True):
    pass


async def serve_clock(request: ReadClock, buffers: list[Bytes]) -> tuple[float, Sequence[Bytes]]:
    return time.time(), ()


async def measure_skew_s(context: NodeContext) -> float:
    """Return a lower bound of the largest difference between the nodes that answer, or 0 at level 1."""

    async def measure_offset_s(node_index: int) -> float:
        sent_at_s = time.time()
        try:
            time_s, _ = await context.peers.call(
                node_index, ReadClock(), float, timeout_s=COMPLETION_TIMEOUT_S
            )
        except PeerError:
            return 0.0
        return time_s - min(max(time_s, sent_at_s), time.time())

    indexes = context.peers.get_serving_nodes().keys() - {context.peers.node_index}
    offsets_s = await gather_calls(map(measure_offset_s, indexes if context.state.cluster.level >= 2 else ()))
    return max([0.0, *offsets_s]) - min([0.0, *offsets_s])
