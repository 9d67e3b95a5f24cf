"""The admission decisions, without sockets."""

import contextlib
from types import SimpleNamespace

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedkin.protocol.errors import OverloadedError, RateLimitedError
from fedkin.server.http import admission as admission_module
from fedkin.server.http import rate_limits
from fedkin.server.http.admission import MAX_PROCESSING_COUNTS, Admission
from fedkin.server.http.rate_limits import RateLimiter, UploadQuota

MIB = 2**20
MAX_REQUEST_COUNT = 4096
MAX_PROCESSING_COUNT = MAX_PROCESSING_COUNTS["upload"]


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
    for module in (admission_module, rate_limits):
        monkeypatch.setattr(module, "time", SimpleNamespace(monotonic=lambda: clock.now))
    return clock


def test_rate_of_one_request_in_minutes_still_allows_the_requests_of_a_cycle(clock):
    admission = Admission(MIB, 1 / 256, MAX_REQUEST_COUNT)
    for _ in range(4):
        admission.release(admission.admit("store", "upload", 0))
    with pytest.raises(RateLimitedError, match="client_rate_per_s"):
        admission.admit("store", "upload", 0)


def test_daily_volume_charges_each_sequence_once_and_refills(clock):
    quota = UploadQuota(24 * MIB)
    for sequence in (1, 1, 1, 2, 3, 4, 5):
        quota.check("store", sequence)
        quota.charge("store", sequence, 5 * MIB)
    with pytest.raises(RateLimitedError, match="client_upload_bytes_per_day"):
        quota.check("store", 6)
    quota.check("store", 5)
    quota.check("other", 1)
    clock.now += 2 * 3600
    quota.check("store", 6)


