"""A change of settings that deletes data must name the state to which it applies."""

import json

import pytest

from tests.http.raw_client import RawClient, create_name, create_parameters


@pytest.mark.parametrize("setting", ["upload_retention_s", "history_retention_s"])
def test_delayed_copy_of_a_plain_http_change_of_settings_is_refused(setting, cluster):
    name = create_name("chain")
    cluster.create_federation(name, create_parameters(size=4), upload_retention_s=30, history_retention_s=90)
    admin = RawClient(cluster, cluster.admin_token, f"/v1/federations/{name}")
    short, long = (
        json.dumps({"history_retention_s": 86_400, setting: retention_s}).encode()
        for retention_s in (120, 86_400)
    )
    assert [admin.send("PATCH", "/settings", body).status for body in (short, long)] == [200, 200]
    admin.send("PATCH", "/settings", short).assert_error(428, "precondition_required", setting)
    assert getattr(cluster.admin.get_federation(name).settings, setting) == 86_400
    phase = admin.send("GET", "/phase").json
    path = f"/settings?history_id={phase['history_id']}&generation={phase['settings_generation']}"
    assert admin.send("PATCH", path, short).json["settings"][setting] == 120
