"""The values that no node could apply, checkpoint or load. The state machine rejects a record with one.

Nodes check their input before they commit, so this is the second barrier: the log is replayed for ever, and
one such record would stop every node at every start. A rule here must not reject what an earlier release has
applied and checkpointed, or a node that replays the record would differ from one that does not. For the same
reason, a new version of profiles or a new setting needs a new level.
"""

import itertools
import math
from collections.abc import Sequence

import msgspec

from fedkin.attention.profiles import upgrade_profile
from fedkin.attention.settings import validate_settings
from fedkin.ledger.packing import pack_model, pack_upload
from fedkin.ledger.records import (
    ATTEMPT_ID_DTYPE,
    Blend,
    CopiedDiskRecord,
    CredentialRecord,
    ErasedInputsRecord,
    ErasureRecord,
    FederationRecord,
    ImportedUpload,
    ImportPageRecord,
    ImportUploadsRecord,
    ModelRecord,
    PhaseRecord,
    ProgressRecord,
    Record,
    SettingsRecord,
    UploadRecord,
)
from fedkin.ledger.state import ClientRow, LedgerState, Model, Upload
from fedkin.protocol.errors import InvalidRequestError
from fedkin.protocol.messages import FederationSettings, Shape
from fedkin.protocol.names import MAX_SEQUENCE, validate_name, validate_sequence
from fedkin.protocol.schema import Buffer, Schema, TensorSpec, compute_digest
from fedkin.protocol.shapes import MAX_SHAPE_COUNT, Shapes, check_extension
from fedkin.protocol.statistics import match_statistic_patterns
from fedkin.protocol.transfer import MAX_COUNTER, UnixTime

VALIDATION_ERRORS = (InvalidRequestError, ValueError, RecursionError, msgspec.DecodeError)
"""What the functions of this module raise."""
_ATTEMPT_ID_BYTES = ATTEMPT_ID_DTYPE.itemsize


def check_record(state: LedgerState, record: Record) -> None:
    """The rules check the initial parameters and the rows of an import, which they have to decode."""
    match record:
        case UploadRecord():
            validate_sequence(record.sequence)
            _check_attempt_id(record.attempt_id)
            upgrade_profile(0, record.profile)
        case ModelRecord():
            msgspec.convert(record.time_ms / 1000, UnixTime)
            upgrade_profile(0, record.profile)
        case ProgressRecord():
            if not math.isfinite(record.clock_s):
                raise ValueError(f"clock_s is {record.clock_s}")
            check_counters(applied_position=record.applied_position, last_upload_id=record.last_upload_id)
        case CredentialRecord():
            check_counters(time_ms=record.time_ms, counter_floor=record.counter_floor)
            for change in record.changes:
                check_counters(logged_time_ms=change.logged_time_ms or 0)
        case ErasureRecord():
            check_counters(time_ms=record.time_ms)
            for upload_id in record.upload_ids:
                check_counters(upload_id=upload_id)
        case ErasedInputsRecord():
            for upload_id in record.upload_ids:
                check_counters(upload_id=upload_id)
        case PhaseRecord() | CopiedDiskRecord():
            check_counters(counter_floor=record.counter_floor)
        case FederationRecord():
            validate_name("federation", record.name)
        case SettingsRecord():
            _check_new_settings(state, record.federation, record.settings)
        case ImportPageRecord():
            _check_new_settings(state, record.federation, record.summary.settings)
        case ImportUploadsRecord():
            check_imported_uploads(record.federation, record.uploads)


def check_counters(**counters: int) -> None:
    """SQLite and NumPy hold 63 bits, and counters must have room to rise."""
    for name, value in counters.items():
        if not 0 <= value <= MAX_COUNTER:
            raise ValueError(f"{name} is {value}, expected 0 to {MAX_COUNTER}")


def check_definition(
    tensors: list[TensorSpec],
    payload: Buffer,
    settings: FederationSettings,
    earlier_shapes: Sequence[Shape] = (),
    *,
    is_extension: bool = False,
) -> Shapes:
    """Return the schemas of the federation's payloads.

    With `is_extension`, the last of `earlier_shapes` is known to have the initial values of those before it.
    """
    validate_settings(settings)
    if len(earlier_shapes) >= MAX_SHAPE_COUNT:
        raise InvalidRequestError(f"a federation can be extended at most {MAX_SHAPE_COUNT - 1} times")
    schemas = [*(Schema(each.tensors) for each in earlier_shapes), declared := Schema(tensors)]
    sizes = (size for schema in schemas for tensor in schema.tensors for size in tensor.shape)
    if min(sizes, default=0) < 0 or declared.size_bytes != len(payload):
        raise ValueError(f"the tensors do not describe the {len(payload)} bytes of the initial parameters")
    for earlier, later in itertools.pairwise(schemas):
        check_extension(earlier, later)
    shapes = Shapes(settings.encoding, [*earlier_shapes, Shape(tensors, compute_digest(payload))], payload)
    for index in range(shapes.newest_index - 1 if is_extension else 0, len(schemas)):
        schema, shape = schemas[index], shapes.descriptions[index]
        initial = shapes.create_initial_payload(index)
        if Schema.from_parameters(schema.unpack(initial)).tensors != schema.tensors:
            raise ValueError("two tensors have the same name")
        if index < shapes.newest_index and compute_digest(initial) != shape.initial_digest:
            raise ValueError(f"the initial parameters differ from those of shape {index}")
    match_statistic_patterns(schemas[0], settings.running_statistics or ())
    shapes.get_schema(shapes.newest_index)  # Checks the size and the names.
    return shapes


