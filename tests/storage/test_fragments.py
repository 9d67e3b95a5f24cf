import errno
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import psutil
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedkin.server.holder.cache import SliceCache
from fedkin.server.holder.frames import ITEM_DTYPE, StoreRequest
from fedkin.server.holder.inbox import Inbox
from fedkin.server.maintenance.scrubbing import scrub_fragments
from fedkin.storage.compaction import compact_segments
from fedkin.storage.errors import DiskFullError, StoreClosedError
from fedkin.storage.records import _OPEN_FAILED, RecordBatch, read_records
from fedkin.testing.node_process import wait_until
from tests.server.test_inbox import count_queued_frames
from tests.storage.stores import (
    create_batch,
    create_fragment,
    create_keys,
    open_store,
    read_all,
    write_fragments,
)


def get_disk_bytes(directory):
    return sum(path.stat().st_size for path in directory.glob("*.segment"))


def flip_bit(path, offset):
    with path.open("r+b") as file:
        file.seek(offset)
        value = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([value ^ 4]))


@pytest.fixture
def store(tmp_path):
    with closing(open_store(tmp_path)) as store:
        yield store


@pytest.fixture
def sync_gate(monkeypatch):
    """Return a semaphore that every `fdatasync` acquires, and a list with an item for each started call."""
    permits, calls, real_sync = threading.Semaphore(0), [], os.fdatasync

    def sync_after_gate(descriptor):
        calls.append(descriptor)
        assert permits.acquire(timeout=60)
        real_sync(descriptor)

    monkeypatch.setattr(os, "fdatasync", sync_after_gate)
    return permits, calls


NUMBERS = st.lists(st.integers(0, 40), max_size=20)
OPERATIONS = st.tuples(st.sampled_from(["write", "delete", "compact", "purge", "restart", "crash"]), NUMBERS)


