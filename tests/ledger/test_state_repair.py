"""A running node rewrites damaged rows of its state from memory."""

import contextlib
import sqlite3
from unittest.mock import Mock

import pytest

from fedkin.ledger.database.checkpoints import mark_state_changed
from fedkin.ledger.database.damage import DamagedDatabaseError
from fedkin.protocol.errors import ConfigurationError
from fedkin.server.maintenance.history import verify_history
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.ledger.stored_history import count_models, flip_bit
from tests.ledger.test_database_damage import create_replica, create_synced_client, flip_last_bit
from tests.ledger.test_replica import open_replica
from tests.server.test_readiness import run_status_command
from tests.server.test_slow_blends import create_patched_command


def run_statement(path, statement):
    with contextlib.closing(sqlite3.connect(path, timeout=60)) as connection, connection:
        return connection.execute(statement).fetchall()


def is_intact(path):
    with contextlib.suppress(sqlite3.DatabaseError):
        return run_statement(path, "PRAGMA integrity_check") == [("ok",)]


DAMAGES = {
    **{
        table: lambda path, table=table: flip_last_bit(path, table)
        for table in ("cluster", "definitions", "federations", "clients", "client_generation")
    },
    "client_key": lambda path: run_statement(
        path, "UPDATE clients SET client_index = 64 WHERE client_index = 1"
    ),
    "value_type": lambda path: run_statement(path, "UPDATE cluster SET data = CAST(x'ff' AS TEXT)"),
    "definition_key": lambda path: run_statement(path, "UPDATE definitions SET name = name || 'x'"),
}


@pytest.mark.parametrize("is_exported", [False, True])
@pytest.mark.parametrize("damage", DAMAGES)
async def test_damage_that_the_scrub_or_an_export_finds_is_repaired(tmp_path, damage, is_exported):
    replica = await create_replica(path := tmp_path / "ledger", 3)
    assert list(replica.database.iterate_state_checks()) and not replica.database.has_damaged_rows
    DAMAGES[damage](path)
    if is_exported:
        with pytest.raises(DamagedDatabaseError):
            replica.database.export_snapshot(tmp_path / "refused")
    else:
        list(replica.database.iterate_state_checks())
    assert await replica.write_checkpoint()
    replica.database.export_snapshot(tmp_path / "snapshot")
    assert open_replica(path).state == replica.state


async def test_damaged_index_reaches_no_snapshot_and_is_repaired(tmp_path):
    original = await create_replica(path := tmp_path / "ledger", 3)
    original.database.close()
    ((page,),) = run_statement(
        path, "SELECT rootpage FROM sqlite_master WHERE name LIKE '%autoindex_clients%'"
    )
    replica = open_replica(path)
    flip_bit(path, page * 4096 - 3)  # In the federation id of the first entry.
    replica.database._writer.execute("PRAGMA shrink_memory")
    replica.database.export_snapshot(tmp_path / "snapshot")
    await (receiver := open_replica(tmp_path / "receiver")).install_snapshot(tmp_path / "snapshot")
    assert receiver.state == original.state
    list(replica.database.iterate_state_checks())
    assert await replica.write_checkpoint()
    assert open_replica(path).state == original.state


@pytest.mark.parametrize("finder", ["scrub", "export", "checkpoint"])
@pytest.mark.parametrize("table", ["cluster", "definitions", "federations", "clients", "history_manifest"])
async def test_page_that_cannot_be_parsed_is_rewritten(tmp_path, table, finder):
    (await create_replica(path := tmp_path / "ledger", 3)).database.close()
    ((page,),) = run_statement(path, f"SELECT rootpage FROM sqlite_master WHERE name = '{table}'")
    replica = open_replica(path)
    expected_uploads = replica.find_uploads(range(1, replica.state.cluster.last_upload_id + 1))
    flip_bit(path, (page - 1) * 4096, 7)  # In the page's type.
    replica.database._writer.execute("PRAGMA shrink_memory")
    if (finder, table) in (("export", "history_manifest"), ("checkpoint", "definitions")):
        finder = "scrub"  # They do not read that page.
    if finder == "checkpoint":
        mark_state_changed(replica.state, replica.machine.changes)
        replica.state.cluster.position += 1
    elif finder == "scrub":
        await verify_history(replica)
    else:
        with pytest.raises(DamagedDatabaseError, match="is being repaired"):
            replica.database.export_snapshot(tmp_path / "refused")
    assert await replica.write_checkpoint()
    reopened = open_replica(path)
    assert reopened.state == replica.state and not (tmp_path / "damaged").exists()
    assert reopened.find_uploads([each.upload_id for each in expected_uploads]) == expected_uploads != []


