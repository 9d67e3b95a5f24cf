"""An exclusive lock on a file or a directory, which the operating system releases when its process dies.

The package `filelock` takes 1 ms of CPU per use, a fifth of a sync's budget; this takes 0.03 ms.
"""

import math
import os
import sys
import time
from contextlib import suppress
from pathlib import Path
from typing import Self
from weakref import WeakSet

POLL_INTERVAL_S = 0.02

_held_locks: WeakSet["FileLock"] = WeakSet()


class FileLock:
    """It ends with its last reference, so a `KeyboardInterrupt` before the `with` block leaks none."""

    _descriptor: int | None = None

    def __init__(self, descriptor: int) -> None:
        self._descriptor = descriptor
        _held_locks.add(self)

    @classmethod
    def try_acquire(cls, path: Path) -> Self | None:
        """Return None if another lock, of this process or any other, holds `path`."""
        lock = cls(descriptor := _open_lock_target(path))
        try:
            _set_lock(descriptor, True)
        except BaseException as error:
            lock.close()
            if isinstance(error, BlockingIOError | PermissionError):
                return None
            raise
        return lock

    @classmethod
    def acquire(cls, path: Path, timeout_s: float = math.inf) -> Self:
        """Block until no other lock holds `path`, or raise `TimeoutError`."""
        deadline = time.monotonic() + timeout_s
        while not (lock := cls.try_acquire(path)):
            if time.monotonic() > deadline:
                raise TimeoutError(f"{path} was locked for {timeout_s:g} s")
            time.sleep(POLL_INTERVAL_S)
        return lock

    def close(self) -> None:
        """Release the lock. Does nothing on a second call, or in a forked child."""
        if (descriptor := self._descriptor) is not None:
            # Explicit, since a child that has just been forked still shares the descriptor.
            with suppress(OSError):
                _set_lock(descriptor, False)
            self._descriptor = None
            _held_locks.discard(self)
            os.close(descriptor)

    def __del__(self) -> None:
        if self._descriptor is not None and not sys.is_finalizing():  # `close` imports a module.
            self.close()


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
        lock = _held_locks.pop()
        descriptor, lock._descriptor = lock._descriptor, None
        if descriptor is not None:
            os.close(descriptor)


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_close_inherited_descriptors)
