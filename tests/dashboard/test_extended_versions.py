"""The marks of the versions of an extended federation."""

from playwright.sync_api import expect

from fedkin.testing import LocalCluster
from tests.dashboard.pages import get_card, open_dashboard
from tests.extension.fleet import EQUAL_WEIGHTS, create_parameters


def test_versions_show_their_shape_and_their_inputs_of_other_shapes(page):
    with LocalCluster(1) as cluster:
        cluster.create_federation("f", create_parameters(0), **EQUAL_WEIGHTS)
        client = cluster.create_client("f", "a")
        client.sync(create_parameters(0, 1))
        cluster.create_client("f", "b").sync(create_parameters(0, 2))
        cluster.admin.extend_federation("f", create_parameters(2))
        client.sync(create_parameters(2, 3))
        open_dashboard(page, cluster, "#/f/a")
        expect(get_card(page, "Versions")).to_contain_text(
            "Version 2 (extension 1, 1 input of another shape)"
        )
        expect(get_card(page, "Versions")).to_contain_text("Version 1 (first shape)")
        page.goto("about:blank")
