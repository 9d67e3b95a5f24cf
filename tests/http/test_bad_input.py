"""Each bad request gets an error that names the cause, and changes nothing."""

import gzip
import json
import pickle
import socket
from dataclasses import replace
from urllib.parse import quote

import numpy as np
import pytest
import safetensors.numpy
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from fedkin.protocol.schema import Schema
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import (
    RawClient,
    create_body,
    create_name,
    create_parameters,
    read_metrics,
    read_response,
)

BODY = create_body(1.0)
MAX_BODY_BYTES = Schema.from_parameters(create_parameters()).max_body_bytes


def create_changed_body(**tensors):
    parameters = create_parameters() | tensors
    return safetensors.numpy.save({name: value for name, value in parameters.items() if value is not None})


BAD_BODIES = {
    "wrong_name": (create_changed_body(bias=None, offset=np.zeros(3, "f4")), ["'bias'", "'offset'"]),
    "wrong_shape": (create_changed_body(bias=np.zeros((3, 1), "f4")), ["'bias'", "(3, 1)", "(3,)"]),
    "wrong_dtype": (create_changed_body(bias=np.zeros(3, "f8")), ["'bias'", "float64", "float32"]),
    "nan": (create_changed_body(bias=np.array([0, np.nan, 0], "f4")), ["'bias'", "NaN"]),
    "infinity": (BODY[:-4] + np.float32("-inf").tobytes(), ["'weight'", "infinity"]),
    "truncated": (BODY[:-1], ["truncated"]),
    "trailing_byte": (BODY + b"\0", ["not a safetensors"]),
    "empty": (b"", ["0 bytes"]),
    "huge_header_length": (b"\xff" * 8 + BODY[8:], ["not a safetensors"]),
    "pickle": (pickle.dumps(create_parameters()), ["not a safetensors"]),
}


@pytest.mark.parametrize("name", BAD_BODIES)
def test_bad_body_is_rejected_and_its_sequence_stays_usable(client, name):
    body, message_parts = BAD_BODIES[name]
    client.send("PUT", "/uploads/1?return=model", body).assert_error(400, "invalid_upload", *message_parts)
    assert client.send("GET").json == {"client_id": client.client_id, "highest_sequence": 0, "version": 0}
    assert client.send("PUT", "/uploads/1", BODY).status == 200


@pytest.mark.parametrize("headers", [{}, {"Expect": "100-continue"}])
def test_one_byte_too_many_is_refused_before_the_body_is_sent(client, headers):
    with client.connect() as connection:
        connection.sendall(
            client.create_head("PUT", "/uploads/1", {"Content-Length": MAX_BODY_BYTES + 1, **headers})
        )
        read_response(connection).assert_error(413, "upload_too_large", MAX_BODY_BYTES + 1, MAX_BODY_BYTES)


def test_client_that_sends_an_oversized_body_whole_still_gets_the_error(client):
    body = bytes(30_000_000)  # More than the socket buffers hold.
    client.send("PUT", "/uploads/1", body).assert_error(413, "upload_too_large", len(body), MAX_BODY_BYTES)
    client.send_chunked("/uploads/1", body).assert_error(413, "upload_too_large", "at least", MAX_BODY_BYTES)
    assert client.send_chunked("/uploads/1", BODY).json["sequence"] == 1


def test_content_length_does_not_lift_the_limit_of_a_chunked_body(client):
    with client.connect() as connection:
        connection.sendall(
            client.create_head("PUT", "/uploads/1", {"Content-Length": 10, "Transfer-Encoding": "chunked"})
        )
        connection.sendall(b"%x\r\n%b\r\n0\r\n\r\n" % (MAX_BODY_BYTES + 1, bytes(MAX_BODY_BYTES + 1)))
        assert read_response(connection).status in (400, 413)
    assert client.get_highest_sequence() == 0


def test_compressed_body_is_refused(client):
    response = client.send("PUT", "/uploads/1", gzip.compress(BODY), {"Content-Encoding": "gzip"})
    response.assert_error(400, "invalid_request", "Content-Encoding")


