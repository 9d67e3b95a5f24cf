"""What differs between versions of Python and SQLite. `make test-newest` runs these on the newest ones."""

import errno
import functools
import os
import subprocess

import msgspec
import pytest

from fedkin.cluster.etcd import purge as etcd_purge
from fedkin.cluster.network.tls import read_authority
from fedkin.cluster.provision import ClusterDirectory
from fedkin.ledger.client_row import ClientRow
from fedkin.ledger.rules.imports import CLIENT_DECODER
from fedkin.server.maintenance import purge
from fedkin.server.transfer.import_steps import encode_rows
from fedkin.testing import LocalCluster
from tests.http.raw_client import create_parameters
from tests.transfer.commands import resume_federation, run_command


def sync_clients(clients, value):
    return [client.sync(create_parameters(value + index, size=64)) for index, client in enumerate(clients)]


def test_cluster_serves_through_restarts_a_wipe_a_resize_and_a_restore(tmp_path):
    with LocalCluster(3, tls=True) as cluster:
        cluster.create_federation("chain", create_parameters(size=64))
        clients = [cluster.create_client("chain", f"store-{index}", timeout_s=60) for index in range(3)]
        sync_clients(clients, 1)
        cluster.stop_node(0)
        cluster.start_node(0)
        cluster.kill_node(1)
        cluster.start_node(1)
        sync_clients(clients, 2)
        cluster.wipe_node(2)
        cluster.start_node(2)
        sync_clients(clients, 3)
        cluster.resize(5)
        models = sync_clients(clients, 4)
        assert [model.version for model in models] == [4] * 3

        path = str(tmp_path / "chain.backup")
        run_command(cluster, "federation", "backup", "chain", path)
        run_command(cluster, "federation", "restore", path, "--replace", input_text="chain\n")
        resume_federation(cluster, "chain")
        assert [client.get_model().lineage for client in clients] == [model.lineage for model in models]
        assert all(model.version > 4 for model in sync_clients(clients, 5))


def test_clients_accept_a_company_ca_without_key_usage(tmp_path, monkeypatch):
    command = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=root -days 900 -out ca.pem -keyout ca.key"
    subprocess.run(command.split(), cwd=tmp_path, check=True)
    authority, create = read_authority(tmp_path / "ca.pem", tmp_path / "ca.key"), ClusterDirectory.create
    monkeypatch.setattr(
        ClusterDirectory,
        "create",
        lambda *arguments, **options: create(*arguments, **options | {"authority": authority}),
    )
    with LocalCluster(1, tls=True) as cluster:
        cluster.create_federation("chain", create_parameters(size=64))
        assert sync_clients([cluster.create_client("chain", "store", timeout_s=60)], 1)[0].version == 1


async def test_purge_does_not_take_an_unreadable_directory_for_an_empty_one(tmp_path, monkeypatch):
    (tmp_path / "wal").mkdir()

    def raise_error(*arguments):
        raise OSError(errno.EIO, os.strerror(errno.EIO))

    assert_raises = functools.partial(pytest.raises, OSError, match=os.strerror(errno.EIO))
    with monkeypatch.context() as patch:
        patch.setattr(os, "scandir", raise_error)
        patch.setattr(os, "listdir", raise_error)
        with assert_raises():
            etcd_purge._list_wal_files(tmp_path / "wal")
        with assert_raises():
            etcd_purge._list_leftover_files(tmp_path)
        with assert_raises():
            await purge._wait_for_snapshots(tmp_path)


def test_imported_row_reaches_the_log_without_its_unknown_fields():
    """Whether a deeply nested field can be decoded depends on the version of Python, which nodes may mix."""
    client, nested = ClientRow("a", 0, None, 1), msgspec.Raw(b"\x91" * 100 + b"\xc0")
    row = msgspec.msgpack.encode([*msgspec.structs.astuple(client), nested])
    assert list(encode_rows([CLIENT_DECODER.decode(row)])) == [[msgspec.msgpack.encode(client)]]
