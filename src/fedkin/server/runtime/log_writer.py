"""Writes the log on a thread of its own, so that a full, closed or frozen log affects nothing else."""

import os
import queue
import threading
from contextlib import suppress

_MAX_QUEUED_LINE_COUNT = 10_000
_CLOSE_TIMEOUT_S = 2.0


class LogWriter:
    """A text file for structlog. Lines that cannot be queued or written are dropped."""

    def __init__(self, descriptor: int) -> None:
        self._descriptor = descriptor
        # Unlike `Queue`, it is reentrant, and a finalizer can log while its thread is in `write`.
        self._lines: queue.SimpleQueue[str | None] = queue.SimpleQueue()
        self._thread = threading.Thread(target=self._write_lines, name="log-writer", daemon=True)
        self._thread.start()

    def write(self, line: str) -> None:
        if self._lines.qsize() < _MAX_QUEUED_LINE_COUNT:
            self._lines.put(line)

    def flush(self) -> None:
        """The thread writes each line as soon as it can."""

    def close(self) -> None:
        """Wait at most `_CLOSE_TIMEOUT_S` for the queued lines."""
        self._lines.put(None)
        self._thread.join(_CLOSE_TIMEOUT_S)

    def _write_lines(self) -> None:
        is_line_cut = False
        while (line := self._lines.get()) is not None:
            data = b"\n" * is_line_cut + line.encode()
            with suppress(OSError):
                while data:
                    size_bytes = os.write(self._descriptor, data)
                    is_line_cut, data = not data[:size_bytes].endswith(b"\n"), data[size_bytes:]
