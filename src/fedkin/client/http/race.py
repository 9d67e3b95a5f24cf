"""Offers a request to further endpoints while the first is silent, as Happy Eyeballs does for addresses.

No node has a body or any work yet, so a loser costs one handshake at most, and the outcome stays certain.
"""

import asyncio
import time
from collections.abc import Callable, Coroutine
from typing import Any

from fedkin.client.http.attempt import Attempt
from fedkin.client.http.endpoints import Endpoint
from fedkin.client.http.http_connection import Connection
from fedkin.protocol.errors import OverloadedError

RACE_DELAYS_S = (0.15, 0.25, 0.5)
"""The time before each further endpoint joins."""
HANDSHAKE_ALLOWANCE_S = 0.3
"""Added once a node has completed a TLS handshake: it is then probably busy, not paused."""


async def race_endpoints(
    attempt: Attempt, open_connection: Callable[[Endpoint], Coroutine[Any, Any, Connection]]
) -> Connection:
    """Return the first connection that opens, and set `attempt.endpoint` to its endpoint.

    Raise the last error if all that have started fail, and an overload error at once.
    """
    tasks = {asyncio.create_task(open_connection(attempt.endpoint)): attempt.endpoint}
    alternatives = list(zip(attempt.alternatives, RACE_DELAYS_S, strict=False))
    joined_at = time.monotonic()

    def get_remaining_s() -> float:
        allowance_s = HANDSHAKE_ALLOWANCE_S * attempt.has_handshake + 2 * attempt.response_time_s
        return joined_at + alternatives[0][1] + allowance_s - time.monotonic()

    try:
        while True:
            timeout_s = get_remaining_s() if alternatives else None
            done, _ = await asyncio.wait(tasks, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED)
            for task in sorted(done, key=lambda task: task.exception() is not None):
                endpoint, error = tasks.pop(task), task.exception()
                if error is None or isinstance(error, OverloadedError) or not tasks:
                    if error is None and endpoint is not attempt.endpoint:
                        attempt.endpoint.avoid()
                    attempt.endpoint = endpoint
                    return task.result()
                endpoint.avoid()
                joined_at = 0.0
            if alternatives and joined_at and (remaining_s := get_remaining_s()) < 0:
                attempt.timer_lateness_s = -remaining_s
            if alternatives and get_remaining_s() <= 0:
                endpoint, _ = alternatives.pop(0)
                tasks[asyncio.create_task(open_connection(endpoint))] = endpoint
                joined_at = time.monotonic()
    finally:
        for task in tasks:
            if not task.cancel() and task.exception() is None:
                task.result().close()
