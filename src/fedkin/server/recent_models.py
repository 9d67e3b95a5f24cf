"""Recently recomputed models, so that repeated reads of one version cost the cluster one blend."""

import asyncio
from collections.abc import Callable, Coroutine, Hashable
from typing import Any, Generic, TypeVar

ModelT = TypeVar("ModelT")


class RecentModels(Generic[ModelT]):
    """Keeps the newest results up to `max_bytes`. Concurrent callers share a computation, and its error."""

    def __init__(self, max_bytes: int) -> None:
        self._max_bytes = max_bytes
        self._size_bytes = 0
        self._entries: dict[Hashable, tuple[asyncio.Task[ModelT], int]] = {}

    async def get_model(
        self, key: Hashable, size_bytes: int, compute_model: Callable[[], Coroutine[Any, Any, ModelT]]
    ) -> ModelT:
        if key not in self._entries:
            while self._entries and self._size_bytes + size_bytes > self._max_bytes:
                self._remove_entry(next(iter(self._entries)))
            task = asyncio.create_task(compute_model())
            task.add_done_callback(lambda _: self._remove_if_failed(key, task))
            self._entries[key] = task, size_bytes
            self._size_bytes += size_bytes
        return await asyncio.shield(self._entries[key][0])

    def _remove_if_failed(self, key: Hashable, task: asyncio.Task[ModelT]) -> None:
        if (task.cancelled() or task.exception()) and self._entries.get(key, [None])[0] is task:
            self._remove_entry(key)

    def _remove_entry(self, key: Hashable) -> None:
        self._size_bytes -= self._entries.pop(key)[1]
