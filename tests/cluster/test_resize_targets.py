"""The sequence of resizes that leads to the requested addresses."""

import random

import pytest

from fedkin.cluster.provision import create_member
from fedkin.cluster.resize_targets import get_http_address, plan_members
from fedkin.ledger.placement.configuration import create_configuration
from fedkin.ledger.records import ResizeRecord
from fedkin.ledger.rules.resize import create_resize
from fedkin.ledger.state import create_state
from fedkin.protocol.errors import ConfigurationError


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


@pytest.mark.parametrize("seed", range(200))
def test_any_request_is_reached(seed):
    generator = random.Random(seed)
    pool = [create_member("127.0.0.1", 7400 + 4 * index) for index in range(40)]
    current = generator.sample(pool, generator.randrange(1, 20, 2))
    requested = generator.sample(pool, generator.randrange(3, 20, 2))
    down_addresses = list(map(get_http_address, generator.sample(current, len(current) // 2)))
    final = (list_resizes(current, requested, down_addresses) or [current])[-1]
    assert sorted(map(get_http_address, final)) == sorted(map(get_http_address, requested))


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
