"""A cluster of real node processes on loopback, with clients and faults."""

import functools
import shutil
import signal
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import msgspec

from fedkin.client.admin import AdminClient
from fedkin.client.client import Client
from fedkin.client.credentials import Credentials
from fedkin.cluster.local.nodes import LocalNodes, NodeStartError
from fedkin.protocol.messages import FederationInfo, FederationSettings
from fedkin.protocol.schema import Parameters

__all__ = ["LocalCluster", "NodeStartError"]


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

    def pause_node(self, index: int) -> None:
        self._get_process(index).send_signal(signal.SIGSTOP)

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
