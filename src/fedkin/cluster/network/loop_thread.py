"""A second event loop, whose callbacks do not queue behind those of the first. See journal/lost-slice.md."""

import asyncio
import threading
from collections.abc import Callable, Coroutine
from contextlib import suppress
from typing import Any, TypeVar

import uvloop

from fedkin.protocol.concurrency import ThreadPool

ResultT = TypeVar("ResultT")


class LoopThread:
    def __init__(self, name: str) -> None:
        """Start the thread. The running loop's exception handler gets the errors of the new one too."""
        self.loop: asyncio.AbstractEventLoop = uvloop.new_event_loop()
        self.loop.set_exception_handler(self._forward_error)
        self.loop.set_default_executor(ThreadPool(None, name))
        self._parent_loop = asyncio.get_running_loop()
        self._is_closed = asyncio.Event()
        self._thread = threading.Thread(target=self._run_loop, name=name, daemon=True)
        self._thread.start()

    def run_coroutine(self, coroutine: Coroutine[Any, Any, ResultT]) -> asyncio.Future[ResultT]:
        """Run `coroutine` on this thread. The result belongs to the caller's loop, and cancels it."""
        if asyncio.get_running_loop() is self.loop:
            return asyncio.create_task(coroutine)
        return asyncio.wrap_future(asyncio.run_coroutine_threadsafe(coroutine, self.loop))

    async def close(self) -> None:
        """Cancel the loop's tasks, and end the thread after them."""
        call_on_loop(self.loop, self._is_closed.set)
        await asyncio.to_thread(self._thread.join)

    def _run_loop(self) -> None:
        with asyncio.Runner(loop_factory=lambda: self.loop) as runner:
            runner.run(self._is_closed.wait())

    def _forward_error(self, loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
        call_on_loop(self._parent_loop, self._parent_loop.call_exception_handler, context)


def call_on_loop(
    loop: asyncio.AbstractEventLoop, callback: Callable[..., object], *arguments: object
) -> None:
    """Any thread may call it. It does nothing if `loop` is closed."""
    with suppress(RuntimeError):
        loop.call_soon_threadsafe(callback, *arguments)
