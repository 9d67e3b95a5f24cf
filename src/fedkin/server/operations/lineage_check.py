"""Confirms that a current model's lineage does not reproduce its digest, as after a diverged ledger of 0.3.0.

A corrupt slice or a wrong computation on one node gives a read the same mismatch. So each node of a quorum
blends the digest-checked uploads that its own ledger lists, without the slice caches and the kernels.
"""

import asyncio
from contextlib import suppress

import msgspec

from fedkin.cluster.network.peers import PeerError
from fedkin.ledger.placement.durability import get_quorum_size
from fedkin.ledger.state import Model
from fedkin.protocol.concurrency import ThreadPool, start_calls
from fedkin.protocol.errors import FedkinError
from fedkin.protocol.schema import Bytes, compute_digest
from fedkin.server.holder.reader import UploadReader
from fedkin.server.operations.history import HistoryFinder
from fedkin.server.state.context import NodeContext
from fedkin.server.state.federations import FederationRuntime
from fedkin.server.timeouts import BLEND_TIMEOUT_S, extend_timeout_s


class ComputeLineageDigest(msgspec.Struct, frozen=True):
    model: Model


class LineageDigest(msgspec.Struct, frozen=True):
    digest: str | None


class LineageCheck:
    def __init__(self, context: NodeContext, reader: UploadReader, history: HistoryFinder) -> None:
        self._context = context
        self._reader = reader
        self._history = history
        self._check_lock = asyncio.Lock()
        self._blend_lock = asyncio.Lock()
        # Its thread waits for reads, which may need the default executor.
        self._executor = ThreadPool(1, "lineage-check")
        context.peers.register(ComputeLineageDigest, self._serve_digest)

    async def confirm_digest(self, runtime: FederationRuntime, model: Model, digest: str) -> bool:
        """Return whether a quorum computes `digest` from `model`'s lineage, or False during another check."""
        if self._check_lock.locked():
            return False
        async with self._check_lock:
            if await self._compute_digest(model) != digest:
                return False
            peers, request = self._context.peers, ComputeLineageDigest(model)
            timeout_s = extend_timeout_s(
                BLEND_TIMEOUT_S, len(model.get_weights()) * runtime.schema.size_bytes
            )
            remaining_count = get_quorum_size(peers.node_count) - 1
            indexes = peers.get_serving_nodes().keys() - {peers.node_index}
            async with start_calls(
                peers.call(index, request, LineageDigest, timeout_s=timeout_s) for index in indexes
            ) as calls:
                for call in calls:
                    with suppress(PeerError):
                        reply, _ = await call
                        remaining_count -= reply.digest == digest
                    if not remaining_count:
                        break
            return not remaining_count

    async def _compute_digest(self, model: Model) -> str | None:
        """Return None if `model` is not current in this node's ledger, or an input is unavailable."""
        loop = asyncio.get_running_loop()
        with suppress(FedkinError, TimeoutError):
            async with self._blend_lock:
                runtime = self._context.registry.get_runtime(model.federation)
                client = runtime.federation.clients.get(model.client_id)
                if not client or client.model != model:
                    return None
                inputs = await self._history.find_inputs(runtime, model)
                if not inputs or any(upload.federation != model.federation for upload in inputs):
                    return None
                timeout_s = extend_timeout_s(BLEND_TIMEOUT_S, runtime.schema.size_bytes)
                # The thread holds one payload at a time.
                payloads = (
                    asyncio.run_coroutine_threadsafe(self._reader.read_payload(upload), loop).result(
                        timeout_s
                    )
                    for upload in inputs
                )
                shapes = runtime.shapes
                pairs = zip(
                    (shapes.get_upload_index(each.attempt_id) for each in inputs), payloads, strict=True
                )
                return await loop.run_in_executor(
                    self._executor, lambda: compute_digest(shapes.blend_inputs(pairs, model.get_weights()))
                )
        return None

    async def _serve_digest(
        self, request: ComputeLineageDigest, buffers: list[Bytes]
    ) -> tuple[LineageDigest, tuple[()]]:
        self._context.check_serving()
        return LineageDigest(await self._compute_digest(request.model)), ()
