"""`purge_finished` means that no file of the node holds the bytes of any erasure so far."""

import asyncio
import contextlib
import errno
import os
import sys
import time
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest

from fedkin.cluster.etcd import purge as etcd_purge
from fedkin.ledger.records import DeletionRecord, ErasureRecord, ModelRecord
from fedkin.server.maintenance import purge
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import RawClient, create_parameters
from tests.ledger.records import PROFILE, LedgerDriver, create_blend
from tests.ledger.test_erasure import erase_client
from tests.server.test_erasure import NODE_COMMAND, NODE_SCRIPT
from tests.server.test_holder import HolderNode
from tests.server.test_readiness import run_status_command
from tests.storage.stores import open_store


class PurgingNode:
    """A purge whose segments are done when the test says so."""

    def __init__(self, directory, **options):
        self.cluster = SimpleNamespace(position=0, deleted_federations=[], erasure_count=0)
        self.replica = Mock(synced_attempt_horizon=1, history_gap=None)
        context = SimpleNamespace(
            config=SimpleNamespace(data_path=directory),
            state=SimpleNamespace(cluster=self.cluster),
            replica=self.replica,
        )
        self.purge, self.pass_count, self.results = purge.Purge(context, **options), 0, asyncio.Queue()

    def get_state(self):
        return self.purge.classify_progress(self.purge.purged_count, self.purge.has_failed)

    async def purge_fragments(self):
        self.pass_count += 1
        return await self.results.get()


@pytest.fixture
async def node(tmp_path, monkeypatch):
    monkeypatch.setattr(purge, "_POLL_INTERVAL_S", 0.001)
    monkeypatch.setattr(purge, "_RETRY_DELAY_S", 0.001)
    monkeypatch.setattr(purge, "_purge_log", AsyncMock())
    monkeypatch.setattr(purge, "_logger", logger := Mock())
    node = PurgingNode(tmp_path, evict_caches=(evict_caches := Mock()))
    node.log_info, node.evict_caches = logger.info, evict_caches
    task = asyncio.create_task(node.purge.run(node.purge_fragments, lambda: False))
    yield node
    task.cancel()
    with contextlib.suppress(asyncio.CancelledError):
        await task


async def wait_for_condition(is_met):
    async with asyncio.timeout(30):
        while not is_met():
            await asyncio.sleep(0.001)


@pytest.mark.parametrize(
    ("number", "age_s", "expected"), [(1, 0, "pending"), (9, 60, "pending"), (9, -60, "finished")]
)
async def test_segment_that_was_absent_during_the_purge_repeats_it(node, tmp_path, number, age_s, expected):
    (directory := tmp_path / "segments").mkdir()
    (directory / f"{5:010d}-{5:015x}.segment").touch()
    node.cluster.erasure_count = 1
    node.results.put_nowait(True)
    await wait_for_condition(lambda: node.get_state() == "finished")
    (path := directory / f"{number:010d}-{1:015x}.segment").touch()
    os.utime(path, (time.time() - age_s,) * 2)
    restarted = PurgingNode(tmp_path)
    restarted.cluster.erasure_count = 1
    assert restarted.get_state() == expected


async def test_purge_evicts_the_caches_before_it_is_finished(node):
    node.cluster.erasure_count = 1
    node.results.put_nowait(True)
    await wait_for_condition(lambda: node.get_state() == "finished")
    node.evict_caches.assert_called_once()


def test_node_with_an_unreadable_purged_count_starts_and_purges_again(tmp_path, monkeypatch):
    (tmp_path / "purged-count.2").write_bytes(b"1")
    monkeypatch.setattr(Path, "read_bytes", Mock(side_effect=OSError(errno.EIO, "Input/output error")))
    node = PurgingNode(tmp_path)
    node.cluster.erasure_count = 1
    assert node.get_state() == "pending"


@pytest.mark.parametrize(("file_version", "expected"), [(1, "pending"), (2, "finished")])
def test_purge_of_an_earlier_release_is_repeated(file_version, expected, tmp_path):
    (tmp_path / f"purged-count.{file_version}").write_bytes(b"1")
    node = PurgingNode(tmp_path)
    node.cluster.erasure_count = 1
    assert node.get_state() == expected


