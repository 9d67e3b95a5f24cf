"""Runs the `fedkin` command in this process."""

import shutil
from contextlib import contextmanager
from pathlib import Path
from unittest.mock import patch

from click.testing import CliRunner

from faults.statements import select_statements
from fedkin.cli import main
from fedkin.testing.node_process import wait_until


def run_command(cluster, *arguments, exit_code=0, input_text=None):
    environment = {"FEDKIN_ADMIN_FILE": str(cluster.admin_path)} if cluster else {}
    result = CliRunner().invoke(
        main, list(map(str, arguments)), input_text, env=environment, catch_exceptions=False
    )
    assert result.exit_code == exit_code, result.output
    return result.output


def get_status(cluster, *options, exit_code=0):
    """A node scans its disk after an import, and is not ready meanwhile."""
    cluster.wait_until_ready()
    wait_until(
        lambda: all(node.state == "ready" for node in cluster.admin.get_cluster_status().nodes), "it is ready"
    )
    return run_command(cluster, "cluster", "status", *options, exit_code=exit_code)


def restart_nodes(cluster):
    for index in range(cluster.node_count):
        cluster.kill_node(index)
    for index in range(cluster.node_count):
        cluster.start_node(index, wait=False)
    cluster.wait_until_ready()


def resume_federation(cluster, name, *options, exit_code=0):
    """Where it may be asked, the operator states that the last owner is stopped, and keeps the training."""
    if "--rehearsal" not in options:
        statements = select_statements(cluster.admin, name)
        options += ("--take-over",) * statements["take_over"]
        options += ("--keep-training",) * (
            statements["keep_training"] and "--discard-training" not in options
        )
    return run_command(
        cluster, "federation", "resume", name, "--confirm", name, *options, exit_code=exit_code
    )


def suspend_federation(cluster, name):
    run_command(cluster, "federation", "suspend", name, "--confirm", name)


def get_client_states(cluster, name):
    """Return each client's token hash, and whether it has an upload."""
    clients = cluster.admin.list_clients(name)
    return {each.client_id: (each.token_hash, bool(each.last_upload_time_s)) for each in clients}


def copy_data_directory(cluster, source, destination):
    """One of the two paths is the data directory of the single node."""
    cluster.stop_node(0)
    shutil.rmtree(destination, ignore_errors=True)
    shutil.copytree(source, destination)
    cluster.start_node(0)


def replace_files(source, destination):
    """Roll back as a snapshot of the file system does, which a node cannot tell from its disk marker."""
    for path in destination.iterdir():
        if not path.name.startswith("disk-marker"):
            shutil.rmtree(path) if path.is_dir() else path.unlink()
    shutil.copytree(source, destination, ignore=shutil.ignore_patterns("disk-marker*"), dirs_exist_ok=True)


def take_snapshot(cluster, directory):
    """Copy the data directories while all nodes are stopped."""
    for index in range(cluster.node_count):
        cluster.stop_node(index)
    for index in range(cluster.node_count):
        shutil.copytree(cluster.get_data_directory(index), directory / str(index))
    restart_nodes(cluster)


def roll_back_cluster(cluster, directory):
    for index in range(cluster.node_count):
        cluster.kill_node(index)
        replace_files(directory / str(index), cluster.get_data_directory(index))
    restart_nodes(cluster)


def start_from_copies(cluster, directory):
    for index in range(cluster.node_count):
        cluster.wipe_node(index)
        shutil.copytree(directory / str(index), cluster.get_data_directory(index), dirs_exist_ok=True)
    restart_nodes(cluster)


def replace_by_empty_cluster(cluster):
    """Keep the addresses and the CA, as a replacement site does."""
    for index in range(cluster.node_count):
        cluster.wipe_node(index)
        run_command(
            None, "cluster", "bootstrap", "--config", cluster.directory / f"node-{index}" / "node.toml"
        )
    restart_nodes(cluster)


@contextmanager
def unmount_archive(cluster):
    path = Path(cluster.archive)
    hidden_path = path.rename(path.with_suffix(".unmounted"))
    try:
        with patch("fedkin.client.admin.api.ARCHIVE_TIMEOUT_S", 0):
            yield
    finally:
        hidden_path.rename(path)
