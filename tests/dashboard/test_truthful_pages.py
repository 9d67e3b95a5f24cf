"""What the dashboard says, in Chromium, about erasures, handovers, unknown values and wrong tokens."""

import contextlib
import sys

import numpy as np
import pytest
from playwright.sync_api import expect

from fedkin.protocol.messages import Location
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
from tests.dashboard.test_daily_use import NODE_SCRIPT, OLD_DATE, OLD_TIME_S
from tests.http.raw_client import RawClient, create_parameters

NEIGHBORS_LABEL = "Neighbors in a period"
WEIGHTS = create_groups([4])[1]


@pytest.fixture(scope="module")
def time_path(tmp_path_factory):
    (path := tmp_path_factory.mktemp("dashboard") / "time").touch()
    return path


@pytest.fixture(scope="module")
def cluster(time_path):
    with LocalCluster(1, node_command=[sys.executable, "-c", NODE_SCRIPT, str(time_path)]) as cluster:
        yield cluster


def create_old_fleet(cluster, time_path, name):
    """`store-3` has one version, of 40 days ago. The others have uploaded again today."""
    cluster.create_federation(name, create_parameters(size=PARAMETER_COUNT))
    clients = [RawClient.enroll(cluster, name, f"store-{index}") for index in range(4)]
    time_path.write_text(str(OLD_TIME_S))
    for client, weight in zip(clients, WEIGHTS, strict=True):
        send_sync(client, 1, weight)
    time_path.write_text("")
    for client, weight in zip(clients[:3], WEIGHTS, strict=False):
        send_sync(client, 2, weight * np.float32(1.01))


def test_model_that_is_rebuilt_after_an_erasure_is_shown_with_its_own_date(page, cluster, time_path):
    create_old_fleet(cluster, time_path, "erased")
    erased_id = cluster.admin.get_lineage("erased", "store-3", 1).lineage[1].client_id
    path = f"/v1/federations/erased/clients/{erased_id}/data?confirm={erased_id}"
    assert "store-3" in RawClient(cluster, cluster.admin_token).send("DELETE", path).json
    open_dashboard(page, cluster, "#/erased/store-3")
    expect(page.locator(".heading .note")).to_contain_text("Version 2, the latest")
    expect(get_card(page, "Inputs")).not_to_contain_text(erased_id)
    page.goto(f"{cluster.endpoints[0]}/#/erased/store-3?from={OLD_DATE}&to={OLD_DATE}&until={OLD_DATE}")
    expect(page.locator(".heading .note")).to_contain_text(f"Version 1 of {OLD_DATE}")
    expect(get_card(page, NEIGHBORS_LABEL)).to_contain_text("in 1 version.")


def test_cleared_date_removes_the_limit_and_the_oldest_version_has_no_turnover(page, cluster, time_path):
    create_old_fleet(cluster, time_path, "old")
    open_dashboard(page, cluster, "#/old/store-3")
    expect(get_card(page, NEIGHBORS_LABEL)).to_contain_text("No retained version in this period")
    page.get_by_label("From", exact=True).fill("")
    expect(get_card(page, NEIGHBORS_LABEL)).to_contain_text("in 1 version.")
    expect(page.locator(".heading .note")).to_contain_text("Version 1, the latest")
    expect(get_tile(page, "Neighbor turnover")).to_have_text("\u2013")


def test_unfinished_handover_is_an_alert_on_every_page_and_a_suspension_is_no_restore(page, cluster):
    admin = cluster.admin
    for name in ("handed", "halted"):
        cluster.create_federation(name, create_parameters(size=PARAMETER_COUNT))
    admin.suspend_federation("halted")
    status = admin.change_phase("handed", admin.get_phase("handed").create_change("paused"))
    location = Location("other", ["https://new.example"], None)
    admin.change_phase("handed", status.create_change("moved", location, is_pending=True))
    open_dashboard(page, cluster, "#/halted")
    expect(page.locator("#alerts .bad")).to_contain_text("handed was handed over, and may be served nowhere")
    # A slow archive adds a warning of its own.
    expect(page.locator("#alerts .warning", has_text="halted is suspended")).to_have_count(1)


def test_tab_in_which_a_wrong_token_is_entered_shows_the_message(page, cluster):
    other_page = page.context.new_page()
    other_page.goto(cluster.endpoints[0])
    for token in ["   ", *(f"wrong-{index}" for index in range(5))]:
        page.goto(cluster.endpoints[0])
        submit_text(page, "#token", token)
        expect(page.locator("#sign-in-error")).to_contain_text("wrong, expired or revoked")
        expect(other_page.locator("#sign-in-error")).to_be_empty()


def test_node_that_has_not_joined_does_not_call_a_federation_missing(page):
    with contextlib.closing(LocalCluster(3)) as cluster:
        cluster.start_node(0, wait=False)
        wait_until(lambda: "http_listening" in cluster.get_log_path(0).read_text(), "it listens", 120)
        open_dashboard(page, cluster, "#/chain")
        expect(page.locator(".card-error", has_text="has not joined the cluster")).to_have_count(4)
        expect(page.locator("#page")).not_to_contain_text("does not exist")
