"""Reads committed uploads back from the parts on the nodes."""

import asyncio
import random
from collections import defaultdict
from collections.abc import Callable, Collection, Sequence
from contextlib import suppress
from typing import TypeAlias

import numpy as np
from prometheus_client import Counter

from fedkin.cluster.hedging import get_transfer_timeout_s
from fedkin.cluster.peers import Call, PeerError
from fedkin.ledger.placement import PARITY_PART, WHOLE_FRAGMENT_PART, PartAddress, Placement, get_part_key
from fedkin.ledger.state import Upload
from fedkin.protocol.errors import ExpiredError, FedkinError, UnavailableError
from fedkin.protocol.schema import Bytes, compute_digest
from fedkin.server.context import NodeContext
from fedkin.server.federations import FederationRuntime
from fedkin.server.offload import run_kernel
from fedkin.server.slices.messages import DecodeSlices, ReadParts
from fedkin.server.tasks import SharedTasks

_MAX_CONCURRENT_READS = 16

_DECODES = Counter("fedkin_decoded_uploads", "Uploads decoded because no reachable node had a raw slice.")

_Parts: TypeAlias = dict[PartAddress, Bytes]
_PartChooser: TypeAlias = Callable[[Sequence[int], Callable[[PartAddress], bool]], set[PartAddress] | None]


class UploadLostError(ExpiredError):
    """Every node has answered, and their parts do not recover an upload."""

    def __init__(self, upload_ids: list[int]) -> None:
        super().__init__(
            f"{len(upload_ids)} required uploads are unrecoverable, because more than a minority of the "
            "disks was lost before a repair; the next sync creates a model without them"
        )
        self.upload_ids = upload_ids


