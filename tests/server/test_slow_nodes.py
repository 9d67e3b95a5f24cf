"""The status names slow nodes, and each coordinator avoids a node that keeps it waiting."""

import queue
import threading
import time
import weakref
from types import SimpleNamespace

import numpy as np
import pytest

from fedkin.cluster.network.round_trips import SAMPLE_COUNT, RoundTrips
from fedkin.cluster.network.slow_nodes import find_slow_nodes
from fedkin.server.sync.links import Call, Link, Links
from fedkin.testing.node_process import wait_until


@pytest.mark.parametrize("latency_s", [0.02, 0.3])
@pytest.mark.parametrize(("factor", "expected"), [(1, set()), (2, set()), (6, {3})])
def test_only_a_node_that_is_persistently_much_slower_is_suspected(latency_s, factor, expected):
    generator, suspected = np.random.default_rng(0), set()
    for _ in range(200):
        # A link's latency is a mean over several rounds.
        latencies_s = latency_s * np.array([1, 1, 1, factor]) * generator.uniform(0.7, 1.3, (8, 4, 4))
        suspected.update(find_slow_nodes(dict(enumerate(latencies_s.mean(axis=0).tolist()))))
    assert suspected == expected


def test_slow_nodes_need_more_than_half_of_the_coordinators_and_are_a_minority():
    def find_suspected(suspected_by_node):
        nodes = range(len(suspected_by_node))
        return find_slow_nodes(
            {i: [1.0 if j in suspected_by_node[i] else 0.01 for j in nodes] for i in nodes}
        )

    assert find_suspected([(1,), (), (), (), (1,)]) == []
    assert find_suspected([(1, 2), (), (1,), (1, 2), (1,)]) == [1]
    assert find_suspected([(3, 4, 5)] * 12 + [(5,)] * 3) == [3, 4, 5]
    assert find_suspected([(0, 1, 2)] * 5) == []
    assert find_slow_nodes({0: (), 1: (0.0, 0.0)}) == find_slow_nodes({}) == []


def test_single_pause_makes_a_node_overdue_until_it_answers_but_not_suspected():
    links, replies = (
        Links(SimpleNamespace(node_index=0, node_count=3, round_trips_s=[0] * 3), None, 1, None, None),
        queue.Queue(),
    )
    may_answer = threading.Event()

    def submit_call():
        request = SimpleNamespace(call_locally=lambda holder: may_answer.wait(60))
        links.stores[0].submit_call(Call(request, replies.put, lambda: False, time.monotonic()))

    def is_named_by_one_coordinator():
        return 0 in find_slow_nodes({0: (), 1: links.get_store_latencies_s(), 2: (0.02,) * 3})

    submit_call()
    wait_until(lambda: links.estimate_blend_delay_s(0) > links.estimate_blend_delay_s(1) + 1, "it is overdue")
    assert not is_named_by_one_coordinator()
    may_answer.set()
    assert replies.get(timeout=60)
    assert links.estimate_blend_delay_s(0) < links.estimate_blend_delay_s(1) + 0.1


def test_link_to_a_node_that_hangs_keeps_no_obsolete_call():
    link, replies = Link(SimpleNamespace(node_index=0, round_trips_s=[0]), None, 0, "store"), queue.Queue()
    has_started, may_answer, references = threading.Event(), threading.Event(), []

    class Request:
        def call_locally(self, holder):
            has_started.set()
            return may_answer.wait(60) and self

    link.submit_call(Call(Request(), replies.put, lambda: False, time.monotonic()))
    assert has_started.wait(60)
    for index in range(100):
        request = Request()
        references.append(weakref.ref(request))
        link.submit_call(Call(request, replies.put, lambda index=index: index + 1 < len(references), 0.0))
    assert [reference() for reference in references] == [None] * 99 + [request]
    may_answer.set()
    assert replies.get(timeout=60) and replies.get(timeout=60) is request


@pytest.mark.parametrize("zones", ["abc", "abc" * 5])
@pytest.mark.parametrize("round_trip_count", [1, 4])
def test_distant_zone_is_not_slow_but_a_slow_node_in_it_is(zones, round_trip_count):
    is_distant = np.array([zone == "c" for zone in zones])
    round_trips_s = 0.05 * (is_distant[:, None] != is_distant)
    latencies_s = 0.005 + round_trip_count * round_trips_s

    def find_suspected(*matrices):
        return find_slow_nodes(*(dict(enumerate(matrix.tolist())) for matrix in matrices))

    assert find_suspected(latencies_s) == np.flatnonzero(is_distant).tolist()
    assert find_suspected(latencies_s, round_trips_s) == []
    latencies_s[:, 2] += 0.3
    assert find_suspected(latencies_s, round_trips_s) == [2]


def test_round_trip_of_a_zone_ignores_a_slow_node_and_follows_a_lasting_change():
    round_trips = RoundTrips("abbcc")
    round_trips.add_sample(1, 0.05)
    round_trips.add_sample(2, 0.4)
    assert round_trips.by_node_s == (0, 0.05, 0.05, 0, 0)
    for _ in range(SAMPLE_COUNT):
        round_trips.add_sample(1, 0.07)
    assert round_trips.by_node_s == (0, 0.07, 0.07, 0, 0)


def test_link_to_a_distant_zone_has_more_calls_in_flight():
    link, replies = Link(SimpleNamespace(node_index=0, round_trips_s=[0.07]), None, 0, "blend"), queue.Queue()
    barrier = threading.Barrier(4, timeout=30)
    for _ in range(4):
        request = SimpleNamespace(call_locally=lambda holder: barrier.wait())
        link.submit_call(Call(request, replies.put, lambda: False, time.monotonic()))
    assert {replies.get(timeout=60) for _ in range(4)} == set(range(4))
