"""Reads committed uploads back from the fragments on the nodes, many at a time. No blend waits for it."""

import asyncio
import random
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from typing import Protocol, TypeAlias

import msgspec
import numpy as np
from prometheus_client import Counter

from fedkin.cluster.network.peers import HEARTBEAT_INTERVAL_S, PeerError
from fedkin.compiled.memory import copy_ranges, get_row_addresses
from fedkin.ledger.state import Upload
from fedkin.protocol.errors import ExpiredError, FedkinError, UnavailableError
from fedkin.protocol.schema import Bytes, compute_digest
from fedkin.server.holder.codec import FragmentCodec
from fedkin.server.state.context import NodeContext
from fedkin.server.timeouts import TRANSFER_TIMEOUT_S, extend_timeout_s
from fedkin.storage.key_table import KEY_DTYPE

Address: TypeAlias = tuple[int, bytes]
"""A node, and a key in its store."""
Received: TypeAlias = Mapping[Address, Bytes | None]
"""None for a fragment that its node lacks."""

_DECODES = Counter("fedkin_decoded_uploads", "Uploads that this node has put together from fragments.")


class UploadLostError(ExpiredError):
    """Every node has answered, and their fragments do not recover an upload."""

    def __init__(self, upload_ids: list[int]) -> None:
        super().__init__(
            f"{len(upload_ids)} required uploads are unrecoverable, because more than a minority of the "
            "disks was lost before a repair; the next sync creates a model without them"
        )
        self.upload_ids = upload_ids


class ReadFragments(msgspec.Struct, frozen=True, array_like=True):
    """The reply has the size of each key's fragment, or 0, and all fragments as one attachment."""

    keys: bytes
    max_size: int | None
    """Each fragment is cut to this size."""


class Layout(Protocol):
    """How the uploads of one federation are stored."""

    def create_request(self, keys: bytes) -> msgspec.Struct: ...

    def choose_fragments(self, upload: Upload, nodes: Sequence[int], received: Received) -> list[Address]:
        """Return fragments on the earliest of `nodes` that may recover `upload`, or none if none do."""

    def decode_uploads(self, fragments: Sequence[tuple[Upload, Mapping[Address, Bytes]]]) -> list[Bytes]: ...


@dataclass
class GridLayout:
    codec: FragmentCodec
    slice_index: int | None = None
    """If set, only this slice is read, from one of its holders."""

    def create_request(self, keys: bytes) -> msgspec.Struct:
        return ReadFragments(keys, None if self.slice_index is None else self.codec.slice_size)

    def choose_fragments(self, upload: Upload, nodes: Sequence[int], received: Received) -> list[Address]:
        grid, key = self.codec.grid, upload.attempt_id
        addresses = [(node, key) for node in nodes if received.get((node, key), True) is not None]
        addresses.sort(
            key=lambda address: (address not in received, not upload.holder_mask >> address[0] & 1)
        )
        if self.slice_index is not None:
            return [each for each in addresses if grid.get_slice_index(each[0]) == self.slice_index][:1]
        expected_size, symbols = self.codec.get_fragment_size(upload.parity_count), set()
        for count, address in enumerate(addresses, 1):
            fragment = received.get(address)
            symbols.update(
                self.codec.list_symbols(address[0], expected_size if fragment is None else len(fragment))
            )
            if len(symbols) >= grid.data_count:
                return addresses[:count]
        # A node can have more symbols than the ledger knows of.
        return [address for address in addresses if address not in received]

    def decode_uploads(self, fragments: Sequence[tuple[Upload, Mapping[Address, Bytes]]]) -> list[Bytes]:
        return self.codec.decode_payloads(
            [{node: data for (node, _), data in each.items()} for _, each in fragments]
        )


@dataclass
class _Recovery:
    upload: Upload
    received: dict[Address, Bytes | None] = field(default_factory=dict)


