"""An exclusive lock on a file or a directory, which the operating system releases when its process dies.

The package `filelock` takes 1 ms of CPU per use, a fifth of a sync's budget; this takes 0.03 ms.
"""

import os
import sys
import time
from contextlib import suppress
from pathlib import Path
from typing import Self

POLL_INTERVAL_S = 0.02

_held_locks: set["FileLock"] = set()


class FileLock:
    def __init__(self, descriptor: int) -> None:
        self._descriptor = descriptor
        _held_locks.add(self)

    @classmethod
    def try_acquire(cls, path: Path) -> Self | None:
        """Return None if another lock, of this process or any other, holds `path`."""
        descriptor = _open_lock_target(path)
        lock = None
        try:
            with suppress(BlockingIOError, PermissionError):
                _set_lock(descriptor, True)
                lock = cls(descriptor)
        finally:
            if lock is None:
                os.close(descriptor)
        return lock

    @classmethod
    def acquire(cls, path: Path) -> Self:
        """Block until no other lock holds `path`."""
        while not (lock := cls.try_acquire(path)):
            time.sleep(POLL_INTERVAL_S)
        return lock

    def close(self) -> None:
        """Release the lock. Does nothing on a second call, or in a forked child."""
        if self in _held_locks:
            _held_locks.remove(self)
            try:
                # Explicit, since a child that has just been forked still shares the descriptor.
                _set_lock(self._descriptor, False)
            finally:
                os.close(self._descriptor)


def _open_lock_target(path: Path) -> int:
    if path.is_dir():
        if sys.platform != "win32":
            return os.open(path, os.O_RDONLY)
        path /= ".lock"  # Windows cannot open a directory.
    return os.open(path, os.O_RDWR | os.O_CREAT, 0o600)


def _set_lock(descriptor: int, is_locked: bool) -> None:
    if sys.platform == "win32":
        import msvcrt

        msvcrt.locking(descriptor, msvcrt.LK_NBLCK if is_locked else msvcrt.LK_UNLCK, 1)
    else:
        import fcntl

        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB if is_locked else fcntl.LOCK_UN)


def _close_inherited_descriptors() -> None:
    """A child's copy of a descriptor would keep the lock after the parent has died."""
    while _held_locks:
        os.close(_held_locks.pop()._descriptor)


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_close_inherited_descriptors)
