"""Checks clients' tokens against the credentials in the ledger."""

import hmac
import time
from dataclasses import dataclass, replace

from fedkin.ledger.state import Client
from fedkin.protocol.errors import AuthenticationError, NotFoundError, UnavailableError, UploadRefusedError
from fedkin.protocol.names import hash_token, validate_name
from fedkin.protocol.schema import Schema
from fedkin.server.state.context import NodeContext
from fedkin.server.state.federations import FederationRuntime
from fedkin.server.state.phases import check_active, check_not_moved, check_not_restoring


@dataclass(frozen=True)
class Caller:
    """An authenticated request for one client's resources."""

    federation: str
    client_id: str
    schema: Schema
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
        error_type = NotFoundError if caller.credential_generation is None else AuthenticationError
        raise error_type(f"federation {caller.federation!r} was deleted")
    if caller.credential_generation is not None and runtime.federation.lifecycle.phase == "moved":
        raise UnavailableError(f"federation {caller.federation!r} has moved during the request")
    client = runtime.federation.clients[caller.client_id]
    if caller.credential_generation not in (None, client.credential_generation):
        raise AuthenticationError(f"the token of client {caller.client_id!r} was rotated or revoked")
    return runtime, client


def _find_caller(context: NodeContext, federation: str, client_id: str, token: str) -> Caller:
    check_not_moved(context.state, federation)
    runtime = context.registry.runtimes.get(federation)
    client = runtime.federation.clients.get(client_id) if runtime else None
    if not runtime or not client or not hmac.compare_digest(hash_token(token), client.token_hash or ""):
        check_not_restoring(context.state, federation, context.config.replaces_cluster)
        raise AuthenticationError(
            f"the token is not valid for client {client_id!r} of federation {federation!r}: "
            "it is wrong or revoked, the client is not enrolled, or the federation was deleted"
        )
    return _create_caller(runtime, client_id, client.credential_generation, client.token_hash)


def _create_caller(
    runtime: FederationRuntime, client_id: str, generation: int | None, token_hash: str | None
) -> Caller:
    federation = runtime.federation
    return Caller(
        federation.name,
        client_id,
        runtime.schema,
        generation,
        federation.lifecycle.import_position,
        token_hash=token_hash,
    )
