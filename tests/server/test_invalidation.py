"""Once a revocation, rotation, erasure or deletion has returned, no node acts as if it had not happened."""

import contextlib
import itertools
import os
import signal
import sys
import tomllib
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import pytest
import tomli_w

from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.client.tcp_proxy import TcpProxy
from tests.http.raw_client import RawClient, create_body, create_parameters, read_response
from tests.transfer.commands import restart_nodes

BODY = create_body(1.0, size=4)
CHANGES = {
    "revoke": lambda admin: admin.revoke_client("f", "store"),
    "rotate": lambda admin: admin.rotate_client("f", "store"),
    "erase": lambda admin: admin.erase_client("f", "store", confirm="store"),
    "delete": lambda admin: admin.delete_federation("f", confirm="f"),
}


def wait_for_response(client, method, path, body=b""):
    responses = []

    def send_request():
        responses.append(client.send(method, path, body))
        return responses[-1].status < 300

    wait_until(send_request, f"{method} {path} succeeds")
    return responses[-1]


@pytest.mark.parametrize("change", CHANGES)
def test_node_that_missed_a_change_serves_nothing_to_the_old_token_once_the_command_returns(change):
    with LocalCluster(3, node_settings={"max_stale_read_s": 12}) as cluster:
        cluster.create_federation("f", create_parameters(size=4))
        client = RawClient.enroll(cluster, "f", "store").select_node(2)
        wait_for_response(client, "PUT", "/uploads/1?return=model", BODY)
        etcd_pid = cluster.get_etcd_pid(2)
        cluster.pause_node(2)
        CHANGES[change](cluster.admin)
        cluster.kill_node(0)
        cluster.kill_node(1)
        os.kill(etcd_pid, signal.SIGKILL)  # It would read the change from its sockets.
        cluster.resume_node(2)
        for path in ("/model?min_version=1", "/initial-model"):
            client.send("GET", path).assert_error(503, "unavailable")
        admin = RawClient(cluster, cluster.admin_token, client.prefix, 2)
        admin.send("GET", "/history").assert_error(503, "unavailable")


@pytest.mark.parametrize("max_stale_read_s", [86_400, float("inf")])
def test_command_does_not_wait_for_the_stale_reads_of_nodes_that_have_applied_the_change(max_stale_read_s):
    with LocalCluster(3, node_settings={"max_stale_read_s": max_stale_read_s}) as cluster:
        cluster.create_federation("f", create_parameters(size=4))
        RawClient.enroll(cluster, "f", "store")
        cluster.admin.revoke_client("f", "store")
        admin = RawClient(cluster, cluster.admin_token)

        def find_stale_reads():
            return admin.send("GET", "/v1/cluster/stale-reads").json

        cluster.pause_node(2)
        wait_until(lambda: find_stale_reads().get("node_indexes") == [2], "only node 2 is named")
        wait_until(lambda: find_stale_reads().get("remaining_s", 0) > 86_000, "its window is open")
        cluster.resume_node(2)
        cluster.admin.rotate_client("f", "store")


def test_sync_on_a_resumed_node_gets_no_neighbor_that_was_revoked_during_the_pause():
    with LocalCluster(3) as cluster:
        cluster.create_federation("f", create_parameters(size=4))
        reader, *others = (RawClient.enroll(cluster, "f").select_node(2) for _ in range(9))
        for client in others:
            wait_for_response(client, "PUT", "/uploads/1", BODY)
        for index, revoked in enumerate(others, 1):
            response = wait_for_response(reader, "PUT", f"/uploads/{2 * index - 1}?return=model", BODY)
            assert revoked.client_id.encode() in response.body
            with contextlib.closing(reader.start_upload(2 * index, len(BODY))) as connection:
                cluster.pause_node(2)
                wait_for_response(
                    RawClient(cluster, cluster.admin_token, revoked.prefix), "DELETE", "/credential"
                )
                connection.sendall(BODY)
                cluster.resume_node(2)
                assert revoked.client_id.encode() not in read_response(connection).body


