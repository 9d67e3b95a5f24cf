"""The durability rule on real bytes: a reader decodes what was stored, after any minority is lost."""

import ctypes
import itertools
import random
import threading
from types import SimpleNamespace
from unittest.mock import ANY

import numpy as np
import pytest

from fedkin.cluster.network.peers import PeerStatus
from fedkin.ledger.placement.configuration import Configuration
from fedkin.ledger.placement.grid import assign_slices_by_index, create_node_mask, get_grid
from fedkin.protocol.errors import UploadRefusedError
from fedkin.protocol.schema import MAX_PAYLOAD_BYTES
from fedkin.server.holder.codec import FragmentCodec
from fedkin.server.holder.frames import ITEM_DTYPE, MAX_FRAME_BYTES
from fedkin.server.holder.symbols import (
    SymbolSet,
    create_packed_fragments,
    encode_symbols,
    get_symbol_sizes,
    list_fragment_views,
)
from fedkin.server.sync.distribution import Distribution
from fedkin.server.sync.links import STORE_CHANNEL_COUNT, Links
from fedkin.server.sync.store_frames import StoredValue, create_store_requests
from tests.ledger.test_durability import NODE_COUNTS, list_subsets, list_worst_survivors

KEY = bytes(16)


def create_payload(size):
    return np.random.default_rng(size).integers(256, size=size, dtype=np.uint8)


def read_payload(codec, fragments, nodes, parity_count):
    """Request fragments from `nodes` as a reader does. Return None if they do not recover the payload."""
    received = SymbolSet(codec.grid, np.array([codec.symbol_size]), parity_count)
    while requests := received.choose_requests(nodes):
        for node, indexes in requests.items():
            data = np.empty(0, np.uint8) if fragments.get(node) is None else fragments[node]
            received.add_fragments(node, indexes, create_packed_fragments(np.array([len(data)]), data))
    (payload,) = list_fragment_views(received.decode_symbols(range(codec.grid.data_count)))
    return payload[: codec.payload_size] if len(payload) else None