async def test_rewritten_file_keeps_the_history_gap_and_the_pieces(tmp_path):
    (await create_replica(tmp_path / "sender", 3)).database.export_snapshot(tmp_path / "snapshot")
    await (replica := open_replica(path := tmp_path / "ledger")).install_snapshot(tmp_path / "snapshot")
    replica.database.has_damaged_rows = True
    assert await replica.write_checkpoint()
    reopened = open_replica(path)
    assert reopened.history_gap == replica.history_gap is not None
    names, expected_names = (
        [piece.info.name for piece in each.database.history.store.view.list_pieces()]
        for each in (reopened, replica)
    )
    assert names == expected_names != []


async def test_unreadable_file_blocks_a_shrink_and_stops_no_node(tmp_path, monkeypatch):
    replica = await create_replica(tmp_path / "ledger", 3)
    error = sqlite3.OperationalError("disk I/O error")
    error.sqlite_errorcode = sqlite3.SQLITE_IOERR_READ
    with monkeypatch.context() as patch:
        patch.setattr(replica.database, "_connect_to_file", Mock(side_effect=error))
        with pytest.raises(ConfigurationError, match="cannot read ledger"):
            await verify_history(replica)
        assert replica.database.is_unreadable and await replica.write_checkpoint()
    await verify_history(replica)
    assert not replica.database.is_unreadable


def test_single_node_repairs_a_page_and_starts_again():
    with LocalCluster(1) as cluster:
        client, path = create_synced_client(cluster), cluster.get_data_directory(0) / "ledger.sqlite"
        wait_until(lambda: count_models(path) == 2, "the node has a checkpoint")
        cluster.stop_node(0)
        ((page,),) = run_statement(path, "SELECT rootpage FROM sqlite_master WHERE name = 'clients'")
        cluster.start_node(0)
        flip_bit(path, (page - 1) * 4096, 7)
        wait_until(lambda: "ledger_rows_damaged" in cluster.get_log_path(0).read_text(), "it is found")
        wait_until(lambda: is_intact(path), "it is repaired")
        cluster.kill_node(0)
        cluster.start_node(0)
        assert client.send("GET", "/models/2/lineage").status == 200


def test_node_with_an_unreadable_ledger_is_not_ready():
    command = create_patched_command(
        "from fedkin.ledger.database import Database\n"
        "Database.is_unreadable = property(lambda _: True, lambda *_: None)"
    )
    with contextlib.closing(LocalCluster(1, node_command=command)) as cluster:
        cluster.start_node(0, wait=False)
        wait_until(lambda: cluster._fetch_page(0, "/servingz"), "the node serves", 300)
        wait_until(lambda: "repair_scan_finished" in cluster.get_log_path(0).read_text(), "it has scanned")
        assert run_status_command(cluster).returncode == 3


async def test_row_is_rewritten_although_the_writer_has_cached_its_intact_page(tmp_path):
    replica = await create_replica(path := tmp_path / "ledger", 3)
    ((page,),) = run_statement(path, "SELECT rootpage FROM sqlite_master WHERE name = 'client_generation'")
    replica.database._writer.executescript("PRAGMA wal_checkpoint(TRUNCATE); SELECT * FROM client_generation")
    flip_bit(path, page * 4096 - 1)
    list(replica.database.iterate_state_checks())
    assert replica.database.has_damaged_rows and await replica.write_checkpoint()
    assert open_replica(path).state == replica.state


async def test_snapshot_without_a_client_is_refused(tmp_path):
    (await create_replica(tmp_path / "sender", 3)).database.export_snapshot(path := tmp_path / "snapshot")
    run_statement(path, "DELETE FROM clients WHERE rowid = (SELECT max(rowid) FROM clients)")
    with pytest.raises(sqlite3.DatabaseError, match="table clients is missing"):
        await open_replica(tmp_path / "receiver").install_snapshot(path)


def test_two_senders_with_a_damaged_row_restore_a_wiped_node():
    with LocalCluster(3) as cluster:
        client = create_synced_client(cluster)
        paths = [cluster.get_data_directory(index) / "ledger.sqlite" for index in range(3)]
        wait_until(lambda: all(count_models(path) == 2 for path in paths), "the nodes have a checkpoint")
        wait_until(
            lambda: all(path.with_name("trim-bound.1").exists() for path in paths), "the log is trimmed", 60
        )
        cluster.wipe_node(2)
        for path in paths[:2]:
            flip_last_bit(path, "clients")
        cluster.start_node(2)
        for index in range(2):
            wait_until(
                lambda index=index: "ledger_rows_damaged" in cluster.get_log_path(index).read_text(), "it", 60
            )
        cluster.wait_until_ready()
        assert wait_until(
            lambda: client.select_node(2).send("GET", "/models/1/lineage").status == 200, "it reads"
        )
