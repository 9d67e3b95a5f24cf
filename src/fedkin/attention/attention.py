"""The neighbors and weights of one federation's clients."""

import struct
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedkin.attention.settings import validate_settings
from fedkin.attention.sketch import SKETCH_SIZE, Sketch, Sketcher
from fedkin.protocol.messages import FederationSettings

_PROFILE_HEADER = struct.Struct("<If")
_PROFILE_VERSION = 0
_SHARPNESS = 3.0
_MIN_WEIGHT = 1e-4


class Selection(NamedTuple):
    neighbors: list[int]
    weights: list[float]
    """The self weight, then one weight per neighbor. All are positive and their sum is 1."""
    profile: bytes
    """The client's new state, to be passed to `Attention.set_profile` once the upload is committed."""


class Attention:
    """Only `set_profile` and `remove_client` change the state. `settings` may be reassigned."""

    def __init__(self, settings: FederationSettings, sketcher: Sketcher) -> None:
        validate_settings(settings)
        self.settings = settings
        self._sketches = np.zeros((0, SKETCH_SIZE), np.float32)
        self._squared_norms = np.zeros(0)
        self._scales = np.zeros(0)

    def attend(self, client_index: int, sketch: Sketch | None) -> Selection:
        """Choose the inputs of a model for a new upload, or for the stored one if `sketch` is None."""
        if sketch is None:
            sketch = self._sketches[client_index]
        estimates = self._squared_norms - 2 * (self._sketches @ sketch)
        estimates[client_index : client_index + 1] = np.inf
        count = min(self.settings.neighbor_count, int(np.isfinite(estimates).sum()))
        if count == 0:
            return Selection([], [1.0], _PROFILE_HEADER.pack(_PROFILE_VERSION, 0) + sketch.tobytes())
        neighbors = np.argpartition(estimates, count - 1)[:count]
        distances = np.square(self._sketches[neighbors] - sketch).sum(axis=1, dtype=np.float64)
        order = np.argsort(distances)
        neighbors, distances = neighbors[order], distances[order]
        scale = distances[min(2, count - 1)]
        scales = np.where(self._scales[neighbors] > 0, self._scales[neighbors], scale)
        ratios = distances / np.maximum(np.sqrt(scale * scales), 1e-100)
        weights = np.exp(-_SHARPNESS * np.maximum(0, ratios - 1))
        is_used = weights > _MIN_WEIGHT
        weights = np.concatenate([[1.0], weights[is_used]])
        profile = _PROFILE_HEADER.pack(_PROFILE_VERSION, scale) + sketch.tobytes()
        return Selection(neighbors[is_used].tolist(), (weights / weights.sum()).tolist(), profile)

    def observe(self, client_index: int, sketch: Sketch) -> bytes:
        """Return the profile for an upload that requests no model."""
        return self.attend(client_index, sketch).profile

    def set_profile(self, client_index: int, profile: bytes, upload_ordinal: int) -> None:
        if client_index >= len(self._scales):
            extra = client_index + 1 + client_index // 4 - len(self._scales)
            self._sketches = np.pad(self._sketches, ((0, extra), (0, 0)))
            self._squared_norms = np.pad(self._squared_norms, (0, extra), constant_values=np.inf)
            self._scales = np.pad(self._scales, (0, extra))
        sketch = np.frombuffer(profile, np.float32, offset=_PROFILE_HEADER.size)
        self._sketches[client_index] = sketch
        self._squared_norms[client_index] = sketch @ sketch
        self._scales[client_index] = _PROFILE_HEADER.unpack_from(profile)[1]

    def remove_client(self, client_index: int) -> None:
        self._squared_norms[client_index : client_index + 1] = np.inf

    def get_sketches(self, client_indexes: Sequence[int]) -> NDArray[np.float32]:
        """Return one row per client. Each client must have a profile."""
        return self._sketches[np.asarray(client_indexes, np.int64)]