class UploadReader:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._peers = context.peers
        self._read_slots = asyncio.Semaphore(_MAX_CONCURRENT_READS)
        self._payload_reads = SharedTasks[bytes, Bytes]()
        context.peers.register(ReadParts, self._serve_parts)
        context.peers.register(DecodeSlices, self._serve_decode)

    async def read_payload(self, upload: Upload) -> Bytes:
        """Return the payload, checked against its digest. Raises `UnavailableError` or `UploadLostError`."""
        return await self._payload_reads.run(upload.attempt_id, lambda: self._recover_payload(upload))

    async def read_slices(
        self, upload: Upload, slice_indexes: Collection[int], optional_indexes: Collection[int]
    ) -> dict[int, Bytes]:
        """Read raw copies if there are any. A decode returns the slices of `optional_indexes` too."""
        placement = self._context.get_placement(upload)
        runtime = self._context.registry.get_runtime(upload.federation)
        with suppress(UnavailableError, UploadLostError):
            parts = await self._fetch_parts(
                upload, lambda *options: placement.choose_raw_parts(slice_indexes, *options)
            )
            slices = _list_raw_slices(placement, runtime.slice_size, parts)
            return {index: slices[index].copy() for index in slice_indexes}
        # The survivors share the decodes, and the nodes that need slices of one upload share its decode.
        request = DecodeSlices(upload, sorted({*slice_indexes, *optional_indexes}))
        nodes = list(self._peers.get_serving_nodes()) or [self._peers.node_index]
        timeout_s = get_transfer_timeout_s(runtime.schema.size_bytes)
        try:
            _, buffers = await self._peers.call(
                nodes[upload.upload_id % len(nodes)], request, bool, timeout_s=timeout_s
            )
        except PeerError:
            _, buffers = await self._serve_decode(request, [])
        return dict(zip(request.slice_indexes, buffers, strict=True))

    async def find_holders(self, upload: Upload) -> list[int] | None:
        """Return the nodes whose disks have all their parts correct, or None if the upload is unreadable."""
        try:
            payload = await self.read_payload(upload)
            runtime = self._context.registry.get_runtime(upload.federation)
        except FedkinError:
            return None
        placement = self._context.get_placement(upload)
        (expected,) = await run_kernel(len(payload), runtime.encode_parts, placement, [payload])

        async def check_node(node: int) -> bool:
            request = ReadParts([(part, upload.attempt_id) for part in placement.parts[node]], False)
            with suppress(PeerError):
                timeout_s = get_transfer_timeout_s(len(payload))
                found, buffers = await self._peers.call(node, request, list[int], timeout_s=timeout_s)
                is_complete = len(found) == len(request.parts)
                return is_complete and all(map(np.array_equal, buffers, expected[node].values()))
            return False

        nodes = list(filter(self._peers.is_alive, range(placement.node_count)))
        results = await asyncio.gather(*map(check_node, nodes))
        return [node for node, is_holder in zip(nodes, results, strict=True) if is_holder]

    async def _recover_payload(self, upload: Upload) -> Bytes:
        placement = self._context.get_placement(upload)
        runtime = self._context.registry.get_runtime(upload.federation)
        parts = await self._fetch_parts(
            upload,
            lambda *options: (
                placement.choose_raw_parts(range(placement.node_count), *options)
                or placement.choose_coded_parts(*options)
            ),
        )
        payload, digest = await run_kernel(runtime.schema.size_bytes, _join_parts, runtime, placement, parts)
        if digest != upload.digest:
            raise UnavailableError(
                f"{_describe_upload(upload)} decodes to digest {digest}, expected {upload.digest}"
            )
        return payload

    async def _fetch_parts(self, upload: Upload, choose_parts: _PartChooser) -> _Parts:
        """Request the parts that `choose_parts` names, and choose again if a node lacks one or is late."""
        peers, hedging, loop = self._peers, self._context.hedging, asyncio.get_running_loop()
        size_bytes = self._context.registry.get_runtime(upload.federation).schema.size_bytes
        skipped_nodes, targets = (
            self._context.list_skipped_nodes(),
            self._context.get_placement(upload).targets,
        )
        nodes = random.sample(range(peers.node_count), peers.node_count)
        nodes.sort(key=lambda node: (node != peers.node_index, node not in targets, node in skipped_nodes))
        received: _Parts = {}
        requested: set[PartAddress] = set()
        absent: set[PartAddress] = set()
        calls: dict[Call[list[int]], tuple[int, list[int]]] = {}

        def is_available(address: PartAddress) -> bool:
            return address not in absent

        async with self._read_slots:
            deadline = loop.time() + get_transfer_timeout_s(size_bytes)
            while addresses := choose_parts(list(filter(peers.is_alive, nodes)), is_available):
                if addresses <= received.keys():
                    return {address: received[address] for address in addresses}
                if loop.time() > deadline:
                    break
                parts_by_node = defaultdict(list)
                for node, part in addresses - requested:
                    parts_by_node[node].append(part)
                requested |= addresses
                for node, parts in parts_by_node.items():
                    request = ReadParts([(part, upload.attempt_id) for part in parts], True)
                    calls[peers.start_call(node, request, list[int])] = node, parts
                done, _ = await asyncio.wait(
                    calls, timeout=hedging.get_delay_s(size_bytes), return_when=asyncio.FIRST_COMPLETED
                )
                if not done:
                    nodes.sort(key={node for node, _ in calls.values()}.__contains__)
                for call in done:
                    node, parts = calls.pop(call)
                    if call.exception():
                        nodes = [each for each in nodes if each != node]
                        continue
                    positions, buffers = call.result()
                    found_parts = [parts[position] for position in positions]
                    received |= {(node, part): data for part, data in zip(found_parts, buffers, strict=True)}
                    absent |= {(node, part) for part in parts if part not in found_parts}
        if not choose_parts(range(peers.node_count), is_available):
            raise UploadLostError([upload.upload_id])
        raise UnavailableError(f"too few nodes that store {_describe_upload(upload)} are reachable")

    async def _serve_parts(self, request: ReadParts, buffers: list[Bytes]) -> tuple[list[int], list[Bytes]]:
        context, found = self._context, {}
        keys = [get_part_key(attempt_id, part) for part, attempt_id in request.parts]
        for (part, attempt_id), key in zip(request.parts, keys, strict=True):
            is_cacheable = request.may_use_cache and 0 <= part < PARITY_PART
            if is_cacheable and (entry := context.cache.tables[part].get(attempt_id)):
                found[key] = entry.data
        found |= await context.fragments.read_all([key for key in keys if key not in found])
        positions = [position for position, key in enumerate(keys) if key in found]
        return positions, [found[keys[position]] for position in positions]

    async def _serve_decode(self, request: DecodeSlices, buffers: list[Bytes]) -> tuple[bool, list[Bytes]]:
        _DECODES.inc()
        runtime = self._context.registry.get_runtime(request.upload.federation)
        slices = runtime.split_payload(await self.read_payload(request.upload))
        return True, [slices[index].copy() for index in request.slice_indexes]


def _list_raw_slices(placement: Placement, slice_size: int, parts: _Parts) -> dict[int, Bytes]:
    slices = {}
    for (node, part), data in parts.items():
        if part == WHOLE_FRAGMENT_PART:
            for offset, slice_index in enumerate(placement.slices[node]):
                slices[slice_index] = data[offset * slice_size : (offset + 1) * slice_size]
        elif part < PARITY_PART:
            slices[part] = data
    return slices


def _join_parts(runtime: FederationRuntime, placement: Placement, parts: _Parts) -> tuple[Bytes, str]:
    """Return the payload and its digest."""
    slices = _list_raw_slices(placement, runtime.slice_size, parts)
    if len(slices) == placement.node_count:
        padded = np.concatenate([slices[index] for index in range(placement.node_count)])
    else:
        buffers = defaultdict(list)
        for node, part in sorted(parts):
            buffers[node].append(parts[node, part])
        padded = runtime.get_code(placement).decode(
            {node: np.concatenate(each) for node, each in buffers.items()}
        )
    payload = padded[: runtime.schema.size_bytes]
    return payload, compute_digest(payload)


def _describe_upload(upload: Upload) -> str:
    return f"upload {upload.sequence} of client {upload.client_id!r}"
