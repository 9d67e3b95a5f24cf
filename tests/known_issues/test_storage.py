"""Damage that a node does not notice."""

import pytest

from fedkin.testing import LocalCluster
from tests.http.raw_client import RawClient, create_parameters
from tests.ledger.test_history_damage import check_flipped_bits, select_header_flips
from tests.server.test_side_failures import sync_model
from tests.storage.test_fragments import flip_bit


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the check of a miss reads a part of the table")
async def test_damaged_page_header_hides_no_row_of_a_client_that_syncs_rarely(tmp_path, monkeypatch):
    monkeypatch.setattr("fedkin.ledger.database.database.MAX_ROUTINE_CHECK_BYTES", 0)
    monkeypatch.setattr("fedkin.ledger.database.integrity.MAX_SCANNED_ROWS", 1)
    await check_flipped_bits(tmp_path, "uploads", select_header_flips)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a read or the scrub finds a flipped bit")
def test_status_is_not_ready_with_a_corrupt_fragment_that_the_scrub_has_not_reached():
    with LocalCluster(1, node_settings={"scrub_bytes_per_s": 1}) as cluster:
        cluster.create_federation("f", create_parameters(size=10))
        client = RawClient.enroll(cluster, "f")
        for sequence in (1, 2):
            sync_model(client, sequence)
        (path,) = (cluster.get_data_directory(0) / "segments").glob("*.segment")
        flip_bit(path, path.read_bytes().rindex(b"FKSR") + 64)
        (node,) = cluster.admin.get_cluster_status().nodes
        assert node.state != "ready" or node.lost_upload_count
