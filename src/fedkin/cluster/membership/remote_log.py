"""Lets a node that is joining a one-node cluster use that node's embedded log."""

import asyncio
from collections.abc import AsyncGenerator, Sequence
from contextlib import aclosing, suppress

import msgspec

from fedkin.cluster.network.peers import GenerationPeers, PeerError
from fedkin.ledger.log.interface import (
    MAX_ENTRY_BYTES,
    RETRY_DELAY_S,
    Log,
    LogTimeoutError,
    LogTrimmedError,
    LogUnavailableError,
)

_OWNER_INDEX = 0
_POLL_TIMEOUT_S = 1.0
_READ_TIMEOUT_S = 10.0


class AppendEntry(msgspec.Struct, frozen=True):
    entry: bytes
    timeout_s: float


class ReadEntries(msgspec.Struct, frozen=True):
    after_position: int


class Entries(msgspec.Struct, frozen=True):
    entries: list[tuple[int, bytes]]
    is_trimmed: bool = False


class GetCommittedPosition(msgspec.Struct, frozen=True):
    pass


class RemoteLog:
    """Implements `Log` through calls to the `LogServer` of node 0."""

    def __init__(self, peers: GenerationPeers) -> None:
        self._peers = peers

    async def append(self, entry: bytes, timeout_s: float) -> None:
        try:
            await self._peers.call(_OWNER_INDEX, AppendEntry(entry, timeout_s), bool, timeout_s=timeout_s)
        except PeerError as error:
            raise LogTimeoutError(str(error)) from error

    async def subscribe(self, after_position: int) -> AsyncGenerator[tuple[int, bytes], None]:
        while True:
            request = ReadEntries(after_position)
            try:
                reply, _ = await self._peers.call(_OWNER_INDEX, request, Entries, timeout_s=_READ_TIMEOUT_S)
            except PeerError:
                await asyncio.sleep(RETRY_DELAY_S)
                continue
            if reply.is_trimmed:
                raise LogTrimmedError(f"position {after_position + 1} was trimmed")
            for after_position, entry in reply.entries:
                yield after_position, entry

    async def get_committed_position(self, timeout_s: float) -> int:
        try:
            return (await self._peers.call(_OWNER_INDEX, GetCommittedPosition(), int, timeout_s=timeout_s))[0]
        except PeerError as error:
            raise LogUnavailableError(str(error)) from error

    async def trim(self, position: int) -> None:
        raise LogUnavailableError("only node 0 trims its embedded log")

    async def close(self) -> None:
        pass


class LogServer:
    def __init__(self, peers: GenerationPeers, log: Log) -> None:
        self._log = log
        peers.register(AppendEntry, self._append_entry)
        peers.register(ReadEntries, self._read_entries)
        peers.register(GetCommittedPosition, self._get_position)

    async def _append_entry(self, request: AppendEntry, buffers: Sequence[object]) -> tuple[bool, tuple[()]]:
        try:
            await self._log.append(request.entry, request.timeout_s)
        except (LogTimeoutError, LogUnavailableError) as error:
            raise PeerError(str(error)) from error
        return True, ()

    async def _get_position(self, request: object, buffers: Sequence[object]) -> tuple[int, tuple[()]]:
        return await self._log.get_committed_position(_POLL_TIMEOUT_S), ()

    async def _read_entries(
        self, request: ReadEntries, buffers: Sequence[object]
    ) -> tuple[Entries, tuple[()]]:
        last_position = await self._log.get_committed_position(_POLL_TIMEOUT_S)
        entries, size_bytes = [], 0
        try:
            with suppress(TimeoutError):
                subscription = self._log.subscribe(request.after_position)
                async with asyncio.timeout(_POLL_TIMEOUT_S), aclosing(subscription):
                    async for position, entry in subscription:
                        entries.append((position, entry))
                        size_bytes += len(entry)
                        if position >= last_position or size_bytes >= MAX_ENTRY_BYTES:
                            break
        except LogTrimmedError:
            return Entries([], is_trimmed=True), ()
        return Entries(entries), ()
