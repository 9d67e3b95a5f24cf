from types import SimpleNamespace

import numpy as np
import pytest

from fedkin.cluster import hedging
from fedkin.cluster.hedging import HedgingPolicy, choose_slow_nodes


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now=100.0)
    monkeypatch.setattr(hedging, "time", SimpleNamespace(monotonic=lambda: clock.now))
    return clock


def run_round(policy, clock, latencies_s):
    start_times = [policy.record_request(node) for node in range(len(latencies_s))]
    for node in np.argsort(latencies_s).tolist():
        clock.now = start_times[node] + latencies_s[node]
        policy.record_reply(node, start_times[node])


@pytest.mark.parametrize("latency_s", [0.02, 0.3])
@pytest.mark.parametrize(("factor", "expected"), [(1, set()), (2, set()), (6, {3})])
def test_only_a_node_that_is_persistently_much_slower_is_suspected(clock, latency_s, factor, expected):
    policy, generator, suspected = HedgingPolicy(), np.random.default_rng(0), set()
    for _ in range(200):
        run_round(policy, clock, latency_s * np.array([1, 1, 1, factor]) * generator.uniform(0.7, 1.3, 4))
        suspected.update(policy.get_suspected_nodes())
    assert suspected == expected


def test_single_pause_makes_a_node_overdue_until_it_answers_but_not_suspected(clock):
    policy = HedgingPolicy()
    for _ in range(100):
        run_round(policy, clock, [0.02] * 4)
    started_at = policy.record_request(2)
    assert policy.get_overdue_nodes() == []
    clock.now += 5
    assert policy.get_overdue_nodes() == [2]
    policy.record_reply(2, started_at)
    assert (policy.get_overdue_nodes(), policy.get_suspected_nodes()) == ([], ())


def test_slow_nodes_need_half_of_the_votes_and_are_few():
    assert choose_slow_nodes(5, [(1,), (), (), (), (1,)]) == []
    assert choose_slow_nodes(5, [(1, 2), (), (1,), (1, 2), (1, 2)]) == [1]
    assert choose_slow_nodes(15, [(3, 4, 5)] * 12 + [(5,)] * 3) == [5, 3]
