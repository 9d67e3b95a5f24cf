"""A refusal that is due to an erasure names the erasure."""

from fedkin.testing.node_process import wait_until
from tests.http.raw_client import RawClient, create_name, create_parameters
from tests.http.test_closed_gaps import send_request, send_uploads


def create_readmitted_client(cluster, **settings):
    cluster.create_federation(name := create_name("erased"), create_parameters(size=4), **settings)
    send_uploads(client := RawClient.enroll(cluster, name, "store"), [1, 3])
    cluster.admin.erase_client(name, "store", confirm="store")
    return RawClient(cluster, cluster.admin.rotate_client(name, "store").token, client.prefix)


def test_upload_into_a_gap_names_the_erasure_that_closed_it(cluster):
    client = create_readmitted_client(cluster)
    send_request(client, "PUT", 2).assert_error(409, "sequence_conflict", "was erased up to sequence 3")
    send_uploads(client, [4])


def test_read_of_an_erased_upload_names_the_erasure(cluster):
    send_request(create_readmitted_client(cluster), "GET", 3).assert_error(410, "expired", "were erased")


def test_upload_into_a_gap_names_the_erasure_after_the_history_has_expired(cluster):
    client = create_readmitted_client(cluster, upload_retention_s=1, history_retention_s=1)

    def get_expired_response():
        response = send_request(client, "PUT", 2)
        return None if response.status == 409 else response

    response = wait_until(get_expired_response, "the history has expired", 120)
    response.assert_error(410, "expired", "was erased up to sequence 3")
