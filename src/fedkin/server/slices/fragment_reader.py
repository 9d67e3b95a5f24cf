"""Reads whole uploads back from their fragments."""

import asyncio
import random
from collections.abc import Sequence

import msgspec
import numpy as np

from fedkin.cluster.frames import allocate_private, join_buffers
from fedkin.cluster.peer_calls import Call, PeerCalls
from fedkin.cluster.transport import PeerError
from fedkin.ledger.state import Upload
from fedkin.protocol.errors import UnavailableError
from fedkin.protocol.schema import Bytes, compute_digest
from fedkin.server.federations import PayloadLayout
from fedkin.server.offload import encode_fragments, run_kernel
from fedkin.server.slices.holder import SliceHolder
from fedkin.server.workers.channel import Channel
from fedkin.storage.erasure import ErasureCode

READ_TIMEOUT_S = 20.0
_HEDGE_DELAY_S = 0.2
_MAX_CONCURRENT_READS = 16


class ReadFragment(msgspec.Struct, array_like=True):
    attempt_id: bytes


class FragmentReader:
    def __init__(self, peers: PeerCalls, holder: Channel[SliceHolder]) -> None:
        self._peers = peers
        self._holder = holder
        self._read_slots = asyncio.Semaphore(_MAX_CONCURRENT_READS)
        peers.register(ReadFragment, self._serve_read)

    async def read_payload(self, layout: PayloadLayout, upload: Upload) -> Bytes:
        """Return the upload's payload, checked against its digest. Raises `UnavailableError`."""
        async with self._read_slots:
            return await self.read_payload_now(layout, upload)

    async def read_payload_now(self, layout: PayloadLayout, upload: Upload) -> Bytes:
        """Like `read_payload`, but ahead of all waiting reads. The caller bounds its concurrency."""
        peers = self._peers
        others = [index for index in range(peers.node_count) if index != peers.node_index]
        random.shuffle(others)
        node_indexes = [peers.node_index, *filter(peers.is_alive, others)]
        fragments = await self._fetch_fragments(upload, node_indexes, upload.data_fragment_count)
        return await _decode_payload(layout.get_code(upload.data_fragment_count), upload, fragments)

    async def find_holders(self, layout: PayloadLayout, upload: Upload) -> list[int]:
        """Return the nodes that have a correct fragment, or none if the upload is unreadable."""
        code = layout.get_code(upload.data_fragment_count)
        reachable_nodes = list(filter(self._peers.is_alive, range(layout.node_count)))
        fragments = await self._fetch_fragments(upload, reachable_nodes, layout.node_count)
        try:
            expected = await encode_fragments(code, await _decode_payload(code, upload, fragments))
        except UnavailableError:
            return []
        return [
            index
            for index, fragment in sorted(fragments.items())
            if np.array_equal(fragment, join_buffers(expected[index], allocate_private))
        ]

    async def _fetch_fragments(
        self, upload: Upload, node_indexes: Sequence[int], count: int
    ) -> dict[int, Bytes]:
        """Ask nodes in order until `count` fragments have arrived or no node is left."""
        loop = asyncio.get_running_loop()
        deadline = loop.time() + READ_TIMEOUT_S
        unasked = list(reversed(node_indexes))
        calls: dict[Call[bool], int] = {}
        fragments: dict[int, Bytes] = {}
        hedge_count = 0
        try:
            while len(fragments) < count and (calls or unasked) and loop.time() < deadline:
                while unasked and len(calls) + len(fragments) < count + hedge_count:
                    node_index = unasked.pop()
                    call = self._peers.start_call(node_index, ReadFragment(upload.attempt_id), bool)
                    calls[call] = node_index
                done, _ = await asyncio.wait(
                    calls, timeout=_HEDGE_DELAY_S, return_when=asyncio.FIRST_COMPLETED
                )
                hedge_count += not done
                for call in done:
                    node_index = calls.pop(call)
                    if not call.exception():
                        _, buffers = call.result()
                        fragments[node_index] = buffers[0]
        finally:
            for call in calls:
                call.cancel()
        return fragments

    async def _serve_read(self, request: ReadFragment, buffers: list[Bytes]) -> tuple[bool, list[Bytes]]:
        fragment = await self._holder.call(SliceHolder.read_fragment, request.attempt_id)
        if fragment is None:
            raise PeerError("the fragment is not stored on this node")
        return True, [fragment]


async def _decode_payload(code: ErasureCode, upload: Upload, fragments: dict[int, Bytes]) -> Bytes:
    description = f"upload {upload.sequence} of client {upload.client_id!r}"
    if len(fragments) < upload.data_fragment_count:
        raise UnavailableError(
            f"{description} needs {upload.data_fragment_count} fragments, but {len(fragments)} are reachable"
        )
    payload, digest = await run_kernel(sum(map(len, fragments.values())), _decode_and_hash, code, fragments)
    if digest != upload.digest:
        raise UnavailableError(f"{description} decodes to digest {digest}, expected {upload.digest}")
    return payload


def _decode_and_hash(code: ErasureCode, fragments: dict[int, Bytes]) -> tuple[Bytes, str]:
    payload = code.decode(fragments)
    return payload, compute_digest(payload)
