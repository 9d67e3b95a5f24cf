"""Runs calls concurrently for a caller that may need only the first results."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Coroutine, Iterable, Iterator
from contextlib import asynccontextmanager
from typing import Any, TypeVar

ResultT = TypeVar("ResultT")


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
