"""Writes a release's archive: `python -m tests.compatibility.write_release_fixture VERSION`.

It holds a five-node cluster that was killed while `DOWN_NODE` lacked the last uploads. It has one
federation for each encoding with client state directories and a backup file, and one with a store agent's
state directory. Its tokens belong to no real cluster. Never write an existing archive again.
"""

import asyncio
import contextlib
import os
import shutil
import sys
import tempfile
from pathlib import Path

import msgspec
import numpy as np
import polars as pl

from fedkin import AsyncClient, Client
from fedkin.client.admin import AdminClient
from fedkin.client.credentials import save_credentials
from fedkin.testing import LocalCluster
from tests.compatibility.write_cluster_fixture import RecordedSync, create_parameters, wait_for_ready_nodes
from tests.compatibility.write_store_fixture import PRODUCTS, create_history
from tests.transfer.commands import run_command

ENCODINGS = ["float32", "int8"]
"""Each is also the name of a federation."""
CLIENT_IDS = list("abcd")
REVOKED_ID = "revoked"
NODE_COUNT = 5
DOWN_NODE = 1
BACKUP_SEQUENCE = 2
OUTBOX_SEQUENCE = 4


def get_credentials_path(directory, federation, client_id):
    return directory / f"{federation}-{client_id}.toml"


def get_client_paths(directory, federation, client_id):
    """Return the credentials file and the state directory."""
    path = get_credentials_path(directory, federation, client_id)
    return path, path.with_suffix(".state")


def run_store_cycle(directory):
    os.utime(directory / "sales.csv", (0, 0))  # Saves the wait for its writer.
    with contextlib.chdir(directory):
        files = ["--credentials", "store.toml", "--sales", "sales.csv", "--catalog", "catalog.csv"]
        return run_command(None, "store", "run", *files, "--once")


def write_store(cluster):
    directory, (history, _) = cluster.directory, create_history(60, 0)
    dates = history.start_date + np.arange(60).repeat(len(PRODUCTS))
    sales = pl.DataFrame({"date": dates, "product": PRODUCTS * 60, "units": history.units.ravel()})
    sales.write_csv(directory / "sales.csv")
    pl.DataFrame({"product": PRODUCTS}).write_csv(directory / "catalog.csv")
    catalog_options = ["--catalog", directory / "catalog.csv", "--model-size", "tiny"]
    run_command(cluster, "federation", "create", "demand", *catalog_options)
    run_command(cluster, "client", "enroll", "demand", "store", "--output-directory", directory)
    run_store_cycle(directory)


def sync_clients(directory, syncs, sequence):
    for federation in ENCODINGS:
        for client_id in CLIENT_IDS:
            with Client.from_credentials(*get_client_paths(directory, federation, client_id)) as client:
                model = client.sync(create_parameters(client_id, sequence))
            syncs[federation].append(RecordedSync(model.receipt, model.version, model.digest, model.lineage))


async def interrupt_uploads(cluster):
    """Leave an upload of client a in each federation's outbox, unseen by the nodes, and kill the nodes."""
    async with contextlib.AsyncExitStack() as stack:
        paths = [get_client_paths(cluster.directory, federation, "a") for federation in ENCODINGS]
        clients = [await stack.enter_async_context(AsyncClient.from_credentials(*each)) for each in paths]
        for client in clients:
            await client.get_model()
        running_nodes = [index for index in range(NODE_COUNT) if index != DOWN_NODE]
        for index in running_nodes:
            cluster.pause_node(index)
        for client in clients:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(client.sync(create_parameters("a", OUTBOX_SEQUENCE)), 1)
        for index in running_nodes:
            cluster.kill_node(index)


def write_fixture(directory):
    syncs = {federation: [] for federation in ENCODINGS}
    # etcd stores its peer ports, so they are fixed, and below the kernel's range of ephemeral ports.
    with (
        LocalCluster(NODE_COUNT, directory=directory, first_port=22_500) as cluster,
        AdminClient.from_file(cluster.admin_path) as admin,
    ):
        write_store(cluster)
        for federation in ENCODINGS:
            cluster.create_federation(federation, create_parameters("", 0), encoding=federation)
            for credentials in admin.enroll_clients(federation, [*CLIENT_IDS, REVOKED_ID]):
                save_credentials(
                    credentials, get_credentials_path(directory, federation, credentials.client_id)
                )
        for sequence in range(1, BACKUP_SEQUENCE + 1):
            sync_clients(directory, syncs, sequence)
        for federation in ENCODINGS:
            run_command(cluster, "federation", "backup", federation, directory / f"{federation}.backup")
            admin.revoke_client(federation, REVOKED_ID)
        cluster.kill_node(DOWN_NODE)
        wait_for_ready_nodes(cluster, NODE_COUNT - 1)
        sync_clients(directory, syncs, BACKUP_SEQUENCE + 1)
        asyncio.run(interrupt_uploads(cluster))
    (directory / "expected.json").write_bytes(msgspec.json.encode(syncs))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        write_fixture(Path(name))
        # etcd preallocates its log file, and the next one as *.tmp. A record can end with zeros.
        for path in Path(name).rglob("*.wal"):
            os.truncate(path, len(path.read_bytes().rstrip(b"\0")) + 4096)
        for path in [*Path(name).rglob("node.log"), *Path(name).rglob("*.tmp")]:
            path.unlink()
        os.utime(Path(name, "sales.csv"))  # A zip file has no dates before 1980.
        archive_path = Path(__file__).with_name(f"{sys.argv[1]}.zip")
        archive_path.touch(exist_ok=False)
        shutil.make_archive(str(archive_path.with_suffix("")), "zip", name)
