"""Named tokens: their roles, their format, and the JSON messages of their routes."""

import re
import secrets
from collections.abc import Collection, Iterable, Sequence
from typing import Annotated, Literal, TypeAlias, get_args

from msgspec import Meta, Struct

from fedkin.protocol.audit_log import AuditEntry

Role: TypeAlias = Literal["viewer", "operator", "owner"]
"""Each role can do what the previous ones can."""
ROLES: tuple[Role, ...] = get_args(Role)
TokenState: TypeAlias = Literal["valid", "expired", "revoked", "unconfirmed"]
"""An `unconfirmed` token is from before a start from old disks, and may have been revoked since."""

NAMED_TOKEN_PREFIX = "fkt1_"
ADMIN_TOKEN_NAME = "admin"
DEFAULT_LIFETIME_S = 90 * 86_400.0
TOKEN_ID_LENGTH = 16
_NAME_FIELD_PATTERN = re.compile(r'"name":"([^"]*)"')
"""A ledger rule uses it. Whether a sender's nested JSON can be decoded depends on each node's stack."""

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
    creator_id: str = ""
    """The `token_id` of `created_by`. Empty for the admin token, and for a token from before level 2."""


def generate_named_token() -> str:
    return NAMED_TOKEN_PREFIX + secrets.token_urlsafe(32)


def find_created_name(entry: AuditEntry) -> str | None:
    """Return None unless `entry` is a request to create a token."""
    match = _NAME_FIELD_PATTERN.search(entry.details) if entry.operation == "create_token" else None
    return match[1] if match else None


def list_descendants(
    tokens: Sequence[TokenInfo], ancestor_ids: Collection[str], entries: Iterable[AuditEntry]
) -> list[TokenInfo]:
    """Return those of `tokens`, oldest first, that were created with an ancestor, directly or through others.

    A token without `creator_id` descends from the actor of its creation in the audit log's `entries`. Without
    that entry, it descends from the latest owners named `created_by`, in its federation and in the cluster.
    """
    creations: dict[tuple[str | None, str | None, str], list[AuditEntry]] = {}
    needs_entries = any(not each.creator_id and each.created_by != ADMIN_TOKEN_NAME for each in tokens)
    for entry in entries if needs_entries else ():
        if (name := find_created_name(entry)) is not None:
            creations.setdefault((entry.actor, entry.federation, name), []).append(entry)
    lineage_ids: set[str | None] = set(ancestor_ids)
    owner_ids: dict[tuple[str | None, str], str] = {}
    descendants = []
    for token in tokens:
        logged = creations.get((token.created_by, token.federation, token.name), [])
        logged = [each for each in logged if each.time_s <= token.created_at_s]
        if token.creator_id or logged:
            creator_ids = [token.creator_id or max(logged, key=lambda each: each.entry_id).token_id]
        else:
            creator_ids = [owner_ids.get((each, token.created_by)) for each in (None, token.federation)]
        if token.token_id not in lineage_ids and not lineage_ids.isdisjoint(creator_ids):
            lineage_ids.add(token.token_id)
            descendants.append(token)
        if token.role == "owner":
            owner_ids[token.federation, token.name] = token.token_id
    return descendants
