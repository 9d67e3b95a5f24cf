"""An operator's daily questions, in Chromium, about a restored federation with 40 days of history."""

import datetime
import re
import sys
import time

import pytest
from playwright.sync_api import expect

from fedkin.protocol.messages import Location
from fedkin.protocol.transfer import PhaseChange
from fedkin.testing import LocalCluster
from tests.dashboard.pages import (
    PARAMETER_COUNT,
    create_groups,
    get_card,
    get_tile,
    open_dashboard,
    send_sync,
    submit_text,
)
from tests.http.raw_client import RawClient, create_parameters
from tests.transfer.commands import run_command

MARKUP = "<img src=x onerror=alert(1)>"
LONG_ID = "store-" + "w" * 58
OLD_TIME_S = time.time() - 40 * 86400
OLD_DATE = datetime.datetime.fromtimestamp(OLD_TIME_S, datetime.UTC).date().isoformat()
NODE_SCRIPT = """
import pathlib, runpy, sys, time
path, get_time = pathlib.Path(sys.argv.pop(1)), time.time
time.time = lambda: float(path.read_text() or get_time())
runpy.run_module("fedkin", run_name="__main__")
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """`store-00` has version 1 from 40 days ago, 2 to 60 from today, and two with a restore's numbers."""
    directory = tmp_path_factory.mktemp("dashboard")
    time_path = directory / "time"
    time_path.write_text(str(OLD_TIME_S))
    command = [sys.executable, "-c", NODE_SCRIPT, str(time_path)]
    with LocalCluster(1, node_command=command, node_settings={"client_rate_per_s": 10_000}) as cluster:
        cluster.create_federation("chain", create_parameters(size=PARAMETER_COUNT), neighbor_count=8)
        client_ids = ["old-0", "old-1", "old-2", *(f"store-{index:02}" for index in range(20)), LONG_ID]
        clients = {client_id: RawClient.enroll(cluster, "chain", client_id) for client_id in client_ids}
        weights = dict(zip(client_ids, create_groups([14, 10])[1], strict=True))
        for client_id in client_ids[:4]:
            send_sync(clients[client_id], 1, weights[client_id])
        time_path.write_text("")
        for sequence in (1, 2):
            for client_id in client_ids[4:]:
                send_sync(clients[client_id], sequence, weights[client_id] * (1 + sequence / 100))
        for sequence in range(2, 61):
            send_sync(clients["store-00"], sequence, weights["store-00"] * (1 + sequence / 1000))
        cluster.create_credentials("chain", ["new-0", "new-1"])
        cluster.admin.revoke_client("chain", "old-2")
        run_command(cluster, "federation", "backup", "chain", directory / "backup")
        cluster.admin.delete_federation("chain", confirm="chain")
        run_command(cluster, "federation", "restore", directory / "backup")
        cluster.admin.resume_federation("chain", confirm="chain", undelete=True)
        send_sync(clients["store-00"], 2**63 - 1, weights["store-00"])
        yield cluster


def get_listed_ids(page, label="Clients"):
    return get_card(page, label).locator("tbody td:first-child")


def click_button(page, name):
    page.get_by_role("button", name=name).click()


def expect_inputs(page, cluster, client_id, version):
    lineage = cluster.admin.get_lineage("chain", client_id, version).lineage
    expect(page.get_by_text(f"Version {version}, {len(lineage)} uploads")).to_be_visible()
    expect(page.locator(".heading .note")).to_contain_text(re.compile(f"^Version {version}[, ]"))
    expect(get_tile(page, "Self weight")).to_have_text(f"{lineage[0].weight:.1%}")
    expect(get_card(page, "Inputs").locator(".bar")).to_have_count(len(lineage))


