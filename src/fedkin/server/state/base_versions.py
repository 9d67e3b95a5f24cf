"""Refuses uploads that were trained from a replaced model. The state machine checks the base version again.

A client that states no base version is taken to have the last model that it has read, but none above the
version floor that it states.
"""

import time

from msgspec.structs import replace

from fedkin.ledger.client_row import RefusedUpload
from fedkin.ledger.outcomes import Verdict
from fedkin.ledger.records import ModelReadRecord, RefusalRecord
from fedkin.ledger.sequences import contains_sequence
from fedkin.ledger.state import Client, Federation
from fedkin.protocol.errors import (
    InvalidUploadError,
    ModelReplacedError,
    OutcomeUnknownError,
    OverloadedError,
    UnavailableError,
    UploadRefusedError,
)
from fedkin.protocol.schema import Buffer, compute_digest
from fedkin.server.runtime.offload import run_kernel
from fedkin.server.state.authentication import Caller, get_client
from fedkin.server.state.context import NodeContext

_MAX_HOLD_S = 60.0
"""A few clients whose inputs are unreadable must not keep the others waiting."""


async def check_base_version(
    context: NodeContext, caller: Caller, sequence: int, stated_version: int | None, min_version: int
) -> Caller:
    """Return `caller` with the base version for the upload's record. A retry of a saved upload passes."""
    runtime, client = get_client(context, caller)
    # A readmission has a new token, so this node knows the erasure.
    if not (client.min_base_version or stated_version or client.erasure_floor):
        return caller
    if client.is_fenced or _is_replaced(client, stated_version, min_version):
        started_at = time.monotonic()
        try:  # This node may lack the client's read, or the end of its fence.
            await context.ledger.wait_until_current()
        except UnavailableError as error:
            is_saved = contains_sequence(client.used_sequences, sequence)
            raise (OutcomeUnknownError if is_saved else UploadRefusedError)(str(error)) from error
        caller = replace(caller, waited_s=caller.waited_s + time.monotonic() - started_at)
        runtime, client = get_client(context, caller)
    base_version = _get_base_version(client, stated_version, min_version)
    if not contains_sequence(client.used_sequences, sequence):
        if _is_replaced(client, stated_version, min_version) and not client.is_fenced:
            raise _create_refusal(client, sequence)
        if client.is_fenced or _is_held(runtime.federation, client, context.state.cluster.clock_s):
            raise OverloadedError(f"federation {caller.federation!r} is being rolled back")
    return replace(caller, base_version=base_version)


async def record_model_read(context: NodeContext, caller: Caller, client: Client, version: int) -> None:
    """Call it before a client gets its current model. Raises `UnavailableError`."""
    if not client.has_unread_rollback or version < client.min_base_version or not caller.token_hash:
        return
    history = context.registry.get_runtime(caller.federation).federation.lifecycle.history_key
    try:
        outcome = await context.ledger.commit(
            ModelReadRecord(caller.federation, history, client.client_id, version)
        )
    except OutcomeUnknownError as error:
        raise UnavailableError(str(error)) from error
    if outcome.verdict is Verdict.NOT_ACTIVE:
        raise UnavailableError(outcome.verdict.value)


async def check_refusals(
    context: NodeContext,
    caller: Caller,
    sequence: int,
    body: Buffer,
    returns_model: bool,
    *,
    is_replaced: bool,
) -> None:
    """Raise if an upload without a base version `is_replaced`, or has been refused before the client's read.

    A client that does not know `ModelReplacedError` asks for the receipt of its pending upload before every
    read. So the second such request gets `InvalidUploadError`, after which every client drops the upload.
    """
    client = get_client(context, caller)[1]
    refusals = {each.digest: each for each in client.refused_uploads if each.sequence == sequence}
    is_admitted = contains_sequence(client.used_sequences, sequence) or _has_kept_model(client, sequence)
    if not is_replaced and (is_admitted or not refusals):
        return
    try:
        digest = await run_kernel(len(body), lambda: compute_digest(caller.shapes.parse_body(body)[1]))
    except InvalidUploadError:
        digest = ""
    if not (refusal := refusals.get(digest)) and not is_replaced:
        return
    error = _create_refusal(client, sequence)
    if refusal and refusal.was_receipt_refused and not returns_model:
        raise InvalidUploadError(str(error))
    if digest and not (refusal and returns_model):
        await _record_refusal(context, caller, RefusedUpload(sequence, digest, not returns_model))
    raise error


async def _record_refusal(context: NodeContext, caller: Caller, refused: RefusedUpload) -> None:
    runtime, client = get_client(context, caller)
    history, generation = runtime.federation.lifecycle.history_key, client.credential_generation
    try:
        outcome = await context.ledger.commit(
            RefusalRecord(caller.federation, history, client.client_id, generation, *refused)
        )
    except (OutcomeUnknownError, UnavailableError) as error:
        raise UploadRefusedError(str(error)) from error
    if outcome.verdict is not Verdict.APPLIED:
        raise UploadRefusedError(outcome.verdict.value)


def _has_kept_model(client: Client, sequence: int) -> bool:
    """Whether the last rollback has copied the model of the last sync, so a new training can be equal."""
    if not client.replacements:
        return False
    *earlier, last = client.replacements
    return (
        (last.kind, last.is_exact, last.is_initial) == ("rollback", True, False)
        and last.source_version + 1 == last.version == client.version
        and all(each.sequence < last.sequence for each in earlier)
        and sequence > client.highest_sequence
    )


def _create_refusal(client: Client, sequence: int) -> ModelReplacedError:
    cause = "an erasure" if client.first_valid_version == client.erasure_floor else "a rollback"
    return ModelReplacedError(
        f"{cause} has replaced the models of client {client.client_id!r} before version "
        f"{client.first_valid_version}, so upload {sequence} is refused: train from the current model, "
        "and use a new sequence"
    )


def _is_replaced(client: Client, stated_version: int | None, min_version: int) -> bool:
    """Version 0 holds nothing of the client, so an erasure does not replace it."""
    is_version_0 = stated_version == 0 or client.erasure_floor <= 1
    floor = client.min_base_version if is_version_0 else client.first_valid_version
    return _get_base_version(client, stated_version, min_version) < floor


def _get_base_version(client: Client, stated_version: int | None, min_version: int) -> int:
    if stated_version is not None:
        return stated_version
    is_unread = client.has_unread_rollback or client.is_fenced
    return 0 if is_unread else min(client.first_valid_version, min_version)


def _is_held(federation: Federation, client: Client, clock_s: float) -> bool:
    """Until a rollback ends, too few of its clients are neighbors again for a good blend."""
    if not (job := federation.lifecycle.pending_rollback) or clock_s > job.started_at_s + _MAX_HOLD_S:
        return False
    return any(each.round_id >= job.start_round_id for each in client.replacements[-1:])
