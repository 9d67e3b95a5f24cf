"""Returns the fragments of lost uploads from the new machine of a cancelled replacement to the old one.

The new machine has counted as a holder, and the ledger no longer has its address, so it opens the channel.
"""

import asyncio
from collections.abc import Callable
from contextlib import closing, suppress

import msgspec
import numpy as np
import structlog

from fedkin.cluster.network.channel import Channel, ChannelGroup, ProtocolError
from fedkin.cluster.network.endpoint import Endpoint
from fedkin.cluster.network.frames import FrameKind, encode_frame, receive_frame, send_buffers
from fedkin.protocol.errors import FedkinError
from fedkin.server.holder.builder import BuiltFragments
from fedkin.server.holder.catch_up import CatchUp
from fedkin.server.holder.copier import BATCH_BYTES, MAX_BATCH_COUNT
from fedkin.server.holder.reader import create_fragment_reply, get_payload_sizes, get_upload_keys
from fedkin.server.holder.symbols import create_packed_fragments
from fedkin.server.state.context import NodeContext
from fedkin.storage.key_table import KEY_DTYPE

LAST_COPIES_CHANNEL_NAME = "last-copies"
_OFFER_INTERVAL_S = 2.0

_logger = structlog.get_logger()


async def offer_last_copies(context: NodeContext, may_have_last_copies: Callable[[], bool]) -> None:
    """Runs on every machine, until cancelled."""

    def send_fragments(group: ChannelGroup) -> None:
        config, members = context.config, context.state.cluster.configuration.members
        channel = Endpoint(config).open_channel(
            config.node_index, LAST_COPIES_CHANNEL_NAME, group, members[config.node_index]
        )
        while keys := receive_frame(channel).message:
            fragments = context.fragments.read_fragments(np.frombuffer(keys, KEY_DTYPE))
            sizes, buffers = create_fragment_reply(fragments.addresses, fragments.sizes)
            send_buffers(channel, encode_frame(FrameKind.REPLY, 0, msgspec.msgpack.encode(sizes), buffers))

    while True:
        await asyncio.sleep(_OFFER_INTERVAL_S)
        if may_have_last_copies():
            with closing(ChannelGroup()) as group, suppress(OSError, FedkinError):
                await asyncio.to_thread(send_fragments, group)


def fetch_last_copies(context: NodeContext, catch_up: CatchUp, channel: Channel) -> None:
    """Serve the channel. Both machines have one node index, so their fragments of a layout are the same."""
    configuration = context.state.cluster.configuration
    if channel.peer_index != context.config.node_index:
        raise ProtocolError(f"node {channel.peer_index} has no fragments of node {context.config.node_index}")
    with suppress(FedkinError):  # The next offer continues.
        copier = catch_up.find_copier(configuration)
        uploads = copier.find_lost_uploads() if copier else []
        while copier and uploads:
            ends = get_payload_sizes(context, uploads[:MAX_BATCH_COUNT]).cumsum()
            count = max(1, int(ends.searchsorted(BATCH_BYTES)))
            built, uploads = BuiltFragments(uploads[:count]), uploads[count:]
            keys = get_upload_keys(built.uploads, configuration)
            send_buffers(channel, encode_frame(FrameKind.REQUEST, 0, keys.tobytes()))
            reply = receive_frame(channel)
            sizes = np.array(msgspec.msgpack.decode(reply.message, type=list[int]), np.int64)
            if len(sizes) != count or sizes.min() < 0 or list(map(len, reply.attachments)) != [sizes.sum()]:
                raise ProtocolError(f"the reply does not have the sizes and bytes of {count} fragments")
            built.add_missing(create_packed_fragments(sizes, reply.attachments[0]))
            if stored := copier.write_fragments([built]):
                _logger.info("lost_uploads_returned", upload_count=len(stored))
    send_buffers(channel, encode_frame(FrameKind.REQUEST, 0, b""))
