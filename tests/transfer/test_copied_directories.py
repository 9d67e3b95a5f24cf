"""Starting a cluster from copies of its data directories."""

import shutil
import subprocess

import pytest

from fedkin.protocol.errors import FedkinError
from fedkin.testing import LocalCluster
from tests.http.raw_client import RawClient, create_parameters
from tests.transfer.backups import create_history
from tests.transfer.commands import (
    get_client_states,
    get_status,
    restart_nodes,
    resume_federation,
    run_command,
)


def sync(client, nonce):
    return client.sync(create_parameters(nonce, size=4))


def copy_directory(source, destination):
    shutil.rmtree(destination, ignore_errors=True)
    subprocess.run(["cp", "-a", source, destination], check=True)


@pytest.mark.parametrize("node_count", [1, 3])
def test_cluster_from_copied_directories_admits_no_revoked_token_or_deleted_federation(node_count, tmp_path):
    with LocalCluster(node_count) as cluster:
        directories = {
            tmp_path / str(index): cluster.get_data_directory(index) for index in range(node_count)
        }
        for name in ("chain", "deleted"):
            cluster.create_federation(name, create_parameters(size=4))
        store, revoked = (cluster.create_client("chain", name, timeout_s=2) for name in ("store", "revoked"))
        member = cluster.create_client("deleted", "member", timeout_s=2)
        sync(store, 1)
        for index in range(node_count):
            cluster.stop_node(index)
        for backup, directory in directories.items():
            copy_directory(directory, backup)
        if node_count > 1:  # A minority on copies is a move to new disks, not a restore.
            copy_directory(tmp_path / "0", directories[tmp_path / "0"])
        restart_nodes(cluster)
        sync(store, 2)
        cluster.admin.revoke_client("chain", "revoked")
        cluster.admin.delete_federation("deleted", confirm="deleted")

        for index, (backup, directory) in enumerate(directories.items()):
            cluster.kill_node(index)
            copy_directory(backup, directory)
        restart_nodes(cluster)
        for client in (revoked, member):
            with pytest.raises(FedkinError, match="suspended"):
                sync(client, 3)
        run_command(cluster, "federation", "resume", "chain", "--take-over", input_text="chain\n")
        assert sync(cluster.create_client("chain", "store"), 4).version > 3
        restart_nodes(cluster)
        assert [each.phase for each in cluster.admin.list_federations()] == ["active", "suspended"]


@pytest.mark.parametrize("restores_file", [False, True])
def test_rehearsal_from_copied_directories_changes_nothing_in_the_real_cluster(restores_file, tmp_path):
    """The copy has the addresses of the real cluster, which is stopped meanwhile."""
    with LocalCluster(1) as real:
        create_history(real, "chain")
        run_command(real, "federation", "backup", "chain", tmp_path / "backup")
        expected = get_client_states(real, "chain")
        real.stop_node(0)
        copy_directory(real.directory, tmp_path / "copy")
        with LocalCluster(1, directory=tmp_path / "copy") as rehearsal:
            if restores_file:
                run_command(rehearsal, "federation", "restore", tmp_path / "backup", "--replace")
            resume_federation(rehearsal, "chain", "--rehearsal")
            rehearsal.admin.erase_client("chain", "a", confirm="a")
            caller = RawClient(rehearsal, rehearsal.admin_token, "/v1/federations/chain")
            assert caller.send("DELETE", "/clients/b/data?confirm=b").status == 200
            rehearsal.admin.delete_federation("chain", confirm="chain")
        real.start_node(0)
        get_status(real)
        run_command(real, "federation", "restore", tmp_path / "backup", "--replace")
        resume_federation(real, "chain")
        assert get_client_states(real, "chain") == expected
