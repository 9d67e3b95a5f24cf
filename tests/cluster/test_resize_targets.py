"""The sequence of resizes that leads to the requested addresses."""

import functools
import itertools
import math
import random
from collections import Counter

import pytest
from msgspec.structs import replace

from fedkin.cluster.network.peers import PeerStatus
from fedkin.cluster.provision import create_member
from fedkin.cluster.resize_targets import _find_invalidity, get_http_address, plan_members
from fedkin.ledger.outcomes import Verdict
from fedkin.ledger.placement.configuration import create_configuration
from fedkin.ledger.placement.grid import create_node_mask
from fedkin.ledger.records import ResizeRecord
from fedkin.ledger.rules.resize import apply_resize, apply_step, create_resize
from fedkin.ledger.state import create_state
from fedkin.protocol.errors import ConfigurationError
from fedkin.server.resize.planner import plan_step

SHARD_COUNT = 3


def create_members(text):
    return [
        create_member(host, 7400, zone or None)
        for host, _, zone in (each.partition("@") for each in text.split())
    ]


def list_resizes(current, requested, down_addresses=()):
    """Return the members after each resize. The ledger's rule must accept each one."""
    cluster, results = create_state(len(current)).cluster, []
    while True:
        cluster.configuration = create_configuration(current)
        down_nodes = [node for node, each in enumerate(current) if get_http_address(each) in down_addresses]
        if not (members := plan_members(current, requested, len(results) + 1, down_nodes)):
            return results
        resize = create_resize(cluster, ResizeRecord(len(results) + 1, members, current))
        assert len(set(resize.replaced_nodes) - set(down_nodes)) <= 1
        addresses = [(each.host, port) for each in current for port in each.ports]
        addresses += [
            (each.host, port)
            for node, each in enumerate(members)
            for port in each.ports[0 if node in resize.new_nodes else 2 :]
        ]
        assert len(set(addresses)) == len(addresses)
        results.append(current := members)
        assert len(results) <= len(requested) + 1
        down_addresses = set(down_addresses) & set(map(get_http_address, current))


@pytest.mark.parametrize(
    ("current", "requested", "down", "expected"),
    [
        ("a b c", "c a b", "", []),
        ("a", "b a c", "", ["a b c"]),
        ("a b c", "a", "", ["a"]),
        ("a b c", "a c d", "", ["a d c"]),
        ("a b c", "d e f", "", ["d b c", "d e c", "d e f"]),
        ("a b c", "d e f", "c", ["a b d", "e b d", "e f d"]),
        ("a b c d e", "a d e", "", ["a b c", "a d c", "a d e"]),
        ("a b c d e", "a c e f g", "b d", ["a f c g e"]),
        ("a b c", "a c d e f", "b", ["a d c e f"]),
        ("a", "b c d", "", ["a c d", "b c d"]),
    ],
)
def test_machines_keep_their_index_and_are_replaced_in_turn(current, requested, down, expected):
    down_addresses = [f"{host}:7400" for host in down.split()]
    results = list_resizes(create_members(current), create_members(requested), down_addresses)
    assert [" ".join(each.host for each in members) for members in results] == expected


def has_safe_sequence(current, requested, down_addresses):
    """Search all sequences, without zones. Each step replaces some dead machines, or one more that runs."""
    addresses, count = list(map(get_http_address, current)), len(requested)
    staying = set(map(get_http_address, requested))
    down_nodes = {node for node, each in enumerate(addresses) if each in down_addresses}

    @functools.cache
    def search(size, leaving_nodes):
        if size == count and not leaving_nodes:
            return True
        # The requested machines with a removed index become available by the shrink.
        spare_count = len(leaving_nodes) - len(staying.intersection(addresses[count:size]))
        dead, running = sorted(leaving_nodes & down_nodes), sorted(leaving_nodes - down_nodes)
        subsets = (each for k in range(len(dead) + 1) for each in itertools.combinations(dead, k))
        for next_size, dead_subset, running_count in itertools.product({size, count}, subsets, (0, 1)):
            replaced = {*dead_subset, *running[:running_count]}
            if len(replaced) > min(spare_count, min(size, next_size) // 2) or not (
                replaced or next_size != size
            ):
                continue
            remaining = leaving_nodes - replaced
            down = {
                node
                for node in down_nodes
                if node < next_size and (node in remaining or node >= count or addresses[node] in staying)
            }
            holders = [node for node in range(next_size) if node not in down or addresses[node] in staying]
            grid = create_configuration([current[0]] * next_size).grid
            if (
                len(down) + len(replaced) <= next_size // 2
                and grid.is_durable(create_node_mask(holders), grid.standard_parity_count)
                and search(next_size, remaining)
            ):
                return True
        return False

    return search(
        len(current), frozenset(node for node, each in enumerate(addresses[:count]) if each not in staying)
    )


