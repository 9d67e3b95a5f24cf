"""The independent checker in experiments/promise_check excuses no more than the promises do."""

import numpy as np
import pytest

from experiments.promise_check.check import check_history
from experiments.promise_check.differences import decode_difference
from experiments.promise_check.history import Fault
from fedkin.protocol.differences import Base, encode_difference
from fedkin.protocol.int8 import create_schema
from fedkin.protocol.schema import Schema, view_bytes

NODES = ["node-0", "node-1", "node-2"]
HEADER = {"kind": "header", "recorder": "http", "upload_retention_s": 100}
MINORITY_FAULT = Fault("kill f", 10, 10, 20, NODES, failed_nodes=["node-1"])
OUTAGE = Fault("kill a majority", 10, 10, 20, NODES, failed_nodes=NODES[:2], has_quorum=False)
POLLS = [
    {"kind": "readiness", "start": 21, "end": 22, "ready": NODES[1:]},
    {"kind": "readiness", "start": 59, "end": 60, "ready": NODES},
]


def create_event(kind, start, end=None, status=200, client="writer-0", **fields):
    event = {"kind": kind, "start": start, "end": end or start + 1, "status": status, "client": client}
    headers = {"Retry-After": "1"} if (status or 0) >= 429 else {}
    return event | {"endpoint": "node-0", "number": 1, "headers": headers} | fields


def create_disconnect(endpoint):
    return [
        create_event("upload", 11, status=None, sent="digest", tag="disconnect", endpoint=endpoint),
        create_event("download", 17, status=404, tag="after_disconnect"),
    ]


CASES = {
    "an old token is rejected": (
        MINORITY_FAULT,
        [create_event("model", 11, status=401, tag="old_token", endpoint="node-1")],
        [create_event("model", 11, tag="old_token", endpoint="node-1", headers={"Fedkin-Stale": "true"})],
    ),
    "6 a healthy node in a healthy majority answers": (
        MINORITY_FAULT,
        [create_event("model", 11, status=503, endpoint="node-1")],
        [create_event("model", 11, status=503)],
    ),
    "6 requests succeed with a quorum": (
        OUTAGE,
        [create_event("completion", 11, 36)],
        [create_event("completion", 11, 38)],
    ),
    "3 applied after a disconnect": (
        MINORITY_FAULT,
        create_disconnect("node-1"),
        create_disconnect("node-0"),
    ),
}


@pytest.mark.parametrize("name", CASES)
def test_check_fails_only_for_the_broken_events(name):
    fault, permitted_events, broken_events = CASES[name]
    assert not check_history([HEADER, *POLLS, *permitted_events], [fault]).failures
    assert list(check_history([HEADER, *POLLS, *broken_events], [fault]).failures) == [name]


@pytest.mark.parametrize(("start", "is_permitted"), [(9.5, True), (11, False), (30, False)])
def test_call_with_the_default_timeout_may_fail_only_without_a_majority(start, is_permitted):
    call = create_event(
        "call", start, start + 15, call_number=1, error="UnavailableError", has_default_timeout=True
    )
    checker = check_history([HEADER | {"recorder": "library"}, *POLLS, call], [OUTAGE])
    assert bool(checker.failures) != is_permitted


@pytest.mark.parametrize("status", [401, 200])
def test_revocation_in_the_last_second_before_a_restore_must_hold(status):
    events = [
        create_event("revoke", 9.2, 9.9, status=204, client="revoked-0"),
        create_event("status", 70, status=status, client="revoked-0", tag="old_token"),
        create_event("restore_report", 71, result={"clients": []}),
    ]
    restore = Fault("restore", 10, 10, 20, NODES, failed_nodes=NODES, has_quorum=False, backup_start_s=1)
    checker = check_history([HEADER, *POLLS, *events], [restore])
    assert list(checker.failures) == ["an old token is rejected"] * (status == 200)


@pytest.mark.parametrize(
    ("client", "created_s", "is_permitted"),
    [("deleted-0", 5, True), ("deleted-0", 65, False), ("writer-0", None, False)],
)
def test_only_a_federation_without_a_backup_may_be_refused_after_a_restore(client, created_s, is_permitted):
    events = [create_event("create", created_s, status=201, client=client)] if created_s else []
    events += [
        create_event("status", 70, status=503, client=client, code="unavailable"),
        create_event("restore_report", 71, result={"clients": []}),
    ]
    restore = Fault("restore", 10, 10, 20, NODES, failed_nodes=NODES, has_quorum=False, backup_start_s=1)
    assert bool(check_history([HEADER, *POLLS, *events], [restore]).failures) != is_permitted


@pytest.mark.parametrize("encoding", ["float32", "int8"])
@pytest.mark.parametrize("scale", [0.0, 1e-6, 0.3, 1.0, 1e6])
def test_recorder_decodes_the_differences_of_the_library(encoding, scale):
    initial, base_values, values = np.random.default_rng(0).standard_normal((3, 1000), np.float32)

    def encode_parameters(schema, values, call_number):
        parameters = {"w": values, "call_number": np.array([call_number])}
        return bytes(schema.encode(parameters, "store-0", 1))

    declared = Schema.from_parameters({"w": initial, "call_number": np.array([0])})
    schema = create_schema(encoding, declared, encode_parameters(declared, initial, 0))
    base = encode_parameters(schema, base_values, 7)
    payload = encode_parameters(schema, initial + scale * values, 2)
    difference = encode_difference(Base(schema, 1, "", view_bytes(base)), schema.header, payload)
    assert decode_difference(base, difference) == schema.header + payload
    with pytest.raises(ValueError, match="Zstandard frame is invalid"):
        decode_difference(base, difference + b"loss=0.3")
    with pytest.raises(ValueError, match="decodes to the digest"):
        decode_difference(encode_parameters(schema, base_values, 8), difference)
