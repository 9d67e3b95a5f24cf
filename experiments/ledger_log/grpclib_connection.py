"""A losing client: `EtcdConnection` on grpclib and h2.

It needs `pip install grpclib`; see measure_log.py --client grpclib.
"""

import asyncio
import contextlib

from grpclib.client import Channel
from grpclib.const import Cardinality

from fedkin.cluster.config import NodeConfig
from fedkin.cluster.network.tls import create_client_context
from fedkin.ledger.etcd.connection import EtcdConnection, EtcdError
from fedkin.ledger.etcd.messages import METHOD_TYPES


class GrpclibConnection(EtcdConnection):
    def __init__(self, host: str, port: int, ssl_context) -> None:
        super().__init__(host, port)
        self._channel = Channel(host, port, ssl=ssl_context)

    async def call(self, method: str, timeout_s: float, *, require_leader: bool = True, **fields):
        types, metadata = METHOD_TYPES[method], {"hasleader": "true"} if require_leader else None

        async def exchange_messages():
            with contextlib.suppress(Exception):
                path = f"/etcdserverpb.{method}"
                async with self._channel.request(
                    path, Cardinality.UNARY_UNARY, *types, metadata=metadata
                ) as stream:
                    await stream.send_message(types[0](**fields))
                    return await stream.recv_message()

        # grpclib interrupts a call by cancelling its task, which therefore must not be the caller's.
        task = asyncio.create_task(exchange_messages())
        try:
            await asyncio.wait([task], timeout=timeout_s)
        finally:
            task.cancel()
        if not task.done() or task.cancelled() or task.result() is None:
            raise EtcdError(self.target, method, "no response", was_sent=True)
        return task.result()

    def open_watch(self, key: bytes, start_revision: int) -> "GrpclibWatch":
        return GrpclibWatch(self._channel, {"key": key, "start_revision": start_revision, "fragment": True})

    def close(self) -> None:
        self._channel.close()


class GrpclibWatch:
    def __init__(self, channel: Channel, create_request: dict) -> None:
        self.is_cancelled = False
        self._responses = asyncio.Queue()
        self.read_response = self._responses.get
        self._task = asyncio.create_task(self._receive_responses(channel, create_request))
        self._task.add_done_callback(lambda _: self._responses.put_nowait(None))

    def cancel(self) -> None:
        self.is_cancelled = True
        self._task.cancel()

    async def _receive_responses(self, channel: Channel, create_request: dict) -> None:
        types = METHOD_TYPES["Watch/Watch"]
        with contextlib.suppress(Exception):
            async with channel.request(
                "/etcdserverpb.Watch/Watch", Cardinality.UNARY_STREAM, *types
            ) as stream:
                await stream.send_message(types[0](create_request=create_request))
                async for response in stream:
                    self._responses.put_nowait(response)


def connect_to_members(config: NodeConfig) -> list[GrpclibConnection]:
    context = create_client_context(config, alpn_protocols=["h2"])
    return [GrpclibConnection(member.host, member.etcd_client_port, context) for member in config.members]
