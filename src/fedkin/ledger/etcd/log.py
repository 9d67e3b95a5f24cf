"""The replicated log: the revision history of one etcd key. Nothing else in etcd is ever written."""

import zlib
from collections.abc import AsyncGenerator, Callable, Sequence
from typing import Any

import structlog

from fedkin.ledger.etcd.connection import EtcdConnection, EtcdError, EtcdWatch
from fedkin.ledger.etcd.selector import LeaderReplacement, MemberSelector
from fedkin.ledger.log.interface import LogTimeoutError, LogTrimmedError, LogUnavailableError

_CHECKSUM_STEP_BYTES = 5120
"""For more, `zlib` releases the GIL, and the event loop of a busy node waits milliseconds to get it back."""
_LOG_KEY = b"log/1"
"""The 1 is the format version.

A value is the entry's CRC-32 and the entry: etcd's database has no checksums.
"""
_EMPTY_REVISION = 1
"""The revision of an empty etcd. An entry's position is its revision less this, so positions have no gaps."""
_COMPACTED_MESSAGE = "has been compacted"

_logger = structlog.get_logger()


class _CorruptEntryError(Exception):
    """A member delivered an entry with a wrong checksum or at a wrong position."""


class EtcdLog:
    """Implements `Log` over `connections`, one per member, which the caller closes after the log."""

    def __init__(
        self,
        connections: Sequence[EtcdConnection],
        local_index: int,
        replace_leader: LeaderReplacement,
        is_partitioned: Callable[[int], bool] = lambda node_index: False,
    ) -> None:
        self._timeouts = connections[local_index].timeouts
        self._watches: set[EtcdWatch] = set()
        self._delivered_position = 0
        self._selector = MemberSelector(
            connections, local_index, self._cancel_watches, replace_leader, is_partitioned
        )

    async def append(self, entry: bytes, timeout_s: float) -> None:
        try:
            await self._call_member("KV/Put", timeout_s, key=_LOG_KEY, value=_compute_checksum(entry) + entry)
        except EtcdError as error:
            raise (LogUnavailableError if error.is_rejected else LogTimeoutError)(str(error)) from error

    async def subscribe(self, after_position: int) -> AsyncGenerator[tuple[int, bytes], None]:
        """A new watch repeats the last entry, which shows whether its member has the same positions."""
        last_entry: bytes | None = None
        while True:
            connection = await self._selector.get_connection(None)
            position = after_position if last_entry is None else after_position - 1
            if not (watch := connection.open_watch(_LOG_KEY, position + 1 + _EMPTY_REVISION)):
                self._selector.report_failure(connection)
                continue
            self._watches.add(watch)
            try:
                while (entries := await _read_entries(watch, position)) is not None:
                    self._selector.report_activity()
                    for entry in entries:
                        position += 1
                        if position > after_position:
                            after_position, last_entry = position, entry
                            self._delivered_position = max(self._delivered_position, position)
                            yield position, entry
                        elif entry != last_entry:
                            raise _CorruptEntryError(f"another entry was read at position {position} before")
                if not watch.is_cancelled:
                    self._selector.report_failure(connection)
            except _CorruptEntryError as error:
                _logger.error("etcd_member_corrupt", target=connection.target, error=str(error))
                self._selector.exclude_member(connection)
            finally:
                self._watches.discard(watch)
                watch.cancel()

    async def get_committed_position(self, timeout_s: float) -> int:
        min_revision = self._delivered_position + _EMPTY_REVISION

        async def get_revision(connection: EtcdConnection, remaining_s: float) -> int:
            if (revision := await connection.get_committed_revision(remaining_s)) < min_revision:
                details = f"its log ends at revision {revision}, but {min_revision} was read before"
                _logger.error("etcd_member_corrupt", target=connection.target, error=details)
                self._selector.exclude_member(connection)
                raise EtcdError(connection.target, "read", details, was_sent=True)
            return revision

        try:
            revision = await self._selector.send_request(get_revision, timeout_s)
        except EtcdError as error:
            raise LogUnavailableError(str(error)) from error
        return revision - _EMPTY_REVISION

    async def trim(self, position: int) -> None:
        try:
            await self._call_member(
                "KV/Compact", self._timeouts.silence_s, revision=position + _EMPTY_REVISION
            )
        except EtcdError as error:
            if _COMPACTED_MESSAGE not in error.details:
                raise LogUnavailableError(str(error)) from error

    async def close(self) -> None:
        await self._selector.close()
        self._cancel_watches()

    async def _call_member(self, method: str, timeout_s: float, **fields: Any) -> None:
        await self._selector.send_request(
            lambda connection, remaining_s: connection.call(method, remaining_s, **fields), timeout_s
        )

    def _cancel_watches(self) -> None:
        for watch in self._watches:
            watch.cancel()


async def is_trimmed(connection: EtcdConnection, position: int, timeout_s: float) -> bool:
    """Return whether this member has discarded the entries up to `position`. Raises `EtcdError`."""
    revision = position + _EMPTY_REVISION
    try:
        await connection.call("KV/Range", timeout_s, key=_LOG_KEY, revision=revision, serializable=True)
    except EtcdError as error:
        if _COMPACTED_MESSAGE not in error.details:
            raise
        return True
    return False


async def is_same_log(first: EtcdConnection, second: EtcdConnection) -> bool:
    """Return whether two members have the last entry at the same position. Raises `EtcdError`."""
    timeout_s = first.timeouts.commit_s
    revisions = [await member.get_committed_revision(timeout_s) for member in (second, first, second)]
    if revisions != sorted(revisions):
        return False
    # Concurrent appends hide a small offset from the comparison above.
    first_response, second_response = [
        await member.call("KV/Range", timeout_s, key=_LOG_KEY, revision=revisions[1], serializable=True)
        for member in (first, second)
    ]
    return [each.value for each in first_response.kvs] == [each.value for each in second_response.kvs]


async def _read_entries(watch: EtcdWatch, after_position: int) -> list[bytes] | None:
    """Return the entries of the next response, or None if the watch has to be opened again."""
    response = await watch.read_response()
    if response is None:
        return None
    if response.compact_revision:
        raise LogTrimmedError(
            f"position {after_position + 1} was trimmed: "
            f"the log starts at {response.compact_revision - _EMPTY_REVISION}"
        )
    if response.canceled:
        return None
    entries = []
    for position, event in enumerate(response.events, after_position + 1):
        value = event.kv.value
        entry = value[4:]
        if event.kv.mod_revision != position + _EMPTY_REVISION or value[:4] != _compute_checksum(entry):
            raise _CorruptEntryError(f"the entry at position {position} is missing or has a wrong checksum")
        entries.append(entry)
    return entries


def _compute_checksum(entry: bytes) -> bytes:
    checksum, data = 0, memoryview(entry)
    for start in range(0, len(data), _CHECKSUM_STEP_BYTES):
        checksum = zlib.crc32(data[start : start + _CHECKSUM_STEP_BYTES], checksum)
    return checksum.to_bytes(4)
