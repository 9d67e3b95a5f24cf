"""The admission decisions, without sockets."""

import asyncio

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedkin.protocol.errors import OverloadedError, RateLimitedError
from fedkin.server.http import admission as admission_module
from fedkin.server.http.admission import BURST_DURATION_S, MAX_PROCESSING_COUNT, Admission, RateLimiter

MIB = 2**20


@settings(derandomize=True)
@given(st.lists(st.floats(0, 0.3), max_size=300))
def test_accepted_requests_stay_within_the_rate_and_burst(gaps_s):
    limiter = RateLimiter(2.0)
    now, accepted_times = 0.0, []
    for gap_s in gaps_s:
        now += gap_s
        accepted_times += [now] if limiter.try_acquire("store", now) else []
    for count, start in enumerate(reversed(accepted_times), 1):
        assert count <= 2.0 * (accepted_times[-1] - start + BURST_DURATION_S) + 1


def test_client_at_its_rate_is_never_limited_by_another():
    limiter = RateLimiter(50.0)
    for step in range(1000):
        while limiter.try_acquire("flooding", step / 50):
            pass
        assert limiter.try_acquire("steady", step / 50)


def test_rate_of_one_request_in_minutes_still_allows_the_requests_of_a_cycle():
    limiter = RateLimiter(1 / 300)
    assert [limiter.try_acquire("store", 0.0) for _ in range(6)] == [True] * 4 + [False] * 2


@settings(derandomize=True)
@given(st.lists(st.tuples(st.integers(0, 2), st.integers(0, 6 * MIB), st.booleans()), max_size=60))
def test_admitted_bytes_are_bounded_and_all_returned(steps):
    admission = Admission(4 * MIB, 1000.0)
    tickets = []
    for client_key, size_bytes, should_release in steps:
        if should_release and tickets:
            admission.release(tickets.pop(0))
        try:
            tickets.append(admission.admit(client_key, size_bytes))
        except (OverloadedError, RateLimitedError):
            assert tickets, "an idle node admits any request"
        assert admission.admitted_bytes <= 4 * MIB
    for ticket in tickets:
        admission.release(ticket)
    assert (admission.admitted_bytes, admission.request_count) == (0, 0)


async def test_requests_that_wait_for_the_network_do_not_count_as_processing():
    admission = Admission(1024 * MIB, 1000.0)
    tickets = [admission.admit(index, 0) for index in range(MAX_PROCESSING_COUNT)]
    with pytest.raises(OverloadedError, match=str(MAX_PROCESSING_COUNT)):
        admission.admit("next", 0)
    async with admission.track_receive(tickets[0], 60):
        admission.admit("next", 0)


async def test_body_that_completes_as_it_is_evicted_is_refused(monkeypatch):
    monkeypatch.setattr(admission_module, "EVICTION_AGE_S", 0.0)
    admission = Admission(MIB, 1000.0)
    slow_ticket = admission.admit("slow", MIB)
    with pytest.raises(TimeoutError):
        async with admission.track_receive(slow_ticket, 60):
            admission.admit("fast", MIB)
    await asyncio.sleep(0)
    admission.release(slow_ticket)
    assert admission.admitted_bytes == MIB
