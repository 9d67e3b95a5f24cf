"""The cluster under load and the credentials of the synthetic clients."""

import hmac
from concurrent.futures import ThreadPoolExecutor

from msgspec.structs import asdict, replace

from fedkin.client.admin import AdminClient
from fedkin.client.admin.admin_file import AdminFile
from fedkin.client.credentials import Credentials
from fedkin.protocol.messages import FederationSettings
from fedkin.simulation.burst.fleet import create_initial_parameters
from fedkin.simulation.burst.workload import FederationSpec, Partition, Workload, get_client_id

_ENROLLMENT_THREAD_COUNT = 4


class _SparseSettings(FederationSettings, frozen=True, omit_defaults=True):
    """A cluster of an earlier release refuses the names of newer settings, so defaults are not sent."""


def derive_token(target: AdminFile, federation: str, client_index: int) -> str:
    """Derive a client's token from the admin token, so that shards and later runs need no token files."""
    subject = f"fedkin bench/{federation}/{client_index}"
    return "fk1_" + hmac.digest(target.admin_token.encode(), subject.encode(), "sha256").hex()


def list_node_endpoints(target: AdminFile) -> list[str]:
    """Return one endpoint for each node: those of `target`, unless it names a load balancer."""
    with AdminClient(target.endpoints, target.admin_token, target.ca_certificate) as admin:
        nodes = admin.get_cluster_status().nodes
    if len(target.endpoints) == len(nodes):
        return [endpoint.rstrip("/") for endpoint in target.endpoints]
    return [node.endpoint for node in nodes]


def enroll_fleet(
    target: AdminFile, workload: Workload, shard: Partition, settings: FederationSettings
) -> None:
    """Create the federations and enroll the clients of `shard`. Repeating it changes nothing."""
    settings = replace(_SparseSettings(**asdict(settings)), encoding=workload.encoding)

    def enroll_federation(federation: FederationSpec) -> None:
        name = federation.name
        credentials = [
            Credentials(target.endpoints, name, get_client_id(index), derive_token(target, name, index))
            for index in federation.client_indexes
            if index in shard
        ]
        with AdminClient(target.endpoints, target.admin_token, target.ca_certificate) as admin:
            admin.create_federation(name, create_initial_parameters(federation.parameter_count), settings)
            admin.register_credentials(name, credentials, should_wait=False)

    with ThreadPoolExecutor(_ENROLLMENT_THREAD_COUNT) as executor:
        list(executor.map(enroll_federation, workload.list_federations()))
