"""Extends a federation's model. See journal/extensions.md."""

import asyncio

import msgspec

from fedkin.ledger.records import ExtensionRecord
from fedkin.ledger.rules.validation import check_definition
from fedkin.ledger.state import Federation, FederationDefinition
from fedkin.protocol.messages import FederationInfo, FederationSettings
from fedkin.protocol.schema import Buffer, Bytes, Schema, compute_digest
from fedkin.protocol.shapes import check_extension, fill_parameters
from fedkin.server.operations.admin import AdminService, parse_initial_parameters
from fedkin.server.operations.preconditions import Precondition, check_generation, report_partial_change


async def extend_federation(
    admin: AdminService, name: str, body: Buffer, precondition: Precondition
) -> FederationInfo:
    """Add what the safetensors `body` has beyond the newest shape. If it has that shape, change nothing."""
    schema, payload, _ = await asyncio.to_thread(parse_initial_parameters, body)
    federation = await admin.read_changeable_federation(name, precondition)
    if schema.tensors != federation.definition.tensors:
        generation = federation.settings_generation
        check_generation(
            f"a setting or the shape of federation {name!r}", generation, precondition.generation
        )
        await _commit_extension(admin, federation, schema, payload)
        with report_partial_change():
            return await admin.get_federation(name)
    return await admin.get_federation(name)


async def _commit_extension(
    admin: AdminService, federation: Federation, schema: Schema, payload: Bytes
) -> None:
    """The record names the state at the call."""
    generation, history = federation.settings_generation, federation.lifecycle.history_key
    payload, digest = await asyncio.to_thread(
        _create_initial_payload, federation.definition, federation.settings, schema, payload
    )
    tensor_list = msgspec.msgpack.encode(schema.tensors)
    attempt_id = await admin.commit_chunks(b"".join([tensor_list, payload.data]))
    await admin.commit_record(
        ExtensionRecord(federation.name, attempt_id, len(tensor_list), digest, generation, history)
    )


def _create_initial_payload(
    definition: FederationDefinition, settings: FederationSettings, schema: Schema, payload: Bytes
) -> tuple[Bytes, str]:
    """Return `payload` with the federation's initial values wherever it has some, and its digest."""
    check_extension(earlier := Schema(definition.tensors), schema)
    payload = schema.pack(fill_parameters(earlier.unpack(definition.initial_payload), schema.unpack(payload)))
    check_definition(schema.tensors, payload, settings, definition.list_shapes(), is_extension=True)
    return payload, compute_digest(payload)
