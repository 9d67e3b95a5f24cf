"""SQLite reports a failed read as damage. No node gives up a ledger that may be needed for that reason."""

import contextlib
import errno
import http.client
import os
import shutil
import sqlite3
import subprocess
import sys

import psutil
import pytest

from fedkin.ledger.database.damage import SuspectedDamageError, get_suspicion_path, quarantine_database
from fedkin.ledger.database.tables import FORMAT_VERSION
from fedkin.ledger.replica import open_replica
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.ledger.stored_history import (
    count_models,
)
from tests.ledger.test_database_damage import create_replica, create_synced_client
from tests.ledger.test_integrity import get_root_page


@contextlib.contextmanager
def inject_read_errors(cluster, index):
    paths = cluster.get_data_directory(index).glob("ledger.sqlite*")
    options = ["-e", "trace=pread64", "-e", "inject=pread64:error=EIO", *(f"-P{path}" for path in paths)]
    pid = cluster.get_node_pid(index)
    with subprocess.Popen(["strace", "-f", "-qq", "-o", os.devnull, *options, "-p", str(pid)]) as tracer:
        try:
            yield
        finally:
            tracer.terminate()


@pytest.mark.parametrize("has_quorum", [False, True])
def test_unreadable_ledger_is_given_up_only_while_the_other_nodes_serve(has_quorum):
    with LocalCluster(3) as cluster:
        client = create_synced_client(cluster)
        expected = wait_until(lambda: client.send("GET", "/models/1/lineage").json.get("lineage"), "it reads")
        if not has_quorum:
            cluster.kill_node(2)
        for index in 1, 0:
            wait_until(
                lambda index=index: client.select_node(index).send("GET", "/model").status == 200, "it reads"
            )

        def has_node_exited():
            """SQLite reads its cached pages again after a write of another connection."""
            path = cluster.get_data_directory(0) / "ledger.sqlite"
            with contextlib.closing(sqlite3.connect(path, timeout=60)) as connection:
                connection.execute(f"PRAGMA user_version = {FORMAT_VERSION}")
            with contextlib.suppress(OSError, http.client.HTTPException):
                assert client.send("GET", "/model").status in (200, 503)
            return not cluster.is_node_running(0)

        with inject_read_errors(cluster, 0):
            wait_until(has_node_exited, "the node exits", 90)
        if has_quorum:
            wait_until(lambda: client.select_node(1).send("GET", "/model").status == 200, "the others serve")
        cluster.start_node(0)
        assert (cluster.get_data_directory(0) / "damaged").exists() == has_quorum
        wait_until(
            lambda: client.send("GET", "/models/1/lineage").json.get("lineage") == expected, "it reads"
        )


async def test_start_without_a_quorum_keeps_an_unreadable_file(tmp_path, monkeypatch):
    original = await create_replica(path := tmp_path / "ledger", 3)
    original.database.close()
    get_suspicion_path(path).touch()

    def fail_read(*arguments):
        raise OSError(errno.EIO, os.strerror(errno.EIO))

    with monkeypatch.context() as patch, pytest.raises(SuspectedDamageError, match="Input/output error"):
        patch.setattr(os, "pread", fail_read)
        open_replica(path, 3)
    assert open_replica(path, 3).state == original.state
    assert not get_suspicion_path(path).exists()


async def test_start_without_a_quorum_replaces_a_readable_file_with_a_damaged_page(tmp_path):
    (await create_replica(path := tmp_path / "ledger", 3)).database.close()
    content, page = bytearray(path.read_bytes()), get_root_page(path, "federations")
    content[page] = bytes(len(content[page]))
    path.write_bytes(content)
    assert open_replica(path, 3).synced_position == 0
    assert (tmp_path / "damaged/ledger").read_bytes() == content
    assert not get_suspicion_path(path).exists()


