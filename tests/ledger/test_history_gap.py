"""A node that serves before it has copied the history gives the right answer or a retryable error."""

import asyncio
import contextlib
import copy
import itertools
import sys
import tempfile
from pathlib import Path
from unittest.mock import patch

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedkin.ledger.records import DeletionRecord, FederationRecord, InitialChunkRecord, create_attempt_id
from fedkin.ledger.replica import HistoryIncompleteError
from fedkin.protocol.errors import UnavailableError
from fedkin.protocol.schema import compute_digest
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import RawClient, create_body, create_parameters
from tests.ledger.records import LedgerDriver
from tests.ledger.stored_history import (
    SEAL_EVERY_ROW,
    copy_history,
    count_models,
    export_history,
    run_maintenance,
)
from tests.ledger.test_database_damage import create_replica
from tests.ledger.test_replica import add_syncs, list_retained_ids, open_replica

OPERATIONS = st.lists(
    st.sampled_from(["sync", "sync", "advance_time", "follow_log", "snapshot", "page", "page", "restart"]),
    min_size=15,
    max_size=50,
)


def read_lineage(replica, client, version):
    models = replica.list_models("f", client, version, limit=1)
    return [
        (model, replica.find_uploads(model.get_upload_ids())) for model in models if model.version == version
    ]


def check_receipt(sender, receiver, client, sequence):
    """A replica that noticed an expiry later than the sender keeps the receipt for longer."""
    upload, expected = receiver.find_upload("f", client, sequence), sender.find_upload("f", client, sequence)
    assert upload == expected or (
        expected is None and upload.digest == compute_digest(f"{client.client_id}/{sequence}".encode())
    )


def check_lineage(sender, receiver, client, version):
    assert read_lineage(receiver, client, version) == read_lineage(sender, client, version)


def compare_answers(sender, receiver):
    """Return the number of lookups that the receiver refused. The others must be right."""
    refused_count = 0
    for client in sender.state.federations["f"].clients_by_index:
        for number, check in itertools.product(range(1, client.version + 1), (check_receipt, check_lineage)):
            try:
                check(sender, receiver, client, number)
            except HistoryIncompleteError:
                assert number < client.version
                refused_count += 1
    return refused_count


async def install_snapshot(sender, receiver, path):
    path.unlink(missing_ok=True)
    sender.database.export_snapshot(path)
    await receiver.install_snapshot(path)


async def check_operations(directory, operations):
    sender, receiver = open_replica(directory / "sender"), open_replica(directory / "receiver")
    driver = LedgerDriver(3, sender.machine, upload_retention_s=2, history_retention_s=1000)
    for index, name in enumerate([*operations, "follow_log"]):
        position = receiver.state.cluster.position
        if name == "sync":
            add_syncs(driver, [driver.federation.clients["a"].version + 1])
        elif name == "advance_time":
            driver.advance_time(*((600, 200) if index % 4 == 0 else (4,)))
        elif name == "follow_log":
            for offset, record in enumerate(driver.log[position:], 1):
                receiver.machine.apply(position + offset, record)
            await receiver.write_checkpoint()
        elif name == "snapshot" and sender.synced_position > position:
            await install_snapshot(sender, receiver, directory / "export")
            assert receiver.synced_position <= position
        elif name == "page" and receiver.history_gap:
            await copy_history(sender, receiver, directory / "export")
        elif name == "restart":
            receiver.database.close()
            receiver = open_replica(directory / "receiver")
        await sender.write_checkpoint()
        for replica in sender, receiver:
            run_maintenance(replica)
        if receiver.state == sender.state:
            assert await list_retained_ids(receiver) == await list_retained_ids(sender)
            compare_answers(sender, receiver)
    while receiver.history_gap:
        await copy_history(sender, receiver, directory / "export")
    assert compare_answers(sender, receiver) == 0
    assert receiver.synced_position == sender.synced_position
    sender.database.close()
    receiver.database.close()


@settings(derandomize=True, deadline=None, max_examples=60)
@given(OPERATIONS, st.integers(1, 4))
def test_answers_are_right_across_snapshots_pages_and_restarts(operations, sync_count):
    with (
        tempfile.TemporaryDirectory() as directory,
        patch("fedkin.ledger.history.maintenance.MAX_JOURNAL_ROWS", 4 * sync_count),
    ):
        asyncio.run(check_operations(Path(directory), operations))