@settings(derandomize=True, deadline=None, max_examples=40)
@given(st.lists(OPERATIONS, max_size=15))
def test_store_behaves_like_a_dictionary(operations):
    with tempfile.TemporaryDirectory() as name, ThreadPoolExecutor(4) as executor:
        directory, expected = Path(name), {}
        store = open_store(directory, max_bytes=2**22)
        for operation, numbers in operations:
            if operation == "write":
                expected |= {each: create_fragment(each, 64 * (1 + each**3 // 200)) for each in numbers}
                batches = [{each: expected[each] for each in numbers[start::3]} for start in range(3)]
                compaction = executor.submit(compact_segments, store)
                list(executor.map(store.write_batch, map(create_batch, filter(None, batches))))
                assert compaction.result()
            elif operation == "delete":
                store.delete_keys(create_keys(set(numbers)))
                expected = {number: data for number, data in expected.items() if number not in numbers}
            elif operation in ("compact", "purge"):
                compaction = executor.submit(compact_segments, store, should_purge=operation == "purge")
                while not compaction.done():
                    assert read_all(store) == expected
                assert compaction.result()
            else:
                store.close()
                for path in directory.glob("*.index") if operation == "crash" else ():
                    path.unlink()
                store = open_store(directory, max_bytes=2**22)
                store.delete_keys(create_keys(read_all(store).keys() - expected))
            assert read_all(store) == expected
            assert (store.space.size_bytes, store.corrupt_count) == (get_disk_bytes(directory), 0)
            if operation == "purge":
                content = b"".join(path.read_bytes() for path in directory.glob("*.segment"))
                assert {each for each in range(41) if create_fragment(each, 64) in content} == set(expected)
        store.close()


def test_write_is_acknowledged_only_after_the_sync_and_shares_it(store, sync_gate):
    permits, calls = sync_gate
    inbox = Inbox(SliceCache(0), lambda items, batch: store.write_batch(batch) or 7)

    def store_frame(number):
        data = memoryview(create_fragment(number))
        items = np.array([(number.to_bytes(16), 1, 0, len(data), 0)], ITEM_DTYPE)
        return inbox.store_locally(StoreRequest.from_items(items, [data[:7], data[7:]]))

    with ThreadPoolExecutor(21) as executor:
        futures = [executor.submit(store_frame, 0)]
        wait_until(lambda: calls, "the first sync has started")
        futures += [executor.submit(store_frame, number) for number in range(1, 21)]
        wait_until(lambda: count_queued_frames(inbox) == 20, "the later writes are queued")
        assert not any(future.done() for future in futures)
        assert read_all(store) == {}
        permits.release()
        wait_until(lambda: len(calls) == 2 and futures[0].done(), "the second sync has started")
        assert not any(future.done() for future in futures[1:])
        permits.release()
    assert [future.result() for future in futures] == [7] * 21
    assert read_all(store) == {number: create_fragment(number) for number in range(21)}
    assert len(calls) == 2
    ((segment, _),) = store.segments.values()
    assert len(segment.load_entries()) == 21, "a scan must skip the padding between the frames"


def test_live_write_waits_for_a_bounded_part_of_a_compaction(store, monkeypatch):
    write_fragments(store, range(60), size=2**18)
    store.delete_keys(create_keys(range(32)))
    real_write, sizes = os.pwritev, []

    def write_slowly(descriptor, buffers, offset):
        sizes.append(sum(map(len, buffers)))
        time.sleep(0.05)
        return real_write(descriptor, buffers, offset)

    monkeypatch.setattr(os, "pwritev", write_slowly)
    with ThreadPoolExecutor(1) as executor:
        compaction = executor.submit(compact_segments, store)
        wait_until(lambda: sizes, "the compaction has started")
        write_fragments(store, [100])
        assert compaction.result()
    assert sum(sizes) > 7 * 2**20
    assert max(sizes) < 2.5 * 2**20
    assert read_all(store).keys() == {*range(32, 60), 100}


def test_fragment_larger_than_a_group_round_trips(store):
    write_fragments(store, [1], size=9 * 2**20 + 64)
    assert read_all(store) == {1: create_fragment(1, 9 * 2**20 + 64)}


@pytest.mark.parametrize("sizes", [(128, 256), (256, 128)])
def test_larger_fragment_of_a_key_is_kept_in_either_order_and_after_a_restart(tmp_path, sizes):
    """The frame of a first trip can arrive after that of the second, which has more parity."""
    with closing(open_store(tmp_path)) as store:
        for size in sizes:
            write_fragments(store, [1], size)
        assert read_all(store) == {1: create_fragment(1, 256)}
    with closing(open_store(tmp_path)) as store:
        assert read_all(store) == {1: create_fragment(1, 256)}
        assert compact_segments(store, should_purge=True)
        assert read_all(store) == {1: create_fragment(1, 256)}


@pytest.mark.parametrize("sizes", [[], [0], [65], [64, 64]])
def test_batch_with_invalid_sizes_is_rejected(sizes):
    with pytest.raises(ValueError, match="a positive multiple of 64 as the size of each key"):
        RecordBatch(create_keys([1]), np.array(sizes, np.int64))


def test_acknowledged_writes_survive_sigkill(tmp_path):
    script = f"""
import itertools, pathlib
from tests.storage.stores import open_store, write_fragments
store = open_store(pathlib.Path({str(tmp_path)!r}))
for number in itertools.count():
    write_fragments(store, [number])
    print(number, flush=True)
"""
    command = [sys.executable, "-c", script]
    with subprocess.Popen(command, stdout=subprocess.PIPE, cwd=Path(__file__).parents[2]) as process:
        acknowledged = [int(process.stdout.readline()) for _ in range(30)]
        process.kill()
        acknowledged += map(int, process.stdout.read().split())
    with closing(open_store(tmp_path)) as store:
        assert {n: create_fragment(n) for n in acknowledged}.items() <= read_all(store).items()


async def test_scrub_drops_a_corrupt_fragment_and_a_rewrite_replaces_it(tmp_path):
    with closing(open_store(tmp_path)) as store:
        write_fragments(store, range(10))
        flip_bit(next(tmp_path.glob("*.segment")), 100)
        await scrub_fragments(store, bytes_per_s=1e9)
        assert store.corrupt_count == 1
        assert np.flatnonzero(store.get_sizes(create_keys(range(10)))).tolist() == list(range(1, 10))
        write_fragments(store, [0])
    with closing(open_store(tmp_path)) as store:
        assert read_all(store) == {number: create_fragment(number) for number in range(10)}


@pytest.mark.parametrize("damage", ["record", "record_and_index", "segment_missing"])
def test_compaction_drops_only_damaged_fragments(tmp_path, damage):
    with closing(open_store(tmp_path)) as store:
        write_fragments(store, range(10))
    with closing(open_store(tmp_path)) as store:
        segment_path = next(tmp_path.glob("*.segment"))
        flip_bit(segment_path, 100)
        if damage == "record_and_index":
            flip_bit(segment_path.with_suffix(".index"), 20)
        if damage == "segment_missing":
            segment_path.unlink()
        store.delete_keys(create_keys(range(3, 10)))
        assert compact_segments(store)
        survivors = [] if damage == "segment_missing" else [1, 2]
        assert store.corrupt_count == 3 - len(survivors)
        assert read_all(store) == {number: create_fragment(number) for number in survivors}
        assert segment_path.exists() == bool(survivors)
        write_fragments(store, {0, 1, 2}.difference(survivors))
        assert compact_segments(store)
        assert read_all(store) == {number: create_fragment(number) for number in range(3)}
        assert not segment_path.exists()


def test_disk_use_and_open_files_level_off_with_small_fragments(tmp_path, store):
    descriptor_count = psutil.Process().num_fds()
    write_fragments(store, [10**6], size=320)
    for step in range(40):
        write_fragments(store, range(20 * step, 20 * step + 20), size=320)
        store.delete_keys(create_keys(range(20 * max(step - 1, 0), 20 * step)))
        assert compact_segments(store)
        assert get_disk_bytes(tmp_path) <= 40_000
    assert len(read_all(store)) == 21
    assert len(list(tmp_path.iterdir())) <= 8
    assert psutil.Process().num_fds() <= descriptor_count + 1


def test_full_store_refuses_writes_serves_reads_and_recovers_by_compaction(tmp_path):
    with closing(open_store(tmp_path, max_bytes=500_000)) as store:
        with pytest.raises(DiskFullError, match="max_fragment_bytes is 500000"):
            for number in range(100):
                write_fragments(store, [number], size=16_000)
        assert store.is_full and store.space.size_bytes <= 500_000
        assert len(read_all(store)) == number
        store.delete_keys(create_keys(range(0, number, 4)))
        assert compact_segments(store)
        assert not store.is_full
        write_fragments(store, [number], size=16_000)
        kept = [*(n for n in range(number) if n % 4), number]
        assert read_all(store) == {n: create_fragment(n, 16_000) for n in kept}


def test_compaction_uses_the_reserve(tmp_path):
    with closing(open_store(tmp_path)) as store:
        write_fragments(store, range(20))
    with closing(open_store(tmp_path, reserve_bytes=2**60)) as store:
        assert store.is_full
        with pytest.raises(DiskFullError, match="disk_reserve_bytes"):
            write_fragments(store, [20])
        store.delete_keys(create_keys(range(2, 20)))
        assert compact_segments(store)
        assert store.space.size_bytes <= 16_384
        assert read_all(store) == {number: create_fragment(number) for number in range(2)}


def test_enospc_after_a_partial_write_is_recoverable(tmp_path, monkeypatch):
    real_write = os.pwritev

    def write_until_full(descriptor, buffers, offset):
        if offset >= 12_288:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        return real_write(descriptor, [buffers[0][:4096]], offset)

    with closing(open_store(tmp_path)) as store:
        write_fragments(store, [0])
        with monkeypatch.context() as patch:
            patch.setattr(os, "pwritev", write_until_full)
            with pytest.raises(DiskFullError, match="No space left"):
                write_fragments(store, [1])
        assert store.space.size_bytes == get_disk_bytes(tmp_path)
        write_fragments(store, [2])
    with closing(open_store(tmp_path)) as store:
        assert read_all(store) == {number: create_fragment(number) for number in (0, 2)}


def test_failed_sync_is_fatal_and_acknowledges_nothing(tmp_path, monkeypatch):
    errors = []

    def fail_sync(descriptor):
        raise OSError(errno.EIO, os.strerror(errno.EIO))

    with closing(open_store(tmp_path, on_fatal_error=errors.append)) as store:
        with monkeypatch.context() as patch:
            patch.setattr(os, "fdatasync", fail_sync)
            with pytest.raises(StoreClosedError, match="Input/output error"):
                write_fragments(store, [0])
        with pytest.raises(StoreClosedError):
            write_fragments(store, [1])
        assert [error.errno for error in errors] == [errno.EIO]
        assert len(store.index.copy_entries()) == 0


def test_file_system_without_direct_io_is_supported(store, monkeypatch):
    real_open = os.open

    def open_without_direct_io(path, flags, *arguments):
        if flags & os.O_DIRECT:
            raise OSError(errno.EINVAL, os.strerror(errno.EINVAL))
        return real_open(path, flags, *arguments)

    monkeypatch.setattr(os, "open", open_without_direct_io)
    write_fragments(store, range(3))
    assert read_all(store) == {number: create_fragment(number) for number in range(3)}


def test_segments_that_the_kernel_cannot_open_are_opened_again(store, monkeypatch):
    for number in range(3):
        write_fragments(store, [number])
        store.seal_segment()
    monkeypatch.setattr("fedkin.storage.records._read_files", lambda *arrays: arrays[-1].fill(_OPEN_FAILED))
    assert read_all(store) == {number: create_fragment(number) for number in range(3)}


def test_fragments_of_many_segments_are_read_in_one_call(store, monkeypatch):
    for number in range(5):
        write_fragments(store, [2 * number, 2 * number + 1])
        store.seal_segment()
    monkeypatch.setattr("fedkin.storage.fragments.read_records", read := Mock(wraps=read_records))
    assert store.read_fragments(create_keys([9, 0, 4, 5, 2, 7]), thread_count=1).sizes.all()
    assert read.call_count == 1


def test_lack_of_file_descriptors_refuses_writes_without_stopping_the_store(store, monkeypatch):
    def fail_open(*arguments):
        raise OSError(errno.EMFILE, os.strerror(errno.EMFILE))

    with monkeypatch.context() as patch:
        patch.setattr(os, "open", fail_open)
        with pytest.raises(DiskFullError, match="Too many open files"):
            write_fragments(store, [0])
    write_fragments(store, [0])
    assert read_all(store) == {0: create_fragment(0)}


@pytest.mark.parametrize("error_number", [errno.ENOSPC, errno.EDQUOT])
def test_store_is_full_while_the_file_system_refuses_despite_free_bytes(tmp_path, monkeypatch, error_number):
    def refuse_write(*arguments):
        raise OSError(error_number, os.strerror(error_number))

    with closing(open_store(tmp_path)) as store:
        with monkeypatch.context() as patch:
            patch.setattr(os, "pwritev", refuse_write)
            patch.setattr(os, "posix_fallocate", refuse_write)
            with pytest.raises(DiskFullError):
                write_fragments(store, [0])
            assert store.is_full
            store.check_space()
            assert store.is_full
        store.check_space()
        assert not store.is_full


def test_temporary_read_error_at_the_start_keeps_the_larger_of_two_fragments(tmp_path, monkeypatch):
    """A first trip's frame can arrive after the second's, whose parity has made the upload durable."""
    with closing(open_store(tmp_path)) as store:
        write_fragments(store, [1], 2**16)
        write_fragments(store, [1], 128)
    with monkeypatch.context() as patch:
        patch.setattr(
            "fedkin.storage.fragments.read_records",
            lambda segments, *_: (False, np.ones(len(segments), bool)),
        )
        store = open_store(tmp_path)
    with closing(store):
        assert compact_segments(store)
        store.recover_fragments()
        assert read_all(store) == {1: create_fragment(1, 2**16)}


def test_restore_over_segments_with_the_same_numbers_hides_no_fragment(tmp_path):
    restored_path = tmp_path / "restored"
    for number in (1, 2, 3):
        with closing(open_store(tmp_path / str(number))) as store:
            write_fragments(store, [number], 128)
        shutil.copytree(tmp_path / str(number), restored_path, dirs_exist_ok=True)
    with closing(open_store(restored_path)) as store:
        write_fragments(store, [4], 128)
    with closing(open_store(restored_path)) as store:
        assert read_all(store) == {number: create_fragment(number, 128) for number in (1, 2, 3, 4)}
        store.delete_keys(store.copy_keys())
        assert compact_segments(store, should_purge=True)
    assert not list(restored_path.iterdir())


def test_repair_of_a_larger_corrupt_fragment_survives_a_restart_and_a_compaction(tmp_path):
    """A stand-in has a full copy, and repairs it with the smaller fragment that it must have."""
    with closing(open_store(tmp_path)) as store:
        write_fragments(store, [1], 256)
        flip_bit(next(tmp_path.glob("*.segment")), 100)
        assert read_all(store) == {}
        write_fragments(store, [1], 128)
    with closing(open_store(tmp_path)) as store:
        assert compact_segments(store, should_purge=True)
        assert read_all(store) == {1: create_fragment(1, 128)}
