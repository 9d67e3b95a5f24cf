"""Open bugs of overloaded nodes."""

from fedkin.server.sync.coordinator import MAX_SEPARATE_BLENDS
from fedkin.testing import LocalCluster
from tests.http.raw_client import create_body
from tests.known_issues.marks import check_behavior, mark_known_issue
from tests.server.test_slow_blends import NO_TIMEOUT_COMMAND, enroll_client, start_hanging_blends


@mark_known_issue("each hanging blend keeps a thread, and the threads are bounded")
def test_many_hanging_blends_block_no_model_of_another_federation():
    with LocalCluster(1, node_command=NO_TIMEOUT_COMMAND) as cluster:
        other = enroll_client(cluster, "other")
        with start_hanging_blends(cluster, 2 * MAX_SEPARATE_BLENDS + 1, 1):
            status = other.send("PUT", "/uploads/1?return=model", create_body(1, 10)).status
        check_behavior(status == 200, f"the sync of another federation has got {status}")