async def test_sender_that_is_behind_or_has_a_gap_exports_no_history(tmp_path):
    sender, lagging = (
        await create_replica(tmp_path / "sender", 3),
        await create_replica(tmp_path / "lagging", 1),
    )
    receiver = open_replica(tmp_path / "receiver")
    await install_snapshot(sender, receiver, tmp_path / "export")
    with pytest.raises(UnavailableError, match="lacks history"):
        await copy_history(lagging, receiver, tmp_path / "export")
    await install_snapshot(sender, lagging, tmp_path / "export")
    with pytest.raises(UnavailableError, match="lacks history"):
        await copy_history(lagging, receiver, tmp_path / "export")


WITHHOLD_HISTORY = (
    """
from fedkin.ledger.history import transfer
from fedkin.protocol.errors import UnavailableError
def list_history(store, *arguments, original=transfer.list_history, **options):
    if (store.directory.parent / "withhold-history").exists():
        raise UnavailableError("injected")
    return original(store, *arguments, **options)
transfer.list_history = list_history
"""
    + SEAL_EVERY_ROW
)


def withhold_history(client, index):
    """The node sends snapshots, which lack the first upload, but no history."""
    path = client.cluster.get_data_directory(index) / "ledger.sqlite"
    wait_until(lambda: count_models(path) == 2, "the sender has a checkpoint")
    wait_until(lambda: client.select_node(index).send("GET", "/uploads/1").status == 410, "it expires")
    admin = RawClient(client.cluster, client.cluster.admin_token, node_index=index)
    wait_until(lambda: admin.send("GET", "/v1/cluster/uploads").status == 200, "that is checkpointed")
    path.with_name("withhold-history").touch()


def test_wiped_node_serves_first_and_counts_as_failed_until_it_has_the_history():
    with LocalCluster(3, node_command=[sys.executable, "-c", WITHHOLD_HISTORY]) as cluster:
        cluster.create_federation("f", create_parameters(size=10), upload_retention_s=2)
        client = RawClient.enroll(cluster, "f")

        def send_sync(sequence):
            return client.send("PUT", f"/uploads/{sequence}?return=model", create_body(sequence, 10))

        def is_serving():
            with contextlib.suppress(OSError):
                return RawClient(cluster).send("GET", "/servingz").status == 200

        def start_node():
            cluster.start_node(0, wait=False)
            wait_until(is_serving, "the node serves", 120)

        def wipe_until_snapshot():
            cluster.wipe_node(0)
            start_node()
            return "snapshot_installed" in cluster.get_log_path(0).read_text()

        def get_state():
            return cluster.admin.get_cluster_status().nodes[0].state

        for sequence in (1, 2):
            wait_until(lambda sequence=sequence: send_sync(sequence).status == 200, "the client syncs")
        expected = wait_until(lambda: send_sync(1).headers["fedkin-round-id"], "the retry gets its receipt")
        for index in (1, 2):
            withhold_history(client, index)
        wait_until(wipe_until_snapshot, "the log is trimmed", 180)

        wait_until(lambda: send_sync(3).status == 200, "the wiped node serves a sync")
        for _ in range(2):
            send_sync(1).assert_error(503, "unavailable", "still copying")
            for path in ("/uploads/1", "/models/1/lineage"):
                wait_until(lambda path=path: b"still copying" in client.send("GET", path).body, "it refuses")
            wait_until(lambda: get_state() == "repairing", "it counts as failed")
            assert not cluster.is_node_ready(0)
            cluster.kill_node(0)
            start_node()

        (cluster.get_data_directory(1) / "withhold-history").unlink()
        wait_until(lambda: get_state() == "ready", "it has copied the history")
        assert wait_until(lambda: send_sync(1).headers["fedkin-round-id"], "it has the receipt") == expected
        wait_until(lambda: client.send("GET", "/models/1/lineage").status == 200, "it has the lineage")


