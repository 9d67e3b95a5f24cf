"""A channel on which a peer sends one integer. A node uses it before it has started its `Peers`."""

from fedkin.cluster.network.channel import Channel, ChannelGroup
from fedkin.cluster.network.endpoint import Endpoint
from fedkin.cluster.network.frames import FrameKind, encode_frame, receive_frame, send_buffers


def send_integer(channel: Channel, value: int) -> None:
    send_buffers(channel, encode_frame(FrameKind.REPLY, value, b""))


def request_integer(endpoint: Endpoint, node_index: int, name: str, group: ChannelGroup) -> int | None:
    """Return None if the channel `name` fails. It blocks until the reply, or until `group` is closed."""
    try:
        return receive_frame(endpoint.open_channel(node_index, name, group)).call_id
    except OSError:
        return None
