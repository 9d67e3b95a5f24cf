"""Whatever other clients upload in the same rounds, a valid sync succeeds at once and is reproducible."""

import json
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import safetensors.numpy

from fedkin.protocol.int8 import create_schema
from fedkin.protocol.reference_blend import blend_payloads
from fedkin.protocol.schema import Schema, compute_digest
from fedkin.testing import LocalCluster
from tests.http.raw_client import RawClient, create_name, read_metrics

CLIENT_COUNT = 24
SEQUENCE_COUNT = 8
INITIAL = {
    "weight": np.ones(700, np.float32),
    "bias": np.zeros(3, np.float16),
    "scale": np.ones(65, np.float64),
    "running_var": np.ones(5, np.float32),
    "step": np.zeros(1, np.int64),
}


@pytest.fixture(scope="module")
def cluster():
    with LocalCluster(3, node_settings={"client_rate_per_s": 10_000}) as cluster:
        yield cluster


def create_valid_payload(schema, generator):
    noisy = {
        name: (values + 1 + generator.normal(0, 0.1, values.shape)).astype(values.dtype)
        for name, values in INITIAL.items()
    }
    return (
        schema.encode(noisy, str(generator.random()), 1) if schema.encoding == "int8" else schema.pack(noisy)
    )


def mutate_payload(payload, generator):
    """Return a payload of the right size, so that only the round can reject it."""
    mutated = np.frombuffer(payload, np.uint8).copy()
    indexes = generator.integers(len(mutated), size=generator.choice([1, 4, 64, 4 * len(mutated)]))
    values = [[0], [0x7F], [0x7B, 0xFB], [0x80], [222], [0xFF], range(256)][generator.integers(7)]
    mutated[indexes] = generator.choice(values, len(indexes))
    return mutated


@pytest.mark.parametrize("encoding", ["float32", "int8"])
@pytest.mark.parametrize("rule", ["adaptive", "fedaghn"])
def test_mutated_uploads_fail_no_other_sync(cluster, encoding, rule, seed=0):
    name, declared = create_name("fuzz"), Schema.from_parameters(INITIAL)
    cluster.create_federation(name, INITIAL, encoding=encoding, weighting_rule=rule)
    schema = create_schema(encoding, declared, declared.pack(INITIAL))
    clients = [RawClient.enroll(cluster, name) for _ in range(CLIENT_COUNT)]
    payloads, models, statuses = {}, [], set()

    def run_client(index):
        generator, is_valid = np.random.default_rng([seed, index]), index % 2
        for sequence in range(1, SEQUENCE_COUNT + 1):
            payload = create_valid_payload(schema, generator)
            payload = payload if is_valid else mutate_payload(payload, generator)
            payloads[compute_digest(payload)] = payload
            body = safetensors.numpy.save(schema.unpack(payload))
            response = clients[index].send("PUT", f"/uploads/{sequence}?return=model", body)
            statuses.add(response.status)
            if is_valid or response.status == 200:
                assert response.status == 200, response.body
                models.append(response.body)
            else:
                response.assert_error(400, "invalid_upload")

    before = read_metrics(cluster)
    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        list(executor.map(run_client, range(CLIENT_COUNT)))
    after = read_metrics(cluster)
    upload_count, round_count = (
        after[key] - before[key] for key in ("fedkin_round_uploads_sum", "fedkin_round_uploads_count")
    )
    assert upload_count > round_count and statuses == {200, 400}
    for body in models:
        end = 8 + int.from_bytes(body[:8], "little")
        lineage = json.loads(json.loads(body[8:end])["__metadata__"]["fedkin"])["model"]["lineage"]
        inputs = [payloads[entry["digest"]] for entry in lineage]
        assert blend_payloads(schema, inputs, [entry["weight"] for entry in lineage]).tobytes() == body[end:]
        schema.check_finite(body[end:])
