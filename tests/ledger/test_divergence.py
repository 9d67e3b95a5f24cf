"""A node whose ledger differs from the quorum's does not answer."""

import asyncio
import contextlib
import functools
import http.client
import os
import shutil
import signal
import sqlite3
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec
import psutil
import pytest

from fedkin.cluster.etcd.process import connect_to_members
from fedkin.cluster.replica_check import DigestReply, ReplicaCheck
from fedkin.ledger.database import Database
from fedkin.ledger.database.checkpoints import read_state
from fedkin.ledger.database.clients import copy_clients, write_clients
from fedkin.ledger.database.damage import DamagedDatabaseError, decode_row, encode_row
from fedkin.ledger.database.tables import ClusterRow
from fedkin.ledger.ledger import Ledger
from fedkin.ledger.log.embedded import EmbeddedLog
from fedkin.ledger.log.interface import LogUnavailableError
from fedkin.ledger.records import (
    FORMAT_VERSION,
    CredentialChange,
    CredentialRecord,
    IncarnationRecord,
    LevelRecord,
    encode_entry,
    encode_record,
)
from fedkin.protocol.errors import ConfigurationError
from fedkin.server.node import Node
from fedkin.testing import LocalCluster
from fedkin.testing.local_cluster import NodeStartError
from fedkin.testing.node_process import wait_until
from tests.cluster.test_member_changes import move_nodes
from tests.http.raw_client import create_parameters
from tests.ledger.records import LedgerDriver
from tests.ledger.stored_history import (
    count_uploads,
)
from tests.ledger.test_replica import add_syncs, open_replica
from tests.server.test_slow_blends import create_patched_command, enroll_client

# Digests cover the state only once the file `upgraded` exists, and the log is full until `writable` does.
UPGRADE_WITH_A_FULL_LOG = """
import pathlib
from fedkin.ledger import levels

directory = pathlib.Path({directory!r})
if not (directory / "upgraded").exists():
    levels.MAX_LEVEL = 1

from fedkin.ledger.etcd.log import EtcdLog, LogUnavailableError

async def append(*arguments, original=EtcdLog.append):
    if not (directory / "writable").exists():
        raise LogUnavailableError("the quota is exceeded")
    await original(*arguments)

async def trim(*arguments, original=EtcdLog.trim):
    await original(*arguments)
    (directory / "trimmed").touch()

if (directory / "upgraded").exists():
    EtcdLog.append, EtcdLog.trim = append, trim
else:
    from fedkin.cluster.replica_check import ReplicaCheck
    levels.FORMATS_BY_LEVEL[1] = levels.FORMATS_BY_LEVEL[1]._replace(log_entry=5)
    ReplicaCheck._is_digest_sufficient = lambda check: True
"""
# Until the file `corrected` exists, the erasures of node 2 keep the model.
OTHER_ERASURE_RULE = """
import pathlib, sys
from fedkin.ledger.rules import erasure

def apply_erasure(state, changes, record, original=erasure.apply_erasure):
    client = state.federations[record.federation].clients[record.client_id]
    model, outcome = client.model, original(state, changes, record)
    client.model = model
    return outcome

if "node-2" in sys.argv[-1] and not pathlib.Path({marker_path!r}).exists():
    erasure.apply_erasure = apply_erasure
"""


def sync_client(cluster, nonce):
    return cluster.create_client("chain", f"store-{nonce}", timeout_s=60).sync(
        create_parameters(nonce, size=4)
    )


def is_member_running(cluster, index):
    """A starting node first runs `etcd --version`."""
    with contextlib.suppress(psutil.Error):
        return (pid := cluster.get_etcd_pid(index)) and len(psutil.Process(pid).cmdline()) > 2
    return False


def add_to_last_upload_id(cluster, index):
    """Stops the node."""
    path = cluster.get_data_directory(index) / "ledger.sqlite"
    with contextlib.closing(sqlite3.connect(path)) as connection, connection:
        wait_until(lambda: count_uploads(path), "it is checkpointed")
        cluster.stop_node(index)
        row = decode_row("cluster", connection.execute("SELECT data FROM cluster").fetchone()[0], ClusterRow)
        row.cluster.last_upload_id += 1
        connection.execute("UPDATE cluster SET data = ?", (encode_row(row),))


