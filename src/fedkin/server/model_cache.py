"""The models that this node has blended last, so that a retry or a read does not repeat the blend."""

from collections import OrderedDict

import msgspec
from prometheus_client import Counter

from fedkin.cluster.hedging import HedgingPolicy
from fedkin.cluster.peers import PeerError, Peers
from fedkin.ledger.state import Model
from fedkin.protocol.schema import Bytes, compute_digest
from fedkin.server.offload import run_kernel

_HITS = Counter("fedkin_cached_model_reads", "Reads that needed no blend, by the cache's node.", ["source"])


class ReadModel(msgspec.Struct, frozen=True, array_like=True):
    """The reply has the payload as its attachment, if it is cached."""

    federation: str
    client_id: str
    digest: str


class ModelCache:
    """Keeps at most one model for each client in memory, and evicts the oldest."""

    def __init__(self, max_bytes: int, peers: Peers, hedging: HedgingPolicy) -> None:
        self.size_bytes = 0
        self._max_bytes = max_bytes
        self._peers = peers
        self._hedging = hedging
        self._models: OrderedDict[tuple[str, str], tuple[str, Bytes]] = OrderedDict()
        peers.register(ReadModel, self._serve_read)

    def put_payload(self, model: Model, payload: Bytes) -> None:
        key = model.federation, model.client_id
        _, previous = self._models.pop(key, ("", b""))
        self._models[key] = model.blend.digest, payload
        self.size_bytes += len(payload) - len(previous)
        while self.size_bytes > self._max_bytes:
            _, (_, evicted) = self._models.popitem(last=False)
            self.size_bytes -= len(evicted)

    def clear(self) -> None:
        self._models.clear()
        self.size_bytes = 0

    def get_payload(self, model: Model | ReadModel, digest: str) -> Bytes | None:
        cached = self._models.get((model.federation, model.client_id))
        return cached[1] if cached and cached[0] == digest else None

    async def find_payload(self, model: Model, size_bytes: int) -> Bytes | None:
        """Look on this node, and then on the node that has blended the model."""
        digest, node = model.blend.digest, model.blend.node_index
        if (payload := self.get_payload(model, digest)) is not None:
            _HITS.labels("local").inc()
            return payload
        if node is None or node == self._peers.node_index or not self._peers.is_alive(node):
            return None
        request, timeout_s = (
            ReadModel(model.federation, model.client_id, digest),
            self._hedging.get_delay_s(size_bytes),
        )
        try:
            _, buffers = await self._peers.call(node, request, bool, timeout_s=timeout_s)
        except PeerError:
            return None
        if not buffers or await run_kernel(size_bytes, compute_digest, buffers[0]) != digest:
            return None
        _HITS.labels("peer").inc()
        return buffers[0]

    async def _serve_read(self, request: ReadModel, buffers: list[Bytes]) -> tuple[bool, list[Bytes]]:
        payload = self.get_payload(request, request.digest)
        return True, [] if payload is None else [payload]
