"""Reads uploads back from the fragments on the nodes, many at a time and of any federations."""

import asyncio
import math
import random
import time
from collections.abc import Awaitable, Callable, Iterable, Sequence
from typing import TypeAlias

import msgspec
import numpy as np

from fedkin.cluster.network.peers import HEARTBEAT_INTERVAL_S, Call, PeerError, ReplyT
from fedkin.compiled.memory import Integers, copy_ranges
from fedkin.ledger.placement.configuration import Configuration
from fedkin.ledger.placement.keys import are_layout_tags, create_keys, get_tags
from fedkin.ledger.records import get_start_position
from fedkin.ledger.state import Upload
from fedkin.protocol.concurrency import ThreadPool
from fedkin.protocol.errors import ExpiredError, FedkinError, UnavailableError
from fedkin.protocol.schema import Bytes, compute_digest
from fedkin.server.holder.slow_sources import SlowSources
from fedkin.server.holder.symbols import (
    SymbolSet,
    create_packed_fragments,
    get_symbol_sizes,
    list_fragment_views,
)
from fedkin.server.state.context import NodeContext
from fedkin.server.timeouts import TRANSFER_TIMEOUT_S, extend_timeout_s
from fedkin.storage.fragments import READER_THREAD_COUNT
from fedkin.storage.key_table import KEY_DTYPE, Keys
from fedkin.storage.records import Fragments

_MIN_THREAD_READ_COUNT = 16
"""A further thread costs three handovers of the GIL."""

FragmentReply: TypeAlias = tuple[list[int], list[Bytes]]
"""The size of each fragment, or 0, and all fragments as one attachment."""
ReadOldPayloads: TypeAlias = Callable[
    [NodeContext, "UploadReader", Sequence[Upload]], Awaitable[list[Bytes | FedkinError]]
]


class UploadLostError(ExpiredError):
    """Every node has answered, and their fragments do not recover an upload."""

    def __init__(self, upload_ids: list[int]) -> None:
        super().__init__(
            f"{len(upload_ids)} required uploads are unrecoverable, because more than a minority of the "
            "disks was lost before a repair; the next sync creates a model without them"
        )
        self.upload_ids = upload_ids


class ReadFragments(msgspec.Struct, frozen=True, array_like=True):
    """The reply is a `FragmentReply`."""

    keys: bytes
    max_sizes: list[int] | None = None
    """Each fragment is cut to its size here."""


