"""Figures that are outdated, hidden or undefined."""

import os
import re
import subprocess
import sys

import numpy as np
import pytest
from playwright.sync_api import expect

from fedkin import ConflictError
from fedkin.testing import LocalCluster
from tests.dashboard.pages import get_card, get_tile, open_dashboard, submit_text
from tests.http.raw_client import RawClient
from tests.server.test_slow_blends import create_patched_command
from tests.transfer.commands import run_command


def create_parameters(value):
    return {"w": np.arange(64, dtype="float32") * value}


@pytest.fixture
def cluster():
    with LocalCluster(1) as cluster:
        cluster.create_federation("f", create_parameters(0))
        yield cluster


def fetch_json(cluster, path):
    return RawClient(cluster, cluster.admin_token).send("GET", path).json


def test_heading_and_tiles_are_dimmed_while_the_history_is_refused(page, cluster):
    cluster.create_client("f", "a").sync(create_parameters(1))
    open_dashboard(page, cluster, "#/f/a")
    expect(get_card(page, "Inputs")).to_contain_text("Version 1")
    page.route("**/history?*", lambda route: route.fulfill(status=503, json={"message": "no quorum"}))
    for selector in ("#page > .heading", "#page > .tiles"):
        expect(page.locator(selector)).to_have_css("opacity", "0.45")
    page.goto("about:blank")


def test_token_of_one_federation_shows_no_hidden_figure_as_a_fact(page, cluster):
    cluster.create_federation("other", create_parameters(0))
    page.goto(f"{cluster.endpoints[0]}/#/other")
    submit_text(page, "#token", cluster.admin.create_token("tenant", "viewer", federation="f")[0])
    expect(get_tile(page, "Nodes ready")).to_have_text("1 of 1")
    expect(page.locator("#page")).to_contain_text("This token is only for f.")
    expect(page.locator("#page")).not_to_contain_text("fragments to repair")
    page.goto("about:blank")


def test_invalid_address_shows_the_default_view_and_figures_name_their_scope(page, cluster):
    cluster.create_client("f", "a").sync(create_parameters(1))
    open_dashboard(page, cluster, "#/f?order=foo&direction=bar")
    expect(get_card(page, "Clients")).to_contain_text("1 to 1 of 1")
    expect(get_card(page, "Federations")).to_contain_text("on the nodes that serve now")
    expect(get_card(page, "Sync latency, p99")).to_contain_text("on the server")
    page.evaluate("location.hash = '#/f/a/abc'")
    expect(get_card(page, "Inputs")).to_contain_text("Version 1, 1 upload")
    page.goto("about:blank")


def test_versions_disappear_with_the_erasure(page, cluster):
    cluster.create_client("f", "a").sync(create_parameters(1))
    open_dashboard(page, cluster, "#/f/a")
    expect(get_card(page, "Versions")).to_contain_text("Version 1")
    page.route(lambda url: url.endswith("/history"), lambda route: route.abort())
    cluster.admin.erase_client("f", "a", confirm="a")
    expect(get_card(page, "Versions")).not_to_contain_text("Version 1")
    page.goto("about:blank")


def test_client_stays_online_after_a_rollback_to_before_its_first_sync(page, cluster):
    first, _ = (cluster.create_client("f", name).sync(create_parameters(1)) for name in "ab")
    cluster.admin.rollback_federation("f", confirm="f", to_round=first.receipt.round_id)
    assert fetch_json(cluster, "/v1/federations/f/clients/b/history")["client"]["state"] == "online"
    assert "never" not in run_command(cluster, "client", "list", "f")
    with pytest.raises(ConflictError, match="no model yet"):
        cluster.admin.check_first_model_source("f", "b", None)
    open_dashboard(page, cluster, "#/f")
    expect(get_card(page, "Clients").locator("tbody tr")).to_contain_text(["online", "online"])
    page.evaluate("location.hash = '#/f/b'")
    expect(page.locator("#page > .heading")).to_contain_text(re.compile(r"online.*last upload \d+ s ago"))
    page.goto("about:blank")


