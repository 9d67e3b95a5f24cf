"""A federation of its own for each test, on a cluster that a module's tests share."""

import contextlib
import uuid
from pathlib import Path

import msgspec
import numpy as np
import pytest

from fedkin import Client, Credentials
from fedkin.testing import LocalCluster
from tests.client.tcp_proxy import TcpProxy

PARAMETER_COUNT = 20_000


def create_parameters(value: float):
    return {"weights": np.full(PARAMETER_COUNT, value, np.float32)}


class Federation:
    def __init__(
        self, cluster: LocalCluster, directory: Path, resources: contextlib.ExitStack, parameters, **settings
    ):
        self.cluster = cluster
        self.name = uuid.uuid4().hex
        self.directory = directory / self.name
        self._resources = resources
        cluster.create_federation(self.name, parameters, **settings)

    def get_credentials(self, client_id: str = "a", endpoints: list[str] | None = None) -> Credentials:
        (credentials,) = self.cluster.create_credentials(self.name, [client_id])
        return msgspec.structs.replace(credentials, endpoints=endpoints or credentials.endpoints)

    def create_client(self, client_id: str = "a", *, proxies=(), state_name=None, **options) -> Client:
        credentials = self.get_credentials(client_id, [proxy.endpoint for proxy in proxies])
        client = Client(credentials, self.directory / (state_name or client_id), **options)
        return self._resources.enter_context(client)

    def create_proxy(self, node_index: int = 0, **options) -> TcpProxy:
        return self._resources.enter_context(TcpProxy(self.cluster.endpoints[node_index], **options))

    def get_status(self, client_id: str = "a"):
        return self.cluster.admin.get_client_status(self.name, client_id)

    def get_upload(self, sequence: int, client_id: str = "a"):
        return self.cluster.admin.get_upload(self.name, client_id, sequence)


@pytest.fixture(scope="module")
def single_node():
    with LocalCluster(1, node_settings={"client_rate_per_s": 10_000}) as cluster:
        yield cluster


@pytest.fixture
def create_federation(tmp_path):
    with contextlib.ExitStack() as resources:
        yield lambda cluster, parameters=None, **settings: Federation(
            cluster, tmp_path, resources, parameters or create_parameters(0), **settings
        )


@pytest.fixture
def federation(single_node, create_federation):
    return create_federation(single_node)
