"""`fedkin cluster resize` does not take the last backend from the load balancer."""

import contextlib

from fedkin.cli import cluster_resize
from fedkin.testing import LocalCluster
from tests.cluster.test_cluster_commands import run_command
from tests.cluster.test_resize_command import reserve_first_port, start_node


def test_last_machine_behind_the_load_balancer_is_not_replaced(tmp_path, monkeypatch):
    monkeypatch.setattr(cluster_resize, "_LOAD_BALANCER_TIMEOUT_S", 1, raising=False)
    with contextlib.ExitStack() as resources:
        port = reserve_first_port(resources, 4)
        addresses = [f"127.0.0.1:{port + 4 * index}" for index in range(4)]
        settings = {"public_endpoint": f"http://{addresses[0]}"}  # Its only backend is node 0.
        resources.enter_context(LocalCluster(1, directory=tmp_path, first_port=port, node_settings=settings))
        arguments = ["resize", "--directory", tmp_path, *addresses[1:]]
        assert "Add these hosts to the load balancer" in run_command(*arguments, "--no-wait")
        for index in (1, 2):
            start_node(resources, tmp_path / f"node-{index}/node.toml")
        run_command("resize", "--directory", tmp_path, addresses[0], *addresses[2:])
        assert "has reached only machines that leave" in run_command(*arguments, "--no-wait", exit_code=1)
