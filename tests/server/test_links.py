"""The threads of a link, and the budget of hedges."""

import queue
import threading
from types import SimpleNamespace

from fedkin.server.sync.links import MAX_RUNNING_KEYS, SHARED_QUEUE_KEY, Call, Link, Links
from fedkin.testing.node_process import wait_until

PEERS = SimpleNamespace(node_index=0, round_trips_s=[0.0])


def test_many_federations_share_a_few_threads_and_do_not_delay_the_shared_queue():
    link, may_finish, replies = Link(PEERS, None, 0, "bounded"), threading.Event(), queue.SimpleQueue()
    running_keys = []

    def submit_call(key):
        def call_locally(holder):
            running_keys.append(key)
            assert key == SHARED_QUEUE_KEY or may_finish.wait(60)
            return key

        link.submit_call(Call(SimpleNamespace(call_locally=call_locally), replies.put, bool, 0.0), key)

    keys = [*range(100)] * 3
    for key in keys:
        submit_call(key)
    wait_until(lambda: len(running_keys) == MAX_RUNNING_KEYS, "the first keys run")
    submit_call(SHARED_QUEUE_KEY)
    assert replies.get(timeout=60) == SHARED_QUEUE_KEY
    may_finish.set()
    assert sorted(replies.get(timeout=60) for _ in keys) == sorted(keys)
    assert running_keys.index(99) < 200, "the keys take turns"
    assert sum(thread.name == "bounded-link" for thread in threading.enumerate()) == MAX_RUNNING_KEYS + 1
    submit_call(7)
    assert replies.get(timeout=60) == 7


def test_hedges_have_a_burst_and_then_a_rate():
    links = Links(PEERS, None, 1, None, None)
    assert 10 <= sum(links.try_hedge(100.0) for _ in range(1000)) <= 21
    assert 90 <= sum(links.try_hedge(100 + step / 100) for step in range(1000)) <= 101
