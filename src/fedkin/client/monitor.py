"""Decides when a silent attempt is hedged.

Silence alone does not tell a failed node from a slow link or a long queue, and sending the body again
makes the last two worse. So a silent attempt triggers `GET /readyz` probes of a few hundred bytes, and
is hedged only when another node is ready while its own node is not, or is much slower to answer.
journal/failover-and-hedging.md compares this with fixed timers.
"""

import asyncio
import collections
import time
from collections.abc import Sequence

import aiohttp

from fedkin.client.attempt import Attempt
from fedkin.client.connections import Endpoint

FIRST_PROBE_DELAY_S = 0.2
MAX_PROBE_INTERVAL_S = 1.0
PROBE_STAGGER_S = 0.12
MAX_STAGGER_FACTOR = 4
PROBE_TIMEOUT_S = 5.0


async def probe_endpoint(session: aiohttp.ClientSession, endpoint: Endpoint) -> bool | None:
    """Return whether the endpoint is ready, or None if it does not answer."""
    try:
        async with (
            asyncio.timeout(PROBE_TIMEOUT_S),
            session.get(
                f"{endpoint.url}/readyz", allow_redirects=False, ssl=endpoint.tls, proxy=endpoint.proxy
            ) as response,
        ):
            await response.read()
            return response.status < 500
    except (aiohttp.ClientError, OSError):
        return None


def get_probe_delay_s(attempt: Attempt, silence_s: float) -> float:
    """Return the time until the next probe. It grows with the wait so far and with the load."""
    return min(MAX_PROBE_INTERVAL_S, max(FIRST_PROBE_DELAY_S, silence_s / 2)) + 2 * attempt.response_time_s


async def compare_endpoints(
    session: aiohttp.ClientSession, attempt: Attempt, alternatives: Sequence[Endpoint]
) -> tuple[bool | None, Endpoint | None]:
    """Return the probe result of the attempt's endpoint, and the alternative to hedge to, if any."""
    progressed_at, started_at = attempt.progressed_at, time.monotonic()
    stagger_s = PROBE_STAGGER_S + 2 * attempt.response_time_s
    own_probe = asyncio.create_task(probe_endpoint(session, attempt.endpoint))
    search = asyncio.create_task(_find_ready_endpoint(session, alternatives, own_probe, stagger_s))
    try:
        await asyncio.wait([own_probe, search], return_when=asyncio.FIRST_COMPLETED)
        if own_probe.done() and own_probe.result():
            attempt.record_response_time(started_at)
            return True, None
        alternative, probe_duration_s = await search
        if alternative is None:
            return await own_probe, None
        # A slow or lossy link delays every probe and has already made the transfer slow.
        transfer_duration_s = progressed_at - attempt.started_at
        await asyncio.wait(
            [own_probe], timeout=PROBE_STAGGER_S + 3 * probe_duration_s + transfer_duration_s / 2
        )
        is_ready = own_probe.result() if own_probe.done() else None
        if is_ready:
            attempt.record_response_time(started_at)
        return is_ready, None if is_ready or attempt.progressed_at > progressed_at else alternative
    finally:
        own_probe.cancel()
        search.cancel()


async def _find_ready_endpoint(
    session: aiohttp.ClientSession,
    endpoints: Sequence[Endpoint],
    own_probe: asyncio.Task[bool | None],
    stagger_s: float,
) -> tuple[Endpoint | None, float]:
    """Return the first endpoint that answers as ready, and the duration of its probe.

    Probes start one by one. While any is unanswered, unready endpoints are probed again, since an
    election leaves all of them unready for a moment.
    """
    await asyncio.wait([own_probe], timeout=stagger_s)
    queue = collections.deque(endpoints)
    probes: dict[asyncio.Task[bool | None], tuple[Endpoint, float]] = {}
    started_count = 0
    try:
        while not (
            own_probe.done() and (own_probe.result() or (started_count >= len(endpoints) and not probes))
        ):
            if queue:
                endpoint = queue.popleft()
                probes[asyncio.create_task(probe_endpoint(session, endpoint))] = endpoint, time.monotonic()
                started_count += 1
            elif not probes:
                break
            next_start = time.monotonic() + stagger_s * min(1 + started_count, MAX_STAGGER_FACTOR)
            while probes and (remaining_s := next_start - time.monotonic()) > 0:
                done, _ = await asyncio.wait(probes, timeout=remaining_s, return_when=asyncio.FIRST_COMPLETED)
                for probe in done:
                    endpoint, started_at = probes.pop(probe)
                    if probe.result():
                        return endpoint, time.monotonic() - started_at
                    queue.append(endpoint)
            if started_count >= len(endpoints):
                await asyncio.sleep(next_start - time.monotonic())
        return None, 0.0
    finally:
        for probe in probes:
            probe.cancel()