def test_copied_disk_does_not_trust_a_leftover_purged_count(tmp_path):
    """The directory counts as a copy only at its first start."""
    (tmp_path / "purged-count.2").write_bytes(b"1")
    for is_copy in (True, False):
        node = PurgingNode(tmp_path, is_copy=is_copy)
        node.cluster.erasure_count = 1
        assert node.get_state() == "pending"


async def test_purge_finishes_only_after_a_pass_that_began_after_the_last_erasure(node):
    node.cluster.erasure_count = 1
    await wait_for_condition(lambda: node.pass_count == 1)
    node.cluster.deleted_federations.append("f")
    node.results.put_nowait(True)
    await wait_for_condition(lambda: node.pass_count == 2)
    assert (node.get_state(), node.log_info.call_count) == ("pending", 0)
    node.results.put_nowait(True)
    await wait_for_condition(lambda: node.get_state() == "finished")
    node.log_info.assert_called_once_with("purge_finished", count=2)


async def test_failing_purge_is_reported_until_it_succeeds(node):
    node.cluster.erasure_count = 1
    node.results.put_nowait(False)
    await wait_for_condition(lambda: node.pass_count == 2)
    assert (node.get_state(), node.log_info.call_count) == ("failing", 0)
    node.results.put_nowait(True)
    await wait_for_condition(lambda: node.get_state() == "finished")


async def test_purge_waits_for_a_snapshot_transfer(node, tmp_path):
    (tmp_path / "snapshots").mkdir()
    (path := tmp_path / "snapshots" / "export").touch()
    node.cluster.erasure_count = 1
    node.results.put_nowait(True)
    await wait_for_condition(node.results.empty)
    await asyncio.sleep(0.3)
    assert node.get_state() == "pending"
    path.unlink()
    await wait_for_condition(lambda: node.get_state() == "finished")


async def test_purge_waits_for_a_copy_of_the_history_and_reports_its_damage(node):
    maintenance = node.replica.database.history_maintenance
    node.replica.history_gap, node.cluster.erasure_count = object(), 1
    maintenance.describe_failure.return_value = None
    node.results.put_nowait(True)
    await wait_for_condition(lambda: maintenance.describe_failure.call_count > 3)
    assert node.get_state() == "pending"
    maintenance.is_purged.return_value, maintenance.describe_failure.return_value = False, "damaged"
    node.replica.history_gap = None
    await wait_for_condition(lambda: maintenance.is_purged.call_count > 3)
    assert node.get_state() == "failing"
    maintenance.is_purged.return_value = True
    await wait_for_condition(lambda: node.get_state() == "finished")


def test_status_command_reports_a_failing_purge():
    with LocalCluster(1, node_command=NODE_COMMAND) as cluster:
        cluster.create_federation("f", create_parameters(size=4))
        RawClient.enroll(cluster, "f", "store")
        (path := cluster.get_data_directory(0) / "damaged").touch()  # No directory, so rmtree fails.

        def get_purge_state():
            return cluster.admin.get_cluster_status().nodes[0].purge_state

        assert get_purge_state() == "finished"
        cluster.admin.erase_client("f", "store", confirm="store")
        assert get_purge_state() != "finished"
        wait_until(lambda: get_purge_state() == "failing", "the purge fails")
        result = run_status_command(cluster)
        assert result.returncode == 6 and "PURGE FAILING: node 0" in result.stdout
        assert "purge_finished" not in cluster.get_log_path(0).read_text()
        path.unlink()
        wait_until(lambda: get_purge_state() == "finished", "the purge has finished")
        assert run_status_command(cluster).returncode == 0


async def test_purge_removes_the_files_that_etcd_leaves_behind(tmp_path, monkeypatch):
    kept_names = {"snap/db", "snap/1-2.snap", "wal/0.tmp"}
    for name in [*kept_names, "wal/0-0.wal.broken", "snap/tmp123", "snap/5.snap.db", "snap/db.tmp.7"]:
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).touch()
    monkeypatch.setattr(etcd_purge, "connect_to_members", lambda config: [Mock(call=AsyncMock())])
    monkeypatch.setattr(etcd_purge, "get_member_directory", lambda config: tmp_path)
    monkeypatch.setattr(etcd_purge, "is_trimmed", AsyncMock(return_value=True))
    monkeypatch.setattr(etcd_purge, "_DEFRAGMENT_DELAY_S", 0)
    await etcd_purge.purge_etcd_files(SimpleNamespace(node_index=0), 1)
    assert {str(path.relative_to(tmp_path)) for path in tmp_path.glob("*/*")} == kept_names


