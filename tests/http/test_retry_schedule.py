"""`Retry-After` under overload, against a simulated node and clock."""

import heapq
import random

import pytest

from fedkin.protocol.pacing import MAX_RETRY_DELAY_S, MIN_RETRY_DELAY_S
from fedkin.server.http.admission import MAX_PROCESSING_COUNTS
from fedkin.server.http.retry_schedule import RetrySchedule


@pytest.fixture(autouse=True)
def seed_jitter(monkeypatch):
    monkeypatch.setattr("fedkin.server.http.retry_schedule.random", random.Random(0))


@pytest.mark.parametrize(("rate_per_s", "backlog_s"), [(10, 100), (25, 60), (100, 20), (100, 5), (1000, 60)])
def test_front_drains_at_the_service_rate_with_few_attempts(rate_per_s, backlog_s):
    request_count = rate_per_s * backlog_s
    arrival_times = [2 * index / request_count for index in range(request_count)]
    schedule, queued_count, attempt_count, now = RetrySchedule(), 0, 0, 0.0
    while arrival_times or queued_count:
        now += 1 / rate_per_s
        while arrival_times and arrival_times[0] <= now:
            heapq.heappop(arrival_times)
            attempt_count += 1
            if queued_count < MAX_PROCESSING_COUNTS["upload"]:
                queued_count += 1
            else:
                delay_s = schedule.reserve_delay_s(now)
                assert MIN_RETRY_DELAY_S <= delay_s <= MAX_RETRY_DELAY_S
                heapq.heappush(arrival_times, now + delay_s)
        if queued_count:
            queued_count -= 1
            schedule.record_completion(now)
    assert now < 1.02 * backlog_s
    assert attempt_count / request_count < min(2 + backlog_s / 30, 3)


def test_idle_time_a_stall_and_an_earlier_backlog_do_not_delay_a_retry():
    schedule = RetrySchedule()
    assert MAX_RETRY_DELAY_S / 2 < max(schedule.reserve_delay_s(0) for _ in range(10**6)) <= MAX_RETRY_DELAY_S
    for now in range(2, 1000):
        schedule.record_completion(now)
    schedule.reserve_delay_s(1000)
    for now in (*(1000 + index / 100 for index in range(100)), 1100):
        schedule.record_completion(now)
    assert max(schedule.reserve_delay_s(1100) for _ in range(50)) <= 1
