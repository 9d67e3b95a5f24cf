"""`fedkin cluster resize`, with nodes that the operator starts."""

import contextlib
import secrets
import shutil
import socket
import subprocess
import sys

import pytest
from click.testing import CliRunner

from faults.resize import LAUNCHER
from fedkin.cli import main
from fedkin.cluster.config import load_config
from fedkin.cluster.local.node_process import NodeProcess
from fedkin.cluster.resize_targets import SECOND_ETCD_PORT_OFFSET
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.cluster.test_cluster_commands import run_command
from tests.server.test_grid import TIMEOUT_S, Fleet, get_node_status
from tests.server.test_resize import hold_step


@pytest.fixture
def resources():
    with contextlib.ExitStack() as stack:
        yield stack


def reserve_first_port(resources, node_count):
    """Reserve the six ports of each node, if nodes have consecutive ports.

    They are above Linux's ephemeral ports, of which a busy machine has no free sequence.
    """
    while True:
        with contextlib.ExitStack() as stack, contextlib.suppress(OSError):
            port = 61000 + secrets.randbelow(4000)
            offsets = range(4 * node_count)
            for offset in [*offsets, *(SECOND_ETCD_PORT_OFFSET + each for each in offsets)]:
                reservation = stack.enter_context(socket.socket())
                reservation.bind(("127.0.0.1", port + offset))
                reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            resources.push(stack.pop_all())
            return port


def start_node(resources, config_path, node_command=(sys.executable, "-m", "fedkin")):
    command = [*node_command, "serve", "--config", str(config_path)]
    resources.callback((process := NodeProcess(command, config_path.with_name("node.log"))).kill)
    return process


def read_status(cluster):
    return CliRunner().invoke(main, ["cluster", "status", "--admin-file", str(cluster.admin_path)]).output


def test_resize_outlives_the_command_and_a_machine_is_replaced(tmp_path, resources):
    port = reserve_first_port(resources, 4)
    addresses = [f"127.0.0.1:{port + 4 * index}" for index in range(4)]
    with LocalCluster(1, directory=tmp_path, first_port=port, tls=True) as cluster:
        fleet = Fleet(cluster)
        fleet.sync_all()
        arguments = ["resize", "--directory", tmp_path, *addresses[:3]]
        with subprocess.Popen(
            [sys.executable, "-m", "fedkin", "cluster", *map(str, arguments)],
            stdout=subprocess.PIPE,
            text=True,
        ) as command:
            assert any(f"Node 2 ({addresses[2]}): it is not running" in line for line in command.stdout)
            command.kill()
        assert "Resize to 3 nodes, joining" in read_status(cluster)
        assert "is running" in run_command(*arguments[:-1], addresses[3], exit_code=1)
        assert "resized cluster" in run_command(
            "bootstrap", "--config", tmp_path / "node-1/node.toml", exit_code=1
        )
        processes = [start_node(resources, tmp_path / f"node-{index}/node.toml") for index in (1, 2)]
        wait_until(lambda: not cluster.admin.get_resize_status().step, "the resize ends", TIMEOUT_S)
        assert "has the requested 3 nodes" in run_command(*arguments)
        assert load_config(tmp_path / "node-0/node.toml").node_count == 3
        fleet.sync_all()

        arguments[-2] = addresses[3]
        assert "replacement-1-2" in run_command(*arguments, "--no-wait")
        start_node(resources, tmp_path / "replacement-1-2/node.toml")
        assert "has the requested 3 nodes" in run_command(*arguments)
        wait_until(lambda: processes[0].return_code is not None, "the old machine exits", TIMEOUT_S)
        assert processes[0].return_code == 0 and not (tmp_path / "node-1/data/segments").exists()
        config = load_config(tmp_path / "node-1/node.toml")
        assert config.data_path.resolve() == tmp_path / "replacement-1-2/data"
        assert [each.endpoint for each in cluster.admin.get_cluster_status().nodes] == [
            f"https://{addresses[index]}" for index in (0, 3, 2)
        ]
        fleet.sync_all()
        processes[1].kill()
        wait_until(
            lambda: all(1 in each.holders for each in fleet.list_reports()), "the new machine has all uploads"
        )
        fleet.sync_all()
        fleet.audit_models()


