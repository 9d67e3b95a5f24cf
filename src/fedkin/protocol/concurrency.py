"""Runs calls concurrently: in threads, or for a caller that may need only the first results."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Coroutine, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import asynccontextmanager, suppress
from typing import Any, TypeVar

ResultT = TypeVar("ResultT")


class ThreadPool(ThreadPoolExecutor):
    """At the system's limit of threads, its work waits for the threads that it has. It has at least one."""

    def __init__(self, max_thread_count: int | None, name: str) -> None:
        super().__init__(max_thread_count, name)
        super()._adjust_thread_count()

    def _adjust_thread_count(self) -> None:
        with suppress(RuntimeError):  # `submit` has already queued the work.
            super()._adjust_thread_count()


@asynccontextmanager
async def start_calls(
    calls: Iterable[Coroutine[Any, Any, ResultT]], timeout_s: float | None = None
) -> AsyncIterator[Iterator[Awaitable[ResultT]]]:
    """Yield `asyncio.as_completed` of `calls`. The exit cancels those that are unfinished."""
    tasks = list(map(asyncio.create_task, calls))
    try:
        yield asyncio.as_completed(tasks, timeout=timeout_s)
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)


async def gather_calls(
    calls: Iterable[Coroutine[Any, Any, ResultT]], max_concurrent_count: int | None = None
) -> list[ResultT]:
    """Return the results in order. The first error cancels the other calls. `calls` is consumed lazily."""
    if max_concurrent_count is None:
        max_concurrent_count = len(calls := list(calls))
    remaining_calls, results = enumerate(calls), {}

    async def run_calls() -> None:
        for index, call in remaining_calls:
            results[index] = await call

    async with start_calls(run_calls() for _ in range(max_concurrent_count)) as workers:
        for worker in workers:
            await worker
    return [results[index] for index in range(len(results))]
