"""Checks a move's destination while the source still serves."""

from fedkin.client.admin import AdminClient
from fedkin.protocol.errors import ConfigurationError, ConflictError, FedkinError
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


def check_archive(destination: AdminClient, name: str) -> None:
    """Raise if the destination would suspend the import as soon as it serves."""
    if destination.get_take_over_plan(name, checks_owner=False).blocks_move:
        raise ConflictError(
            f"federation {name!r} stays in the source, because the destination's archive has changes of "
            "another copy of it, which the source lacks. Run 'move --cancel'. Then give the destination "
            "another archive, or suspend the source, and restore and resume its backup in the destination"
        )