def test_upload_cut_midway_is_not_applied_and_its_retry_is(cluster, client):
    key = ("fedkin_request_errors_total", "upload_refused", "put_upload")
    refusal_count = read_metrics(cluster).get(key, 0)
    with client.start_upload(1, len(BODY)) as connection:
        connection.sendall(BODY[:-1])
    wait_until(lambda: read_metrics(cluster).get(key, 0) > refusal_count, "the node has dropped the upload")
    assert client.get_highest_sequence() == 0
    assert client.send("PUT", "/uploads/1?return=model", BODY).headers["Fedkin-Version"] == "1"


@pytest.mark.parametrize("waits_for_continue", [False, True])
def test_complete_upload_is_applied_once_although_the_client_disconnects(client, waits_for_continue):
    with client.start_upload(1, len(BODY)) if waits_for_continue else client.connect() as connection:
        if not waits_for_continue:
            connection.sendall(
                client.create_head("PUT", "/uploads/1?return=model", {"Content-Length": len(BODY)})
            )
        connection.sendall(BODY)
        connection.shutdown(socket.SHUT_WR)
        wait_until(lambda: client.get_highest_sequence() == 1, "the upload is applied")
    assert client.select_node(1).send("PUT", "/uploads/1?return=model", BODY).headers["Fedkin-Version"] == "1"


def test_sequence_reused_with_other_bytes_conflicts_on_every_node(client):
    receipt = client.send("PUT", "/uploads/7", BODY).json
    for node in map(client.select_node, range(3)):
        node.send("PUT", "/uploads/7", create_body(2.0)).assert_error(409, "sequence_conflict", "sequence 7")
        assert node.send("PUT", "/uploads/7", BODY).json == receipt
    assert client.send("GET", "/uploads/7").body == BODY


@pytest.mark.parametrize(
    "client_id",
    [
        "",
        "..",
        "../../etc/passwd",
        "a b",
        "a\0",
        "a\r\nX: y",
        "a\n",
        "<script>",
        "=1+1",
        "' OR 1=1 --",
        "Köln",
        "x" * 65,
    ],
)
def test_hostile_client_id_is_rejected(cluster, client, admin, client_id):
    invalid_client = replace(client, prefix=f"/v1/federations/chain/clients/{quote(client_id, safe='')}")
    expected = (404, "not_found") if "/" in client_id else (400, "invalid_request")
    invalid_client.send("PUT", "/uploads/1", BODY).assert_error(*expected, "client_id")
    update = json.dumps({"token_hashes": {"valid-id": "0" * 64, client_id: "0" * 64}}).encode()
    admin.send("POST", "/v1/federations/chain/credentials", update).assert_error(
        400, "invalid_request", "client_id"
    )
    assert "valid-id" not in [each.client_id for each in cluster.admin.list_clients("chain")]


@pytest.mark.parametrize(
    ("method", "path", "message_part"),
    [
        *(
            ("PUT", f"/uploads/{text}", "sequence")
            for text in ["0", "-1", "1.0", "1_0", "%D9%A1", 2**63, "9" * 5000]
        ),
        ("PUT", "/uploads/1?return=modle", "'modle'"),
        ("GET", "/model?min_version=", "min_version"),
        ("GET", "/model?minversion=3", "'minversion'"),
        ("GET", "/model?min_version=3&min_version=0", "repeated"),
        ("GET", "/models/latest/lineage", "version"),
    ],
    ids=lambda value: value[:40],
)
def test_bad_parameter_is_named(client, method, path, message_part):
    client.send(method, path, BODY if method == "PUT" else b"").assert_error(
        400, "invalid_request", message_part
    )
    assert client.get_highest_sequence() == 0


def test_unknown_resources_and_methods(client):
    client.send("GET", "/models/1/lineage").assert_error(404, "not_found", "version 1")
    client.send("GET", "/uploads/1").assert_error(404, "not_found", "sequence 1")
    client.send("GET", "/modle").assert_error(404, "not_found", "/modle")
    response = client.send("DELETE", "/uploads/1")
    response.assert_error(405, "invalid_request", "DELETE")
    assert response.headers["Allow"] == "PUT, GET"


