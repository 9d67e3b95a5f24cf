"""The peer messages that store, blend and read slices."""

import msgspec

from fedkin.ledger.state import Upload

UNCOMMITTED_UPLOAD_ID = 0


class StoreParts(msgspec.Struct, frozen=True, array_like=True):
    """Attachments: for each attempt, each of `parts`. The reply is the incarnation that has synced them."""

    attempt_ids: list[bytes]
    parts: list[int]


class BlendInputs(msgspec.Struct, frozen=True, array_like=True):
    """The inputs of several models, one model after another, each with its client's own upload first."""

    input_counts: list[int]
    attempt_ids: list[bytes]
    upload_ids: bytes
    """Little-endian int64, and `UNCOMMITTED_UPLOAD_ID` for the uploads of the round in progress."""
    weights: bytes
    """Little-endian float64."""
    position: int
    """A log position at which the other inputs are committed."""


class BlendSlices(msgspec.Struct, frozen=True, array_like=True):
    """The reply has, for each model, its slices as one attachment, or none while inputs are being loaded.

    Its message is the ids of the inputs that are lost.
    """

    federation: str
    slice_indexes: list[int]
    load_timeout_s: float
    inputs: msgspec.Raw
    """`BlendInputs`, encoded once for all nodes."""


class ReadParts(msgspec.Struct, frozen=True, array_like=True):
    """The reply lists the positions in `parts` that the node has, and has one attachment for each."""

    parts: list[tuple[int, bytes]]
    """A part and an attempt id."""
    may_use_cache: bool


class DecodeSlices(msgspec.Struct, frozen=True, array_like=True):
    """The reply has one attachment for each slice."""

    upload: Upload
    slice_indexes: list[int]
