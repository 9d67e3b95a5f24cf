"""An exclusive lock that the operating system releases when its process dies."""

import os
import sys
from contextlib import suppress
from pathlib import Path
from typing import Self

# The package `filelock` takes 1 ms of CPU per use, a fifth of a sync's budget; these calls take 0.03 ms.
if sys.platform == "win32":
    import msvcrt

    def _set_lock(descriptor: int, is_locked: bool) -> None:
        msvcrt.locking(descriptor, msvcrt.LK_NBLCK if is_locked else msvcrt.LK_UNLCK, 1)

else:
    import fcntl

    def _set_lock(descriptor: int, is_locked: bool) -> None:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB if is_locked else fcntl.LOCK_UN)


class FileLock:
    def __init__(self, descriptor: int) -> None:
        self._descriptor = descriptor

    @classmethod
    def try_acquire(cls, path: Path) -> Self | None:
        """Return None if another lock, of this process or any other, holds `path`."""
        descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
        lock = None
        try:
            with suppress(BlockingIOError, PermissionError):
                _set_lock(descriptor, True)
                lock = cls(descriptor)
        finally:
            if lock is None:
                os.close(descriptor)
        return lock

    def close(self) -> None:
        try:
            _set_lock(self._descriptor, False)  # Explicit, since a forked child may share the descriptor.
        finally:
            os.close(self._descriptor)
