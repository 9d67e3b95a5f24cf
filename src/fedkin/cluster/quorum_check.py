"""Asks, before a node has opened its data, whether the other nodes serve the whole ledger without it."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, as_completed
from contextlib import closing, suppress

from fedkin.cluster.config import NodeConfig
from fedkin.cluster.network.channel import Channel, ChannelGroup
from fedkin.cluster.network.endpoint import HANDSHAKE_TIMEOUT_S, Endpoint
from fedkin.cluster.network.integer_replies import request_integer, send_integer

QUORUM_CHANNEL_NAME = "quorum-check"


def send_quorum_status(has_whole_ledger: Callable[[], bool], channel: Channel) -> None:
    send_integer(channel, int(has_whole_ledger()))


def is_ledger_served_by_peers(config: NodeConfig) -> bool:
    """Whether a quorum of other nodes serves, and one of them has the whole history. It blocks."""
    endpoint = Endpoint(config)
    indexes = [index for index in range(config.node_count) if index != config.node_index]
    with (
        ThreadPoolExecutor(len(indexes)) as executor,
        closing(ChannelGroup()) as group,
        suppress(TimeoutError),
    ):
        calls = [
            executor.submit(request_integer, endpoint, index, QUORUM_CHANNEL_NAME, group) for index in indexes
        ]
        return any(call.result() for call in as_completed(calls, HANDSHAKE_TIMEOUT_S))
    return False
