"""Sequences, unknown outcomes and state directories that are lost, old, shared or foreign."""

import asyncio
import shutil
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from fedkin import (
    Client,
    ConfigurationError,
    NotFoundError,
    OutcomeUnknownError,
    UnavailableError,
    UploadRefusedError,
)
from fedkin.client.http.transport import Request
from fedkin.client.sync.state import StateDirectory
from fedkin.protocol.file_lock import FileLock
from fedkin.protocol.schema import compute_digest
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.client.fixtures import create_parameters
from tests.client.scripted_server import send_request

SHORT_TIMEOUT_S = 1.0


def leave_unknown_outcome(federation, value):
    """Apply an upload, lose its acknowledgement and keep the link down. Return the proxy."""
    federation.create_client().get_model()
    proxy = federation.create_proxy()
    proxy.upload_faults, proxy.refuses_after_fault = ["lose_response"], True
    with pytest.raises(OutcomeUnknownError):
        federation.create_client(proxies=[proxy], timeout_s=3).sync(create_parameters(value))
    return proxy


def test_later_refusal_does_not_clear_an_unknown_outcome(federation):
    proxy = leave_unknown_outcome(federation, 1)
    restarted = federation.create_client(proxies=[proxy], timeout_s=SHORT_TIMEOUT_S)
    for value in (1, 2):
        with pytest.raises(OutcomeUnknownError, match="upload 1 is still unknown"):
            restarted.sync(create_parameters(value))
    model = federation.create_client().sync(create_parameters(1))
    assert (model.receipt.sequence, model.version, federation.get_status().highest_sequence) == (1, 1, 1)


def test_new_parameters_follow_the_pending_upload(federation):
    leave_unknown_outcome(federation, 1)
    assert federation.create_client().sync(create_parameters(2)).receipt.sequence == 2
    assert [federation.get_upload(sequence)["weights"][0] for sequence in (1, 2)] == [1, 2]


def test_refused_upload_is_never_applied_and_its_sequence_is_not_reused(federation):
    proxy = federation.create_proxy()
    client = federation.create_client(proxies=[proxy], timeout_s=3)
    client.get_model()
    client.upload(create_parameters(1))
    proxy.is_refusing = True
    with pytest.raises(UploadRefusedError):
        client.sync(create_parameters(2))
    assert federation.create_client().upload(create_parameters(3)).sequence == 3
    with pytest.raises(NotFoundError):
        federation.get_upload(2)


def test_corrupt_outbox_is_not_sent(federation):
    leave_unknown_outcome(federation, 1)
    (federation.directory / "a" / "outbox.bin").write_bytes(b"torn")
    assert federation.create_client().upload(create_parameters(2)).sequence == 2
    assert federation.get_upload(1)["weights"][0] == 1


def test_lost_state_continues_above_the_highest_sequence(federation):
    for value in (1, 2):
        federation.create_client().sync(create_parameters(value))
    model = federation.create_client(state_name="empty").sync(create_parameters(1))
    assert (model.receipt.sequence, model.version) == (3, 3)


def test_restored_backup_does_not_repeat_an_old_identity(federation):
    client = federation.create_client()
    client.sync(create_parameters(1))
    shutil.copytree(federation.directory / "a", federation.directory / "backup")
    client.sync(create_parameters(2))
    client.sync(create_parameters(3))
    # The same bytes under sequence 2 would get the old receipt and leave upload 3 the latest.
    model = federation.create_client(state_name="backup").sync(create_parameters(2))
    assert (model.receipt.sequence, model.parameters["weights"][0]) == (4, 2)


@pytest.mark.parametrize("state_names", [("shared", "shared"), ("first", "second")])
def test_two_copies_of_a_client_lose_no_upload(federation, state_names):
    copies = [federation.create_client(state_name=name) for name in state_names]
    federation.get_credentials()

    def upload_values(index):
        return {
            copies[index].upload(create_parameters(value)).sequence: value for value in range(index, 10, 2)
        }

    with ThreadPoolExecutor(2) as pool:
        first, second = pool.map(upload_values, range(2))
    assert len(first | second) == 10
    assert all(federation.get_upload(key)["weights"][0] == value for key, value in (first | second).items())


