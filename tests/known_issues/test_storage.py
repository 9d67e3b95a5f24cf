"""Damage that a node does not notice."""

import contextlib

import pytest

from fedkin.protocol.errors import UnavailableError
from fedkin.testing import LocalCluster
from tests.http.raw_client import RawClient, create_parameters
from tests.ledger.test_database_damage import create_replica
from tests.ledger.test_integrity import get_root_page
from tests.ledger.test_replica import open_replica
from tests.server.test_side_failures import sync_model
from tests.storage.test_fragments import flip_bit


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one node has no peer to confirm an expiry")
async def test_damaged_index_of_a_running_single_node_hides_no_receipt(tmp_path, monkeypatch):
    monkeypatch.setattr("fedkin.ledger.database.database.MAX_ROUTINE_CHECK_BYTES", 0)
    (await create_replica(path := tmp_path / "ledger", 9)).database.close()
    content, page = bytearray(path.read_bytes()), get_root_page(path, "sqlite_autoindex_uploads_1")
    content[content.index(b"fa\x05", page.start, page.stop) + 2] ^= 1
    path.write_bytes(content)
    with contextlib.suppress(UnavailableError):
        replica = open_replica(path)
        assert replica.find_upload("f", replica.state.federations["f"].clients["a"], 5)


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
