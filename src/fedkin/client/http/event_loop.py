"""The background event loop behind the blocking interfaces, one for each process."""

import asyncio
import atexit
import os
import queue
import threading
from collections.abc import Coroutine
from typing import Any, TypeVar

from fedkin.client.http.connections import SharedPool

T = TypeVar("T")

_loops: dict[int, asyncio.AbstractEventLoop] = {}
"""Keyed by process id, because a forked child does not inherit the thread."""
_locks: dict[int, threading.Lock] = {}
"""Also by process id, because a child inherits a lock in the state that it had at the fork."""


def get_background_loop() -> asyncio.AbstractEventLoop:
    process_id = os.getpid()
    if process_id not in _loops:
        with _locks.setdefault(process_id, threading.Lock()):
            if process_id not in _loops:
                loop = asyncio.new_event_loop()
                threading.Thread(target=loop.run_forever, name="fedkin-client", daemon=True).start()
                _loops[process_id] = loop
    return _loops[process_id]


def run_blocking(coroutine: Coroutine[Any, Any, T]) -> T:
    """Run `coroutine` on the background loop. Works from any thread, also one that runs its own loop."""
    # A KeyboardInterrupt can leave the lock of a `concurrent.futures.Future` held, which blocks the loop.
    finished_tasks: queue.SimpleQueue[asyncio.Task[T]] = queue.SimpleQueue()
    loop, tasks = get_background_loop(), []

    def start_task() -> None:
        tasks.append(task := loop.create_task(coroutine))
        task.add_done_callback(finished_tasks.put)

    def cancel_task() -> None:
        for task in tasks:
            task.cancel()

    try:
        loop.call_soon_threadsafe(start_task)
        task = finished_tasks.get()
    except BaseException:
        loop.call_soon_threadsafe(cancel_task)  # Stops the request after KeyboardInterrupt.
        raise
    return task.result()


@atexit.register
def _close_connections() -> None:
    if os.getpid() in _loops:
        run_blocking(SharedPool.close_current())
