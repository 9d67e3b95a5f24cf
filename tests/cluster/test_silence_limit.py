"""A peer gets more time while heartbeats are late."""

from unittest.mock import Mock

import msgspec

from fedkin.cluster.network.peers import PeerStatus, _Link
from fedkin.cluster.network.silence import DEAD_TICK_COUNT, MAX_DEAD_TICK_COUNT, SilenceLimit

MESSAGE = msgspec.msgpack.encode(PeerStatus())
HEARTBEAT = len(MESSAGE).to_bytes(4) + MESSAGE


def list_missed_gaps(gap_tick_counts):
    """Return the gaps in which the peer was unreachable."""
    limit, link, missed = SilenceLimit(), None, []
    for tick_count in gap_tick_counts:
        if not (link and link.is_open):
            link = _Link()
            link.heartbeats = Mock(receive_now=Mock(return_value=HEARTBEAT))
            link.read_heartbeats(limit)
        for data in [b""] * (tick_count - 1) + [HEARTBEAT]:
            missed += [tick_count] * (bool(data) and not link.status)
            link.heartbeats.receive_now.return_value = data if link.is_open else b""
            limit.record_tick()
            link.read_heartbeats(limit)
    return missed


async def test_gaps_that_grow_with_the_load_make_no_peer_unreachable():
    assert list_missed_gaps([1, 2, 3, 1, 7, 1, 1, 15, 19, 2]) == []


async def test_limit_is_bounded_and_returns_to_its_minimum():
    first, last = DEAD_TICK_COUNT + 1, MAX_DEAD_TICK_COUNT + 1
    assert list_missed_gaps([1, first, 15, last, *[1] * 600, first]) == [first, last, first]


async def test_outage_does_not_raise_the_limit():
    assert list_missed_gaps([70, DEAD_TICK_COUNT + 1]) == [70, DEAD_TICK_COUNT + 1]