class UploadReader:
    def __init__(self, context: NodeContext, read_old_payloads: ReadOldPayloads) -> None:
        self._context = context
        self._read_old_payloads = read_old_payloads
        self._slow_sources = SlowSources()
        # A read that hangs keeps its thread. The default executor must stay free to decode peers' fragments.
        self._executor = ThreadPool(None, "fragment-request")
        context.peers.register_on_data_loop(ReadFragments, self._serve_fragments)

    async def read_payload(self, upload: Upload) -> Bytes:
        """Raises `UnavailableError` or `UploadLostError`."""
        (payload,) = await self.read_payloads([upload])
        if isinstance(payload, FedkinError):
            raise payload
        return payload

    async def read_payloads(
        self, uploads: Sequence[Upload], nodes: Sequence[int] = ()
    ) -> list[Bytes | FedkinError]:
        """Return the payloads, checked against their digests, or their errors. They share one buffer.

        `nodes` replaces the order of `rank_sources`. Raises `NotFoundError` if a federation is deleted.
        """
        if not uploads:
            return []
        context, configuration = self._context, self._context.state.cluster.configuration
        grid, sizes = configuration.grid, get_payload_sizes(context, uploads)
        parity_counts = [
            grid.standard_parity_count if is_converted(configuration, upload) else upload.parity_count
            for upload in uploads
        ]
        decoded, are_lost = await self.read_symbols(
            configuration,
            get_upload_keys(uploads, configuration),
            get_symbol_sizes(grid, sizes),
            np.array(parity_counts),
            range(grid.data_count),
            nodes,
        )
        payloads = [
            data[:size] if len(data) else create_read_error(upload, is_lost=is_lost)
            for upload, data, size, is_lost in zip(
                uploads, list_fragment_views(decoded), sizes.tolist(), are_lost, strict=True
            )
        ]
        failed = np.flatnonzero(decoded.sizes == 0).tolist()
        old = [index for index in failed if uploads[index].data_fragment_count]
        if old and not configuration.base_position:
            results = await self._read_old_payloads(context, self, [uploads[index] for index in old])
            for index, result in zip(old, results, strict=True):
                if not isinstance(result, UploadLostError):
                    payloads[index] = result
        return await asyncio.to_thread(list, map(_verify_payload, uploads, payloads))

    async def read_symbols(
        self,
        configuration: Configuration,
        keys: Keys,
        symbol_sizes: Integers,
        expected_parity_counts: int | Integers,
        symbols: Sequence[int],
        nodes: Sequence[int] = (),
    ) -> tuple[Fragments, list[bool]]:
        """Return `symbols` of each key's upload. If its size is 0, the list tells whether it is lost."""
        grid = configuration.grid
        received = SymbolSet(grid, symbol_sizes, expected_parity_counts)
        sources = list(nodes) or self.rank_sources(range(grid.node_count))

        async def fetch_from_node(node: int, indexes: list[int]) -> None:
            size_bytes = grid.data_count * int(symbol_sizes[indexes].sum())
            try:
                fragments = await self.request_fragments(
                    node, ReadFragments(keys[indexes].tobytes()), size_bytes
                )
            except PeerError:
                sources.remove(node)
            else:
                received.add_fragments(node, indexes, fragments)

        while requests := received.choose_requests(*self._group_by_slowness(sources)):
            await asyncio.gather(*map(fetch_from_node, requests, requests.values()))
        decoded = await asyncio.to_thread(received.decode_symbols, symbols)
        return decoded, received.are_all_answered().tolist()

    def rank_sources(self, nodes: Iterable[int]) -> list[int]:
        """Shuffle the reachable `nodes`, with this one and its zone first, and slow ones last."""
        peers = self._context.peers
        lagging_nodes = {node for node, status in peers.get_serving_nodes().items() if status.is_lagging}
        return sorted(
            filter(peers.is_alive, nodes),
            key=lambda node: (
                self.get_slowness(node),
                node != peers.node_index,
                node in lagging_nodes,
                node in peers.cross_zone_nodes,
                random.random(),
            ),
        )

    def get_slowness(self, node: int) -> float:
        """Return 1 for a node that has been in time, and infinity for one whose reads make no progress."""
        status = self._context.peers.get_status(node)
        return math.inf if status and status.is_read_stalled else self._slow_sources.get_timeout_factor(node)

    def _group_by_slowness(self, nodes: Sequence[int]) -> list[list[int]]:
        """Decoding from the parity of faster nodes takes less time than a slow holder's slice."""
        values = list(map(self.get_slowness, nodes))
        pairs = list(zip(nodes, values, strict=True))
        return [[node for node, value in pairs if value == each] for each in sorted(set(values))]

    async def request_fragments(
        self, node: int, request: msgspec.Struct, size_bytes: int, timeout_s: float = TRANSFER_TIMEOUT_S
    ) -> Fragments:
        """Send a request whose reply is a `FragmentReply`. `size_bytes` extends the timeout."""
        call = self._context.peers.start_call(node, request, list[int])
        sizes, (data,) = await self._wait_for_reply(node, call, extend_timeout_s(timeout_s, size_bytes))
        if sum(sizes) != len(data) or min(sizes, default=0) < 0:
            raise PeerError(f"node {node} has returned {len(data)} bytes for fragments of {sum(sizes)}")
        return create_packed_fragments(np.array(sizes, np.int64), data)

    async def _wait_for_reply(
        self, node: int, call: Call[ReplyT], timeout_s: float
    ) -> tuple[ReplyT, list[Bytes]]:
        """Raises `PeerError`, also as soon as `node` is unreachable. A slow disk gets more time."""
        started_at, factor = time.monotonic(), self._slow_sources.get_timeout_factor(node)
        while not (await asyncio.wait([call], timeout=HEARTBEAT_INTERVAL_S))[0]:
            duration_s, status = time.monotonic() - started_at, self._context.peers.get_status(node)
            if not status:
                raise PeerError(f"node {node} is unreachable")
            if duration_s > timeout_s * (1 if status.is_read_stalled else factor):
                self._slow_sources.record_request(node, duration_s, timeout_s)
                raise PeerError(f"node {node} has not answered within {duration_s:.1f} s")
        self._slow_sources.record_request(node, time.monotonic() - started_at, timeout_s)
        return call.result()

    async def _serve_fragments(self, request: ReadFragments, buffers: list[Bytes]) -> FragmentReply:
        def read_fragments() -> FragmentReply:
            store, keys = self._context.fragments, np.frombuffer(request.keys, KEY_DTYPE)
            thread_count = min(READER_THREAD_COUNT, -(-len(keys) // _MIN_THREAD_READ_COUNT))
            fragments = store.read_fragments(keys, thread_count)
            # An answer without a fragment would count toward the verdict that its upload is lost.
            if len(missing := keys[fragments.sizes == 0]):
                if store.unreadable.may_become_readable(missing):
                    raise PeerError("a read of a requested fragment has failed")
                if len(select_retired_keys(self._context, missing)):
                    raise PeerError("a requested layout is not in this node's configuration")
            if (max_sizes := request.max_sizes) is not None:
                if len(max_sizes) != len(keys) or not all(0 <= size < 2**32 for size in max_sizes):
                    raise PeerError(f"max_sizes must have {len(keys)} sizes")
                fragments = fragments._replace(
                    sizes=np.minimum(fragments.sizes, np.array(max_sizes, np.int64))
                )
            return create_fragment_reply(fragments.addresses, fragments.sizes)

        return await asyncio.get_running_loop().run_in_executor(self._executor, read_fragments)


def create_fragment_reply(addresses: Integers, sizes: Integers) -> FragmentReply:
    packed = create_packed_fragments(sizes)
    copy_ranges(packed.addresses, addresses, sizes)
    return sizes.tolist(), [packed.buffer]


def is_converted(configuration: Configuration, upload: Upload) -> bool:
    """Whether the `holder_mask` and `parity_count` of `upload` may describe an earlier layout."""
    return (
        get_start_position(upload.attempt_id) < configuration.base_position or upload.data_fragment_count > 0
    )


def get_required_parity_count(configuration: Configuration, upload: Upload, node: int) -> int:
    """Return the symbols that `node` must have beyond its slice. Every node holds a converted upload."""
    if is_converted(configuration, upload):
        return configuration.grid.standard_parity_count
    return upload.parity_count if upload.holder_mask >> node & 1 else 0


def get_upload_keys(uploads: Sequence[Upload], configuration: Configuration) -> Keys:
    attempt_ids = np.frombuffer(b"".join(upload.attempt_id for upload in uploads), KEY_DTYPE)
    return create_keys(attempt_ids, configuration.layout_tag)


def get_payload_sizes(context: NodeContext, uploads: Sequence[Upload]) -> Integers:
    """Raises `NotFoundError` if a federation is deleted."""
    return np.array(
        [
            context.registry.get_runtime(each.federation).get_schema(each.attempt_id).size_bytes
            for each in uploads
        ],
        np.int64,
    )


def list_active_tags(context: NodeContext) -> list[int]:
    """Return the tags of the current layout, and of both ends of a resize until it has ended."""
    cluster = context.state.cluster
    resized = [resize.source, resize.target] if (resize := cluster.resize) else []
    return sorted({each.layout_tag for each in (cluster.configuration, *resized)})


def select_retired_keys(context: NodeContext, keys: Keys) -> Keys:
    tags = get_tags(keys)
    return keys[are_layout_tags(tags) & ~np.isin(tags, list_active_tags(context))]


def create_read_error(upload: Upload, *, is_lost: bool) -> FedkinError:
    if is_lost:
        return UploadLostError([upload.upload_id])
    return UnavailableError(f"too few nodes that store {_describe_upload(upload)} are reachable")


def _verify_payload(upload: Upload, payload: Bytes | FedkinError) -> Bytes | FedkinError:
    if isinstance(payload, FedkinError) or (digest := compute_digest(payload)) == upload.digest:
        return payload
    return UnavailableError(f"{_describe_upload(upload)} decodes to digest {digest}, not {upload.digest}")


def _describe_upload(upload: Upload) -> str:
    return f"upload {upload.sequence} of client {upload.client_id!r}"
