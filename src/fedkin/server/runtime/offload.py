"""Runs kernels that release the GIL on threads, when they are large enough to gain from it."""

import asyncio

# Below this input size the handovers of the GIL cost more than the kernel. See journal/sync-cpu.md.
from collections.abc import Callable
from typing import TypeVar, TypeVarTuple

MIN_OFFLOAD_BYTES = 3 * 2**20

ResultT = TypeVar("ResultT")
ArgumentsT = TypeVarTuple("ArgumentsT")


async def run_kernel(
    size_bytes: int, kernel: Callable[[*ArgumentsT], ResultT], *arguments: *ArgumentsT
) -> ResultT:
    if size_bytes < MIN_OFFLOAD_BYTES:
        return kernel(*arguments)
    return await asyncio.get_running_loop().run_in_executor(None, kernel, *arguments)
