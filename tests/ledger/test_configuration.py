"""Properties of the assignment of slices, for every node count."""

import itertools
import random
from collections import Counter

import pytest
from msgspec.structs import replace

from fedkin.ledger.outcomes import Verdict
from fedkin.ledger.placement.configuration import create_configuration
from fedkin.ledger.placement.grid import create_node_mask
from fedkin.ledger.records import UploadRecord
from fedkin.ledger.rules.uploads import check_fragments
from fedkin.ledger.state import create_state
from fedkin.protocol.members import Member

NODE_COUNTS = range(3, 32, 2)


def configure_zones(zones):
    return create_configuration([Member("localhost", 1, 2, 3, 4, zone) for zone in zones])


def generate_zone_lists(node_count):
    generator = random.Random(node_count)
    alternating = ["abc"[node % 3] for node in range(node_count)]
    yield from (alternating, sorted(alternating))
    for _ in range(100):
        names = list("abcdefg"[: generator.randint(3, 7)])
        yield generator.sample(names * (node_count // 2), node_count)


@pytest.mark.parametrize("node_count", NODE_COUNTS)
def test_every_zone_is_spread_evenly_and_can_be_lost(node_count):
    slice_count = max(1, node_count // 3)
    for zones in generate_zone_lists(node_count):
        configuration = configure_zones(zones)
        slices = list(map(configuration.grid.get_slice_index, range(node_count)))
        assert Counter(slices) == Counter(node % slice_count for node in range(node_count))
        for zone in set(zones):
            inside = Counter(slices[node] for node in range(node_count) if zones[node] == zone)
            assert max(inside.values()) == -(-zones.count(zone) // slice_count)
            assert len(Counter(slices) - inside) == slice_count
            assert configuration.can_lose_zone(zone, range(node_count))
        renamed = configure_zones([str(200 - ord(zone)) for zone in zones])
        assert renamed.slice_by_node == configuration.slice_by_node


@pytest.mark.parametrize("node_count", NODE_COUNTS)
def test_durable_holders_have_enough_symbols_after_the_loss_of_a_minority(node_count):
    generator = random.Random(node_count)
    for zones in generate_zone_lists(node_count):
        grid = configure_zones(zones).grid
        holders = generator.sample(range(node_count), generator.randint(node_count // 2 + 1, node_count))
        parity_count = next(n for n in grid.parity_counts if grid.is_durable(create_node_mask(holders), n))
        for _ in range(10):
            order = generator.sample(range(grid.slice_count), grid.slice_count)
            ranks = {node: order[grid.get_slice_index(node)] for node in holders}
            survivors = sorted(holders, key=ranks.get)[node_count // 2 :]
            symbols = {symbol for node in survivors for symbol in grid.list_symbols(node, parity_count)}
            assert len(symbols) >= grid.data_count


@pytest.mark.parametrize("node_count", NODE_COUNTS)
def test_cluster_without_zones_or_listed_by_zone_keeps_the_slices_by_index(node_count):
    expected = tuple(node % max(1, node_count // 3) for node in range(node_count))
    for zones in [[None] * node_count, *map(sorted, generate_zone_lists(node_count))]:
        assert configure_zones(zones).slice_by_node == expected


def test_assignment_is_a_stored_format():
    assert configure_zones(list("abc" * 3)).slice_by_node == (0, 0, 0, 1, 1, 1, 2, 2, 2)
    assert configure_zones(list("abcabcabcab")).slice_by_node == (0, 1, 2, 1, 2, 0, 2, 0, 1, 0, 1)
    assert configure_zones(list("abc" * 5)).slice_by_node == (0, 1, 2, 3, 4) * 3


def test_zone_cannot_be_lost_if_the_other_ready_nodes_lack_a_quorum_or_a_slice():
    configuration, nodes = configure_zones(sorted("abc" * 5)), set(range(15))
    assert configuration.can_lose_zone("a", nodes - {0, 1, 5, 11})
    assert not configuration.can_lose_zone("a", nodes - {5, 10})
    assert not configuration.can_lose_zone("a", nodes - {5, 6, 7})


def test_state_machine_checks_durability_with_the_slices_of_its_ledger():
    zones = list("abcde" * 3)
    states = [create_state(15), create_state(15, configure_zones(zones).slice_by_node)]
    record = UploadRecord("f", "a", 1, 1, "", bytes(16), 0, {}, 0.0, b"", None, parity_count=3)
    verdicts = {
        tuple(
            check_fragments(state, replace(record, holder_incarnations=dict.fromkeys(holders, 0)))
            for state in states
        )
        for holders in itertools.combinations(range(15), 10)
    }
    assert {(None, Verdict.NOT_DURABLE), (Verdict.NOT_DURABLE, None)} <= verdicts
