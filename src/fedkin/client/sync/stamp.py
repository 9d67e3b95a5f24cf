"""Detects state files that were copied, restored or rolled back since this machine last wrote them."""

import os
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

from fedkin.protocol.schema import compute_digest

TABLE_DIRECTORY = Path("/dev/shm")
"""In memory, so no rollback of a disk includes it. Unlike `XDG_RUNTIME_DIR`, all processes agree on it."""
_SLOT_COUNT = 2**20
_STAMP_SIZE_BYTES = 16
_REVOKED_STAMP = b"\xff" * _STAMP_SIZE_BYTES
"""Unlike a slot that was never written, it overrides the stamp in another process's memory."""


class StateStamp:
    """A digest of the inodes and change times of `paths`, kept outside their file system.

    Each user has one sparse hash table, so deleted state directories leave at most 16 MiB. A collision or
    a reboot only invalidates a stamp. Where the table is unusable, a stamp lasts as long as this object.
    """

    def __init__(self, paths: Sequence[Path]) -> None:
        self._paths = paths
        slot_index = int(compute_digest(os.fsencode(os.path.realpath(paths[0]))), 16) % _SLOT_COUNT
        self._offset = slot_index * _STAMP_SIZE_BYTES
        self._last_written = b""

    def verify_files(self) -> bool:
        """Return whether the files match the stamp. If not, revoke it: a rollback could match it again."""
        stamp = b""
        with suppress(OSError), _open_table() as descriptor:
            stamp = os.pread(descriptor, _STAMP_SIZE_BYTES, self._offset)
        stamp = stamp if any(stamp) else self._last_written
        is_valid = stamp == self._compute_stamp()
        if not is_valid and any(stamp):
            self._write_stamp(_REVOKED_STAMP)
        return is_valid

    def record_files(self) -> None:
        self._write_stamp(self._compute_stamp())

    def _compute_stamp(self) -> bytes:
        statuses = [path.stat() for path in self._paths if path.exists()]
        identity = repr([(status.st_ino, status.st_ctime_ns) for status in statuses])
        return bytes.fromhex(compute_digest(identity.encode()))[:_STAMP_SIZE_BYTES]

    def _write_stamp(self, stamp: bytes) -> None:
        self._last_written = stamp
        with suppress(OSError), _open_table() as descriptor:
            os.pwrite(descriptor, stamp, self._offset)


@contextmanager
def _open_table() -> Iterator[int]:
    if os.name != "posix":
        raise FileNotFoundError(TABLE_DIRECTORY)
    path = TABLE_DIRECTORY / f"fedkin-stamps-{os.geteuid()}"
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600)
    try:
        if os.fstat(descriptor).st_uid != os.geteuid():
            raise PermissionError(f"{path} belongs to another user")
        yield descriptor
    finally:
        os.close(descriptor)
