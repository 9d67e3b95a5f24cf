"""The models that this node has blended last, so that a retry or a read does not repeat the blend."""

from collections import OrderedDict

from fedkin.ledger.state import Model
from fedkin.protocol.schema import Bytes


class ModelCache:
    """Keeps at most one model for each client in memory, and evicts the oldest."""

    def __init__(self, max_bytes: int) -> None:
        self.size_bytes = 0
        self._max_bytes = max_bytes
        self._models: OrderedDict[tuple[str, str], tuple[str, Bytes]] = OrderedDict()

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

    def get_payload(self, model: Model) -> Bytes | None:
        cached = self._models.get((model.federation, model.client_id))
        return cached[1] if cached and cached[0] == model.blend.digest else None
