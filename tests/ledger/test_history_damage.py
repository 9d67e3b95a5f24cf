"""A receipt or lineage that is intact on some node is neither lost nor answered as expired."""

import asyncio
import contextlib
import http.client
import itertools
import random
import sqlite3
import struct
import sys
import threading
from unittest.mock import Mock

import pytest

from fedkin.client.transfer import move_federation
from fedkin.ledger import lookups
from fedkin.ledger.database import Database
from fedkin.ledger.database.damage import DamagedDatabaseError
from fedkin.protocol.errors import UnavailableError
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import RawClient, create_body, create_parameters
from tests.ledger.records import LedgerDriver
from tests.ledger.test_database_damage import count_models, create_replica, flip_last_bit
from tests.ledger.test_history_gap import compare_answers, install_snapshot
from tests.ledger.test_integrity import get_root_page
from tests.ledger.test_replica import add_syncs, copy_history_page, open_replica
from tests.server.test_side_failures import sync_model

SKIP_CHECK_AT_START = """
from fedkin.ledger.database import database
from fedkin.cli import main
database.MAX_ROUTINE_CHECK_BYTES = 0
main()
"""


def flip_index_key(path, table, key):
    content, page = bytearray(path.read_bytes()), get_root_page(path, f"sqlite_autoindex_{table}_1")
    content[content.index(key, page.start, page.stop) + len(key) - 1] ^= 1
    path.write_bytes(content)


def change_key_column(path, table, condition):
    with contextlib.closing(sqlite3.connect(path)) as connection, connection:
        assert connection.execute(f"UPDATE {table} SET client_id = 'c' WHERE {condition}").rowcount == 1


@pytest.mark.parametrize("damage_row", [flip_last_bit, change_key_column])
@pytest.mark.parametrize(("table", "column"), [("models", "version"), ("uploads", "sequence")])
async def test_history_is_copied_from_two_senders_with_different_damaged_rows(
    tmp_path, table, column, damage_row
):
    original, *senders = [open_replica(tmp_path / name) for name in ("original", "a", "b")]
    driver = LedgerDriver(3, original.machine, upload_retention_s=2, history_retention_s=1000)
    add_syncs(driver, range(1, 6))
    driver.advance_time(60)
    for number, sender in enumerate(senders, 2):
        for position, record in enumerate(driver.log, 1):
            sender.machine.apply(position, record)
        await sender.write_checkpoint()
        damage_row(tmp_path / "ab"[number - 2], table, f"client_id = 'a' AND {column} = {number}")
    await install_snapshot(senders[0], receiver := open_replica(tmp_path / "receiver"), tmp_path / "export")

    with pytest.raises(sqlite3.DatabaseError, match=f"'a', 2.* of table {table} is damaged"):
        while receiver.history_gap:
            await copy_history_page(senders[0], receiver, tmp_path / "export")
    assert compare_answers(original, receiver) > 0
    while receiver.history_gap:
        await copy_history_page(senders[1], receiver, tmp_path / "export")
    assert compare_answers(original, receiver) == 0


async def test_index_that_leads_to_another_upload_gives_no_wrong_receipt(tmp_path, monkeypatch):
    monkeypatch.setattr("fedkin.ledger.database.database.MAX_ROUTINE_CHECK_BYTES", 0)
    (await create_replica(path := tmp_path / "ledger", 9)).database.close()
    flip_index_key(path, "uploads", b"fa\x04")
    replica = open_replica(path)
    with pytest.raises(DamagedDatabaseError, match="leads to another row"):
        replica.find_upload("f", replica.state.federations["f"].clients["a"], 5)


async def test_damaged_index_of_a_running_single_node_hides_no_receipt(tmp_path, monkeypatch):
    monkeypatch.setattr("fedkin.ledger.database.database.MAX_ROUTINE_CHECK_BYTES", 0)
    (await create_replica(path := tmp_path / "ledger", 9)).database.close()
    content, page = bytearray(path.read_bytes()), get_root_page(path, "sqlite_autoindex_uploads_1")
    content[content.index(b"fa\x05", page.start, page.stop) + 2] ^= 1
    path.write_bytes(content)
    with contextlib.suppress(UnavailableError):
        replica = open_replica(path)
        assert replica.find_upload("f", replica.state.federations["f"].clients["a"], 5)


