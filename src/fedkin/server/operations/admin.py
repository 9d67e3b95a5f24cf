"""An administrator's operations on federations. Each one can be retried."""

import asyncio
import os
import secrets
from collections.abc import Callable, Sequence

import msgspec

from fedkin.attention import validate_settings
from fedkin.ledger.outcomes import Verdict
from fedkin.ledger.records import (
    DeletionRecord,
    FederationRecord,
    InitialChunkRecord,
    Record,
    SettingsRecord,
    create_attempt_id,
)
from fedkin.ledger.state import Federation
from fedkin.protocol.errors import (
    ConflictError,
    InvalidRequestError,
    PreconditionRequiredError,
    UnavailableError,
)
from fedkin.protocol.int8 import create_schema
from fedkin.protocol.messages import MAX_CATALOG_FINGERPRINT_COUNT, FederationInfo, FederationSettings, Shape
from fedkin.protocol.names import validate_name
from fedkin.protocol.schema import (
    MAX_INITIAL_HEADER_BYTES,
    Buffer,
    Bytes,
    Schema,
    compute_digest,
    load_parameters,
)
from fedkin.protocol.statistics import match_statistic_patterns
from fedkin.protocol.transfer import MIN_BACKFILL_UPLOAD_COUNT, Branch
from fedkin.server.operations.preconditions import Precondition, check_generation, create_repetition_error
from fedkin.server.state.context import NodeContext
from fedkin.server.state.phases import check_not_moved, get_time_ms

MAX_FEDERATION_COUNT = 4096
_CHUNK_BYTES = 512 * 2**10


