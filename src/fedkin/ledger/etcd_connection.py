"""A gRPC connection to one etcd member."""

from typing import Any

import grpc

from fedkin.ledger.etcd_messages import METHOD_TYPES

_CHANNEL_OPTIONS = [
    ("grpc.enable_http_proxy", 0),
    # A transparent retry could commit an entry twice.
    ("grpc.enable_retries", 0),
    ("grpc.use_local_subchannel_pool", 1),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 250),
    ("grpc.min_reconnect_backoff_ms", 2000),  # gRPC uses this value as the connect timeout.
    ("grpc.max_receive_message_length", 16 * 2**20),
    # Replaces a connection whose remote end lost power. etcd rejects pings less than 5 s apart.
    ("grpc.keepalive_time_ms", 10_000),
    ("grpc.keepalive_timeout_ms", 5_000),
]
_REQUIRE_LEADER = (("hasleader", "true"),)

# etcd returns these before it proposes the request to Raft. "database space exceeded" is not among them:
# the apply path stores the value and then reports that error.
_REJECTION_MESSAGES = {
    "etcdserver: no leader",
    "etcdserver: not capable",
    "etcdserver: request is too large",
    "etcdserver: rpc not supported for learner",
    "etcdserver: too many requests",
}


class EtcdError(Exception):
    """A call failed. Unless `is_rejected`, the request may have been applied."""

    def __init__(self, target: str, method: str, details: str) -> None:
        super().__init__(f"etcd {method} at {target} failed: {details}")
        self.details = details
        self.is_rejected = details in _REJECTION_MESSAGES


class EtcdConnection:
    """Connects on first use and reconnects by itself. Create it on the event loop that uses it."""

    def __init__(self, target: str, credentials: grpc.ChannelCredentials | None = None) -> None:
        self.target = target
        self._channel = (
            grpc.aio.secure_channel(target, credentials, _CHANNEL_OPTIONS)
            if credentials
            else grpc.aio.insecure_channel(target, _CHANNEL_OPTIONS)
        )
        self._stubs = {
            method: (self._channel.unary_stream if method == "Watch/Watch" else self._channel.unary_unary)(
                f"/etcdserverpb.{method}", request_type.SerializeToString, response_type.FromString
            )
            for method, (request_type, response_type) in METHOD_TYPES.items()
        }

    @property
    def is_connected(self) -> bool:
        return bool(self._channel.get_state() == grpc.ChannelConnectivity.READY)

    async def call(self, method: str, timeout_s: float, *, require_leader: bool = True, **fields: Any) -> Any:
        """Call a unary `method`. With `require_leader`, a member that knows no leader rejects it at once."""
        request = METHOD_TYPES[method][0](**fields)
        metadata = _REQUIRE_LEADER if require_leader else None
        try:
            return await self._stubs[method](request, timeout=timeout_s, metadata=metadata)
        except grpc.aio.AioRpcError as error:
            raise EtcdError(self.target, method, error.details() or error.code().name) from None

    def open_watch(self, key: bytes, start_revision: int) -> grpc.aio.UnaryStreamCall:
        """Stream the changes of `key`. etcd keeps a watch open after the client has closed its direction."""
        create_request = {"key": key, "start_revision": start_revision, "fragment": True}
        return self._stubs["Watch/Watch"](METHOD_TYPES["Watch/Watch"][0](create_request=create_request))

    async def close(self) -> None:
        await self._channel.close()