def find_row(replica, table, client_id, key):
    client = replica.state.federations["f"].clients[client_id]
    if table == "uploads":
        return replica.find_upload("f", client, key)
    return replica.find_model("f", client, key)


async def check_flipped_bits(directory, table, select_flips, sequences=range(1, 51)):
    """`select_flips` gets the file and the offsets of the pages of a two-level index, the root's first."""
    with contextlib.closing(sqlite3.connect(path := directory / "ledger")) as connection:
        connection.executescript("PRAGMA page_size = 512; VACUUM")
    replica = open_replica(path)
    add_syncs(LedgerDriver(3, replica.machine), sequences)
    await replica.write_checkpoint()
    writer = replica.database._writer
    writer.execute(f"DELETE FROM {table} WHERE rowid <= 6")
    writer.execute("PRAGMA wal_checkpoint(TRUNCATE)")
    keys = list(itertools.product("ab", range(1, 51)))
    expected = [find_row(replica, table, *key) for key in keys]
    assert expected.count(None) == 6
    query = "SELECT rootpage FROM sqlite_master WHERE name = ?"
    ((root_page,),) = writer.execute(query, (f"sqlite_autoindex_{table}_1",))
    content, root = path.read_bytes(), (root_page - 1) * 512
    assert content[root] == 2, "an interior page of an index"
    cells = struct.unpack_from(f">{content[root + 4]}H", content, root + 12)
    children = [int.from_bytes(content[root + offset :][:4]) for offset in (*cells, 8)]
    for offset, bit in select_flips(content, [root, *((page - 1) * 512 for page in children)]):
        damaged = bytearray(content)
        damaged[offset] ^= 1 << bit
        (directory / "damaged").write_bytes(damaged)
        with (
            contextlib.closing(Database(directory / "damaged", 1)) as replica.database,
            contextlib.closing(replica.database._get_reader()),
        ):
            for key, row in zip(keys, expected, strict=True):
                with contextlib.suppress(UnavailableError):
                    assert find_row(replica, table, *key) == row, (offset % 512, bit, key)


def select_header_flips(content, starts):
    """Each page's cell count, and the root's last child."""
    return list(itertools.product([starts[0] + 11, *(start + 4 for start in starts)], range(8)))


@pytest.mark.parametrize("table", ["uploads", "models"])
async def test_flipped_bit_in_a_unique_index_hides_no_row(tmp_path, monkeypatch, table):
    """Each client has one of any two consecutive rows, so the result must not depend on a longer scan."""
    monkeypatch.setattr("fedkin.ledger.database.database.MAX_ROUTINE_CHECK_BYTES", 0)
    monkeypatch.setattr("fedkin.ledger.database.integrity.MAX_SCANNED_ROWS", 2, raising=False)

    def select_flips(content, starts):
        offsets = [start + each for start in starts for each in range(512) if content[start + each]]
        flips = list(itertools.product(offsets, range(8)))
        return select_header_flips(content, starts) + random.Random(0).sample(flips, 400)

    await check_flipped_bits(tmp_path, table, select_flips)


@pytest.mark.parametrize("table", ["uploads", "models"])
async def test_damaged_page_header_hides_no_row_of_a_client_that_syncs_rarely(tmp_path, monkeypatch, table):
    monkeypatch.setattr("fedkin.ledger.database.database.MAX_ROUTINE_CHECK_BYTES", 0)
    monkeypatch.setattr("fedkin.ledger.database.integrity.MAX_SCANNED_ROWS", 1)
    await check_flipped_bits(tmp_path, table, select_header_flips)


async def test_damaged_page_header_hides_no_upload_that_filled_a_gap(tmp_path, monkeypatch):
    monkeypatch.setattr("fedkin.ledger.database.database.MAX_ROUTINE_CHECK_BYTES", 0)
    await check_flipped_bits(tmp_path, "uploads", select_header_flips, [1, 2, 3, *range(50, 3, -1)])