class AdminService:
    def __init__(self, context: NodeContext) -> None:
        self._context = context

    async def create_federation(
        self, name: str, body: Buffer, settings: FederationSettings
    ) -> FederationInfo:
        """Create a federation, or return it if it exists with the same initial parameters and settings."""
        validate_name("federation", name)
        validate_settings(settings)
        schema, payload, digest = await asyncio.to_thread(parse_initial_parameters, body)
        await asyncio.to_thread(create_schema, settings.encoding, schema, payload)  # Checks the tensor names.
        await asyncio.to_thread(match_statistic_patterns, schema, settings.running_statistics or ())
        await self.wait_until_current()
        if name in self._context.state.cluster.deleted_federations:
            raise ConflictError(f"federation {name!r} was deleted, and its name cannot be used again")
        if name not in self._context.state.federations:
            sketch_seed = os.environ.get("FEDKIN_SKETCH_SEED", secrets.token_hex(16))[:64]
            await self.commit_creation(name, schema, payload, settings, secrets.token_hex(16), sketch_seed)
        info = _describe_federation(self._context.registry.get_runtime(name).federation)
        first = info.list_shapes()[0]
        if (first.tensors, first.initial_digest, info.settings) != (schema.tensors, digest, settings):
            raise ConflictError(
                f"federation {name!r} already exists with other initial parameters or settings"
            )
        return info

    async def commit_creation(
        self,
        name: str,
        schema: Schema,
        payload: Bytes,
        settings: FederationSettings,
        origin_id: str,
        sketch_seed: str,
        source_id: str | None = None,
        deletions: Sequence[DeletionRecord] = (),
        branches: Sequence[Branch] = (),
        earlier_shapes: Sequence[Shape] = (),
        source_endpoints: Sequence[str] = (),
        skipped_claim_index: int | None = None,
    ) -> None:
        """`deletions` share the creation's entry, so that no client finds the name deleted in between."""
        context = self._context
        if len(context.state.federations) - len(deletions) >= MAX_FEDERATION_COUNT:
            raise _create_federation_limit_error()
        digest = await asyncio.to_thread(compute_digest, payload)
        tensor_list, shape_list = map(msgspec.msgpack.encode, (schema.tensors, earlier_shapes))
        attempt_id = await self.commit_chunks(b"".join([tensor_list, shape_list, payload.data]))
        old = context.state.federations.get(name)
        record = FederationRecord(
            attempt_id,
            name,
            [],
            digest,
            settings,
            MAX_FEDERATION_COUNT,
            source_id,
            origin_id,
            get_time_ms(),
            list(branches),
            len(tensor_list),
            len(shape_list),
            bool(deletions and old and _is_replacement(old, source_id)),
            list(source_endpoints),
            sketch_seed,
            skipped_claim_index,
        )
        deletions = [msgspec.structs.replace(each, creation_attempt_id=attempt_id) for each in deletions]
        *deletion_outcomes, outcome = await context.ledger.commit_all([*deletions, record])
        if any(each.verdict is Verdict.ATTEMPT_EXPIRED for each in deletion_outcomes):
            raise UnavailableError(f"the replacement of federation {name!r} has expired, and changed nothing")
        if any(each.verdict is Verdict.CREDENTIAL_CHANGED for each in deletion_outcomes):
            raise _create_credential_conflict(name, "replaced")
        if outcome.verdict is Verdict.LIMIT_REACHED:
            raise _create_federation_limit_error()
        if name not in context.state.federations:
            raise UnavailableError(f"the ledger rejected the federation: {outcome.verdict.value}")

    async def commit_chunks(self, content: bytes) -> bytes:
        """Return the attempt id under which a later record finds `content`."""
        attempt_id = create_attempt_id(self._context.state.cluster.position)
        for offset in range(0, len(content), _CHUNK_BYTES):
            chunk = content[offset : offset + _CHUNK_BYTES]
            await self.commit_record(InitialChunkRecord(attempt_id, offset, chunk))
        return attempt_id

    async def delete_federation(
        self, name: str, precondition: Precondition, credential_time_ms: int | None = None
    ) -> None:
        """Delete a federation with all of its data, unless it was deleted already."""
        await self.wait_until_current()
        if name not in self._context.state.cluster.deleted_federations:
            federation = self._context.registry.get_runtime(name).federation
            precondition.check_history(self._context, federation)
            if federation.lifecycle.is_name_reused and not precondition.history_id:
                raise create_repetition_error(
                    f"federation {name!r} was deleted and then restored or imported", "history_id"
                )
            check_generation(
                f"the phase of federation {name!r}", federation.lifecycle.generation, precondition.generation
            )
            if credential_time_ms not in (None, federation.lifecycle.credential_time_ms):
                raise _create_credential_conflict(name, "deleted")
            cluster = self._context.state.cluster
            if name in cluster.pending_moves and federation.table.upload_count >= MIN_BACKFILL_UPLOAD_COUNT:
                raise ConflictError(
                    f"the destination of federation {name!r} may still lack old uploads: repeat the move. If "
                    "the destination is lost, run 'fedkin federation suspend' here first"
                )
            record = create_deletion_record(federation)
            await self.commit_record(
                msgspec.structs.replace(record, expected_credential_time_ms=credential_time_ms)
            )

    async def list_federations(self) -> list[FederationInfo]:
        await self.wait_until_current()
        return [
            _describe_federation(federation)
            for _, federation in sorted(self._context.state.federations.items())
        ]

    async def get_federation(self, name: str) -> FederationInfo:
        return _describe_federation(await self.read_federation(name))

    async def get_initial_parameters(self, name: str) -> bytes:
        """Return a safetensors file."""
        definition = (await self.read_federation(name)).definition
        return Schema(definition.tensors).header + definition.initial_payload

    async def update_settings(
        self,
        name: str,
        change: Callable[[FederationSettings], FederationSettings],
        precondition: Precondition,
        requested_names: Sequence[str],
    ) -> FederationInfo:
        """Apply `change` to the current settings. The ledger rejects the result if they change meanwhile."""
        federation = await self.read_changeable_federation(name, precondition)
        settings = change(federation.settings)
        validate_settings(settings)
        if settings.encoding != federation.settings.encoding:
            raise InvalidRequestError(
                f"encoding is fixed at creation: federation {name!r} has {federation.settings.encoding!r}. "
                f"Create another federation to use {settings.encoding!r}"
            )
        if settings.running_statistics != federation.settings.running_statistics:
            raise InvalidRequestError("running_statistics is fixed at creation. Create another federation")
        _check_catalog_extension(federation.settings, settings)
        if not (precondition.history_id and precondition.generation is not None):
            _check_retention_kept(federation.settings, settings)
        generation = federation.settings_generation
        if settings != federation.settings or precondition.generation in (None, generation):
            check_generation(f"a setting of federation {name!r}", generation, precondition.generation)
            await self.commit_record(
                SettingsRecord(
                    name, generation, settings, federation.lifecycle.history_key, list(requested_names)
                )
            )
        return _describe_federation(federation)

    async def read_changeable_federation(self, name: str, precondition: Precondition) -> Federation:
        """A pause is short, so it is left to the ledger's retryable verdict."""
        federation = await self.read_federation(name)
        check_not_moved(self._context.state, name)
        if federation.lifecycle.phase == "importing":
            # A move's source sends its callers here before the activation, so they must be told to retry.
            raise UnavailableError(f"federation {name!r} cannot be changed until its import is complete")
        precondition.check_history(self._context, federation)
        return federation

    async def wait_until_current(self) -> None:
        self._context.check_serving()
        await self._context.ledger.wait_until_current()

    async def read_federation(self, name: str) -> Federation:
        await self.wait_until_current()
        return self._context.registry.get_runtime(name).federation

    async def commit_record(self, *records: Record) -> None:
        """Commit `records` in one entry."""
        for outcome in await self._context.ledger.commit_all(records):
            if outcome.verdict is not Verdict.APPLIED:
                raise UnavailableError(f"the ledger rejected the change: {outcome.verdict.value}")


