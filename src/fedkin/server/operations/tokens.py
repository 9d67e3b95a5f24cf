"""An owner's operations on named tokens. Each one can be retried."""

import asyncio
from contextlib import suppress

from fedkin.ledger.outcomes import Verdict
from fedkin.ledger.records import TokenRecord, TokenRevocationRecord
from fedkin.ledger.rules.tokens import MAX_FEDERATION_TOKEN_COUNT, MAX_TOKEN_COUNT, find_descendants
from fedkin.ledger.tokens import Token
from fedkin.protocol.audit_log import AuditEntry
from fedkin.protocol.errors import (
    AuthenticationError,
    ConflictError,
    InvalidRequestError,
    NotFoundError,
    PermissionDeniedError,
)
from fedkin.protocol.issued_clients import ClientIds, list_issued_clients
from fedkin.protocol.messages import ArchiveState
from fedkin.protocol.names import validate_name
from fedkin.protocol.tokens import ADMIN_TOKEN_NAME, TokenInfo, TokenRequest
from fedkin.server.operations.admin import AdminService
from fedkin.server.operations.audit_log import AuditWriter
from fedkin.server.state.context import NodeContext
from fedkin.server.state.phases import get_time_ms, has_archive
from fedkin.server.state.principals import Principal, get_token_state


class TokenService:
    def __init__(self, context: NodeContext, admin: AdminService, audit_writer: AuditWriter) -> None:
        self._context = context
        self._admin = admin
        self._audit_writer = audit_writer

    async def create_token(self, principal: Principal, request: TokenRequest) -> TokenInfo:
        validate_name("name", request.name)
        if not principal.can_see(request.federation):
            raise PermissionDeniedError(
                f"token {principal.name!r} can create tokens only for federation {principal.federation!r}"
            )
        if request.name == ADMIN_TOKEN_NAME:
            raise InvalidRequestError(f"name {ADMIN_TOKEN_NAME!r} is reserved for the admin token")
        await self._admin.wait_until_current()
        registry, time_ms = self._context.registry, get_time_ms()
        federation = registry.get_runtime(request.federation).federation if request.federation else None
        expiries_ms = [
            each.expires_at_ms
            for each in self._context.state.cluster.tokens.values()
            if each.token_id == principal.token_id and each.expires_at_ms is not None
        ]
        if request.lifetime_s is not None:
            expiries_ms.append(time_ms + round(1000 * request.lifetime_s))
        token = Token(
            request.token_hash,
            request.name,
            request.role,
            request.federation,
            federation.lifecycle.origin_id if federation else "",
            principal.name,
            time_ms,
            min(expiries_ms, default=None),
            creator_id=principal.token_id,
        )
        outcome = await self._context.ledger.commit(TokenRecord(token))
        tokens = self._context.state.cluster.tokens.values()
        if any(each.token_id == principal.token_id and each.is_revoked for each in tokens):
            if outcome.verdict is Verdict.APPLIED:  # Before level 2, the ledger accepts a revoked creator.
                await self._revoke_lineage(token)
            raise AuthenticationError(f"token {principal.name!r} is revoked")
        if outcome.verdict is Verdict.UNKNOWN_TARGET:
            raise AuthenticationError(f"token {principal.name!r} has ended")
        if outcome.verdict is Verdict.LIMIT_REACHED:
            raise InvalidRequestError(
                f"a federation has at most {MAX_FEDERATION_TOKEN_COUNT} tokens, and a cluster "
                f"{MAX_TOKEN_COUNT}: revoke one"
            )
        stored = self._context.state.cluster.tokens.get(token.token_hash)
        if not stored and outcome.verdict is Verdict.DUPLICATE:
            raise ConflictError(f"another token has the token_id {token.token_id!r}: generate another token")
        if not stored:
            raise ConflictError(f"a token named {token.name!r} exists: revoke it, or choose another name")
        is_same = (stored.name, stored.role, stored.federation) == (token.name, token.role, token.federation)
        if stored.is_revoked or not is_same:
            raise ConflictError("token_hash was used before: generate another token")
        return self._describe_token(stored)

    async def list_tokens(self, principal: Principal) -> list[TokenInfo]:
        return [self._describe_token(each) for each in await self._read_tokens(principal)]

    async def revoke_token(self, principal: Principal, token_id: str) -> list[Token]:
        """Return the token and its descendants.

        The revocation is complete once it is archived, and known to all nodes.
        """
        tokens = [each for each in await self._read_tokens(principal) if each.token_id == token_id]
        if not tokens:
            raise NotFoundError(f"no token has the token_id {token_id[:80]!r}")
        return await self._revoke_lineage(tokens[0])

    async def list_issued_clients(
        self, principal: Principal, lineage: list[Token]
    ) -> tuple[ClientIds, ClientIds]:
        """`lineage` is the result of `revoke_token`."""
        await self._audit_writer.flush_entries()
        state = self._context.state
        token, *descendants = (each.get_info() for each in lineage)
        tokens = [each.get_info() for each in state.cluster.tokens.values()]
        rows = list(state.audit_log.rows.values())

        def decode_entries() -> list[AuditEntry]:
            entries = (row.decode_entry() for row in sorted(rows, key=lambda row: row.entry_id))
            return [each for each in entries if principal.can_see_origin(each.federation, each.origin_id)]

        entries = await asyncio.to_thread(decode_entries)
        return list_issued_clients(token, descendants, tokens, entries, self._select_valid_ids)

    async def wait_until_archived(self, lineage: list[Token], timeout_s: float) -> ArchiveState:
        """Return the state of a committed revocation."""
        context = self._context
        if not has_archive(context.config, context.state):
            return "none"
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                for token_hash in (each.token_hash for each in lineage):
                    while (token := context.state.cluster.tokens.get(token_hash)) and not token.archive_id:
                        await context.ledger.wait_for_position(context.state.cluster.position + 1)
                return "archived"
        return "pending"

    async def _read_tokens(self, principal: Principal) -> list[Token]:
        await self._admin.wait_until_current()
        tokens = self._context.state.cluster.tokens.values()
        return [each for each in tokens if principal.can_see_origin(each.federation, each.origin_id)]

    async def _revoke_lineage(self, token: Token) -> list[Token]:
        """Before level 2, the ledger revokes no descendant, and each can create others until its turn."""
        context = self._context
        while True:
            lineage = [token, *find_descendants(context.state, [token])]
            stored = (context.state.cluster.tokens.get(each.token_hash) for each in lineage)
            records = [
                TokenRevocationRecord(each.token_hash) for each in stored if each and not each.is_revoked
            ]
            if not records:
                return lineage
            await asyncio.gather(*map(context.ledger.commit, records))

    def _select_valid_ids(self, name: str, origin_id: str, client_ids: set[str]) -> set[str] | None:
        federation = self._context.state.federations.get(name)
        if (
            not federation
            or origin_id not in ("", federation.lifecycle.origin_id)
            or federation.lifecycle.phase == "moved"
        ):
            return None
        return {each for each in client_ids if federation.get_credential(each).token_hash}

    def _describe_token(self, token: Token) -> TokenInfo:
        return token.get_info(get_token_state(self._context.state, token))
