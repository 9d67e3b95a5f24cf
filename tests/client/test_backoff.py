"""The delay before a retry depends on whether the cluster was overloaded or unavailable."""

import time
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from faults.checker import SYNC_TARGET_S
from fedkin.client import call
from fedkin.client.attempt import Attempt, Request
from fedkin.client.endpoints import Endpoint
from fedkin.protocol.errors import OutcomeUnknownError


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