def test_plain_http_revocation_has_ended_stale_reads_when_it_returns():
    with LocalCluster(3, node_settings={"max_stale_read_s": 3600}) as nodes:
        nodes.create_federation("f", create_parameters(size=4))
        client = RawClient.enroll(nodes, "f").select_node(2)
        wait_for_response(client, "PUT", "/uploads/1?return=model", BODY)
        etcd_pid = nodes.get_etcd_pid(2)
        nodes.pause_node(2)
        wait_for_response(RawClient(nodes, nodes.admin_token, client.prefix), "DELETE", "/credential")
        nodes.kill_node(0)
        nodes.kill_node(1)
        os.kill(etcd_pid, signal.SIGKILL)
        nodes.resume_node(2)
        assert 200 not in [client.send("GET", "/model?min_version=1").status for _ in range(3)]


@contextlib.contextmanager
def break_links(port_names, max_stale_read_s):
    """Yield a client at node 0, which has lost its etcd and its links to these ports, and an admin."""
    with (
        LocalCluster(3, node_settings={"max_stale_read_s": max_stale_read_s}) as nodes,
        contextlib.ExitStack() as resources,
    ):
        nodes.create_federation("f", create_parameters(size=4))
        proxies = []
        for index, peer_indexes in enumerate([(1, 2), (0,), (0,)]):
            path = nodes.get_log_path(index).with_name("node.toml")
            config = tomllib.loads(path.read_text())
            for peer_index, name in itertools.product(peer_indexes, port_names):
                member = config["members"][peer_index]
                proxies.append(resources.enter_context(TcpProxy(f"http://127.0.0.1:{member[name]}")))
                member[name] = urlsplit(proxies[-1].endpoint).port
            path.write_text(tomli_w.dumps(config))
        restart_nodes(nodes)
        client = RawClient.enroll(nodes, "f")
        wait_for_response(client, "PUT", "/uploads/1?return=model", BODY)
        os.kill(nodes.get_etcd_pid(0), signal.SIGSTOP)
        for proxy in proxies:
            proxy.is_refusing = True
        wait_until(lambda: client.send("GET", "/model").status == 503, "node 0 has no quorum")
        wait_for_response(client, "GET", "/model?min_version=1")
        yield client, RawClient(nodes, nodes.admin_token, client.prefix, 1)


def test_node_without_etcd_serves_no_stale_model_once_a_plain_http_revocation_returns():
    with break_links(["etcd_client_port"], 3600) as (client, admin):
        wait_for_response(admin, "DELETE", "/credential")
        assert client.send("GET", "/model?min_version=1").status == 503


def test_plain_http_revocation_is_complete_only_after_the_stale_reads_behind_a_partition():
    with break_links(["etcd_client_port", "peer_port"], 30) as (client, admin):
        response = wait_for_response(admin, "DELETE", "/credential")
        assert (response.status, response.json["stale_reads"]["node_indexes"]) == (202, [0])
        wait_until(lambda: admin.send("DELETE", "/credential").status == 204, "the revocation is complete")
        # The node learns of the revocation if it replaces its stopped etcd before its lease ends.
        assert client.send("GET", "/model?min_version=1").status in (401, 503)


def test_change_without_should_wait_returns_while_a_failed_node_can_serve_stale_reads():
    script = "import fedkin.cli, fedkin.server.state.stale_reads as m\n"
    script += "m._NOTIFICATION_TIMEOUT_S = 3600\nfedkin.cli.main()"
    options = {"node_command": [sys.executable, "-c", script], "node_settings": {"max_stale_read_s": 3600}}
    with ThreadPoolExecutor(1) as executor, LocalCluster(3, **options) as cluster:
        cluster.create_federation("f", create_parameters(size=4))
        client, admin = RawClient.enroll(cluster, "f", "store"), cluster.admin
        wait_for_response(client.select_node(2), "PUT", "/uploads/1?return=model", BODY)
        cluster.kill_node(2)
        credentials = [admin.generate_credentials("f", "store")]
        executor.submit(admin.register_credentials, "f", credentials, replace=True, should_wait=False).result(
            60
        )
        executor.submit(admin.revoke_client, "f", "store", should_wait=False).result(60)
        assert admin.find_client("f", "store").token_hash is None
        response = wait_for_response(
            RawClient(cluster, cluster.admin_token), "GET", "/v1/cluster/stale-reads"
        )
        assert 2 in response.json["node_indexes"]
