"""Sends a client that has stated a preference to another node, before its body is sent."""

import random
import statistics
from collections.abc import Mapping

from fedkin.protocol.errors import UploadRefusedError

MIN_EXCESS_DELAY_S = 0.1
"""A smaller difference is noise, or is not worth a second handshake."""
MAX_DELAY_RATIO = 1.5


class RedirectedError(UploadRefusedError):
    http_status = 307

    def __init__(self, location: str) -> None:
        super().__init__("the queue of another node is much shorter")
        self.location = location


def choose_redirect_target(
    delays_s: Mapping[int, float], node_index: int, generator: random.Random
) -> int | None:
    """Return the node that should take a sync instead of `node_index`, if any.

    The delays are a heartbeat old. So the redirected share rises gradually, and it is spread over the better
    half of the other nodes: sending everything to the best node would move the queue there.
    """
    own_delay_s = delays_s.get(node_index, 0.0)
    if own_delay_s < MIN_EXCESS_DELAY_S or len(delays_s) < 2:
        return None
    others = {index: delay_s for index, delay_s in delays_s.items() if index != node_index}
    median_s = statistics.median(others.values())
    if own_delay_s <= (MAX_DELAY_RATIO * median_s + MIN_EXCESS_DELAY_S) * generator.uniform(
        1, MAX_DELAY_RATIO
    ):
        return None
    return generator.choice([index for index, delay_s in others.items() if delay_s <= median_s])