def check_settings_change(current: FederationSettings, changed: FederationSettings) -> None:
    validate_settings(changed)
    if changed.encoding != current.encoding:
        raise ValueError(f"encoding is {changed.encoding!r}, but the federation has {current.encoding!r}")
    if changed.running_statistics != current.running_statistics:
        raise ValueError("running_statistics differs from the federation's")


def check_model(federation: str, model: Model) -> None:
    validate_name("client_id", model.client_id)
    if model.federation != federation:
        raise ValueError(f"a model of client {model.client_id!r} has the federation {model.federation!r:.80}")
    check_counters(version=model.version, round_id=model.round_id, own_upload_id=model.own_upload_id)
    msgspec.convert(model.time_ms / 1000, UnixTime)
    _check_blend(model.blend)
    pack_model(model, 0, 0)


def check_client(federation: str, client: ClientRow) -> None:
    validate_name("client_id", client.client_id)
    try:
        _check_client_fields(federation, client)
    except VALIDATION_ERRORS as error:
        raise ValueError(f"client {client.client_id!r}: {error}") from error


def check_client_indexes(indexes: dict[str, int], client_count: int, clients: Sequence[ClientRow]) -> None:
    """Each id keeps one index, and new ones are consecutive. `indexes` has the known ids among `clients`."""
    for client in clients:
        if client.client_id not in indexes:
            indexes[client.client_id], client_count = client_count, client_count + 1
        if client.index != indexes[client.client_id]:
            raise ValueError(
                f"client {client.client_id!r} has the index {client.index}, expected "
                f"{indexes[client.client_id]}: a client_id is duplicated, or a client is missing"
            )


def _check_client_fields(federation: str, client: ClientRow) -> None:
    check_counters(
        credential_generation=client.credential_generation,
        changed_round_id=client.changed_round_id,
        base_version=client.base_version,
        erasure_base_version=client.erasure_base_version,
        credential_time_ms=client.credential_time_ms,
        erased_time_ms=client.erased_time_ms,
        min_base_version=client.min_base_version,
        replaced_upload_id=client.replaced_upload_id,
        partition_time_ms=client.partition_time_ms,
        erasure_floor_version=client.erasure_floor_version or 0,
    )
    if (client.erasure_floor_version or 0) > client.version:
        raise ValueError(f"erasure_floor_version is {client.erasure_floor_version}, above the version")
    if client.min_base_version > client.version:
        raise ValueError(f"min_base_version is {client.min_base_version}, above the version")
    if client.partition:
        validate_name("partition", client.partition)
    boundaries = (0, *client.used_sequences, MAX_SEQUENCE + 2)
    if len(boundaries) % 2 or any(left >= right for left, right in itertools.pairwise(boundaries)):
        raise ValueError("used_sequences is no sorted list of ranges")
    if upload := client.upload:
        validate_sequence(upload.sequence)
        check_counters(upload_id=upload.upload_id, ordinal=upload.ordinal)
        _check_attempt_id(upload.attempt_id)
        pack_upload(upload, 0, 0)
    if upload or client.profile:
        upgrade_profile(client.index, client.profile)
    if not 0 <= client.erased_sequence <= client.highest_sequence:
        raise ValueError(f"erased_sequence is {client.erased_sequence}, above the highest sequence")
    if client.model:
        check_model(federation, client.model)
    for row in (client.upload, client.model):
        if row and (row.federation, row.client_id) != (federation, client.client_id):
            raise ValueError(f"its upload or model belongs to client {row.client_id!r:.80}")


def _check_new_settings(state: LedgerState, name: str, settings: FederationSettings) -> None:
    if federation := state.federations.get(name):
        check_settings_change(federation.settings, settings)


def check_imported_uploads(federation: str, uploads: list[ImportedUpload]) -> None:
    previous_id = 0
    for upload in uploads:
        check_counters(source_upload_id=upload.source_upload_id, ordinal=upload.ordinal)
        validate_sequence(upload.record.sequence)
        record = upload.record
        fields = (
            record.sequence,
            upload.round_id,
            record.digest,
            b"",
            record.data_fragment_count,
            upload.ordinal,
        )
        pack_upload(
            Upload(0, "", "", *fields, 0.0, record.target_mask, record.parity_count, 0, upload.gap_start),
            0,
            0,
        )
        if upload.record.attempt_id:
            _check_attempt_id(upload.record.attempt_id)
        if upload.source_upload_id <= previous_id or upload.record.federation != federation:
            raise ValueError(f"upload {upload.source_upload_id} is out of order, or of another federation")
        previous_id = upload.source_upload_id


def _check_attempt_id(attempt_id: bytes) -> None:
    if len(attempt_id) != _ATTEMPT_ID_BYTES:
        raise ValueError(f"attempt_id has {len(attempt_id)} bytes, expected {_ATTEMPT_ID_BYTES}")


def _check_blend(blend: Blend) -> None:
    if len(blend.neighbor_upload_ids) % 8 or len(blend.weights) != len(blend.neighbor_upload_ids) + 8:
        raise ValueError("a model does not have one weight for each input")
