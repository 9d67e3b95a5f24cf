"""The peer messages that store, blend and read slices."""

import msgspec

OWN_INPUT_INDEX = 0
UNCOMMITTED_UPLOAD_ID = 0


class BlendInputs(msgspec.Struct, frozen=True, array_like=True):
    """The inputs of a blend, the client's own upload first."""

    neighbor_attempt_ids: list[bytes]
    upload_ids: list[int]
    """`UNCOMMITTED_UPLOAD_ID` for the upload of the sync in progress."""
    weights: list[float]
    position: int
    """A log position at which the other inputs are committed."""


class SliceRequest(msgspec.Struct, frozen=True, array_like=True):
    """Attachments: one for each of `attached_slices`, then the rest of the fragment, if there is one."""

    federation: str
    attempt_id: bytes
    """That of the client's own upload."""
    attached_slices: list[int]
    stored_slice_count: int
    """How many of the first attachments begin this node's fragment. 0 if there is nothing to sync."""
    blend_slices: list[int]
    inputs: bytes
    """`BlendInputs`, encoded once for all nodes."""
    load_timeout_s: float


class SliceReply(msgspec.Struct, frozen=True, array_like=True):
    """Attachments: one for each of `blend_slices`, or none if the node could not blend them."""

    incarnation: int
    """The disk that has synced the fragment, or 0."""
    missing_inputs: list[int]
    """Indexes of the inputs that could not be loaded within `load_timeout_s`."""


class ReadSlice(msgspec.Struct, array_like=True):
    """The reply has the slice as its only attachment."""

    federation: str
    attempt_id: bytes
    slice_index: int
