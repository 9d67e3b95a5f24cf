"""The nodes of one cluster as child processes on loopback."""

import contextlib
import http.client
import os
import sys
import tempfile
from collections.abc import Callable, Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any, Self

import psutil
from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from fedkin.cluster.config import Member, NodeConfig
from fedkin.cluster.etcd.member_state import write_bootstrap_marker
from fedkin.cluster.etcd.version import find_etcd
from fedkin.cluster.local.node_process import (
    LOOPBACK_HOST,
    NodeProcess,
    extend_reservations,
    reserve_member_ports,
    reserve_port,
    wait_until,
)
from fedkin.cluster.provision import ClusterDirectory, create_member
from fedkin.object_store import normalize_store_url
from fedkin.protocol.errors import ConfigurationError, FedkinError
from fedkin.protocol.trust import create_verifying_context

_READY_TIMEOUT_S = 120.0
_COMPILE_TIMEOUT_S = 180.0
"""The first start of an installation compiles the kernels, which takes two minutes on a busy machine."""
_STOP_TIMEOUT_S = 30.0
_LOG_TAIL_BYTES = 4000
_DEFAULT_ARCHIVE = "../archive"
"""Relative to each node.toml, so that the cluster directory can be moved."""


class NodeStartError(FedkinError):
    """A node exited or did not become ready. The message ends with the node's log."""