async def test_scan_that_outlasts_its_request_answers_the_retry(tmp_path, monkeypatch):
    """Meanwhile a miss whose scan is short gets its answer."""
    monkeypatch.setattr("fedkin.ledger.database.integrity.MAX_SCANNED_ROWS", 2)
    replica, release_event = open_replica(tmp_path / "ledger", 1), threading.Event()
    add_syncs(driver := LedgerDriver(1, replica.machine), [2, 3, 5])
    await replica.write_checkpoint()
    client, check, scanned_sequences = driver.federation.clients["a"], replica.database._absence_check, []

    def scan_table(connection, table, key, *arguments):
        scanned_sequences.append(key[2])
        if key[2] == 4:
            release_event.wait(60)

    monkeypatch.setattr(check, "_scan_table", scan_table)
    try:
        with pytest.raises(UnavailableError):
            await lookups.find_upload(replica, "f", client, 4)
        assert await lookups.find_upload(replica, "f", client, 1) is None
    finally:
        release_event.set()
    wait_until(lambda: not check._lock.locked(), "the scan ends")
    assert await lookups.find_upload(replica, "f", client, 4) is None
    assert scanned_sequences == [4, 1]


@pytest.mark.parametrize("format_version", [6, 7])
@pytest.mark.parametrize("is_late", [False, True])
async def test_scan_ends_at_the_next_receipt_unless_the_upload_may_have_filled_a_gap(
    tmp_path, monkeypatch, format_version, is_late
):
    replica = open_replica(tmp_path / "ledger", 1)
    driver = LedgerDriver(1, replica.machine)
    for sequence in [2, 1] if is_late else [1, 2]:
        record = driver.create_upload("a", sequence, [])
        replica.machine.apply(driver.cluster.position + 1, record, format_version)
    add_syncs(driver, range(3, 20))
    await replica.write_checkpoint()
    replica.database._writer.execute("DELETE FROM uploads WHERE sequence = 1")
    replica = open_replica(tmp_path / "ledger", 1)
    monkeypatch.setattr(replica.database._absence_check, "_scan_table", scan_table := Mock())
    assert find_row(replica, "uploads", "a", 1) is None
    last_row_id = scan_table.call_args.args[3]
    if is_late or format_version == 6:
        assert last_row_id >= driver.cluster.last_upload_id
    else:
        assert last_row_id == find_row(replica, "uploads", "a", 2).upload_id


async def test_checks_of_misses_do_not_delay_the_lookup_of_a_models_inputs(tmp_path):
    replica, release_event = await create_replica(tmp_path / "ledger", 3), threading.Event()
    client = replica.state.federations["f"].clients["a"]
    replica.database.verify_row_is_absent = lambda table, key, may_be_late: release_event.wait()
    misses = asyncio.gather(
        *(lookups.find_upload(replica, "f", client, 100) for _ in range(32)), return_exceptions=True
    )
    await asyncio.sleep(0)
    try:
        assert await lookups.find_uploads(replica, [client.upload.upload_id]) == [client.upload]
    finally:
        release_event.set()
        await misses


async def test_list_of_models_scans_no_table_at_a_missing_version(tmp_path):
    """The dashboard's binary search lists from dozens of versions that a restore has skipped."""
    replica = await create_replica(tmp_path / "ledger", 3)
    replica.database._writer.execute("DELETE FROM models WHERE version = 2")
    replica.database.verify_row_is_absent = Mock()
    (model,) = replica.list_models("f", replica.state.federations["f"].clients["a"], 2, limit=1)
    assert model.version == 1
    replica.database.verify_row_is_absent.assert_not_called()


def test_single_node_answers_expired_only_for_a_lineage_that_is_old():
    with LocalCluster(1) as cluster:
        cluster.create_federation("f", create_parameters(size=10))
        client, path = RawClient.enroll(cluster, "f"), cluster.get_data_directory(0) / "ledger.sqlite"
        for sequence in (1, 2):
            sync_model(client, sequence)
        wait_until(lambda: count_models(path) == 2, "the node has a checkpoint")
        with contextlib.closing(sqlite3.connect(path, timeout=60)) as connection, connection:
            connection.execute("DELETE FROM uploads WHERE sequence = 1")

        def read_failure():
            return (response := client.send("GET", "/models/1/lineage")).status != 200 and response

        assert wait_until(read_failure, "the node reads the database").status == 503
        cluster.admin.update_settings("f", {"upload_retention_s": 1, "history_retention_s": 1})
        wait_until(lambda: read_failure().status == 410, "the lineage expires")


