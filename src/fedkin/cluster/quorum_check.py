"""Asks, before a node has opened its data, whether the other nodes serve the whole ledger without it."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, as_completed
from contextlib import closing, suppress

from fedkin.cluster.config import NodeConfig
from fedkin.cluster.network.channel import Channel, ChannelGroup
from fedkin.cluster.network.endpoint import HANDSHAKE_TIMEOUT_S, Endpoint
from fedkin.cluster.network.frames import FrameKind, encode_frame, receive_frame, send_buffers

QUORUM_CHANNEL_NAME = "quorum-check"


def send_quorum_status(has_whole_ledger: Callable[[], bool], channel: Channel) -> None:
    send_buffers(channel, encode_frame(FrameKind.REPLY, int(has_whole_ledger()), b""))


def is_ledger_served_by_peers(config: NodeConfig) -> bool:
    """Whether a quorum of other nodes serves, and one of them has the whole history. It blocks."""
    endpoint = Endpoint(config)

    def ask_peer(node_index: int) -> bool:
        with suppress(OSError):
            return bool(receive_frame(endpoint.open_channel(node_index, QUORUM_CHANNEL_NAME, group)).call_id)
        return False

    indexes = [index for index in range(config.node_count) if index != config.node_index]
    with (
        ThreadPoolExecutor(len(indexes)) as executor,
        closing(ChannelGroup()) as group,
        suppress(TimeoutError),
    ):
        calls = [executor.submit(ask_peer, index) for index in indexes]
        return any(call.result() for call in as_completed(calls, HANDSHAKE_TIMEOUT_S))
    return False
