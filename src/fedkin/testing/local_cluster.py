"""A cluster of real node processes on loopback, with clients and faults."""

import contextlib
import functools
import shutil
import signal
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from fedkin.client.admin import AdminClient
from fedkin.client.client import Client
from fedkin.client.credentials import Credentials
from fedkin.cluster.config import Member, load_config
from fedkin.cluster.local.node_process import wait_until
from fedkin.cluster.local.nodes import LocalNodes, NodeStartError
from fedkin.protocol.errors import ConfigurationError, UnavailableError
from fedkin.protocol.messages import MAX_NODE_COUNT, FederationInfo, FederationSettings
from fedkin.protocol.resize import ResizeRequest, ResizeStatus
from fedkin.protocol.schema import Parameters

__all__ = ["LocalCluster", "NodeStartError"]

_REMOVAL_TIMEOUT_S = 30.0


class LocalCluster(LocalNodes):
    """A context manager that starts all nodes and waits until they are ready. See `LocalNodes`."""

    _requires_readiness = True

    @functools.cached_property
    def admin(self) -> AdminClient:
        admin = AdminClient(self.endpoints, self.admin_token, self.ca_certificate, admin_path=self.admin_path)
        self._resources.callback(admin.close)
        return admin

    @functools.cached_property
    def _credentials(self) -> dict[tuple[str, str], Credentials]:
        return {}

    def create_federation(self, name: str, initial_parameters: Parameters, **settings: Any) -> FederationInfo:
        return self.admin.create_federation(
            name, initial_parameters, msgspec.convert(settings, FederationSettings)
        )

    def create_credentials(self, federation: str, client_ids: Iterable[str]) -> list[Credentials]:
        """Enroll the clients that this object has not enrolled yet, and return the credentials of all."""
        client_ids = list(client_ids)
        new_ids = [client_id for client_id in client_ids if (federation, client_id) not in self._credentials]
        if new_ids:
            for credentials in self.admin.enroll_clients(federation, new_ids):
                self._credentials[federation, credentials.client_id] = credentials
        return [self._credentials[federation, client_id] for client_id in client_ids]

    def create_client(self, federation: str, client_id: str, **options: Any) -> Client:
        """Return a client that is closed with the cluster.

        The same `client_id` gets the same state directory.
        """
        (credentials,) = self.create_credentials(federation, [client_id])
        client = Client(credentials, self.directory / "clients" / federation / client_id, **options)
        self._resources.callback(client.close)
        return client

    def resize(
        self, node_count: int, *, zones: Sequence[str] | None = None, timeout_s: float = 600.0
    ) -> None:
        """Add or remove the highest nodes, and return when that is finished."""
        self.begin_resize(node_count, zones=zones)
        self.finish_resize(timeout_s)

    def begin_resize(self, node_count: int, *, zones: Sequence[str] | None = None) -> None:
        """Start the added nodes. By default, a cluster with zones uses its present ones in turn."""
        if isinstance(node_count, bool) or node_count not in range(1, MAX_NODE_COUNT + 1, 2):
            raise ConfigurationError(
                f"node_count is {node_count!r}, expected an odd number up to {MAX_NODE_COUNT}"
            )
        if zones is not None and (isinstance(zones, str) or len(zones) != node_count):
            raise ConfigurationError(f"zones is {zones!r}, expected one name for each of {node_count} nodes")
        status = self.admin.get_resize_status()
        if node_count != len(status.target_members or status.members) or zones is not None:
            members = self._create_members(status, node_count, zones)
            self._files.validate_members(members)
            status = self.admin.begin_resize(ResizeRequest(status.last_generation + 1, members))
        for index, path in self._files.write_new_nodes(status).items():
            self.configs[index : index + 1] = [load_config(path)]
            if not self.is_node_running(index):
                self.start_node(index, wait=False)

    def finish_resize(self, timeout_s: float = 600.0) -> None:
        """Wait until the resize is finished or cancelled, and update the files and `endpoints`."""

        def has_ended() -> bool:
            with contextlib.suppress(UnavailableError):
                return not self.admin.get_resize_status().step
            return False

        wait_until(has_ended, "the resize ends", timeout_s)
        status = self.admin.get_resize_status()
        self._files.write_members(status)
        self.configs, self.node_count = self._files.load_configs(), len(status.members)
        self.endpoints = [config.get_endpoint(config.node_index) for config in self.configs]
        del self.admin
        for key, credentials in self._credentials.items():
            self._credentials[key] = replace(credentials, endpoints=self.endpoints)
        for index in [index for index in self._processes if index >= self.node_count]:
            self._get_process(index).wait(_REMOVAL_TIMEOUT_S)
            self.kill_node(index)
        nodes = self.admin.get_cluster_status().nodes
        self.wait_until_ready(
            node.index for node in nodes if node.state != "unreachable" and self.is_node_running(node.index)
        )

    def pause_node(self, index: int) -> None:
        self._get_process(index).pause()

    def resume_node(self, index: int) -> None:
        self._get_process(index).send_signal(signal.SIGCONT)

    def wipe_node(self, index: int) -> None:
        """Kill the node and empty its data directory."""
        self.kill_node(index)
        for path in self.get_data_directory(index).iterdir():
            shutil.rmtree(path) if path.is_dir() else path.unlink()

    def get_node_pid(self, index: int) -> int:
        return self._get_process(index).pid

    def get_etcd_pid(self, index: int) -> int | None:
        """Return None while the node runs no etcd, as in a one-node cluster."""
        return self._get_process(index).get_etcd_pid()

    def get_data_directory(self, index: int) -> Path:
        return self.configs[index].data_path

    def _create_members(
        self, status: ResizeStatus, node_count: int, zones: Sequence[str] | None
    ) -> list[Member]:
        members = []
        kept_zones = [member.zone for member in status.members[:node_count]]
        for index, zone in enumerate(zones or _extend_zones(kept_zones, node_count)):
            member = replace(self._reserve_member(), zone=zone, first_generation=status.last_generation + 1)
            if index < len(status.members):
                ports = {"etcd_client_port": member.etcd_client_port, "etcd_peer_port": member.etcd_peer_port}
                member = replace(status.members[index], zone=zone, **ports)
            members.append(member)
        return members


def _extend_zones(zones: Sequence[str | None], node_count: int) -> list[str | None]:
    """Each added node goes to the smallest zone. One node has no zone."""
    result: list[str | None] = list(zones) if node_count > 1 else [None]
    while len(result) < node_count:
        result.append(min(result, key=result.count))
    return result
