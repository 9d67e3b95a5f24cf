"""A running node rewrites damaged rows of its state from memory."""

import contextlib
import sqlite3

import pytest

from fedkin.ledger.database.damage import DamagedDatabaseError
from fedkin.protocol.errors import ConfigurationError
from fedkin.server.maintenance.history import verify_history
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.ledger.stored_history import count_models, flip_bit
from tests.ledger.test_database_damage import create_replica, create_synced_client, flip_last_bit
from tests.ledger.test_replica import open_replica


def run_statement(path, statement):
    with contextlib.closing(sqlite3.connect(path, timeout=60)) as connection, connection:
        return connection.execute(statement).fetchall()


DAMAGES = {
    **{
        table: lambda path, table=table: flip_last_bit(path, table)
        for table in ("cluster", "definitions", "federations", "clients", "client_generation")
    },
    "client_key": lambda path: run_statement(
        path, "UPDATE clients SET client_index = 64 WHERE client_index = 1"
    ),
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


@pytest.mark.parametrize("has_damaged_row", [False, True])
async def test_damaged_page_blocks_a_shrink_and_stops_no_node(tmp_path, has_damaged_row):
    (await create_replica(path := tmp_path / "ledger", 3)).database.close()
    ((page,),) = run_statement(path, "SELECT rootpage FROM sqlite_master WHERE name = 'clients'")
    replica = open_replica(path)
    if has_damaged_row:
        flip_last_bit(path, "definitions")
        run_statement(path, "PRAGMA wal_checkpoint(TRUNCATE)")
    flip_bit(path, (page - 1) * 4096, 7)  # In the page's type.
    with pytest.raises(ConfigurationError, match="cannot read ledger"):
        await verify_history(replica)
    assert await replica.write_checkpoint()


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
