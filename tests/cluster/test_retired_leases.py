"""A revocation waits for the stale reads of a machine that has been replaced."""

import contextlib
import math
import sys

from fedkin.cluster.config import load_config
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.cluster.test_cluster_commands import run_command
from tests.cluster.test_resize_command import reserve_first_port, start_node
from tests.http.raw_client import RawClient, create_parameters
from tests.server.test_grid import start_nodes
from tests.server.test_invalidation import wait_for_response


def test_revocation_names_a_replaced_machine_that_has_not_confirmed_its_stop(tmp_path):
    with contextlib.ExitStack() as resources:
        port = reserve_first_port(resources, 4)
        addresses = [f"127.0.0.1:{port + 4 * index}" for index in (0, 1, 3)]
        settings = {"max_stale_read_s": 3600}
        cluster = LocalCluster(3, directory=tmp_path, first_port=port, node_settings=settings)
        resources.enter_context(cluster).create_federation("f", create_parameters(size=4))
        clients = [RawClient.enroll(cluster, "f") for _ in range(2)]
        cluster.kill_node(2)  # To the other nodes, a partition looks the same.
        run_command("resize", "--directory", tmp_path, *addresses, "--no-wait")
        start_node(resources, tmp_path / "replacement-2-1/node.toml")
        run_command("resize", "--directory", tmp_path, *addresses)
        for client in clients:  # The second time, node 0 has not seen the take-over itself.
            response = wait_for_response(
                RawClient(cluster, cluster.admin_token, client.prefix), "DELETE", "/credential"
            )
            assert (response.status, response.json["stale_reads"]["node_indexes"]) == (202, [2])
            cluster.stop_node(0)
            cluster.start_node(0)
        cluster.wipe_node(0)
        cluster.start_node(0)
        stale_reads = RawClient(cluster, cluster.admin_token).send("GET", "/v1/cluster/stale-reads")
        assert stale_reads.json["node_indexes"] == [2]


def test_restart_of_all_nodes_keeps_the_lease_until_its_files_are_deleted(tmp_path):
    with contextlib.ExitStack() as resources:
        port = reserve_first_port(resources, 4)
        addresses = [f"127.0.0.1:{port + 4 * index}" for index in (0, 1, 3)]
        settings = {"max_stale_read_s": math.inf}
        cluster = LocalCluster(3, directory=tmp_path, first_port=port, node_settings=settings)
        resources.enter_context(cluster).create_federation("f", create_parameters(size=4))
        clients = [RawClient.enroll(cluster, "f") for _ in range(2)]
        cluster.kill_node(2)
        run_command("resize", "--directory", tmp_path, *addresses, "--no-wait")
        process = start_node(resources, tmp_path / "replacement-2-1/node.toml")
        run_command("resize", "--directory", tmp_path, *addresses)
        for client, expected_indexes in zip(clients, ([2], []), strict=True):
            process.kill()
            for index in (0, 1):
                cluster.stop_node(index)
            for path in [] if expected_indexes else tmp_path.glob("*/data/retired-leases.1"):
                path.unlink()
            process = start_node(resources, tmp_path / "replacement-2-1/node.toml")
            start_nodes(cluster, (0, 1))
            admin = RawClient(cluster, cluster.admin_token, client.prefix)
            wait_for_response(admin, "DELETE", "/credential")
            stale_reads = RawClient(cluster, cluster.admin_token).send("GET", "/v1/cluster/stale-reads")
            assert stale_reads.json["node_indexes"] == expected_indexes


def test_revocation_does_not_wait_for_a_replaced_machine_that_has_stopped(tmp_path):
    """Otherwise a node notices the stop only if it links to that machine before the resize ends."""
    script = """
from fedkin.cli import main
from fedkin.server import node
from fedkin.server.state import stale_reads
stale_reads.RetiredLeases.add_inactive_statuses = lambda *_: None
main()
"""
    with contextlib.ExitStack() as resources:
        port, command = reserve_first_port(resources, 4), [sys.executable, "-c", script]
        addresses = [f"127.0.0.1:{port + 4 * index}" for index in (0, 1, 3)]
        options = {"node_command": command, "node_settings": {"max_stale_read_s": 3600}}
        cluster = resources.enter_context(LocalCluster(3, directory=tmp_path, first_port=port, **options))
        run_command("resize", "--directory", tmp_path, *addresses, "--no-wait")
        start_node(resources, tmp_path / "replacement-2-1/node.toml", command)
        run_command("resize", "--directory", tmp_path, *addresses)
        cluster.configs[2] = load_config(tmp_path / "node-2/node.toml")
        cluster.endpoints[2] = f"http://{addresses[2]}"
        for admin in (RawClient(cluster, cluster.admin_token, node_index=index) for index in range(3)):
            wait_until(
                lambda admin=admin: (
                    admin.send("GET", "/v1/cluster/stale-reads").json.get("node_indexes") == []
                ),
                "no lease remains",
            )
