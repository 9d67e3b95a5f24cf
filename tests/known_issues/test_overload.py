"""Open bugs of overloaded nodes."""

from fedkin.server.http.admission import Admission
from fedkin.server.sync.coordinator import MAX_SEPARATE_BLENDS
from fedkin.testing import LocalCluster
from tests.http.raw_client import create_body
from tests.http.test_admission import clock  # noqa: F401
from tests.known_issues.marks import check_behavior, mark_known_issue
from tests.server.test_slow_blends import NO_TIMEOUT_COMMAND, enroll_client, start_hanging_blends


@mark_known_issue("each hanging blend keeps a thread, and the threads are bounded")
def test_many_hanging_blends_block_no_model_of_another_federation():
    with LocalCluster(1, node_command=NO_TIMEOUT_COMMAND) as cluster:
        other = enroll_client(cluster, "other")
        with start_hanging_blends(cluster, 2 * MAX_SEPARATE_BLENDS + 1, 1):
            status = other.send("PUT", "/uploads/1?return=model", create_body(1, 10)).status
        check_behavior(status == 200, f"the sync of another federation has got {status}")


@mark_known_issue("the schedule extrapolates the rate of the reads that succeed")
def test_slow_reads_assign_no_retry_time_long_after_they_end(clock):  # noqa: F811
    """For 20 s, 200 reads arrive in each second, and four of the admitted ones succeed."""
    admission = Admission(2**30, 1000.0, 8192)
    federation = admission.register_request("f", 1)
    reservations = [admission.admit(None, "read", 1, federation=federation) for _ in range(80)]
    for _ in range(80):
        clock.now += 0.25
        admission.release(reservations.pop())
        delays_s = [admission.reserve_retry_delay_s("read", federation) for _ in range(50)]
    check_behavior(max(delays_s) < 30, f"a read waits {max(delays_s):.0f} s")
