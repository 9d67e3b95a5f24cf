import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from xxhash import xxh64_intdigest

from fedkin.compiled.memory import BLOCK_BYTES, allocate_aligned, compute_checksum, copy_ranges, get_address

DATA = np.random.default_rng(0).integers(256, size=2**20, dtype=np.uint8)


@settings(derandomize=True, deadline=None, max_examples=500)
@given(st.integers(0, 63), st.integers(4, 40) | st.integers(4, 2**16), st.integers(0, 2**64 - 1))
def test_checksum_equals_xxh64_of_the_library(offset, word_count, seed):
    data = DATA[offset:][: 8 * word_count]
    assert compute_checksum(get_address(data), len(data), np.uint64(seed)) == xxh64_intdigest(data, seed)


@settings(derandomize=True, deadline=None)
@given(st.lists(st.tuples(*[st.integers(0, 500)] * 3)))
def test_copies_change_only_their_ranges(ranges):
    actual, expected = np.zeros((2, 1000), np.uint8)
    for target, source, size in ranges:
        expected[target:][:size] = DATA[source:][:size]
    targets, sources, sizes = np.array(ranges, np.int64).reshape(-1, 3).T
    copy_ranges(get_address(actual) + targets, get_address(DATA) + sources, sizes)
    np.testing.assert_array_equal(actual, expected)


def test_buffers_are_aligned_for_direct_io():
    for size in (1, BLOCK_BYTES, 10**6):
        buffer = allocate_aligned(size)
        assert (len(buffer), get_address(buffer) % BLOCK_BYTES) == (size, 0)


@pytest.mark.parametrize(("sizes", "message"), [([8, 8], "for each element of sizes"), ([-1], "negative")])
def test_copy_refuses_sizes_that_fit_no_buffer(sizes, message):
    target = np.zeros(8, np.uint8)
    with pytest.raises(ValueError, match=message):
        copy_ranges(np.array([get_address(target)]), np.array([get_address(DATA)]), np.array(sizes))
