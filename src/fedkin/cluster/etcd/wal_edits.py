"""Changes to a stopped member's write-ahead log, for which etcd has no interface.

Each record's CRC covers all earlier records. An edit therefore keeps the size and the CRC of its record, by
also changing bits whose values do not matter. See journal/bugs/wal-edits.md.
"""

import hashlib
import itertools
import os
import re
from collections import Counter
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from google.protobuf.message import DecodeError

from fedkin.cluster.etcd.wal import (
    CRC_TYPE,
    ENTRY_TYPE,
    FRAME_HEADER_BYTES,
    METADATA_TYPE,
    SNAPSHOT_TYPE,
    iterate_records,
    list_segments,
)
from fedkin.ledger.etcd.messages import WAL_PAYLOAD_TYPES, WalRecord
from fedkin.protocol.files import create_directory, open_atomically, remove_temporary_files, write_atomically

_SEGMENT_BYTES = 64_000_000
_SECTOR_BYTES = 512
_CRC_32C_POLYNOMIAL = 0x82F63B78
_CRC_MASK = 2**32 - 1
_CONF_CHANGE_ENTRY_TYPE = 1
_ADDITION_PATTERN = re.compile(
    rb'"peerURLs":\["(?P<scheme>(?i:https?))://(?P<address>[^"@]+)"\],"isLearner":true\}'
)
"""The context of a learner's addition, if its URL has no user name."""


def create_empty_wal(member_directory: Path, member_id: int, cluster_id: int) -> None:
    """Write what a joining etcd writes after it has asked every member, which waits for a frozen one."""
    metadata = WAL_PAYLOAD_TYPES[METADATA_TYPE](member_id=member_id, cluster_id=cluster_id)
    records = {CRC_TYPE: b"", METADATA_TYPE: metadata.SerializeToString(), SNAPSHOT_TYPE: b""}
    create_directory(member_directory, 0o700)
    create_directory(member_directory / "wal", 0o700)
    with open_atomically(member_directory / "wal" / f"{0:016x}-{0:016x}.wal", 0o600) as file:
        crc = 0
        for record_type, data in records.items():
            crc = _update_crc(crc ^ _CRC_MASK, data) ^ _CRC_MASK
            record = WalRecord(type=record_type, crc=crc, data=data).SerializeToString()
            padding = bytes(-len(record) % FRAME_HEADER_BYTES)
            file.write(len(record).to_bytes(FRAME_HEADER_BYTES - 1, "little"))
            file.write(bytes([0x80 | len(padding) if padding else 0]) + record + padding)
        os.posix_fallocate(file.fileno(), 0, _SEGMENT_BYTES)


def derive_cluster_id(member_directory: Path, timeline_id: str) -> None:
    """Give the member a cluster id that depends on `timeline_id`, so that it rejects other timelines.

    All members of an etcd cluster derive the same id, and a repetition changes nothing.
    """
    digest = hashlib.sha256(timeline_id.encode()).digest()
    for path in list_segments(member_directory):
        with path.open("r+b") as file, suppress(DecodeError):  # etcd reports a corrupt log.
            sector = file.read(_SECTOR_BYTES)
            for record_type, start, end in itertools.islice(iterate_records(sector), 2):
                if record_type != METADATA_TYPE:
                    continue
                metadata = WAL_PAYLOAD_TYPES[METADATA_TYPE].FromString(
                    WalRecord.FromString(sector[start:end]).data
                )
                # The id is the varint at the record's end. Its last byte stays, and with it its size.
                varint = sector[end - (metadata.cluster_id.bit_length() + 6) // 7 : end]
                if not varint:
                    continue
                edited = bytes(byte | 0x80 for byte in digest[: len(varint) - 1]) + varint[-1:]
                if (edited_varint := _restore_crc(varint, edited, range(len(varint) - 1))) != varint:
                    os.pwrite(file.fileno(), edited_varint, end - len(varint))
                os.fsync(file.fileno())


def distinguish_learner_urls(member_directory: Path) -> None:
    """Let etcd 3.6 replay the replacements of releases up to 0.3.0. See `create_learner_url`.

    etcd compares URLs as text, and parses the scheme in any case. Each learner gets another spelling.
    """
    remove_temporary_files(member_directory / "wal")
    addition_counts: Counter[bytes] = Counter()
    for path in list_segments(member_directory):
        if not _ADDITION_PATTERN.search(original := path.read_bytes()):
            continue
        segment = bytearray(original)
        for record_type, start, end in iterate_records(original):
            if record_type == ENTRY_TYPE and (match := _ADDITION_PATTERN.search(original, start, end)):
                with suppress(DecodeError):
                    data = WalRecord.FromString(original[start:end]).data
                    entry = WAL_PAYLOAD_TYPES[ENTRY_TYPE].FromString(data)
                    if entry.type == _CONF_CHANGE_ENTRY_TYPE:
                        addition_counts[match["address"]] += 1
                        offset = original.index(entry.data, start, end)
                        segment[offset : offset + len(entry.data)] = _change_scheme_case(
                            entry.data, addition_counts[match["address"]]
                        )
        if segment != original:
            write_atomically(path, bytes(segment), 0o600)


def _change_scheme_case(change: bytes, addition_count: int) -> bytes:
    """`change` is a `ConfChange`. It begins with a tag and a varint: the id of a request that has ended."""
    match = _ADDITION_PATTERN.search(change)
    if not match or not match["scheme"].islower():
        return change
    edited, case_bits = bytearray(change), 1 + addition_count % 15
    for index in range(len("http")):
        edited[match.start("scheme") + index] ^= 0x20 * (case_bits >> index & 1)
    last_id_index = next(index for index in itertools.count(1) if change[index] < 0x80)
    return _restore_crc(change, bytes(edited), range(1, last_id_index))


def _restore_crc(original: bytes, edited: bytes, free_indexes: Sequence[int]) -> bytes:
    """Return `edited` with the CRC of `original`, by changing the low 7 bits of the bytes at `free_indexes`.

    A CRC is linear, so this is Gaussian elimination. With too few free bits, the result is `original`.
    """

    def reduce_change(change: int) -> tuple[int, int]:
        crc = _update_crc(0, change.to_bytes(len(original), "little"))
        for basis_crc, basis_change in basis:
            if crc ^ basis_crc < crc:
                crc, change = crc ^ basis_crc, change ^ basis_change
        return crc, change

    basis: list[tuple[int, int]] = []
    for index, bit in itertools.product(free_indexes, range(7)):
        if (row := reduce_change(1 << 8 * index + bit))[0]:
            basis.append(row)
    original_bits = int.from_bytes(original, "little")
    crc, change = reduce_change(original_bits ^ int.from_bytes(edited, "little"))
    return original if crc else (original_bits ^ change).to_bytes(len(original), "little")


def _update_crc(register: int, data: bytes) -> int:
    """CRC-32C without its inversions, bit by bit: `data` has at most a few hundred bytes."""
    for byte in data:
        register ^= byte
        for _ in range(8):
            register = register >> 1 ^ _CRC_32C_POLYNOMIAL * (register & 1)
    return register