def list_survivor_sets(grid, holders, generator):
    """Return the survivors of every minority, or in a large cluster those of a sample of the worst ones."""
    if grid.node_count <= 9:
        return list(itertools.combinations(holders, max(0, len(holders) - grid.node_count // 2)))
    survivor_sets = list_worst_survivors(grid, holders)
    survivor_sets.sort(key=lambda nodes: len(set(map(grid.get_slice_index, nodes))))
    return survivor_sets[:4] + generator.sample(survivor_sets, 4)


@pytest.mark.parametrize("node_count", [1, 3, 5, 7, 9, 11])
def test_every_set_of_fragments_with_enough_symbols_decodes(node_count):
    grid, payload = get_grid(node_count), create_payload(5001)
    codec, nodes = FragmentCodec(grid, len(payload)), range(node_count)
    for parity_count in grid.parity_counts:
        fragments = {node: codec.encode_fragment(payload, node, parity_count) for node in nodes}
        for subset in list_subsets(nodes):
            symbol_count = len(
                {symbol for node in subset for symbol in grid.list_symbols(node, parity_count)}
            )
            decoded = read_payload(codec, fragments, sorted(subset), parity_count)
            assert np.array_equal(decoded, payload) == (symbol_count >= grid.data_count)


@pytest.mark.parametrize("node_count", NODE_COUNTS)
def test_mixed_trips_decode_after_the_loss_of_a_minority(node_count):
    """A holder has at least the upload's parity, and any other node has anything or nothing."""
    grid, generator = get_grid(node_count), random.Random(node_count)
    for holder_count in range(node_count // 2 + 1, node_count + 1):
        payload, holders = (
            create_payload(generator.randint(1, 20_000)),
            generator.sample(range(node_count), holder_count),
        )
        codec, mask = FragmentCodec(grid, len(payload)), create_node_mask(holders)
        counts = [count for count in grid.parity_counts if grid.is_durable(mask, count)]
        parity_counts = {node: generator.choice(grid.parity_counts[:2]) for node in range(0, node_count, 3)}
        parity_counts |= {
            node: generator.choice([counts[0]] * 40 + counts[:2] * 5 + counts[-1:]) for node in holders
        }
        fragments = {
            node: codec.encode_fragment(payload, node, count) for node, count in parity_counts.items()
        }
        for survivors in list_survivor_sets(grid, holders, generator):
            nodes = [*set(range(node_count)).difference(holders), *survivors]
            for each in (nodes, survivors):
                assert np.array_equal(read_payload(codec, fragments, each, counts[0]), payload)


def test_invalid_arguments_are_named():
    codec = FragmentCodec(get_grid(7), 1000)
    with pytest.raises(ValueError, match="payload has 999 bytes, expected 1000"):
        codec.encode_fragment(create_payload(999), 0, 1)


class ScriptedHolder:
    """Keeps the largest fragment that it has acknowledged. It fails at a frame whose delay is None."""

    def __init__(self, delays_s, is_finished):
        self.fragment, self._is_finished = np.empty(0, np.uint8), is_finished
        self.tags = []
        self._delays_s = itertools.chain(delays_s, itertools.repeat(delays_s[-1]))

    def store_locally(self, request):
        if (delay_s := next(self._delays_s)) is None or self._is_finished.wait(delay_s):
            return 0
        head, *parts = itertools.starmap(ctypes.string_at, request.extents.tolist())
        (item,), data = np.frombuffer(head[8:], ITEM_DTYPE), b"".join(parts)
        assert len(data) == item["size"]
        self.tags.append(item["key"].tobytes()[0])
        self.fragment = max(self.fragment, np.frombuffer(data, np.uint8), key=len)
        return 1


def distribute_payload(codec, payload, holders):
    """Return the placement, or None after a refusal."""
    placements = distribute_in_layouts({codec.grid.node_count: 0}, payload, holders)
    return placements and placements[0]


def distribute_in_layouts(tag_by_node_count, payload, holders):
    """Every link calls its holder in this process."""
    configurations = [
        Configuration(assign_slices_by_index(count), layout_tag=tag)
        for count, tag in tag_by_node_count.items()
    ]
    node_count, statuses = max(tag_by_node_count), dict.fromkeys(holders, PeerStatus())
    context = SimpleNamespace(
        state=SimpleNamespace(cluster=SimpleNamespace(list_configurations=lambda: configurations)),
        peers=SimpleNamespace(get_serving_nodes=lambda count: statuses),
        create_refusal=TimeoutError,
    )
    peers = SimpleNamespace(node_index=ANY, node_count=node_count, round_trips_s=[0] * node_count)
    links = Links(peers, None, 1, None, None)
    for node, holder in holders.items():
        links.stores[node]._holder = holder
    try:
        return Distribution(context, links, [StoredValue(KEY, 1, 0, payload)]).wait_until_durable()
    except UploadRefusedError:
        return None
    finally:
        for link in links.stores * STORE_CHANNEL_COUNT + links.blends:
            link._wakeups.put(False)  # Ends one thread.


@pytest.mark.parametrize("node_count", [3, 5, 7, 9, 11, 15, 31])
def test_round_with_a_failing_minority_is_durable_on_the_holders_that_it_names(node_count):
    grid, generator, payload = get_grid(node_count), random.Random(node_count), create_payload(9001)
    codec = FragmentCodec(grid, len(payload))
    for _ in range(12):
        is_finished = threading.Event()
        # The nodes of the minority are down or slow, or hang or fail at the first or the second frame.
        nodes = sorted(
            range(node_count), key=generator.choice([grid.get_slice_index, lambda _: generator.random()])
        )
        scripts = dict.fromkeys(nodes, (0,)) | {
            node: generator.choice([None, (0.11,), (60,), (0, 60), (None,), (0, None)])
            for node in nodes[: generator.choice([node_count // 2, generator.randint(0, node_count // 2)])]
        }
        holders = {node: ScriptedHolder(script, is_finished) for node, script in scripts.items() if script}
        durability = distribute_payload(codec, payload, holders)
        fragments = {node: holder.fragment for node, holder in holders.items()}
        is_finished.set()
        assert durability, scripts
        named, parity_count = list(durability.holder_incarnations), durability.parity_count
        assert grid.is_durable(create_node_mask(named), parity_count)
        assert min(len(fragments[node]) for node in named) >= codec.get_fragment_size(parity_count)
        for survivors in list_survivor_sets(grid, named, generator):
            assert np.array_equal(read_payload(codec, fragments, survivors, parity_count), payload)


@pytest.mark.parametrize("node_count", [1, 5, 9])
def test_round_is_refused_if_a_majority_fails_to_store_it(node_count):
    payload, is_finished = create_payload(100), threading.Event()
    holders = {node: ScriptedHolder((0 if node % 2 else None,), is_finished) for node in range(node_count)}
    assert distribute_payload(FragmentCodec(get_grid(node_count), len(payload)), payload, holders) is None


def test_round_is_refused_before_its_timeout_if_the_second_trip_loses_the_quorum():
    payload, scripts = create_payload(100), [(0, None), (None,), (0,), (0,), (0,)]
    holders = {node: ScriptedHolder(script, threading.Event()) for node, script in enumerate(scripts)}
    assert distribute_payload(FragmentCodec(get_grid(7), len(payload)), payload, holders) is None


@pytest.mark.parametrize("tag_by_node_count", [{3: 0, 5: 0}, {5: 0, 9: 64}, {9: 64, 3: 65}])
def test_round_during_a_resize_is_durable_in_both_layouts_or_refused(tag_by_node_count):
    payload, nodes = create_payload(9001), range(max(tag_by_node_count))
    holders = {node: ScriptedHolder((0,), threading.Event()) for node in nodes}
    placements = distribute_in_layouts(tag_by_node_count, payload, holders)
    for (count, expected_tag), (tag, named, parity_count) in zip(
        tag_by_node_count.items(), placements, strict=True
    ):
        assert tag == expected_tag and max(named) < count
        assert get_grid(count).is_durable(create_node_mask(named), parity_count)
        assert all(tag in holders[node].tags for node in named)
    assert all(holder.tags.count(0) <= 1 for holder in holders.values())
    holders = {
        node: ScriptedHolder((0 if node < len(nodes) // 2 else None,), threading.Event()) for node in nodes
    }
    assert distribute_in_layouts(tag_by_node_count, payload, holders) is None


@pytest.mark.parametrize("node_count", [1, 5, 7, 15, 31])
def test_frame_with_mixed_sizes_has_the_fragments_of_the_codec(node_count):
    grid, profile = get_grid(node_count), StoredValue(b"\xff" * 16, 1, 0, create_payload(128))
    payloads = [StoredValue(KEY, size, 0, create_payload(size)) for size in (1, 256, 9001, 768 * 10, 50_000)]
    for parity_count in grid.parity_counts:
        requests = create_store_requests(grid, 64, range(node_count), parity_count, payloads, [profile])
        for node, request in enumerate(requests):
            head, *parts = itertools.starmap(ctypes.string_at, request.extents.tolist())
            expected = [
                FragmentCodec(grid, len(each.data)).encode_fragment(each.data, node, parity_count)
                for each in payloads
            ] + [profile.data]
            items = np.frombuffer(head[8:], ITEM_DTYPE)
            assert b"".join(parts) == b"".join(expected) and items["size"].tolist() == list(
                map(len, expected)
            )
            assert [key[0] for key in items["key"].tolist()] == [64] * len(payloads) + [255]


@pytest.mark.parametrize(("source_count", "target_count"), [(5, 9), (9, 11), (9, 15), (15, 5), (31, 7)])
def test_batch_of_different_sizes_and_sources_converts_like_single_payloads(source_count, target_count):
    source, target, generator = get_grid(source_count), get_grid(target_count), random.Random(0)
    payloads = [create_payload(generator.randint(1, 40_000)) for _ in range(12)]
    survivors = [generator.sample(range(source_count), source_count // 2 + 1) for _ in range(5)] * 2 + [
        [],
        [],
    ]
    sizes, parity_count = (
        get_symbol_sizes(source, np.array(list(map(len, payloads)))),
        source.standard_parity_count,
    )
    received = SymbolSet(source, sizes, parity_count)
    while requests := received.choose_requests(range(source_count)):
        for node, indexes in requests.items():
            stored = [payloads[index][: None if node in survivors[index] else 0] for index in indexes]
            received.add_fragments(
                node, indexes, encode_symbols(source, stored, source.list_symbols(node, parity_count))
            )
    decoded = list_fragment_views(received.decode_symbols(range(source.data_count)))
    assert list(map(len, decoded[10:])) == [0, 0] and received.are_all_answered()[10:].all()
    decoded = [data[: len(payload)] for data, payload in zip(decoded, payloads[:10], strict=False)]
    for node in range(target_count):
        fragments = encode_symbols(target, decoded, target.list_symbols(node, target.standard_parity_count))
        for payload, data in zip(payloads, list_fragment_views(fragments), strict=False):
            expected = FragmentCodec(target, len(payload)).encode_fragment(
                payload, node, target.standard_parity_count
            )
            assert data.tobytes() == expected.tobytes()


@pytest.mark.parametrize("node_count", NODE_COUNTS)
def test_standard_parity_on_every_node_survives_any_minority(node_count):
    grid = get_grid(node_count)
    assert grid.is_durable(2**node_count - 1, grid.standard_parity_count)


def test_frame_has_room_for_a_read_and_an_upload_of_the_largest_model():
    assert 2 * FragmentCodec(get_grid(3), MAX_PAYLOAD_BYTES).slice_size <= MAX_FRAME_BYTES