def test_old_machine_serves_again_if_its_replacement_fails_and_a_dead_one_is_replaced(tmp_path, resources):
    port = reserve_first_port(resources, 4)
    addresses = [f"127.0.0.1:{port + 4 * index}" for index in range(4)]
    with LocalCluster(3, directory=tmp_path, first_port=port, node_command=LAUNCHER) as cluster:
        fleet = Fleet(cluster)
        fleet.sync_all()
        arguments = ["resize", "--directory", tmp_path, *addresses[1:]]
        with hold_step(cluster, "converting") as wait_for_seal:
            run_command(*arguments, "--no-wait")
            process = start_node(resources, tmp_path / "replacement-0-1/node.toml", LAUNCHER)
            wait_for_seal()
            wait_until(lambda: not cluster.is_node_ready(0), "the old machine is superseded")
            fleet.sync_all()
            process.kill()
            cluster.wait_until_ready()
            run_command("resize", "--directory", tmp_path, "--cancel")
        fleet.wait_until_all_nodes_hold_all()
        cluster.wipe_node(0)
        wait_until(lambda: get_node_status(cluster, 0).state == "unreachable", "node 0 is unreachable")
        run_command(*arguments, "--no-wait")
        start_node(resources, tmp_path / "replacement-0-2/node.toml")
        assert "has the requested 3 nodes" in run_command(*arguments)
        fleet.wait_until_all_nodes_hold_all()
        cluster.wipe_node(1)
        fleet.sync_all()
        fleet.audit_models()


def test_node_without_space_blocks_a_resize_until_it_is_cancelled(tmp_path, resources):
    port = reserve_first_port(resources, 3)
    addresses = [f"127.0.0.1:{port + 4 * index}" for index in range(3)]
    with LocalCluster(1, directory=tmp_path, first_port=port) as cluster:
        fleet = Fleet(cluster)
        fleet.sync_all()
        assert "no resize is running" in run_command(
            "resize", "--directory", tmp_path, "--cancel", exit_code=1
        )
        assert "tls table is required" in run_command(
            "resize", "--directory", tmp_path, addresses[0], "a.example", "b.example", exit_code=1
        )
        run_command("resize", "--directory", tmp_path, "--no-wait", *addresses)
        paths = [tmp_path / f"node-{index}/node.toml" for index in (1, 2)]
        paths[1].write_text(f"max_fragment_bytes = 1000\n{paths[1].read_text()}")
        processes = [start_node(resources, path) for path in paths]
        wait_until(lambda: "further bytes" in read_status(cluster), "the status has the error", TIMEOUT_S)
        fleet.sync_all()
        assert "keeps its 1 nodes" in run_command("resize", "--directory", tmp_path, "--cancel")
        wait_until(
            lambda: all(each.return_code is not None for each in processes), "the new nodes exit", TIMEOUT_S
        )
        assert [each.return_code for each in processes] == [0, 0]
        assert not list(tmp_path.glob("node-[12]/data/ledger*"))
        wait_until(lambda: not list(tmp_path.glob("node-0/data/etcd-*")), "the target's log is deleted")
        fleet.sync_all()
        fleet.audit_models()


def test_resize_that_would_make_a_loss_final_is_refused_until_the_disk_returns(tmp_path, resources):
    port = reserve_first_port(resources, 7)
    addresses = [f"127.0.0.1:{port + 4 * index}" for index in range(7)]
    with LocalCluster(1, directory=tmp_path, first_port=port) as cluster:
        Fleet(cluster).sync_all()
        cluster.stop_node(0)
        disk = (path := cluster.get_data_directory(0) / "segments").rename(tmp_path / "disk")
        cluster.start_node(0)
        arguments = ["resize", "--directory", tmp_path, "--no-wait"]
        assert "uploads are lost" in run_command(*arguments, *addresses, exit_code=1)
        for accepted in (addresses[:5], [*addresses, "--accept-missing"]):
            run_command(*arguments, *accepted)
            run_command("resize", "--directory", tmp_path, "--cancel")
        cluster.stop_node(0)
        shutil.copytree(disk, path, dirs_exist_ok=True)
        cluster.start_node(0)
        run_command(*arguments, *addresses)
