"""What a valid export holds. A node checks it before each commit, and `verify-backup` with the same code."""

import re
from collections.abc import Iterable, Sequence

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedkin.attention.published_rules import validate_profile
from fedkin.ledger.client_row import ClientQueries
from fedkin.ledger.rules.imports import CLIENT_DECODER, MODEL_DECODER
from fedkin.ledger.rules.validation import (
    check_client,
    check_counters,
    check_definition,
    check_model,
    check_settings_change,
)
from fedkin.ledger.state import ClientRow, Model
from fedkin.protocol.messages import FederationSettings
from fedkin.protocol.names import validate_name, validate_sequence
from fedkin.protocol.schema import compute_digest
from fedkin.protocol.shapes import Shapes
from fedkin.protocol.transfer import (
    MAX_BATCH_PAYLOAD_BYTES,
    ExportDefinition,
    PageRows,
    UnixTime,
    UploadBatch,
)

_HASH_PATTERN = re.compile(r"[0-9a-f]{64}")
_MAX_ROW_BYTES = 64 * 2**10
_MAX_WEIGHT_SUM_ERROR = 1e-3


def check_export_definition(definition: ExportDefinition) -> Shapes:
    """Return the schemas of the payloads. All functions here raise one of `VALIDATION_ERRORS`."""
    validate_name("federation", definition.name)
    if not definition.source_id:
        raise ValueError("source_id is empty")
    payload = definition.initial_payload
    shapes = check_definition(definition.tensors, payload, definition.settings, definition.earlier_shapes)
    shapes.get_schema(shapes.newest_index).declared.check_finite(payload)
    return shapes


def check_batch(shapes: Shapes, batch: UploadBatch) -> None:
    if (count := sum(map(bool, batch.payloads.values()))) > max(
        1, MAX_BATCH_PAYLOAD_BYTES // shapes.get_schema(0).size_bytes
    ):
        raise ValueError(f"the {count} payloads of a batch exceed {MAX_BATCH_PAYLOAD_BYTES} bytes")
    previous_id = batch.after_upload_id
    for upload in batch.uploads:
        receipt = upload.receipt
        validate_name("client_id", receipt.client_id)
        validate_sequence(receipt.sequence)
        check_counters(round_id=receipt.round_id)
        msgspec.convert(upload.received_at_s, UnixTime)
        if upload.upload_id <= previous_id:
            raise ValueError(f"upload {upload.upload_id} of the batch is out of order")
        previous_id = upload.upload_id
        if (payload := batch.payloads.get(upload.upload_id)) is None:
            continue
        if upload.shape_index > shapes.newest_index:
            raise ValueError(f"a payload has shape {upload.shape_index}, expected 0 to {shapes.newest_index}")
        if len(payload) != (schema := shapes.get_schema(upload.shape_index)).size_bytes:
            raise ValueError(f"a payload has {len(payload)} bytes, expected {schema.size_bytes}")
        if compute_digest(payload) != receipt.digest:
            raise ValueError(
                f"upload {receipt.sequence} of client {receipt.client_id!r} differs from its digest"
            )
        schema.check_finite(payload)


def decode_rows(
    name: str, settings: FederationSettings, rows: PageRows
) -> tuple[list[Model], list[ClientRow]]:
    """Return the rows of a page of the federation `name`, with the source's upload ids."""
    check_settings_change(settings, rows.summary.settings)
    msgspec.convert(rows.summary.time_s, UnixTime)
    _check_row_sizes(rows.clients)
    models, clients = decode_models(name, rows.models), list(map(CLIENT_DECODER.decode, rows.clients))
    for client in clients:
        check_client(name, client)
        if not client.upload and (client.profile or (client.model and not client.replacements)):
            raise ValueError(f"client {client.client_id!r} has a model or a profile, but no upload")
        if client.upload:
            validate_profile(client.index, client.profile)
        if client.token_hash is not None and not _HASH_PATTERN.fullmatch(client.token_hash):
            raise ValueError(f"the token hash of client {client.client_id!r} is not a hexadecimal SHA-256")
    _check_blends([client.model for client in clients if client.model])
    return models, clients


def decode_models(name: str, rows: list[bytes]) -> list[Model]:
    _check_row_sizes(rows)
    models = list(map(MODEL_DECODER.decode, rows))
    for model in models:
        check_model(name, model)
    _check_blends(models)
    return models


def _check_row_sizes(rows: list[bytes]) -> None:
    if (size_bytes := max(map(len, rows), default=0)) > _MAX_ROW_BYTES:
        raise ValueError(f"a row has {size_bytes} bytes; the limit is {_MAX_ROW_BYTES}")


def _check_blends(models: list[Model]) -> None:
    if not np.isfinite(np.frombuffer(b"".join(model.blend.weights for model in models))).all():
        raise ValueError("a model has a weight that is not finite")
    for model in models:
        if not _HASH_PATTERN.fullmatch(model.blend.digest):
            raise ValueError(
                f"the digest of a model of client {model.client_id!r} is not 64 hexadecimal digits"
            )
        if min(weights := model.get_weights()) < 0 or abs(sum(weights) - 1) > _MAX_WEIGHT_SUM_ERROR:
            raise ValueError(
                f"the weights of a model of client {model.client_id!r} are negative or do not sum to 1"
            )


def list_input_ids(models: Iterable[Model]) -> NDArray[np.int64]:
    """Return the distinct ids of the models' inputs."""
    models = list(models)
    neighbor_ids = np.frombuffer(b"".join(model.blend.neighbor_upload_ids for model in models), np.int64)
    return np.union1d(neighbor_ids, np.array([model.own_upload_id for model in models], np.int64))


def list_required_ids(clients: Sequence[ClientQueries]) -> NDArray[np.int64]:
    """Return the uploads without whose bytes a client's model can be neither read nor built."""
    served_models = (client.model for client in clients if client.model and not client.has_erased_input)
    latest_ids = np.array([client.upload.upload_id for client in clients if client.upload], np.int64)
    return np.union1d(list_input_ids(served_models), latest_ids)


def describe_missing_uploads(clients: Sequence[ClientQueries], missing_ids: set[int]) -> str:
    """Name the clients that require one of `missing_ids`."""
    client_ids = [
        each.client_id for each in clients if not missing_ids.isdisjoint(list_required_ids([each]).tolist())
    ]
    return (
        f"it lacks the bytes of {len(missing_ids):,} uploads that are the latest upload or a model's input "
        f"of {len(client_ids):,} clients: {', '.join(client_ids[:10])}{', ...' * (len(client_ids) > 10)}"
    )
