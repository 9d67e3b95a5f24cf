import random
import resource
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from types import SimpleNamespace

import numpy as np
import psutil
from hypothesis import given, settings
from hypothesis import strategies as st

from fedkin.compiled.memory import copy_ranges, get_row_addresses
from fedkin.ledger.placement.grid import get_grid
from fedkin.ledger.rules.retention import MAX_ATTEMPT_AGE_S
from fedkin.server.holder.cache import SliceCache, get_target_count
from fedkin.server.holder.caches import SliceCaches
from fedkin.server.holder.frames import UPLOAD_DTYPE
from fedkin.server.state.federations import FederationRegistry
from fedkin.testing import LocalCluster
from tests.http.raw_client import RawClient, create_body, create_parameters
from tests.ledger.records import LedgerDriver
from tests.storage.stores import create_keys

SLICE_SIZE = 768


def create_slices(numbers):
    return np.repeat(np.array(numbers, np.int64), SLICE_SIZE // 8).view(np.uint8).reshape(-1, SLICE_SIZE)


def put_slices(cache, numbers, target_count=None):
    uploads, slices = np.zeros(len(numbers), UPLOAD_DTYPE), create_slices(numbers)
    uploads["key"], uploads["upload_id"] = create_keys(numbers), numbers
    cache.put_slices(uploads, get_row_addresses(slices), target_count)


def list_pinned(numbers, addresses):
    """Return the numbers that have an address, after checking the bytes at it."""
    pinned = [number for number, address in zip(numbers, addresses, strict=True) if address]
    slices = np.empty((len(pinned), SLICE_SIZE), np.uint8)
    copy_ranges(get_row_addresses(slices), addresses[addresses != 0], np.full(len(pinned), SLICE_SIZE))
    assert np.array_equal(slices, create_slices(pinned))
    return pinned


def list_cached(cache, numbers):
    with cache.pin_slices(create_keys(numbers)) as addresses:
        return list_pinned(numbers, addresses)


def create_cache(slot_count, live_numbers=()):
    return SliceCache(
        SLICE_SIZE, slot_count * SLICE_SIZE, lambda uploads: np.isin(uploads["upload_id"], list(live_numbers))
    )


class CachingNode:
    """The caches of a node that follows a ledger. It has no disk, so an evicted slice stays uncached."""

    def __init__(self):
        self.driver, self._sequence = LedgerDriver(3), 0
        registry = self._registry = FederationRegistry(self.driver.machine)
        registry.rebuild_runtimes()
        config = SimpleNamespace(cache_bytes=2**24, node_index=0)
        state = self.driver.machine.state
        context = SimpleNamespace(config=config, grid=get_grid(3), registry=registry, state=state)
        self.cache = SliceCaches(context).get_cache(registry.get_runtime("f"), 0)

    def store_upload(self, client_id):
        self._sequence += 1
        runtime, index = self._registry.get_runtime("f"), self.driver.federation.clients[client_id].index
        sketch = runtime.attention.sketcher.compute_sketch(runtime.initial_payload)
        profile = runtime.attention.select_neighbors(index, sketch).profile
        record = self.driver.create_upload(client_id, self._sequence, profile=profile)
        uploads, slices = np.array([(record.attempt_id, 0, index)], UPLOAD_DTYPE), create_slices([0])
        self.cache.put_slices(uploads, get_row_addresses(slices), get_target_count(runtime.latest_count))
        return record

    def commit_upload(self, record):
        assert self.driver.apply(record).upload
        self._registry.handle_applied(record)
        self._registry.index_changed_clients()
        return record

    def run_traffic(self, duration_s):
        """Client d uploads, and in every 2 s needs all slots beyond those of the latest uploads."""
        for _ in range(0, duration_s, 2):
            for _ in range(get_target_count(4)):
                self.commit_upload(self.store_upload("d"))
            self.driver.advance_time(2)

    def is_cached(self, record):
        return self.cache.contains_keys(create_keys([int.from_bytes(record.attempt_id)]))[0]


def test_only_latest_uploads_stay_forever():
    node = CachingNode()
    records = [node.commit_upload(node.store_upload("a")) for _ in range(2)] + [node.store_upload("b")]
    assert list(map(node.is_cached, records)) == [True, True, True]
    node.run_traffic(int(MAX_ATTEMPT_AGE_S) + 10)
    assert list(map(node.is_cached, records)) == [False, True, False]
    assert node.cache.size_bytes <= get_target_count(2) * SLICE_SIZE


def test_new_slice_survives_a_commit_that_is_applied_ten_seconds_late():
    node = CachingNode()
    displaced, latest = (node.commit_upload(node.store_upload("a")) for _ in range(2))
    new, first_of_its_client = node.store_upload("a"), node.store_upload("b")
    node.run_traffic(10)
    records = [displaced, latest, new, first_of_its_client]
    assert list(map(node.is_cached, records)) == [False, True, True, True]
    node.commit_upload(new)
    node.run_traffic(4)
    assert list(map(node.is_cached, records)) == [False, False, True, True]


def test_displaced_slices_stay_for_retries_until_their_slots_are_needed():
    node = CachingNode()
    displaced, _ = (node.commit_upload(node.store_upload("a")) for _ in range(2))
    node.driver.advance_time(120)
    for _ in range(get_target_count(2) // 2):
        node.commit_upload(node.store_upload("d"))
    assert node.is_cached(displaced)
    node.run_traffic(2)
    assert not node.is_cached(displaced)


def test_cache_of_half_the_working_set_keeps_the_slices_that_blends_use():
    cache = create_cache(50, live_numbers=range(100))
    for number in range(100):
        put_slices(cache, [number])
        assert list_cached(cache, range(10)) == list(range(min(number + 1, 10)))
    assert cache.size_bytes == 50 * SLICE_SIZE
    assert len(list_cached(cache, range(100))) >= 45


NUMBERS = st.lists(st.integers(1, 30), unique=True, max_size=8)
OPERATIONS = st.tuples(
    st.sampled_from(["put", "put", "pin", "unpin", "limit", "live"]), NUMBERS, st.integers(0, 20)
)


@settings(derandomize=True, deadline=None, max_examples=300)
@given(st.integers(0, 20), st.lists(OPERATIONS, max_size=40))
def test_size_is_exact_and_within_the_bound(slot_count, operations):
    """The cache is a dictionary that loses a key only for the reasons below."""
    live, pins, cached, limit = set(), [], set(), slot_count
    cache = create_cache(slot_count, live)
    for operation, numbers, count in operations:
        pinned = {number for _, *each in pins for number in list_pinned(*each)}
        kept, added = cached, set()
        if operation == "put":
            put_slices(cache, numbers, count)
            is_full = len(cached & live | pinned) + len(numbers) > limit
            kept, added = pinned if is_full else cached & live | pinned, set(numbers)
        elif operation == "pin":
            manager = cache.pin_slices(create_keys(numbers))
            pins.append((manager, numbers, manager.__enter__()))
        elif operation == "unpin" and pins:
            pins.pop(count % len(pins))[0].__exit__(None, None, None)
        elif operation == "limit":
            cache.set_limit(count * SLICE_SIZE)
            # A limit is ignored while it would free a pinned slot.
            if not pinned or cache.size_bytes <= count * SLICE_SIZE:
                kept, limit = pinned if count < limit else cached, min(count, slot_count)
        elif operation == "live":
            live ^= set(numbers)
        previous, cached = cached, set(list_cached(cache, range(1, 31)))
        assert kept <= cached <= previous | added
        assert added - previous <= cached or len(pinned) + len(added) > limit
        assert cache.free_count == limit - len(cached)
        assert len(cached) * SLICE_SIZE <= cache.size_bytes <= limit * SLICE_SIZE
    for _, numbers, addresses in pins:
        assert set(list_pinned(numbers, addresses)) <= cached


def test_pinned_slices_keep_their_bytes_while_threads_replace_and_shrink_the_cache():
    cache = create_cache(64, live_numbers=range(0, 200, 3))

    def use_cache(seed):
        generator, hit_count = random.Random(seed), 0
        for _ in range(300):
            numbers = generator.sample(range(200), 8)
            put_slices(cache, numbers, generator.choice([None, 16]))
            with cache.pin_slices(create_keys(numbers)) as addresses:
                put_slices(cache, generator.sample(range(200), 8))
                cache.set_limit(generator.choice([8, 32, 64, 64, 64]) * SLICE_SIZE)
                hit_count += len(list_pinned(numbers, addresses))
        return hit_count

    with ThreadPoolExecutor(4) as executor:
        assert min(executor.map(use_cache, range(4))) > 300
    cache.set_limit(64 * SLICE_SIZE)
    put_slices(cache, range(200, 264))
    assert list_cached(cache, range(264)) == list(range(200, 264)), "a slot has leaked"


@contextmanager
def limit_address_space(free_bytes):
    limits = resource.getrlimit(resource.RLIMIT_AS)
    resource.setrlimit(resource.RLIMIT_AS, (psutil.Process().memory_info().vms + free_bytes, limits[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_AS, limits)


def test_cache_that_cannot_map_more_memory_reuses_its_slots():
    slice_size = 2**26
    cache = SliceCache(slice_size, 100 * slice_size, lambda uploads: np.ones(len(uploads), bool))
    uploads, addresses = (
        np.zeros(8, UPLOAD_DTYPE),
        get_row_addresses(data := np.zeros((1, slice_size), np.uint8)),
    )
    uploads["key"] = create_keys(range(1, 9))
    assert cache.put_slices(uploads[:1], addresses)
    with limit_address_space(slice_size * 3 // 2):
        for index in range(1, 8):
            assert cache.put_slices(uploads[index : index + 1], addresses)
        cache.add_spare_slots(50)
    assert cache.contains_keys(uploads["key"])[-1] and cache.size_bytes < 8 * data.size


def test_node_with_an_address_space_limit_serves_many_federations():
    with LocalCluster(1, node_settings={"cache_bytes": 2**32}) as cluster:
        process = psutil.Process(cluster.get_node_pid(0))
        for index in range(8):
            cluster.create_federation(f"f{index}", create_parameters())
            client = RawClient.enroll(cluster, f"f{index}")
            assert client.send("PUT", "/uploads/1?return=model", create_body(1.0)).status == 200
            if index == 0:
                process.rlimit(resource.RLIMIT_AS, (process.memory_info().vms + 2**32,) * 2)
