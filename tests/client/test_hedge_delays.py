"""What delays the hedge of a silent attempt, with a simulated clock and simulated probes."""

import asyncio
import time
from types import SimpleNamespace
from unittest.mock import AsyncMock

from faults.checker import SYNC_TARGET_S
from fedkin.client.http import monitor
from fedkin.client.http.attempt import Attempt, Request
from fedkin.client.http.endpoints import Endpoint
from tests.client.test_backoff import SimulatedCall


async def test_one_pause_of_the_process_delays_the_probe_by_one_interval_at_most(monkeypatch):
    retries, pauses_s = SimulatedCall(monkeypatch), iter([0.4])
    attempt = Attempt(retries.endpoint, Request("PUT", "/"), is_accepted=True, is_dispatched=True)
    attempt.started_at = attempt.progressed_at = retries.now

    async def sleep(delay_s):
        retries.now += delay_s + next(pauses_s, 0)

    monkeypatch.setattr(retries.asyncio, "sleep", sleep)
    monkeypatch.setattr(retries, "_probe_endpoints", AsyncMock(return_value=(None, retries.endpoint)))
    await retries._monitor_attempt(attempt)
    expected_s = monitor.FIRST_PROBE_DELAY_S + 0.4 + monitor.MAX_PROBE_INTERVAL_S
    assert retries.now - attempt.started_at <= expected_s + 1e-9


def test_prompt_acceptance_replaces_the_response_time_of_the_previous_node(monkeypatch):
    attempt = Attempt(Endpoint("http://node"), Request("PUT", "/"), node_delay_s=2)
    assert attempt.response_time_s == 2
    monkeypatch.setattr(time, "monotonic", lambda: attempt.started_at)
    attempt.record_progress()
    assert attempt.response_time_s == 0


async def test_second_batch_of_probes_passes_a_minority_of_nine_and_the_silent_nodes_are_avoided(monkeypatch):
    endpoints, probed_endpoints = [Endpoint(f"http://node-{index}") for index in range(9)], []

    async def probe_endpoint(pool, endpoint):
        probed_endpoints.append(endpoint)
        return endpoint in endpoints[4:] or await asyncio.Future()

    monkeypatch.setattr(monitor, "probe_endpoint", probe_endpoint)
    result = await monitor.compare_endpoints(None, Attempt(endpoints[0], Request("PUT", "/")), endpoints[1:])
    assert (result, probed_endpoints) == ((None, endpoints[4]), endpoints[:5])
    assert [endpoint for endpoint in endpoints if endpoint.avoid_until] == endpoints[1:4]


async def test_pause_before_the_acceptance_leaves_time_for_two_batches_within_the_sync_target(monkeypatch):
    attempt = Attempt(Endpoint("http://node"), Request("PUT", "/"), is_accepted=True, node_delay_s=0.3)
    attempt.started_at = attempt.progressed_at - attempt.node_delay_s
    clock = SimpleNamespace(now=attempt.node_delay_s + monitor.get_probe_delay_s(attempt, 0))
    alternatives = [Endpoint("http://silent"), Endpoint("http://ready")]

    async def probe_endpoint(pool, endpoint):
        return endpoint is alternatives[1] or await asyncio.Future()

    async def wait_for_tasks(tasks, timeout, return_when=None):
        await asyncio.sleep(0)
        done = {task for task in tasks if task.done()}
        clock.now += 0 if done else timeout + 1e-9
        return done, None

    fields = {"create_task": asyncio.create_task, "FIRST_COMPLETED": None}
    monkeypatch.setattr(monitor, "asyncio", SimpleNamespace(wait=wait_for_tasks, **fields))
    monkeypatch.setattr(monitor, "time", SimpleNamespace(monotonic=lambda: clock.now))
    monkeypatch.setattr(monitor, "probe_endpoint", probe_endpoint)
    result = await monitor._find_better_endpoint(None, attempt, alternatives, asyncio.Future())
    assert result is alternatives[1] and clock.now < SYNC_TARGET_S
