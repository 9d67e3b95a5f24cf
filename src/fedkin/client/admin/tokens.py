"""The administrator's calls for named tokens and the audit log."""

import time
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from fedkin.client.admin.api import ARCHIVE_TIMEOUT_S, AdminApi, ChangePendingError, create_json_request
from fedkin.client.http.transport import Request, decode_json
from fedkin.protocol.archive import PendingChanges
from fedkin.protocol.audit_log import IDS_PER_MILLISECOND, REFUSAL_WINDOW_S, AuditEntry, AuditPage
from fedkin.protocol.errors import AuthenticationError, ConflictError, NotFoundError
from fedkin.protocol.issued_clients import list_issued_clients
from fedkin.protocol.names import hash_token
from fedkin.protocol.tokens import (
    DEFAULT_LIFETIME_S,
    TOKEN_ID_LENGTH,
    Role,
    TokenInfo,
    TokenRequest,
    generate_named_token,
    list_descendants,
)

_ENDED_STATES = ("revoked", "expired")


class TokenRevocation(NamedTuple):
    descendants: list[TokenInfo]
    """The tokens that were created with the revoked one. They are revoked too."""
    issued_client_ids: dict[str, list[str]]
    """By federation, the clients whose valid token was issued with any of the revoked tokens.

    A list is empty if all such tokens have ended. That is complete once `wait_for_changes` returns.
    """
    moved_client_ids: dict[str, list[str]]
    """The same for federations that have moved. Only their new cluster knows whether a token is valid."""


class TokenApi(AdminApi):
    def create_token(
        self,
        name: str,
        role: Role,
        *,
        federation: str | None = None,
        lifetime_s: float | None = DEFAULT_LIFETIME_S,
    ) -> tuple[str, TokenInfo]:
        """Return a new token and its description. Only the token's hash leaves this process."""
        token = generate_named_token()
        request = TokenRequest(name, role, hash_token(token), federation, lifetime_s)
        return token, self._fetch_message(create_json_request("POST", "/v1/tokens", request), TokenInfo)

    def list_tokens(self) -> list[TokenInfo]:
        return self._fetch_message(Request("GET", "/v1/tokens"), list[TokenInfo])

    def revoke_token(self, name: str, *, federation: str | None = None) -> TokenRevocation:
        """Revoke the newest token of this name. `federation` selects among several federations' tokens.

        It returns once the archive has the revocation and no node accepts the token or one that was
        created with it. The client tokens that they have issued stay valid, and the result names them.
        """
        all_tokens = self.list_tokens()
        tokens = {
            each.federation: each
            for each in all_tokens
            if each.name == name and federation in (None, each.federation)
        }
        if not tokens:
            raise NotFoundError(f"no token is named {name!r}")
        if len(tokens) > 1 and None not in tokens:
            raise ConflictError(f"{len(tokens)} federations have a token named {name!r}: name the federation")
        token = tokens.pop(None, None) or tokens.popitem()[1]
        own_id, own_result = hash_token(self._token)[:TOKEN_ID_LENGTH], None
        descendants = list_descendants(all_tokens, [token.token_id], self.iterate_audit_log())
        if own_id == token.token_id:  # This client can read nothing after its own revocation.
            own_result = self._revoke_descendants(token, own_id)
        elif any(each.token_id == own_id for each in descendants):
            own_result = self._describe_revocation(token, all_tokens, descendants, self.iterate_audit_log())
        try:
            self._revoke_until_complete(name, token.token_id)
        except AuthenticationError as error:
            if not own_result:
                raise
            raise ChangePendingError(
                f"token {name!r} is revoked, and with it the one of this command, which cannot wait until "
                "that is complete: repeat the revocation with another token"
            ) from error
        try:
            result = self._revoke_descendants(token, own_id)
        except AuthenticationError:
            if not own_result:
                raise
            result = own_result
        others = [key for key, each in tokens.items() if each.state not in _ENDED_STATES]
        if others and token.state in _ENDED_STATES:
            raise ConflictError(
                f"the cluster's token {name!r} was already {token.state}, but federation {others[0]!r} has "
                "one of that name: name the federation to revoke it"
            )
        return result

    def iterate_audit_log(self, *, start_time_s: float = 0.0) -> Iterator[AuditEntry]:
        """Yield the entries that may count a request from the Unix time `start_time_s` on, oldest first."""
        after_id: int | None = max(0, int(1000 * (start_time_s - REFUSAL_WINDOW_S)) * IDS_PER_MILLISECOND - 1)
        while after_id is not None:
            page = self._fetch_message(Request("GET", f"/v1/audit-log?after_id={after_id}"), AuditPage)
            yield from (each for each in page.entries if each.max_time_s >= start_time_s)
            after_id = page.next_after_id

    def _revoke_descendants(self, token: TokenInfo, own_id: str) -> TokenRevocation:
        """A node of release 0.5.0 revokes only the token that a request names."""
        while True:
            tokens, entries = self.list_tokens(), list(self.iterate_audit_log())
            descendants = list_descendants(tokens, [token.token_id], entries)
            if not (remaining := [each for each in descendants if each.state not in _ENDED_STATES]):
                return self._describe_revocation(token, tokens, descendants, entries)
            for each in sorted(remaining, key=lambda each: each.token_id == own_id):
                self._revoke_until_complete(each.name, each.token_id)

    def _describe_revocation(
        self,
        token: TokenInfo,
        tokens: list[TokenInfo],
        descendants: list[TokenInfo],
        entries: Iterable[AuditEntry],
    ) -> TokenRevocation:
        """A node of release 0.5.0 does not name the clients, so this does not rely on its response."""
        return TokenRevocation(
            descendants, *list_issued_clients(token, descendants, tokens, entries, self._select_valid_ids)
        )

    def _select_valid_ids(self, federation: str, origin_id: str, client_ids: set[str]) -> set[str] | None:
        status = self.find_phase(federation)
        if not status or origin_id not in ("", status.origin_id) or status.phase == "moved":
            return None
        return client_ids & {each.client_id for each in self.list_clients(federation) if each.token_hash}

    def _revoke_until_complete(self, name: str, token_id: str) -> None:
        deadline = time.monotonic() + ARCHIVE_TIMEOUT_S
        while body := self._fetch_response(Request("DELETE", f"/v1/tokens/{token_id}")).body:
            pending = decode_json(body, PendingChanges)
            if pending.is_complete:
                return
            if pending.archive_state != "pending":
                self.wait_for_stale_reads()
                return
            if time.monotonic() >= deadline:
                raise ChangePendingError(
                    f"token {name!r} is revoked, but a start from old disks would undo that until the "
                    f"cluster has archived it: {pending.archive_error or 'the archive is slow'}"
                )
