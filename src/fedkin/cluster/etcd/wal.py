"""Reads a member's Raft state from its write-ahead log. etcd 3.4 to 3.6 share the format."""

from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

from google.protobuf.message import DecodeError

from fedkin.ledger.etcd.messages import WAL_PAYLOAD_TYPES, WalRecord
from fedkin.protocol.files import list_paths

METADATA_TYPE, ENTRY_TYPE, HARD_STATE_TYPE, CRC_TYPE, SNAPSHOT_TYPE = range(1, 6)
FRAME_HEADER_BYTES = 8


class RaftLogEnd(NamedTuple):
    last_entry: tuple[int, int]
    """(term, index)"""
    commit_index: int


class RaftState(NamedTuple):
    member_id: int
    cluster_id: int
    term: int
    voted_member_id: int
    log_end: RaftLogEnd


def list_segments(member_directory: Path) -> list[Path]:
    return sorted(list_paths(member_directory / "wal", "*.wal"))


def read_log_end(member_directory: Path) -> RaftLogEnd | None:
    """Return None if the write-ahead log is missing or unreadable."""
    state = read_raft_state(member_directory)
    return state.log_end if state else None


def read_raft_state(member_directory: Path) -> RaftState | None:
    """Return None if the write-ahead log is missing or unreadable."""
    payloads: dict[int, Any] = {}
    with suppress(OSError):
        for path in reversed(list_segments(member_directory)):
            payloads = _read_last_payloads(path.read_bytes()) | payloads
            if {METADATA_TYPE, ENTRY_TYPE, HARD_STATE_TYPE} <= payloads.keys():
                metadata, hard_state = payloads[METADATA_TYPE], payloads[HARD_STATE_TYPE]
                # A snapshot from the leader is ahead of the last entry.
                ends = [payloads[each] for each in (ENTRY_TYPE, SNAPSHOT_TYPE) if each in payloads]
                log_end = RaftLogEnd(max((each.term, each.index) for each in ends), hard_state.commit)
                return RaftState(
                    metadata.member_id, metadata.cluster_id, hard_state.term, hard_state.vote, log_end
                )
    return None


def iterate_records(segment: bytes) -> Iterator[tuple[int, int, int]]:
    """Yield each record's type, start and end, up to the zeroed tail. The last one may be torn.

    A frame header has the record's size in its first 7 bytes. Frames are padded to a multiple of 8 bytes.
    """
    offset = 0
    while size := int.from_bytes(segment[offset : offset + FRAME_HEADER_BYTES - 1], "little"):
        offset += FRAME_HEADER_BYTES
        if offset + max(size, 2) > len(segment):
            return
        yield segment[offset + 1], offset, offset + size
        offset += size + -size % FRAME_HEADER_BYTES


def _read_last_payloads(segment: bytes) -> dict[int, Any]:
    """The last record of each type is the current one, also after Raft has truncated its log."""
    # Two of each type, in case the last one is torn.
    spans: dict[int, tuple[tuple[int, int], ...]] = {}
    for record_type, start, end in iterate_records(segment):
        spans[record_type] = (*spans.get(record_type, ())[-1:], (start, end))
    payloads = {}
    for record_type, payload_type in WAL_PAYLOAD_TYPES.items():
        for start, end in spans.get(record_type, ()):
            with suppress(DecodeError):
                payloads[record_type] = payload_type.FromString(WalRecord.FromString(segment[start:end]).data)
    return payloads
