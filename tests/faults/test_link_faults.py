"""Differences and resumed transfers while nodes fail and the link resets its connections."""

import itertools
import math
import random
import re
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import numpy as np
import pytest

from faults.shaped_link import ShapedLink
from fedkin import FedkinError
from fedkin.protocol.int8 import create_schema
from fedkin.protocol.reference_blend import blend_payloads
from fedkin.protocol.schema import Schema, compute_digest
from fedkin.testing import LocalCluster
from tests.client.fixtures import create_federation

__all__ = ["create_federation"]

BODY_BYTES = 120_000
CLIENT_IDS = ("a", "b", "c")
MAX_CALL_COUNT = 20
MAX_FINAL_ROUND_COUNT = 40


def sum_metric(cluster, name):
    total = 0.0
    for endpoint in cluster.endpoints:
        with urllib.request.urlopen(f"{endpoint}/metrics", timeout=60) as response:
            total += sum(map(float, re.findall(rf"^{re.escape(name)} (\S+)", response.read().decode(), re.M)))
    return total


@pytest.mark.parametrize("encoding", ["float32", "int8"])
def test_each_upload_is_applied_once_and_each_model_matches_its_lineage(create_federation, encoding):
    generator = random.Random(0)
    initial = {"weights": np.zeros(BODY_BYTES // (4 if encoding == "float32" else 1), np.float32)}
    declared = Schema.from_parameters(initial)
    schema = create_schema(encoding, declared, declared.pack(initial))
    histories, uploads = {client_id: [] for client_id in CLIENT_IDS}, {}

    def sync_client(client_id):
        history = histories[client_id]
        version, weights = (
            len(history) + 1,
            (history[-1].parameters if history else initial)["weights"].copy(),
        )
        count = len(weights) // 2
        weights[:count] += np.random.default_rng([ord(client_id), version]).standard_normal(count, np.float32)
        uploads[client_id, version] = {"weights": weights}
        for _ in range(MAX_CALL_COUNT):
            try:
                with federation.create_client(client_id, proxies=proxies, keep_alive=False) as client:
                    return history.append(client.sync({"weights": weights}))
            except FedkinError as error:
                assert error.is_retryable
        raise AssertionError(f"sync {version} of client {client_id!r} failed {MAX_CALL_COUNT} times")

    def run_round(inject_fault=lambda: None):
        with ThreadPoolExecutor(len(CLIENT_IDS)) as executor:
            results = executor.map(sync_client, CLIENT_IDS)
            inject_fault()
            list(results)

    def have_both_forms_been_used():
        names = "fedkin_resumed_uploads_total", 'fedkin_differences_total{result="used"}'
        return all(sum_metric(cluster, name) for name in names)

    with LocalCluster(3) as cluster, ShapedLink(cluster.endpoints, 400_000, 0.01) as link:
        link.draw_limits = lambda: tuple(generator.choice([math.inf, 15_000, 45_000]) for _ in range(2))
        proxies = [SimpleNamespace(endpoint=endpoint) for endpoint in link.endpoints]
        rule = {"weighting_rule": "fedamp", "rule_parameters": {"sigma": 1e9, "alpha": 3e8}}
        federation = create_federation(cluster, initial, encoding=encoding, **rule)
        cluster.create_credentials(federation.name, CLIENT_IDS)
        run_round()
        run_round()
        run_round(lambda: cluster.kill_node(0))
        run_round(lambda: cluster.start_node(0))
        run_round(lambda: cluster.pause_node(1))
        run_round(lambda: cluster.resume_node(1))
        for _ in range(MAX_FINAL_ROUND_COUNT):
            run_round()
            if have_both_forms_been_used():
                break
        assert have_both_forms_been_used()
        for client_id, history in histories.items():
            assert federation.get_status(client_id).version == len(history)
    sent = {}
    for client_id, history in histories.items():
        assert [model.version for model in history] == list(range(1, len(history) + 1))
        for model in history:
            # A refused call uses up a sequence, which seeds the rounding.
            payload = schema.encode(uploads[client_id, model.version], client_id, model.receipt.sequence)
            assert compute_digest(payload) == model.receipt.digest
            sent[client_id, model.receipt.sequence] = payload
    for model in itertools.chain.from_iterable(histories.values()):
        inputs = [sent[entry.client_id, entry.sequence] for entry in model.lineage]
        blend = blend_payloads(schema, inputs, [entry.weight for entry in model.lineage])
        assert compute_digest(blend) == model.digest
    assert all(len(history[-1].lineage) == len(CLIENT_IDS) for history in histories.values())