def test_list_finds_silent_new_and_isolated_clients_and_keeps_its_state(page, cluster):
    open_dashboard(page, cluster, "#/chain")
    expect(get_tile(page, "Clients online")).to_have_text("21")
    expect(page.get_by_text("Sample of 23 models")).to_be_visible()
    expect(page.get_by_text("1 to 15 of 25.")).to_be_visible()
    admin = RawClient(cluster, cluster.admin_token, "/v1/federations/chain")
    fleet = admin.send("GET", "/fleet").json["clients"]
    isolated_ids = [each["client_id"] for each in fleet if each["position"] and each["self_weight"] >= 0.95]
    assert "old-0" in isolated_ids  # It was the first, so it had nobody to learn from.
    for name, expected_ids in {
        "Silent 2": ["old-0", "old-1"],
        "Never synced 2": ["new-0", "new-1"],
        "Revoked 1": ["old-2"],
    }.items():
        click_button(page, name)
        expect(get_listed_ids(page)).to_have_text(expected_ids)
    click_button(page, f"Isolated {len(isolated_ids)}")
    expect(page.get_by_text("Learning from nobody")).to_be_visible()
    assert sorted(get_listed_ids(page).all_inner_texts()) == sorted(isolated_ids)

    click_button(page, "Active")
    page.get_by_label("Filter by id").fill("ORE-")
    expect(page.get_by_text("1 to 15 of 21.")).to_be_visible()
    click_button(page, "Client ▲")
    click_button(page, "Next")
    expected_ids = [f"store-{index:02}" for index in range(5, -1, -1)]
    expect(get_listed_ids(page)).to_have_text(expected_ids)
    page.reload()
    for go_back in (page.go_back, page.get_by_text("Back to the fleet").click):
        page.get_by_role("link", name="store-03").click()
        expect(page.locator("h1")).to_have_text("store-03")
        go_back()
        expect(get_listed_ids(page)).to_have_text(expected_ids)
        expect(page.get_by_label("Filter by id")).to_have_value("ORE-")

    submit_text(page, "#search input", "OLD")
    expect(get_listed_ids(page)).to_have_text(["old-0", "old-1", "old-2"])
    submit_text(page, "#search input", "E-17")
    expect(page.locator("h1")).to_have_text("store-17")
    admin.send("GET", "/fleet/clients?filter=asleep").assert_error(400, "invalid_request", "filter")


def test_every_retained_version_opens_by_page_date_and_address(page, cluster):
    latest_version = cluster.admin.get_client_status("chain", "store-00").version
    assert latest_version > 10**12
    open_dashboard(page, cluster, "#/chain/store-00")
    expect_inputs(page, cluster, "store-00", latest_version)
    expect(get_card(page, "Inputs")).to_contain_text(f"{2**63 - 1:,}")
    # The restore and the resume each add a version.
    expect(get_card(page, "Neighbors in a period")).to_contain_text("in 62 versions")
    click_button(page, "Older")
    expect(get_listed_ids(page, "Versions")).to_have_text([f"Version {each}" for each in range(15, 0, -1)])
    page.get_by_role("link", name="Version 2", exact=True).click()
    page.reload()
    expect_inputs(page, cluster, "store-00", 2)
    expect(page.get_by_role("button", name="Older")).to_be_disabled()

    page.get_by_label("Until", exact=True).fill(OLD_DATE)
    expect_inputs(page, cluster, "store-00", 1)
    expect(page.locator(".heading .note")).to_contain_text(OLD_DATE)
    page.get_by_label("To", exact=True).fill(OLD_DATE)
    own, *neighbors = cluster.admin.get_lineage("chain", "store-00", 1).lineage
    neighbors.sort(key=lambda entry: -entry.weight)
    expected_ids = ["store-00 (own)", *(entry.client_id for entry in neighbors)]
    expect(get_listed_ids(page, "Neighbors in a period")).to_have_text(expected_ids)
    expect(get_card(page, "Neighbors in a period").locator(".weight").first).to_have_text(f"{own.weight:.1%}")

    page.goto(f"{cluster.endpoints[0]}/#/chain/store-00/61")
    expect(page.locator(".heading .note")).to_contain_text("Version 61 is not retained")


def test_map_zooms_and_opens_a_client(page, cluster):
    open_dashboard(page, cluster, "#/chain")
    expect(page.get_by_text("23 clients. Close points")).to_be_visible()
    fleet = RawClient(cluster, cluster.admin_token).send("GET", "/v1/federations/chain/fleet").json
    client = fleet["clients"][6]
    box, (x, y) = page.locator("canvas").bounding_box(), client["position"]
    position = {"x": 18 + x * (box["width"] - 36), "y": 18 + y * (box["height"] - 36)}
    page.locator("canvas").hover(position=position)
    page.mouse.wheel(0, -600)
    zoomed_note = page.get_by_text(re.compile(r"^\d+ of 23 clients"))
    expect(zoomed_note).to_be_visible()
    page.locator("canvas").click(position=position)
    expect(page.locator("h1")).to_have_text(client["client_id"])
    page.go_back()
    expect(page.locator("h1")).to_have_text("chain")
    expect(zoomed_note).to_be_visible()
    click_button(page, "Fit the fleet")
    expect(zoomed_note).to_have_count(0)


