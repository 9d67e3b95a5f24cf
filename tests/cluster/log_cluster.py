"""A `LocalCluster` of log_node processes."""

import asyncio
import contextlib
import itertools
import json
import shutil
import ssl
import sys
import urllib.error
import urllib.request
from pathlib import Path

from fedkin.cluster.etcd.process import connect_to_members
from fedkin.ledger.etcd.connection import EtcdError
from fedkin.ledger.log.interface import LogTimeoutError, LogTrimmedError, LogUnavailableError
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until

_ERROR_TYPES = {error.__name__: error for error in (LogTimeoutError, LogTrimmedError, LogUnavailableError)}


def are_all_threads_stopped(pid: int | None) -> bool:
    paths = Path(f"/proc/{pid}/task").glob("*/stat")
    with contextlib.suppress(OSError):
        return all(path.read_text().rpartition(") ")[2][0] in "TtZ" for path in paths)
    return False


class LogCluster(LocalCluster):
    def __init__(self, node_count: int = 3, **options) -> None:
        node_command = [sys.executable, str(Path(__file__).with_name("log_node.py"))]
        super().__init__(node_count, node_command=node_command, **options)
        self.acknowledged: list[str] = []
        self._counter = itertools.count()
        context = ssl.create_default_context(cadata=self.ca_certificate) if self.ca_certificate else None
        self._opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        )

    def pause_node(self, index: int) -> None:
        """Other threads of etcd keep committing until the thread that got the signal is scheduled."""
        etcd_pid = self.get_etcd_pid(index)
        super().pause_node(index)
        wait_until(lambda: are_all_threads_stopped(etcd_pid), f"the etcd of node {index} is stopped")

    def send_request(self, index: int, path: str, body: bytes | None = None):
        try:
            with self._opener.open(self.endpoints[index] + path, body, timeout=60) as response:
                return json.load(response)
        except urllib.error.HTTPError as error:
            raise _ERROR_TYPES[json.load(error)] from None

    def append_entry(self, index: int, entry: str, timeout_s: float = 2.0) -> None:
        self.send_request(index, f"/append?timeout_s={timeout_s}", entry.encode())
        self.acknowledged.append(entry)

    def commit_entries(self, index: int, entry_count: int = 5, size_bytes: int = 0) -> None:
        """Append until `entry_count` entries are acknowledged. Every attempt has its own content."""

        def try_append() -> bool:
            try:
                self.append_entry(index, f"entry-{next(self._counter)}".ljust(size_bytes))
            except (LogTimeoutError, LogUnavailableError):
                return False
            return True

        for _ in range(entry_count):
            wait_until(try_append, f"node {index} commits an entry")

    def read_entries(self, index: int, after_position: int = 0) -> list[str]:
        return [entry for _, entry in self.send_request(index, f"/entries?after_position={after_position}")]

    def get_incarnation(self, index: int) -> int:
        def read_incarnation() -> int | None:
            """A ready node's next read can meet an election."""
            self.wait_until_ready([index])
            try:
                return self.send_request(index, "/readyz")
            except LogUnavailableError:
                return None

        return wait_until(read_incarnation, f"node {index} returns its incarnation")

    def call_etcd(self, index: int, method: str, **fields):
        async def call_member():
            connections = connect_to_members(self.configs[index])
            try:
                return await connections[index].call(method, 10, require_leader=False, **fields)
            finally:
                connections[index].close()

        return asyncio.run(call_member())

    def get_member_id(self, index: int) -> int:
        return self.call_etcd(index, "Maintenance/Status").header.member_id

    def get_leader_index(self) -> int:
        def find_leaders() -> list[int]:
            indexes = filter(self.is_node_running, range(self.node_count))
            statuses = {index: self.call_etcd(index, "Maintenance/Status") for index in indexes}
            return [index for index, status in statuses.items() if status.leader == status.header.member_id]

        return wait_until(find_leaders, "etcd has a leader")[0]

    def copy_disk(self, index: int) -> Path:
        return shutil.copytree(self.get_data_directory(index), self.directory / f"copy-{next(self._counter)}")

    def restore_disk(self, index: int, copy_path: Path) -> None:
        self.wipe_node(index)
        shutil.copytree(copy_path, self.get_data_directory(index), dirs_exist_ok=True)

    def wait_for_log_event(self, index: int, event: str, count: int = 1) -> None:
        wait_until(lambda: self.get_log_path(index).read_text().count(event) >= count, f"node logs {event}")

    def assert_consistent(self) -> None:
        """All nodes are voters and hold the same log, with every acknowledged entry once and in order."""
        self.wait_until_ready(range(self.node_count))
        entries = self.read_entries(0)
        acknowledged = set(self.acknowledged)
        assert [entry for entry in entries if entry in acknowledged] == self.acknowledged
        for index in range(1, self.node_count):
            assert self.read_entries(index) == entries

        def try_commit() -> bool:
            with contextlib.suppress(EtcdError):
                return bool(self.call_etcd(0, "KV/DeleteRange", key=b"absent"))
            return False

        # In etcd 3.4 the list is a local read, and node 0 may have read its entries from another member.
        wait_until(try_commit, "member 0 is current")
        members = self.call_etcd(0, "Cluster/MemberList").members
        assert not any(member.is_learner for member in members)
        expected_urls = [self.configs[0].get_etcd_peer_url(index) for index in range(self.node_count)]
        assert sorted(member.peer_urls[0] for member in members) == sorted(expected_urls)
