"""Turns this process into a later release, whose formats the current one cannot read.

From level 2 on, it compresses the records of log entries and the cluster's row in `ledger.sqlite` and in
snapshots. Its heartbeats have a further field at every level.
"""

import sys
import zlib
from pathlib import Path
from typing import Any

import msgspec

from fedkin.cluster.config import NodeConfig
from fedkin.ledger import levels


def get_release_path(config: NodeConfig) -> Path:
    """The file has the number of releases by which the node is ahead. It survives a wipe."""
    return config.data_path.with_suffix(".release-offset")


def read_release_offset(config: NodeConfig) -> int:
    path = get_release_path(config)
    return int(path.read_text()) if path.exists() else 0


def install_release(offset: int) -> None:
    """Call it before any module of the ledger but `levels` is imported."""
    assert "fedkin.ledger.records" not in sys.modules
    current_level, current = levels.MAX_LEVEL, levels.FORMATS_BY_LEVEL[levels.MAX_LEVEL]
    for step in range(1, offset + 1):
        levels.FORMATS_BY_LEVEL[current_level + step] = levels.Formats(*(each + step for each in current))
    levels.MIN_LEVEL, levels.MAX_LEVEL = current_level + offset - 1, current_level + offset
    levels.RELEASE += f"+next{offset}"
    _compress_entries(current.log_entry)
    _compress_cluster_rows(current_level)
    _extend_heartbeats()


def _compress_entries(last_plain_version: int) -> None:
    from fedkin.ledger.records import FORMAT_VERSION, Entry, decode_entry, encode_entry

    def encode(batch_id: bytes, records: list[bytes], format_version: int = FORMAT_VERSION) -> bytes:
        data = encode_entry(batch_id, records, format_version)
        if format_version > last_plain_version:
            return msgspec.msgpack.encode((format_version, zlib.compress(data, 1)))
        return data

    def decode(data: bytes) -> Entry:
        format_version, content = msgspec.msgpack.decode(data)[:2]
        return decode_entry(zlib.decompress(content) if format_version > last_plain_version else data)

    _replace_references(encode_entry, encode)
    _replace_references(decode_entry, decode)


def _compress_cluster_rows(last_plain_level: int) -> None:
    from fedkin.ledger.database.damage import decode_row, encode_row
    from fedkin.ledger.database.tables import ClusterRow

    def encode(value: object) -> bytes:
        is_compressed = isinstance(value, ClusterRow) and value.cluster.level > last_plain_level
        return encode_row(zlib.compress(encode_row(value)) if is_compressed else value)

    def decode(table: str, row: object, row_type: Any) -> Any:
        if row_type is ClusterRow and isinstance(content := decode_row(table, row, object), bytes):
            row = zlib.decompress(content)
        return decode_row(table, row, row_type)

    _replace_references(encode_row, encode)
    _replace_references(decode_row, decode)


def _extend_heartbeats() -> None:
    from fedkin.cluster.network.peers import PeerStatus

    class NextPeerStatus(PeerStatus, frozen=True):
        added_field: str = "next"

    _replace_references(PeerStatus, NextPeerStatus)


def _replace_references(original: Any, replacement: object) -> None:
    attribute = original.__name__
    for name, module in list(sys.modules.items()):
        if name.startswith("fedkin.") and vars(module).get(attribute) is original:
            setattr(module, attribute, replacement)
