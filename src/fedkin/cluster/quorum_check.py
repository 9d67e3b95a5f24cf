"""Asks, before a node has opened its data, whether the other nodes serve the whole ledger without it."""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, as_completed
from contextlib import closing, suppress

from fedkin.cluster.config import NodeConfig
from fedkin.cluster.network.channel import Channel, ChannelGroup
from fedkin.cluster.network.endpoint import HANDSHAKE_TIMEOUT_S, Endpoint
from fedkin.cluster.network.integer_replies import request_integer, send_integer

QUORUM_CHANNEL_NAME = "quorum-check"
LEDGER_CHANNEL_NAME = "ledger-check"
_PEER_START_TIMEOUT_S = 20.0
_RETRY_INTERVAL_S = 0.5


def send_quorum_status(has_whole_ledger: Callable[[], bool], channel: Channel) -> None:
    send_integer(channel, int(has_whole_ledger()))


def send_ledger_position(get_position: Callable[[], int], channel: Channel) -> None:
    send_integer(channel, get_position())


def is_ledger_served_by_peers(config: NodeConfig) -> bool:
    """Whether a quorum of other nodes serves, and one of them has the whole history. It blocks."""
    return _has_confirming_peer(config, QUORUM_CHANNEL_NAME)


def wait_for_peer_ledger(config: NodeConfig, min_position: int) -> bool:
    """Return whether a peer, which may be starting too, opens a ledger that is whole up to `min_position`."""
    deadline = time.monotonic() + _PEER_START_TIMEOUT_S
    while not _has_confirming_peer(config, LEDGER_CHANNEL_NAME, max(1, min_position)):
        if time.monotonic() > deadline:
            return False
        time.sleep(_RETRY_INTERVAL_S)
    return True


def _has_confirming_peer(config: NodeConfig, channel_name: str, min_reply: int = 1) -> bool:
    endpoint = Endpoint(config)
    indexes = [index for index in range(config.node_count) if index != config.node_index]
    with (
        ThreadPoolExecutor(config.node_count) as executor,
        closing(ChannelGroup()) as group,
        suppress(TimeoutError),
    ):
        calls = [executor.submit(request_integer, endpoint, index, channel_name, group) for index in indexes]
        return any((call.result() or 0) >= min_reply for call in as_completed(calls, HANDSHAKE_TIMEOUT_S))
    return False
