"""A file of the state directory that belongs to the upload behind the client's cloud model."""

from collections.abc import Callable
from contextlib import closing
from pathlib import Path
from typing import BinaryIO

from fedkin.protocol.file_lock import FileLock
from fedkin.protocol.files import open_atomically, remove_temporary_files, sync_directory

LOCK_TIMEOUT_S = 60.0


class StagedFile:
    """Its content is staged under the sequence of an upload, and takes effect once that is applied."""

    def __init__(self, path: Path) -> None:
        self.path = path

    def stage(self, sequence: int, acknowledged_sequence: int, write: Callable[[BinaryIO], object]) -> None:
        """Call this while no other upload is pending: those above `acknowledged_sequence` were refused."""
        with closing(self._acquire_lock()):
            self._commit_files(acknowledged_sequence)
            remove_temporary_files(self.path.parent, self.get_staged_path(sequence).name)
            with open_atomically(self.get_staged_path(sequence), 0o600) as file:
                write(file)
            for other in set(self._list_sequences()) - {sequence}:
                self.get_staged_path(other).unlink()

    def commit(self, model_sequence: int) -> None:
        """Make `path` belong to the model whose own upload is `model_sequence`."""
        if self._list_sequences():
            with closing(self._acquire_lock()):
                self._commit_files(model_sequence)

    def get_staged_path(self, sequence: int) -> Path:
        return self.path.with_name(f"{self.path.name}.{sequence}")

    def _commit_files(self, highest_sequence: int) -> None:
        if sequences := [sequence for sequence in self._list_sequences() if sequence <= highest_sequence]:
            for sequence in sequences:
                self.get_staged_path(sequence).replace(self.path)
            sync_directory(self.path.parent)

    def _list_sequences(self) -> list[int]:
        suffixes = (path.suffix[1:] for path in self.path.parent.glob(f"{self.path.name}.*"))
        return sorted(int(suffix) for suffix in suffixes if suffix.isdecimal())

    def _acquire_lock(self) -> FileLock:
        return FileLock.acquire(self.path.with_suffix(".lock"), LOCK_TIMEOUT_S)
