"""Runs the `fedkin` command in this process."""

import shutil

from click.testing import CliRunner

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
