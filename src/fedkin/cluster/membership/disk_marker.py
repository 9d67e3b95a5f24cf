"""Recognizes a copy of a data directory, which no peer can do if the copy is recent or the peers are copies.

A node creates a marker file that holds its own inode number and birth time. A copy of the file has others.
It does so every second, since a restore in place skips an unchanged file, or keeps its inode. A rollback of
a whole file system or virtual machine keeps both values, and is not detected.
"""

import ctypes
import os
import struct
import time
from pathlib import Path

from fedkin.protocol.files import sync_directory

_MARKER_NAME = "disk-marker.1"
"""The 1 is the format version."""
_AT_FDCWD = -100
_STATX_INO_AND_BTIME = 0x100 | 0x800
_STATX_FIELDS = struct.Struct("=32xQ40xqI164x")
"""stx_ino and stx_btime of `struct statx`. A file system without birth times leaves them 0."""


def read_copy_id(data_path: Path) -> str:
    """Return an id that differs between copies and survives a restart, or "" if `data_path` is no copy."""
    path = data_path / _MARKER_NAME
    if not path.exists() or path.read_bytes() == (identity := _read_identity(path)):
        return ""
    return identity.decode().strip()


def get_copy_time_s(copy_id: str) -> float:
    """Return the Unix time at which the copy was made, or 0 if its file system has no birth times."""
    return float(copy_id.partition(" ")[2])


def write_marker(data_path: Path) -> None:
    """From now on `data_path` is no copy. Raises `OSError`."""
    path = data_path / _MARKER_NAME
    new_path = path.with_suffix(".new")
    # rsync compares modification times in whole seconds.
    modified_at_s = max(time.time(), path.stat().st_mtime + 1 if path.exists() else 0)
    with new_path.open("wb") as file:
        file.write(_read_identity(new_path))
        file.flush()
        os.utime(file.fileno(), (modified_at_s, modified_at_s))
        os.fsync(file.fileno())
    new_path.replace(path)
    new_path.touch()  # A file that vanishes would fail a copy of the running node's directory.
    sync_directory(path.parent)


def _read_identity(path: Path) -> bytes:
    """`os.stat` has no birth time on Linux, and the change time also changes with the owner or the label."""
    result = ctypes.create_string_buffer(_STATX_FIELDS.size)
    if ctypes.CDLL(None, use_errno=True).statx(_AT_FDCWD, bytes(path), 0, _STATX_INO_AND_BTIME, result):
        error_number = ctypes.get_errno()
        raise OSError(error_number, os.strerror(error_number), str(path))
    return b"%d %d.%09d\n" % _STATX_FIELDS.unpack(result.raw)
