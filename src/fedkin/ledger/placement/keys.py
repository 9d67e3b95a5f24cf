"""The keys of the fragment store. A key is an attempt id whose first byte, always 0 in the id, is a *tag*.

The tag names what the bytes are, so that nothing derives a layout from a size. See journal/layouts.md.
"""

import numpy as np
from numpy.typing import NDArray

KEY_BYTES = 16
FOUNDING_LAYOUT_TAG = 0
"""The layout with which the cluster was founded."""
CHAIN_PART_TAGS = range(1, 64)
"""The parts that releases 0.1.0 and 0.2.0 stored."""
LATER_LAYOUT_TAGS = range(64, 255)
"""The layouts after resizes, in rotation."""
PROFILE_TAG = 255


def get_next_layout_tag(tag: int) -> int:
    """`tag` is the last one that was assigned, also to a resize that was cancelled."""
    return tag + 1 if tag + 1 in LATER_LAYOUT_TAGS else LATER_LAYOUT_TAGS.start


def create_key(attempt_id: bytes, tag: int) -> bytes:
    return tag.to_bytes() + attempt_id[1:]


def create_keys(attempt_ids: NDArray[np.void], tags: int | NDArray[np.integer]) -> NDArray[np.void]:
    """Return a contiguous copy of `attempt_ids` with one tag, or one for each. It replaces earlier tags."""
    keys = attempt_ids.copy()
    keys.view(np.uint8)[::KEY_BYTES] = tags
    return keys


def get_attempt_ids(keys: NDArray[np.void]) -> NDArray[np.void]:
    return create_keys(keys, 0)


def get_tags(keys: NDArray[np.void]) -> NDArray[np.uint8]:
    return keys.view((np.uint8, KEY_BYTES))[:, 0]


def are_layout_tags(tags: NDArray[np.uint8]) -> NDArray[np.bool_]:
    """Return for each tag whether it names a fragment of a grid."""
    is_layout: NDArray[np.bool_] = (tags >= LATER_LAYOUT_TAGS.start) & (tags < LATER_LAYOUT_TAGS.stop)
    is_layout |= tags == FOUNDING_LAYOUT_TAG
    return is_layout
