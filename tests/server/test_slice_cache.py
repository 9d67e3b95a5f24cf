import asyncio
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
from fedkin.server.holder.cache import SliceCache
from fedkin.server.holder.caches import SliceCaches
from fedkin.server.holder.frames import MAX_ROUND_ROWS
from fedkin.server.state.federations import FederationRegistry
from fedkin.testing import LocalCluster
from tests.http.raw_client import RawClient, create_body, create_parameters
from tests.ledger.records import LedgerDriver
from tests.storage.stores import create_keys

SLICE_SIZE = 768


def create_slices(numbers):
    return np.repeat(np.array(numbers, np.int64), SLICE_SIZE // 8).view(np.uint8).reshape(-1, SLICE_SIZE)


def put_slices(cache, numbers, federation_id=1, client_index=0):
    slices, indexes = create_slices(numbers), np.full(len(numbers), client_index)
    cache.put_slices(create_keys(numbers), federation_id, indexes, get_row_addresses(slices), SLICE_SIZE)


def list_pinned(numbers, addresses):
    """Return the numbers that have an address, after checking the bytes at it."""
    pinned = [number for number, address in zip(numbers, addresses, strict=True) if address]
    slices = np.empty((len(pinned), SLICE_SIZE), np.uint8)
    copy_ranges(get_row_addresses(slices), addresses[addresses != 0], np.full(len(pinned), SLICE_SIZE))
    assert np.array_equal(slices, create_slices(pinned))
    return pinned


def list_cached(cache, numbers):
    with cache.pin_slices(create_keys(numbers), SLICE_SIZE) as addresses:
        return list_pinned(numbers, addresses)


class CachingNode:
    """The caches of a node that follows a ledger. It has no disk, so an evicted slice stays uncached."""

    def __init__(self):
        self.driver, self._sequence = LedgerDriver(3), 0
        registry = self._registry = FederationRegistry(self.driver.machine)
        registry.rebuild_runtimes()
        config = SimpleNamespace(cache_bytes=2**24, node_index=0)
        state = self.driver.machine.state
        context = SimpleNamespace(config=config, grid=get_grid(3), registry=registry, state=state)
        self.caches = SliceCaches(context)
        self.cache = self.caches.cache

    def store_upload(self, client_id):
        self._sequence += 1
        runtime, index = self._registry.get_runtime("f"), self.driver.federation.clients[client_id].index
        sketch = runtime.attention.sketcher.compute_sketch(runtime.shapes.get_initial_payload(0))
        profile = runtime.attention.select_neighbors(index, sketch).profile
        record = self.driver.create_upload(client_id, self._sequence, profile=profile)
        keys, slices = create_keys([int.from_bytes(record.attempt_id)]), create_slices([0])
        self.cache.put_slices(
            keys, runtime.federation_id, np.array([index]), get_row_addresses(slices), SLICE_SIZE
        )
        return record

    def commit_upload(self, record):
        assert self.driver.apply(record).upload
        self._registry.handle_applied(record)
        return record

    def run_traffic(self, duration_s):
        """Client d uploads, and in every 2 s needs all slots beyond those of the latest uploads."""
        for _ in range(0, duration_s, 2):
            for _ in range(4 + MAX_ROUND_ROWS):
                self.commit_upload(self.store_upload("d"))
            self.driver.advance_time(2)
            self.limit_size()

    def limit_size(self):
        self.caches.update_target()
        self.caches.evict_displaced_slices()

    def is_cached(self, record):
        return self.cache.contains_keys(create_keys([int.from_bytes(record.attempt_id)]), SLICE_SIZE)[0]


def test_only_latest_uploads_stay_forever():
    node = CachingNode()
    records = [node.commit_upload(node.store_upload("a")) for _ in range(2)] + [node.store_upload("b")]
    assert list(map(node.is_cached, records)) == [True, True, True]
    node.run_traffic(int(MAX_ATTEMPT_AGE_S) + 10)
    assert list(map(node.is_cached, records)) == [False, True, False]
    assert node.cache.size_bytes <= (2 + MAX_ROUND_ROWS) * SLICE_SIZE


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
    for _ in range((2 + MAX_ROUND_ROWS) // 2):
        node.commit_upload(node.store_upload("d"))
    node.limit_size()
    assert node.is_cached(displaced)
    node.run_traffic(2)
    assert not node.is_cached(displaced)


def test_target_from_before_a_burst_evicts_no_displaced_slice():
    node = CachingNode()
    node.caches.update_target()
    displaced, _ = (node.commit_upload(node.store_upload("a")) for _ in range(2))
    asyncio.run(node.caches.check_size(is_target_due=False))
    assert node.is_cached(displaced)


def test_erasure_evicts_displaced_slices_below_the_target():
    node = CachingNode()
    displaced, latest = (node.commit_upload(node.store_upload("a")) for _ in range(2))
    node.driver.machine.state.cluster.erasure_count += 1
    for _ in range(0, int(MAX_ATTEMPT_AGE_S) + 10, 2):
        node.limit_size()
        node.driver.advance_time(2)
    assert list(map(node.is_cached, [displaced, latest])) == [False, True]


def test_slices_of_unknown_federations_and_layouts_are_evicted_below_the_target():
    node = CachingNode()
    record = node.commit_upload(node.store_upload("a"))
    put_slices(node.cache, [1], federation_id=2**62, client_index=2**40)
    slices, federation_id = create_slices([0]), node.driver.federation.federation_id
    node.cache.put_slices(
        create_keys([64 << 120]), federation_id, np.array([0]), get_row_addresses(slices), SLICE_SIZE
    )
    node.limit_size()
    assert node.is_cached(record) and node.cache.size_bytes == SLICE_SIZE


def test_cache_of_half_the_working_set_keeps_the_slices_that_blends_use():
    cache = SliceCache(50 * SLICE_SIZE)
    for number in range(100):
        put_slices(cache, [number])
        assert list_cached(cache, range(10)) == list(range(min(number + 1, 10)))
    assert cache.size_bytes == 50 * SLICE_SIZE
    assert len(list_cached(cache, range(100))) >= 45


def test_table_that_grows_between_evictions_keeps_every_other_slice():
    cache, generator, expected = SliceCache(2**24), random.Random(0), set()
    for _ in range(100):
        added, evicted = (generator.sample(range(2000), 50) for _ in range(2))
        put_slices(cache, added)
        cache.evict_keys(create_keys(evicted))
        expected = expected.union(added).difference(evicted)
    assert list_cached(cache, range(2000)) == sorted(expected)
    assert cache.size_bytes == len(expected) * SLICE_SIZE


NUMBERS = st.lists(st.integers(1, 30), unique=True, max_size=8)
OPERATIONS = st.tuples(st.sampled_from(["put", "put", "pin", "unpin", "evict"]), NUMBERS, st.integers(0, 20))


@settings(derandomize=True, deadline=None, max_examples=300)
@given(st.integers(0, 20), st.lists(OPERATIONS, max_size=40))
def test_size_is_exact_and_within_the_bound(max_count, operations):
    """The cache is a dictionary that loses a key only for the reasons below."""
    cache, pins, cached = SliceCache(max_count * SLICE_SIZE), [], set()
    for operation, numbers, count in operations:
        pinned = {number for _, *each in pins for number in list_pinned(*each)}
        expected = cached
        if operation == "put":
            put_slices(cache, numbers)
            expected = cached | set(numbers)
        elif operation == "pin":
            manager = cache.pin_slices(create_keys(numbers), SLICE_SIZE)
            pins.append((manager, numbers, manager.__enter__()))
        elif operation == "unpin" and pins:
            pins.pop(count % len(pins))[0].__exit__(None, None, None)
        elif operation == "evict":
            cache.evict_keys(create_keys(numbers))
            expected = cached - set(numbers) | pinned
        cached = set(list_cached(cache, range(1, 31)))
        assert pinned <= cached <= expected and len(cached) == min(len(expected), max_count)
        assert len(cached) * SLICE_SIZE == cache.size_bytes == cache.copy_entries()["size"].sum()
    for _, numbers, addresses in pins:
        assert set(list_pinned(numbers, addresses)) <= cached


def test_pinned_slices_keep_their_bytes_while_threads_replace_and_shrink_the_cache():
    cache = SliceCache(64 * SLICE_SIZE)

    def use_cache(seed):
        generator, hit_count = random.Random(seed), 0
        for _ in range(300):
            numbers = generator.sample(range(200), 8)
            put_slices(cache, numbers)
            with cache.pin_slices(create_keys(numbers), SLICE_SIZE) as addresses:
                put_slices(cache, generator.sample(range(200), 8))
                cache.evict_keys(create_keys(generator.sample(range(200), 50)))
                hit_count += len(list_pinned(numbers, addresses))
        return hit_count

    with ThreadPoolExecutor(4) as executor:
        assert min(executor.map(use_cache, range(4))) > 300
    cache.evict_keys(create_keys(range(200)))
    put_slices(cache, range(200, 264))
    assert list_cached(cache, range(264)) == list(range(200, 264)), "a pin has leaked"


@contextmanager
def limit_address_space(free_bytes):
    limits = resource.getrlimit(resource.RLIMIT_AS)
    resource.setrlimit(resource.RLIMIT_AS, (psutil.Process().memory_info().vms + free_bytes, limits[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_AS, limits)


def test_cache_that_cannot_allocate_more_memory_evicts_its_slices():
    size, keys = 2**26, create_keys(range(1, 17))
    cache, addresses = SliceCache(100 * size), get_row_addresses(data := np.zeros((1, size), np.uint8))
    cache.put_slices(keys[:1], 1, np.zeros(1, int), addresses, size)
    with limit_address_space(size * 3 // 2):
        cache.put_slices(keys[1:], 1, np.zeros(15, int), addresses.repeat(15), size)
    assert cache.contains_keys(keys, size)[-1] and cache.size_bytes < len(keys) * data.size


def test_node_with_an_address_space_limit_serves_many_federations():
    with LocalCluster(1, node_settings={"cache_bytes": 2**32}) as cluster:
        process = psutil.Process(cluster.get_node_pid(0))
        for index in range(8):
            cluster.create_federation(f"f{index}", create_parameters())
            client = RawClient.enroll(cluster, f"f{index}")
            assert client.send("PUT", "/uploads/1?return=model", create_body(1.0)).status == 200
            if index == 0:
                process.rlimit(resource.RLIMIT_AS, (process.memory_info().vms + 2**32,) * 2)
