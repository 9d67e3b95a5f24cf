"""A fragment that cannot be read keeps its bytes until it has a replacement or is deleted."""

import asyncio
import errno
import os
import subprocess
import time
from contextlib import closing, contextmanager
from pathlib import Path

import numpy as np
import pytest

from fedkin.server.maintenance.scrubbing import scrub_fragments
from fedkin.storage import fragments as fragments_module
from fedkin.storage.compaction import compact_segments
from fedkin.storage.segments import Segment
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import RawClient, create_body, create_parameters
from tests.server.test_side_failures import sync_model
from tests.storage.stores import create_fragment, create_keys, open_store, read_all, write_fragments
from tests.storage.test_fragments import flip_bit, get_disk_bytes


@contextmanager
def inject_read_errors(cluster, index):
    paths = (cluster.get_data_directory(index) / "segments").glob("*.segment")
    options = ["-e", "trace=pread64", "-e", "inject=pread64:error=EIO", *(f"-P{path}" for path in paths)]
    pid = cluster.get_node_pid(index)
    with subprocess.Popen(["strace", "-f", "-qq", "-o", os.devnull, *options, "-p", str(pid)]) as tracer:
        try:
            wait_until(lambda: "corrupt_fragments" in cluster.get_log_path(index).read_text(), "a read fails")
            yield
        finally:
            tracer.terminate()


def list_stored_numbers(directory, numbers):
    content = b"".join(path.read_bytes() for path in directory.glob("*.segment"))
    return [number for number in numbers if create_fragment(number)[-64:] in content]


def test_temporary_read_error_loses_no_upload_and_no_neighbor():
    with LocalCluster(1) as cluster:
        # The short retention makes the collection run every 2 s.
        cluster.create_federation("f", create_parameters(size=10), upload_retention_s=1)
        clients = [RawClient.enroll(cluster, "f") for _ in range(3)]
        for client in clients:
            sync_model(client, 1)
        expected = [client.send("GET", "/uploads/1").body for client in clients]
        with inject_read_errors(cluster, 0):
            for _ in range(5):
                clients[0].send("GET", "/uploads/1").assert_error(503, "unavailable")
                time.sleep(1)
        cluster.wait_until_ready()
        assert [client.send("GET", "/uploads/1").body for client in clients] == expected
        assert clients[0].send("PUT", "/uploads/2?return=model", create_body(1, 10)).status == 200
        assert len(clients[0].send("GET", "/models/2/lineage").json["lineage"]) == 3


def test_upload_that_was_reported_lost_becomes_a_neighbor_again():
    with LocalCluster(1) as cluster:
        cluster.create_federation("f", create_parameters(size=10), upload_retention_s=1)
        clients = [RawClient.enroll(cluster, "f") for _ in range(2)]
        for client in clients:
            sync_model(client, 1)
        paths = list((cluster.get_data_directory(0) / "segments").glob("*.segment"))
        for path in paths:
            path.rename(path.with_suffix(".moved"))
        wait_until(
            lambda: cluster.admin.get_cluster_status().nodes[0].lost_upload_count == 2, "both are lost"
        )
        for path in paths:
            path.with_suffix(".moved").rename(path)
        wait_until(
            lambda: not cluster.admin.get_cluster_status().nodes[0].lost_upload_count, "none is lost", 120
        )
        assert clients[0].send("PUT", "/uploads/2?return=model", create_body(1, 10)).status == 200
        assert len(clients[0].send("GET", "/models/2/lineage").json["lineage"]) == 2


def test_write_after_the_deletion_of_the_open_segment_survives_a_restart(tmp_path):
    with closing(open_store(tmp_path)) as store:
        write_fragments(store, [0])
        next(tmp_path.glob("*.segment")).unlink()
        write_fragments(store, [1])
    with closing(open_store(tmp_path)) as store:
        assert read_all(store) == {1: create_fragment(1)}


