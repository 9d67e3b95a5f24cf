"""The routes of named tokens."""

import asyncio

from fedkin.protocol.issued_clients import TokenRevocationStatus
from fedkin.protocol.tokens import TokenInfo, TokenRequest
from fedkin.server.http.exchange import Request, Response, create_json_response, decode_json
from fedkin.server.http.routing import route
from fedkin.server.node import Node
from fedkin.server.operations.audit_log import AuditWriter
from fedkin.server.operations.tokens import TokenService
from fedkin.server.timeouts import COMPLETION_TIMEOUT_S

MAX_TOKEN_REQUEST_BYTES = 4096


class TokenRoutes:
    def __init__(self, node: Node, audit_writer: AuditWriter) -> None:
        self._node = node
        self._tokens = TokenService(node.context, node.admin, audit_writer)

    @route("POST", "/v1/tokens", "owner", TokenInfo, TokenRequest, is_filtered=True)
    async def create_token(self, request: Request) -> Response:
        """Register the hash of a named token. Repeating the request changes nothing."""
        body = decode_json("body", await request.receive_body(None, MAX_TOKEN_REQUEST_BYTES), TokenRequest)
        return create_json_response(await self._tokens.create_token(request.principal, body))

    @route("GET", "/v1/tokens", "owner", list[TokenInfo], is_filtered=True)
    async def list_tokens(self, request: Request) -> Response:
        """List the named tokens, including the latest that have expired or were revoked."""
        return create_json_response(await self._tokens.list_tokens(request.principal))

    @route(
        "DELETE",
        "/v1/tokens/{token_id}",
        "owner",
        TokenRevocationStatus | None,
        can_be_pending=True,
        is_filtered=True,
    )
    async def revoke_token(self, request: Request) -> Response:
        """Revoke a named token and all that were created with it. Repeat it while the status is 202.

        The status is 200 instead of 204 while a client has a token that they have issued. Rotate or revoke
        the clients that the body names, unless you trust the holder.
        """
        lineage = await self._tokens.revoke_token(request.principal, request.parameters["token_id"])
        archive_state, stale_reads, client_ids = await asyncio.gather(
            self._tokens.wait_until_archived(lineage, COMPLETION_TIMEOUT_S),
            self._node.stale_reads.notify_nodes(),
            self._tokens.list_issued_clients(request.principal, lineage),
        )
        is_complete = archive_state != "pending" and not stale_reads.node_indexes
        if is_complete and not any(any(each.values()) for each in client_ids):
            return Response(b"", status=204)
        error = self._node.archive.describe_errors("") if archive_state == "pending" else ""
        result = TokenRevocationStatus(archive_state, error, stale_reads, is_complete, *client_ids)
        return create_json_response(result, status=200 if is_complete else 202)