async def trim_first_entry(config):
    with contextlib.closing(connect_to_members(config)[config.node_index]) as connection:
        await connection.call("KV/Compact", 30, revision=3)


def assert_rebuilt_after_exit(cluster, index):
    wait_until(lambda: not cluster.is_node_running(index), "the node stops", 30)
    assert "differs from a quorum's ledger" in cluster.get_log_tail(index)
    cluster.start_node(index)
    assert (cluster.get_data_directory(index) / "damaged" / "ledger.sqlite").exists()
    cluster.kill_node(0)
    assert sync_client(cluster, 100).version == 1


async def test_checkpoint_with_rows_of_a_later_one_is_damaged(tmp_path):
    """SQLite lays the frames before a damaged one over a database that has the later frames already."""
    path, wal_path = tmp_path / "ledger", tmp_path / "ledger-wal"
    replica = open_replica(path)
    driver = LedgerDriver(3, replica.machine)
    add_syncs(driver, range(1, 3))
    await replica.write_checkpoint()
    replica.database._writer.execute("PRAGMA wal_checkpoint(TRUNCATE)")
    driver.report_clock(0, 1.0)
    await replica.write_checkpoint()
    early_frames = wal_path.read_bytes()
    add_syncs(driver, range(3, 5))
    await replica.write_checkpoint()
    replica.database.close()
    wal_path.write_bytes(early_frames)
    with pytest.raises(DamagedDatabaseError), contextlib.closing(Database(path, 3)) as database:
        database.load_state()


async def test_copy_below_the_write_ahead_log_of_a_later_crash_is_damaged(tmp_path):
    """A copy from a clean stop has no write-ahead log, so a restore in place keeps the existing one."""
    path, wal_path = tmp_path / "ledger", tmp_path / "ledger-wal"
    replica = open_replica(path)
    driver, contents = LedgerDriver(3, replica.machine), []
    for sequences in (range(1, 3), range(3, 5)):
        add_syncs(driver, sequences)
        await replica.write_checkpoint()
        replica.database._writer.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        contents.append(path.read_bytes())
    driver.report_clock(0, 1.0)
    await replica.write_checkpoint()
    late_frames = wal_path.read_bytes()
    replica.database.close()
    path.write_bytes(contents[0])
    wal_path.write_bytes(late_frames)
    with (
        pytest.raises(DamagedDatabaseError, match="different checkpoints"),
        contextlib.closing(Database(path, 3, is_copy=True)) as database,
    ):
        database.load_state()


def test_node_that_assigns_other_upload_ids_stops_and_is_rebuilt():
    with LocalCluster(3) as cluster:
        cluster.create_federation("chain", create_parameters(size=4))
        sync_client(cluster, 1)
        add_to_last_upload_id(cluster, 2)
        cluster.start_node(2, wait=False)
        assert_rebuilt_after_exit(cluster, 2)


def test_node_whose_rule_writes_another_client_state_stops_and_is_rebuilt(tmp_path):
    marker_path = tmp_path / "corrected"
    command = create_patched_command(OTHER_ERASURE_RULE.format(marker_path=str(marker_path)))
    with LocalCluster(3, node_command=command, node_settings={"max_stale_read_s": 1}) as cluster:
        cluster.create_federation("chain", create_parameters(size=4))
        sync_client(cluster, 1)
        marker_path.touch()
        cluster.admin.erase_client("chain", "store-1", confirm="store-1")
        assert_rebuilt_after_exit(cluster, 2)


