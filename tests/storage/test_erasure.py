import itertools
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedkin.protocol.schema import compute_digest
from fedkin.storage.erasure import ErasureCode, get_code, get_slice_size


def encode_fragments(code, payload):
    return [b"".join(buffers) for buffers in code.encode(payload)]


@settings(derandomize=True, deadline=None, max_examples=300)
@given(st.data(), st.integers(1, 31), st.integers(1, 40_000))
def test_any_k_fragments_recover_the_payload(data, node_count, payload_size):
    data_fragment_count = data.draw(st.integers(1, node_count))
    nodes = data.draw(st.permutations(range(node_count)))
    survivor_count = data.draw(st.just(data_fragment_count) | st.integers(data_fragment_count, node_count))
    payload = np.random.default_rng(payload_size).bytes(payload_size)
    code = ErasureCode(payload_size, node_count, data_fragment_count)
    fragments = encode_fragments(code, payload)

    assert code.decode({node: fragments[node] for node in nodes[:survivor_count]}).tobytes() == payload
    slice_size = get_slice_size(payload_size, node_count)
    slices = [bytes(buffers[0]) for buffers in code.encode(payload)]
    assert b"".join(slices) == payload.ljust(node_count * slice_size, b"\0")
    assert {len(data) for data in slices} == {slice_size}
    assert code.fragment_size <= node_count * slice_size / data_fragment_count + node_count


@pytest.mark.parametrize("node_count", [3, 5, 7, 9])
def test_every_subset_of_k_fragments_decodes(node_count):
    payload = np.random.default_rng(0).bytes(1999)
    for data_fragment_count in range(1, node_count + 1):
        code = get_code(len(payload), node_count, data_fragment_count)
        fragments = encode_fragments(code, payload)
        for nodes in itertools.combinations(range(node_count), data_fragment_count):
            assert code.decode({node: fragments[node] for node in nodes}).tobytes() == payload


def test_stored_fragment_format_is_stable():
    fragments = encode_fragments(get_code(1000, 7, 3), bytes(index % 251 for index in range(1000)))
    assert compute_digest(b"".join(fragments))[:16] == "22c191b3aff467c1"


def test_one_code_is_shared_by_threads():
    code = get_code(100_000, 5, 2)

    def check_round_trip(seed):
        payload = np.random.default_rng(seed).bytes(100_000)
        fragments = encode_fragments(code, payload)
        return code.decode({1: fragments[1], 4: fragments[4]}).tobytes() == payload

    with ThreadPoolExecutor(4) as pool:
        assert all(pool.map(check_round_trip, range(100)))


def test_invalid_arguments_are_named():
    code = get_code(1000, 5, 2)
    fragments = encode_fragments(code, bytes(1000))
    with pytest.raises(ValueError, match="payload has 999 bytes, expected 1000"):
        code.encode(bytes(999))
    with pytest.raises(ValueError, match="got 1 fragments, expected at least 2"):
        code.decode({0: fragments[0]})
    with pytest.raises(ValueError, match="fragment of node 1 has 10 bytes"):
        code.decode({0: fragments[0], 1: fragments[1][:10]})
    with pytest.raises(ValueError, match="node index 5"):
        code.decode({0: fragments[0], 5: fragments[1]})
    with pytest.raises(ValueError, match="data_fragment_count 6"):
        ErasureCode(1000, 5, 6)


@pytest.mark.parametrize("max_call_bytes", [1, 5000])
def test_fragments_do_not_depend_on_the_number_of_library_calls(monkeypatch, max_call_bytes):
    payload = np.random.default_rng(0).bytes(10_001)
    code = get_code(len(payload), 5, 3)
    expected = [b"".join(fragment) for fragment in code.encode(payload)]
    monkeypatch.setattr("fedkin.storage.erasure._MAX_CALL_BYTES", max_call_bytes)
    assert [b"".join(fragment) for fragment in code.encode(payload)] == expected
