"""Detects a cluster that starts from copies of its data directories, which no peer can notice.

At each start a node creates a marker file that holds its own inode number and birth time. A copy of the file
has others. A rollback of a whole file system or virtual machine keeps both, and is not detected.
"""

import asyncio
import ctypes
import os
import struct
from contextlib import suppress
from pathlib import Path

import structlog

from fedkin.ledger.records import CopiedDiskRecord
from fedkin.protocol.errors import OutcomeUnknownError, UnavailableError
from fedkin.protocol.files import sync_directory
from fedkin.server.state.context import NodeContext
from fedkin.server.state.phases import compute_counter_floor, get_time_ms

_MARKER_NAME = "disk-marker.1"
"""The 1 is the format version."""
_AT_FDCWD = -100
_STATX_INO_AND_BTIME = 0x100 | 0x800
_STATX_FIELDS = struct.Struct("=32xQ40xqI164x")
"""stx_ino and stx_btime of `struct statx`. A file system without birth times leaves them 0."""

_logger = structlog.get_logger()


async def confirm_disk(context: NodeContext) -> None:
    """Return once the ledger has taken a copied disk into account. Call it before the node serves."""
    path, node_index = context.config.data_path / _MARKER_NAME, context.config.node_index
    if path.exists() and path.read_bytes() != _read_identity(path):
        await _report_copy(context)
        while node_index in context.state.cluster.copied_node_indexes:
            await context.ledger.wait_for_position(context.state.cluster.position + 1)
        _logger.warning("copied_disk_detected", suspended_federations=context.state.list_suspended_names())
    try:
        await asyncio.to_thread(_write_marker, path)
    except OSError as error:  # A node with a full disk still serves reads.
        _logger.warning("disk_marker_not_saved", error=str(error))


async def _report_copy(context: NodeContext) -> None:
    restore_count = None
    while True:
        with suppress(UnavailableError, OutcomeUnknownError):
            await context.ledger.wait_until_current()
            if restore_count is None:
                restore_count = context.state.cluster.restore_count
            await context.ledger.commit(
                CopiedDiskRecord(
                    context.config.node_index, restore_count, compute_counter_floor(), get_time_ms()
                )
            )
            return


def _write_marker(path: Path) -> None:
    new_path = path.with_suffix(".new")
    new_path.unlink(missing_ok=True)
    with new_path.open("xb") as file:
        file.write(_read_identity(new_path))
        file.flush()
        os.fsync(file.fileno())
    new_path.replace(path)
    sync_directory(path.parent)


def _read_identity(path: Path) -> bytes:
    """`os.stat` has no birth time on Linux, and the change time also changes with the owner or the label."""
    result = ctypes.create_string_buffer(_STATX_FIELDS.size)
    if ctypes.CDLL(None, use_errno=True).statx(_AT_FDCWD, bytes(path), 0, _STATX_INO_AND_BTIME, result):
        error_number = ctypes.get_errno()
        raise OSError(error_number, os.strerror(error_number), str(path))
    return b"%d %d.%09d\n" % _STATX_FIELDS.unpack(result.raw)
