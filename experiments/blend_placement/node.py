"""What the three prototypes share: HTTP, attention, durable fragments and the announcement of uploads.

The ledger is replaced by one message to every node, and there is no authentication, deduplication or
repair. Those cost the same under every placement. One killed node is the only failure that is handled.
"""

import asyncio
import struct
import time
from collections.abc import Sequence
from typing import Any

import msgspec
import numpy as np
import prometheus_client
import psutil
from aiohttp import web

from fedkin.attention import Attention, Sketcher
from fedkin.cluster.config import NodeConfig
from fedkin.cluster.peers import Call, Peers
from fedkin.protocol.messages import FederationSettings, LineageEntry, ModelEnvelope, ModelInfo, Receipt
from fedkin.protocol.schema import Bytes, compute_digest
from fedkin.simulation.burst.fleet import SyntheticFleet
from fedkin.simulation.burst.workload import Workload, get_client_id, get_client_index
from fedkin.storage.erasure import get_code
from fedkin.storage.fragments import FragmentStore

SUPERSEDED_LIFETIME_S = 5.0

_CPU_SECONDS = prometheus_client.Gauge("fedkin_node_cpu_seconds_total", "CPU time of the node.")
_CPU_SECONDS.set_function(time.process_time)
prometheus_client.Gauge("fedkin_etcd_cpu_seconds_total", "The prototypes have no etcd.")
prometheus_client.Gauge("fedkin_has_quorum", "The prototypes need no quorum.").set(1)
_MEMORY_BYTES = prometheus_client.Gauge("fedkin_node_memory_bytes", "Resident memory of the node.")
_MEMORY_BYTES.set_function(lambda: psutil.Process().memory_info().rss)
_SYNC_DURATION = prometheus_client.Summary("fedkin_sync_duration_seconds", "Time after the last body byte.")


class Upload(msgspec.Struct, frozen=True, array_like=True):
    client_index: int
    sequence: int
    digest: str
    node_index: int
    """The node that received it."""

    @property
    def key(self) -> bytes:
        return struct.pack("<QQ", self.client_index, self.sequence)


class Announcement(msgspec.Struct, array_like=True):
    upload: Upload
    profile: bytes


class PrototypeNode:
    def __init__(self, config: NodeConfig, workload: Workload) -> None:
        self.config = config
        self.schema = SyntheticFleet(workload).schema
        self.failure_count = (config.node_count - 1) // 2
        data_fragment_count = max(1, config.node_count - self.failure_count - 1)
        self.code = get_code(self.schema.size_bytes, config.node_count, data_fragment_count)
        self.cache: dict[bytes, Any] = {}
        self.fragments = FragmentStore(config.data_path, reserve_bytes=2**30, on_fatal_error=print)
        self.peers = Peers(config)
        self.peers.register(Announcement, self._apply_announcement)
        self._sketcher = Sketcher(self.schema, bytes(self.schema.size_bytes))
        self._attention = Attention(FederationSettings(), self._sketcher)
        self._latest: dict[int, Upload] = {}
        self._upload_count = 0

    async def store_and_blend(self, payload: Bytes, inputs: list[Upload], weights: list[float]) -> Bytes:
        """Make `payload`, which is `inputs[0]`, durable, and return the blend of `inputs`."""
        raise NotImplementedError

    async def wait_for_holders(self, calls: Sequence[Call[None]]) -> list[Any]:
        """Return each call's result or error, once the upload survives the loss of any minority."""
        results = await asyncio.gather(*calls, return_exceptions=True)
        errors = [result for result in results if isinstance(result, BaseException)]
        if len(results) - len(errors) < self.code.data_fragment_count + self.failure_count:
            raise errors[0]
        return results

    async def serve(self) -> None:
        application = web.Application()
        application.router.add_put(
            "/v1/federations/{federation}/clients/{id}/uploads/{sequence}", self._serve_sync
        )
        application.router.add_get("/servingz", self._serve_readiness)
        application.router.add_get("/metrics", self._serve_metrics)
        runner = web.AppRunner(application, access_log=None, read_bufsize=2**20)
        await self.peers.start()
        while not all(map(self.peers.is_alive, range(self.config.node_count))):
            await asyncio.sleep(0.05)
        await runner.setup()
        await web.TCPSite(runner, self.config.member.host, self.config.member.http_port, backlog=4096).start()
        await asyncio.Event().wait()

    async def _serve_sync(self, request: web.Request) -> web.StreamResponse:
        body = b"".join([chunk async for chunk, _ in request.content.iter_chunks()])
        client_index, sequence = (
            get_client_index(request.match_info["id"]),
            int(request.match_info["sequence"]),
        )
        with _SYNC_DURATION.time():
            header, model = await self._run_sync(client_index, sequence, self.schema.parse_body(body))
        response = web.StreamResponse(headers={"Content-Length": str(len(header) + len(model))})
        await response.prepare(request)
        await response.write(header)
        await response.write(model.data)
        return response

    async def _run_sync(self, client_index: int, sequence: int, payload: Bytes) -> tuple[bytes, Bytes]:
        upload = Upload(client_index, sequence, compute_digest(payload), self.config.node_index)
        selection = self._attention.select_neighbors(client_index, self._sketcher.compute_sketch(payload))
        inputs = [upload, *(self._latest[neighbor] for neighbor in selection.neighbors)]
        model = await self.store_and_blend(payload, inputs, selection.weights)
        for node_index in range(self.config.node_count):
            self.peers.start_call(node_index, Announcement(upload, selection.profile), type(None))
        lineage = [
            LineageEntry(get_client_id(item.client_index), item.sequence, item.sequence, item.digest, weight)
            for item, weight in zip(inputs, selection.weights, strict=True)
        ]
        client_id = get_client_id(client_index)
        info = ModelInfo(client_id, sequence, compute_digest(model), lineage)
        envelope = ModelEnvelope(info, receipt=Receipt(client_id, sequence, sequence, upload.digest))
        return self.schema.create_header(msgspec.json.encode(envelope)), model

    async def _apply_announcement(self, message: Announcement, _: list[Bytes]) -> tuple[None, list[Bytes]]:
        upload = message.upload
        previous = self._latest.get(upload.client_index)
        if previous and previous.key != upload.key:
            asyncio.get_running_loop().call_later(SUPERSEDED_LIFETIME_S, self.cache.pop, previous.key, None)
        self._latest[upload.client_index] = upload
        self._upload_count += 1
        self._attention.set_profile(upload.client_index, message.profile, self._upload_count)
        return None, []

    async def _serve_readiness(self, request: web.Request) -> web.Response:
        return web.Response()

    async def _serve_metrics(self, request: web.Request) -> web.Response:
        return web.Response(body=prometheus_client.generate_latest())


def detach_array(array: Bytes) -> Bytes:
    """Return `array` without a reference to a larger buffer."""
    return array if array.base is None else np.copy(array)
