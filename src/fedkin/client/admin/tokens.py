"""The administrator's calls for named tokens and the audit log."""

import time
from collections.abc import Iterator

from fedkin.client.admin.api import ARCHIVE_TIMEOUT_S, AdminApi, ChangePendingError, create_json_request
from fedkin.client.http.transport import Request, decode_json
from fedkin.protocol.archive import PendingChanges
from fedkin.protocol.audit_log import IDS_PER_MILLISECOND, AuditEntry, AuditPage
from fedkin.protocol.errors import AuthenticationError, ConflictError, NotFoundError
from fedkin.protocol.names import hash_token
from fedkin.protocol.tokens import (
    DEFAULT_LIFETIME_S,
    TOKEN_ID_LENGTH,
    Role,
    TokenInfo,
    TokenRequest,
    generate_named_token,
)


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

    def revoke_token(self, name: str, *, federation: str | None = None) -> None:
        """Revoke the newest token of this name. `federation` selects among several federations' tokens.

        It returns once the archive has the revocation and no node accepts the token.
        """
        tokens = {
            each.federation: each
            for each in self.list_tokens()
            if each.name == name and federation in (None, each.federation)
        }
        if not tokens:
            raise NotFoundError(f"no token is named {name!r}")
        if len(tokens) > 1 and None not in tokens:
            raise ConflictError(f"{len(tokens)} federations have a token named {name!r}: name the federation")
        token = tokens.pop(None, None) or tokens.popitem()[1]
        try:
            self._revoke_until_complete(name, token.token_id)
        except AuthenticationError as error:
            if hash_token(self._token)[:TOKEN_ID_LENGTH] != token.token_id:
                raise
            raise ChangePendingError(
                f"token {name!r} has revoked itself, and cannot wait until that is complete: repeat the "
                "revocation with another token"
            ) from error
        ended_states = ("revoked", "expired")
        others = [key for key, each in tokens.items() if each.state not in ended_states]
        if others and token.state in ended_states:
            raise ConflictError(
                f"the cluster's token {name!r} was already {token.state}, but federation {others[0]!r} has "
                "one of that name: name the federation to revoke it"
            )

    def iterate_audit_log(self, *, start_time_s: float = 0.0) -> Iterator[AuditEntry]:
        """Yield the entries from the Unix time `start_time_s` on, oldest first."""
        after_id: int | None = max(0, int(1000 * start_time_s) * IDS_PER_MILLISECOND - 1)
        while after_id is not None:
            page = self._fetch_message(Request("GET", f"/v1/audit-log?after_id={after_id}"), AuditPage)
            yield from (each for each in page.entries if each.time_s >= start_time_s)
            after_id = page.next_after_id

    def _revoke_until_complete(self, name: str, token_id: str) -> None:
        deadline = time.monotonic() + ARCHIVE_TIMEOUT_S
        while body := self._fetch_response(Request("DELETE", f"/v1/tokens/{token_id}")).body:
            pending = decode_json(body, PendingChanges)
            if pending.archive_state != "pending":
                self.wait_for_stale_reads()
                return
            if time.monotonic() >= deadline:
                raise ChangePendingError(
                    f"token {name!r} is revoked, but a start from old disks would undo that until the "
                    f"cluster has archived it: {pending.archive_error or 'the archive is slow'}"
                )
