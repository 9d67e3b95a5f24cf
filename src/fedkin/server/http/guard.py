"""Admits the admin token and named tokens to the routes that their roles permit, and logs their requests."""

import time
from contextlib import suppress

from msgspec.structs import replace

from fedkin.object_store import ObjectStoreError
from fedkin.protocol.audit_log import AuditPage
from fedkin.protocol.errors import (
    AuthenticationError,
    FedkinError,
    PermissionDeniedError,
    RateLimitedError,
    UploadRefusedError,
)
from fedkin.protocol.names import hash_token
from fedkin.protocol.transfer import MSGPACK_TYPE
from fedkin.server.archive.objects import ArchiveContentError
from fedkin.server.http.admission import BURST_DURATION_S
from fedkin.server.http.audit_entries import classify_route, create_entry, describe_request
from fedkin.server.http.exchange import Request, Response, create_json_response, decode_json
from fedkin.server.http.rate_limits import RateLimiter
from fedkin.server.http.routing import Handler, Route, route
from fedkin.server.node import Node
from fedkin.server.operations.audit_log import AuditWriter, OpenEntry
from fedkin.server.state.authentication import authenticate_renewal, find_admin_caller
from fedkin.server.state.principals import Principal, authenticate_principal, is_principal_token
from fedkin.server.state.visibility import filter_archive_error, is_federation_request

NAMED_TOKEN_RATE_FACTOR = 10
"""A named token may send this many times a client's requests, since one command can act for a whole fleet."""


class Guard:
    def __init__(self, node: Node) -> None:
        self._node = node
        self.audit_writer = AuditWriter(node.context)
        self._rate_per_s = NAMED_TOKEN_RATE_FACTOR * max(1.0, node.config.client_rate_per_s)
        self._rate_limiter = RateLimiter(self._rate_per_s, BURST_DURATION_S * self._rate_per_s)

    @route("GET", "/v1/audit-log", "owner", AuditPage, query=("after_id",), is_filtered=True)
    async def read_audit_log(self, request: Request) -> Response:
        """Get the next page of the audit log, oldest first."""
        page = await self.audit_writer.read_page(request.principal, request.get_integer("after_id"))
        return create_json_response(page)

    def is_responsible(self, request: Request, route: Route) -> bool:
        """Otherwise the request needs a client's one valid token."""
        return route.access != "client" and (
            not route.admits_client
            or route.access == "client_renewal"
            or is_principal_token(self._node.config, request.token)
        )

    async def authorize_request(self, request: Request, route: Route) -> None:
        """Set `request.principal`, and for a route of one client's resources also `request.caller`.

        Without a quorum only a viewer's routes accept a named token, so that an outage can be examined.
        """
        node = self._node
        if route.admits_client and not node.is_serving and request.has_preference("failover"):
            raise UploadRefusedError(f"node {node.config.node_index} has no quorum or is catching up")
        if route.access == "client_renewal":
            names = request.get_name("federation"), request.get_name("client_id")
            request.caller = await authenticate_renewal(node.context, *names, request.token)
            request.is_authorized = True
            return
        allows_stale = route.role == "viewer" and not node.is_serving
        principal = await authenticate_principal(node.context, request.token, allows_stale=allows_stale)
        check_permission(principal, route, request.parameters.get("federation"))
        if principal.token_id and not self._rate_limiter.try_acquire(principal.token_id, time.monotonic()):
            raise RateLimitedError(
                f"token {principal.name!r} exceeds {self._rate_per_s:g} requests a second, which "
                "client_rate_per_s sets"
            )
        request.principal = principal
        is_federation_request.set(principal.federation is not None)
        if route.admits_client:
            request.caller = await find_admin_caller(
                node.context, request.get_name("federation"), request.get_name("client_id")
            )
        request.is_authorized = True

    async def run_handler(self, request: Request, route: Route, handler: Handler) -> Response:
        """A change or a download is in the audit log before it takes effect."""
        if not (kind := classify_route(route)):
            response = await handler(request)
            return request.admit_response(response) if route.method == "GET" else response
        context, principal = self._node.context, request.principal
        opened: OpenEntry | None = None

        async def record_request(body: bytes) -> None:
            nonlocal opened
            entry = create_entry(request, kind, handler.__name__, context.config.node_index)
            json_body = b"" if route.request_type in (bytes, MSGPACK_TYPE) else body
            entry = describe_request(entry, request, principal, json_body, context.state)
            is_bulk = kind == "download" or route.request_type == MSGPACK_TYPE
            key = principal, entry.address, entry.forwarded_for, request.path, request.query_string
            is_shared = is_bulk and self._node.is_serving  # A shared entry needs no commit.
            opened = await self.audit_writer.record_request(entry, principal, key if is_shared else None)
            # A revocation may have come first, while the body arrived or this node was paused.
            await authenticate_principal(context, request.token, allows_stale=True)
            if json_body:  # A handler skips unknown fields, so it could apply a body that the entry lacks.
                decode_json("body", json_body, object)

        outcome = FedkinError.code
        try:
            if route.request_type is None:
                await record_request(b"")
            else:
                request.on_body = record_request
            response = await handler(request)
            outcome = "ok"
            return response
        except FedkinError as error:
            outcome = error.code
            if isinstance(error, ObjectStoreError | ArchiveContentError):
                error.args = (filter_archive_error(str(error)),)
            raise
        finally:
            request.on_body = None  # It refers to the request, which would outlive its response.
            if opened and opened.entry.outcome != "ok":
                origin_id = opened.entry.origin_id
                if outcome == "ok" and (
                    target := context.state.federations.get(opened.entry.federation or "")
                ):
                    origin_id = origin_id or target.lifecycle.origin_id  # The request may have created it.
                self.audit_writer.update_entry(opened, outcome=outcome, origin_id=origin_id)

    def count_refusal(self, request: Request, operation: str, error: FedkinError) -> None:
        """Nothing that an unknown sender chooses can start another entry."""
        context, token = self._node.context, None
        with suppress(AuthenticationError):
            token = context.state.cluster.tokens.get(hash_token(request.token))
        entry = create_entry(request, "refusal", operation if token else "any", context.config.node_index)
        if token:
            entry = replace(
                entry,
                actor=token.name,
                token_id=token.token_id,
                federation=token.federation,
                origin_id=token.origin_id,
            )
        self.audit_writer.count_refusal(replace(entry, outcome=error.code))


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
