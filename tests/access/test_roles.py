"""Every route against every role. The expectations stand here, apart from the route table."""

import json
import re

import pytest

from fedkin.testing import LocalCluster
from tests.http.raw_client import RawClient, create_body, create_parameters

OWN, OTHER, OTHER_CLIENT = "own", "other-tenant", "other-store"
ROLES = ("viewer", "operator", "owner")
OPERATIONS_BY_ROLE = {
    "viewer": {
        *("list_federations", "list_usage", "get_federation", "list_clients", "get_pending_changes"),
        *("get_cluster_status", "find_stale_reads", "verify_uploads", "get_phase", "get_restore_report"),
        *("get_overview", "get_activity", "get_fleet", "find_clients", "get_fleet_signals"),
        *("get_client_history", "summarize_neighbors", "get_lineage", "get_client_status", "get_rollback"),
    },
    "operator": {"set_credentials", "revoke_client", "get_take_over_plan"},
}
"""Every other operation needs an owner, so a new route for a lower role must be added here."""
FILTERED_OPERATIONS = {
    *("list_federations", "list_usage", "get_cluster_status", "find_stale_reads", "get_overview"),
    *("create_token", "list_tokens", "revoke_token", "read_audit_log"),
}
"""The only operations outside a federation's path that admit its tokens."""
IMPORT_OPERATION_PATTERN = re.compile(r"create_federation|.*import.*|start_archive_restore")
"""These choose a federation's quotas."""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    archive = tmp_path_factory.mktemp("archive")
    with LocalCluster(1, archive=archive, node_settings={"client_rate_per_s": 10_000}) as cluster:
        for federation, client_id in [(OWN, "store"), (OTHER, OTHER_CLIENT)]:
            cluster.create_federation(federation, create_parameters(size=4))
            client = RawClient.enroll(cluster, federation, client_id)
            assert client.send("PUT", "/uploads/1?return=model", create_body(1.0, size=4)).status == 200
        cluster.admin.create_token("other-token", "owner", federation=OTHER)
        cluster.admin.suspend_federation(OTHER)
        yield cluster


@pytest.fixture(scope="module")
def holders(cluster):
    return {
        (role, scope): RawClient(cluster, cluster.admin.create_token(role, role, federation=scope)[0])
        for role in ROLES
        for scope in (None, OWN)
    }


def list_operations(cluster):
    paths = RawClient(cluster).send("GET", "/openapi.json").json["paths"]
    return [
        (operation["operationId"], method.upper(), template, operation["security"])
        for template in paths
        for method, operation in paths[template].items()
        if operation["security"]
    ]


def send_request(holder, method, template, federation):
    """The request is invalid if it is a change, so that a permitted one has no effect."""
    values = {"federation": federation, "client_id": "store"}
    path = re.sub(r"\{(\w+)\}", lambda match: values.get(match[1], "1"), template)
    if method == "DELETE":
        path = path.replace("/store/", "/absent/")
    return holder.send(method, path, b"" if method == "GET" else b"invalid")


@pytest.mark.parametrize("scope", [None, OWN])
@pytest.mark.parametrize("role", ROLES)
def test_every_route_admits_only_its_roles(cluster, holders, role, scope):
    for name, method, template, security in list_operations(cluster):
        required_role = next((each for each, names in OPERATIONS_BY_ROLE.items() if name in names), "owner")
        is_permitted = ROLES.index(role) >= ROLES.index(required_role)
        documented = next((each["adminToken"] for each in security if "adminToken" in each), None)
        if scope and ("{federation}" not in template or IMPORT_OPERATION_PATTERN.fullmatch(name)):
            is_permitted &= name in FILTERED_OPERATIONS
        elif scope and documented:
            is_permitted &= "cluster" not in documented
        if is_permitted and method != "GET" and template.startswith("/v1/cluster"):
            continue  # It has no invalid form.
        response = send_request(holders[role, scope], method, template, OWN)
        if not documented:
            response.assert_error(401, "authentication_failed")
        elif is_permitted:
            assert response.status not in (401, 403, 500), (name, response.body)
            assert documented[0] == required_role, name
        else:
            assert response.status == 403, name
            response.assert_error(403, "permission_denied")


@pytest.mark.parametrize("role", ["viewer", "operator"])
def test_only_an_owner_gets_parameters(cluster, holders, role):
    for name, method, template, _ in list_operations(cluster):
        response = send_request(holders[role, None], method, template, OWN)
        assert response.status == 204 or response.headers["content-type"] == "application/json", name


def test_token_of_one_federation_learns_nothing_of_another(cluster, holders):
    owner = holders["owner", OWN]
    for name, method, template, _ in list_operations(cluster):
        body = send_request(owner, method, template, OWN).body
        assert b"other-" not in body, name
        if "{federation}" in template:
            existing, absent = (send_request(owner, method, template, each) for each in (OTHER, "absent"))
            assert existing.status in (401, 403, 503), name
            assert existing.status != 403 or existing.body == absent.body, name
    assert [each["name"] for each in owner.send("GET", "/v1/federations").json] == [OWN]
    assert holders["viewer", None].send("GET", "/v1/cluster").json["suspended_federations"] == [OTHER]


def test_metrics_name_only_the_federations_of_the_token(cluster, holders):
    def scrape_names(holder):
        text = holder.send("GET", "/metrics").body.decode()
        is_hidden = "\nfedkin_federation_metrics_hidden 1" in text
        assert "\nfedkin_has_quorum 1" in text
        return {name for name in (OWN, OTHER) if f'"{name}"' in text}, is_hidden

    for token in (None, "wrong", "fkt1_wrong", RawClient.enroll(cluster, OWN).token):
        assert scrape_names(RawClient(cluster, token)) == (set(), True)
    assert scrape_names(holders["viewer", OWN]) == ({OWN}, False)
    assert scrape_names(holders["viewer", None]) == ({OWN, OTHER}, False)


def test_owner_of_one_federation_cannot_widen_its_access_or_its_quotas(cluster, holders):
    def send_json(method, path, **body):
        return holders["owner", OWN].send(method, path, json.dumps(body).encode())

    token = {"name": "new", "role": "owner", "token_hash": "0" * 64}
    for federation in (None, OTHER, "absent"):
        send_json("POST", "/v1/tokens", **token, federation=federation).assert_error(403, "permission_denied")
    assert send_json("POST", "/v1/tokens", **token, federation=OWN).json["created_by"] == "owner"
    for each in cluster.admin.list_tokens():
        if each.federation != OWN:
            send_json("DELETE", f"/v1/tokens/{each.token_id}").assert_error(404, "not_found")
    for change in ({"share": 2}, {"max_storage_bytes": 2**40}):
        send_json("PATCH", f"/v1/federations/{OWN}/settings", **change).assert_error(403, "permission_denied")
    assert send_json("PATCH", f"/v1/federations/{OWN}/settings", neighbor_count=5).status == 200
