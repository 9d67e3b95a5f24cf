"""Durable file writes."""

import errno
import fnmatch
import functools
import glob
import os
import secrets
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import BinaryIO

NO_SPACE_ERRORS = (errno.ENOSPC, errno.EDQUOT)
SHORTAGE_ERRORS = (errno.EMFILE, errno.ENFILE, errno.ENOMEM)
"""They say nothing about a file, and can end at any time."""
DESCRIPTOR_TIMEOUT_S = 10.0
_DESCRIPTOR_RETRY_DELAY_S = 0.005


def open_descriptor(path: str | Path, flags: int, mode: int = 0o600) -> int:
    """`os.open`, which waits while the process or the machine is short of descriptors or memory."""
    deadline = time.monotonic() + DESCRIPTOR_TIMEOUT_S
    while True:
        try:
            return os.open(path, flags, mode)
        except OSError as error:
            if error.errno not in SHORTAGE_ERRORS or time.monotonic() > deadline:
                raise
        time.sleep(_DESCRIPTOR_RETRY_DELAY_S)


def write_atomically(path: Path, content: bytes, mode: int = 0o666) -> None:
    with open_atomically(path, mode) as file:
        file.write(content)


@contextmanager
def open_atomically(path: Path, mode: int = 0o666) -> Iterator[BinaryIO]:
    """Replace `path` so that a crash at any point leaves the old or the new content.

    `mode` is reduced by the umask. If `path` is a symbolic link, its target is replaced.
    """
    path = follow_link(path)
    temporary_path = path.with_name(f".{path.name}.{secrets.token_hex(4)}.tmp")
    try:
        with open(temporary_path, "xb", opener=functools.partial(open_descriptor, mode=mode)) as file:
            yield file
            file.flush()
            os.fsync(file.fileno())
        os.replace(temporary_path, path)
    except BaseException:
        temporary_path.unlink(missing_ok=True)
        raise
    sync_directory(path.parent)


def follow_link(path: Path) -> Path:
    return Path(os.path.realpath(path)) if path.is_symlink() else path


def create_directory(directory: Path, mode: int = 0o777) -> None:
    """Create `directory` and its missing parents so that they survive a power loss."""
    if not directory.is_dir():
        create_directory(directory.parent)
        directory.mkdir(mode, exist_ok=True)
        sync_directory(directory.parent)


def list_paths(directory: Path, pattern: str = "*") -> list[Path]:
    """A missing `directory` is empty. Raises other errors, which `Path.glob` hides from Python 3.12 on."""
    try:
        return [directory / name for name in fnmatch.filter(os.listdir(directory), pattern)]
    except (FileNotFoundError, NotADirectoryError):
        return []


def remove_temporary_files(directory: Path, name: str | None = None) -> None:
    """Delete what killed `write_atomically` calls left of the file `name`, or of every file.

    The caller must be the only writer of those files.
    """
    for path in list_paths(directory, f".{glob.escape(name) if name else '*'}.????????.tmp"):
        path.unlink()


def can_allocate(directory: Path, size_bytes: int) -> bool:
    """Whether the file system accepts a new file of this size. `statvfs` does not show every quota."""
    try:
        with tempfile.TemporaryFile(dir=directory) as file:
            os.posix_fallocate(file.fileno(), 0, size_bytes)
    except OSError as error:
        return error.errno not in (*NO_SPACE_ERRORS, errno.EFBIG)
    return True


def sync_directory(directory: Path) -> None:
    if os.name != "nt":  # Windows cannot open a directory; NTFS journals the rename.
        sync_path(directory)


def sync_path(path: Path) -> None:
    descriptor = open_descriptor(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
