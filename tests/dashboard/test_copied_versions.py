"""The marks of rollbacks and first models."""

import numpy as np
from playwright.sync_api import expect

from fedkin.testing import LocalCluster
from tests.dashboard.pages import get_card, open_dashboard
from tests.http.raw_client import RawClient


def test_versions_name_their_source(page):
    with LocalCluster(1) as cluster:
        cluster.create_federation("f", {"w": np.zeros(4, "float32")})
        client = cluster.create_client("f", "a")
        receipts = [client.sync({"w": np.full(4, value, "float32")}).receipt for value in (1, 2)]
        cluster.admin.rollback_federation("f", confirm="f", to_round=receipts[0].round_id)
        cluster.admin.enroll_clients("f", ["b"], like="a")
        open_dashboard(page, cluster, "#/f/a")
        expect(get_card(page, "Versions")).to_contain_text("Rollback to version 1")
        page.evaluate("location.hash = '#/f/b'")
        expect(get_card(page, "Inputs")).to_contain_text("Copy of version 3 of a")
        page.goto("about:blank")


def test_rollback_to_before_the_first_sync_shows_the_version_without_inputs(page):
    with LocalCluster(1) as cluster:
        cluster.create_federation("f", {"w": np.zeros(4, "float32")})
        first, _ = (cluster.create_client("f", name).sync({"w": np.ones(4, "float32")}) for name in "ab")
        cluster.admin.rollback_federation("f", confirm="f", to_round=first.receipt.round_id)
        open_dashboard(page, cluster, "#/f/b")
        expect(get_card(page, "Inputs")).to_contain_text("Version 2, 0 uploads")
        expect(get_card(page, "Inputs")).not_to_contain_text("(own)")
        page.goto("about:blank")


def test_copy_of_another_model_has_no_own_input(page):
    with LocalCluster(1) as cluster:
        cluster.create_federation("f", {"w": np.zeros(4, "float32")})
        cluster.create_client("f", "a").sync({"w": np.ones(4, "float32")})
        cluster.admin.enroll_clients("f", ["b"], like="a")
        open_dashboard(page, cluster, "#/f/b")
        for label in ("Inputs", "Neighbors in a period"):
            expect(get_card(page, label).get_by_role("link", name="a", exact=True)).to_be_visible()
        expect(get_card(page, "Neighbors in a period")).to_contain_text("1 neighbor in 1 version")
        history = RawClient(cluster, cluster.admin_token).send("GET", "/v1/federations/f/clients/b/history")
        assert (
            history.json["client"]["self_weight"] == history.json["models"][0]["signals"]["self_weight"] == 0
        )
        page.goto("about:blank")