@pytest.mark.parametrize("difference", [None, "token", "partition", "min_base_version", "model"])
async def test_finalization_compares_all_clients(tmp_path, difference):
    """The second replica has restarted, and may have diverged while two releases applied the log."""
    original = open_replica(tmp_path / "ledger")
    add_syncs(LedgerDriver(3, original.machine), (1, 2))
    await original.write_checkpoint()
    restarted = open_replica(tmp_path / "ledger")
    client = restarted.state.federations["f"].clients["a"]
    if difference == "token":
        client.token_hash = None
    elif difference == "partition":
        client.partition = "north"
    elif difference == "min_base_version":
        client.min_base_version = 1
    elif difference == "model":
        client.model = None
    for replica in (original, restarted):
        ledger, cluster = Ledger(Mock(), replica, Mock(), Mock()), replica.state.cluster
        cluster.level, cluster.digest = 1, bytes(32)
        for node in cluster.nodes:
            node.max_level = 2
        ledger._apply_entry(cluster.position + 1, encode_entry(b"", [encode_record(LevelRecord(2))], 7))
        assert cluster.level == 2
    assert (original.state.cluster.digest == restarted.state.cluster.digest) == (difference is None)


@pytest.mark.parametrize("difference", [None, "token", "version", "round_id", "phase"])
async def test_first_entry_after_an_upgrade_compares_the_earlier_state(tmp_path, difference):
    """The second replica has restarted, and may have diverged under an earlier release."""
    original = open_replica(tmp_path / "ledger")
    add_syncs(LedgerDriver(3, original.machine), (1, 2))
    await original.write_checkpoint()
    restarted = open_replica(tmp_path / "ledger")
    federation = restarted.state.federations["f"]
    client = federation.clients["a"]
    if difference == "token":
        client.token_hash = None
    elif difference == "version":
        client.model = msgspec.structs.replace(client.model, version=1)
    elif difference == "round_id":
        client.upload = msgspec.structs.replace(client.upload, round_id=1)
    elif difference == "phase":
        federation.lifecycle.phase = "suspended"
    digests, record = [], msgspec.Raw(encode_record(IncarnationRecord(0, 0, 1)))
    for replica in (original, restarted):
        ledger, cluster = Ledger(Mock(), replica, Mock(), Mock()), replica.state.cluster
        for format_version in (5, 6, 5):
            ledger._apply_entry(cluster.position + 1, msgspec.msgpack.encode((format_version, b"", [record])))
            digests.append(cluster.digest)
    assert digests[0] == digests[3]
    assert (digests[1:3] == digests[4:]) == (digests[2] == digests[5]) == (difference is None)


async def run_check_of_diverged_node(tmp_path, is_log_full):
    """The peers have the same digest at position 1, and another state. Return the first verdict."""
    replica, log = open_replica(tmp_path / "ledger"), EmbeddedLog(tmp_path / "log")
    await log.append(
        msgspec.msgpack.encode((3, b"", [msgspec.Raw(encode_record(IncarnationRecord(0, 0, 1)))])), 60
    )
    if is_log_full:
        log.append = AsyncMock(side_effect=LogUnavailableError("the quota is exceeded"))

    async def call_peer(index, request, reply_type, timeout_s):
        return DigestReply(b"" if request.position == 1 else bytes(32)), ()

    check = ReplicaCheck(Mock(node_index=0, node_count=3, call=call_peer), replica, tmp_path / "ledger")
    ledger = Ledger(log, replica, Mock(), Mock())
    tasks = list(map(asyncio.create_task, (check.wait_until_confirmed(), check.run(ledger), ledger.run())))
    done, pending = await asyncio.wait(tasks, timeout=60, return_when=asyncio.FIRST_COMPLETED)
    for task in pending:
        task.cancel()
    _, error, _ = await asyncio.gather(*tasks, return_exceptions=True)
    await log.close()
    if tasks[0] in done:
        return "serving" if ledger.is_state_confirmed else "joined"
    return "diverged" if isinstance(error, DamagedDatabaseError) else error


@pytest.mark.parametrize("is_log_full", [False, True])
async def test_digest_of_an_earlier_release_lets_no_node_serve(tmp_path, is_log_full):
    """A node must join to trim a full log."""
    expected = "joined" if is_log_full else "diverged"
    assert await run_check_of_diverged_node(tmp_path, is_log_full) == expected


