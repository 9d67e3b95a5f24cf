"""The routes of named tokens."""

import asyncio

from fedkin.protocol.archive import PendingChanges
from fedkin.protocol.tokens import TokenInfo, TokenRequest
from fedkin.server.http.exchange import Request, Response, create_json_response, decode_json
from fedkin.server.http.routing import route
from fedkin.server.node import Node
from fedkin.server.operations.tokens import TokenService
from fedkin.server.timeouts import COMPLETION_TIMEOUT_S

MAX_TOKEN_REQUEST_BYTES = 4096


class TokenRoutes:
    def __init__(self, node: Node) -> None:
        self._node = node
        self._tokens = TokenService(node.context, node.admin)

    @route("POST", "/v1/tokens", "owner", TokenInfo, TokenRequest, is_filtered=True)
    async def create_token(self, request: Request) -> Response:
        """Register the hash of a named token. Repeating the request changes nothing."""
        body = decode_json("body", await request.receive_body(None, MAX_TOKEN_REQUEST_BYTES), TokenRequest)
        return create_json_response(await self._tokens.create_token(request.principal, body))

    @route("GET", "/v1/tokens", "owner", list[TokenInfo], is_filtered=True)
    async def list_tokens(self, request: Request) -> Response:
        """List the named tokens, including the latest that have expired or were revoked."""
        return create_json_response(await self._tokens.list_tokens(request.principal))

    @route("DELETE", "/v1/tokens/{token_id}", "owner", None, can_be_pending=True, is_filtered=True)
    async def revoke_token(self, request: Request) -> Response:
        """Revoke a named token and all that were created with it. Repeat it while the status is 202."""
        token_hashes = await self._tokens.revoke_token(request.principal, request.parameters["token_id"])
        archive_state, stale_reads = await asyncio.gather(
            self._tokens.wait_until_archived(token_hashes, COMPLETION_TIMEOUT_S),
            self._node.stale_reads.notify_nodes(),
        )
        if archive_state != "pending" and not stale_reads.node_indexes:
            return Response(b"", status=204)
        error = self._node.archive.describe_errors("") if archive_state == "pending" else ""
        return create_json_response(PendingChanges(archive_state, error, stale_reads, False), status=202)
