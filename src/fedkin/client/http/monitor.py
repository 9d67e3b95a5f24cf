"""Decides when a silent attempt is hedged.

Silence alone does not tell a failed node from a slow link or a long queue, and sending the body again
makes the last two worse. So a silent attempt triggers `GET /servingz` probes of a few hundred bytes, and
is hedged only when another node is ready while its own node is not, or is much slower to answer.
journal/failover-and-hedging.md compares this with fixed timers.
"""

import asyncio
import collections
import itertools
import time
from collections.abc import Sequence
from contextlib import suppress

from fedkin.client.http.attempt import Attempt
from fedkin.client.http.connections import ConnectionPool
from fedkin.client.http.endpoints import Endpoint
from fedkin.client.http.race import RACE_DELAYS_S
from fedkin.protocol.errors import OverloadedError, UnavailableError

FIRST_PROBE_DELAY_S = 0.3
MIN_PROBE_INTERVAL_S = 0.2
MAX_PROBE_INTERVAL_S = 1.0
PROBE_MARGIN_S = 0.1
PROBE_BATCH_INTERVAL_S = 0.5
FIRST_PROBE_BATCH_SIZES = (1, 3)
"""A node's first probe is a TLS handshake, so the batches start small. The third probes all the rest."""
ACCEPT_TIMEOUT_S = 1.5
PROBE_TIMEOUT_S = 5.0


async def probe_endpoint(pool: ConnectionPool, endpoint: Endpoint) -> bool | None:
    """Return whether the endpoint is ready, or None if it does not answer."""
    try:
        async with asyncio.timeout(PROBE_TIMEOUT_S):
            connection = await pool.acquire(endpoint)
            try:
                response = connection.start_request(endpoint.format_head("GET", "/servingz", {}))
                await connection.wait_until(lambda response: response.is_complete)
            finally:
                pool.release(endpoint, connection)
    except OverloadedError:
        endpoint.queue_delay_s = PROBE_TIMEOUT_S
        return True
    except (UnavailableError, OSError):
        return None
    if response.status == 200:
        endpoint.may_be_proxy = response.headers.get("fedkin-node") != endpoint.url
    with suppress(ValueError):
        endpoint.queue_delay_s = float(response.headers.get("fedkin-queue-delay", 0))
    return response.status < 500


def get_probe_delay_s(attempt: Attempt, silence_s: float) -> float:
    """Return the time until the next probe. It grows with the wait so far and with the load."""
    if silence_s > 0:
        interval_s = max(MIN_PROBE_INTERVAL_S, min(MAX_PROBE_INTERVAL_S, silence_s / 2))
        # Leaving a node sooner than any other could answer gains little, and probes slow a busy cluster.
        interval_s = max(interval_s, min(PROBE_TIMEOUT_S, attempt.endpoint.queue_delay_s))
    else:
        interval_s = FIRST_PROBE_DELAY_S if attempt.is_accepted or attempt.has_handshake else RACE_DELAYS_S[0]
    return interval_s + 2 * attempt.response_time_s


async def compare_endpoints(
    pool: ConnectionPool, attempt: Attempt, alternatives: Sequence[Endpoint]
) -> tuple[bool | None, Endpoint | None]:
    """Return whether the attempt's endpoint is known to be ready (None if it is silent), and the
    alternative to hedge to, if any. Progress of the attempt ends the comparison.
    """
    attempt.progress.clear()
    own_probe = asyncio.create_task(_probe_own_endpoint(pool, attempt))
    search = asyncio.create_task(_find_better_endpoint(pool, attempt, alternatives, own_probe))
    progress = asyncio.create_task(attempt.progress.wait())
    try:
        await asyncio.wait([search, progress], return_when=asyncio.FIRST_COMPLETED)
        if attempt.progress.is_set():
            return False, None
        return own_probe.result() if own_probe.done() else None, search.result()
    finally:
        for task in (own_probe, search, progress):
            task.cancel()


async def _probe_own_endpoint(pool: ConnectionPool, attempt: Attempt) -> bool | None:
    started_at = time.monotonic()
    is_ready = await probe_endpoint(pool, attempt.endpoint)
    if is_ready:
        attempt.node_delay_s = max(attempt.node_delay_s, time.monotonic() - started_at)
    return is_ready


async def _find_better_endpoint(
    pool: ConnectionPool,
    attempt: Attempt,
    alternatives: Sequence[Endpoint],
    own_probe: asyncio.Task[bool | None],
) -> Endpoint | None:
    """Probe the alternatives in batches until one is ready. Return None if `own_probe` is, or if none is.

    While any probe is unanswered, unready endpoints join a later batch again.
    """
    load_delay_s = attempt.response_time_s
    await asyncio.wait([own_probe], timeout=PROBE_MARGIN_S + load_delay_s)
    queue = collections.deque(alternatives)
    probes: dict[asyncio.Task[bool | None], tuple[Endpoint, float]] = {}
    batch_sizes = itertools.chain(FIRST_PROBE_BATCH_SIZES, itertools.repeat(len(alternatives)))
    next_batch_at, started_count = 0.0, 0
    try:
        while not (own_probe.done() and own_probe.result()):
            now, are_all_probed = time.monotonic(), started_count >= len(alternatives)
            if own_probe.done() and are_all_probed and not probes:
                break
            if now >= next_batch_at or not (probes or are_all_probed):
                for _ in range(min(next(batch_sizes), len(queue))):
                    endpoint = queue.popleft()
                    probes[asyncio.create_task(probe_endpoint(pool, endpoint))] = endpoint, now
                    started_count += 1
                next_batch_at = now + PROBE_BATCH_INTERVAL_S + load_delay_s
            tasks = [*probes] if own_probe.done() else [*probes, own_probe]
            done, _ = await asyncio.wait(
                tasks, timeout=next_batch_at - now, return_when=asyncio.FIRST_COMPLETED
            )
            for probe in done - {own_probe}:
                endpoint, started_at = probes.pop(probe)
                if probe.result():
                    if not await _confirm_failure(attempt, own_probe, time.monotonic() - started_at):
                        return None
                    # If the hedge fails too, its retry must not wait for these.
                    for silent_endpoint, _ in (probes[each] for each in probes if not each.done()):
                        silent_endpoint.avoid()
                    return endpoint
                queue.append(endpoint)
        return None
    finally:
        for probe in probes:
            probe.cancel()


async def _confirm_failure(
    attempt: Attempt, own_probe: asyncio.Task[bool | None], probe_duration_s: float
) -> bool:
    """Give the attempt's node a margin over the node that answered in `probe_duration_s`."""
    # A slow or lossy link delays every probe and has already made the transfer slow.
    transfer_duration_s = attempt.progressed_at - attempt.started_at
    await asyncio.wait([own_probe], timeout=PROBE_MARGIN_S + 3 * probe_duration_s + transfer_duration_s / 2)
    return not (own_probe.done() and own_probe.result())
