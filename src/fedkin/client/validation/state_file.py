"""The file `fit.bin`: a checksum line, a line of JSON, and the payload of each model."""

from pathlib import Path
from typing import Literal

import msgspec
import numpy as np

from fedkin.client.parameters import describe_tensors
from fedkin.client.validation.selection import Source, Statistics
from fedkin.protocol.errors import ConfigurationError, InvalidUploadError
from fedkin.protocol.files import remove_temporary_files, write_atomically
from fedkin.protocol.schema import Parameters, Schema, TensorSpec, compute_digest, view_bytes


class Header(msgspec.Struct):
    format_version: Literal[1] = 1
    statistics: Statistics = msgspec.field(default_factory=Statistics)
    start_sequence: int | None = None
    """While a call is incomplete: the sequence of the client's latest upload before that call's."""
    parameter_digest: str | None = None
    """Of the parameters that the last call has trained for its upload."""
    key_digest: str | None = None
    """Of the last call's key, which its upload has too. Releases up to 0.5.0 sent the upload without it."""
    start_digest: str | None = None
    """Of the parameters that the last call was given, or else of the cloud model. None up to 0.5.0."""
    key_digests: list[str] = []
    """Of the last calls with a key that are complete, or that another call has followed after its upload."""
    cloud_sequence: int = 0
    """Of the upload behind the model `cloud`."""
    rollback_version: int = 0
    """Of the last rollback before the models were trained."""
    tensors: list[TensorSpec] = []
    local_names: list[str] = []
    """Those of `tensors` that are never uploaded."""
    sources: list[Source] = []


def write_state(path: Path, header: Header, models: dict[Source, Parameters]) -> None:
    header.sources, payloads = list(models), []
    if models:
        header.tensors = describe_tensors(next(iter(models.values())))
        schema = Schema(header.tensors)
        payloads = [schema.pack(model).data for model in models.values()]
    content = b"".join([msgspec.json.encode(header), b"\n", *payloads])
    remove_temporary_files(path.parent, path.name)
    write_atomically(path, compute_digest(content).encode() + b"\n" + content, 0o600)


def read_state(path: Path) -> tuple[Header, dict[Source, Parameters]]:
    try:
        checksum, _, content = path.read_bytes().partition(b"\n")
    except FileNotFoundError:
        return Header(), {}
    if checksum != compute_digest(content).encode():
        raise ConfigurationError(
            f"{path} is corrupt. Restore it, or delete it to train new private models from the cloud model"
        )
    header_json, _, payloads = content.partition(b"\n")
    try:
        header = msgspec.json.decode(header_json, type=Header)
    except msgspec.DecodeError as error:
        raise ConfigurationError(f"{path} was written by a newer fedkin: {error}") from error
    if not header.sources:
        return header, {}
    try:
        schema, parts = Schema(header.tensors), np.split(view_bytes(payloads), len(header.sources))
        models = [schema.unpack(part.copy()) for part in parts]
    except (InvalidUploadError, ValueError) as error:
        raise ConfigurationError(f"the models in {path} do not match its header: {error}") from error
    return header, dict(zip(header.sources, models, strict=True))
