"""Reads the end of a stopped member's Raft log from its write-ahead log. etcd 3.4 to 3.6 share the format."""

from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

from google.protobuf.message import DecodeError

from fedkin.ledger.etcd.messages import WAL_PAYLOAD_TYPES, WalRecord

_ENTRY_TYPE, _HARD_STATE_TYPE, _SNAPSHOT_TYPE = 2, 3, 5
_FRAME_HEADER_BYTES = 8


class RaftLogEnd(NamedTuple):
    last_entry: tuple[int, int]
    """(term, index)"""
    commit_index: int


def read_log_end(member_directory: Path) -> RaftLogEnd | None:
    """Return None if the write-ahead log is missing or unreadable."""
    payloads: dict[int, Any] = {}
    with suppress(OSError):
        for path in sorted((member_directory / "wal").glob("*.wal"), reverse=True):
            # The last record of each type is the current one, also after Raft has truncated its log.
            payloads = dict(_read_payloads(path.read_bytes())) | payloads
            if _ENTRY_TYPE in payloads and _HARD_STATE_TYPE in payloads:
                # A snapshot from the leader is ahead of the last entry.
                ends = [payloads[each] for each in (_ENTRY_TYPE, _SNAPSHOT_TYPE) if each in payloads]
                last_entry = max((each.term, each.index) for each in ends)
                return RaftLogEnd(last_entry, payloads[_HARD_STATE_TYPE].commit)
    return None


def _read_payloads(segment: bytes) -> Iterator[tuple[int, Any]]:
    """Yield each record's type and payload, up to the zeroed tail or a torn record.

    A frame header has the record's size in its first 7 bytes. Frames are padded to a multiple of 8 bytes.
    """
    offset = 0
    with suppress(DecodeError):
        while size := int.from_bytes(segment[offset : offset + _FRAME_HEADER_BYTES - 1], "little"):
            offset += _FRAME_HEADER_BYTES
            record = WalRecord.FromString(segment[offset : offset + size])
            if record.type in WAL_PAYLOAD_TYPES:
                yield record.type, WAL_PAYLOAD_TYPES[record.type].FromString(record.data)
            offset += size + -size % _FRAME_HEADER_BYTES
