"""A losing client: `EtcdConnection` on grpcio.

It needs `pip install grpcio`; see measure_log.py --client grpcio.
"""

import asyncio
from pathlib import Path

import grpc

from fedkin.cluster.config import NodeConfig
from fedkin.ledger.etcd.connection import EtcdConnection, EtcdError
from fedkin.ledger.etcd.messages import METHOD_TYPES
from fedkin.ledger.etcd.timeouts import EtcdTimeouts

_OPTIONS = [
    ("grpc.enable_http_proxy", 0),
    ("grpc.enable_retries", 0),
    ("grpc.use_local_subchannel_pool", 1),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 250),
]


class GrpcioConnection(EtcdConnection):
    def __init__(self, target: str, credentials: grpc.ChannelCredentials | None) -> None:
        self.target, self.timeouts = target, EtcdTimeouts()
        self._channel = (
            grpc.aio.secure_channel(target, credentials, _OPTIONS)
            if credentials
            else grpc.aio.insecure_channel(target, _OPTIONS)
        )
        self._stubs = {
            method: (self._channel.unary_stream if method == "Watch/Watch" else self._channel.unary_unary)(
                f"/etcdserverpb.{method}", request_type.SerializeToString, response_type.FromString
            )
            for method, (request_type, response_type) in METHOD_TYPES.items()
        }

    async def call(self, method: str, timeout_s: float, *, require_leader: bool = True, **fields):
        metadata = (("hasleader", "true"),) if require_leader else None
        try:
            return await self._stubs[method](
                METHOD_TYPES[method][0](**fields), timeout=timeout_s, metadata=metadata
            )
        except grpc.aio.AioRpcError as error:
            raise EtcdError(self.target, method, error.details(), was_sent=True) from None

    def open_watch(self, key: bytes, start_revision: int) -> "GrpcioWatch":
        request = METHOD_TYPES["Watch/Watch"][0](
            create_request={"key": key, "start_revision": start_revision}
        )
        return GrpcioWatch(self._stubs["Watch/Watch"](request))

    def close(self) -> None:
        """The channel closes when it is collected."""


class GrpcioWatch:
    def __init__(self, call: grpc.aio.UnaryStreamCall) -> None:
        self.is_cancelled = False
        self._call = call

    async def read_response(self):
        try:
            return await self._call.read() or None
        except grpc.aio.AioRpcError:
            return None
        except asyncio.CancelledError:
            if asyncio.current_task().cancelling():
                raise
            return None

    def cancel(self) -> None:
        self.is_cancelled = True
        self._call.cancel()


def connect_to_members(config: NodeConfig) -> list[GrpcioConnection]:
    tls = config.certificate_files
    credentials = tls and grpc.ssl_channel_credentials(
        *(Path(name).read_bytes() for name in (tls.ca_file, tls.key_file, tls.certificate_file))
    )
    return [
        GrpcioConnection(member.get_address(member.etcd_client_port), credentials)
        for member in config.members
    ]
