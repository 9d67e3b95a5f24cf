"""Damage that no row's checksum shows replaces the file."""

import contextlib
import errno
import os
import resource
import shutil
import sqlite3
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock

import msgspec
import pytest

from fedkin.ledger import replica as replica_module
from fedkin.ledger.records import FORMAT_VERSION, decode_entry
from fedkin.ledger.rules.imports import CLIENT_DECODER
from fedkin.ledger.rules.validation import VALIDATION_ERRORS
from fedkin.ledger.state import ClientRow
from fedkin.protocol.errors import FedkinError
from fedkin.protocol.schema import compute_digest
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import RawClient, create_parameters
from tests.ledger.records import LedgerDriver
from tests.ledger.stored_history import (
    count_models,
)
from tests.ledger.test_database_damage import create_replica
from tests.ledger.test_replica import add_syncs, open_replica
from tests.server.test_side_failures import sync_model

PAGE_BYTES = 4096
WITHOUT_ROUTINE_CHECK = """
from fedkin.cli import main
from fedkin.ledger.database import database
database.MAX_ROUTINE_CHECK_BYTES = 0
main()
"""


def get_root_page(path, name):
    with contextlib.closing(sqlite3.connect(path)) as connection:
        ((page,),) = connection.execute("SELECT rootpage FROM sqlite_master WHERE name = ?", (name,))
    return slice((page - 1) * PAGE_BYTES, page * PAGE_BYTES)


@pytest.mark.parametrize(
    ("text", "offset", "mask"),
    [
        (b"CREATE TABLE cluster", 2, 0x80),
        (b"client_index INTEGER, padding", 22, 1),
        (b"SQLite format", 18, 4),
        (b"SQLite format", 47, 1),
    ],
)
async def test_file_with_a_damaged_header_or_schema_is_replaced(tmp_path, text, offset, mask):
    (await create_replica(path := tmp_path / "ledger", 2)).database.close()
    content = bytearray(path.read_bytes())
    content[content.index(text) + offset] ^= mask
    path.write_bytes(content)
    assert replica_module.open_replica(path, 3).state.cluster.position == 0
    assert (tmp_path / "damaged" / "ledger").read_bytes() == content


def test_copy_whose_pages_date_from_different_times_is_replaced():
    with LocalCluster(3, node_command=[sys.executable, "-c", WITHOUT_ROUTINE_CHECK]) as cluster:
        cluster.create_federation("f", create_parameters(size=10))
        client, data_path = RawClient.enroll(cluster, "f"), cluster.get_data_directory(0)
        path, contents = data_path / "ledger.sqlite", []
        for sequences in ([1], [2, 3]):
            if contents:
                cluster.start_node(0)
            for sequence in sequences:
                sync_model(client, sequence)
            wait_until(lambda count=sequence: count_models(path) == count, "node 0 has a checkpoint")
            expected = client.send("GET", f"/models/{sequences[0]}/lineage").json
            cluster.stop_node(0)
            page = get_root_page(path, "history_manifest")
            contents.append(bytearray(path.read_bytes()))
        contents[1][page] = contents[0][page]
        path.write_bytes(contents[1])
        shutil.copytree(data_path.rename(cluster.directory / "original"), data_path)
        cluster.start_node(0)
        assert client.send("GET", "/models/2/lineage").json == expected


@pytest.mark.parametrize("depth", [10**6] if sys.version_info >= (3, 14) else [5000, 10**6])
def test_deeply_nested_entry_or_row_is_invalid(depth):
    nested = msgspec.Raw(b"\x91" * depth + b"\xc0")
    with pytest.raises(ValueError, match="nested too deeply"):
        decode_entry(msgspec.msgpack.encode([FORMAT_VERSION, b"", [], nested]))
    row = msgspec.msgpack.encode([*msgspec.structs.astuple(ClientRow("a", 0, None, 1)), nested])
    with pytest.raises(VALIDATION_ERRORS):
        CLIENT_DECODER.decode(row)


async def test_lookup_waits_for_a_free_descriptor(tmp_path):
    replica = await create_replica(tmp_path / "ledger", 1)
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    with ThreadPoolExecutor(1) as executor:
        resource.setrlimit(resource.RLIMIT_NOFILE, (0, limits[1]))
        try:
            lookup = executor.submit(replica.find_uploads, [1])
            time.sleep(0.5)
        finally:
            resource.setrlimit(resource.RLIMIT_NOFILE, limits)
        assert lookup.result()[0].digest == compute_digest(b"a/1")


def test_start_on_a_full_disk_names_the_cause(tmp_path):
    """A limit on the file size makes SQLite fail to extend its shared-memory file, as a full disk does."""
    open_replica(path := tmp_path / "ledger").database.close()
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (1024, limits[1]))
    try:
        with pytest.raises(FedkinError, match="disk is full"):
            open_replica(path)
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)


def test_start_with_a_write_error_does_not_report_a_full_disk(tmp_path):
    open_replica(path := tmp_path / "ledger").database.close()
    script = f"import pathlib, fedkin.ledger.database as module; module.Database(pathlib.{path!r}, 3)"
    options = ["-e", "trace=pwrite64", "-e", "inject=pwrite64:error=EIO", f"-P{path}-shm"]
    command = ["strace", "-qq", "-o", os.devnull, *options, sys.executable, "-c", script]
    message = subprocess.run(command, capture_output=True, text=True).stderr.splitlines()[-1]
    assert f"cannot open {path}, because a write failed" in message


@pytest.mark.parametrize("error_number", [errno.EDQUOT, errno.EIO])
async def test_checkpoint_is_repeated_after_a_write_error_only_if_the_quota_is_exhausted(
    tmp_path, monkeypatch, error_number
):
    """SQLite reports a limit on the file size as it does both errors."""
    replica = open_replica(tmp_path / "ledger")
    add_syncs(LedgerDriver(3, replica.machine), [1])
    monkeypatch.setattr(os, "posix_fallocate", Mock(side_effect=OSError(error_number, "refused")))
    monkeypatch.setattr(replica_module, "_logger", Mock())  # The limit also applies to the captured output.
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (1024, limits[1]))
    try:
        with (
            pytest.raises(sqlite3.OperationalError) if error_number == errno.EIO else contextlib.nullcontext()
        ):
            assert not await replica.write_checkpoint()
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    assert await replica.write_checkpoint()
    assert open_replica(tmp_path / "ledger").state == replica.state
