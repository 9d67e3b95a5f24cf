import pytest

from fedkin.testing import LocalCluster
from tests.http.raw_client import RawClient, create_parameters


@pytest.fixture(scope="package")
def cluster():
    """Three nodes with TLS and the federation `chain`. Tests enroll their own clients and stop no node."""
    with LocalCluster(3, tls=True, node_settings={"client_rate_per_s": 10_000}) as cluster:
        cluster.create_federation("chain", create_parameters())
        yield cluster


@pytest.fixture
def client(cluster):
    return RawClient.enroll(cluster, "chain")


@pytest.fixture
def admin(cluster):
    return RawClient(cluster, cluster.admin_token)
