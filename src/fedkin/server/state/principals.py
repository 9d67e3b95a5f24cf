"""Identifies the holder of the admin token or of a named token."""

import hmac
from dataclasses import dataclass

from fedkin.cluster.config import NodeConfig
from fedkin.ledger.state import LedgerState
from fedkin.ledger.tokens import Token
from fedkin.protocol.errors import AuthenticationError, UnavailableError
from fedkin.protocol.names import hash_token
from fedkin.protocol.tokens import ADMIN_TOKEN_NAME, NAMED_TOKEN_PREFIX, ROLES, Role, TokenState
from fedkin.server.state.context import NodeContext
from fedkin.server.state.phases import get_time_ms, has_archive


@dataclass(frozen=True)
class Principal:
    name: str
    role: Role
    federation: str | None = None
    """None if the role applies to the whole cluster."""
    token_id: str = ""
    """Empty for the admin token."""
    origin_id: str = ""
    """Of `federation`."""

    def has_role(self, role: Role) -> bool:
        return ROLES.index(self.role) >= ROLES.index(role)

    def can_see(self, federation: str | None) -> bool:
        """None stands for the cluster."""
        return self.federation in (None, federation)

    def can_see_origin(self, federation: str | None, origin_id: str) -> bool:
        """As `can_see`, for records that outlast a federation whose name an unrelated one can reuse."""
        return not self.federation or (self.federation == federation and origin_id == self.origin_id)


ADMINISTRATOR = Principal(ADMIN_TOKEN_NAME, "owner")


def is_admin_token(config: NodeConfig, token: str) -> bool:
    return hmac.compare_digest(hash_token(token), config.admin_token_hash)


def is_principal_token(config: NodeConfig, token: str) -> bool:
    """Whether `token` is the admin token or has the format of a named one."""
    return token.startswith(NAMED_TOKEN_PREFIX) or is_admin_token(config, token)


async def authenticate_principal(context: NodeContext, token: str, *, allows_stale: bool) -> Principal:
    """With `allows_stale`, a node accepts a token that it knows for as long as it may serve stale reads."""
    if is_admin_token(context.config, token):
        return ADMINISTRATOR
    if not token.startswith(NAMED_TOKEN_PREFIX):
        raise AuthenticationError("token is not the admin token or a named token")
    context.check_serving()
    if not (allows_stale and context.can_read_stale and hash_token(token) in context.state.cluster.tokens):
        await context.ledger.wait_until_current()
    return _find_principal(context, token)


def get_token_state(state: LedgerState, token: Token) -> TokenState:
    federation = state.federations.get(token.federation or "")
    if token.is_revoked or (federation and federation.lifecycle.origin_id != token.origin_id):
        return "revoked"
    if token.is_expired(get_time_ms()):
        return "expired"
    is_current = token.restore_count == state.cluster.restore_count
    return "valid" if is_current and not state.cluster.archive.unchecked_start else "unconfirmed"


def _find_principal(context: NodeContext, secret: str) -> Principal:
    state = context.state
    if not (token := state.cluster.tokens.get(hash_token(secret))):
        raise AuthenticationError("token is not a named token of this cluster")
    token_state = get_token_state(state, token)
    if token_state == "valid":
        return Principal(token.name, token.role, token.federation, token.token_id, token.origin_id)
    if token_state != "unconfirmed":
        raise AuthenticationError(f"token {token.name!r} is {token_state}")
    if state.cluster.archive.unchecked_start or (token.archive_id and has_archive(context.config, state)):
        raise UnavailableError(f"the cluster has not checked the archive for a revocation of {token.name!r}")
    raise AuthenticationError(
        f"the cluster has started from old disks, which may lack a revocation of token {token.name!r}: "
        "revoke it, and create another"
    )