def create_deletion_record(federation: Federation) -> DeletionRecord:
    lifecycle = federation.lifecycle
    return DeletionRecord(federation.name, lifecycle.import_position, lifecycle.phase, lifecycle.history_key)


def _is_replacement(old: Federation, source_id: str | None) -> bool:
    """An import that starts again, or repeats an unresumed one of the same backup, replaces no more."""
    lifecycle = old.lifecycle
    is_repetition = (
        lifecycle.imported and lifecycle.imported.source_id == source_id and lifecycle.generation == 1
    )
    return lifecycle.is_replacement or not (
        lifecycle.phase == "importing" or (lifecycle.phase == "suspended" and is_repetition)
    )


def _create_credential_conflict(name: str, action: str) -> ConflictError:
    return ConflictError(
        f"federation {name!r} was not {action}, because its credentials have changed meanwhile: "
        "repeat the command"
    )


def _create_federation_limit_error() -> InvalidRequestError:
    return InvalidRequestError(f"the cluster has reached its limit of {MAX_FEDERATION_COUNT} federations")


def parse_initial_parameters(body: Buffer) -> tuple[Schema, Bytes, str]:
    parameters = load_parameters(bytes(body), MAX_INITIAL_HEADER_BYTES)
    schema = Schema.from_parameters(parameters)
    payload = schema.pack(parameters)
    schema.check_finite(payload)
    return schema, payload, compute_digest(payload)


def _check_catalog_extension(current: FederationSettings, changed: FederationSettings) -> None:
    """Refuse all but appending one fingerprint, so that two extensions of one catalog cannot both succeed."""
    old, new = current.catalog_fingerprints or (), changed.catalog_fingerprints or ()
    if any(each not in old and each != each.strip() for each in new):
        raise InvalidRequestError(
            "a catalog fingerprint ends with a line break: expected 80 hexadecimal digits"
        )
    if new not in (old, (*old, *new[-1:])[-MAX_CATALOG_FINGERPRINT_COUNT:]):
        raise ConflictError("catalog_fingerprints must be the current entries and at most one more")


def _check_retention_kept(current: FederationSettings, changed: FederationSettings) -> None:
    """A delayed copy of an old request has the same bytes as a new one, and expired data cannot return."""
    for name in ("upload_retention_s", "history_retention_s"):
        if getattr(changed, name) < getattr(current, name):
            raise PreconditionRequiredError(
                f"a shorter {name} deletes data, so pass history_id and generation: the history_id and the "
                "settings_generation of the federation's /phase"
            )


def _describe_federation(federation: Federation) -> FederationInfo:
    definition = federation.definition
    return FederationInfo(
        definition.name,
        definition.tensors,
        definition.initial_digest,
        federation.settings,
        len(federation.clients),
        federation.lifecycle.phase,
        definition.earlier_shapes,
    )
