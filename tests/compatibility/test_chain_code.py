"""An upgrade recovers every upload that releases 0.1.0 and 0.2.0 stored with their erasure code."""

import itertools
import random

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedkin.ledger.placement.grid import create_node_mask
from fedkin.ledger.records import create_attempt_id
from fedkin.ledger.state import Upload
from fedkin.migrations.ledger.chain_placement import (
    PARITY_PART,
    WHOLE_FRAGMENT_PART,
    get_part_key,
    get_placement,
)
from fedkin.migrations.server.chain_layout import ChainLayout, decode_stripes
from fedkin.protocol.schema import compute_digest
from tests.compatibility.chain_code import encode_fragments


def decode_payload(fragments, nodes):
    return decode_stripes(len(fragments), {node: fragments[node] for node in nodes}).tobytes()


def create_parts(upload, payload, node_count):
    """Return what a release stored, by node and key."""
    placement = get_placement(node_count, upload.data_fragment_count, upload.target_mask)
    fragments, parts = encode_fragments(payload, node_count, upload.data_fragment_count), {}
    for node, (_, parity) in enumerate(fragments):
        if upload.target_mask:
            parts |= {(node, index): fragments[index][0] for index in placement.slices[node]}
            parts |= (
                {(node, PARITY_PART + upload.data_fragment_count): parity} if placement.has_parity else {}
            )
        else:
            parts[node, WHOLE_FRAGMENT_PART] = np.concatenate(fragments[node])
    return {(node, get_part_key(upload.attempt_id, part)): data for (node, part), data in parts.items()}


@settings(derandomize=True, deadline=None, max_examples=300)
@given(st.data(), st.integers(2, 31), st.integers(1, 40_000))
def test_any_k_fragments_recover_the_payload(data, node_count, payload_size):
    data_count = data.draw(st.integers(2, node_count))
    nodes = data.draw(st.permutations(range(node_count)))[:data_count]
    payload = np.random.default_rng(payload_size).bytes(payload_size)
    decoded = decode_payload(encode_fragments(payload, node_count, data_count), nodes)
    assert decoded == payload.ljust(len(decoded), b"\0")


@pytest.mark.parametrize("node_count", [3, 5, 7, 9])
def test_every_subset_of_k_fragments_decodes(node_count):
    payload = np.random.default_rng(0).bytes(1999)
    for data_count in range(2, node_count + 1):
        fragments = encode_fragments(payload, node_count, data_count)
        for nodes in itertools.combinations(range(node_count), data_count):
            assert decode_payload(fragments, nodes)[: len(payload)] == payload


def test_stored_fragment_format_is_stable():
    fragments = encode_fragments(bytes(index % 251 for index in range(1000)), 7, 3)
    assert compute_digest(np.concatenate([*itertools.chain(*fragments)]))[:16] == "22c191b3aff467c1"


@pytest.mark.parametrize("node_count", range(1, 32, 2))
def test_parts_of_every_durable_placement_decode_after_the_loss_of_a_minority(node_count):
    generator, payload = random.Random(node_count), np.random.default_rng(0).bytes(5001)
    layout = ChainLayout(node_count, len(payload))
    for data_count, has_targets in itertools.product(range(1, node_count // 2 + 2), (False, True)):
        targets = generator.sample(range(node_count), node_count // 2 + data_count)
        mask = create_node_mask(targets) * has_targets
        upload = Upload(1, "f", "a", 1, 1, "", create_attempt_id(5), data_count, 1, 0.0, mask)
        assert get_placement(node_count, data_count, mask).is_durable(targets)
        parts, survivors = create_parts(upload, payload, node_count), targets[node_count // 2 :]
        addresses = layout.choose_fragments(upload, survivors, {})
        assert {node for node, _ in addresses} <= set(survivors)
        assert layout.decode_fragments(upload, {each: parts[each] for each in addresses}).tobytes() == payload
