"""Writes the clusters that a malformed import has stopped.

It was run once, as it is at commit e2c8342, with the source of 2098167 on PYTHONPATH.
Each has a federation `chain` with two syncs of each client, and a stuck import of a federation `bad`.
"""

import contextlib
import subprocess
import tempfile
import time
from pathlib import Path

from msgspec.structs import replace

from fedkin.client.admin import AdminClient
from fedkin.client.transfer import back_up_federation, restore_federation
from fedkin.client.transfer.backup_file import read_backup
from fedkin.protocol.errors import FedkinError
from fedkin.testing import LocalCluster
from fedkin.testing.local_cluster import NodeStartError
from tests.transfer.backups import change_rows, create_history, rewrite_backup

ARCHIVE_PATH = Path(__file__).with_name("0.2.0-stuck.tar.xz")
# By name, the node count and the change of the backup. They fail in the apply, the checkpoint and the load.
FAULTS = {
    "duplicate-id": (3, change_rows("clients", lambda index, row: replace(row, client_id="aab"[index]))),
    "lineage-version": (1, change_rows("models", lambda index, row: replace(row, version=2**64 - 1))),
    "current-version": (
        1,
        change_rows("clients", lambda index, row: replace(row, model=replace(row.model, version=2**64 - 1))),
    ),
    "reused-index": (
        1,
        change_rows("clients", lambda index, row: replace(row, index=min(index, 1), changed_round_id=index)),
    ),
}


def write_cluster(directory, node_count, change_frame, first_port):
    with LocalCluster(node_count, directory=directory, first_port=first_port) as cluster:
        for name in ("chain", "bad"):
            create_history(cluster, name)
        path = directory / "bad.backup"
        back_up_federation(cluster.admin, "bad", path)
        assert len(list(read_backup(path))) == 3
        cluster.admin.delete_federation("bad", confirm="bad")
        with (
            AdminClient(cluster.endpoints, cluster.admin_token, timeout_s=2) as admin,
            contextlib.suppress(FedkinError),
        ):
            restore_federation(admin, rewrite_backup(path, path, change_frame))
        time.sleep(3)  # For a checkpoint.
        for index in range(node_count):
            cluster.kill_node(index)
        for index in range(node_count):
            cluster.start_node(index, wait=False)
        with contextlib.suppress(NodeStartError):
            cluster.wait_until_ready(timeout_s=30)
            time.sleep(5)
        assert not cluster.is_node_running(0), "the cluster is not stuck"
        print(directory.name, cluster.get_log_tail(0)[-300:])
        for index in range(node_count):
            cluster.kill_node(index)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        for index, (fault, arguments) in enumerate(FAULTS.items()):
            write_cluster(Path(name, fault), *arguments, first_port=22_700 + 20 * index)
        # Without the markers, the nodes do not take the unpacked files for a restore.
        excluded = [
            f"--exclude={each}" for each in ("node.log", "*.tmp", "*.backup", "disk-marker.1", "clients")
        ]
        with ARCHIVE_PATH.open("xb") as archive:
            command = ["tar", "-cJ", "--sparse", "--hole-detection=raw", *excluded, "-C", name, "."]
            subprocess.run(command, stdout=archive, check=True)
