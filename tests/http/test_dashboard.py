"""The dashboard in Chromium, and the computations behind it."""

import shutil

import numpy as np
import pytest
from playwright.sync_api import expect, sync_playwright
from safetensors.numpy import save

from fedkin.server.dashboard.activity import estimate_quantile
from fedkin.server.dashboard.layout import compute_layout
from fedkin.server.metrics import DURATION_BUCKETS_S
from fedkin.testing import LocalCluster
from tests.http.raw_client import RawClient, create_parameters

CHROMIUM_ARGUMENTS = [
    "--disable-gpu",
    "--disable-quic",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
]
MARKUP = "<img src=x onerror=alert(1)>"


def create_groups(sizes, dimension_count=64):
    generator = np.random.default_rng(0)
    labels = np.repeat(np.arange(len(sizes)), sizes)
    centers = generator.normal(size=(len(sizes), dimension_count))
    return labels, (centers[labels] + 0.2 * generator.normal(size=(len(labels), dimension_count))).astype(
        "f4"
    )


@pytest.mark.parametrize("sizes", [[20, 9, 4], [900, 500, 200, 60, 30, 30, 8, 4]])
@pytest.mark.parametrize("scale", [1e-6, 1e6])
def test_map_keeps_groups_apart_despite_an_outlier(sizes, scale):
    labels, sketches = create_groups(sizes)
    positions = compute_layout(np.vstack([scale * sketches, np.full((1, 64), 1e30)]).astype("f4"))[:-1]
    distances = np.linalg.norm(positions[:, None] - positions, axis=2) + np.eye(len(positions))
    assert (labels[distances.argmin(axis=1)] == labels).mean() > 0.99


@pytest.mark.parametrize("client_count", [1, 2, 3, 400])
@pytest.mark.parametrize("spread", [0, 1])
def test_map_of_few_or_identical_clients_is_finite(client_count, spread):
    positions = compute_layout(spread * create_groups([client_count])[1])
    assert positions.shape == (client_count, 2)
    assert ((positions >= 0) & (positions <= 1)).all()


def test_latency_quantile_lies_in_the_bucket_of_the_exact_one():
    durations_s = np.random.default_rng(0).lognormal(-3.5, 1, 5000)
    counts = [int((durations_s <= bound).sum()) for bound in (*DURATION_BUCKETS_S, np.inf)]
    for quantile in (0.5, 0.99):
        values = [estimate_quantile(counts, quantile), np.quantile(durations_s, quantile)]
        assert len(set(np.searchsorted(DURATION_BUCKETS_S, values))) == 1
    assert estimate_quantile([0] * len(counts), 0.5) is None


@pytest.fixture
def page():
    executable = shutil.which("chromium")
    assert executable, "this test needs Chromium on PATH: apt-get install chromium"
    expect.set_options(timeout=60_000)
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=executable, args=CHROMIUM_ARGUMENTS)
        yield browser.new_page()
        browser.close()


def get_tile(page, label):
    return page.locator(f'[aria-label="{label}"] .tile-value')


def sign_in(page, token):
    page.fill("#token", token)
    page.press("#token", "Enter")


def test_dashboard_shows_the_fleet_a_client_and_node_failures(page):
    urls, problems = [], []
    page.on("request", lambda request: urls.append(request.url))
    page.on("pageerror", lambda error: problems.append(error))
    page.on("console", lambda message: "Failed to load" in message.text or problems.append(message.text))
    with LocalCluster(3) as cluster:
        cluster.create_federation("chain", create_parameters(size=64))
        clients = [RawClient.enroll(cluster, "chain", f"store-{index}") for index in range(14)]
        for sequence in (1, 2):
            for client, weight in zip(clients, create_groups([7, 6])[1], strict=False):
                body = save(create_parameters(size=64) | {"weight": sequence * weight})
                # Only the other nodes take syncs, so the rate below must be the cluster's.
                assert (
                    client.select_node(sequence).send("PUT", f"/uploads/{sequence}?return=model", body).status
                    == 200
                )
        cluster.admin.revoke_client("chain", "store-12")

        response = page.goto(cluster.endpoints[0])
        assert "default-src 'none'" in response.headers["content-security-policy"]
        sign_in(page, clients[0].token)
        expect(page.get_by_role("alert")).to_contain_text("not the admin token")
        expect(page.locator("#page")).to_be_empty()
        sign_in(page, cluster.admin_token)
        expect(get_tile(page, "Clients online")).to_have_text("12")
        expect(get_tile(page, "Failures that can be absorbed")).to_have_text("1")
        expect(get_tile(page, "Sync latency, p99")).to_contain_text("s")
        expect(page.get_by_text("1 new, 1 revoked")).to_be_visible()
        expect(page.get_by_text("Sample of 12 models")).to_be_visible()

        fleet = RawClient(cluster, cluster.admin_token).send("GET", "/v1/federations/chain/fleet").json
        x, y = fleet["clients"][3]["position"]
        box = page.locator("canvas").bounding_box()
        page.locator("canvas").click(
            position={"x": 18 + x * (box["width"] - 36), "y": 18 + y * (box["height"] - 36)}
        )
        expect(page.locator("h1")).to_have_text("store-3")
        for version in (2, 1):
            page.get_by_role("link", name=f"Version {version}").click()
            lineage = cluster.admin.get_lineage("chain", "store-3", version).lineage
            expect(page.get_by_text(f"Version {version}, {len(lineage)} uploads")).to_be_visible()
            expect(get_tile(page, "Self weight")).to_have_text(f"{lineage[0].weight:.1%}")
            expect(page.locator(".bar")).to_have_count(len(lineage))

        page.evaluate("hash => { location.hash = hash }", f"#/chain/{MARKUP}")
        expect(page.get_by_role("alert")).to_contain_text("is invalid")
        expect(page.locator("#page img, #errors img")).to_have_count(0)

        page.locator(".brand").click()
        cluster.kill_node(2)
        expect(get_tile(page, "Failures that can be absorbed")).to_have_text("0")
        cluster.kill_node(1)
        expect(get_tile(page, "Failures that can be absorbed")).to_have_text("No quorum")
        page.reload()
        expect(page.locator(".badge", has_text="unreachable")).to_have_count(2)
        cluster.kill_node(0)
        expect(page.get_by_role("alert")).to_contain_text("out of date")
        assert all(url.startswith(cluster.endpoints[0]) and cluster.admin_token not in url for url in urls)
    assert problems == []
