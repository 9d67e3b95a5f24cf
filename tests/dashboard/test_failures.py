"""What the dashboard shows, in Chromium, while nodes fail."""

import re

from playwright.sync_api import expect

from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.dashboard.pages import (
    PARAMETER_COUNT,
    create_groups,
    get_card,
    get_tile,
    open_dashboard,
    send_sync,
    submit_text,
)
from tests.http.raw_client import RawClient, create_body, create_parameters

FAILURES_LABEL = "Failures that can be absorbed"


def get_sync_counts(cluster, node_index):
    """Return the syncs in each interval of the chart."""
    client = RawClient(cluster, cluster.admin_token, node_index=node_index)
    activity = client.send("GET", "/v1/cluster/activity").json
    return [point["syncs_per_s"] * activity["interval_s"] for point in activity["points"]]


def wait_for_poll(cluster, node_index):
    sample_count = len(get_sync_counts(cluster, node_index))
    wait_until(lambda: len(get_sync_counts(cluster, node_index)) > sample_count + 1, "the node has polled")


def expect_unknown_state(page):
    expect(page.locator("#alerts")).to_contain_text(re.compile("does not answer.*out of date"))
    expect(get_tile(page, "Nodes ready")).to_have_text("Unknown")
    expect(get_tile(page, FAILURES_LABEL)).to_have_text("Unknown")
    expect(get_card(page, "Nodes").locator(".badge")).to_have_text(["unknown"] * 3)
    expect(page.locator("#page")).to_have_css("filter", "grayscale(1)")


def test_dashboard_follows_failures_of_other_nodes_and_of_its_own(page):
    with LocalCluster(3, tls=True) as cluster:
        open_dashboard(page, cluster)
        expect(page.get_by_text("There is no federation yet")).to_be_visible()
        cluster.create_federation("chain", create_parameters(size=PARAMETER_COUNT))
        wait_for_poll(cluster, 0)
        wait_for_poll(cluster, 1)
        for index, weight in enumerate(create_groups([12])[1]):
            # Only node 2 takes syncs, so the rate on node 0 must be the cluster's.
            send_sync(RawClient.enroll(cluster, "chain").select_node(2), index + 1, weight)
        expect(get_tile(page, "Clients online")).to_have_text("12")
        expect(get_tile(page, FAILURES_LABEL)).to_have_text("1")
        expect(get_tile(page, "Sync latency, p99")).to_contain_text("s")

        # The nodes poll at different times, and node 2 will continue the history of either.
        wait_until(lambda: round(sum(get_sync_counts(cluster, 0))) == 12, "node 0 has counted all syncs")
        wait_until(lambda: round(sum(get_sync_counts(cluster, 1))) == 12, "node 1 has counted all syncs")
        past_counts = get_sync_counts(cluster, 0)
        cluster.kill_node(2)
        expect(get_tile(page, FAILURES_LABEL)).to_have_text("0")
        expect(page.locator("#alerts .bad")).to_have_text(
            "Unreachable: node 2. No further failure can be absorbed."
        )
        assert get_sync_counts(cluster, 0)[: len(past_counts)] == past_counts
        cluster.start_node(2)
        wait_until(lambda: round(sum(get_sync_counts(cluster, 2))) == 12, "node 2 has its past again")
        expect(get_tile(page, "Nodes ready")).to_have_text("3 of 3")
        expect(page.locator("#alerts")).not_to_contain_text("further failure")
        assert [cookie["secure"] for cookie in page.context.cookies()] == [True]
        assert round(sum(get_sync_counts(cluster, 0))) == 12

        cluster.pause_node(0)
        expect_unknown_state(page)
        other_link = page.locator("#alerts").get_by_role("link", name="node 1")
        expect(other_link).to_have_attribute("href", f"{cluster.endpoints[1]}/#/chain")
        cluster.resume_node(0)
        expect(get_tile(page, "Nodes ready")).to_have_text("3 of 3")
        expect(page.locator("#alerts")).not_to_contain_text("does not answer")

        cluster.kill_node(2)
        cluster.kill_node(1)
        expect(get_tile(page, FAILURES_LABEL)).to_have_text("No quorum")
        page.goto(cluster.endpoints[0])
        expect(page.locator(".badge", has_text="unreachable")).to_have_count(2)
        expect(page.locator("#alerts")).to_contain_text("has no quorum")
        expect(get_card(page, "Nodes").locator(".badge.bad").first).to_have_text("no quorum")
        expect(get_tile(page, "Nodes ready")).to_have_text("0 of 3")
        expect(get_tile(page, "Clients online")).to_have_text("12")

        cluster.wipe_node(0)
        expect_unknown_state(page)
        cluster.start_node(0, wait=False)
        expect(get_tile(page, FAILURES_LABEL)).to_have_text("No quorum")
        page.goto(cluster.endpoints[0])
        expect(page.get_by_text("The federations are unknown")).to_be_visible()
        expect(page.get_by_text("There is no federation yet")).to_have_count(0)


def test_dashboard_says_that_uploads_are_refused_when_the_disk_is_full(page):
    with LocalCluster(1, node_settings={"max_fragment_bytes": 4_000_000}) as cluster:
        cluster.create_federation("chain", create_parameters())
        client = RawClient.enroll(cluster, "chain", "store")
        open_dashboard(page, cluster)
        expect(get_tile(page, "Nodes ready")).to_have_text("1 of 1")
        statuses = [
            client.send("PUT", f"/uploads/{index}", create_body(index)).status for index in range(1, 7)
        ]
        assert (statuses[0], statuses[-1]) == (200, 503)
        expect(get_tile(page, FAILURES_LABEL)).to_have_text("Disks full")
        page.get_by_role("link", name="store").click()
        expect(page.locator("h1")).to_have_text("store")
        expect(page.locator("#alerts")).to_contain_text(re.compile("Uploads are refused.*full on node 0"))

        def add_faults(route):
            overview = route.fetch().json()
            overview["status"]["nodes"][0] |= {"lost_upload_count": 1234, "is_slow": True}
            route.fulfill(json=overview)

        # One node can neither be slow for others nor lose an upload quickly, so its answer is altered.
        page.route("**/v1/cluster/overview", add_faults)
        page.go_back()
        expect(page.locator("#alerts")).to_contain_text(re.compile("uploads are lost.*1,234.*skip node 0"))
        expect(get_card(page, "Nodes").locator(".badge")).to_have_text(["disk full", "slow"])
        page.unroute_all(behavior="wait")


def test_dashboard_names_the_zones_and_those_that_cannot_be_lost(page):
    with LocalCluster(zones=["east", "west", "north"]) as cluster:
        open_dashboard(page, cluster)
        expect(get_card(page, "Nodes")).to_contain_text(re.compile(r"Zone.*east.*west, .*ms.*north, .*ms"))
        expect(page.locator("#alerts")).not_to_contain_text("loss of zone")
        cluster.kill_node(2)
        expect(page.locator("#alerts")).to_contain_text("The loss of zone east or west would stop uploads")


def test_node_that_cannot_check_a_named_token_is_shown_without_a_quorum(page):
    with LocalCluster(3, node_settings={"max_stale_read_s": 5}) as cluster:
        token, _ = cluster.admin.create_token("helpdesk", "viewer")
        page.goto(cluster.endpoints[0])
        submit_text(page, "#token", token)
        expect(get_tile(page, FAILURES_LABEL)).to_have_text("1")
        for index in (1, 2):
            cluster.kill_node(index)
        expect(page.locator("#alerts")).to_contain_text(re.compile("no quorum.*refuses uploads.*admin token"))
        page.goto("about:blank")
