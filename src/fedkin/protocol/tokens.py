"""Named tokens: their roles, their format, and the JSON messages of their routes."""

import secrets
from typing import Annotated, Literal, TypeAlias, get_args

from msgspec import Meta, Struct

Role: TypeAlias = Literal["viewer", "operator", "owner"]
"""Each role can do what the previous ones can."""
ROLES: tuple[Role, ...] = get_args(Role)
TokenState: TypeAlias = Literal["valid", "expired", "revoked", "unconfirmed"]
"""An `unconfirmed` token is from before a start from old disks, and may have been revoked since."""

NAMED_TOKEN_PREFIX = "fkt1_"
ADMIN_TOKEN_NAME = "admin"
DEFAULT_LIFETIME_S = 90 * 86_400.0
TOKEN_ID_LENGTH = 16

Name: TypeAlias = Annotated[str, Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$")]


class TokenRequest(Struct, frozen=True, forbid_unknown_fields=True):
    """The sender generates the token, which must start with `fkt1_`, so that a repetition changes nothing."""

    name: Name
    role: Role
    token_hash: Annotated[str, Meta(pattern="^[0-9a-f]{64}$", max_length=64)]
    federation: Name | None = None
    """None for a token of the whole cluster."""
    lifetime_s: Annotated[float, Meta(gt=0, le=1e10)] | None = DEFAULT_LIFETIME_S
    """None for a token that never expires."""


class TokenInfo(Struct, frozen=True):
    token_id: str
    name: str
    role: Role
    federation: str | None
    state: TokenState
    created_by: str
    created_at_s: float
    expires_at_s: float | None


def generate_named_token() -> str:
    return NAMED_TOKEN_PREFIX + secrets.token_urlsafe(32)
