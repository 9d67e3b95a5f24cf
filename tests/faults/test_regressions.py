"""Tests for bugs that fault runs found. journal/fault-testing.md has their causes."""

import os
import shutil
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

from fedkin.storage.errors import DiskFullError
from fedkin.testing import LocalCluster
from tests.storage.stores import open_store, write_fragments


def test_replaced_machine_rejoins_without_a_data_directory() -> None:
    parameters = {"weights": np.ones(8, np.float32)}
    with LocalCluster(3) as cluster:
        cluster.create_federation("demand", parameters)
        cluster.kill_node(0)
        shutil.rmtree(cluster.get_data_directory(0))
        cluster.start_node(0)
        cluster.kill_node(1)
        assert cluster.create_client("demand", "store", timeout_s=120).sync(parameters).version == 1


def test_write_is_refused_as_soon_as_another_program_takes_the_reserve(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    statistics = SimpleNamespace(f_frsize=4096, f_blocks=2**30, f_bavail=2**30, f_files=2**20, f_favail=2**20)
    monkeypatch.setattr(os, "statvfs", lambda path: statistics)
    fatal_errors = []
    store = open_store(tmp_path, reserve_bytes=2**30, on_fatal_error=fatal_errors.append)
    write_fragments(store, [0])
    statistics.f_bavail = 2**10
    with pytest.raises(DiskFullError):
        write_fragments(store, [1])
    store.close()
    assert fatal_errors == []
