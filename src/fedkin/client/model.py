"""A cloud model, and its verification."""

import typing
from dataclasses import dataclass, field

import msgspec

from fedkin.client.http.transport import decode_json
from fedkin.client.schemas import get_schema
from fedkin.client.validation.selection import Choice
from fedkin.protocol.errors import EncodingRequiredError, InvalidUploadError, UnavailableError
from fedkin.protocol.int8 import ENCODING_KEY, INITIAL_DIGEST_KEY
from fedkin.protocol.messages import LineageEntry, ModelEnvelope, Receipt, Replacement
from fedkin.protocol.schema import (
    METADATA_KEY,
    Encoding,
    Parameters,
    Schema,
    compute_digest,
    get_payload_start,
    load_parameters,
    view_bytes,
)


@dataclass(frozen=True, slots=True, eq=False)
class Model:
    """One version of a client's cloud model. The arrays are writable and belong to the caller."""

    parameters: Parameters = field(repr=False)
    version: int
    digest: str
    is_stale: bool
    """Whether a node without a quorum served it, so that a higher version may exist."""
    lineage: list[LineageEntry] = field(repr=False)
    """The uploads whose weighted sum is the model, the client's own first. Empty for the initial model."""
    omitted_weight: float
    """Fraction of the neighbor weight that is missing. It is 0 unless release 0.1.0 has built the model."""
    receipt: Receipt | None
    """The acknowledgement of the upload, if the model came from `sync`."""
    replaced_tensors: Parameters = field(default_factory=dict, repr=False)
    """Copies of the cluster's values in the version's shape. Neither own rows nor training change them."""
    choice: Choice | None = None
    """What `parameters` consists of, if the model came from `fit`."""
    replacement: Replacement | None = None
    """Set from a rollback or an enrollment with `--like` until the client's next upload."""

    @property
    def cloud_parameters(self) -> Parameters:
        """The model exactly as the cluster built it, which `digest` and `lineage` describe."""
        cloud = self.replaced_tensors or self.parameters
        return {name: cloud[name] for name in self.parameters | cloud if name in cloud}

    @property
    def rollback_version(self) -> int:
        """The version that a rollback has assigned, if the client has not uploaded since. Otherwise 0."""
        return self.replacement.version if self.replacement and self.replacement.kind == "rollback" else 0

    def get_upload_sequence(self) -> int:
        """Return the sequence of the last upload that the model is built from or replaces, or 0."""
        if self.replacement:
            return self.replacement.sequence
        return self.lineage[0].sequence if self.lineage else 0


class _Header(msgspec.Struct):
    metadata: dict[str, str] = msgspec.field(name="__metadata__")


def read_initial_digest(body: bytearray) -> str | None:
    """Return the digest of the initial parameters of a model's shape, if the federation has an encoding."""
    return decode_json(body[8 : get_payload_start(body)], _Header).metadata.get(INITIAL_DIGEST_KEY)


def parse_model(body: bytearray, client_id: str, schema: Schema | None) -> tuple[Model, Schema]:
    """Return the model of a response body and its schema, which is `schema` itself if it matches.

    Raises `UnavailableError` if the body is malformed, corrupt or another client's. An encoded model raises
    `EncodingRequiredError` unless `schema` comes from the initial parameters of its shape.
    """
    payload_start = get_payload_start(body)
    metadata = decode_json(body[8:payload_start], _Header).metadata
    envelope_json = metadata.get(METADATA_KEY, "").encode()
    envelope = decode_json(envelope_json, ModelEnvelope)
    info = envelope.model
    if info.client_id != client_id:
        raise UnavailableError(f"model belongs to client {info.client_id!r}, expected {client_id!r}")
    encoding = metadata.get(ENCODING_KEY, "float32")
    if encoding not in typing.get_args(Encoding):
        raise EncodingRequiredError(f"the federation has the encoding {encoding[:80]!r}: upgrade fedkin")
    is_encoded = encoding != "float32" and bool(info.lineage)
    if is_encoded and not (schema and schema.metadata and schema.metadata.items() <= metadata.items()):
        raise EncodingRequiredError(
            f"model version {info.version} is relative to initial parameters that this client does not have"
        )
    payload = view_bytes(body)[payload_start:]
    is_expected_layout = (
        schema is not None
        and len(payload) == (schema if is_encoded else schema.declared).size_bytes
        and body[:payload_start] == schema.create_header(envelope_json, is_initial=not is_encoded)
    )
    try:
        if schema and is_encoded:
            payload = payload if is_expected_layout else schema.pack(load_parameters(bytes(body)))
            schema.check_finite(payload)
        elif schema is None or not is_expected_layout:
            parameters = load_parameters(bytes(body))
            declared = Schema.from_parameters(parameters)
            payload = declared.pack(parameters)
            schema = get_schema(tuple(declared.tensors), payload if encoding == "int8" else None)
    except InvalidUploadError as error:
        raise UnavailableError(f"model version {info.version} is malformed: {error}") from error
    if (digest := compute_digest(payload)) != info.digest:
        raise UnavailableError(f"model version {info.version} has digest {digest}, expected {info.digest}")
    model = Model(
        parameters=(schema if is_encoded else schema.declared).decode(payload),
        version=info.version,
        digest=info.digest,
        is_stale=envelope.is_stale,
        lineage=info.lineage,
        omitted_weight=info.omitted_weight,
        receipt=envelope.receipt,
        replacement=info.replacement,
    )
    return model, schema
