"""A closed gap counts as never applied after an import too, and an applied upload never does."""

import pytest

from fedkin.client import transfer
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import RawClient, create_parameters
from tests.http.test_closed_gaps import send_request, send_uploads
from tests.transfer.long_histories import create_long_history
from tests.transfer.test_backfill import restore_until_it_serves


def test_filled_gap_whose_receipt_has_expired_stays_expired_after_a_move(first, second, name):
    """Upload 3 has skipped sequence 2, and keeps its receipt as the client's latest."""
    first.create_federation(name, create_parameters(size=4), upload_retention_s=1, history_retention_s=1)
    client = RawClient.enroll(first, name)
    send_uploads(client, [1, 3, 2])
    wait_until(lambda: send_request(client, "PUT", 2).status == 410, "the receipt has expired", 120)
    # With a longer log at the destination, the imported round ids are above its history horizon.
    second.create_federation(f"{name}-other", create_parameters(size=4))
    send_uploads(
        RawClient.enroll(second, f"{name}-other"), range(1, first.admin.get_phase(name).round_id + 50)
    )
    first.admin.update_settings(name, {"history_retention_s": 3600})
    transfer.move_federation(first.admin, second.admin, name, second.endpoints, None)
    send_request(RawClient(second, client.token, client.prefix), "PUT", 2).assert_error(410, "expired")


@pytest.mark.parametrize("command", ["move", "restore"])
def test_upload_in_an_imported_closed_gap_gets_a_conflict(command, first, second, name, tmp_path):
    first.create_federation(name, create_parameters(size=4))
    client = RawClient.enroll(first, name)
    send_uploads(client, range(1, 132, 2))
    send_request(client, "PUT", 2).assert_error(409, "sequence_conflict", "never applied")
    client.cluster = transfer_federation(command, first, second, name, tmp_path)
    send_request(client, "PUT", 2).assert_error(409, "sequence_conflict", "never applied")


def transfer_federation(command, source, destination, name, directory):
    """Move it to `destination`, or replace it by its backup. Return the cluster that serves it then."""
    if command == "move":
        transfer.move_federation(source.admin, destination.admin, name, destination.endpoints, None)
        return destination
    transfer.back_up_federation(source.admin, name, directory / "backup")
    transfer.restore_federation(source.admin, directory / "backup", replaces=True)
    source.admin.resume_federation(name, confirm=name, keep_training=True)
    return source


def test_filled_gap_whose_receipt_was_in_an_abandoned_backfill_stays_expired(tmp_path):
    """Upload 3 has skipped sequence 2. As the client's latest, it is imported before the backfill."""
    with LocalCluster(1, archive=None) as source, LocalCluster(1, archive=None) as destination:
        create_long_history(source, "chain")
        client = RawClient.enroll(source, "chain")
        send_uploads(client, [1, 3, 2])
        transfer.back_up_federation(source.admin, "chain", tmp_path / "backup")
        restore_until_it_serves(destination, tmp_path / "backup")
        transfer.abandon_backfill(destination.admin, "chain")
        client.cluster = destination
        send_request(client, "PUT", 2).assert_error(410, "expired")
