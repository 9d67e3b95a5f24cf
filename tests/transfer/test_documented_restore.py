"""Runs the commands of docs/backup-and-move.md as they are printed, with the nodes' default settings."""

import re
import shlex
import subprocess
import sys
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest

from fedkin import AuthenticationError, Client
from fedkin.client.admin import AdminClient
from fedkin.testing.node_process import wait_until
from tests.cluster.test_resize_command import reserve_first_port
from tests.transfer.backups import WORKLOAD, sync_client
from tests.transfer.commands import run_command

PAGE = (Path(__file__).parents[2] / "docs" / "backup-and-move.md").read_text()


def list_commands(heading, address):
    """Return each command's arguments from the section's first block. Only hosts and paths are replaced."""
    block = re.search(r"```sh\n(.*?)```", PAGE[PAGE.index(f"{heading}\n") :], re.DOTALL)[1]
    for old, new in ("HOST...", address), ("s3://BUCKET/fedkin", "archive"), ("/var/lib/fedkin", "data"):
        block = block.replace(old, new)
    return [shlex.split(line, comments=True)[1:] for line in block.splitlines() if line.startswith("fedkin ")]


def initialize_cluster(address, directory):
    run_command(None, *list_commands("# Backup, restore and move", address)[0], "--directory", directory)


@contextmanager
def run_node(directory):
    config_path = f"{directory}/node-0/node.toml"
    run_command(None, "cluster", "bootstrap", "--config", config_path)
    with subprocess.Popen([sys.executable, "-m", "fedkin", "serve", "--config", config_path]) as process:
        try:
            with AdminClient.from_file(f"{directory}/admin.toml", timeout_s=120) as admin:
                admin.list_federations()
                yield admin
        finally:
            process.terminate()


def open_client(client_id):
    return Client.from_credentials(f"credentials/{client_id}.toml", state_directory=client_id, timeout_s=60)


def create_federation(admin, directory):
    """Return the version of client a, which has synced. Client b has not."""
    admin.create_federation("demand", WORKLOAD.initial_parameters)
    run_command(None, "client", "enroll", "demand", "a", "b", "--admin-file", f"{directory}/admin.toml")
    with open_client("a") as client:
        return sync_client(client, 1).version


def wait_for_backup(admin):
    def is_current():
        archive = admin.get_cluster_status().archive
        return archive.backup_lags_s.get("demand") == 0 and not archive.incomplete_backups

    wait_until(is_current, "the backup has the upload", timeout_s=120)


@contextmanager
def run_documented_cluster(address, directory="fedkin-cluster"):
    """Yield its `AdminClient` and the version of client a. Client b is revoked after the backup."""
    initialize_cluster(address, directory)
    with run_node(directory) as admin:
        version = create_federation(admin, directory)
        wait_for_backup(admin)
        admin.revoke_client("demand", "b")
        yield admin, version


def run_printed_command(output, index=0):
    command = re.findall(r"run: fedkin (.*)", output)[index]
    return run_command(None, *shlex.split(command), input_text="demand\n")


def check_clients(version):
    with open_client("a") as client:
        assert sync_client(client, 2).version > version
    with open_client("b") as client, pytest.raises(AuthenticationError):
        client.get_model()


@pytest.fixture
def addresses(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with ExitStack() as resources:
        yield [f"127.0.0.1:{reserve_first_port(resources, 1)}" for _ in range(2)]


def test_documented_commands_restore_a_lost_cluster(addresses, monkeypatch):
    with run_documented_cluster(addresses[0]) as (_, version):
        pass

    initialization, *others = list_commands("## Restore", addresses[0])
    run_command(None, *initialization)
    monkeypatch.setenv("FEDKIN_ADMIN_FILE", re.search(r"export FEDKIN_ADMIN_FILE=(\S+)", PAGE)[1])
    with run_node("new"):
        for arguments in others:
            run_command(None, *arguments, input_text="demand\n")
        check_clients(version)


def test_documented_file_and_the_printed_command_restore_a_cluster_without_an_archive(addresses, monkeypatch):
    run_command(None, "cluster", "init", addresses[0], "--no-archive")
    monkeypatch.setenv("FEDKIN_ADMIN_FILE", "fedkin-cluster/admin.toml")
    with run_node("fedkin-cluster") as admin:
        version = create_federation(admin, "fedkin-cluster")
        for arguments in list_commands("## Back up to a file", ""):
            run_command(None, *arguments)
        run_command(None, "client", "revoke", "demand", "b")

    run_command(None, *list_commands("## Restore", addresses[0])[0])
    monkeypatch.setenv("FEDKIN_ADMIN_FILE", "new/admin.toml")
    with run_node("new"):
        run_printed_command(run_command(None, "federation", "restore", "demand.backup"))
        check_clients(version)


def test_documented_rehearsal_leaves_the_real_cluster_as_it_was(addresses, monkeypatch):
    with run_documented_cluster(addresses[0]) as (_, version):
        initialization, restore, resumption, _ = list_commands("## Restore", addresses[1])
        run_command(None, *initialization, "--load-balancer", "none")
        monkeypatch.setenv("FEDKIN_ADMIN_FILE", "new/admin.toml")
        with run_node("new"):
            output = run_command(None, *restore)
            assert "still serves it" in run_command(None, *resumption, input_text="demand\n", exit_code=1)
            assert "REHEARSAL" in run_printed_command(output, 1)
            run_command(None, "client", "rotate", "demand", "a", exit_code=1)
            run_command(None, "client", "erase", "demand", "a", "--confirm", "a")
            run_command(None, "federation", "delete", "demand", "--confirm", "demand")
        check_clients(version)


def test_documented_commands_move_a_federation(addresses):
    initialize_cluster(addresses[1], "new")
    with run_documented_cluster(addresses[0], "old") as (admin, version), run_node("new"):
        move, listing = list_commands("## Move a federation", "")
        run_command(None, *move)
        assert re.search(r"^a ", run_command(None, *listing), re.MULTILINE)
        admin.delete_federation("demand", confirm="demand")
        check_clients(version)
        assert not re.search(r"^a ", run_command(None, *listing), re.MULTILINE)
