"""Sends a client that has stated a preference to another node, before its body is sent."""

import math
import random
import statistics
from collections.abc import Mapping

from fedkin.protocol.errors import UploadRefusedError

MIN_EXCESS_DELAY_S = 0.1
"""A smaller difference is noise, or is not worth a second handshake."""
MAX_DELAY_RATIO = 1.5
DECAY_TICK_COUNT = 20


class RedirectedError(UploadRefusedError):
    http_status = 307

    def __init__(self, location: str) -> None:
        super().__init__("the queue of another node is much shorter")
        self.location = location


def decay_delays(previous_s: Mapping[int, float], current_s: Mapping[int, float]) -> dict[int, float]:
    """Return the delays for steering at this tick, which rise at once and fall slowly.

    A slow node's queue is empty soon after its redirects. Without this decay it would then accept more
    uploads than it can answer in time, before their age shows it. See journal/vendor-bottleneck.md.
    """
    delays_s = dict(current_s)
    for index, delay_s in current_s.items():
        if delay_s < previous_s.get(index, 0.0) < math.inf:
            delays_s[index] = previous_s[index] + (delay_s - previous_s[index]) / DECAY_TICK_COUNT
    return delays_s


def choose_redirect_target(
    delays_s: Mapping[int, float], node_index: int, generator: random.Random
) -> int | None:
    """Return the node that should take a sync instead of `node_index`, if any.

    The delays are a heartbeat old. So the redirected share rises gradually, and it is spread over the better
    half of the other nodes: sending everything to the best node would move the queue there. The target's
    own delay decides, since the median is high when half of the nodes are slow.
    """
    own_delay_s = delays_s.get(node_index, 0.0)
    others = {
        index: delay_s for index, delay_s in delays_s.items() if index != node_index and delay_s < math.inf
    }
    if own_delay_s < MIN_EXCESS_DELAY_S or not others:
        return None
    median_s = statistics.median(others.values())
    target = generator.choice([index for index, delay_s in others.items() if delay_s <= median_s])
    limit_s = (MAX_DELAY_RATIO * others[target] + MIN_EXCESS_DELAY_S) * generator.uniform(1, MAX_DELAY_RATIO)
    return target if own_delay_s > limit_s else None
