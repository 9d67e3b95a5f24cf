"""Tests for bugs that fault runs found. journal/fault-testing.md has their causes."""

import os
import shutil
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

from fedkin.cluster.peers import PeerStatus
from fedkin.server.sync.assembly import choose_blender
from fedkin.storage.fragments import DiskFullError, FragmentStore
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
    cold = PeerStatus(is_serving=True, has_quorum=True)
    warm = PeerStatus(is_serving=True, has_quorum=True, warm_slices=(0, 1))
    cut_off = PeerStatus(is_serving=True, has_quorum=False, warm_slices=(0, 1))
    assert choose_blender(0, {0: cold, 1: warm}, [], skipped_nodes=[1]) == 1
    assert choose_blender(0, {0: warm, 1: warm}, [], skipped_nodes=[0]) == 1
    assert choose_blender(0, {0: cold, 1: cut_off}, [], skipped_nodes=[]) == 0
    assert choose_blender(0, {0: warm, 1: warm}, [1], skipped_nodes=[]) == 1
    assert choose_blender(0, {0: cold, 1: cold}, [1], skipped_nodes=[]) == 0


def test_blend_goes_to_the_cold_node_that_lacks_the_fewest_uploads():
    statuses = {
        node: PeerStatus(is_serving=True, has_quorum=True, missing_counts=missing_counts)
        for node, missing_counts in enumerate([{}, {0: 15_000}, {0: 40}])
    }
    assert choose_blender(0, statuses, [0], skipped_nodes=[2]) == 2


async def test_write_is_refused_as_soon_as_another_program_takes_the_reserve(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    statistics = SimpleNamespace(f_frsize=4096, f_blocks=2**30, f_bavail=2**30)
    monkeypatch.setattr(os, "statvfs", lambda path: statistics)
    fatal_errors = []
    store = FragmentStore(tmp_path, reserve_bytes=2**30, on_fatal_error=fatal_errors.append)
    await store.write(bytes(16), [b"first"])
    statistics.f_bavail = 2**10
    with pytest.raises(DiskFullError):
        await store.write(bytes(range(16)), [b"second"])
    await store.close()
    assert fatal_errors == []