@settings(derandomize=True, deadline=None)
@given(st.integers(1, 64 * MIB), st.sampled_from([64, MAX_REQUEST_COUNT]), st.booleans())
def test_reads_leave_room_for_uploads(size_bytes, max_request_count, are_responses_unsent):
    admission = Admission(1024 * MIB, 1000.0, max_request_count)
    for kind, kind_bytes in [("read", size_bytes), ("query", 0)]:
        with pytest.raises(OverloadedError):
            while True:
                reservation = admission.admit(None, kind, kind_bytes)
                if are_responses_unsent:
                    admission.finish_processing(reservation)
    for index in range(min(MAX_PROCESSING_COUNT, max_request_count // 2, 256 * MIB // size_bytes)):
        admission.admit(index, "upload", size_bytes)


@pytest.mark.parametrize("is_provisional", [False, True])
@pytest.mark.parametrize(("size_bytes", "max_request_count"), [(MIB, MAX_REQUEST_COUNT), (1, 1024)])
def test_uploads_beyond_a_full_queue_leave_room_for_reads(size_bytes, max_request_count, is_provisional):
    admission = Admission(1024 * MIB, 1000.0, max_request_count)
    with pytest.raises(OverloadedError, match="limit of 256 upload requests"):
        while True:
            admission.admit(None, "upload", size_bytes, exceeds_queue=True, is_provisional=is_provisional)
    for _ in range(100):
        admission.admit(None, "read", size_bytes)


@pytest.mark.parametrize("method_name", ["release", "start_processing"])
def test_provisional_bodies_get_an_eighth_of_the_bytes(method_name):
    admission = Admission(1024 * MIB, 1000.0, MAX_REQUEST_COUNT)
    for _ in range(MAX_PROCESSING_COUNT):
        admission.admit(None, "upload", 0)

    def admit_body(is_provisional):
        return admission.admit(
            None, "upload", MIB, lambda: None, exceeds_queue=True, is_provisional=is_provisional
        )

    for _ in range(2):
        reservations = [admit_body(True) for _ in range(128)]
        with pytest.raises(OverloadedError):
            admit_body(True)
        admission.release(admit_body(False))
        for reservation in reservations:
            getattr(admission, method_name)(reservation)


@pytest.mark.parametrize(
    ("kind", "rate_per_s", "expected_count"),
    [("upload", 2, 32), ("upload", 30, 90), ("upload", 500, 256), ("read", 60, 60), ("read", 500, 256)],
)
def test_queue_holds_what_the_node_completes_in_time(clock, kind, rate_per_s, expected_count):
    admission, reservations = Admission(1024 * MIB, 1000.0, MAX_REQUEST_COUNT), []
    for _ in range(1000):
        with contextlib.suppress(OverloadedError):
            while True:
                reservations.append(admission.admit(None, kind, 0))
        clock.now += 1 / rate_per_s
        admission.release(reservations.pop(0))
    assert len(reservations) + 1 == pytest.approx(expected_count, abs=1)


def test_handshakes_are_declined_only_with_a_long_queue_and_scheduled_retries(clock):
    admission, states = Admission(1024 * MIB, 1000.0, MAX_REQUEST_COUNT), []
    admission.publish_federation = lambda federation: states.append(federation.is_shed)
    reservations = [admission.admit(None, "upload", 0) for _ in range(MAX_PROCESSING_COUNT)]
    assert not any(states)
    for _ in range(300):
        with pytest.raises(OverloadedError):
            admission.admit(None, "upload", 0)
        admission.reserve_retry_delay_s("upload", admission.administrator)
    admission.release(reservations.pop())
    assert states[-1]
    for reservation in reservations:
        admission.release(reservation)
    assert not states[-1]
    clock.now += 60
    for _ in range(MAX_PROCESSING_COUNT):
        admission.admit(None, "upload", 0)
    assert not states[-1]


def test_eviction_spares_the_older_half_until_it_is_overdue(clock):
    admission, reservations, aborted_keys = Admission(4 * MIB, 1000.0, MAX_REQUEST_COUNT), [], []

    def admit_upload(client_key):
        reservations.append(
            admission.admit(client_key, "upload", MIB, lambda: aborted_keys.append(client_key))
        )

    for index in range(4):
        admit_upload(index)
    with pytest.raises(OverloadedError):
        admit_upload("too early")
    clock.now = 2.0
    admit_upload(4)
    admit_upload(5)
    with pytest.raises(OverloadedError):
        admit_upload("only the older half is slow")
    assert [reservation.client_key for reservation in reservations if not reservation.is_evicted] == [
        0,
        1,
        4,
        5,
    ]
    clock.now = 10.0
    admit_upload(6)
    assert [reservation.client_key for reservation in reservations if not reservation.is_evicted] == [
        1,
        4,
        5,
        6,
    ]
    assert aborted_keys == [3, 2, 0]


@settings(derandomize=True)
@given(st.lists(st.tuples(st.integers(0, 2), st.integers(0, 6 * MIB), st.booleans()), max_size=60))
def test_admitted_bytes_are_bounded_and_all_returned(steps):
    admission = Admission(4 * MIB, 1000.0, MAX_REQUEST_COUNT)
    reservations = []
    for client_key, size_bytes, should_release in steps:
        if should_release and reservations:
            admission.release(reservations.pop(0))
        try:
            reservations.append(admission.admit(client_key, "upload", size_bytes))
        except (OverloadedError, RateLimitedError):
            assert reservations, "an idle node admits any request"
        assert admission.admitted_bytes <= 4 * MIB
    for reservation in reservations:
        admission.release(reservation)
    assert (admission.admitted_bytes, admission.request_count) == (0, 0)


def test_requests_that_wait_for_the_network_do_not_count_as_processing():
    admission = Admission(1024 * MIB, 1000.0, MAX_REQUEST_COUNT)
    reservations = [
        admission.admit(index, "upload", 0, lambda: None) for index in range(MAX_PROCESSING_COUNT)
    ]
    for reservation in reservations[1:]:
        assert admission.start_processing(reservation)
    admission.admit("next", "upload", 0, lambda: None)
    assert admission.start_processing(reservations[0])
    with pytest.raises(OverloadedError, match=str(MAX_PROCESSING_COUNT)):
        admission.admit("next", "upload", 0)


def test_body_that_completes_as_it_is_evicted_is_refused(clock):
    admission = Admission(MIB, 1000.0, MAX_REQUEST_COUNT)
    slow_reservation = admission.admit("slow", "upload", MIB, lambda: None)
    clock.now = 30.0
    admission.admit("fast", "upload", MIB)
    assert not admission.start_processing(slow_reservation)
    admission.release(slow_reservation)
    assert admission.admitted_bytes == MIB


def test_stalled_body_is_evicted_for_a_read(clock):
    admission = Admission(4 * MIB, 1000.0, MAX_REQUEST_COUNT)
    uploads = [admission.admit(index, "upload", MIB, lambda: None) for index in range(4)]
    with pytest.raises(OverloadedError):
        admission.admit("reader", "read", MIB)
    clock.now = 2.0
    admission.admit("reader", "read", MIB)
    assert [each.is_evicted for each in uploads] == [False, False, False, True]
