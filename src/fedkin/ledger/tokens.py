"""The named tokens in the replicated state. See journal/named-tokens.md."""

import msgspec

from fedkin.protocol.tokens import TOKEN_ID_LENGTH, Role, TokenInfo, TokenState


class Token(msgspec.Struct, frozen=True, array_like=True, gc=False):
    token_hash: str
    name: str
    role: Role
    federation: str | None
    origin_id: str
    """Of `federation`. Another federation that is later imported under its name does not accept the token."""
    created_by: str
    created_at_ms: int
    expires_at_ms: int | None
    is_revoked: bool = False
    restore_count: int = 0
    """The cluster's `restore_count` when the token was last known to have no revocation."""
    archive_id: str = ""
    """The archive that has the token's revocation, or that must get a future one."""
    creator_id: str = ""
    """The `token_id` of `created_by`. Empty for the admin token, and before level 2."""

    @property
    def token_id(self) -> str:
        return self.token_hash[:TOKEN_ID_LENGTH]

    def is_expired(self, time_ms: int) -> bool:
        return self.expires_at_ms is not None and self.expires_at_ms <= time_ms

    def has_ended(self, time_ms: int) -> bool:
        return self.is_revoked or self.is_expired(time_ms)

    def get_info(self, state: TokenState = "valid") -> TokenInfo:
        return TokenInfo(
            self.token_id,
            self.name,
            self.role,
            self.federation,
            state,
            self.created_by,
            self.created_at_ms / 1000,
            None if self.expires_at_ms is None else self.expires_at_ms / 1000,
            self.creator_id,
        )
