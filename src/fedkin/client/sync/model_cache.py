"""The last model that a client received, so that a read of the same version needs no download."""

import os
from contextlib import suppress
from pathlib import Path

from fedkin.client.sync.state import OUTBOX_NAME, StateDirectory
from fedkin.protocol.schema import get_payload_start


class ModelCache:
    """The payload replaces the acknowledged upload in the outbox, which has the same size.

    Nothing is synced, and a failure to use the files is ignored: the reader verifies the digest.
    """

    def __init__(self, directory: StateDirectory) -> None:
        self._directory = directory
        self._header_path = directory.path / "model-header.bin"
        self._payload_path = directory.path / OUTBOX_NAME

    def read_body(self) -> bytearray:
        """Return an empty body if there is none."""
        try:
            return bytearray().join([self._header_path.read_bytes(), self._payload_path.read_bytes()])
        except OSError:
            return bytearray()

    def write_body(self, body: bytearray) -> None:
        if self._directory.state.pending_digest is not None:
            return
        payload_start = get_payload_start(body)
        with suppress(OSError):
            # Only an upload creates the outbox, because it also syncs the directory.
            _overwrite_file(self._payload_path, memoryview(body)[payload_start:], 0)
            _overwrite_file(self._header_path, memoryview(body)[:payload_start], os.O_CREAT)


def _overwrite_file(path: Path, content: memoryview, flags: int) -> None:
    """Write in place, which reuses the file's pages."""
    with open(os.open(path, flags | os.O_WRONLY | getattr(os, "O_BINARY", 0), 0o600), "wb") as file:
        file.write(content)
        if os.fstat(file.fileno()).st_size > len(content):
            file.truncate()
