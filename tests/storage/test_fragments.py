import asyncio
import errno
import os
import random
import subprocess
import sys
import tempfile
import threading
from pathlib import Path

import psutil
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedkin.storage import writer
from fedkin.storage.fragments import DiskFullError, FragmentStore, StoreClosedError, WriteQueueFullError


def create_key(number):
    return number.to_bytes(16, "big")


def create_fragment(number, size=5000):
    return random.Random(number).randbytes(size)


def open_store(directory, **options):
    return FragmentStore(directory, **{"reserve_bytes": 0, "on_fatal_error": pytest.fail} | options)


async def write_fragments(store, numbers, size=5000):
    await asyncio.gather(*(store.write(create_key(n), [create_fragment(n, size)]) for n in numbers))


async def read_all(store):
    fragments = {key: await store.read(key) for key in store.list_keys().tolist()}
    return {int.from_bytes(key): data.tobytes() for key, data in fragments.items() if data is not None}


def get_disk_bytes(directory):
    return sum(path.stat().st_size for path in directory.glob("*.segment"))


def flip_bit(path, offset):
    with path.open("r+b") as file:
        file.seek(offset)
        value = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([value ^ 4]))


@pytest.fixture
def blocked_sync(monkeypatch):
    """Return an event that every `fdatasync` waits for, and one that is set when the first call starts."""
    may_continue, started = threading.Event(), threading.Event()
    real_sync = os.fdatasync

    def sync_after_gate(descriptor):
        started.set()
        may_continue.wait()
        real_sync(descriptor)

    monkeypatch.setattr(os, "fdatasync", sync_after_gate)
    yield may_continue, started
    may_continue.set()


NUMBERS = st.lists(st.integers(0, 40), max_size=20)
OPERATIONS = st.tuples(st.sampled_from(["write", "delete", "compact", "restart", "crash"]), NUMBERS)


