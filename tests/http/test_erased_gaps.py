"""An erasure closes the gaps in a client's sequences."""

from dataclasses import replace

from tests.http.raw_client import RawClient, create_name, create_parameters
from tests.http.test_closed_gaps import send_request, send_uploads


def test_conflict_names_the_erasure_that_has_closed_a_gap(cluster):
    cluster.create_federation(name := create_name("gaps"), create_parameters(size=4))
    client = RawClient.enroll(cluster, name)
    send_uploads(client, [2])
    cluster.admin.erase_client(name, client.client_id, confirm=client.client_id)
    client = replace(client, token=cluster.admin.rotate_client(name, client.client_id).token)
    send_request(client, "PUT", 1).assert_error(409, "sequence_conflict", "since the client was erased")
    send_uploads(client, [3])