@pytest.mark.parametrize(
    ("body", "message_part"),
    [
        (b'{"neighbor_count": 0}', "neighbor_count"),
        (b'{"neighbour_count": 3}', "neighbour_count"),
        (b'{"upload_retention_s": -1}', "upload_retention_s"),
        (b'{"weighting_rule": "mean"}', "weighting_rule"),
        (b'{"rule_parameters": {"sigma": 1}}', "sigma"),
        (b'{"neighbor_count": ' + b"[" * 7000 + b"]" * 7000 + b"}", "invalid"),
        (b'{"neighbor_count": 1' + b"0" * 30 + b"}", "neighbor_count"),
        (b'{"\xff": 1}', "invalid"),
        (b"[]", "object"),
    ],
    ids=range(9),
)
def test_bad_settings_change_nothing(cluster, admin, body, message_part):
    before = cluster.admin.get_federation("chain").settings
    admin.send("PATCH", "/v1/federations/chain/settings", body).assert_error(
        400, "invalid_request", message_part
    )
    assert cluster.admin.get_federation("chain").settings == before


def test_fuzzed_parameters_and_bodies_never_cause_a_server_error(cluster, admin):
    federation = create_name("fuzz")
    cluster.create_federation(federation, create_parameters(size=4))
    client = RawClient.enroll(cluster, federation)
    valid_values = {"federation": federation, "client_id": client.client_id, "return": "model"}
    operations = [
        (method.upper(), path, operation)
        for path, methods in admin.send("GET", "/openapi.json").json["paths"].items()
        for method, operation in methods.items()
        if operation["operationId"] not in ("revoke_client", "create_federation")
    ]
    values = st.binary(max_size=12) | st.text(max_size=8) | st.integers(-2, 2**64).map(str)
    json_values = st.recursive(
        st.none() | st.integers() | st.floats() | st.text(max_size=4), st.lists, max_leaves=3
    )
    keys = st.sampled_from(["token_hashes", "replace", "rule_parameters", "weighting_rule", "neighbor_count"])
    valid_body = create_body(1.0, size=4)
    bodies = st.one_of(
        st.binary(max_size=64),
        st.dictionaries(keys, json_values).map(lambda value: json.dumps(value).encode()),
        st.builds(
            lambda index, byte: valid_body[:index] + byte + valid_body[index + 1 :],
            st.integers(0, len(valid_body)),
            st.binary(max_size=1),
        ),
    )

    @settings(
        max_examples=300,
        derandomize=True,
        deadline=None,
        database=None,
        suppress_health_check=list(HealthCheck),
    )
    @given(st.sampled_from(operations), bodies, st.data())
    def check_request(entry, body, data):
        method, path, operation = entry
        query = []
        for parameter in operation["parameters"]:
            name = parameter["name"]
            value = quote(
                data.draw(values) if data.draw(st.integers(0, 2)) == 2 else valid_values.get(name, "1"),
                safe="",
            )
            path = path.replace(f"{{{name}}}", value)
            query += [f"{name}={value}"] if parameter["in"] == "query" else []
        token = client.token if {"clientToken": []} in operation["security"] else cluster.admin_token
        response = RawClient(cluster, token).send(method, f"{path}?{'&'.join(query)}", body)
        # A loaded machine may cause a refusal, but never an internal error.
        assert response.status < 500 or response.status == 503, response.body
        if response.status >= 400 and operation["operationId"] not in ("check_readiness", "check_serving"):
            assert response.json.keys() == {"code", "message"}

    check_request()
    assert "request_crashed" not in cluster.get_log_path(0).read_text()


def test_content_length_with_more_leading_zeros_than_python_parses(client):
    response = client.send("PUT", "/uploads/1", BODY, {"Content-Length": "0" * 5000 + str(len(BODY))})
    assert response.status == 200
