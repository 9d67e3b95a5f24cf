"""The interface of the shared log below the ledger."""

from collections.abc import AsyncGenerator
from typing import Protocol

RETRY_DELAY_S = 0.025
"""The least time between the starts of two attempts of a request."""
MAX_ENTRY_BYTES = 2**20


class LogUnavailableError(Exception):
    """The request was certainly not applied and never will be."""


class NodeRemovedError(LogUnavailableError):
    """A resize has removed this node, so no later request can succeed either."""


class LogTimeoutError(Exception):
    """The entry was sent and may be committed now or later."""


class LogTrimmedError(Exception):
    """Entries after the requested position were trimmed. The reader needs a snapshot."""


class Log(Protocol):
    """A totally ordered, durable sequence of entries. Positions are positive and increase, with gaps."""

    async def append(self, entry: bytes, timeout_s: float) -> None:
        """Commit `entry` at most once. Raises `LogUnavailableError` or `LogTimeoutError`.

        A request that is lost fails early, so pass the whole deadline: a shorter one fails on a slow disk.
        """

    def subscribe(self, after_position: int) -> AsyncGenerator[tuple[int, bytes], None]:
        """Yield every later (position, entry) in order, across reconnections. Raises `LogTrimmedError`."""

    async def get_committed_position(self, timeout_s: float) -> int:
        """Return the position of the last entry (0 if none), linearizably. Raises `LogUnavailableError`."""

    async def trim(self, position: int) -> None:
        """Discard entries so that `subscribe(position)` still works. Raises `LogUnavailableError`."""

    async def close(self) -> None: ...
