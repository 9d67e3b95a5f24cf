import random
from collections import Counter

import pytest

from fedkin.server.runtime.fair_queue import FairQueue


@pytest.mark.parametrize("seed", range(5))
def test_backlogged_keys_are_served_in_order_and_in_proportion(seed):
    generator, queue = random.Random(seed), FairQueue()
    shares = {key: generator.uniform(0.5, 4) for key in range(5)}
    for key, share in shares.items():
        for index in range(2000):
            cost = generator.uniform(1, 10)
            queue.push_item(key, (key, index, cost), share, cost)
    served_costs, served_counts = Counter(), Counter()
    for _ in range(2000):
        expected = queue.peek_item()
        key, index, cost = queue.pop_item()
        assert (key, index, cost) == expected
        assert index == served_counts[key]
        served_counts[key] += 1
        served_costs[key] += cost / shares[key]
        costs = [served_costs[each] for each in shares]
        assert max(costs) - min(costs) <= 10 / 0.5
    assert len(queue) == len(list(queue)) == 8000


def test_new_key_does_not_wait_for_a_backlog():
    queue = FairQueue()
    for _ in range(1000):
        queue.push_item("large", "large", 1)
    for _ in range(500):
        queue.pop_item()
    for _ in range(10):
        queue.push_item("small", "small", 1)
    assert [queue.pop_item() for _ in range(20)] == ["large", "small"] * 10


def test_keys_that_return_at_once_do_not_starve_a_backlog():
    queue = FairQueue()
    for key in ["large"] * 1000 + ["first", "second"]:
        queue.push_item(key, key, 1)
    counts = Counter()
    for _ in range(300):
        counts[key := queue.pop_item()] += 1
        if key != "large":
            queue.push_item(key, key, 1)
    assert counts == {"large": 100, "first": 100, "second": 100}
