"""The timeouts of the sync path. All derive from three values, and a test checks their order."""

import statistics
from collections.abc import Sequence

from fedkin.cluster.network.peers import DEAD_TICK_COUNT, HEARTBEAT_INTERVAL_S

REFUSAL_TIMEOUT_S = 5.0
"""Promised: without a quorum, an upload is refused within this time."""
SLOWEST_BYTES_PER_S = 5e6
"""The slowest link or disk between nodes. A timeout is extended by the time of its bytes at this rate."""

MIN_HEDGE_DELAY_S = HEARTBEAT_INTERVAL_S
"""A node is late after this time at the earliest, which is above the scheduling noise of a busy machine."""
IN_FLIGHT_TIMEOUT_S = HEARTBEAT_INTERVAL_S * 2
"""A holder waits this long for a frame with an input, and then declines to blend."""
ISOLATED_READ_TIMEOUT_S = HEARTBEAT_INTERVAL_S * 2
"""Without a quorum of peers a read barrier almost certainly fails, so a stale read waits only this long."""
FAILURE_TIMEOUT_S = HEARTBEAT_INTERVAL_S * DEAD_TICK_COUNT
"""After this time a node that has not taken a frame is behind, and a silent one can be unreachable."""
MAX_NORMAL_LAG_S = HEARTBEAT_INTERVAL_S * 2
"""A node that applies the ledger later than this postpones its checkpoints."""
MAX_READ_LATENESS_S = HEARTBEAT_INTERVAL_S / 2
"""A node whose event loop and ledger are later also redirects reads, which take many loop iterations."""
MAX_ROUND_INTERVAL_S = FAILURE_TIMEOUT_S / 2
"""The longest that an upload waits for others to share its round."""
UPLOAD_TIMEOUT_S = REFUSAL_TIMEOUT_S - 2 * FAILURE_TIMEOUT_S
"""One deadline for all waits of an upload, with slack for a busy node."""
TRANSFER_TIMEOUT_S = UPLOAD_TIMEOUT_S / 2
"""For the nodes to store a round, or to return fragments."""
LATE_BLEND_DELAY_S = FAILURE_TIMEOUT_S * 2
"""This long after its start, a durable round commits its uploads without their models."""
STAND_IN_DELAY_S = FAILURE_TIMEOUT_S * 3
"""A healthy holder that declines is asked again for this long. Its frame is probably only late."""
BLEND_TIMEOUT_S = UPLOAD_TIMEOUT_S * 2
"""For the holders to blend a round, whose inputs may all be on a slow disk."""
LATE_MODEL_RETENTION_S = REFUSAL_TIMEOUT_S * 4
"""A node keeps the result of a late blend this long, for a client that repeats its request."""
MAX_QUEUE_DELAY_S = UPLOAD_TIMEOUT_S - 2 * FAILURE_TIMEOUT_S
"""A slow node takes fewer requests, since an upload that waits until its deadline has wasted its body."""
MAX_READ_QUEUE_DELAY_S = FAILURE_TIMEOUT_S * 2
"""Nothing shows a client that its read is admitted, so behind a load balancer it would soon repeat it."""
MAX_RETRY_QUEUE_DELAY_S = HEARTBEAT_INTERVAL_S * 3
"""Nor does a confirmed retry get `100 Continue`, so its client would soon have all nodes blend its model."""
SLOW_BODY_DELAY_S = FAILURE_TIMEOUT_S * 2
"""A body that is unfinished after this time comes over a slow link, and may be evicted for a faster one."""
COMPLETION_TIMEOUT_S = FAILURE_TIMEOUT_S * 4
"""An administrator's change that is not archived after this time is answered with status 202."""
DRAIN_BODY_TIMEOUT_S = REFUSAL_TIMEOUT_S * 3
"""A stopping node waits this long for bodies, and then `REFUSAL_TIMEOUT_S` for the last answers."""


def extend_timeout_s(timeout_s: float, size_bytes: int) -> float:
    return timeout_s + size_bytes / SLOWEST_BYTES_PER_S


def get_hedge_delay_s(typical_latency_s: float) -> float:
    """Return the time after which a node is late. Asking another one costs work, so it is generous."""
    return MIN_HEDGE_DELAY_S + 3 * typical_latency_s


def get_round_interval_s(queue_delays_s: Sequence[float]) -> float:
    """Return the mean time between rounds that are not full, given the time of a sync on each node.

    A round costs every node about 5 ms whatever its size, so a large or busy cluster collects larger ones.
    """
    idle_interval_s = HEARTBEAT_INTERVAL_S * max(len(queue_delays_s) - 1, 1 / 4) / 16
    return min(max(idle_interval_s, statistics.median(queue_delays_s or [0.0]) / 2), MAX_ROUND_INTERVAL_S)
