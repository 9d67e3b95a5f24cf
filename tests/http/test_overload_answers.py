"""What an overloaded node still answers."""

import pytest

from fedkin.server.http.admission import Admission, QueueFullError
from fedkin.server.http.retry_schedule import RetrySchedule
from fedkin.testing import LocalCluster
from tests.http.raw_client import create_body
from tests.http.test_admission import clock  # noqa: F401
from tests.server.test_slow_blends import create_patched_command, enroll_client

OVERLOAD_ON_MARKER = """
import os, sys
from fedkin.server.http.admission import Admission, QueueFullError

def admit(admission, client_key, kind, *arguments, original=Admission.admit, **options):
    if kind == "upload" and os.path.exists(sys.argv[-1] + ".full"):
        raise QueueFullError("the queue is full", kind)
    return original(admission, client_key, kind, *arguments, **options)

Admission.admit = admit
"""


def test_overload_behind_a_proxy_keeps_its_code_unless_the_upload_is_applied():
    """Only `overloaded` makes the library wait beyond its timeout. A node can have missed upload 2."""
    headers, body = {"X-Forwarded-For": "192.0.2.1"}, create_body(1, 10)
    with LocalCluster(1, node_command=create_patched_command(OVERLOAD_ON_MARKER)) as cluster:
        client = enroll_client(cluster)
        assert client.send("PUT", "/uploads/1", body, headers).status == 200
        (cluster.directory / "node-0" / "node.toml.full").touch()
        client.send("PUT", "/uploads/2", body, headers).assert_error(504, "overloaded", "proxy")
        client.send("PUT", "/uploads/2", body).assert_error(503, "overloaded")
        client.send("PUT", "/uploads/1", body, headers).assert_error(504, "outcome_unknown")


def test_downloads_of_a_sole_federation_leave_the_administrator_a_bounded_allowance():
    admission = Admission(64 * 2**20, 1000, 4096)
    federation = admission.register_request("f", 1.0)
    for index in range(32):
        admission.finish_processing(admission.admit(index, "read", 2**20, federation=federation))
    with pytest.raises(QueueFullError):
        admission.admit(32, "read", 2**20, federation=federation)
    for _ in range(4):
        admission.finish_processing(admission.admit(None, "read", 2**20))
    with pytest.raises(QueueFullError):
        admission.admit(None, "read", 2**20)


@pytest.mark.parametrize("kind", ["read", "upload"])
def test_stalled_requests_assign_no_retry_time_long_after_the_stall(clock, kind):  # noqa: F811
    """For 20 s, 200 requests arrive in each second, and four of the admitted ones time out."""
    admission = Admission(2**30, 1000.0, 8192)
    federation = admission.register_request("f", 1)
    reservations = [admission.admit(None, kind, 1, federation=federation) for _ in range(80)]
    for _ in range(80):
        clock.now += 0.25
        admission.finish_processing(reservations.pop(), has_failed=True)
        delays_s = [admission.reserve_retry_delay_s(kind, federation) for _ in range(50)]
    assert max(delays_s) <= 10


def test_slow_reads_assign_no_retry_time_long_after_they_end(clock):  # noqa: F811
    """For 20 s, 200 reads arrive in each second, and four of the admitted ones succeed."""
    admission = Admission(2**30, 1000.0, 8192)
    federation = admission.register_request("f", 1)
    reservations = [admission.admit(None, "read", 1, federation=federation) for _ in range(80)]
    for _ in range(80):
        clock.now += 0.25
        admission.release(reservations.pop())
        delays_s = [admission.reserve_retry_delay_s("read", federation) for _ in range(50)]
    assert max(delays_s) < 30


def test_retry_times_that_no_client_uses_do_not_delay_a_later_refusal():
    """Clients that follow only `Retry-After` return early, and each of their attempts reserves a time."""
    schedule = RetrySchedule()
    for step in range(600):
        schedule.record_completion(step / 10)
        delay_s = schedule.reserve_delay_s(step / 10, 100)
    assert delay_s > 100
    assert schedule.reserve_delay_s(75) < 1


def test_timeouts_do_not_count_as_the_service_rate():
    schedule = RetrySchedule()
    for now in range(100):
        schedule.reserve_delay_s(now / 4)
        schedule.record_completion(now / 4, has_failed=True)
    assert schedule.retry_interval_s == RetrySchedule().retry_interval_s
