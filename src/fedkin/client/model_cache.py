"""The body of the last model that a client received, so that a read of the same version needs no download."""

import os
from contextlib import suppress
from pathlib import Path


class ModelCache:
    """The file is not synced, and a failure to use it is ignored: its reader verifies the digest."""

    def __init__(self, directory: Path) -> None:
        self._path = directory / "model.bin"

    def read_body(self) -> bytearray:
        """Return an empty body if there is none."""
        try:
            return bytearray(self._path.read_bytes())
        except OSError:
            return bytearray()

    def write_body(self, body: bytearray) -> None:
        # Overwriting in place reuses the file's pages, which truncating it first would not.
        flags = os.O_WRONLY | os.O_CREAT | getattr(os, "O_BINARY", 0)
        with suppress(OSError), open(os.open(self._path, flags, 0o600), "wb") as file:
            file.write(body)
            file.truncate()
