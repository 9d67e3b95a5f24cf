"""Finds the client tokens that named tokens have issued. Only the audit log records their issuers."""

from collections.abc import Callable, Collection, Iterable

from fedkin.protocol.archive import PendingChanges
from fedkin.protocol.audit_log import AuditEntry
from fedkin.protocol.errors import AuthenticationError, ConflictError, InvalidRequestError, NotFoundError
from fedkin.protocol.tokens import TokenInfo, find_created_name

_REFUSAL_CODES = {
    each.code for each in (AuthenticationError, ConflictError, InvalidRequestError, NotFoundError)
}

ClientIds = dict[str, list[str]]
"""By federation."""
SelectValidIds = Callable[[str, str, set[str]], set[str] | None]
"""Takes a federation's name, its `origin_id` and client ids, and returns those that have a token. None means
that the federation has moved or is deleted. An empty `origin_id` matches any."""


class TokenRevocationStatus(PendingChanges, frozen=True):
    """The clients whose tokens the holder of a revoked named token may have kept, by federation."""

    issued_client_ids: ClientIds
    """Their tokens stay valid until they are rotated or revoked. A list is empty once all of them are."""
    moved_client_ids: ClientIds
    """Of federations that have moved. Only their new cluster knows whether a token is valid."""


def list_issued_clients(
    token: TokenInfo,
    descendants: Iterable[TokenInfo],
    tokens: Collection[TokenInfo],
    entries: Iterable[AuditEntry],
    select_valid_ids: SelectValidIds,
) -> tuple[ClientIds, ClientIds]:
    """Return the fields of `TokenRevocationStatus` for the revoked `token` and its `descendants`.

    A client is listed until its revocation, or a rotation by another token. A renewal ends nothing.
    Those of `tokens` that have the same name count too, since no command can name an earlier one.
    A token that the cluster has dropped from `tokens` is recognized by its name.
    """
    namesakes = (each for each in tokens if (each.name, each.federation) == (token.name, token.federation))
    token_ids = {each.token_id for each in (*namesakes, *descendants)}
    listed_ids, names = {None, *(each.token_id for each in tokens)}, {(token.name, token.federation)}
    logged_ids, moved_keys = dict[tuple[str, str], set[str]](), set()
    for entry in entries:
        key = entry.federation or "", entry.origin_id
        if entry.outcome in _REFUSAL_CODES:
            continue
        is_own = entry.token_id in token_ids or (
            entry.token_id not in listed_ids
            and not names.isdisjoint([(entry.actor, None), (entry.actor, entry.federation)])
        )
        if is_own and (name := find_created_name(entry)):
            names.add((name, entry.federation))
        elif entry.operation == "change_phase" and entry.has_detail("phase", "moved"):
            moved_keys.add(key)
        elif entry.operation == "set_credentials" and is_own:
            logged_ids.setdefault(key, set()).update(entry.client_ids)
        elif (entry.operation, entry.outcome) == ("set_credentials", "ok") and entry.has_detail(
            "replace", True
        ):
            logged_ids.get(key, set()).difference_update(entry.client_ids)
    issued_ids, moved_ids = ClientIds(), ClientIds()
    for (federation, origin_id), client_ids in logged_ids.items():
        if (valid_ids := select_valid_ids(federation, origin_id, client_ids)) is not None:
            issued_ids[federation] = sorted(valid_ids.union(issued_ids.get(federation, ())))
        elif client_ids and (federation, origin_id) in moved_keys:
            moved_ids[federation] = sorted(client_ids)
    return issued_ids, moved_ids
