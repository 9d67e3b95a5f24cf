"""The delay before a retry depends on whether the cluster was overloaded or unavailable."""

import time
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from faults.checker import SYNC_TARGET_S
from fedkin.client.http import call
from fedkin.client.http.attempt import Attempt, Request
from fedkin.client.http.endpoints import Endpoint
from fedkin.protocol.errors import OutcomeUnknownError, OverloadedError, UnavailableError


async def list_longest_delays(monkeypatch, failure_count, silence_s=0.0, queued_s=0.0):
    monkeypatch.setattr(call, "_jitter", SimpleNamespace(random=lambda: 1.0, uniform=lambda low, high: high))
    monkeypatch.setattr(call, "asyncio", SimpleNamespace(sleep=(sleep := AsyncMock())))
    endpoint, request, error = Endpoint("http://node"), Request("PUT", "/"), OutcomeUnknownError("no result")
    retry_loop = call.Call(None, [endpoint], "token", request, None, timeout_s=120)
    for _ in range(failure_count):
        attempt = Attempt(endpoint, request, is_accepted=True, progressed_at=time.monotonic() - silence_s)
        attempt.queued_s = queued_s
        retry_loop._record_failure(attempt, error)
        await retry_loop._back_off(attempt, error)
    return [each.args[0] for each in sleep.await_args_list]


async def test_retries_follow_a_short_outage_within_the_sync_target(monkeypatch):
    assert max(await list_longest_delays(monkeypatch, 20)) < SYNC_TARGET_S


@pytest.mark.parametrize(("queued_s", "is_delayed"), [(0, False), (20, True)])
async def test_long_silence_delays_the_retry_only_if_the_node_was_ready(monkeypatch, queued_s, is_delayed):
    (delay_s,) = await list_longest_delays(monkeypatch, 1, silence_s=20, queued_s=queued_s)
    assert (delay_s > SYNC_TARGET_S) == is_delayed


class SimulatedCall(call.Call):
    """Five endpoints and a simulated clock. Every random delay is the longest."""

    def __init__(self, monkeypatch):
        self.now = 1.0
        clock = SimpleNamespace(monotonic=lambda: self.now)
        monkeypatch.setattr(call, "time", clock)
        self.asyncio = SimpleNamespace(sleep=self._sleep)
        monkeypatch.setattr(call, "asyncio", self.asyncio)
        monkeypatch.setattr(call, "_jitter", SimpleNamespace(random=lambda: 1.0, uniform=max))
        endpoints = [Endpoint(f"https://node-{index}") for index in range(5)]
        super().__init__(None, endpoints, "token", Request("PUT", "/", [b"body"]), None, timeout_s=120)
        self.endpoint = endpoints[0]

    async def _sleep(self, delay_s):
        self.now += delay_s

    async def fail_attempt(self, error=None, **fields):
        self.now += 0.001
        attempt, error = Attempt(self.endpoint, self._request, **fields), error or UnavailableError("refused")
        self._record_failure(attempt, error)
        self.endpoint = await self._back_off(attempt, error)

    async def wait_out_outage(self, duration_s):
        while self.now < duration_s:
            await self.fail_attempt()
        return self.now


@pytest.mark.parametrize(("outage_s", "expected_s"), [(10, 1), (30, 2), (100, 4)])
async def test_backoff_grows_with_the_outage(monkeypatch, outage_s, expected_s):
    """After a short outage, a backoff, a lost response and another backoff still fit into the target."""
    retries = SimulatedCall(monkeypatch)
    start_time = await retries.wait_out_outage(outage_s)
    await retries.fail_attempt(is_accepted=True)
    assert retries.now - start_time == pytest.approx(expected_s, rel=0.1)


@pytest.mark.parametrize("serving_index", range(5))
async def test_nodes_that_stay_down_do_not_delay_the_first_attempt_on_a_returned_one(
    monkeypatch, serving_index
):
    retries = SimulatedCall(monkeypatch)
    end_time = await retries.wait_out_outage(10)
    while retries.endpoint.url != f"https://node-{serving_index}":
        await retries.fail_attempt()
    assert retries.now - end_time < 0.1


async def test_redirect_is_followed_at_once_but_only_once_between_backoffs(monkeypatch):
    retries = SimulatedCall(monkeypatch)
    await retries.wait_out_outage(10)
    for _ in range(2):
        start_time = retries.now
        assert "redirect" in retries._choose_preference(retries.endpoint, False)
        await retries.fail_attempt(is_accepted=True, redirect_url="https://node-3")
        assert (retries.endpoint.url, retries.now - start_time < 0.1) == ("https://node-3", True)
        assert "redirect" not in retries._choose_preference(retries.endpoint, False)
        await retries.fail_attempt(is_accepted=True, redirect_url="https://node-2")
        assert retries.now - start_time > 1


async def test_backoff_of_an_outage_is_not_added_to_the_retry_after_of_an_overload(monkeypatch):
    retries = SimulatedCall(monkeypatch)
    end_time = await retries.wait_out_outage(10)
    await retries.fail_attempt(OverloadedError("full"), is_accepted=True, retry_after_s=1)
    assert 1 <= retries.now - end_time < 1.2