def test_diverged_node_does_not_answer_while_the_log_is_full(tmp_path):
    command = create_patched_command(UPGRADE_WITH_A_FULL_LOG.format(directory=str(tmp_path)))
    with LocalCluster(3, node_command=command) as cluster:
        client = enroll_client(cluster).select_node(2)
        path = cluster.get_data_directory(2) / "ledger.sqlite"
        with contextlib.closing(sqlite3.connect(path)) as connection, connection:
            wait_until(lambda: connection.execute("SELECT data FROM clients").fetchall(), "a row")
            cluster.stop_node(0)
            cluster.admin.update_settings("f", {"neighbor_count": 7})  # Node 0 applies it after the upgrade.
            for index in (1, 2):
                cluster.stop_node(index)
            (stored,) = read_state(connection, path, 3).federations["f"].clients_by_index
            stored.base_version = 7
            write_clients(connection, copy_clients([stored]), {stored.table.federation_id})
        (tmp_path / "upgraded").touch()
        for index in range(3):
            cluster.start_node(index, wait=False)

        def assert_refusal_and_check(is_finished):
            with contextlib.suppress(OSError, http.client.HTTPException):
                assert client.send("GET").status == 503
            return is_finished

        wait_until(
            lambda: assert_refusal_and_check((tmp_path / "trimmed").exists()), "the log is trimmed", 120
        )
        (tmp_path / "writable").touch()
        wait_until(lambda: assert_refusal_and_check(not cluster.is_node_running(2)), "the node stops")
        cluster.start_node(2)
        assert client.send("GET").json["version"] == 0


def test_ledger_of_another_cluster_is_never_served():
    with LocalCluster(3) as other_cluster, LocalCluster(3) as cluster:
        for each in (other_cluster, cluster):
            each.create_federation("chain", create_parameters(size=4))
        for nonce in range(30):
            sync_client(other_cluster, nonce)
        other_cluster.stop_node(2)
        cluster.wipe_node(2)
        for path in other_cluster.get_data_directory(2).glob("ledger.sqlite*"):
            shutil.copy(path, cluster.get_data_directory(2))
        # Without its history, the file would be replaced as damaged before any digest is compared.
        shutil.copytree(*(each.get_data_directory(2) / "ledger-history" for each in (other_cluster, cluster)))
        cluster.start_node(2, wait=False)
        wait_until(lambda: not cluster.is_node_running(2), "the node stops", 30)
        assert cluster.get_log_path(2).read_text().count("node_serving") == 1
        assert_rebuilt_after_exit(cluster, 2)


def test_copies_are_suspended_although_a_node_with_an_empty_disk_serves_first():
    with LocalCluster(3) as cluster:
        cluster.create_federation("chain", create_parameters(size=4))
        for index in range(3):
            cluster.stop_node(index)
        for index in (0, 1):
            copy_path = shutil.copytree(
                cluster.get_data_directory(index), cluster.directory / f"copy-{index}"
            )
            cluster.wipe_node(index)
            copy_path.replace(cluster.get_data_directory(index))
        cluster.wipe_node(2)
        for index in range(3):
            cluster.start_node(index, wait=False)
        wait_until(lambda: is_member_running(cluster, 1), "node 1 starts etcd", 120)
        os.kill(cluster.get_node_pid(1), signal.SIGSTOP)
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: cluster.is_node_ready(2), "node 2 serves", 20)
        os.kill(cluster.get_node_pid(1), signal.SIGCONT)
        cluster.wait_until_ready()
        assert cluster.admin.get_phase("chain").phase == "suspended"


def test_one_node_refuses_a_log_that_ends_before_its_ledger():
    with LocalCluster(1) as cluster:
        cluster.create_federation("chain", create_parameters(size=4))
        sync_client(cluster, 1)
        data_path = cluster.get_data_directory(0)
        wait_until(lambda: count_uploads(data_path / "ledger.sqlite"), "it is checkpointed")
        cluster.kill_node(0)
        with contextlib.closing(sqlite3.connect(data_path / "etcd" / "log.sqlite")) as connection, connection:
            connection.execute("DELETE FROM entries WHERE position > 1")
        cluster.start_node(0, wait=False)
        with pytest.raises(NodeStartError, match="before the ledger's position"):
            cluster.wait_until_ready(timeout_s=60)


