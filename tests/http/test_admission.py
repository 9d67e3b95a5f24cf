"""The admission decisions, without sockets."""

import asyncio
import contextlib
from types import SimpleNamespace

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedkin.protocol.errors import OverloadedError, RateLimitedError
from fedkin.server.http import admission as admission_module
from fedkin.server.http.admission import MAX_PROCESSING_COUNT, Admission, RateLimiter

MIB = 2**20


@settings(derandomize=True)
@given(st.lists(st.floats(0, 0.3), max_size=300))
def test_accepted_requests_stay_within_the_rate_and_burst(gaps_s):
    limiter = RateLimiter(2.0, 8)
    now, accepted_times = 0.0, []
    for gap_s in gaps_s:
        now += gap_s
        accepted_times += [now] if limiter.try_acquire("store", now) else []
    for count, start in enumerate(reversed(accepted_times), 1):
        assert count <= 2.0 * (accepted_times[-1] - start) + 8 + 1


def test_client_at_its_rate_is_never_limited_by_another():
    limiter = RateLimiter(50.0, 200)
    for step in range(1000):
        while limiter.try_acquire("flooding", step / 50):
            pass
        assert limiter.try_acquire("steady", step / 50)


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now=0.0)
    monkeypatch.setattr(admission_module, "time", SimpleNamespace(monotonic=lambda: clock.now))
    return clock


def test_rate_of_one_request_in_minutes_still_allows_the_requests_of_a_cycle(clock):
    admission = Admission(MIB, 1 / 256, 2**40)
    for _ in range(4):
        admission.release(admission.admit("store", 0))
    with pytest.raises(RateLimitedError, match="client_rate_per_s"):
        admission.admit("store", 0)


def test_daily_volume_limits_uploads_but_not_reads_and_refills(clock):
    admission = Admission(8 * MIB, 1000.0, 24 * MIB)
    for _ in range(5):
        admission.release(admission.admit("store", 5 * MIB, is_upload=True))
    with pytest.raises(RateLimitedError, match="client_upload_bytes_per_day"):
        admission.admit("store", 5 * MIB, is_upload=True)
    admission.release(admission.admit("store", 5 * MIB))
    admission.release(admission.admit("other", 5 * MIB, is_upload=True))
    clock.now += 2 * 3600
    admission.admit("store", 5 * MIB, is_upload=True)


async def test_eviction_spares_the_older_half_until_it_is_overdue(clock):
    admission = Admission(4 * MIB, 1000.0, 2**40)
    tickets = [admission.admit(index, MIB) for index in range(4)]

    async def receive_forever(ticket):
        with contextlib.suppress(TimeoutError):
            async with admission.track_receive(ticket, 600):
                await asyncio.Event().wait()

    async def admit_upload(client_key):
        tickets.append(admission.admit(client_key, MIB))
        tasks.append(asyncio.create_task(receive_forever(tickets[-1])))
        await asyncio.sleep(0)

    tasks = [asyncio.create_task(receive_forever(ticket)) for ticket in tickets]
    await asyncio.sleep(0)
    with pytest.raises(OverloadedError):
        await admit_upload("too early")
    clock.now = 2.0
    await admit_upload(4)
    await admit_upload(5)
    with pytest.raises(OverloadedError):
        await admit_upload("only the older half is slow")
    assert [ticket.client_key for ticket in tickets if ticket.size_bytes] == [0, 1, 4, 5]
    clock.now = 10.0
    await admit_upload(6)
    assert [ticket.client_key for ticket in tickets if ticket.size_bytes] == [1, 4, 5, 6]
    await asyncio.gather(tasks[0], tasks[2], tasks[3])
    for task in tasks:
        task.cancel()


@settings(derandomize=True)
@given(st.lists(st.tuples(st.integers(0, 2), st.integers(0, 6 * MIB), st.booleans()), max_size=60))
def test_admitted_bytes_are_bounded_and_all_returned(steps):
    admission = Admission(4 * MIB, 1000.0, 2**40)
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
    admission = Admission(1024 * MIB, 1000.0, 2**40)
    tickets = [admission.admit(index, 0) for index in range(MAX_PROCESSING_COUNT)]
    with pytest.raises(OverloadedError, match=str(MAX_PROCESSING_COUNT)):
        admission.admit("next", 0)
    async with admission.track_receive(tickets[0], 60):
        admission.admit("next", 0)


async def test_body_that_completes_as_it_is_evicted_is_refused(clock):
    admission = Admission(MIB, 1000.0, 2**40)
    slow_ticket = admission.admit("slow", MIB)
    with pytest.raises(TimeoutError):
        async with admission.track_receive(slow_ticket, 60):
            clock.now = 30.0
            admission.admit("fast", MIB)
    await asyncio.sleep(0)
    admission.release(slow_ticket)
    assert admission.admitted_bytes == MIB