def test_deletion_of_a_segment_during_its_first_write_does_not_stop_the_store(tmp_path, monkeypatch):
    def delete_segment(descriptor):
        monkeypatch.undo()
        next(tmp_path.glob("*.segment")).unlink()

    with closing(open_store(tmp_path)) as store:
        monkeypatch.setattr(os, "fdatasync", delete_segment)
        write_fragments(store, [0])
        write_fragments(store, [1])
    with closing(open_store(tmp_path)) as store:
        assert read_all(store) == {0: create_fragment(0), 1: create_fragment(1)}


@pytest.mark.parametrize("size_bytes", [None, 8192])
def test_deleted_or_truncated_segment_is_found_without_a_scrub(tmp_path, size_bytes):
    with closing(open_store(tmp_path)) as store:
        write_fragments(store, range(3))
        path = next(tmp_path.glob("*.segment"))
        os.truncate(path, size_bytes) if size_bytes else path.unlink()
        store.check_files()
        assert (store.get_sizes(create_keys(range(3))) > 0).tolist() == [bool(size_bytes), False, False]


def test_bad_sector_in_an_unsealed_segment_hides_only_its_record_and_only_while_it_lasts(
    tmp_path, monkeypatch
):
    def read_around_sector(descriptor, size, offset, original=os.pread):
        if offset <= 100 < offset + size:
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return original(descriptor, size, offset)

    with closing(open_store(tmp_path)) as store:
        write_fragments(store, range(10))
    next(tmp_path.glob("*.index")).unlink()
    with monkeypatch.context() as patch:
        patch.setattr(os, "pread", read_around_sector)
        store = open_store(tmp_path)
        assert read_all(store).keys() == set(range(1, 10))
        store.delete_keys(create_keys(range(1, 10)))
        assert compact_segments(store)
        assert not compact_segments(store, should_purge=True)
    with closing(store):
        store.recover_fragments()
        assert read_all(store)[0] == create_fragment(0)


def test_segment_that_cannot_be_deleted_stops_no_other_and_fails_the_purge_until_it_is_gone(
    tmp_path, monkeypatch
):
    def unlink_others(path, original=Path.unlink, **options):
        if path == failing_path:
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        original(path, **options)

    with closing(open_store(tmp_path)) as store:
        for number in range(3):
            write_fragments(store, [number])
            store.seal_segment()
        store.delete_keys(create_keys(range(3)))
        failing_path = min(tmp_path.glob("*.segment"))
        with monkeypatch.context() as patch:
            patch.setattr(Path, "unlink", unlink_others)
            for _ in range(2):
                assert not compact_segments(store, should_purge=True)
                assert list_stored_numbers(tmp_path, range(3)) == [0]
                assert store.space.size_bytes == get_disk_bytes(tmp_path)
        assert compact_segments(store, should_purge=True)
        assert not any(tmp_path.iterdir())


def test_unreadable_segment_without_live_records_is_deleted(tmp_path, monkeypatch):
    def fail_read(segment):
        raise OSError(errno.EIO, os.strerror(errno.EIO))

    with closing(open_store(tmp_path)) as store:
        write_fragments(store, [0])
        store.delete_keys(create_keys([0]))
        monkeypatch.setattr(Segment, "load_entries", fail_read)
        assert compact_segments(store)
        assert not any(tmp_path.iterdir())


def test_purge_keeps_only_the_unreadable_record_of_its_segment(tmp_path):
    with closing(open_store(tmp_path)) as store:
        write_fragments(store, range(4))
        flip_bit(path := next(tmp_path.glob("*.segment")), 100)
        store.delete_keys(create_keys([1, 3]))
        assert compact_segments(store, should_purge=True)
        assert list_stored_numbers(tmp_path, range(4)) == [0, 2]
        flip_bit(path, 100)
        store.recover_fragments()
        assert read_all(store) == {number: create_fragment(number) for number in (0, 2)}