@settings(derandomize=True, deadline=None, max_examples=40)
@given(st.lists(OPERATIONS, max_size=15))
def test_store_behaves_like_a_dictionary(operations):
    async def run_operations(directory):
        store = open_store(directory, max_bytes=2**22)
        expected = {}
        for operation, numbers in operations:
            if operation == "write":
                expected |= {number: create_fragment(number, number**3 // 3) for number in numbers}
                await asyncio.gather(
                    store.compact(),
                    *(store.write(create_key(n), [expected[n][:7], expected[n][7:]]) for n in numbers),
                )
            elif operation == "delete":
                await store.delete(map(create_key, numbers))
                expected = {number: data for number, data in expected.items() if number not in numbers}
            elif operation == "compact":
                _, during = await asyncio.gather(store.compact(), read_all(store))
                assert during == expected
            else:
                await store.close()
                for path in directory.glob("*.index") if operation == "crash" else ():
                    path.unlink()
                store = open_store(directory, max_bytes=2**22)
                await store.delete(
                    key for key in store.list_keys().tolist() if int.from_bytes(key) not in expected
                )
            assert await read_all(store) == expected
            assert (store.size_bytes, store.corrupt_count) == (get_disk_bytes(directory), 0)
        await store.close()

    with tempfile.TemporaryDirectory() as directory:
        asyncio.run(run_operations(Path(directory)))


async def test_write_is_acknowledged_only_after_the_sync_and_shares_it(tmp_path, blocked_sync):
    may_continue, started = blocked_sync
    store = open_store(tmp_path)
    futures = [store.write(create_key(0), [b"first"])]
    await asyncio.to_thread(started.wait)
    futures += [store.write(create_key(number), [b"later"]) for number in range(50)]
    futures.pop(1).cancel()
    assert not any(future.done() for future in futures)
    assert create_key(0) not in store
    may_continue.set()
    await asyncio.gather(*futures)
    assert (await store.read(create_key(0))).tobytes() == b"first"
    assert store.size_bytes == 4096 + 8192, "expected two groups"
    await store.close()


async def test_queues_are_bounded_and_live_writes_overtake_repair(tmp_path, blocked_sync, monkeypatch):
    may_continue, started = blocked_sync
    monkeypatch.setitem(writer.MAX_QUEUED_BYTES, writer.Priority.REPAIR, 4 * 2**20)
    store = open_store(tmp_path)
    first = store.write(create_key(100), [b"first"])
    await asyncio.to_thread(started.wait)
    repairs = [store.write(create_key(number), [bytes(2**20)], is_repair=True) for number in range(5)]
    with pytest.raises(WriteQueueFullError, match="repair writes"):
        await repairs.pop()
    live = store.write(create_key(101), [b"live"])
    completion_order = []
    for future in [*repairs, live]:
        future.add_done_callback(completion_order.append)
    may_continue.set()
    await asyncio.gather(first, live, *repairs)
    assert completion_order.index(live) == 1
    await store.close()


async def test_fragment_larger_than_a_group_round_trips(tmp_path):
    store = open_store(tmp_path)
    await write_fragments(store, [1], size=9 * 2**20 + 1)
    assert await read_all(store) == {1: create_fragment(1, 9 * 2**20 + 1)}
    await store.close()


async def test_acknowledged_writes_survive_sigkill(tmp_path):
    script = f"""
import asyncio, itertools, pathlib, random
from fedkin.storage.fragments import FragmentStore
async def main():
    store = FragmentStore(pathlib.Path({str(tmp_path)!r}), reserve_bytes=0, on_fatal_error=print)
    for number in itertools.count():
        await store.write(number.to_bytes(16, "big"), [random.Random(number).randbytes(5000)])
        print(number, flush=True)
asyncio.run(main())
"""
    with subprocess.Popen([sys.executable, "-c", script], stdout=subprocess.PIPE) as process:
        acknowledged = [int(process.stdout.readline()) for _ in range(30)]
        process.kill()
        acknowledged += map(int, process.stdout.read().split())
    store = open_store(tmp_path)
    assert {n: create_fragment(n) for n in acknowledged}.items() <= (await read_all(store)).items()
    await store.close()


async def test_scrub_drops_a_corrupt_fragment_and_a_rewrite_replaces_it(tmp_path):
    store = open_store(tmp_path)
    await write_fragments(store, range(10))
    flip_bit(next(tmp_path.glob("*.segment")), 100)
    await store.scrub(bytes_per_s=1e9)
    assert (store.corrupt_count, create_key(0) in store, len(store.list_keys())) == (1, False, 9)
    await write_fragments(store, [0])
    await store.close()
    store = open_store(tmp_path)
    assert await read_all(store) == {number: create_fragment(number) for number in range(10)}
    await store.close()


@pytest.mark.parametrize("damage", ["record", "record_and_index", "segment_missing"])
async def test_compaction_drops_only_damaged_fragments(tmp_path, damage):
    store = open_store(tmp_path)
    await write_fragments(store, range(10))
    await store.close()
    store = open_store(tmp_path)
    segment_path = next(tmp_path.glob("*.segment"))
    flip_bit(segment_path, 100)
    if damage == "record_and_index":
        flip_bit(segment_path.with_suffix(".index"), 20)
    if damage == "segment_missing":
        segment_path.unlink()
    await store.delete(map(create_key, range(3, 10)))
    await store.compact()
    survivors = [] if damage == "segment_missing" else [1, 2]
    assert store.corrupt_count == 3 - len(survivors)
    assert await read_all(store) == {number: create_fragment(number) for number in survivors}
    assert not segment_path.exists()
    await store.close()


async def test_disk_use_and_open_files_level_off_with_small_fragments(tmp_path):
    store = open_store(tmp_path)
    descriptor_count = psutil.Process().num_fds()
    await write_fragments(store, [10**6], size=300)
    for step in range(40):
        await write_fragments(store, range(20 * step, 20 * step + 20), size=300)
        await store.delete(map(create_key, range(20 * max(step - 1, 0), 20 * step)))
        await store.compact()
        assert get_disk_bytes(tmp_path) <= 40_000
    assert len(await read_all(store)) == 21
    assert len(list(tmp_path.iterdir())) <= 8
    assert psutil.Process().num_fds() <= descriptor_count + 1
    await store.close()


async def test_full_store_refuses_writes_serves_reads_and_recovers_by_compaction(tmp_path):
    store = open_store(tmp_path, max_bytes=500_000)
    with pytest.raises(DiskFullError, match="max_fragment_bytes is 500000"):
        for number in range(100):
            await write_fragments(store, [number], size=16_000)
    assert store.is_full and store.size_bytes <= 500_000
    assert len(await read_all(store)) == number
    await store.delete(map(create_key, range(0, number, 4)))
    await store.compact()
    assert not store.is_full
    await write_fragments(store, [number], size=16_000)
    kept = [*(n for n in range(number) if n % 4), number]
    assert await read_all(store) == {n: create_fragment(n, 16_000) for n in kept}
    await store.close()


async def test_compaction_uses_the_reserve(tmp_path):
    store = open_store(tmp_path)
    await write_fragments(store, range(20))
    await store.close()
    store = open_store(tmp_path, reserve_bytes=2**60)
    assert store.is_full
    with pytest.raises(DiskFullError, match="disk_reserve_bytes"):
        await write_fragments(store, [20])
    await store.delete(map(create_key, range(2, 20)))
    await store.compact()
    assert store.size_bytes <= 16_384
    assert await read_all(store) == {number: create_fragment(number) for number in range(2)}
    await store.close()


async def test_enospc_after_a_partial_write_is_recoverable(tmp_path, monkeypatch):
    store = open_store(tmp_path)
    await write_fragments(store, [0])
    real_write = os.pwrite

    def write_until_full(descriptor, data, offset):
        if offset >= 12_288:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        return real_write(descriptor, data[:4096], offset)

    with monkeypatch.context() as patch:
        patch.setattr(os, "pwrite", write_until_full)
        with pytest.raises(DiskFullError, match="No space left"):
            await write_fragments(store, [1])
    assert store.size_bytes == get_disk_bytes(tmp_path)
    await write_fragments(store, [2])
    await store.close()
    store = open_store(tmp_path)
    assert await read_all(store) == {number: create_fragment(number) for number in (0, 2)}
    await store.close()


async def test_failed_sync_is_fatal_and_acknowledges_nothing(tmp_path, monkeypatch):
    errors = []
    store = open_store(tmp_path, on_fatal_error=errors.append)

    def fail_sync(descriptor):
        raise OSError(errno.EIO, os.strerror(errno.EIO))

    with monkeypatch.context() as patch:
        patch.setattr(os, "fdatasync", fail_sync)
        with pytest.raises(StoreClosedError, match="Input/output error"):
            await write_fragments(store, [0])
    with pytest.raises(StoreClosedError):
        await write_fragments(store, [1])
    assert [error.errno for error in errors] == [errno.EIO]
    assert len(store.list_keys()) == 0
    await store.close()


async def test_file_system_without_direct_io_is_supported(tmp_path, monkeypatch):
    real_open = os.open

    def open_without_direct_io(path, flags, *arguments):
        if flags & os.O_DIRECT:
            raise OSError(errno.EINVAL, os.strerror(errno.EINVAL))
        return real_open(path, flags, *arguments)

    monkeypatch.setattr(os, "open", open_without_direct_io)
    store = open_store(tmp_path)
    await write_fragments(store, range(3))
    assert await read_all(store) == {number: create_fragment(number) for number in range(3)}
    await store.close()


async def test_lack_of_file_descriptors_refuses_writes_without_stopping_the_store(tmp_path, monkeypatch):
    store = open_store(tmp_path)

    def fail_open(*arguments):
        raise OSError(errno.EMFILE, os.strerror(errno.EMFILE))

    with monkeypatch.context() as patch:
        patch.setattr(os, "open", fail_open)
        with pytest.raises(DiskFullError, match="Too many open files"):
            await write_fragments(store, [0])
    await write_fragments(store, [0])
    assert await read_all(store) == {0: create_fragment(0)}
    await store.close()
