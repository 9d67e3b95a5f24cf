"""Work that concurrent requests share, and that outlives any one of them."""

import asyncio
from collections.abc import Callable, Coroutine, Hashable
from typing import Any, Generic, TypeVar

from fedkin.cluster.peers import retrieve_exception

KeyT = TypeVar("KeyT", bound=Hashable)
ResultT = TypeVar("ResultT")


class SharedTasks(Generic[KeyT, ResultT]):
    def __init__(self) -> None:
        self._tasks: dict[KeyT, asyncio.Task[ResultT]] = {}

    async def run(self, key: KeyT, compute_result: Callable[[], Coroutine[Any, Any, ResultT]]) -> ResultT:
        """Return the result of the running task for `key`, or of a new one. Cancellation does not stop it."""
        if key not in self._tasks:
            task = self._tasks[key] = asyncio.create_task(compute_result())
            task.add_done_callback(lambda _: self._tasks.pop(key))
            task.add_done_callback(retrieve_exception)
        return await asyncio.shield(self._tasks[key])
