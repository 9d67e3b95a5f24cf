"""A closed gap that no row records. journal/bugs/old-gap-expires.md has the cause."""

import pytest

from fedkin.client import transfer
from fedkin.testing import LocalCluster
from tests.http.raw_client import RawClient, create_parameters
from tests.http.test_closed_gaps import send_request, send_uploads


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="imported rows have no gap_start")
@pytest.mark.parametrize("command", ["move", "restore"])
def test_upload_in_an_imported_closed_gap_gets_a_conflict(command, tmp_path):
    with LocalCluster(1) as source, LocalCluster(1) as destination:
        source.create_federation("chain", create_parameters(size=4))
        client = RawClient.enroll(source, "chain")
        send_uploads(client, range(1, 132, 2))
        if (status := send_request(client, "PUT", 2).status) != 409:
            raise RuntimeError(f"sequence 2 got the status {status} before the {command}, expected 409")
        if command == "move":
            transfer.move_federation(source.admin, destination.admin, "chain", destination.endpoints, None)
        else:
            transfer.back_up_federation(source.admin, "chain", tmp_path / "backup")
            transfer.restore_federation(destination.admin, tmp_path / "backup")
            destination.admin.resume_federation("chain", confirm="chain")
        response = send_request(RawClient(destination, client.token, client.prefix), "PUT", 2)
        response.assert_error(409, "sequence_conflict", "never applied")