REFUSED_SEEDS = (9, 11, 45, 58, 62, 63, 64, 68, 101, 142, 155, 156, 172, 195)
"""Shrinks to 3 or 5 nodes that would keep too many dead machines in every sequence, and so never end."""


@pytest.mark.parametrize("seed", range(200))
def test_any_request_is_reached(seed):
    generator = random.Random(seed)
    pool = [create_member("127.0.0.1", 7400 + 4 * index) for index in range(40)]
    current = generator.sample(pool, generator.randrange(1, 20, 2))
    requested = generator.sample(pool, generator.randrange(3, 20, 2))
    down_addresses = list(map(get_http_address, generator.sample(current, len(current) // 2)))
    if seed in REFUSED_SEEDS:
        assert not has_safe_sequence(current, requested, down_addresses)
        with pytest.raises(ConfigurationError, match="since these are down"):
            list_resizes(current, requested, down_addresses)
        down_addresses = []
    results = list_resizes(current, requested, down_addresses)
    final = (results or [current])[-1]
    assert sorted(map(get_http_address, final)) == sorted(map(get_http_address, requested))


def can_nodes_finish(current, members, down_nodes):
    """Run the nodes' planner and the ledger's rules. The machines of `down_nodes` never return."""
    cluster = create_state(len(current)).cluster
    cluster.configuration = create_configuration(current)
    if apply_resize(cluster, ResizeRecord(1, members, current)) is not Verdict.APPLIED:
        return False
    resize, status = cluster.resize, PeerStatus(True, is_target_voting=True, is_target_repaired=True)
    running_nodes = set(range(len(members))) - set(down_nodes) | set(resize.new_nodes)
    resize.founder_ids, resize.standby_nodes = dict.fromkeys(running_nodes, "id"), resize.replaced_nodes
    for nodes in (running_nodes - set(down_nodes), running_nodes):
        record = plan_step(cluster, dict.fromkeys(nodes, status), math.inf)
        if not record or apply_step(cluster, record) is not Verdict.APPLIED:
            return False
        resize.converted_incarnations = {node: cluster.nodes[node].incarnation for node in running_nodes}
    return resize.step == "sealed"


@pytest.mark.parametrize("next_count", [3, 5, 7, 9])
@pytest.mark.parametrize("node_count", [3, 5, 7, 9])
def test_step_is_refused_for_dead_machines_only_if_the_nodes_could_not_finish_it(node_count, next_count):
    """`has_safe_sequence` states the command's rule, so this compares that rule with the nodes' own."""
    current = [create_member(f"old{node}", 7400) for node in range(node_count)]
    kept_count = min(node_count, next_count)
    for down_nodes, replaced_nodes in itertools.product(
        list_minorities(node_count), list_minorities(kept_count)
    ):
        members = [
            replace(create_member(f"new{node}", 7400), first_generation=1)
            if node >= node_count or node in replaced_nodes
            else current[node]
            for node in range(next_count)
        ]
        down_addresses = {get_http_address(current[node]) for node in down_nodes}
        is_accepted = not _find_invalidity(current, members, down_addresses, ())
        kept_down_nodes = [node for node in down_nodes if node < next_count]
        assert is_accepted == can_nodes_finish(current, members, kept_down_nodes)


def list_minorities(node_count):
    sizes = range(node_count // 2 + 1)
    return [each for size in sizes for each in itertools.combinations(range(node_count), size)]


def list_layouts(node_count):
    """Return the valid zones of that many nodes, up to a renaming."""
    layouts = [
        each
        for each in itertools.product("xyz", repeat=node_count)
        if max(Counter(each).values()) <= node_count // 2 and list(dict.fromkeys(each)) == ["x", "y", "z"]
    ]
    return [(None,) * node_count, *layouts]


def list_requests(layout, requested_count):
    """Yield each choice of kept machines, with each valid multiset of zones for the new ones."""
    names = "xyz" if layout[0] else [None]
    for kept_count in range(min(len(layout), requested_count) + 1):
        for nodes in itertools.combinations(range(len(layout)), kept_count):
            for new_zones in itertools.combinations_with_replacement(names, requested_count - kept_count):
                zones = [*(layout[node] for node in nodes), *new_zones]
                if not layout[0] or max(Counter(zones).values()) <= requested_count // 2:
                    hosts = [*(f"old{node}" for node in nodes), *map("new{}".format, range(len(new_zones)))]
                    yield [create_member(host, 7400, zone) for host, zone in zip(hosts, zones, strict=True)]


@pytest.mark.parametrize("shard_index", range(SHARD_COUNT))
@pytest.mark.parametrize("requested_count", [3, 5, 7])
@pytest.mark.parametrize("node_count", [3, 5, 7])
def test_every_step_has_valid_real_zones_and_a_running_quorum(node_count, requested_count, shard_index):
    """All layouts, requests and dead minorities. Of the 9 million of seven nodes in zones, a sample."""
    cases, generator = [], random.Random(0)
    for layout in list_layouts(node_count):
        current = [create_member(f"old{node}", 7400, zone) for node, zone in enumerate(layout)]
        requests, down_sets = list(list_requests(layout, requested_count)), list_minorities(node_count)
        if node_count == 7 and layout[0]:
            cases += [(current, generator.choice(requests), generator.choice(down_sets)) for _ in range(60)]
        else:
            cases += itertools.product([current], requests, down_sets)
    counts = Counter(check_resizes(*case) for case in cases[shard_index::SHARD_COUNT])
    assert counts[True] > counts[False] / 4


def check_resizes(current, requested, down_nodes):
    """Return whether the request is accepted."""
    real_zones = {each.host: each.zone for each in (*current, *requested)}
    down_hosts, hosts = {current[node].host for node in down_nodes}, {each.host for each in requested}
    try:
        plan_members(current, requested, 1, down_nodes)
    except ConfigurationError:
        assert current[0].zone or not has_safe_sequence(
            current, requested, [f"{host}:7400" for host in down_hosts]
        )
        # Only a shrink, or a request with dead machines, may lack a safe sequence.
        assert len(requested) < len(current) or down_hosts & hosts
        assert down_hosts or current[0].zone
        return False
    for members in list_resizes(current, requested, [f"{host}:7400" for host in down_hosts]):
        assert [each.zone for each in members] == [real_zones[each.host] for each in members]
        down_hosts &= {each.host for each in members}
        assert len(down_hosts) <= len(members) // 2
        current = members
    assert {each.host for each in current} == hosts
    return True


@pytest.mark.parametrize(
    ("current", "requested", "down", "expected"),
    [
        ("a@x b@y c@z", "a d@z e@y", "", ["a e c", "a e d"]),
        ("a b c", "a@x d@y e@z", "", ["a d c", "a d e"]),
        ("a@x b@x c@y d@y e@z", "a c f@z", "", ["a f c d e", "a f c"]),
        ("a b c d e", "c f g", "a b", ["f g c d e", "f g c"]),
        ("a b c d e", "c d f", "a b", ["f b c d e", "f b c", "f d c"]),
    ],
)
def test_machines_are_replaced_before_a_shrink_and_within_their_zones(current, requested, down, expected):
    down_addresses = [f"{host}:7400" for host in down.split()]
    results = list_resizes(create_members(current), create_members(requested), down_addresses)
    assert [" ".join(each.host for each in members) for members in results] == expected


@pytest.mark.parametrize(
    ("current", "requested", "down_nodes", "message"),
    [
        ("a b c d e", "c d e", [0, 1], "these are down: a:7400 b:7400"),
        ("a@x b@x c@y d@y e@z", "a c e", [], "zone 'x' has 2 of 3"),
    ],
)
def test_request_without_a_safe_sequence_is_refused(current, requested, down_nodes, message):
    with pytest.raises(ConfigurationError, match=message):
        plan_members(create_members(current), create_members(requested), 1, down_nodes)


def test_etcd_ports_alternate_and_zones_are_kept_unless_given():
    (first,) = list_resizes(create_members("a@x b@y c@z"), create_members("a b c d@x e@y"))
    assert [(each.etcd_peer_port, each.zone) for each in first] == [
        (7603, "x"),
        (7603, "y"),
        (7603, "z"),
        (7403, "x"),
        (7403, "y"),
    ]
    (second,) = list_resizes(first, create_members("a b c@y d e@z"))
    assert [(each.etcd_peer_port, each.zone) for each in second] == [
        (7403, "x"),
        (7403, "y"),
        (7403, "y"),
        (7603, "x"),
        (7603, "z"),
    ]


@pytest.mark.parametrize(
    ("requested", "message"),
    [
        ("a b", "expected an odd number"),
        ("a b b", "more than once"),
        ("c", "keeps node 0, a:7400"),
        ("a b c d@x e", "has no zone"),
        ("a@x b@x c@y", "zone 'x' has 2 of 3"),
    ],
)
def test_invalid_request_is_refused(requested, message):
    with pytest.raises(ConfigurationError, match=message):
        plan_members(create_members("a b c"), create_members(requested), 1)
