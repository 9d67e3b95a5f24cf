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


def test_documented_commands_restore_a_lost_cluster(tmp_path, monkeypatch):
    def has_current_backup():
        archive = admin.get_cluster_status().archive
        return archive.backup_lags_s.get("demand") == 0 and not archive.incomplete_backups

    def open_client(client_id):
        return Client.from_credentials(
            f"credentials/{client_id}.toml", state_directory=client_id, timeout_s=60
        )

    monkeypatch.chdir(tmp_path)
    with ExitStack() as resources:
        address = f"127.0.0.1:{reserve_first_port(resources, 1)}"
        run_command(None, *list_commands("# Backup, restore and move", address)[0])
        with run_node("fedkin-cluster") as admin:
            admin.create_federation("demand", WORKLOAD.initial_parameters)
            run_command(
                None, "client", "enroll", "demand", "a", "b", "--admin-file", "fedkin-cluster/admin.toml"
            )
            with open_client("a") as client:
                version = sync_client(client, 1).version
            wait_until(has_current_backup, "the backup has the upload", timeout_s=120)
            admin.revoke_client("demand", "b")

        initialization, *others = list_commands("## Restore", address)
        run_command(None, *initialization)
        monkeypatch.setenv("FEDKIN_ADMIN_FILE", re.search(r"export FEDKIN_ADMIN_FILE=(\S+)", PAGE)[1])
        with run_node("new"):
            for arguments in others:
                run_command(None, *arguments, input_text="demand\n")
            with open_client("a") as client:
                assert sync_client(client, 2).version > version
            with open_client("b") as client, pytest.raises(AuthenticationError):
                client.get_model()
