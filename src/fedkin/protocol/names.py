"""Validation of federation names, client ids and sequences, and the token format."""

import hashlib
import re
import secrets

from fedkin.protocol.errors import InvalidRequestError

MAX_SEQUENCE = 2**63 - 1
DECLINABLE_PROTOCOL = "fedkin-backoff"
"""An ALPN name that is never selected. A client that offers it backs off after a declined handshake."""
_NAME_PATTERN = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]{0,63}")


def validate_name(parameter_name: str, value: str) -> None:
    """Accept only names that are safe in URLs, file names, headers and spreadsheets."""
    if not _NAME_PATTERN.fullmatch(value):
        raise InvalidRequestError(
            f"{parameter_name} {value[:80]!r} is invalid: expected 1 to 64 ASCII letters, digits, "
            "'.', '_' or '-', starting with a letter or digit"
        )


def validate_sequence(sequence: int) -> None:
    if not 1 <= sequence <= MAX_SEQUENCE:
        raise InvalidRequestError(f"sequence {sequence} is outside the range 1 to {MAX_SEQUENCE}")


def generate_token() -> str:
    return "fk1_" + secrets.token_urlsafe(32)


def hash_token(token: str) -> str:
    """Return the hexadecimal SHA-256 of `token`, the only form in which nodes store it."""
    return hashlib.sha256(token.encode()).hexdigest()
