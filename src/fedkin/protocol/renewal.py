"""The tokens that a client chooses itself, and the messages of their renewal. See journal/token-renewal.md.

Such a token starts with the cluster's time at its creation. Its hash covers that time, so a node needs no
further state to know its age.
"""

import re
import secrets

from msgspec import Struct

RENEWAL_HEADER = "fedkin-renew-token"
MAX_PRESENTED_TOKEN_COUNT = 64
_RENEWED_TOKEN_PATTERN = re.compile(r"fk2_([0-9]{1,15})_[A-Za-z0-9_-]{43}")


class TokenStatus(Struct, frozen=True):
    token_index: int
    """Of the valid one among the tokens of the header `Authorization`."""
    time_ms: int
    """Unix time on the node, for the next token."""
    lifetime_s: float | None
    is_renewal_due: bool


class TokenRenewal(Struct, frozen=True, forbid_unknown_fields=True):
    token: str
    """`fk2_`, the `time_ms` of a `TokenStatus`, `_`, and 32 random bytes in unpadded base64url."""


def generate_renewed_token(time_ms: int) -> str:
    return f"fk2_{time_ms:d}_{secrets.token_urlsafe(32)}"


def get_token_time_ms(token: str) -> int | None:
    """Return None for a token that an operator has issued."""
    return int(match[1]) if (match := _RENEWED_TOKEN_PATTERN.fullmatch(token)) else None
