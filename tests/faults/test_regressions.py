"""Tests for bugs that fault runs found. journal/fault-testing.md has their causes."""

import asyncio
import os
import shutil
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

from fedkin.cluster.peers import PeerStatus
from fedkin.cluster.placement import rank_blenders
from fedkin.ledger.state import Upload
from fedkin.protocol.schema import Bytes
from fedkin.server.federations import PayloadLayout
from fedkin.server.slices.decoder import SliceDecoder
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
    cold = PeerStatus(is_serving=True, is_ready=True)
    warm = PeerStatus(is_serving=True, is_ready=True, warm_slices=(0, 1))
    cut_off = PeerStatus(is_serving=True, is_ready=False, warm_slices=(0, 1))
    assert rank_blenders(0, 5, {0: cold, 1: warm}, slow_nodes=[1]) == [1]
    assert rank_blenders(0, 5, {0: warm, 1: warm}, slow_nodes=[0]) == [1, 0]
    assert rank_blenders(0, 5, {0: cold, 1: cut_off}, slow_nodes=[]) == [0, 1]


async def test_decodes_are_shared_and_only_those_of_displaced_uploads_are_limited() -> None:
    payload = np.arange(100, dtype=np.uint8)
    uploads = [
        Upload(index, "f", "store", index, index, "", bytes([index]), 2, index, 0) for index in range(200)
    ]
    *displaced, latest = uploads
    runtime = SimpleNamespace(
        schema=SimpleNamespace(size_bytes=8_000_000),
        federation=SimpleNamespace(clients={"store": SimpleNamespace(upload=latest)}),
    )
    reads = []

    layout = PayloadLayout("f", SimpleNamespace(size_bytes=100), None, node_count=3)

    async def decode(upload: Upload, slice_indexes: set[int]) -> dict[int, Bytes]:
        reads.append(upload)
        await asyncio.sleep(0)
        return {index: layout.get_slice(payload, index) for index in slice_indexes}

    context = SimpleNamespace(registry=SimpleNamespace(get_runtime=lambda name: runtime))
    decoder = SliceDecoder(context, decode)
    results = await asyncio.gather(*(decoder.decode_slices(upload, {0}) for upload in displaced))
    assert 0 < len(reads) == sum(map(bool, results)) < len(displaced) / 2

    reads.clear()
    first, second = await asyncio.gather(
        decoder.decode_slices(latest, {0}), decoder.decode_slices(latest, {1})
    )
    assert reads == [latest]
    assert first[0].tobytes() + second[1].tobytes() == payload.tobytes() + bytes(28)

    running = asyncio.create_task(decoder.decode_slices(latest, {0}))
    while len(reads) < 2:
        await asyncio.sleep(0)
    third = await decoder.decode_slices(latest, {1})
    assert (await running).keys() == {0}
    assert third[1].tobytes() == second[1].tobytes()
    assert abs(decoder.backlog_s) < 1e-9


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
