"""Blocking work of an event loop, also while the interpreter shuts down."""

import os
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Literal, TypeVar

T = TypeVar("T")

_executors: dict[tuple[int, str], ThreadPoolExecutor] = {}
"""By process id, since a forked child inherits no thread, and by pool, so that DNS cannot delay a write."""


def submit_work(pool: Literal["disk", "dns"], function: Callable[[], T]) -> Future[T]:
    """Run `function` on a thread. Executors refuse work after the main thread's end: it then runs here."""
    if (key := (os.getpid(), pool)) not in _executors:
        _executors[key] = ThreadPoolExecutor(thread_name_prefix=f"fedkin-{pool}")
    try:
        return _executors[key].submit(function)
    except RuntimeError as error:
        if "shutdown" not in str(error):
            raise
    future: Future[T] = Future()
    try:
        future.set_result(function())
    except Exception as error:
        future.set_exception(error)
    return future
