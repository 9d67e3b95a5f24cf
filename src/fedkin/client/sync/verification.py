"""Checks a node's answers against the client's state. An error is retryable if another node may pass."""

from fedkin.client.model import Model, parse_model
from fedkin.client.sync.state import StateDirectory, UploadEntry
from fedkin.protocol.errors import (
    ConfigurationError,
    UnavailableError,
)
from fedkin.protocol.messages import ClientStatus, Receipt
from fedkin.protocol.schema import Schema


def parse_any_version(directory: StateDirectory, body: bytearray) -> tuple[Model, Schema]:
    model, schema = parse_model(body, directory.state.client_id, directory.load_schema())
    if not directory.is_compatible(schema):
        raise _create_foreign_state_error(
            directory,
            "its tensors differ from those of the federation, or its encoding or initial parameters do",
        )
    return model, schema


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
    if status.version < (state.version or 0) or status.highest_sequence < state.acknowledged_sequence:
        raise _create_foreign_state_error(
            directory,
            f"it has version {state.version} and sequence {state.acknowledged_sequence}, but the cluster "
            f"has only version {status.version} and sequence {status.highest_sequence}",
        )


def _create_foreign_state_error(directory: StateDirectory, cause: str) -> ConfigurationError:
    return ConfigurationError(
        f"state_directory {directory.path} was used with another cluster: {cause}. "
        "If the cluster was replaced on purpose, use an empty state_directory."
    )