class LocalNodes:
    """A context manager that starts all nodes and waits until they are ready.

    Without `directory` the files are temporary. With one they are kept, and a later object resumes the
    same cluster. `node_settings` overrides `NodeConfig` fields. `node_command` replaces `python -m
    fedkin`; `serve --config FILE` is appended to it. Ports are chosen by the kernel, or are consecutive from
    `first_port`. `archive` is a directory, an S3 URL, or None for no archive. By default a cluster keeps the
    one that it has, and a new or upgraded one gets the directory `archive` beside its admin file. `zones`
    has one name for each node. By default a cluster keeps the zones that it has, and `node_count` is the
    length of `zones`, or 3.
    """

    _requires_readiness = False
    """Otherwise it suffices that a node serves at the timeout, since a repair can take much longer."""

    def __init__(
        self,
        node_count: int | None = None,
        *,
        directory: str | os.PathLike[str] | None = None,
        tls: bool = False,
        node_settings: Mapping[str, Any] | None = None,
        node_command: Sequence[str] | None = None,
        first_port: int | None = None,
        archive: str | os.PathLike[str] | UnsetType | None = UNSET,
        zones: Sequence[str] | None = None,
    ) -> None:
        if node_count is None:
            node_count = len(zones) if zones else 3
        if zones is not None and (isinstance(zones, str) or len(zones) != node_count):
            raise ConfigurationError(f"zones is {zones!r}, expected one name for each of {node_count} nodes")
        if node_count > 1:
            find_etcd()
        self.node_count = node_count
        self._node_command = list(node_command or [sys.executable, "-m", "fedkin"])
        self._is_temporary = directory is None
        self._processes: dict[int, NodeProcess] = {}
        with contextlib.ExitStack() as self._resources:
            directory = directory or self._resources.enter_context(
                tempfile.TemporaryDirectory(prefix="fedkin-")
            )
            self._files = ClusterDirectory(Path(directory))
            self.directory, self.admin_path = self._files.path, self._files.admin_path
            node_settings = {**self._get_archive_setting(archive), **(node_settings or {})}
            self.configs = self._provision_nodes(tls, node_settings, first_port, zones)
            if url := node_settings.get("archive"):
                self._files.create_archive_directory(url, self.configs[0].members)
            self._resources = self._resources.pop_all()
        admin_fields = self._files.load_admin_file()
        self.endpoints = [config.get_endpoint(config.node_index) for config in self.configs]
        self.archive = self.configs[0].archive
        self.admin_token: str = admin_fields["admin_token"]
        self.ca_certificate: str | None = admin_fields.get("ca_certificate")
        self._ssl_context = create_verifying_context(self.ca_certificate) if tls else None

    def __enter__(self) -> Self:
        try:
            if self.node_count > 1 and not all(config.certificate_files for config in self.configs):
                self._files.enable_etcd_tls()
                self.configs = self._files.load_configs()
            self._start_nodes()
        except BaseException:
            self.close()
            raise
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        """Stop all nodes. Nodes whose files are kept get time to stop cleanly."""
        with self._resources:
            self._stop_nodes()
            if not self._is_temporary:  # A later object needs the same ports.
                extend_reservations(config.member for config in self.configs)

    def start_node(self, index: int, wait: bool = True) -> None:
        if self.is_node_running(index):
            raise ValueError(f"node {index} is already running")
        command = [*self._node_command, "serve", "--config", str(self._files.get_config_path(index))]
        self._processes[index] = NodeProcess(command, self.get_log_path(index))
        if wait:
            self.wait_until_ready([index])

    def stop_node(self, index: int) -> None:
        """Send SIGTERM and wait for the node to exit."""
        process = self._get_process(index)
        process.request_stop()
        process.wait(_STOP_TIMEOUT_S)
        has_exited = process.return_code is not None
        self.kill_node(index)
        if not has_exited:
            raise TimeoutError(f"node {index} did not exit within {_STOP_TIMEOUT_S} s of SIGTERM")

    def kill_node(self, index: int) -> None:
        """Send SIGKILL to the node and its etcd, if they are running."""
        if process := self._processes.pop(index, None):
            process.kill()

    def wait_until_ready(
        self, indexes: Iterable[int] | None = None, timeout_s: float = _READY_TIMEOUT_S
    ) -> None:
        """Wait until the nodes, by default all started ones, answer /readyz. Raises `NodeStartError`."""
        for index in list(self._processes if indexes is None else indexes):
            self._wait_for_node(index, timeout_s, self.is_node_ready)

    def is_node_running(self, index: int) -> bool:
        return index in self._processes and self._processes[index].return_code is None

    def is_node_ready(self, index: int) -> bool:
        return self._fetch_page(index, "/readyz") is not None

    def is_waiting_for_archive(self, index: int) -> bool:
        is_failing = b"\nfedkin_archive_failing 1" in (self._fetch_page(index, "/metrics") or b"")
        return is_failing and self._fetch_page(index, "/servingz") is None

    def _is_node_started(self, index: int) -> bool:
        """A node with a full disk or without its archive serves the commands that remedy that."""
        if not self._requires_readiness and self.is_waiting_for_archive(index):
            return True
        return self.is_node_ready(index) or (
            self._fetch_page(index, "/servingz") is not None
            and b"\nfedkin_disk_full 1" in (self._fetch_page(index, "/metrics") or b"")
        )

    def _fetch_page(self, index: int, path: str) -> bytes | None:
        """Return None unless the status is 200."""
        member = self.configs[index].member
        connection = (
            http.client.HTTPSConnection(member.host, member.http_port, timeout=1, context=self._ssl_context)
            if self._ssl_context
            else http.client.HTTPConnection(member.host, member.http_port, timeout=1)
        )
        with contextlib.closing(connection), contextlib.suppress(OSError, http.client.HTTPException):
            connection.request("GET", path)
            response = connection.getresponse()
            return response.read() if response.status == http.client.OK else None
        return None

    def get_log_path(self, index: int) -> Path:
        return self._files.get_config_path(index).with_name("node.log")

    def get_log_tail(self, index: int) -> str:
        with self.get_log_path(index).open("rb") as file:
            file.seek(max(0, file.seek(0, os.SEEK_END) - _LOG_TAIL_BYTES))
            return file.read().decode(errors="replace")

    def _start_nodes(self) -> None:
        for index in range(self.node_count):
            self.start_node(index, wait=False)
        for index in range(self.node_count):
            try:
                self._wait_for_node(index, _COMPILE_TIMEOUT_S + _READY_TIMEOUT_S, self._is_node_started)
            except NodeStartError:
                if self._requires_readiness or self._fetch_page(index, "/servingz") is None:
                    raise

    def _stop_nodes(self) -> None:
        if not self._is_temporary:
            for process in self._processes.values():
                process.request_stop()
            for process in self._processes.values():
                process.wait(_STOP_TIMEOUT_S)
        for index in list(self._processes):
            self.kill_node(index)

    def _get_process(self, index: int) -> NodeProcess:
        if index not in self._processes:
            raise ValueError(f"node {index} is not running")
        return self._processes[index]

    def _wait_for_node(self, index: int, timeout_s: float, is_ready: Callable[[int], bool]) -> None:
        process = self._get_process(index)
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: process.return_code is not None or is_ready(index), "it is ready", timeout_s)
            if process.return_code is None:
                return
        cause = (
            f"was not ready within {timeout_s} s"
            if process.return_code is None
            else f"exited with code {process.return_code}"
        )
        raise NodeStartError(f"node {index} {cause}. Its log ends with:\n{self.get_log_tail(index)}")

    def _get_archive_setting(self, archive: str | os.PathLike[str] | UnsetType | None) -> dict[str, Any]:
        """Return nothing if the setting stays, so that a missing archive is not replaced by an empty one."""
        config = self._files.load_configs()[0] if self.admin_path.exists() else None
        has_chosen = config is not None and config.format_version >= 3
        if archive is UNSET:
            # A file of format 1 stays readable for the release that wrote it.
            is_kept = has_chosen or (config and (config.archive or config.format_version == 1))
            return {} if is_kept else {"archive": _DEFAULT_ARCHIVE}
        url = None if archive is None else normalize_store_url(os.fspath(archive))
        return {} if config and has_chosen and url == config.archive else {"archive": url}

    def _provision_nodes(
        self, tls: bool, node_settings: Mapping[str, Any], first_port: int | None, zones: Sequence[str] | None
    ) -> list[NodeConfig]:
        if self.admin_path.exists():
            config = self._files.load_configs()[0]
            if (config.node_count, bool(config.tls)) != (self.node_count, tls):
                raise ConfigurationError(
                    f"{self.directory} holds a cluster with {config.node_count} nodes and "
                    f"tls={bool(config.tls)}, but {self.node_count} nodes and tls={tls} were requested"
                )
            if zones and tuple(zones) != (stored_zones := config.configuration.zone_by_node):
                raise ConfigurationError(
                    f"{self.directory} holds a cluster with the zones {list(stored_zones)}, but "
                    f"{list(zones)} were requested"
                )
            reserve_member_ports(config.members, self._resources)
            self._files.update_settings(node_settings)
            return self._files.load_configs()
        members = [
            create_member(LOOPBACK_HOST, first_port + 4 * index) if first_port else self._reserve_member()
            for index in range(self.node_count)
        ]
        if zones:
            members = [replace(member, zone=zone) for member, zone in zip(members, zones, strict=True)]
        if first_port:
            reserve_member_ports(members, self._resources)
        # The nodes share the memory of one machine.
        cache_bytes = psutil.virtual_memory().total // (2 * self.node_count)
        defaults = {"cache_bytes": cache_bytes, "archive_interval_s": 0.5}
        self._files.create(members, tls=tls, node_settings={**defaults, **node_settings})
        configs = self._files.load_configs()
        for config in configs:
            write_bootstrap_marker(config)
        return configs

    def _reserve_member(self) -> Member:
        ports = [self._resources.enter_context(reserve_port()).getsockname()[1] for _ in range(4)]
        return Member(LOOPBACK_HOST, *ports)
