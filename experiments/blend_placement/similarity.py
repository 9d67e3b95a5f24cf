"""Similar clients share a home node, which caches their uploads and fetches the other neighbors.

The placement gets its best case: homes are computed beforehand from every client's sketch, never
move, and clients connect to their home directly.
"""

import asyncio
from collections.abc import Sequence
from typing import Any

import msgspec
import numpy as np
from node import PrototypeNode, Upload

from fedkin.attention import Sketcher
from fedkin.attention.blend import blend_parameters
from fedkin.cluster.peers import PeerError
from fedkin.protocol.schema import Bytes
from fedkin.simulation.burst.fleet import SyntheticFleet
from fedkin.simulation.burst.workload import Workload

FETCH_TIMEOUT_S = 30.0


class StoreFragment(msgspec.Struct, array_like=True):
    """Attachments: the fragment, or for a standby the whole upload."""

    key: bytes
    is_whole: bool


class FetchUpload(msgspec.Struct, array_like=True):
    key: bytes


class FetchFragment(msgspec.Struct, array_like=True):
    key: bytes


class SimilarityNode(PrototypeNode):
    """A failed node's clients spread over the others, which decode their neighbors from fragments."""

    has_standby = False

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._fetches: dict[bytes, asyncio.Task[None]] = {}
        self.peers.register(StoreFragment, self._store_fragment)
        self.peers.register(FetchUpload, self._serve_upload)
        self.peers.register(FetchFragment, self._serve_fragment)

    async def store_and_blend(self, payload: Bytes, inputs: list[Upload], weights: list[float]) -> Bytes:
        key = inputs[0].key
        self.cache[key] = payload
        calls = []
        for node_index, fragment in enumerate(self.code.encode(payload)):
            is_whole = self.has_standby and node_index == self._get_standby(self.config.node_index)
            attachment = payload if is_whole else np.concatenate(fragment)
            calls.append(
                self.peers.start_call(node_index, StoreFragment(key, is_whole), type(None), [attachment])
            )
        payloads = [self.cache.get(upload.key) for upload in inputs]
        missing = [index for index, data in enumerate(payloads) if data is None]
        fetched = await asyncio.gather(*(self._start_fetch(inputs[index]) for index in missing))
        for index, data in zip(missing, fetched, strict=True):
            payloads[index] = data
        model = await asyncio.to_thread(blend_parameters, self.schema, payloads, weights)
        await self.wait_for_holders(calls)
        return model

    def _get_standby(self, node_index: int) -> int:
        return (node_index + 1) % self.config.node_count

    def _start_fetch(self, upload: Upload) -> asyncio.Task[Bytes]:
        """Merge concurrent fetches, so that an upload crosses the network at most once per node."""
        if upload.key not in self._fetches:
            self._fetches[upload.key] = asyncio.create_task(self._fetch_upload(upload))
        return self._fetches[upload.key]

    async def _fetch_upload(self, upload: Upload) -> Bytes:
        try:
            payload = await self._fetch_copy(upload)
            self.cache[upload.key] = await self._decode_upload(upload.key) if payload is None else payload
            return self.cache[upload.key]
        finally:
            del self._fetches[upload.key]

    async def _fetch_copy(self, upload: Upload) -> Bytes | None:
        for node_index in [upload.node_index, self._get_standby(upload.node_index)][: 1 + self.has_standby]:
            try:
                return await self._fetch_attachment(node_index, FetchUpload(upload.key))
            except PeerError:
                continue
        return None

    async def _decode_upload(self, key: bytes) -> Bytes:
        node_count = self.config.node_count
        ring = [(self.config.node_index + step) % node_count for step in range(node_count)]
        nodes = list(filter(self.peers.is_alive, ring))[: self.code.data_fragment_count]
        fragments = await asyncio.gather(
            *(self._fetch_attachment(node, FetchFragment(key)) for node in nodes)
        )
        return self.code.decode(dict(zip(nodes, fragments, strict=True)))

    async def _fetch_attachment(self, node_index: int, message: msgspec.Struct) -> Bytes:
        _, buffers = await self.peers.call(node_index, message, type(None), timeout_s=FETCH_TIMEOUT_S)
        return buffers[0]

    async def _store_fragment(self, message: StoreFragment, buffers: list[Bytes]) -> tuple[None, list[Bytes]]:
        if message.is_whole:
            self.cache[message.key] = buffers[0]
            buffers = self.code.encode(buffers[0])[self.config.node_index]
        await self.fragments.write(message.key, buffers)
        return None, []

    async def _serve_upload(self, message: FetchUpload, _: list[Bytes]) -> tuple[None, list[Bytes]]:
        if message.key not in self.cache:
            raise PeerError("the upload is not cached")
        return None, [self.cache[message.key]]

    async def _serve_fragment(self, message: FetchFragment, _: list[Bytes]) -> tuple[None, list[Bytes]]:
        return None, [await self.fragments.read(message.key)]


class SimilarityStandbyNode(SimilarityNode):
    """The next node gets a copy of every upload, and all clients of its predecessor after a failure."""

    has_standby = True


def assign_homes(workload: Workload, node_count: int) -> list[int]:
    """Cut the clients' sketches into equal parts by recursive splits along the principal component."""
    fleet = SyntheticFleet(workload)
    sketcher = Sketcher(fleet.schema, bytes(fleet.schema.size_bytes))
    sketches = np.stack(
        [sketcher.compute_sketch(fleet.generate_payload(index, 0)) for index in range(workload.client_count)]
    )
    homes = np.zeros(workload.client_count, int)

    def split_clients(clients: np.ndarray, nodes: Sequence[int]) -> None:
        if len(nodes) == 1:
            homes[clients] = nodes[0]
            return
        centered = sketches[clients] - sketches[clients].mean(axis=0)
        component = np.linalg.eigh(centered.T @ centered).eigenvectors[:, -1]
        ordered = clients[np.argsort(centered @ component)]
        half = len(nodes) // 2
        cut = len(clients) * half // len(nodes)
        split_clients(ordered[:cut], nodes[:half])
        split_clients(ordered[cut:], nodes[half:])

    split_clients(np.arange(workload.client_count), range(node_count))
    return homes.tolist()