def test_moved_node_is_ready_before_the_others_restart():
    with LocalCluster(3) as cluster:
        cluster.create_federation("chain", create_parameters(size=4))
        cluster.wipe_node(2)
        move_nodes(cluster, [2])
        cluster.start_node(2)
        cluster.kill_node(0)
        assert sync_client(cluster, 1).version == 1


def test_node_exports_once_the_peer_that_differed_has_lost_its_ledger():
    with LocalCluster(3) as cluster:
        cluster.create_federation("chain", create_parameters(size=4))
        sync_client(cluster, 1)
        asyncio.run(trim_first_entry(cluster.configs[0]))
        cluster.kill_node(2)
        add_to_last_upload_id(cluster, 1)
        cluster.start_node(1, wait=False)
        wait_until(lambda: "ledger_differs_from_peers" in cluster.get_log_tail(0), "node 0 is disputed", 60)
        cluster.kill_node(1)
        for path in cluster.get_data_directory(1).glob("ledger.sqlite*"):
            path.unlink()
        cluster.start_node(1, wait=False)
        cluster.wait_until_ready([1, 0], timeout_s=60)
        assert "snapshot_installed" in cluster.get_log_path(1).read_text()
        assert sync_client(cluster, 2).version == 1


async def test_superseded_node_applies_the_whole_entry_before_it_exits(tmp_path):
    """A checkpoint may still be written while the node exits."""
    replica, node = open_replica(tmp_path / "ledger"), Node.__new__(Node)
    nodes = replica.state.cluster.nodes
    nodes[0].incarnation = 1
    node.config, node.archive, node.stale_reads = SimpleNamespace(node_index=0), Mock(), Mock()
    node.context = SimpleNamespace(incarnation=1, state=replica.state, registry=Mock())
    node._catch_up, node._purge, node.logs = Mock(), Mock(), Mock(is_acting=True)
    records = [IncarnationRecord(0, 1, 7), IncarnationRecord(1, nodes[1].incarnation, 8)]
    entry = encode_entry(bytes(16), list(map(msgspec.msgpack.encode, records)))
    initial_digest = replica.state.cluster.digest
    with contextlib.closing(replica.database), pytest.raises(ConfigurationError, match="another machine"):
        Ledger(Mock(), replica, node, Mock())._apply_entry(1, entry)
    assert nodes[1].incarnation == 8
    assert replica.state.cluster.digest != initial_digest


@pytest.mark.parametrize("format_version", [6, FORMAT_VERSION])
async def test_copy_below_a_write_ahead_log_with_every_client_hides_no_upload(tmp_path, format_version):
    await assert_hidden_uploads_are_damage(tmp_path, [1, 2], [3, 4], format_version)


async def test_copy_below_a_write_ahead_log_hides_no_upload_that_filled_a_gap(tmp_path):
    await assert_hidden_uploads_are_damage(tmp_path, [1, 4], [2, 3], FORMAT_VERSION)


async def assert_hidden_uploads_are_damage(directory, copied_sequences, hidden_sequences, format_version):
    path, wal_path = directory / "ledger", directory / "ledger-wal"
    replica = open_replica(path)
    replica.machine.apply = functools.partial(replica.machine.apply, format_version=format_version)
    driver, contents = LedgerDriver(3, replica.machine), []
    for sequences in (copied_sequences, hidden_sequences):
        add_syncs(driver, sequences)
        await replica.write_checkpoint()
        replica.database._writer.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        contents.append({each: each.read_bytes() for each in (path, *directory.glob("ledger-history/*"))})
    driver.apply(CredentialRecord("f", [CredentialChange(client_id, 1, None) for client_id in "ab"]))
    await replica.write_checkpoint()
    late_frames = wal_path.read_bytes()
    replica.database.close()

    def load_copy(content):
        for file_path, data in content.items():
            file_path.write_bytes(data)
        wal_path.write_bytes(late_frames)
        with contextlib.closing(Database(path, 3, is_copy=True)) as database:
            return database.load_state()

    assert load_copy(contents[1]) == replica.state
    with pytest.raises(DamagedDatabaseError, match=r"differs from its size|another checkpoint"):
        load_copy(contents[0])
