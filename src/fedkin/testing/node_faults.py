"""Failures of nodes of a local cluster that need no privileges. Each lasts while its context is open."""

import contextlib
import threading
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager

from fedkin.testing.local_cluster import LocalCluster

THROTTLE_PERIOD_S = 0.02
THROTTLED_SHARE = 0.25
"""The fraction of each period in which a throttled resource works."""


@contextlib.contextmanager
def kill_nodes(cluster: LocalCluster, nodes: Sequence[int]) -> Iterator[None]:
    for index in nodes:
        cluster.kill_node(index)
    yield
    start_nodes(cluster, nodes)


def start_nodes(cluster: LocalCluster, nodes: Sequence[int]) -> None:
    for index in nodes:
        if not cluster.is_node_running(index):
            cluster.start_node(index, wait=False)


@contextlib.contextmanager
def pause_nodes(cluster: LocalCluster, nodes: Sequence[int]) -> Iterator[None]:
    for index in nodes:
        cluster.pause_node(index)
    yield
    for index in nodes:
        cluster.resume_node(index)


def throttle_nodes(cluster: LocalCluster, nodes: Sequence[int]) -> AbstractContextManager[None]:
    return throttle_resource(lambda: pause_nodes(cluster, nodes))


@contextlib.contextmanager
def throttle_resource(
    block_resource: Callable[[], AbstractContextManager[None]],
    period_s: float = THROTTLE_PERIOD_S,
    working_share: float = THROTTLED_SHARE,
) -> Iterator[None]:
    """Hold `block_resource` in every period, except for `working_share` of it."""
    stop_event = threading.Event()

    def repeat_blocking() -> None:
        while not stop_event.wait(working_share * period_s):
            with block_resource():
                stop_event.wait((1 - working_share) * period_s)

    thread = threading.Thread(target=repeat_blocking, daemon=True)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()
