"""Compares the nodes' wall clocks. Uploads that one wrong clock has dated are in no disorder themselves."""

import time
from collections.abc import Sequence

import msgspec

from fedkin.cluster.network.transport import PeerError
from fedkin.protocol.concurrency import gather_calls
from fedkin.protocol.schema import Bytes
from fedkin.server.runtime.wall_clock import find_error_s
from fedkin.server.state.context import NodeContext
from fedkin.server.timeouts import COMPLETION_TIMEOUT_S


class ReadClock(msgspec.Struct, frozen=True):
    """The reply is the present time, and the result of `find_error_s`."""

    target_time_s: float


async def serve_clock(
    request: ReadClock, buffers: list[Bytes]
) -> tuple[tuple[float, float], Sequence[Bytes]]:
    return (time.time(), find_error_s(request.target_time_s)), ()


async def measure_skew_s(context: NodeContext, target_time_s: float) -> float:
    """Return a lower bound of the largest difference between the nodes that answer, or of one's past error.

    At level 1 no other node is asked.
    """

    async def measure_clock(node_index: int) -> tuple[float, float]:
        sent_at_s = time.time()
        try:
            (time_s, error_s), _ = await context.peers.call(
                node_index, ReadClock(target_time_s), tuple[float, float], timeout_s=COMPLETION_TIMEOUT_S
            )
        except PeerError:
            return 0.0, 0.0
        return time_s - min(max(time_s, sent_at_s), time.time()), error_s

    indexes = context.peers.get_serving_nodes().keys() - {context.peers.node_index}
    results = await gather_calls(map(measure_clock, indexes if context.state.cluster.level >= 2 else ()))
    offsets_s, errors_s = zip((0.0, find_error_s(target_time_s)), *results, strict=True)
    return float(max(max(offsets_s) - min(offsets_s), *errors_s))
