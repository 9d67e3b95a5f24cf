"""Delays the next round while the processors are busy with the last one. See journal/fair-shares.md.

Rounds overlap to fill waits for disks and links. Without idle processors they only delay each other, and
no later upload can overtake theirs, whatever its federation's share.
"""

import asyncio
import time
from concurrent.futures import Future

from fedkin.server.timeouts import FAILURE_TIMEOUT_S

_DELAY_FACTOR = 2
"""Storing and blending take about this many times the CPU time of the preparation."""
_MIN_DELAY_S = 0.005


class RoundGate:
    """Create it on the event loop when a round starts. It is open after `FAILURE_TIMEOUT_S` at the latest."""

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._deadline = time.monotonic() + FAILURE_TIMEOUT_S
        self._is_open: Future[None] = Future()

    def record_preparation(self, waited_s: float) -> None:
        """Call it on the round's thread, with the time that it has waited for a processor or the GIL."""
        if (delay_s := _DELAY_FACTOR * waited_s) < _MIN_DELAY_S:
            self.open()
        else:
            self._loop.call_soon_threadsafe(self._loop.call_later, delay_s, self.open)

    def open(self) -> None:
        if not self._is_open.done():
            self._is_open.set_result(None)

    async def wait_until_open(self) -> None:
        if not self._is_open.done() and (timeout_s := self._deadline - time.monotonic()) > 0:
            await asyncio.wait([asyncio.wrap_future(self._is_open)], timeout=timeout_s)
