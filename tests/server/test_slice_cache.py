import numpy as np
import pytest

from fedkin.server.slices import cache as slice_cache
from fedkin.server.slices.cache import SliceCache
from fedkin.server.sync.blend_plan import BlendPlan


def put_latest(cache, attempt_id, displaced_attempt_id=None):
    cache.put_slice(attempt_id, 0, np.zeros(10, np.uint8), is_committed=False)
    cache.mark_latest(attempt_id, displaced_attempt_id)


def test_bound_evicts_the_least_recently_used():
    cache = SliceCache(20)
    put_latest(cache, b"a")
    put_latest(cache, b"b")
    cache.get_slices([b"a"], 0)
    put_latest(cache, b"c")
    assert [cache.has_slice(key, 0) for key in (b"a", b"b", b"c")] == [True, False, True]
    assert cache.size_bytes == 20


def test_only_latest_uploads_stay_forever(monkeypatch):
    cache = SliceCache(1000)
    put_latest(cache, b"displaced")
    put_latest(cache, b"latest", b"displaced")
    cache.put_slice(b"uncommitted", 0, np.zeros(10, np.uint8), is_committed=False)
    assert cache.size_bytes == 30
    monkeypatch.setattr(slice_cache.time, "monotonic", lambda: float("inf"))
    cache.evict_slices()
    assert cache.size_bytes == 10
    assert cache.has_slice(b"latest", 0)


def test_new_slice_survives_a_commit_that_is_applied_ten_seconds_late(monkeypatch):
    cache = SliceCache(1000)
    cache.put_slice(b"new", 0, np.zeros(10, np.uint8), is_committed=False)
    cache.put_slice(b"displaced", 0, np.zeros(10, np.uint8), is_committed=True)
    later_s = slice_cache.time.monotonic() + 10
    monkeypatch.setattr(slice_cache.time, "monotonic", lambda: later_s)
    cache.evict_slices()
    assert [cache.has_slice(key, 0) for key in (b"new", b"displaced")] == [True, False]


def test_displaced_slices_stay_for_retries_up_to_a_quarter_of_the_latest(monkeypatch):
    cache = SliceCache(1000)
    for index in range(8):
        put_latest(cache, bytes([index]))
    for index in range(5):
        put_latest(cache, bytes([index, 2]), bytes([index]))
    assert cache.size_bytes == 130
    later_s = slice_cache.time.monotonic() + 10
    monkeypatch.setattr(slice_cache.time, "monotonic", lambda: later_s)
    cache.evict_slices()
    assert [cache.has_slice(bytes([index]), 0) for index in range(5)] == [False, False, False, True, True]


def test_omitted_weight_accumulates_as_a_fraction_of_the_intended_neighbor_weight():
    plan = BlendPlan(["a", "b", "c"], [0.5, 0.25, 0.15, 0.1]).omit_inputs({1}).omit_inputs({2})
    assert plan.neighbors == ["b"]
    assert plan.weights == pytest.approx([0.5 / 0.65, 0.15 / 0.65])
    assert plan.omitted_weight == pytest.approx(0.7)
