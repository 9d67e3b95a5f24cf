"""Idempotency keys, by which a caller states that a call repeats an earlier one. They stay on the client."""

from numbers import Integral
from typing import TypeAlias

from fedkin.protocol.errors import ConflictError, InvalidRequestError
from fedkin.protocol.schema import compute_digest

UploadKey: TypeAlias = str | int


class KeyConflictError(ConflictError):
    """The `key` belongs to an earlier upload with other parameters. Nothing was sent."""


def compute_key_digest(key: UploadKey | None) -> str | None:
    """An integer and its decimal string are the same key, so a key survives a text file."""
    if key is None:
        return None
    if not isinstance(key, str | int | Integral) or isinstance(key, bool) or key == "":
        raise InvalidRequestError(f"key must be a non-empty string or an integer, got {key!r:.80}")
    return compute_digest(str(key).encode(errors="surrogatepass"))[:32]