class UploadReader:
    def __init__(self, context: NodeContext, create_old_layout: Callable[[FragmentCodec], Layout]) -> None:
        self._context = context
        self._create_old_layout = create_old_layout
        # A read that hangs keeps its thread. The default executor must stay free to decode peers' fragments.
        self._executor = ThreadPoolExecutor(thread_name_prefix="fragment-request")
        context.peers.register(ReadFragments, self._serve_fragments)

    async def read_payload(self, upload: Upload) -> Bytes:
        """Raises `UnavailableError` or `UploadLostError`."""
        (payload,) = await self.read_payloads([upload])
        if isinstance(payload, FedkinError):
            raise payload
        return payload

    async def read_payloads(self, uploads: Sequence[Upload]) -> list[Bytes | FedkinError]:
        """Return the payloads of one federation's uploads, checked against their digests, or their errors."""
        if not uploads:
            return []
        codec = self._context.registry.get_runtime(uploads[0].federation).codec
        payloads = await self._recover_payloads(GridLayout(codec), codec, uploads)
        failed = [index for index, each in enumerate(payloads) if isinstance(each, FedkinError)]
        if old := [index for index in failed if uploads[index].data_fragment_count]:
            layout = self._create_old_layout(codec)
            results = await self._recover_payloads(layout, codec, [uploads[index] for index in old])
            for index, result in zip(old, results, strict=True):
                if not isinstance(result, UploadLostError):
                    payloads[index] = result
        return payloads

    async def read_slices(self, uploads: Sequence[Upload], slice_index: int) -> list[Bytes | None]:
        """Return a slice of each of one federation's uploads, or None if no holder of it has it."""
        codec = self._context.registry.get_runtime(uploads[0].federation).codec
        results = await self._fetch_fragments(GridLayout(codec, slice_index), codec, uploads)
        return [None if isinstance(each, FedkinError) else next(iter(each.values())) for each in results]

    async def request_fragments(
        self, node: int, request: msgspec.Struct, size_bytes: int
    ) -> list[Bytes | None]:
        """Raises `PeerError`, also as soon as the node is unreachable. `size_bytes` extends the timeout."""
        peers, loop = self._context.peers, asyncio.get_running_loop()
        call = peers.start_call(node, request, list[int])
        deadline = loop.time() + extend_timeout_s(TRANSFER_TIMEOUT_S, size_bytes)
        while not (await asyncio.wait([call], timeout=HEARTBEAT_INTERVAL_S))[0]:
            if loop.time() > deadline or not peers.is_alive(node):
                raise PeerError(f"node {node} has not returned the fragments in time")
        sizes, (data,) = call.result()
        return [fragment if len(fragment) else None for fragment in np.split(data, np.cumsum(sizes))[:-1]]

    async def _recover_payloads(
        self, layout: Layout, codec: FragmentCodec, uploads: Sequence[Upload]
    ) -> list[Bytes | FedkinError]:
        results = list(zip(uploads, await self._fetch_fragments(layout, codec, uploads), strict=True))

        def decode_payloads() -> list[Bytes | FedkinError]:
            complete = [(upload, each) for upload, each in results if not isinstance(each, FedkinError)]
            _DECODES.inc(len(complete))
            payloads = iter(layout.decode_uploads(complete))
            return [
                each if isinstance(each, FedkinError) else _verify_payload(upload, next(payloads))
                for upload, each in results
            ]

        return await asyncio.to_thread(decode_payloads)

    async def _fetch_fragments(
        self, layout: Layout, codec: FragmentCodec, uploads: Sequence[Upload]
    ) -> list[dict[Address, Bytes] | FedkinError]:
        """Request the fragments that `layout` chooses, and choose again while a node lacks one or fails."""
        peers = self._context.peers
        nodes = list(filter(peers.is_alive, random.sample(range(peers.node_count), peers.node_count)))
        stalled_nodes = get_read_stalled_nodes(self._context)
        nodes.sort(key=lambda node: (node != peers.node_index, node in peers.cross_zone_nodes))
        recoveries = list(map(_Recovery, uploads))

        async def fetch_from_node(node: int, requested: list[tuple[_Recovery, bytes]]) -> None:
            request = layout.create_request(b"".join(key for _, key in requested))
            try:
                fragments = await self.request_fragments(node, request, len(uploads) * codec.payload_size)
            except PeerError:
                nodes.remove(node)
                return
            for (recovery, key), fragment in zip(requested, fragments, strict=True):
                recovery.received[node, key] = fragment

        while True:
            reading_nodes = [node for node in nodes if node not in stalled_nodes]
            choices = [
                layout.choose_fragments(each.upload, reading_nodes, each.received)
                or layout.choose_fragments(each.upload, nodes, each.received)
                for each in recoveries
            ]
            requests = defaultdict(list)
            for recovery, addresses in zip(recoveries, choices, strict=True):
                for node, key in addresses - recovery.received.keys():
                    requests[node].append((recovery, key))
            if not requests:
                break
            await asyncio.gather(*map(fetch_from_node, requests, requests.values()))

        results: list[dict[Address, Bytes] | FedkinError] = []
        for recovery, addresses in zip(recoveries, choices, strict=True):
            upload, received = recovery.upload, recovery.received
            if addresses:
                results.append({each: data for each in addresses if (data := received[each]) is not None})
            elif layout.choose_fragments(upload, range(peers.node_count), received):
                results.append(
                    UnavailableError(f"too few nodes that store {_describe_upload(upload)} are reachable")
                )
            else:
                results.append(UploadLostError([upload.upload_id]))
        return results

    async def _serve_fragments(
        self, request: ReadFragments, buffers: list[Bytes]
    ) -> tuple[list[int], list[Bytes]]:
        def read_fragments() -> tuple[list[int], list[Bytes]]:
            store, keys = self._context.fragments, np.frombuffer(request.keys, KEY_DTYPE)
            fragments = store.read_fragments(keys)
            # An answer without a fragment would count toward the verdict that its upload is lost.
            if store.unreadable.may_become_readable(keys[fragments.sizes == 0]):
                raise PeerError("a read of a requested fragment has failed")
            sizes = fragments.sizes.clip(0, request.max_size and max(0, request.max_size))
            data = np.empty((1, sizes.sum()), np.uint8)
            copy_ranges(get_row_addresses(data) + sizes.cumsum() - sizes, fragments.addresses, sizes)
            return sizes.tolist(), [data[0]]

        return await asyncio.get_running_loop().run_in_executor(self._executor, read_fragments)


def get_read_stalled_nodes(context: NodeContext) -> set[int]:
    return {node for node, status in context.peers.get_serving_nodes().items() if status.is_read_stalled}


def _verify_payload(upload: Upload, payload: Bytes) -> Bytes | FedkinError:
    if (digest := compute_digest(payload)) == upload.digest:
        return payload
    return UnavailableError(f"{_describe_upload(upload)} decodes to digest {digest}, not {upload.digest}")


def _describe_upload(upload: Upload) -> str:
    return f"upload {upload.sequence} of client {upload.client_id!r}"