@pytest.mark.parametrize("size_bytes", [64, 5056])
def test_purge_removes_a_record_that_the_scan_found_damaged(tmp_path, size_bytes):
    with closing(open_store(tmp_path)) as store:
        write_fragments(store, [0], size_bytes)
        write_fragments(store, [1, 2], size_bytes)
        write_fragments(store, [3], size_bytes)
    path, erased = next(tmp_path.glob("*.segment")), create_fragment(2, size_bytes)
    path.with_suffix(".index").unlink()
    flip_bit(path, path.read_bytes().index(erased))
    with closing(open_store(tmp_path)) as store:
        assert compact_segments(store, should_purge=True)
        assert read_all(store).keys() == {0, 1, 3}
    assert not any(erased[1:] in path.read_bytes() for path in tmp_path.glob("*.segment"))


async def test_scrub_continues_at_the_segment_of_its_last_run(tmp_path, monkeypatch):
    def read_fragments(keys, **options):
        read_numbers.extend(map(int.from_bytes, keys.tolist()))
        if read_numbers == [0, 1, 2]:
            raise InterruptedError

    read_numbers = []
    with closing(open_store(tmp_path / "segments")) as store:
        for number in range(4):
            write_fragments(store, [number])
            store.seal_segment()
        monkeypatch.setattr(store, "read_fragments", read_fragments)
        monkeypatch.setattr(asyncio, "sleep", lambda delay_s, original=asyncio.sleep: original(0))
        with pytest.raises(InterruptedError):
            await scrub_fragments(store, 1, tmp_path / "position")
        for _ in range(2):
            await scrub_fragments(store, 1, tmp_path / "position")
    assert read_numbers == [0, 1, 2, 2, 3, 0, 1, 2, 3]


async def test_scrub_without_a_rate_limit_reads_bounded_batches(tmp_path, monkeypatch):
    with closing(open_store(tmp_path)) as store:
        write_fragments(store, range(48), size=2**20)
        counts = []
        monkeypatch.setattr(store, "read_fragments", lambda keys, **options: counts.append(len(keys)))
        await scrub_fragments(store, bytes_per_s=2**60)
    assert sum(counts) == 48 and max(counts) <= 16


@pytest.mark.parametrize("kept_numbers", [[], [0, 2]])
@pytest.mark.parametrize("does_return", [True, False])
def test_purge_waits_for_a_segment_that_is_temporarily_absent(
    does_return, kept_numbers, tmp_path, monkeypatch
):
    with closing(open_store(directory := tmp_path / "segments")) as store:
        write_fragments(store, range(4))
        store.seal_segment()
        path = next(directory.glob("*.segment"))
        hidden_path = path.rename(tmp_path / "hidden")
        store.check_files()
        store.delete_keys(create_keys(sorted({0, 1, 2, 3} - set(kept_numbers))))
        path.with_suffix(".index").unlink()
        compact_segments(store)
        assert not compact_segments(store, should_purge=True)
        if does_return:
            hidden_path.rename(path)
        else:
            monkeypatch.setattr("fedkin.storage.unreadable.READ_ERROR_TIMEOUT_S", 0)
        assert compact_segments(store, should_purge=True)
        assert list_stored_numbers(directory, range(4)) == kept_numbers * does_return


def test_repair_goes_to_a_new_segment_but_repeated_errors_create_no_more(tmp_path, monkeypatch):
    def read_records(segments, *arguments, original=fragments_module.read_records):
        is_failing = np.array([each.number in failing_numbers for each in segments])
        is_intact, has_error = original(segments, *arguments)
        return is_intact & ~is_failing, has_error | is_failing

    monkeypatch.setattr(fragments_module, "read_records", read_records)
    with closing(open_store(tmp_path)) as store:
        write_fragments(store, [0])
        failing_numbers = set(store.segments)
        assert not store.read_fragments(create_keys([0])).sizes.any()
        write_fragments(store, [0])
        assert store.read_fragments(create_keys([0])).sizes.all()
        for _ in range(5):
            failing_numbers.update(store.segments)
            assert not store.read_fragments(create_keys([0])).sizes.any()
            write_fragments(store, [0])
        assert len(store.segments) == 2
