"""Reads whole uploads back from their fragments."""

import asyncio
import random
from collections.abc import Sequence

import msgspec

from fedkin.cluster.peers import Call, PeerError
from fedkin.ledger.state import Upload
from fedkin.protocol.errors import UnavailableError
from fedkin.protocol.schema import Bytes, compute_digest
from fedkin.server.context import NodeContext
from fedkin.server.offload import run_kernel
from fedkin.storage.erasure import ErasureCode

READ_TIMEOUT_S = 20.0
_HEDGE_DELAY_S = 0.2
_MAX_CONCURRENT_READS = 16


class ReadFragment(msgspec.Struct, array_like=True):
    attempt_id: bytes


class UploadReader:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._read_slots = asyncio.Semaphore(_MAX_CONCURRENT_READS)
        context.peers.register(ReadFragment, self._read_fragment)

    async def read_payload(self, upload: Upload) -> Bytes:
        """Return the upload's payload, checked against its digest. Raises `UnavailableError`."""
        async with self._read_slots:
            return await self.read_payload_now(upload)

    async def read_payload_now(self, upload: Upload) -> Bytes:
        """Like `read_payload`, but ahead of all waiting reads. The caller bounds its concurrency."""
        peers = self._context.peers
        others = [index for index in range(peers.node_count) if index != peers.node_index]
        random.shuffle(others)
        node_indexes = [peers.node_index, *filter(peers.is_alive, others)]
        fragments = await self.fetch_fragments(upload, node_indexes, upload.data_fragment_count)
        return await self.decode_payload(upload, fragments)

    async def fetch_fragments(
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
                    call = self._context.peers.start_call(node_index, ReadFragment(upload.attempt_id), bool)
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

    async def decode_payload(self, upload: Upload, fragments: dict[int, Bytes]) -> Bytes:
        description = f"upload {upload.sequence} of client {upload.client_id!r}"
        if len(fragments) < upload.data_fragment_count:
            raise UnavailableError(
                f"{description} needs {upload.data_fragment_count} fragments, "
                f"but {len(fragments)} are reachable"
            )
        size_bytes = sum(map(len, fragments.values()))
        payload, digest = await run_kernel(
            size_bytes, _decode_and_hash, self._context.get_code(upload), fragments
        )
        if digest != upload.digest:
            raise UnavailableError(f"{description} decodes to digest {digest}, expected {upload.digest}")
        return payload

    async def _read_fragment(self, request: ReadFragment, buffers: list[Bytes]) -> tuple[bool, list[Bytes]]:
        fragment = await self._context.fragments.read(request.attempt_id)
        if fragment is None:
            raise PeerError("the fragment is not stored on this node")
        return True, [fragment]


def _decode_and_hash(code: ErasureCode, fragments: dict[int, Bytes]) -> tuple[Bytes, str]:
    payload = code.decode(fragments)
    return payload, compute_digest(payload)
