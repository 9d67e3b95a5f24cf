from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedkin.compiled.memory import get_row_addresses
from fedkin.storage.erasure import SYMBOL_ALIGNMENT_BYTES, convert_symbols
from tests.compatibility.chain_code import encode_symbols


def compute_symbols(source_symbols, sources, target_symbols):
    """`sources` and the result have the axes (payload, symbol, byte)."""
    sources, size = np.ascontiguousarray(sources), sources.shape[2]
    targets = np.empty((len(sources), len(target_symbols), size), np.uint8)
    source_addresses, target_addresses = (
        get_row_addresses(each.reshape(-1, size)).reshape(each.shape[:2]) for each in (sources, targets)
    )
    convert_symbols(tuple(source_symbols), source_addresses, tuple(target_symbols), target_addresses, size)
    return targets


def create_data(seed, payload_count, data_count, block_count):
    shape = payload_count, data_count, block_count * SYMBOL_ALIGNMENT_BYTES
    return np.random.default_rng(seed).integers(256, size=shape, dtype=np.uint8)


@pytest.mark.parametrize("data_count", range(2, 31))
def test_parity_equals_that_of_isa_l(data_count):
    """liberasurecode, which calls ISA-L, has at most 32 symbols."""
    data = create_data(data_count, 2, data_count, 3)
    expected = [encode_symbols(each, 32) for each in data]
    np.testing.assert_array_equal(compute_symbols(range(data_count), data, range(32)), expected)


@settings(derandomize=True, deadline=None, max_examples=200)
@given(st.integers(1, 30), st.integers(1, 3), st.integers(1, 4), st.permutations(range(256)))
def test_any_k_symbols_give_all_others(data_count, payload_count, block_count, symbols):
    data = create_data(data_count, payload_count, data_count, block_count)
    encoded, known = compute_symbols(range(data_count), data, range(256)), symbols[:data_count]
    np.testing.assert_array_equal(encoded[:, :data_count], data)
    np.testing.assert_array_equal(compute_symbols(known, encoded[:, known], symbols), encoded[:, symbols])


def test_one_code_is_shared_by_threads():
    def check_round_trip(seed):
        data = create_data(seed, 1, 2, 200)
        return np.array_equal(compute_symbols([3, 4], compute_symbols([0, 1], data, [3, 4]), [0, 1]), data)

    with ThreadPoolExecutor(4) as pool:
        assert all(pool.map(check_round_trip, range(100)))


def test_invalid_arguments_are_named():
    data = create_data(0, 1, 2, 1)
    with pytest.raises(ValueError, match=r"source_symbols \(1, 1\) are not distinct"):
        compute_symbols([1, 1], data, [2])
    with pytest.raises(ValueError, match=r"sources of shape \(1, 2\)"):
        compute_symbols([0, 1, 2], data, [3])
    with pytest.raises(ValueError, match="symbol_size 100"):
        compute_symbols([0, 1], data[:, :, :100], [2])