def test_holder_stores_no_upload_whose_attempt_has_expired(tmp_path):
    with contextlib.closing(open_store(tmp_path)) as fragments:
        node = HolderNode(fragments)
        late = node.commit_upload("a")
        node.driver.advance_time(30)
        uploads = np.concatenate([late, node.commit_upload("b")])
        values = np.arange(2 * (size := node.runtime.codec.slice_size), dtype=np.uint8)
        for count in (1, 2):
            assert node.store_values(uploads[:count], np.split(values, 2)[:count]) == count - 1
        stored = fragments.read_fragments(uploads["key"])
        assert stored.sizes.tolist() == [0, size]
        assert stored.buffer[stored.offsets[1] :][:size].tolist() == values[size:].tolist()


@pytest.mark.parametrize("is_model", [False, True])
@pytest.mark.parametrize("change", ["erase", "delete", "none"])
def test_late_record_with_an_erased_sketch_starts_another_purge(change, is_model):
    driver = LedgerDriver(1)
    driver.apply(driver.create_upload("a", 1))
    model = ModelRecord("f", "a", 7, 1, PROFILE, create_blend([]), None, driver.cluster.position)
    record = model if is_model else driver.create_upload("a", 1)
    if change == "erase":
        erase_client(driver, "a")
    elif change == "delete":
        driver.apply(DeletionRecord("f"))
    count = driver.cluster.erasure_count
    driver.apply(record)
    driver.advance_time(30)
    driver.machine.apply(driver.cluster.position, record, format_version=3)
    assert driver.cluster.erasure_count == count
    driver.apply(record)
    assert driver.cluster.erasure_count == count + (change != "none")


def test_erasure_of_a_client_without_a_committed_upload_starts_a_purge():
    driver = LedgerDriver(1)
    driver.apply(ErasureRecord("f", "a", 1, [], 1, history=driver.federation.lifecycle.history_key))
    assert driver.cluster.erasure_count == 1


DELAYED_COPY = """
import asyncio, sys
from pathlib import Path
from fedkin.server.holder.builder import FragmentBuilder

async def build_fragments(*arguments, original=FragmentBuilder.build_fragments):
    built = await original(*arguments)
    print("fragments_fetched", flush=True)
    while Path(sys.argv[-1]).with_name("delay_copy").exists():
        await asyncio.sleep(0.01)
    return built

FragmentBuilder.build_fragments = build_fragments
"""


def test_fragment_that_is_fetched_before_an_erasure_is_not_written_after_its_purge():
    with LocalCluster(3, node_command=[sys.executable, "-c", DELAYED_COPY + NODE_SCRIPT]) as cluster:
        cluster.create_federation("f", create_parameters(size=6000))
        cluster.kill_node(2)
        values = {name: create_parameters(seed, size=6000) for seed, name in enumerate("ab", 1)}
        for name in values:
            cluster.create_client("f", name, timeout_s=60).sync(values[name])
        (marker_path := cluster.get_log_path(2).with_name("delay_copy")).touch()
        cluster.start_node(2, wait=False)
        wait_until(lambda: "fragments_fetched" in cluster.get_log_path(2).read_text(), "node 2 has fetched")
        cluster.admin.erase_client("f", "a", confirm="a")
        wait_until(lambda: "purge_finished" in cluster.get_log_path(2).read_text(), "node 2 has purged", 120)
        marker_path.unlink()
        cluster.wait_until_ready([2])
        paths = (cluster.get_data_directory(2) / "segments").glob("*.segment")
        content = b"".join(path.read_bytes() for path in paths)
        for name, parameters in values.items():
            assert (parameters["weight"].tobytes()[:64] in content) == (name == "b")
