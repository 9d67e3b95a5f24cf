import re
from dataclasses import replace

import psutil
import pytest

from fedkin.protocol.names import hash_token
from tests.http.raw_client import RawClient, create_body, create_name, create_parameters, read_response

BODY = create_body(1.0)


def list_operations(cluster):
    paths = RawClient(cluster).send("GET", "/openapi.json").json["paths"]
    return [(method.upper(), path, operation) for path in paths for method, operation in paths[path].items()]


def test_only_these_routes_need_no_token(cluster):
    public_paths = {path for _, path, operation in list_operations(cluster) if not operation["security"]}
    checks = {"/healthz", "/readyz", "/servingz"}
    assert public_paths == {"/", "/dashboard/{file_name}", "/metrics", "/openapi.json", *checks}


def test_every_route_accepts_only_the_tokens_that_it_documents(cluster, client):
    other_federation = create_name("other")
    cluster.create_federation(other_federation, create_parameters(size=4))
    assert client.send("PUT", "/uploads/1?return=model", BODY).status == 200
    foreign_tokens = [
        None,
        "wrong",
        "t\xe9st",
        hash_token(client.token),
        cluster.configs[0].admin_token_hash,
        RawClient.enroll(cluster, "chain").token,
        RawClient.enroll(cluster, other_federation, client.client_id).token,
    ]
    for method, template, operation in list_operations(cluster):
        if not operation["security"]:
            continue
        path = template.format(
            federation="chain", client_id=client.client_id, sequence=1, version=1, token_id="0"
        )
        own_tokens = {"clientToken": client.token, "adminToken": cluster.admin_token}
        allowed = [own_tokens.pop(*scheme) for scheme in operation["security"]]
        for token in [*foreign_tokens, *own_tokens.values()]:
            response = RawClient(cluster, token).send(method, path, b"{}")
            response.assert_error(401, "authentication_failed")
            assert response.headers["WWW-Authenticate"] == "Bearer"
        for token in allowed if method == "GET" else []:
            assert RawClient(cluster, token).send(method, path).status == 200, path


def test_error_does_not_reveal_whether_a_client_or_federation_exists(client):
    messages = set()
    for federation, client_id in [("chain", client.client_id), ("chain", "absent"), ("absent", "absent")]:
        unauthorized_client = replace(
            client, token="wrong", prefix=f"/v1/federations/{federation}/clients/{client_id}"
        )
        response = unauthorized_client.send("GET", "/model")
        messages.add((response.status, re.sub("'.*?'", "", response.json["message"])))
    assert len(messages) == 1


def test_bad_token_is_refused_before_the_body_is_requested(client):
    unauthorized_client = replace(client, token="wrong")
    with unauthorized_client.connect() as connection:
        connection.sendall(
            unauthorized_client.create_head(
                "PUT", "/uploads/1", {"Content-Length": 9, "Expect": "100-continue"}
            )
        )
        assert connection.recv(4096).startswith(b"HTTP/1.1 401")


def test_rotation_and_revocation_take_effect_on_every_node_at_once(cluster, client):
    def assert_rejected(holder):
        for node in map(holder.select_node, range(3)):
            for method, path in [("GET", "/model?min_version=0"), ("GET", ""), ("PUT", "/uploads/99")]:
                node.send(method, path, BODY).assert_error(401, "authentication_failed")

    assert client.send("PUT", "/uploads/1?return=model", BODY).status == 200
    rotated = replace(client, token=cluster.admin.rotate_client("chain", client.client_id).token)
    assert_rejected(client)
    assert [rotated.select_node(index).send("GET").json["version"] for index in range(3)] == [1, 1, 1]
    cluster.admin.revoke_client("chain", client.client_id)
    assert_rejected(rotated)
    assert cluster.admin.get_client_status("chain", client.client_id).highest_sequence == 1


@pytest.mark.parametrize("is_retry", [False, True])
def test_upload_admitted_before_a_revocation_is_refused_after_it(cluster, client, is_retry):
    if is_retry:
        assert client.send("PUT", "/uploads/1", BODY).status == 200
    with client.start_upload(1, len(BODY)) as connection:
        cluster.admin.revoke_client("chain", client.client_id)
        connection.sendall(BODY)
        assert read_response(connection).status in (401, 503, 504)
    assert cluster.admin.get_client_status("chain", client.client_id).highest_sequence == is_retry


def test_logs_metrics_and_process_arguments_hold_no_secret(cluster, client):
    client.send("PUT", "/uploads/1", BODY)
    client.send("GET", f"/model?token={client.token}")
    client.send("GET", f"/{cluster.admin_token}")
    replace(client, token=client.token + "x").send("GET")
    for index, config in enumerate(cluster.configs):
        metrics = RawClient(cluster, node_index=index).send("GET", "/metrics").body.decode()
        pids = cluster.get_node_pid(index), cluster.get_etcd_pid(index)
        text = str(
            [
                cluster.get_log_path(index).read_text(),
                metrics,
                *(psutil.Process(pid).cmdline() for pid in pids),
            ]
        )
        for secret in (client.token, cluster.admin_token, config.peer_secret):
            assert secret not in text
        assert client.client_id not in metrics
