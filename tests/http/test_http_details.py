"""Valid variants of headers, an almost valid setting, and connections whose link fails."""

import json
import signal
from pathlib import Path

import pytest

from fedkin.client.admin import AdminClient
from fedkin.server.http.exchange import Request
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.cluster.test_cluster_commands import run_cluster_up
from tests.http.raw_client import create_name, create_parameters

KEEPALIVE_TIMER = "02"


@pytest.mark.parametrize("template", ['W/"0-a", W/{}', "{}", "*"])
def test_if_none_match_uses_the_weak_comparison_on_a_list(client, template):
    opaque_tag = client.send("GET", "/model").headers["ETag"].removeprefix("W/")
    assert client.send("GET", "/model", headers={"If-None-Match": template.format(opaque_tag)}).status == 304


def test_preference_has_any_letter_case_and_parameters():
    request = Request(None, None, 30)
    request.parse_head(b"GET / HTTP/1.1\r\nPrefer: wait=1,Failover;x=redirect\r\n\r\n")
    assert (request.has_preference("failover"), request.has_preference("redirect")) == (True, False)


def test_fingerprint_with_a_line_break_is_refused(cluster, admin):
    name = cluster.create_federation(create_name("chain"), create_parameters(size=4)).name
    body = json.dumps({"catalog_fingerprints": ["0" * 80 + "\n"]}).encode()
    admin.send("PATCH", f"/v1/federations/{name}/settings", body).assert_error(400, "invalid_request")


def test_connection_that_waits_for_a_body_is_probed(client):
    with client.start_upload(1, 1000) as connection:
        port = f":{connection.getsockname()[1]:04X}"

        def has_keepalive_timer():
            rows = map(str.split, Path("/proc/net/tcp").read_text().splitlines())
            return any(row[2].endswith(port) and row[5].startswith(KEEPALIVE_TIMER) for row in rows)

        wait_until(has_keepalive_timer, "the node's socket has the timer", 15)


def test_cluster_up_runs_a_cluster_whose_disk_is_full(tmp_path):
    LocalCluster(1, directory=tmp_path, node_settings={"disk_reserve_bytes": 2**60}).close()
    with run_cluster_up(tmp_path, signal.SIGTERM), AdminClient.from_file(tmp_path / "admin.toml") as admin:
        assert [node.state for node in admin.get_cluster_status().nodes] == ["disk_full"]
