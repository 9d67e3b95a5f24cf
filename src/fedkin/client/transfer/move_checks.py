"""Checks that the addresses which clients get in a move lead to its destination."""

from fedkin.client.admin import AdminClient
from fedkin.protocol.errors import ConfigurationError, FedkinError
from fedkin.protocol.messages import Location

_PROBE_TIMEOUT_S = 5.0


def check_location(destination: AdminClient, location: Location) -> None:
    """Call each endpoint as a client would. A mistyped host must not get a token, so none is sent."""
    for url in location.endpoints:
        if url in destination.endpoints and location.ca_certificate == destination.ca_certificate:
            continue  # It may be a node that is down now.
        try:
            with AdminClient([url], "none", location.ca_certificate, timeout_s=_PROBE_TIMEOUT_S) as probe:
                if (cluster_id := probe.get_cluster_id()) != location.cluster_id:
                    raise ConfigurationError(f"it has the cluster id {cluster_id!r}")
        except FedkinError as error:
            raise ConfigurationError(
                f"endpoint {url} does not lead to the destination: {error}. Correct it, or pass "
                "--skip-endpoint-check if only the clients can reach it"
            ) from error
