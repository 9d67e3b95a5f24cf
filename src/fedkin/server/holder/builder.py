"""Builds this node's fragments, in the current layout or the target of a resize, from those of its peers.

A fragment with parity needs the whole payload, which is up to eight times as large. So a peer decodes it, and
only the fragment crosses this node's link. See journal/layouts.md.
"""

import asyncio
from collections.abc import Sequence
from contextlib import suppress

import msgspec
import numpy as np

from fedkin.cluster.network.peers import PeerError
from fedkin.ledger.placement.configuration import Configuration
from fedkin.ledger.placement.grid import SYMBOLS_PER_SLICE
from fedkin.ledger.placement.keys import KEY_BYTES
from fedkin.ledger.state import Upload
from fedkin.protocol.errors import FedkinError
from fedkin.protocol.schema import Bytes
from fedkin.server.holder.reader import (
    FragmentReply,
    ReadFragments,
    UploadLostError,
    UploadReader,
    get_payload_sizes,
    get_upload_keys,
    is_converted,
)
from fedkin.server.holder.symbols import encode_symbols, get_symbol_sizes
from fedkin.server.state.context import NodeContext
from fedkin.storage.records import Fragments

_NO_PAYLOAD = np.empty(0, np.uint8)


class BuildFragments(msgspec.Struct, frozen=True, array_like=True):
    """The reply is a `FragmentReply`."""

    layout_tag: int
    node: int
    parity_count: int
    uploads: list[Upload]


class BuiltFragments:
    """By upload, the address and the size of its fragment, or 0."""

    def __init__(self, uploads: Sequence[Upload]) -> None:
        self.uploads = uploads
        self.addresses, self.sizes = np.zeros((2, len(uploads)), np.int64)
        self.lost_uploads: list[Upload] = []
        self._buffers: list[Bytes] = []

    def list_missing(self) -> list[Upload]:
        return [self.uploads[index] for index in np.flatnonzero(self.sizes == 0).tolist()]

    def add_missing(self, fragments: Fragments) -> None:
        """`fragments` has an element for each upload of `list_missing`."""
        is_missing = self.sizes == 0
        self.addresses[is_missing], self.sizes[is_missing] = fragments.addresses, fragments.sizes
        self._buffers.append(fragments.buffer)


class FragmentBuilder:
    def __init__(self, context: NodeContext, reader: UploadReader) -> None:
        self._context = context
        self._reader = reader
        context.peers.register(BuildFragments, self._serve_fragments)

    async def build_fragments(
        self, configuration: Configuration, uploads: Sequence[Upload], parity_count: int
    ) -> BuiltFragments:
        """Copy slices from their holders, have a peer encode the others, and decode the rest here.

        Raises `NotFoundError` if a federation is deleted.
        """
        context, grid, built = self._context, configuration.grid, BuiltFragments(uploads)
        node, source = context.config.node_index, context.state.cluster.configuration
        is_same_layout = source.layout_tag == configuration.layout_tag
        if is_same_layout and not parity_count:
            await self._copy_slices(source, grid.get_slice_index(node), built)
        # A member of both configurations starts from its own fragment, while its peers are as busy.
        has_source_fragments = not is_same_layout and node < source.node_count
        if parity_count < grid.full_parity_count and not has_source_fragments:
            request = BuildFragments(configuration.layout_tag, node, parity_count, built.list_missing())
            await self._request_from_peer(source, request, built)
        if missing := built.list_missing():
            fragments, built.lost_uploads = await self._encode_fragments(
                configuration, node, parity_count, missing
            )
            built.add_missing(fragments)
        return built

    async def _copy_slices(self, source: Configuration, slice_index: int, built: BuiltFragments) -> None:
        holders = set(source.grid.list_holders(slice_index)) - {self._context.config.node_index}
        for node in self._reader.rank_sources(holders):
            if (missing := built.list_missing()) and self._reader.get_slowness(node) == 1:
                sizes = SYMBOLS_PER_SLICE * get_symbol_sizes(
                    source.grid, get_payload_sizes(self._context, missing)
                )
                request = ReadFragments(get_upload_keys(missing, source).tobytes(), sizes.tolist())
                with suppress(PeerError):
                    built.add_missing(await self._reader.request_fragments(node, request, int(sizes.sum())))

    async def _request_from_peer(
        self, source: Configuration, request: BuildFragments, built: BuiltFragments
    ) -> None:
        statuses = self._context.peers.get_serving_nodes()
        peers = [node for node in statuses if node < source.node_count and statuses[node].is_repaired]
        if request.uploads and (nodes := self._reader.rank_sources(set(peers) - {request.node})):
            size_bytes = int(get_payload_sizes(self._context, request.uploads).sum())
            with suppress(PeerError):
                built.add_missing(await self._reader.request_fragments(nodes[0], request, 2 * size_bytes))

    async def _encode_fragments(
        self, configuration: Configuration, node: int, parity_count: int, uploads: list[Upload]
    ) -> tuple[Fragments, list[Upload]]:
        """Return the fragments of `node`, and the uploads that are lost."""
        grid, results = configuration.grid, await self._reader.read_payloads(uploads)
        payloads = [_NO_PAYLOAD if isinstance(each, FedkinError) else each for each in results]
        lost = [
            upload for upload, each in zip(uploads, results, strict=True) if isinstance(each, UploadLostError)
        ]
        return await asyncio.to_thread(
            encode_symbols, grid, payloads, grid.list_symbols(node, parity_count)
        ), lost

    async def _serve_fragments(self, request: BuildFragments, buffers: list[Bytes]) -> FragmentReply:
        counts = self._context.grid.parity_counts
        for upload in request.uploads:
            is_known = upload.parity_count in counts or is_converted(
                self._context.state.cluster.configuration, upload
            )
            if len(upload.attempt_id) != KEY_BYTES or not is_known:
                raise PeerError(f"upload {upload.upload_id} has an invalid attempt_id or parity_count")
        for each in self._context.state.cluster.list_configurations():
            is_valid = 0 <= request.node < each.node_count and request.parity_count in each.grid.parity_counts
            if is_valid and each.layout_tag == request.layout_tag:
                fragments, _ = await self._encode_fragments(
                    each, request.node, request.parity_count, request.uploads
                )
                return fragments.sizes.tolist(), [fragments.buffer]
        raise PeerError(
            f"this node knows no layout {request.layout_tag} with a fragment on node {request.node}"
        )
