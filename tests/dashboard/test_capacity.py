"""What the dashboard shows of capacity, of other federations, and to the token of one federation."""

import re

import msgspec
import pytest
from playwright.sync_api import expect

from fedkin.protocol.resize import NodeProgress, ResizeStatus
from fedkin.testing import LocalCluster
from tests.archive.clusters import unmount_archive
from tests.dashboard.pages import get_card, get_tile, open_dashboard, submit_text
from tests.http.raw_client import RawClient, create_body, create_parameters

FEDERATION_COUNT = 30


@pytest.fixture(scope="module")
def cluster():
    with LocalCluster(1, node_settings={"max_fragment_bytes": 2**30, "cache_bytes": 2**26}) as cluster:
        for index in range(FEDERATION_COUNT):
            cluster.create_federation(
                f"tenant-{index:02d}", create_parameters(size=253), max_storage_bytes=2048
            )
        for name, client_id in [("tenant-00", "closed"), ("tenant-00", "open"), ("tenant-17", "store")]:
            client = RawClient.enroll(cluster, name, client_id)
            assert client.send("PUT", "/uploads/1?return=model", create_body(1, size=253)).status == 200
        for index in range(20, 27):
            cluster.admin.suspend_federation(f"tenant-{index}")
        yield cluster


def test_capacity_is_shown_by_node_and_by_federation(page, cluster):
    open_dashboard(page, cluster, "#/tenant-01")
    expect(get_card(page, "Capacity").locator("tbody")).to_contain_text(
        re.compile(r"[0-9.]+ of \d+ cores?.*%.* of 64.0 MiB.* of 1.0 GiB")
    )
    expect(get_tile(page, "CPU of the busiest node")).to_contain_text("%")
    expect(get_card(page, "Current sync rate")).to_contain_text(re.compile(r"Peak [0-9.]+ in"))
    chart_card = get_card(page, "Sync rate, all nodes")
    chart_card.hover()
    expect(chart_card.locator(".readout")).to_contain_text(re.compile(r"ago: syncs [0-9.]+/s, errors"))
    page.hover("header")
    expect(chart_card.locator(".readout")).to_be_empty()

    federations = get_card(page, "Federations")
    expect(federations).to_contain_text(f"15 of {FEDERATION_COUNT} federations")
    rows = federations.locator("tbody tr")
    expect(rows.nth(0)).to_contain_text("tenant-01")
    expect(rows.nth(1)).to_contain_text(re.compile("tenant-00.*storage limit.*2.0 KiB of 2.0 KiB"))
    federations.get_by_role("searchbox").fill("T-17")
    expect(rows).to_have_text([re.compile("tenant-17.*active.*1.0 KiB of 2.0 KiB")])


def test_banners_name_other_federations_the_archive_and_a_purge(page, cluster):
    open_dashboard(page, cluster, "#/tenant-00/closed")
    alerts = page.locator("#alerts")
    expect(alerts).to_contain_text(re.compile("Suspended.*tenant-20, .*tenant-24 and 2 more"))
    with unmount_archive(cluster):
        expect(alerts).to_contain_text("Node 0 cannot use the archive")
    expect(alerts).not_to_contain_text("cannot use the archive")
    cluster.admin.erase_client("tenant-00", "closed", confirm="closed")
    expect(alerts).to_contain_text("A purge is pending on node 0")
    expect(page.locator(".heading.span-12")).to_contain_text("erasedIts uploads and models were erased")


def test_token_of_one_federation_shows_no_other_and_no_error(page, cluster):
    token, _ = cluster.admin.create_token("tenant", "viewer", federation="tenant-17")
    page.goto(cluster.endpoints[0])
    submit_text(page, "#token", token)
    expect(get_tile(page, "Clients online")).to_have_text("1")
    expect(get_card(page, "Federations")).to_contain_text("1 of 1 federation.")
    assert set(re.findall(r"tenant-\d+", page.content())) == {"tenant-17"}
    expect(get_card(page, "Capacity")).to_have_count(0)
    expect(page.locator(".card-error:visible")).to_have_count(0)
    cluster.admin.revoke_token("tenant")
    expect(page.locator("#sign-in-error")).to_contain_text("revoked")


def test_node_that_is_down_signs_nobody_in_and_shows_no_raw_error(page):
    with LocalCluster(1) as cluster:
        open_dashboard(page, cluster)
        expect(get_tile(page, "Nodes ready")).to_have_text("1 of 1")
        cluster.kill_node(0)
        expect(get_card(page, "Sync rate, all nodes")).to_contain_text("The node does not answer.")
        page.click("#sign-out")
        submit_text(page, "#token", "wrong")
        expect(page.locator("#sign-in-error")).to_contain_text("does not answer")
        expect(page.locator("#navigation")).to_be_hidden()


def test_banners_show_the_progress_of_a_resize_and_the_lag_of_the_archive(page, cluster):
    """Both are too short or too slow to provoke, so they are added to the node's real answer."""
    members = list(cluster.configs[0].members)
    nodes = [
        NodeProgress(0, "converted"),
        NodeProgress(1, "converting", 1200),
        NodeProgress(2, "unreachable"),
    ]
    resize = msgspec.to_builtins(ResizeStatus(0, members, 1, "converting", 3 * members, nodes))

    def add_conditions(route):
        overview = RawClient(cluster, cluster.admin_token).send("GET", "/v1/cluster/overview").json
        assert overview["status"]["resize"] is None
        overview["status"]["resize"] = resize
        overview["status"]["archive"]["backup_lags_s"] |= {"tenant-03": 600, "tenant-04": 59}
        route.fulfill(json=overview)

    page.route("**/v1/cluster/overview", add_conditions)
    open_dashboard(page, cluster)
    expect(page.locator("#alerts")).to_contain_text(
        "to 3 nodes (converting): 1 converted, and up to 1,200 uploads left on a node. Node 2: unreachable"
    )
    expect(page.locator("#alerts")).to_contain_text("The archive lacks changes from 10 min ago of tenant-03")
    page.unroute_all(behavior="ignoreErrors")
