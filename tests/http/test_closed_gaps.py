"""A sequence in a gap that the ledger has closed is refused as never applied, and only such a one."""

from functools import partial

import pytest

from fedkin.testing.node_process import wait_until
from tests.http.raw_client import RawClient, create_body, create_name, create_parameters

BODY = create_body(1.0, size=4)


@pytest.fixture
def name(cluster):
    cluster.create_federation(name := create_name("gaps"), create_parameters(size=4))
    return name


def send_uploads(client, sequences):
    for sequence in sequences:
        wait_until(
            lambda path=f"/uploads/{sequence}": client.send("PUT", path, BODY).status == 200, "a receipt"
        )


def send_request(client, method, sequence):
    """Repeat the request while the node is unavailable."""
    responses = []

    def has_answer():
        responses.append(client.send(method, f"/uploads/{sequence}", BODY if method == "PUT" else b""))
        return responses[-1].status < 500

    wait_until(has_answer, "an answer")
    return responses[-1]


def test_upload_in_a_closed_gap_gets_a_definite_refusal_from_every_node(cluster, name):
    client = RawClient.enroll(cluster, name)
    send_uploads(client, [1, 7, 4, *range(9, 140, 2)])
    for node_index in range(3):
        node_client = client.select_node(node_index)
        for sequence in (2, 3, 5, 6, 8):
            send_request(node_client, "PUT", sequence).assert_error(409, "sequence_conflict", "never applied")
            send_request(node_client, "GET", sequence).assert_error(404, "not_found")
        assert send_request(node_client, "PUT", 4).json["sequence"] == 4
    send_uploads(client, [138])


def test_filled_gap_whose_receipt_has_expired_is_not_reported_as_never_applied(cluster, name):
    """Upload 3 has skipped sequence 2, and keeps its receipt as the client's latest."""
    cluster.admin.update_settings(name, {"upload_retention_s": 1, "history_retention_s": 1})
    client = RawClient.enroll(cluster, name)
    send_uploads(client, [1, 3, 2])

    def get_refusal(node_index):
        response = send_request(client.select_node(node_index), "PUT", 2)
        return None if response.status == 200 else response

    # A later request can still get the receipt, from a peer that has not deleted it yet.
    for node_index in [0, 1, 2] * 2:
        refusal = wait_until(partial(get_refusal, node_index), "the receipt has expired", 120)
        refusal.assert_error(410, "expired")
