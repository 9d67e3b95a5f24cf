"""Recognizes a copy of a data directory, which no peer can do if the copy is recent or the peers are copies.

A node creates a marker file that holds its own inode number and birth time. A copy of the file has others.
It does so every second, since a restore in place skips an unchanged file, or keeps its inode. A rollback of
a whole file system or virtual machine keeps both values, and is not detected.
"""

import ctypes
import errno
import fcntl
import math
import os
import struct
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.files import sync_directory, sync_path

_MARKER_NAME = "disk-marker.1"
"""The 1 is the format version."""
_STAMP_NAMES = ("disk-marker.a", "disk-marker.b")
_STAMP_TIME_NAME = "disk-marker.time"
"""Without birth times and generations, as on NFS, it holds the change time of one of `_STAMP_NAMES`."""
_UNKNOWN_TIME = b" 0.000000000\n"
_AT_FDCWD = -100
_STATX_INO_AND_BTIME = 0x100 | 0x800
_STATX_FIELDS = struct.Struct("=32xQ40xqI164x")
"""stx_ino and stx_btime of `struct statx`. A file system without birth times leaves them 0."""
_STATFS_FIELDS = struct.Struct("@L248x")
"""f_type of `struct statfs`, in a buffer that is larger than that struct."""
_GENERATION_FIELD = struct.Struct("@L")
_FS_IOC_GETVERSION = 0x80007601 | _GENERATION_FIELD.size << 16
_BTRFS_SUPER_MAGIC = 0x9123683E

_marker_lock = threading.Lock()
"""During a resize, the members of two logs read and renew the marker."""


def read_copy_id(data_path: Path) -> str:
    """Return an id that differs between copies and survives a restart, or "" if `data_path` is no copy."""
    path = data_path / _MARKER_NAME
    try:
        with _marker_lock:
            identity, content = _read_identity(path), _read_marker(path)
            if identity.endswith(_UNKNOWN_TIME) and (time_path := data_path / _STAMP_TIME_NAME).exists():
                change_times = [_read_change_time(data_path / name) for name in _STAMP_NAMES]
                if content != identity or _read_marker(time_path) not in change_times:
                    return (identity.partition(b" ")[0] + max(change_times)).decode().strip()
    except FileNotFoundError:
        return ""
    except OSError as error:
        raise ConfigurationError(f"cannot read {path}: {error}") from error
    # In kernels before 2025, a new btrfs inode has an arbitrary birth time after a power cut.
    # The inode number is sufficient there, since btrfs allocates them in ascending order.
    has_same_inode = content.partition(b" ")[0] == identity.partition(b" ")[0]
    if content == identity or (has_same_inode and _get_file_system_type(path) == _BTRFS_SUPER_MAGIC):
        return ""
    if has_same_inode and content.endswith(_UNKNOWN_TIME) and b" 0." in identity:
        return ""  # Releases before 0.4.0 store no generation.
    return identity.decode().strip()


def get_copy_time_s(copy_id: str) -> float:
    """Return the Unix time at which the copy was made, or infinity if its file system has no birth times."""
    birth_time_s = float(copy_id.partition(" ")[2])
    return birth_time_s if birth_time_s >= 1 else math.inf


def write_marker(data_path: Path) -> None:
    """From now on `data_path` is no copy. Raises `OSError`."""
    with _marker_lock:
        if _replace_file(data_path / _MARKER_NAME, _read_identity).endswith(_UNKNOWN_TIME):
            _replace_file(data_path / _STAMP_TIME_NAME, lambda _: _renew_stamp(data_path))


def _replace_file(path: Path, create_content: Callable[[Path], bytes]) -> bytes:
    """`create_content` gets the path of the new file. Return the content."""
    new_path = path.with_suffix(".new")
    # rsync compares modification times in whole seconds.
    modified_at_s = max(time.time(), path.stat().st_mtime + 1 if path.exists() else 0)
    with new_path.open("wb") as file:
        file.write(content := create_content(new_path))
        file.flush()
        os.utime(file.fileno(), (modified_at_s, modified_at_s))
        os.fsync(file.fileno())
    new_path.replace(path)
    new_path.touch()  # A file that vanishes would fail a copy of the running node's directory.
    sync_directory(path.parent)
    return content


def _renew_stamp(data_path: Path) -> bytes:
    """Change the file whose time is not the saved one, so that the saved one stays valid in a crash."""
    path, first, second = (data_path / name for name in (_STAMP_TIME_NAME, *_STAMP_NAMES))
    is_first_used = path.exists() and _read_marker(path) == _read_change_time(first)
    (stamp_path := second if is_first_used else first).touch()
    sync_path(stamp_path)
    return _read_change_time(stamp_path)


def _read_change_time(stamp_path: Path) -> bytes:
    """Return it as the fraction of the time 0, which `get_copy_time_s` takes as unknown."""
    return b" 0.%09d\n" % (stamp_path.stat().st_ctime_ns if stamp_path.exists() else 0)


def _read_marker(path: Path) -> bytes:
    """A marker in a bad sector does not show that the directory is the original, so it counts as a copy's."""
    try:
        return path.read_bytes()
    except OSError as error:
        if error.errno != errno.EIO:
            raise
        return b""


def _get_file_system_type(path: Path) -> int:
    """Return 0 if it is unknown. `os.statvfs` has no f_type."""
    result = ctypes.create_string_buffer(_STATFS_FIELDS.size)
    ctypes.CDLL(None).statfs(bytes(path), result)
    return int(_STATFS_FIELDS.unpack(result.raw)[0])


def _read_identity(path: Path) -> bytes:
    """`os.stat` has no birth time on Linux, and the change time also changes with the owner or the label."""
    result = ctypes.create_string_buffer(_STATX_FIELDS.size)
    if ctypes.CDLL(None, use_errno=True).statx(_AT_FDCWD, bytes(path), 0, _STATX_INO_AND_BTIME, result):
        error_number = ctypes.get_errno()
        raise OSError(error_number, os.strerror(error_number), str(path))
    inode, seconds, nanoseconds = _STATX_FIELDS.unpack(result.raw)
    return b"%d %d.%09d\n" % (inode, seconds, nanoseconds if seconds else _read_generation(path))


def _read_generation(path: Path) -> int:
    """It differs between inodes of one number, and stands in for a missing birth time. 0 if it is unknown."""
    with path.open("rb") as file, suppress(OSError):
        return int(
            _GENERATION_FIELD.unpack(fcntl.ioctl(file, _FS_IOC_GETVERSION, bytes(_GENERATION_FIELD.size)))[0]
        )
    return 0
