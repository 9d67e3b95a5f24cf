"""Describes a request for the audit log."""

from contextlib import suppress
from typing import Any

import msgspec

from fedkin.ledger.rules.tokens import find_descendants
from fedkin.ledger.state import LedgerState
from fedkin.protocol.admin import MAX_CREDENTIAL_COUNT
from fedkin.protocol.audit_log import AuditEntry, EntryKind
from fedkin.protocol.transfer import MSGPACK_TYPE
from fedkin.server.http.exchange import Request
from fedkin.server.http.routing import Route
from fedkin.server.state.principals import Principal

_MAX_DETAILS_LENGTH = 16 * 2**10
_MAX_NAME_LENGTH = 64
_CLIENT_FIELDS = ("token_hashes", "states", "expected_times_ms")
"""The fields of request bodies whose keys are client ids."""
_OMITTED_FIELDS = {
    *("federation", "client_id", "token_hash", "expected_generations", "confirm"),
    *("history_id", "generation", "should_wait", "is_logged", *_CLIENT_FIELDS),
}


def classify_route(route: Route) -> EntryKind | None:
    """Return None for a route that changes nothing and returns no parameters, or is a client's."""
    if route.access == "client_renewal":
        return None
    if route.method == "GET":
        return "download" if route.response_type in (bytes, MSGPACK_TYPE) else None
    return "download" if "/export" in route.path else "change"


def create_entry(request: Request, kind: EntryKind, operation: str, node_index: int) -> AuditEntry:
    """Return an entry without an actor. `AuditWriter` assigns its id and time."""
    return AuditEntry(
        entry_id=0,
        time_s=0.0,
        kind=kind,
        actor=None,
        address=request.get_peer_address(),
        node_index=node_index,
        operation=operation,
    )


def describe_request(
    entry: AuditEntry, request: Request, principal: Principal, json_body: bytes, state: LedgerState
) -> AuditEntry:
    """The request is not validated yet, so each text is truncated."""
    fields: dict[str, Any] = {}
    with suppress(msgspec.DecodeError, UnicodeError, RecursionError):
        fields = msgspec.json.decode(json_body, type=dict[str, Any])
    fields |= request.parameters
    client_ids = [request.parameters["client_id"]] if "client_id" in request.parameters else []
    for name in _CLIENT_FIELDS:
        if isinstance(fields.get(name), dict):
            client_ids += fields[name]
    if isinstance(selection := fields.get("target"), dict) and isinstance(selection.get("client_ids"), list):
        client_ids += [each for each in selection["client_ids"] if isinstance(each, str)]
    if isinstance(fields.get("like"), str):
        client_ids.append(fields["like"])
    for token in state.cluster.tokens.values() if "token_id" in request.parameters else ():
        if token.token_id == fields["token_id"] and principal.can_see(token.federation):
            fields |= {"name": token.name, "federation": token.federation}
            if descendants := find_descendants(state, [token]):
                fields["descendants"] = [each.name for each in descendants]
    federation = principal.federation or fields.get("federation")
    target = state.federations.get(federation) if isinstance(federation, str) else None
    details = {name: value for name, value in fields.items() if name not in _OMITTED_FIELDS}
    return msgspec.structs.replace(
        entry,
        actor=principal.name,
        token_id=principal.token_id or None,
        forwarded_for=request.headers.get("x-forwarded-for", "")[-2 * _MAX_NAME_LENGTH :] or None,
        federation=federation[: _MAX_NAME_LENGTH + 1] if isinstance(federation, str) else None,
        origin_id=target.lifecycle.origin_id if target else principal.origin_id,
        client_ids=[each[: _MAX_NAME_LENGTH + 1] for each in client_ids[: MAX_CREDENTIAL_COUNT + 1]],
        details=msgspec.json.encode(details).decode()[:_MAX_DETAILS_LENGTH] if details else "",
    )