def test_quarantine_overwrites_no_earlier_one(tmp_path):
    expected = {
        "damaged": ["ledger", "ledger-wal"],
        "damaged/2": ["ledger"],
        "damaged/3": ["ledger", "ledger-wal"],
    }
    for directory_name, file_names in expected.items():
        for file_name in file_names:
            (tmp_path / file_name).write_text(directory_name)
        assert quarantine_database(tmp_path / "ledger") == tmp_path / directory_name
    for directory_name, file_names in expected.items():
        contents = {path.name: path.read_text() for path in (tmp_path / directory_name).glob("ledger*")}
        assert contents == dict.fromkeys(file_names, directory_name)


def start_with_intermittent_read_errors(directory):
    """One read covers the whole file, so only SQLite's many small reads meet an error."""
    options = ["-e", "trace=pread64", "-e", "inject=pread64:error=EIO:when=8+8"]
    options += [f"-P{directory}/ledger.sqlite{suffix}" for suffix in ("", "-wal")]
    command = [sys.executable, "-m", "fedkin", "serve", "--config", directory.with_name("node.toml")]
    with subprocess.Popen(["strace", "-qq", "-o", os.devnull, *options, *command]) as tracer:
        try:
            wait_until(lambda: tracer.poll() or (directory / "damaged").exists(), "the start ends", 120)
        finally:
            with contextlib.suppress(psutil.NoSuchProcess):
                for child in [] if tracer.poll() else psutil.Process(tracer.pid).children(recursive=True):
                    child.kill()


def test_intermittent_read_errors_discard_no_ledger_while_no_peer_has_one():
    with LocalCluster(3) as cluster:
        create_synced_client(cluster)
        for index in range(3):
            cluster.stop_node(index)
        directory = cluster.get_data_directory(0)
        start_with_intermittent_read_errors(directory)
        assert not (directory / "damaged").exists()
        assert get_suspicion_path(directory / "ledger.sqlite").exists()


def test_majority_with_damaged_pages_copies_the_ledger_of_the_remaining_node():
    with LocalCluster(3) as cluster:
        client = create_synced_client(cluster)
        paths = [cluster.get_data_directory(index) / "ledger.sqlite" for index in range(3)]
        wait_until(lambda: count_models(paths[2]) == 2, "node 2 has a checkpoint")
        for index in range(3):
            cluster.stop_node(index)
        for path in paths[:2]:
            page, content = get_root_page(path, "federations"), bytearray(path.read_bytes())
            content[page] = bytes(len(content[page]))
            path.write_bytes(content)
        for index in range(3):
            cluster.start_node(index, wait=False)
        cluster.wait_until_ready()
        assert [path.with_name("damaged").exists() for path in paths] == [True, True, False]
        wait_until(lambda: client.send("GET", "/models/1/lineage").status == 200, "it reads")


OPEN_BESIDE_A_QUORUM = """
import pathlib, sys
from fedkin.ledger.replica import open_replica
assert open_replica(pathlib.Path(sys.argv[1]), 3, has_quorum=lambda: True).synced_position == 0
"""


@pytest.mark.parametrize("suffix", ["", "-wal"])
async def test_file_that_is_unreadable_at_the_start_is_replaced_beside_a_quorum(tmp_path, suffix):
    """The injection ends once the file is replaced, since it covers only the first read."""
    (tmp_path / "open").mkdir()
    replica = await create_replica(tmp_path / "open/ledger", 3)
    path = shutil.copytree(tmp_path / "open", tmp_path / "killed") / "ledger"
    replica.database.close()
    options = ["-e", "trace=read,pread64", "-e", "inject=read,pread64:error=EIO:when=1", f"-P{path}{suffix}"]
    command = [sys.executable, "-c", OPEN_BESIDE_A_QUORUM, path]
    subprocess.run(["strace", "-f", "-qq", "-o", os.devnull, *options, *command], check=True)
    assert (tmp_path / "killed/damaged/ledger").exists()
