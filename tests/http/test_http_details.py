"""Valid variants of headers, an almost valid setting, and connections whose link fails."""

import json
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from fedkin import OverloadedError
from fedkin.client.admin import AdminClient
from fedkin.cluster.local import nodes
from fedkin.server.http.admission import Admission
from fedkin.server.http.exchange import Request
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.cluster.test_cluster_commands import run_cluster_up
from tests.http.raw_client import RawClient, create_name, create_parameters
from tests.http.test_refusals import create_application

KEEPALIVE_TIMER = "02"


@pytest.mark.parametrize("template", ['W/"0-a", W/{}', "{}", "*"])
def test_if_none_match_uses_the_weak_comparison_on_a_list(client, template):
    opaque_tag = client.send("GET", "/model").headers["ETag"].removeprefix("W/")
    assert client.send("GET", "/model", headers={"If-None-Match": template.format(opaque_tag)}).status == 304


def test_preference_has_any_letter_case_and_parameters():
    request = Request(None, Admission(1, 1, 1), 30)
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


def test_refusals_of_a_paused_federation_do_not_lengthen_the_retry_after_of_others():
    application = create_application({0: 2.0})
    for _ in range(2000):
        application._choose_retry_after_s(
            Request(None, application.admission, 30), OverloadedError("it is being moved")
        )
    assert application.admission.reserve_retry_delay_s("upload", application.admission.administrator) <= 1


def test_node_that_ignores_sigterm_by_default_stops_during_its_compilation(tmp_path):
    """Process 1 of a container ignores a signal for which it has no handler."""
    statements = f"""
import pathlib, runpy, signal, time
from fedkin.server import kernels
signal.signal(signal.SIGTERM, signal.SIG_IGN)
kernels.compile_kernels = lambda: (pathlib.Path({str(tmp_path / "compiling")!r}).touch(), time.sleep(600))
runpy.run_module("fedkin", run_name="__main__")
"""
    LocalCluster(1, directory=tmp_path / "cluster").close()
    config_path = tmp_path / "cluster" / "node-0" / "node.toml"
    with subprocess.Popen([sys.executable, "-c", statements, "serve", "--config", config_path]) as process:
        try:
            wait_until((tmp_path / "compiling").exists, "the node compiles", 60)
            process.terminate()
            assert process.wait(20) == 0
        finally:
            process.kill()


def test_local_nodes_keep_running_while_a_serving_node_repairs_for_long(monkeypatch):
    def time_out_once_serving(self, index):
        if self._fetch_page(index, "/servingz"):
            raise TimeoutError

    monkeypatch.setattr(nodes.LocalNodes, "_is_node_started", time_out_once_serving)
    with nodes.LocalNodes(1) as cluster:
        assert RawClient(cluster).send("GET", "/servingz").status == 200
    with pytest.raises(nodes.NodeStartError, match="was not ready"), LocalCluster(1):
        pass