def test_single_node_answers_expired_for_a_moved_model_whose_erased_input_has_expired():
    """The model keeps its round id from the source, which is far above the destination's history horizon."""
    with LocalCluster(1) as source, LocalCluster(1) as destination:
        source.create_federation("f", create_parameters(size=10))
        erased, client = RawClient.enroll(source, "f", "erased"), RawClient.enroll(source, "f")
        for index in range(500):
            source.admin.update_settings("f", {"upload_retention_s": 1000 + index})
        for each in erased, client:
            sync_model(each, 1)
        # Unlike `erase_client`, the route alone rebuilds no model.
        admin = RawClient(source, source.admin_token, erased.prefix)
        assert admin.send("DELETE", "/data?confirm=erased").json == [client.client_id]
        move_federation(source.admin, destination.admin, "f", destination.endpoints, None)
        client.cluster = destination
        assert client.send("GET", "/models/1/lineage").status == 200
        destination.admin.update_settings("f", {"upload_retention_s": 1, "history_retention_s": 1})
        wait_until(lambda: client.send("GET", "/models/1/lineage").status != 200, "the receipt expires")
        client.send("GET", "/models/1/lineage").assert_error(410, "expired")


@pytest.mark.parametrize("table", ["uploads", "models"])
def test_damaged_index_that_no_start_has_checked_hides_no_row(table):
    with LocalCluster(3, node_command=[sys.executable, "-c", SKIP_CHECK_AT_START]) as cluster:
        cluster.create_federation("f", create_parameters(size=10))
        client, path = RawClient.enroll(cluster, "f"), cluster.get_data_directory(0) / "ledger.sqlite"
        for sequence in range(1, 10):
            sync_model(client, sequence)

        def read_row():
            if table == "uploads":
                return client.send("PUT", "/uploads/4", create_body(4, 10))
            return client.send("GET", "/models/4/lineage")

        expected = wait_until(lambda: (response := read_row()).status == 200 and response.json, "it is read")
        wait_until(lambda: count_models(path) == 9, "the node has a checkpoint")
        cluster.stop_node(0)
        with contextlib.closing(sqlite3.connect(path)) as connection:
            ((client_id,),) = connection.execute("SELECT DISTINCT client_id FROM models").fetchall()
            connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        flip_index_key(path, table, b"f" + client_id.encode() + b"\x04")
        cluster.start_node(0)

        def has_node_exited():
            with contextlib.suppress(OSError, http.client.HTTPException):
                assert read_row().status in (503, 504)
            return not cluster.is_node_running(0)

        wait_until(has_node_exited, "the node finds the damage")
        cluster.start_node(0)
        wait_until(lambda: read_row().json == expected, "the rebuilt node has the row")


def test_row_has_expired_only_if_a_quorum_lacks_it():
    with LocalCluster(3) as cluster:
        cluster.create_federation("f", create_parameters(size=10))
        client = RawClient.enroll(cluster, "f")
        for sequence in (1, 2, 3):
            sync_model(client, sequence)
        paths = [cluster.get_data_directory(index) / "ledger.sqlite" for index in range(3)]
        for index, path in enumerate(paths):
            wait_until(lambda path=path: count_models(path) == 3, "the node has a checkpoint")
            with contextlib.closing(sqlite3.connect(path, timeout=60)) as connection, connection:
                connection.execute("DELETE FROM models WHERE version <= ?", (1 if index else 2,))

        def read_status(version):
            return (status := client.send("GET", f"/models/{version}/lineage").status) != 503 and status

        statuses = [wait_until(lambda each=each: read_status(each), "it answers") for each in (1, 2)]
        assert statuses == [410, 200]


def test_input_that_one_node_lacks_does_not_expire_a_lineage():
    with LocalCluster(3) as cluster:
        cluster.create_federation("f", create_parameters(size=10))
        client, path = RawClient.enroll(cluster, "f"), cluster.get_data_directory(0) / "ledger.sqlite"
        for sequence in (1, 2):
            sync_model(client, sequence)
        wait_until(lambda: count_models(path) == 2, "the node has a checkpoint")

        def read_lineage():
            return (response := client.send("GET", "/models/1/lineage")).status != 503 and response.json

        expected = wait_until(read_lineage, "it answers")
        with contextlib.closing(sqlite3.connect(path, timeout=60)) as connection, connection:
            connection.execute("DELETE FROM uploads WHERE sequence = 1")
        assert wait_until(read_lineage, "it answers") == expected
