"""One test for each bug that a fault run found. journal/fault-testing.md has their causes."""

import shutil

import numpy as np

from fedkin.cluster.peers import PeerStatus
from fedkin.cluster.placement import rank_blenders
from fedkin.testing import LocalCluster


def test_replaced_machine_rejoins_without_a_data_directory() -> None:
    parameters = {"weights": np.ones(8, np.float32)}
    with LocalCluster(3) as cluster:
        cluster.create_federation("demand", parameters)
        cluster.kill_node(0)
        shutil.rmtree(cluster.get_data_directory(0))
        cluster.start_node(0)
        cluster.kill_node(1)
        assert cluster.create_client("demand", "store", timeout_s=120).sync(parameters).version == 1


def test_blend_is_hedged_to_a_cold_node_only_if_no_warm_node_is_ready() -> None:
    cold = PeerStatus(is_serving=True, is_ready=True)
    warm = PeerStatus(is_serving=True, is_ready=True, warm_slices=(0, 1))
    cut_off = PeerStatus(is_serving=True, is_ready=False, warm_slices=(0, 1))
    assert rank_blenders(0, 5, {0: cold, 1: warm}, slow_nodes=[1]) == [1]
    assert rank_blenders(0, 5, {0: warm, 1: warm}, slow_nodes=[0]) == [1, 0]
    assert rank_blenders(0, 5, {0: cold, 1: cut_off}, slow_nodes=[]) == [0, 1]