def test_weights_fit_on_a_phone(page, cluster):
    page.set_viewport_size({"width": 360, "height": 740})
    open_dashboard(page, cluster, "#/chain?search=store-w")
    for card_label in ("Clients", "Inputs"):
        expect(get_listed_ids(page, card_label).first).to_contain_text(LONG_ID)
        expect(page.locator("[aria-busy]")).to_have_count(0)
        assert page.locator("html, .table").evaluate_all(
            "elements => elements.every(element => element.scrollWidth <= element.clientWidth)"
        )
        page.locator("tbody a").first.tap()


def test_tabs_share_the_sign_in_and_the_token_stays_private(page, cluster):
    urls = []
    page.context.on("request", lambda request: urls.append(request.url))
    response = page.goto(f"{cluster.endpoints[0]}/#/chain/{MARKUP}")
    assert "default-src 'none'" in response.headers["content-security-policy"]
    submit_text(page, "#token", cluster.create_credentials("chain", ["store-01"])[0].token)
    expect(page.locator("#sign-in-error")).to_contain_text("wrong, expired or revoked")
    expect(page.locator("#page")).to_be_empty()
    submit_text(page, "#token", cluster.admin_token)
    expect(get_card(page, "Inputs")).to_contain_text("is invalid")
    expect(page.locator("#page img, #alerts img")).to_have_count(0)
    assert cluster.admin_token not in str(page.context.storage_state())

    other_page = page.context.new_page()
    other_page.goto(f"{cluster.endpoints[0]}/#/chain")
    expect(get_tile(other_page, "Clients online")).to_have_text("21")
    click_button(page, "Sign out")
    expect(other_page.locator("#token")).to_be_visible()
    expect(other_page.locator("#page")).to_be_empty()
    submit_text(page, "#token", cluster.admin_token)
    expect(get_tile(other_page, "Clients online")).to_have_text("21")

    page.context.clear_cookies()  # As closing the browser does.
    page.reload()
    expect(page.locator("#token")).to_be_visible()
    assert all(url.startswith(cluster.endpoints[0]) and cluster.admin_token not in url for url in urls)


def test_federation_changes_only_on_request_and_shows_its_phase(page, cluster):
    open_dashboard(page, cluster)
    expect(page.locator("h1")).to_have_text("chain")
    cluster.create_federation("alpha", create_parameters(size=PARAMETER_COUNT), encoding="int8")
    expect(page.locator("#federation option")).to_have_text(["alpha", "chain"])
    page.locator("#brand").click()
    page.reload()
    expect(page.locator("h1")).to_have_text("chain")

    page.select_option("#federation", "alpha")
    expect(page.get_by_text("Encoding int8")).to_be_visible()
    location = Location("other", ["https://new.example"], None)
    for phase, text in (("paused", "is paused"), ("moved", "https://new.example")):
        generation = cluster.admin.get_phase("alpha").generation
        cluster.admin.change_phase(
            "alpha", PhaseChange(generation, phase, location if phase == "moved" else None)
        )
        expect(page.locator("#alerts")).to_contain_text(text)
        expect(page.locator(".heading .badge")).to_have_text(phase)
    cluster.admin.delete_federation("alpha", confirm="alpha")
    expect(page.get_by_text("This federation does not exist")).to_be_visible()
    expect(page.locator("h1")).to_have_text("alpha")


def test_tab_signs_in_although_the_cookie_arrives_after_the_storage_event(page, cluster):
    other_page = page.context.new_page()
    other_page.goto(f"{cluster.endpoints[0]}/#/chain")
    expect(other_page.locator("#token")).to_be_visible()
    page.add_init_script("""
        const { get, set } = Object.getOwnPropertyDescriptor(Document.prototype, "cookie");
        const setLater = (value) => setTimeout(() => set.call(document, value), 500);
        Object.defineProperty(document, "cookie", { get, set: setLater });
    """)
    page.goto(f"{cluster.endpoints[0]}/#/chain")
    submit_text(page, "#token", cluster.admin_token)
    expect(get_tile(other_page, "Clients online")).to_have_text("21", timeout=30_000)
