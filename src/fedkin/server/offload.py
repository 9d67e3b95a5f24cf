"""Runs kernels that release the GIL on worker threads, when they are large enough to gain from it."""

import asyncio
from collections.abc import Callable
from typing import TypeVar, TypeVarTuple

from fedkin.protocol.schema import Buffer, Bytes
from fedkin.storage.erasure import ErasureCode

# Below these input sizes the handovers of the GIL cost more than the kernel. See journal/sync-cpu.md.
MIN_OFFLOAD_BYTES = 5 * 2**18
MIN_JOIN_OFFLOAD_BYTES = 2 * MIN_OFFLOAD_BYTES
MIN_BLEND_OFFLOAD_BYTES = 16 * MIN_OFFLOAD_BYTES
MIN_ENCODE_OFFLOAD_BYTES = 16 * MIN_OFFLOAD_BYTES

ResultT = TypeVar("ResultT")
ArgumentsT = TypeVarTuple("ArgumentsT")


async def run_kernel(
    size_bytes: int,
    kernel: Callable[[*ArgumentsT], ResultT],
    *arguments: *ArgumentsT,
    min_offload_bytes: int = MIN_OFFLOAD_BYTES,
) -> ResultT:
    if size_bytes < min_offload_bytes:
        return kernel(*arguments)
    return await asyncio.get_running_loop().run_in_executor(None, kernel, *arguments)


async def encode_fragments(code: ErasureCode, payload: Bytes) -> list[list[Buffer]]:
    return await run_kernel(len(payload), code.encode, payload, min_offload_bytes=MIN_ENCODE_OFFLOAD_BYTES)
