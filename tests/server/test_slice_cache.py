from types import SimpleNamespace

import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st

from fedkin.server.slices import cache as slice_cache
from fedkin.server.slices.cache import SliceCache

SLICE_SIZE = 10


def create_cache(max_bytes, slice_indexes=(0,)):
    cache = SliceCache(max_bytes, 3)
    cache.assign_slices(slice_indexes)
    return cache


def put_latest(cache, attempt_id, slice_indexes=(0,)):
    for slice_index in slice_indexes:
        cache.put_slice(slice_index, attempt_id, np.zeros(SLICE_SIZE, np.uint8))
    cache.add_latest(SimpleNamespace(attempt_id=attempt_id), SLICE_SIZE)


def evict_transient_slices(cache, monkeypatch):
    monkeypatch.setattr(slice_cache, "TRANSIENT_LIFETIME_S", -1)
    cache.evict_slices()


def test_only_latest_uploads_stay_forever(monkeypatch):
    cache = create_cache(1000)
    put_latest(cache, b"displaced")
    put_latest(cache, b"latest")
    cache.remove_latest(b"displaced")
    cache.put_slice(0, b"uncommitted", np.zeros(SLICE_SIZE, np.uint8))
    cache.evict_slices()
    assert cache.size_bytes == 30
    evict_transient_slices(cache, monkeypatch)
    assert (cache.size_bytes, list(cache.tables[0])) == (10, [b"latest"])


def test_cache_of_half_the_working_set_keeps_the_first_slice_whole(monkeypatch):
    cache = create_cache(1500, [1, 0, 2])
    for index in range(100):
        put_latest(cache, bytes([index]), range(3))
        cache.assign_slices([1, 0, 2])
        for key in cache.take_missing(100):
            cache.put_slice(*key, np.zeros(SLICE_SIZE, np.uint8))
    evict_transient_slices(cache, monkeypatch)
    assert list(map(len, cache.tables)) == [0, 100, 0]
    assert cache.get_warm_slices() == (1,)
    assert cache.required_bytes > 3000


def test_cached_slices_stay_warm_after_a_reset():
    cache = create_cache(2**20, [0, 2])
    for index in range(100):
        put_latest(cache, bytes([index]))
    cache.reset_latest((SimpleNamespace(attempt_id=bytes([index])), SLICE_SIZE) for index in range(1, 100))
    assert cache.get_warm_slices() == (0,)


def test_slices_that_cannot_be_loaded_do_not_block_the_others():
    cache = create_cache(1000)
    for index in range(4):
        put_latest(cache, bytes([index]), ())
    assert len(cache.take_missing(2).keys() | cache.take_missing(2).keys()) == 4


_ids = st.sampled_from([bytes([index]) for index in range(8)])
_operations = st.one_of(
    st.tuples(st.just("put"), st.integers(0, 2), _ids),
    st.tuples(st.sampled_from(["add", "remove"]), _ids),
    st.tuples(st.just("assign"), st.lists(st.integers(0, 2), min_size=1, unique=True)),
)


@settings(derandomize=True, deadline=None, max_examples=300)
@given(st.integers(1, 300), st.lists(_operations, max_size=80))
def test_size_is_exact_and_within_the_bound(max_bytes, operations):
    cache, latest_ids = create_cache(max_bytes), set()
    for name, *arguments in operations:
        if name == "put":
            cache.put_slice(*arguments, np.zeros(SLICE_SIZE, np.uint8))
        elif name == "add" and arguments[0] not in latest_ids:
            put_latest(cache, arguments[0], ())
            latest_ids.add(arguments[0])
        elif name == "remove":
            cache.remove_latest(arguments[0])
            latest_ids.discard(arguments[0])
        elif name == "assign":
            cache.assign_slices(arguments[0])
        assert cache.size_bytes == SLICE_SIZE * sum(map(len, cache.tables)) <= max_bytes
        assert {attempt_id for _, attempt_id in cache.take_missing(8)} <= latest_ids


def test_many_misses_keep_displaced_slices_longer_for_a_bounded_time(monkeypatch):
    clock = SimpleNamespace(now=1000.0, monotonic=lambda: clock.now)
    monkeypatch.setattr(slice_cache, "time", clock)
    for miss_count, delay_s, expected_bytes in [(10, 10, 0), (5000, 10, SLICE_SIZE), (10**6, 70, 0)]:
        cache = create_cache(1000)
        put_latest(cache, b"displaced")
        cache.remove_latest(b"displaced")
        cache.record_misses(miss_count)
        clock.now += delay_s
        cache.evict_slices()
        assert cache.size_bytes == expected_bytes
