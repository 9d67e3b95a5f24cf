"""Clients learn the new addresses of nodes."""

import pytest

from faults.workload import Workload
from fedkin import Client
from fedkin.client.credentials import Credentials
from fedkin.client.sync.following import merge_endpoints
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import reserve_port

A, B, C, D = (f"https://{host}:7400" for host in "abcd")


@pytest.mark.parametrize(
    ("known", "responder", "healthy", "expected"),
    [
        ([A, B, C], A, [C, B, A], [A, B, C]),
        ([A, B, C], A, [A, B], [A, B, C]),
        ([A, B, C], A, [A, D], [D, A, B, C]),
        ([A, B, C], A, [A, B, D], [A, B, D]),
        ([A, B, C], A, [A, B, "http://d:7400"], [A, B, C]),
        ([A, B, C], A, [B, C, D], [A, B, C]),
        ([A], A, [A, B, C], [A]),
    ],
)
def test_endpoints_are_learned_only_on_a_direct_route_to_all_nodes(known, responder, healthy, expected):
    assert merge_endpoints(known, len(known), responder, healthy) == expected


def test_resize_adds_endpoints_and_never_drops_a_healthy_one():
    assert merge_endpoints([A], 3, A, [A, B]) == [B, A]
    removed = [f"https://removed-{index}:7400" for index in range(12)]
    assert merge_endpoints([*removed, A, B, C], 3, A, [A, C]) == [*removed[:4], A, C]


def test_client_keeps_working_after_its_last_known_address_is_gone(tmp_path):
    workload = Workload(100)
    with LocalCluster(3) as cluster, reserve_port() as first, reserve_port() as second:
        cluster.create_federation("chain", workload.initial_parameters)
        (issued,) = cluster.create_credentials("chain", ["store"])
        old_endpoints = [f"http://127.0.0.1:{each.getsockname()[1]}" for each in (first, second)]
        credentials = Credentials([cluster.endpoints[0], *old_endpoints], "chain", "store", issued.token)
        with Client(credentials, tmp_path) as client:
            client.sync(workload.create_parameters("store", 1))
        cluster.kill_node(0)
        with Client(credentials, tmp_path) as client:
            assert client.sync(workload.create_parameters("store", 2)).version == 2
