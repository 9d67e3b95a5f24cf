"""Rebuilds the profile of an earlier upload and its model, for a rollback. See journal/rollback.md."""

from collections.abc import Sequence
from typing import NamedTuple, Self

import numpy as np

from fedkin.attention.profiles import (
    LINK_COUNT,
    PROFILE_DTYPE,
    PROFILE_SIZE,
    PROFILE_VERSION,
    TRAITS_VIEW_DTYPE,
    store_model,
)
from fedkin.attention.query import rescale_tiny_sketch
from fedkin.attention.sketch import Sketch


class InspectedUpload(NamedTuple):
    sketch: Sketch
    traits: np.void
    is_rescaled: bool

    @classmethod
    def from_sketch(cls, sketch: Sketch, traits: np.void) -> Self:
        return cls(sketch, traits, rescale_tiny_sketch(sketch))


def restore_profile(
    current: bytes,
    inputs: Sequence[InspectedUpload],
    weights: Sequence[float],
    neighbor_indexes: Sequence[int],
    base_ordinal: int,
) -> bytes:
    """Return the profile of the first input, with the weighted sum of all as its cloud model.

    What describes a single training pass becomes unknown. The slow statistics stay those of `current`.
    """
    previous = np.frombuffer(current.ljust(PROFILE_SIZE, b"\0"), PROFILE_DTYPE, 1)[0]
    profiles, own = np.zeros(1, PROFILE_DTYPE), inputs[0]
    profile = profiles[0]
    for name in ("noise", "training_rate", "trajectory", "training"):
        profile[name] = previous[name]
    profile["version"], profile["base_ordinal"] = PROFILE_VERSION, base_ordinal
    profile["sketch"], profiles.view(TRAITS_VIEW_DTYPE)[0], profile["is_rescaled"] = own
    profile["training"]["update_scale"] = profile["training"]["is_update_persistent"] = 0
    neighbor_weights = np.array(weights[1:], np.float32)
    offset = neighbor_weights @ (np.array([each.sketch for each in inputs])[1:] - own.sketch)
    store_model(profile, np.zeros_like(offset), offset)
    profile["step_product"] = 0
    if neighbor_indexes:
        # As in `compute_adaptive_weights`, with the neighbors' mean at `offset` over their total weight.
        variance_factor = neighbor_weights.sum() ** 2 + neighbor_weights @ neighbor_weights
        profile["noise"] = min(float(profile["residual_energy"]) / float(variance_factor), 1e37)
        profile["trajectory"]["isolation_count"] = 0
    count = profile["link_count"] = min(len(neighbor_indexes), LINK_COUNT)
    profile["links"][:count] = neighbor_indexes[:count]
    profile["link_weights"][:count] = np.rint(255 * neighbor_weights[:count])
    return profiles.tobytes() + current[PROFILE_SIZE:]
