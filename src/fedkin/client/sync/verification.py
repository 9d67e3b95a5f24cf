"""Checks a node's answers against the client's state. An error is retryable if another node may pass."""

from dataclasses import replace

from fedkin.client.model import Model, parse_model, read_initial_digest
from fedkin.client.sync.state import StateDirectory, UploadEntry
from fedkin.protocol.errors import (
    ConfigurationError,
    EncodingRequiredError,
    UnavailableError,
)
from fedkin.protocol.messages import ClientStatus, Receipt
from fedkin.protocol.schema import Schema
from fedkin.protocol.shapes import fill_parameters


class UnknownShapeError(EncodingRequiredError):
    """The client lacks the initial parameters of a model's shape, or the model is another federation's."""

    def __init__(self, message: str, initial_digest: str | None) -> None:
        super().__init__(message)
        self.initial_digest = initial_digest


def parse_any_version(directory: StateDirectory, body: bytearray) -> tuple[Model, Schema]:
    """Return the model with `parameters` in the client's own shape, and that shape."""
    client_id, shapes = directory.state.client_id, directory.shapes
    try:
        model, schema = parse_model(body, client_id, directory.load_schema())
    except EncodingRequiredError as error:
        digest = read_initial_digest(body)
        if not shapes or (index := shapes.find_index(digest)) is None:
            raise UnknownShapeError(str(error), digest) from None
        model, schema = parse_model(body, client_id, shapes.get_schema(index))
    if directory.is_compatible(schema):
        return model, schema
    is_known = shapes and any(each.tensors == schema.declared.tensors for each in shapes.descriptions)
    if not (shapes and is_known) or (own_index := directory.find_own_index(shapes)) is None:
        raise UnknownShapeError(f"model version {model.version} has other tensors", None)
    parameters = fill_parameters(model.parameters, shapes.get_initial_parameters(own_index))
    return replace(model, parameters=parameters, replaced_tensors=model.parameters), shapes.get_schema(
        own_index
    )


def parse_current_model(directory: StateDirectory, body: bytearray) -> tuple[Model, Schema]:
    state = directory.state
    model, schema = parse_any_version(directory, body)
    if state.version is not None and model.version < state.version:
        raise UnavailableError(f"model version {model.version} is below the version floor {state.version}")
    if model.version == state.version:
        check_version_digest(directory, model.version, model.digest, state.version_digest)
    return model, schema


def check_receipt(directory: StateDirectory, entry: UploadEntry, receipt: Receipt | None) -> Receipt:
    expected = (directory.state.client_id, entry.sequence, entry.digest)
    if receipt is None or (receipt.client_id, receipt.sequence, receipt.digest) != expected:
        raise UnavailableError(f"response has the receipt {receipt}, expected one for {expected}")
    return receipt


def check_version_digest(directory: StateDirectory, version: int, digest: str, expected: str | None) -> None:
    if expected not in (None, digest):
        raise _create_foreign_state_error(directory, f"it has another digest for model version {version}")


def check_status(directory: StateDirectory, status: ClientStatus) -> None:
    state = directory.state
    # After a restore, the retry of a lost upload leaves `highest_sequence` below those of the later ones.
    highest_sequence = max(status.highest_sequence, status.sequence_floor)
    if status.version < (state.version or 0) or highest_sequence < state.acknowledged_sequence:
        raise _create_foreign_state_error(
            directory,
            f"it has version {state.version} and sequence {state.acknowledged_sequence}, but the cluster "
            f"has only version {status.version} and sequence {status.highest_sequence}",
        )


def create_foreign_schema_error(directory: StateDirectory) -> ConfigurationError:
    error = _create_foreign_state_error(
        directory, "its tensors differ from those of the federation, or its encoding or initial parameters do"
    )
    return ConfigurationError(f"{error} If a restore has lost an extension, the operator must repeat that.")


def _create_foreign_state_error(directory: StateDirectory, cause: str) -> ConfigurationError:
    return ConfigurationError(
        f"state_directory {directory.path} was used with another cluster: {cause}. "
        "If the cluster was replaced on purpose, use an empty state_directory."
    )
