"""A node's side of the content coding `fedkin-difference`. It uses only CPU time that syncs do not need."""

import asyncio
import time
from collections.abc import Hashable

from fedkin.protocol.differences import (
    BASE_HEADER,
    CONTENT_CODING,
    Base,
    DifferenceDeclinedError,
    decode_difference,
    encode_difference,
    parse_base_header,
)
from fedkin.protocol.errors import ExpiredError, UnavailableError
from fedkin.protocol.schema import Buffer
from fedkin.server.http.exchange import Request, Response
from fedkin.server.http.rate_limits import RateLimiter
from fedkin.server.monitoring import metrics
from fedkin.server.node import Node
from fedkin.server.runtime.offload import run_kernel

MAX_QUEUE_DELAY_S = 0.25
"""A node whose syncs take longer declines differences."""
BASE_BYTES_PER_S = 8 * 2**20
"""About a tenth of a core. A federation gets half, so that it cannot use up the budget of the others."""
BASE_TIMEOUT_S = 1.0
EXTRA_PAYLOAD_COUNT = 3
"""The base, the residuals and the decoded body count toward `max_admitted_bytes`."""
_COST_FACTOR = 8
"""Coding takes about this many times as long for each byte as the kernels of a plain sync."""


class BaseLoader:
    def __init__(self, node: Node) -> None:
        self._node = node
        self._node_budget = RateLimiter(BASE_BYTES_PER_S, BASE_BYTES_PER_S)
        self._federation_budget = RateLimiter(BASE_BYTES_PER_S / 2, BASE_BYTES_PER_S)

    async def load_base(self, request: Request, client_key: Hashable | None) -> Base | None:
        """Blend the model that `Fedkin-Base` names. Return None to decline, or raise if the body needs it."""
        version, digest = parse_base_header(request.headers[BASE_HEADER])
        base, result = None, "busy"
        if self._reserve_budget(request, client_key):
            base = await self._blend_base(request, version, digest)
            result = "used" if base else "missing"
        metrics.DIFFERENCES.labels(result).inc()
        if not base and is_difference(request):
            cause = "this node is busy" if result == "busy" else f"base version {version} is unavailable"
            raise DifferenceDeclinedError(f"{cause}: send the body without Content-Encoding")
        return base

    def _reserve_budget(self, request: Request, client_key: Hashable | None) -> bool:
        now, caller = time.monotonic(), request.caller
        budgets = (self._node_budget, ""), (self._federation_budget, caller.federation)
        if self._node.queue_delay_s > MAX_QUEUE_DELAY_S or any(
            each.is_empty(key, now) for each, key in budgets
        ):
            return False
        request.admit(client_key, (1 + EXTRA_PAYLOAD_COUNT) * caller.schema.size_bytes)
        for budget, key in budgets:
            budget.consume(key, now, caller.schema.size_bytes)
        return True

    async def _blend_base(self, request: Request, version: int, digest: str) -> Base | None:
        try:
            async with asyncio.timeout(BASE_TIMEOUT_S):
                model = await self._node.models.recompute_base(request.caller, version, digest)
        except (TimeoutError, UnavailableError, ExpiredError):
            return None
        return Base(model.schema, version, digest, model.payload) if model else None


def is_difference(request: Request) -> bool:
    return request.headers.get("content-encoding") == CONTENT_CODING


async def decode_body(base: Base, body: Buffer) -> bytearray:
    return await run_kernel(_COST_FACTOR * len(base.payload), decode_difference, base, body)


async def encode_response(base: Base, response: Response) -> None:
    """Replace the body by its difference, unless that is no smaller."""
    body = await run_kernel(
        _COST_FACTOR * len(base.payload), encode_difference, base, response.body, response.payload
    )
    if len(body) < len(response.body) + len(response.payload):
        response.body, response.payload = body, b""
        response.headers.append(("content-encoding", CONTENT_CODING))
