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
"""The time before each further step of the race."""
RACE_STEP_SIZES = (1, 2, 3)
"""The endpoints that join in each step while none has completed a handshake, as when a zone is paused."""
HANDSHAKE_ALLOWANCE_S = 0.3
"""Added once a node has completed a TLS handshake: it is then probably busy, not paused."""


async def race_endpoints(
    attempt: Attempt, open_connection: Callable[[Endpoint], Coroutine[Any, Any, Connection]]
) -> Connection:
    """Return the first connection that opens, and set `attempt.endpoint` to its endpoint.

    Raise the last error if all that have started fail, and an overload error at once.
    """
    tasks = {asyncio.create_task(open_connection(attempt.endpoint)): attempt.endpoint}
    alternatives, steps = list(attempt.alternatives), list(zip(RACE_DELAYS_S, RACE_STEP_SIZES, strict=True))
    joined_at = time.monotonic()

    def get_remaining_s() -> float:
        allowance_s = HANDSHAKE_ALLOWANCE_S * attempt.has_handshake + 2 * attempt.response_time_s
        return joined_at + steps[0][0] + allowance_s - time.monotonic()

    try:
        while True:
            timeout_s, waited_from = max(0.0, get_remaining_s()) if alternatives else None, time.monotonic()
            done, _ = await asyncio.wait(tasks, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED)
            if timeout_s and not done:
                attempt.timer_lateness_s = time.monotonic() - waited_from - timeout_s
            for task in sorted(done, key=lambda task: task.exception() is not None):
                endpoint, error = tasks.pop(task), task.exception()
                if error is None or isinstance(error, OverloadedError) or not tasks:
                    if error is None and endpoint is not attempt.endpoint:
                        attempt.endpoint.avoid()
                    attempt.endpoint = endpoint
                    return task.result()
                endpoint.avoid()
                joined_at = 0.0
            if alternatives and get_remaining_s() <= 0:
                _, size = steps.pop(0)
                # The one endpoint of a load balancer is listed once for each step.
                for endpoint in dict.fromkeys(alternatives[: 1 if attempt.has_handshake else size]):
                    alternatives.remove(endpoint)
                    tasks[asyncio.create_task(open_connection(endpoint))] = endpoint
                alternatives = alternatives if steps else []
                joined_at = time.monotonic()
    finally:
        for task in tasks:
            if not task.cancel() and task.exception() is None:
                task.result().close()
