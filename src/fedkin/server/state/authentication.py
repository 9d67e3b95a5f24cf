"""Checks clients' tokens against the credentials in the ledger."""

import hmac
import time

from msgspec import Struct
from msgspec.structs import replace

from fedkin.ledger.state import Client, Federation
from fedkin.protocol.errors import (
    AuthenticationError,
    InvalidRequestError,
    NotFoundError,
    TokenExpiredError,
    UnavailableError,
    UploadRefusedError,
)
from fedkin.protocol.names import hash_token, validate_name
from fedkin.protocol.renewal import MAX_PRESENTED_TOKEN_COUNT, get_token_time_ms
from fedkin.protocol.schema import Schema
from fedkin.protocol.shapes import Shapes
from fedkin.protocol.tokens import NAMED_TOKEN_PREFIX
from fedkin.server.state.context import NodeContext
from fedkin.server.state.federations import FederationRuntime
from fedkin.server.state.phases import (
    check_active,
    check_not_moved,
    check_not_restoring,
    check_rehearsal_token,
    get_time_ms,
)

MAX_RENEWAL_DELAY_S = 365 * 86_400.0
"""How long after its expiry a token of an inactive client can still be renewed."""


class Caller(Struct, frozen=True):
    """An authenticated request for one client's resources."""

    federation: str
    client_id: str
    shapes: Shapes
    credential_generation: int | None
    """None for the administrator."""
    import_position: int = 0
    """Distinguishes the federation from one that is later restored under its name."""
    waited_s: float = 0.0
    """The time that authentication waited for the ledger, which counts toward the request's deadline."""
    token_hash: str | None = None
    """None for the administrator."""
    base_version: int = 0
    """The version that an upload was trained from."""
    is_renewal_due: bool = False

    @property
    def schema(self) -> Schema:
        """That of the newest shape, which bounds the sizes of all others."""
        return self.shapes.get_schema(self.shapes.newest_index)


def try_authenticate(context: NodeContext, federation: str, client_id: str, token: str) -> Caller | None:
    """Return None if this node's state rejects the credential, which may be newer than that state."""
    validate_name("federation", federation)
    validate_name("client_id", client_id)
    context.check_serving()
    try:
        caller = _find_caller(context, federation, client_id, token)
    except (AuthenticationError, UploadRefusedError):
        return None
    check_active(context.state.federations[federation])
    return caller


async def authenticate(context: NodeContext, federation: str, client_id: str, token: str) -> Caller:
    if caller := try_authenticate(context, federation, client_id, token):
        return caller
    started_at = time.monotonic()
    await context.ledger.wait_until_current()
    caller = _find_caller(context, federation, client_id, token)
    check_active(context.state.federations[federation])
    return replace(caller, waited_s=time.monotonic() - started_at)


async def authenticate_renewal(context: NodeContext, name: str, client_id: str, header: str) -> Caller:
    """Accept any of the tokens in `header`, even if it has expired, linearizably."""
    tokens = split_tokens(header)
    context.check_serving()
    await context.ledger.wait_until_current()
    federation = context.state.federations.get(name)
    token_hash = federation.get_credential(client_id).token_hash if federation else None
    matches = [each for each in tokens if hmac.compare_digest(hash_token(each), token_hash or "")]
    caller = _find_caller(context, name, client_id, (matches or tokens)[0], allows_expired=True)
    check_active(context.state.federations[name])
    return caller


def split_tokens(header: str) -> list[str]:
    if len(tokens := header.split() or [header]) > MAX_PRESENTED_TOKEN_COUNT:
        raise InvalidRequestError(
            f"Authorization has {len(tokens)} tokens; the limit is {MAX_PRESENTED_TOKEN_COUNT}"
        )
    return tokens


async def find_admin_caller(context: NodeContext, name: str, client_id: str) -> Caller:
    """Return the caller of a request whose role permits it to read the client's resources."""
    context.check_serving()
    started_at, federation = time.monotonic(), context.state.federations.get(name)
    if not federation or client_id not in federation.clients:
        await context.ledger.wait_until_current()
    runtime = context.registry.get_runtime(name)
    if client_id not in runtime.federation.clients:
        raise NotFoundError(f"client {client_id!r} is not enrolled in federation {name!r}")
    if runtime.federation.lifecycle.phase == "importing":
        check_active(runtime.federation)
    return replace(_create_caller(runtime, client_id, None, None), waited_s=time.monotonic() - started_at)


