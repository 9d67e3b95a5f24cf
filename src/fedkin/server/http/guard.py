"""Admits the holders of the admin token and of named tokens to the routes that their roles permit."""

from fedkin.protocol.errors import PermissionDeniedError, UploadRefusedError
from fedkin.server.http.exchange import Request
from fedkin.server.http.routing import Route
from fedkin.server.node import Node
from fedkin.server.state.authentication import find_admin_caller
from fedkin.server.state.principals import Principal, authenticate_principal


async def authorize_principal(node: Node, request: Request, route: Route) -> None:
    """Set `request.principal`, and for a route of one client's resources also `request.caller`.

    Without a quorum only a viewer's routes accept a named token, so that an outage can be examined.
    """
    if route.admits_client and not node.is_serving and request.has_preference("failover"):
        raise UploadRefusedError(f"node {node.config.node_index} has no quorum or is catching up")
    allows_stale = route.role == "viewer" and not node.is_serving
    principal = await authenticate_principal(node.context, request.token, allows_stale=allows_stale)
    check_permission(principal, route, request.parameters.get("federation"))
    request.principal = principal
    if route.admits_client:
        request.caller = await find_admin_caller(
            node.context, request.get_name("federation"), request.get_name("client_id")
        )


def check_permission(principal: Principal, route: Route, federation: str | None) -> None:
    """The result does not depend on whether `federation` exists."""
    if principal.federation and not route.admits_federation_token:
        raise PermissionDeniedError(
            f"this route needs a token of the whole cluster, but token {principal.name!r} is for federation "
            f"{principal.federation!r}"
        )
    if federation is not None and not principal.can_see(federation):
        raise PermissionDeniedError(
            f"token {principal.name!r} is only for federation {principal.federation!r}"
        )
    if not principal.has_role(route.role):
        raise PermissionDeniedError(
            f"this route needs the role {route.role}, but token {principal.name!r} has {principal.role}"
        )
