"""Damage that a node does not notice or cannot repair yet, and space that it cannot free."""

import contextlib
import sqlite3
import time

import pytest
from msgspec.structs import replace

from fedkin.protocol.errors import UnavailableError
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import RawClient, create_body, create_parameters
from tests.ledger.test_database_damage import create_replica, flip_last_bit
from tests.ledger.test_history_gap import install_snapshot
from tests.ledger.test_integrity import get_root_page
from tests.ledger.test_replica import copy_history_page, open_replica
from tests.server.test_side_failures import sync_model
from tests.storage.test_fragments import flip_bit


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a large file's indexes are not checked")
async def test_damaged_index_of_a_large_database_hides_no_receipt(tmp_path, monkeypatch):
    monkeypatch.setattr("fedkin.ledger.database.database.MAX_ROUTINE_CHECK_BYTES", 0)
    (await create_replica(path := tmp_path / "ledger", 9)).database.close()
    content, page = bytearray(path.read_bytes()), get_root_page(path, "sqlite_autoindex_uploads_1")
    content[content.index(b"fa\x05", page.start, page.stop) + 2] ^= 1
    path.write_bytes(content)
    with contextlib.suppress(UnavailableError):
        replica = open_replica(path)
        assert replica.find_upload("f", replica.state.federations["f"].clients["a"], 5)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one damaged row rejects its whole page")
async def test_history_is_copied_from_two_senders_with_different_damaged_rows(tmp_path):
    senders = [await create_replica(tmp_path / name, 5) for name in "ab"]
    for version, name in enumerate("ab", 2):
        flip_last_bit(tmp_path / name, "models", f"version = {version}")
    await install_snapshot(senders[0], receiver := open_replica(tmp_path / "receiver"), tmp_path / "export")
    for sender in senders * 3:
        with contextlib.suppress(sqlite3.DatabaseError):
            if receiver.history_gap:
                await copy_history_page(sender, receiver, tmp_path / "export")
    assert receiver.history_gap is None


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a client's own sync releases its inputs")
def test_full_cluster_accepts_a_sync_after_its_retention_is_lowered():
    """Each upload takes one block, and there is room for two of each client."""
    client_count, size = 8, 900
    with LocalCluster(1, node_settings={"max_fragment_bytes": 4096 * (2 * client_count - 1)}) as cluster:
        cluster.create_federation("f", create_parameters(size=size), weighting_rule="fedamp")
        clients = [RawClient.enroll(cluster, "f") for _ in range(client_count)]

        def send_sync(client, sequence):
            return client.send("PUT", f"/uploads/{sequence}?return=model", create_body(1, size)).status

        # The last client's model has every first upload as an input.
        for sequence, group in ((1, clients), (2, clients[:-1])):
            for client in group:
                wait_until(
                    lambda client=client, sequence=sequence: send_sync(client, sequence) == 200, "it syncs"
                )
        settings = replace(cluster.admin.get_federation("f").settings, upload_retention_s=1)
        cluster.admin.update_settings("f", settings)
        time.sleep(40)  # The expiry, the end of the refused attempts, and a collection.
        assert send_sync(clients[-1], 2) == 200
