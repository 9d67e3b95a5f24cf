"""Stops a process when a thread or task ends with an error that nothing else would receive."""

import asyncio
import threading
from collections.abc import Coroutine
from typing import Any, NoReturn

_IS_FATAL = "is_fatal"


def start_supervised_task(coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
    """Start a task that nothing awaits. `raise_unhandled_errors` raises its error."""

    def report_error(task: asyncio.Task[None]) -> None:
        if not task.cancelled() and (error := task.exception()):
            context = {"message": f"{task!r} failed", "exception": error, _IS_FATAL: True}
            task.get_loop().call_exception_handler(context)

    task = asyncio.create_task(coroutine)
    task.add_done_callback(report_error)
    return task


async def raise_unhandled_errors() -> NoReturn:
    """Raise the first error that ends a thread or a supervised task."""
    loop, previous_hook = asyncio.get_running_loop(), threading.excepthook
    errors: asyncio.Queue[BaseException] = asyncio.Queue()

    def handle_task_error(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
        if context.get(_IS_FATAL):
            errors.put_nowait(context["exception"])
        else:
            loop.default_exception_handler(context)

    def handle_thread_error(arguments: threading.ExceptHookArgs) -> None:
        loop.call_soon_threadsafe(errors.put_nowait, arguments.exc_value or arguments.exc_type())

    loop.set_exception_handler(handle_task_error)
    threading.excepthook = handle_thread_error
    try:
        raise await errors.get()
    finally:
        loop.set_exception_handler(None)
        threading.excepthook = previous_hook
