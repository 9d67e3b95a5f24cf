"""The marks of rollbacks and first models."""

import numpy as np
from playwright.sync_api import expect

from fedkin.testing import LocalCluster
from tests.dashboard.pages import get_card, open_dashboard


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
