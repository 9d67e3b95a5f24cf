"""The messages by which a client continues an interrupted upload. docs/api.md specifies the exchange."""

from typing import Annotated

import msgspec

OFFSET_HEADER = "upload-offset"
PREFIX_DIGEST_HEADER = "fedkin-prefix-digest"
MIN_PARTIAL_BYTES = 4 * 2**10
"""A shorter part of a body is sent again sooner than it is asked for."""


class PartialUpload(msgspec.Struct, frozen=True):
    """The start of an interrupted body that one node has in memory. It is not an acknowledgement."""

    offset: Annotated[int, msgspec.Meta(ge=0)]
    """The number of bytes, as they were sent. It is 0 if the node has none."""
    digest: str
    """Their BLAKE3 hash."""
