"""A client keeps syncing while an endpoint that it was given, or has learned, serves its federation."""

import json
import subprocess
import sys

import msgspec
import pytest

from fedkin import Client
from fedkin.client.credentials import save_credentials
from fedkin.client.http.transport import Request
from fedkin.client.sync.following import FollowingTransport
from fedkin.protocol.messages import MAX_NODE_COUNT
from fedkin.protocol.schema import compute_digest
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import reserve_port, wait_until
from tests.client.fixtures import create_parameters
from tests.client.scripted_server import OK, create_error_response, create_response, run_server, send_request
from tests.http import raw_client
from tests.transfer.commands import replace_by_empty_cluster, run_command

SYNC_AFTER_MAIN_THREAD = """
import atexit, threading, fedkin
client = fedkin.Client.from_credentials("a.toml", state_directory="state", timeout_s=60)
def sync_once():
    print(client.sync(client.get_model().parameters).version)
atexit.register(sync_once)
threading.Thread(target=lambda: (threading.main_thread().join(), sync_once())).start()
"""


async def test_endpoint_of_the_credentials_is_used_after_others_were_learned(federation, tmp_path):
    """During an outage of the second, the first lists as many healthy nodes as the client was given."""
    responses = []
    with reserve_port() as blocked:
        async with run_server(lambda head: responses.pop() if responses else None) as (first_url, _):
            responses.append(
                create_response(
                    200, b"", f"Fedkin-Endpoints: {first_url},http://127.0.0.1:{blocked.getsockname()[1]}\r\n"
                )
            )
            second_responses = []
            async with run_server(lambda head: second_responses.pop() if second_responses else None) as (
                second_url,
                _,
            ):
                credentials = federation.get_credentials("a", [first_url, second_url])
                for expected_url in (first_url, second_url):
                    transport = FollowingTransport(credentials, tmp_path, timeout_s=5, keep_alive=False)
                    assert (
                        await transport.send(Request("GET", "/"), lambda reply: reply.endpoint)
                        == expected_url
                    )
                    second_responses.append(OK)
    assert second_url not in (tmp_path / "endpoints.json").read_text()


def test_client_returns_to_its_credentials_when_the_cluster_that_it_followed_is_gone(federation, tmp_path):
    credentials = federation.get_credentials()
    digest = compute_digest(msgspec.json.encode((credentials.endpoints, None)))
    with reserve_port() as closed:
        endpoints = [f"http://127.0.0.1:{closed.getsockname()[1]}"]
        learned = {
            "credentials_digest": digest,
            "endpoints": endpoints,
            "ca_certificate": None,
            "fallback": None,
        }
        (tmp_path / "endpoints.json").write_text(
            json.dumps({"format_version": 1, "node_count": 1, **learned})
        )
        with Client(credentials, tmp_path, timeout_s=3) as client:
            assert client.sync(create_parameters(1)).version == 1


@pytest.mark.parametrize("has_restarted", [False, True])
def test_running_client_accepts_more_nodes_after_a_restore(has_restarted, tmp_path):
    with LocalCluster(1) as cluster:
        cluster.create_federation("chain", create_parameters(0))
        client = cluster.create_client("chain", "a")
        client.sync(create_parameters(1))
        run_command(cluster, "federation", "backup", "chain", tmp_path / "chain.backup")
        replace_by_empty_cluster(cluster)
        run_command(cluster, "federation", "restore", tmp_path / "chain.backup")
        run_command(cluster, "federation", "resume", "chain", "--take-over", "--confirm", "chain")
        if has_restarted:
            client.upload(create_parameters(3))
            client = cluster.create_client("chain", "a")
        client.sync(create_parameters(2))
        assert client.transport._learned.node_count == MAX_NODE_COUNT


@pytest.mark.parametrize(
    "response",
    [
        *(create_response(status, b"<html>") for status in (302, 403, 404, 413)),
        create_error_response(404, "NoRoute"),
    ],
)
async def test_own_error_page_of_a_proxy_leads_to_the_next_endpoint(response):
    async with (
        run_server(lambda head: response) as (proxy_url, heads),
        run_server(lambda head: OK) as (url, _),
    ):
        assert (await send_request([proxy_url, url], Request("GET", "/"))).endpoint == url
    assert heads


def test_sync_works_after_the_main_thread_has_ended(federation, tmp_path):
    endpoints = [federation.cluster.endpoints[0].replace("127.0.0.1", "localhost")]
    save_credentials(federation.get_credentials("a", endpoints), tmp_path / "a.toml")
    command = [sys.executable, "-c", SYNC_AFTER_MAIN_THREAD]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=120)
    assert (result.stdout, result.stderr) == ("1\n2\n", "")


def test_node_without_a_quorum_does_not_refuse_the_repetition_of_an_applied_upload():
    body, headers = raw_client.create_body(1.0, size=4), {"Prefer": "failover"}
    with LocalCluster(3) as cluster:
        cluster.create_federation("f", raw_client.create_parameters(size=4))
        client = raw_client.RawClient.enroll(cluster, "f")
        assert client.send("PUT", "/uploads/1", body).status == 200
        cluster.kill_node(1)
        cluster.kill_node(2)
        wait_until(lambda: client.send("GET", "", headers=headers).status == 503, "the node stops serving")
        client.send("PUT", "/uploads/1", body, headers=headers).assert_error(504, "outcome_unknown")
        client.send("PUT", "/uploads/2", body, headers=headers).assert_error(503, "upload_refused")