def test_locked_directory_times_out(federation):
    client = federation.create_client(timeout_s=0.1)
    with (
        closing(FileLock.try_acquire(federation.directory / "a" / "lock")),
        pytest.raises(UnavailableError, match="locked"),
    ):
        client.get_model()


def test_directory_of_another_client_is_refused(federation):
    federation.create_client().get_model()
    with pytest.raises(ConfigurationError, match="belongs to client 'a'"):
        federation.create_client("b", state_name="a")


@pytest.mark.parametrize("file_name", ["state.0", "state.1"])
def test_one_torn_state_file_loses_nothing(federation, file_name):
    federation.create_client().sync(create_parameters(1))
    path = federation.directory / "a" / file_name
    path.write_bytes(path.read_bytes()[:100])
    model = federation.create_client().sync(create_parameters(2))
    assert (model.receipt.sequence, model.version) == (2, 2)


@pytest.mark.parametrize(
    ("is_checksum_valid", "expected_error"), [(False, "corrupt. Delete"), (True, "newer")]
)
def test_unreadable_state_names_the_cause(federation, is_checksum_valid, expected_error):
    federation.create_client().get_model()
    content = b'{"format_version": 2}'
    digest = compute_digest(content if is_checksum_valid else b"other")
    (federation.directory / "a" / "state.1").write_bytes(digest.encode() + b"\n" + content)
    with pytest.raises(ConfigurationError, match=expected_error):
        federation.create_client()


def test_directory_of_another_cluster_is_refused_before_any_upload(federation):
    federation.create_client().sync(create_parameters(1))
    federation.create_client("b").get_model()
    with LocalCluster(1) as other:
        other.create_federation(federation.name, create_parameters(5))
        first, second = other.create_credentials(federation.name, ["a", "b"])
        with Client(first, federation.directory / "a") as client:
            with pytest.raises(ConfigurationError, match=r"another cluster: it has version 1"):
                client.sync(create_parameters(2))
            assert other.admin.get_client_status(federation.name, "a").highest_sequence == 0
        with (
            Client(second, federation.directory / "b") as client,
            pytest.raises(ConfigurationError, match="another cluster: it has another digest"),
        ):
            client.get_model()


async def test_state_is_written_while_dns_lookups_hang(tmp_path, monkeypatch):
    release, directory = threading.Event(), StateDirectory(tmp_path, "f", "a")

    def hang_lookup(*arguments, flags=0, **options):
        if not flags & socket.AI_NUMERICHOST:
            release.wait()
        raise socket.gaierror("no answer")

    monkeypatch.setattr(socket, "getaddrinfo", hang_lookup)
    requests = [
        asyncio.create_task(send_request([f"http://node-{index}.invalid"], Request("GET", "/"), 60))
        for index in range(40)
    ]
    try:
        await asyncio.sleep(0.5)
        async with asyncio.timeout(40), directory.lock(5):
            await directory.update(version=1)
    finally:
        for request in requests:
            request.cancel()
        release.set()
        await asyncio.gather(*requests, return_exceptions=True)
    assert StateDirectory(tmp_path, "f", "a").state.version == 1


def test_write_of_a_cancelled_call_releases_the_lock_without_the_loop(tmp_path):
    is_started, release, directory = threading.Event(), threading.Event(), StateDirectory(tmp_path, "f", "a")

    async def write_files():
        async with directory.lock(5):
            await directory.run_write(lambda: (is_started.set(), release.wait()))

    async def cancel_write():
        task = asyncio.create_task(write_files())
        await asyncio.to_thread(is_started.wait)
        task.cancel()
        await asyncio.wait([task])

    with closing(asyncio.new_event_loop()) as loop:
        loop.run_until_complete(cancel_write())
        held_lock = FileLock.try_acquire(tmp_path / "lock")
        release.set()
        assert not held_lock
        wait_until(lambda: FileLock.try_acquire(tmp_path / "lock"), "the lock is free")