def test_cluster_becomes_ready_with_the_history_that_is_left_after_every_node_was_wiped():
    with LocalCluster(3, node_command=[sys.executable, "-c", WITHHOLD_HISTORY]) as cluster:
        cluster.create_federation("f", create_parameters(size=10), upload_retention_s=2)
        client = RawClient.enroll(cluster, "f")
        paths = [cluster.get_data_directory(index) / "ledger.sqlite" for index in range(3)]

        def send_sync(sequence):
            return client.send("PUT", f"/uploads/{sequence}?return=model", create_body(sequence, 10))

        def is_serving(index):
            with contextlib.suppress(OSError):
                return RawClient(cluster, node_index=index).send("GET", "/servingz").status == 200

        def wipe_until_snapshot(index):
            cluster.wipe_node(index)
            cluster.start_node(index, wait=False)
            wait_until(lambda: is_serving(index), f"node {index} serves", 120)
            return "snapshot_installed" in cluster.get_log_path(index).read_text()

        for sequence in (1, 2):
            wait_until(lambda sequence=sequence: send_sync(sequence).status == 200, "the client syncs")
        for index in (1, 2):
            withhold_history(client, index)
        wait_until(lambda: wipe_until_snapshot(0), "the log is trimmed", 180)
        for sequence in (3, 4):
            wait_until(lambda sequence=sequence: send_sync(sequence).status == 200, "the client syncs")
        expected_lineage = client.send("GET", "/models/3/lineage").json
        wait_until(lambda: count_models(paths[2]) == 4, "the last sender's snapshot is newer than version 3")
        assert wipe_until_snapshot(1) and wipe_until_snapshot(2)

        cluster.wait_until_ready()
        for index in range(3):
            reader = client.select_node(index)
            assert reader.send("GET", "/models/3/lineage").json == expected_lineage
            reader.send("GET", "/models/1/lineage").assert_error(410, "expired")
        send_sync(1).assert_error(410, "expired", "never applied again")
        wait_until(lambda: send_sync(5).status == 200, "the client syncs")


async def test_copy_adds_no_rows_to_a_federation_that_was_imported_after_its_export(tmp_path):
    sender, receiver = open_replica(tmp_path / "sender"), open_replica(tmp_path / "receiver")
    driver = LedgerDriver(3, sender.machine, upload_retention_s=2, history_retention_s=1000)
    add_syncs(driver, range(1, 5))
    driver.advance_time(60)
    await sender.write_checkpoint()
    await install_snapshot(sender, receiver, tmp_path / "snapshot")
    listing = export_history(sender, receiver.history_gap, tmp_path / "pieces")

    definition, position = driver.federation.definition, driver.cluster.position
    attempt_id = create_attempt_id(position)
    records = [
        DeletionRecord("f"),
        InitialChunkRecord(attempt_id, 0, definition.initial_payload),
        FederationRecord(
            attempt_id,
            "f",
            definition.tensors,
            definition.initial_digest,
            driver.federation.settings,
            source_id="backup",
        ),
    ]
    for offset, record in enumerate(records, 1):
        receiver.machine.apply(position + offset, record)
    assert receiver.state.federations["f"].lifecycle.phase == "importing"
    await receiver.write_checkpoint()
    await receiver.install_history(listing, tmp_path / "pieces")
    assert receiver.database.history.find_upload("f", "a", 1) is None


async def test_snapshot_keeps_no_row_of_an_abandoned_history(tmp_path):
    sender, receiver = open_replica(tmp_path / "sender"), open_replica(tmp_path / "receiver")
    driver = LedgerDriver(3, sender.machine, upload_retention_s=2, history_retention_s=1000)
    add_syncs(driver, [1, 2])
    driver.advance_time(10)
    abandoned = copy.copy(driver)
    abandoned.machine, abandoned.log = receiver.machine, list(driver.log)
    for position, record in enumerate(driver.log, 1):
        receiver.machine.apply(position, record)
    add_syncs(abandoned, [103, 104])
    await receiver.write_checkpoint()
    add_syncs(driver, range(3, 8))
    driver.advance_time(10)
    await sender.write_checkpoint()

    await install_snapshot(sender, receiver, tmp_path / "export")
    assert receiver.history_gap.after_upload_id == 4
    while receiver.history_gap:
        await copy_history(sender, receiver, tmp_path / "export")
    assert compare_answers(sender, receiver) == 0
    assert receiver.database.history.find_upload("f", "a", 103) is None
