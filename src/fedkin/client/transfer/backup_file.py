"""The backup file: a first line with the format version, and the messages of an export in frames.

A frame is its type, its size, the BLAKE3 hash of its content, and the content as MessagePack. The first
frame is the definition, and the last one holds the rows of a complete page. In version 2 the definition has
a base, and the backfill follows that page.
"""

import itertools
import os
import shutil
import struct
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import BinaryIO, TypeAlias

import blake3
import msgspec

from fedkin.protocol.errors import ConfigurationError, ConflictError
from fedkin.protocol.file_lock import FileLock
from fedkin.protocol.files import open_atomically, remove_temporary_files
from fedkin.protocol.transfer import (
    BackfillRows,
    ExportDefinition,
    ExportedUpload,
    PageRows,
    UploadBatch,
    get_cluster_id,
)

Frame: TypeAlias = ExportDefinition | UploadBatch | PageRows | BackfillRows

_FIRST_LINES = b"fedkin backup 1\n", b"fedkin backup 2\n"
_FRAME_TYPES: tuple[type[Frame], ...] = (ExportDefinition, UploadBatch, PageRows, BackfillRows)
_HEADER = struct.Struct("<BQ32s")


def write_backup(path: Path, frames: Iterable[Frame]) -> None:
    """Create or replace `path`, only once all frames are on disk."""
    try:
        with _open_exclusively(path) as file:
            for frame in frames:
                if not file.tell():
                    file.write(_FIRST_LINES[_has_base(frame)])
                content = msgspec.msgpack.encode(frame)
                type_index = _FRAME_TYPES.index(type(frame))
                file.write(_HEADER.pack(type_index, len(content), blake3.blake3(content).digest()))
                file.write(content)
    except OSError as error:
        raise ConfigurationError(f"cannot write the backup {path}: {error}") from error


@contextmanager
def _open_exclusively(path: Path) -> Iterator[BinaryIO]:
    """The lock tells the temporary file of a running backup from that of a killed one."""
    lock_path = path.with_name(f".{path.name}.lock")

    def remove_lock_file() -> None:
        with suppress(OSError):  # Windows keeps an open file.
            lock_path.unlink()

    with ExitStack() as resources:
        with suppress(OSError):  # A file system without locks must still take a backup.
            if not (lock := FileLock.try_acquire(lock_path)):
                raise ConflictError(f"another backup is writing {path}: wait for it, or choose another file")
            resources.callback(lock.close)
            resources.callback(remove_lock_file)
        remove_temporary_files(path.parent, path.name)
        yield resources.enter_context(open_atomically(path, mode=0o600))


def is_backup(path: Path) -> bool:
    with path.open("rb") as file:
        return file.read(len(_FIRST_LINES[0])) in _FIRST_LINES


def check_replaceable(path: Path, definition: ExportDefinition) -> None:
    """Raise `ConfigurationError` if `path` has anything but an earlier backup of the same federation."""
    try:
        if not path.exists() or (path.is_file() and not path.stat().st_size):
            return
        if not (path.is_file() and is_backup(path)):
            raise ConfigurationError(f"{path} exists and is no backup: choose another file")
    except OSError as error:
        raise ConfigurationError(f"cannot write the backup {path}: {error}") from error
    try:
        old = next(read_backup(path))
    except ConfigurationError:
        return  # Without its definition it cannot be restored.
    assert isinstance(old, ExportDefinition)
    if (old.name, old.origin_id) != (definition.name, definition.origin_id):
        raise ConfigurationError(
            f"{path} is a backup of another federation, {old.name!r}"
            f"{' (one of the two may be a rehearsal)' * (old.name == definition.name)}: choose another file"
        )


def keep_if_needed(
    path: Path, definition: ExportDefinition, is_superseded: Callable[[ExportedUpload], bool]
) -> Path | None:
    """If the backup `path` has the bytes of an upload that is not superseded, return a new copy of it.

    Without an `origin_id`, another cluster's backup may be of an unrelated federation, so none is superseded.
    """
    is_related = bool(definition.origin_id)
    with suppress(ConfigurationError):
        for frame in read_backup(path):
            if isinstance(frame, ExportDefinition):
                is_related |= get_cluster_id(frame.source_id) == get_cluster_id(definition.source_id)
            elif isinstance(frame, UploadBatch) and any(
                frame.payloads.get(each.upload_id) and not (is_related and is_superseded(each))
                for each in frame.uploads
            ):
                numbers = itertools.count(int(path.stat().st_mtime))
                kept_paths = (path.with_name(f"{path.name}.{number}") for number in numbers)
                kept_path = next(each for each in kept_paths if not each.exists())
                with path.open("rb") as source, open_atomically(kept_path, mode=0o600) as copy:
                    shutil.copyfileobj(source, copy)
                return kept_path
    return None


def read_backup(path: Path) -> Iterator[Frame]:
    """Yield the frames. Raises `ConfigurationError` at damage, and at the end of a truncated file."""
    frame: Frame | None = None
    has_base = False
    try:
        with path.open("rb") as file:
            file_size = os.fstat(file.fileno()).st_size
            if (line := file.read(len(_FIRST_LINES[0]))) not in _FIRST_LINES:
                raise ValueError(f"it starts with {line!r}, expected {_FIRST_LINES[0]!r} or version 2")
            while (offset := file.tell()) + _HEADER.size <= file_size:
                type_index, size, digest = _HEADER.unpack(file.read(_HEADER.size))
                content = file.read(min(size, file_size - offset))
                if type_index >= len(_FRAME_TYPES) or blake3.blake3(content).digest() != digest:
                    raise ValueError(f"the frame at byte {offset} is damaged or truncated")
                if (frame is None) != (type_index == 0):
                    raise ValueError(f"the frame at byte {offset} has the wrong type")
                frame = msgspec.msgpack.decode(content, type=_FRAME_TYPES[type_index])
                has_base |= _has_base(frame)
                yield frame
            if offset != file_size or not _is_last_frame(frame, has_base):
                raise ValueError(f"it is truncated after byte {offset}")
    except (OSError, ValueError, msgspec.DecodeError) as error:
        raise ConfigurationError(f"cannot read the backup {path}: {error}") from error


def _has_base(frame: Frame) -> bool:
    return isinstance(frame, ExportDefinition) and frame.base is not None


def _is_last_frame(frame: Frame | None, has_base: bool) -> bool:
    if has_base:
        return isinstance(frame, BackfillRows) and frame.is_last
    return isinstance(frame, PageRows) and frame.is_complete


def read_pages(path: Path) -> Iterator[Frame]:
    """Like `read_backup`, but stop before the backfill."""
    has_base = False
    for frame in read_backup(path):
        yield frame
        if (has_base := has_base or _has_base(frame)) and _is_last_frame(frame, has_base=False):
            return