def test_version_that_an_erasure_rebuilds_after_a_rollback_is_not_called_issued_again(page, cluster):
    neighbor, client = (cluster.create_client("f", name) for name in "ab")
    neighbor.sync(create_parameters(1))
    receipts = [client.sync(create_parameters(value)).receipt for value in (1, 2)]
    cluster.admin.rollback_federation("f", confirm="f", to_round=receipts[0].round_id)
    cluster.admin.erase_client("f", "a", confirm="a")
    version = client.get_model().version
    open_dashboard(page, cluster, "#/f/b")
    expect(get_card(page, "Inputs")).to_contain_text(f"Version {version}")
    text = get_card(page, "Inputs").inner_text()
    page.goto("about:blank")
    assert "issued again" not in text and f"Derived from version {version - 1}: rollback to version 1" in text


def test_first_neighbors_are_not_shown_as_no_turnover(page, cluster):
    client, neighbor = (cluster.create_client("f", name) for name in "ab")
    for each in (client, neighbor, client):
        each.sync(create_parameters(1))
    newest, oldest = fetch_json(cluster, "/v1/federations/f/clients/a/history")["models"]
    if [len(each["model"]["lineage"]) for each in (newest, oldest)] != [2, 1]:
        pytest.fail("the client has not gained a neighbor")
    assert not newest["has_predecessor"] or newest["signals"]["neighbor_turnover"] != 0
    open_dashboard(page, cluster, "#/f/a")
    expect(get_tile(page, "Neighbor turnover")).to_contain_text("100")
    page.goto("about:blank")


def test_cores_that_another_process_uses_are_not_shown_as_spare(page):
    affinity = ["taskset", "-c", str(min(os.sched_getaffinity(0)))]
    with LocalCluster(1, node_command=[*affinity, sys.executable, "-m", "fedkin"]) as cluster:
        open_dashboard(page, cluster)
        with subprocess.Popen(
            [*affinity, "nice", "-n", "19", sys.executable, "-c", "while True: pass"]
        ) as load:
            try:
                tile = get_tile(page, "CPU of the busiest node")
                expect(tile).to_have_text(re.compile(r"^(9\d|100)(\.\d)?%"), timeout=30_000)
            finally:
                load.kill()
        (node,) = fetch_json(cluster, "/v1/cluster/activity")["nodes"]
        assert node["core_count"] == 1 and node["peak_cpu_usage"] >= 0.9
        page.goto("about:blank")


def test_copied_model_has_no_self_weight_in_any_view(cluster):
    for name in "ab":
        cluster.create_client("f", name).sync(create_parameters(1))
    cluster.admin.enroll_clients("f", ["new"], like="b")
    history = fetch_json(cluster, "/v1/federations/f/clients/new/history")
    row, signals = history["client"], history["models"][0]["signals"]
    assert row["self_weight"] == signals["self_weight"] == 0
    assert row["effective_neighbor_count"] == round(signals["effective_neighbor_count"], 1) > 1
    assert "Self weight 0.000" in run_command(cluster, "client", "show", "f", "new")


def test_token_of_one_federation_sees_no_purge_of_another():
    statements = """
import asyncio
from fedkin.server.maintenance.purge import Purge
Purge.run = lambda *arguments: asyncio.Event().wait()
"""
    with LocalCluster(1, node_command=create_patched_command(statements)) as cluster:
        for name in ("f", "other"):
            cluster.create_federation(name, create_parameters(0))
        viewer = RawClient(cluster, cluster.admin.create_token("tenant", "viewer", federation="f")[0])
        cluster.create_client("other", "a").sync(create_parameters(1))
        cluster.admin.erase_client("other", "a", confirm="a")
        assert viewer.send("GET", "/v1/cluster").json["nodes"][0]["purge_state"] != "pending"
        assert cluster.admin.get_cluster_status().nodes[0].purge_state == "pending"
        cluster.create_client("f", "a").sync(create_parameters(1))
        cluster.admin.erase_client("f", "a", confirm="a")
        assert (
            viewer.send("GET", "/v1/cluster/overview").json["status"]["nodes"][0]["purge_state"] == "pending"
        )
