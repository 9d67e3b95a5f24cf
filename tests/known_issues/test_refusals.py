"""Open bugs of uploads that state no base version."""

from fedkin.testing import LocalCluster
from tests.http.raw_client import RawClient, create_body, create_parameters
from tests.known_issues.marks import check_behavior, mark_known_issue


def roll_back_client(cluster):
    cluster.create_federation("f", create_parameters(size=4))
    client = RawClient.enroll(cluster, "f")
    assert client.send("PUT", "/uploads/1?return=model", create_body(1, 4)).status == 200
    cluster.admin.rollback_federation("f", confirm="f", to_round=0)
    return client


@mark_known_issue("training from the model that was read sends the same requests")
def test_replaced_training_that_is_first_sent_after_a_read_is_refused():
    with LocalCluster(1) as cluster:
        client = roll_back_client(cluster)
        assert client.send("GET", "/model").status == 200
        check_behavior(client.send("PUT", "/uploads/2", create_body(2, 4)).status == 409, "it is applied")


@mark_known_issue("release 0.4.0 sends the same request, and would keep its upload after that error")
def test_library_of_release_0_5_0_gets_the_same_error_after_a_lost_refusal():
    with LocalCluster(1) as cluster:
        client = roll_back_client(cluster)
        first, second = (
            client.send("PUT", "/uploads/2", create_body(2, 4), {"Fedkin-Min-Version": 1}) for _ in range(2)
        )
        assert first.status == 409
        check_behavior(second.status == 409, f"the repetition gets {second.body}")
