"""The division of a lost slice among the stand-ins, and their cache."""

import asyncio
import itertools
import random
from collections import Counter

import numpy as np
import pytest

from fedkin.cluster.network.peers import PeerError, PeerStatus
from fedkin.ledger.placement.grid import get_grid
from fedkin.server.holder.reader import create_fragment_reply
from fedkin.server.holder.symbols import create_packed_fragments
from fedkin.server.stand_ins.lag import RECOVERY_DELAY_S, LagDetector
from fedkin.server.stand_ins.part_cache import PartCache, wait_for_addresses
from fedkin.server.stand_ins.parts import (
    Part,
    assign_buckets,
    create_whole_slice,
    get_part_bucket,
    split_slice,
)

PART = Part(0, 0, 256, 64, 128)


@pytest.mark.parametrize("node_count", range(7, 32, 2))
def test_parts_cover_a_slice_and_are_spread_evenly_over_the_other_nodes(node_count):
    grid, generator = get_grid(node_count), random.Random(node_count)
    for slice_index, symbol_size in itertools.product(range(grid.slice_count), [256, 2304, 13_824, 2**20]):
        parts = split_slice(grid, create_whole_slice(64, slice_index, symbol_size))
        assert [0, *(part.end for part in parts)] == [*(part.start for part in parts), 3 * symbol_size]
        others = frozenset(range(node_count)) - set(grid.list_holders(slice_index))
        nodes, federation_id = assign_buckets(grid, slice_index, others), generator.getrandbits(60)
        counts = Counter(nodes)
        assert counts.keys() == others and max(counts.values()) - min(counts.values()) <= 1
        assert len({nodes[get_part_bucket(federation_id, index)] for index in range(len(parts))}) == len(
            parts
        )
    assert len(parts) == len(others)


@pytest.mark.parametrize("node_count", range(7, 32, 2))
def test_each_further_failure_moves_only_the_buckets_of_that_node(node_count):
    grid, survivors = get_grid(node_count), random.Random(node_count).sample(range(node_count), node_count)
    previous = assign_buckets(grid, 0, frozenset(survivors))
    while len(survivors) > 1:
        failed, nodes = survivors.pop(), assign_buckets(grid, 0, frozenset(survivors))
        assert set(nodes) <= set(survivors)
        assert all(old in (new, failed) for old, new in zip(previous, nodes, strict=True))
        previous = nodes


class Source:
    """The bytes of an item repeat its id. It lacks id 0, and node 9 fails."""

    def __init__(self, max_bytes):
        self.batches = []
        self.cache = PartCache(
            self.load_items, lambda: max_bytes, batch_slice_bytes=3 * PART.slice_size, stream_count=1
        )

    async def load_items(self, node, items):
        self.batches.append(values := [attempt_id[0] for attempt_id, _ in items])
        await asyncio.sleep(0)
        if node == 9:
            raise PeerError("node 9 has failed")
        sizes = PART.size * (np.array(values) > 0)
        return create_packed_fragments(sizes, np.array(values, np.uint8).repeat(sizes))

    async def read_values(self, values, node=0):
        entries = self.cache.request_entries(PART, [bytes([each]) for each in values], lambda _: node)
        addresses = np.array(await wait_for_addresses(entries))
        _, (data,) = create_fragment_reply(addresses, PART.size * (addresses > 0))
        return data[:: PART.size].tolist()


@pytest.mark.parametrize("max_bytes", [0, 2**20])
async def test_concurrent_requests_share_their_loads_even_if_nothing_fits(max_bytes):
    source, requests = Source(max_bytes), [[1, 2, 1], [2, 3, 4, 5]]
    assert await asyncio.gather(*map(source.read_values, requests)) == requests
    assert source.batches == [[1, 2, 3], [4, 5]]
    assert await source.read_values([5]) == [5]
    assert len(source.batches) == (2 if max_bytes else 3) and source.cache.size_bytes <= max_bytes


async def test_missing_items_and_those_of_a_failed_source_are_loaded_again():
    source = Source(2**20)
    assert await source.read_values([1, 2, 3, 4], node=9) == []
    assert [await source.read_values([0, 4]) for _ in range(2)] == [[4], [4]]
    assert source.batches == [[1, 2, 3], [0, 4], [0]]


def add_samples(detector, delay_s, count, *, others=(0.002,) * 11, lagging_count=0, now=0.0):
    statuses = [
        PeerStatus(data_loop_delay_s=each, is_lagging=index < lagging_count)
        for index, each in enumerate(others)
    ]
    for _ in range(count):
        detector.add_sample(delay_s, statuses, now)
    return detector.is_lagging


def test_node_lags_only_if_it_is_much_later_than_the_others_for_several_samples():
    assert add_samples(LagDetector(), 0.1, 20)
    assert not add_samples(LagDetector(), 30.0, 10)
    assert not add_samples(LagDetector(), 0.1, 100, others=[0.05] * 11)
    assert not add_samples(LagDetector(), 0.1, 100, lagging_count=2)


def test_node_without_work_lags_until_the_recovery_delay():
    assert add_samples(detector := LagDetector(), 0.1, 20)
    assert add_samples(detector, 0.0, 100, lagging_count=2)
    assert add_samples(detector, 0.0, 100, now=RECOVERY_DELAY_S - 1)
    assert not add_samples(detector, 0.0, 1, now=RECOVERY_DELAY_S + 1)