def get_client(context: NodeContext, caller: Caller) -> tuple[FederationRuntime, Client]:
    """Return the caller's current state, unless its credential has changed since authentication."""
    runtime = context.registry.runtimes.get(caller.federation)
    if not runtime or runtime.federation.lifecycle.import_position != caller.import_position:
        if runtime:
            check_active(runtime.federation)  # A restore has replaced it during the request.
            restored = runtime.federation.clients.get(caller.client_id)
            if restored and caller.token_hash in (None, restored.token_hash):
                raise UploadRefusedError(f"federation {caller.federation!r} was replaced during the request")
        if caller.federation in context.state.cluster.locations:
            raise UnavailableError(f"federation {caller.federation!r} has moved during the request")
        error_type = NotFoundError if caller.credential_generation is None else AuthenticationError
        raise error_type(f"federation {caller.federation!r} was deleted")
    if caller.credential_generation is not None and runtime.federation.lifecycle.phase == "moved":
        raise UnavailableError(f"federation {caller.federation!r} has moved during the request")
    client = runtime.federation.clients[caller.client_id]
    is_replaced = caller.token_hash not in (None, client.token_hash)
    if is_replaced or caller.credential_generation not in (None, client.credential_generation):
        raise AuthenticationError(f"the token of client {caller.client_id!r} was rotated, renewed or revoked")
    return runtime, client


def _find_caller(
    context: NodeContext, federation: str, client_id: str, token: str, *, allows_expired: bool = False
) -> Caller:
    if token.startswith(NAMED_TOKEN_PREFIX):
        raise AuthenticationError("this route needs a client's token, and not a named token")
    runtime = context.registry.runtimes.get(federation)
    client = runtime.federation.clients.get(client_id) if runtime else None
    if client and not hmac.compare_digest(hash_token(token), client.token_hash or ""):
        client = None
    if runtime:
        check_rehearsal_token(runtime.federation, client.credential_time_ms if client else 0)
    check_not_moved(context.state, federation)
    if not runtime or not client:
        check_not_restoring(context.state, federation, context.config.replaces_cluster)
        raise AuthenticationError(
            f"the token is not valid for client {client_id!r} of federation {federation!r}: "
            "it is wrong, replaced or revoked, the client is not enrolled, or the federation was deleted"
        )
    is_renewal_due = False
    if lifetime_s := runtime.federation.settings.token_lifetime_s:
        time_ms = get_token_time_ms(token)
        age_s = (get_time_ms() - (_get_issue_time_ms(client) if time_ms is None else time_ms)) / 1000
        max_age_s = lifetime_s + MAX_RENEWAL_DELAY_S
        if age_s >= max_age_s and _get_inactivity_s(runtime.federation, client) >= max_age_s:
            raise AuthenticationError(
                f"the token of client {client_id!r} has expired over a year ago, and cannot be renewed: an "
                "operator must run 'fedkin client rotate'"
            )
        if age_s >= lifetime_s and not allows_expired:
            raise TokenExpiredError(
                f"the token of client {client_id!r} is older than token_lifetime_s, {lifetime_s:g}: renew it "
                "with PUT /token, as the client library does"
            )
        is_renewal_due = time_ms is None or age_s >= lifetime_s / 2
    return _create_caller(runtime, client_id, client.credential_generation, client.token_hash, is_renewal_due)


def _get_issue_time_ms(client: Client) -> int:
    """An enrollment during a suspension has no time, so it counts from the resumption's floor."""
    mark = client.restore_mark
    return client.credential_time_ms or (mark.sequence_floor if mark and mark.is_enrolled_later else 0)


def _get_inactivity_s(federation: Federation, client: Client) -> float:
    """A token can be old in an active client: after a restore, or when `token_lifetime_s` is first set."""
    upload_time_ms = 1000 * upload.received_at_s if (upload := client.upload) else 0
    time_ms = max(upload_time_ms, client.credential_time_ms, federation.lifecycle.history_start_ms)
    return (get_time_ms() - time_ms) / 1000 if time_ms else 0.0


def _create_caller(
    runtime: FederationRuntime,
    client_id: str,
    generation: int | None,
    token_hash: str | None,
    is_renewal_due: bool = False,
) -> Caller:
    federation = runtime.federation
    return Caller(
        federation.name,
        client_id,
        runtime.shapes,
        generation,
        federation.lifecycle.import_position,
        token_hash=token_hash,
        is_renewal_due=is_renewal_due,
    )
