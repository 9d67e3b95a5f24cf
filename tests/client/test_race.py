"""The race of the endpoints gets past silent ones."""

import asyncio
from unittest.mock import Mock

import pytest

from fedkin.client.http.attempt import Attempt, Request
from fedkin.client.http.endpoints import Endpoint
from fedkin.client.http.race import race_endpoints


@pytest.mark.parametrize("silent_count", [2, 6])
async def test_race_continues_while_another_timer_reports_its_lateness(silent_count):
    endpoints = [Endpoint(f"http://127.0.0.1:{port}") for port in range(1, 10)]
    attempt, opened = Attempt(endpoints[0], Request("GET", "/"), alternatives=endpoints[1:]), []

    async def open_connection(endpoint):
        opened.append(endpoint)
        return Mock() if endpoint is endpoints[silent_count] else await asyncio.Future()

    race = asyncio.create_task(race_endpoints(attempt, open_connection))
    async with asyncio.timeout(60):
        while not (await asyncio.wait([race], timeout=0.002))[0]:
            attempt.timer_lateness_s = 0.0
    assert race.result() and attempt.endpoint is endpoints[silent_count]
    assert opened == endpoints[: len(opened)] and len(opened) <= 7
