"""The neighbors and weights of one federation's clients."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedkin.attention.adaptive import MIN_WEIGHT, compute_adaptive_weights, update_rate
from fedkin.attention.constants import AdaptiveConstants
from fedkin.attention.kernels import Float64Array, compile_kernel
from fedkin.attention.profiles import (
    LINK_COUNT,
    PROFILE_DTYPE,
    PROFILE_SIZE,
    PROFILE_VERSION,
    ClientIndexes,
    Profile,
    Profiles,
    store_model,
)
from fedkin.attention.published_rules import compute_fedaghn_weights, compute_fedamp_weights
from fedkin.attention.query import Weights, create_empty_weights, create_query
from fedkin.attention.search import SearchLimits
from fedkin.attention.settings import get_rule_parameters, validate_settings
from fedkin.attention.sketch import SKETCH_SIZE, Sketch, Sketcher
from fedkin.attention.table import ProfileTable, TableArrays
from fedkin.protocol.messages import FederationSettings
from fedkin.protocol.schema import Schema

_EMPTY_PROFILE = PROFILE_VERSION.to_bytes(2, "little").ljust(PROFILE_SIZE, b"\0")


class Selection(NamedTuple):
    neighbors: list[int]
    weights: list[float]
    """The self weight, then one weight per neighbor. All are positive and their sum is 1."""
    profile: bytes
    """The client's new state, to be passed to `Attention.set_profile` once the upload is committed."""


class Attention:
    """Only `set_profile`, `remove_client` and `erase_client` change the state. Not thread-safe.

    `settings` may be reassigned. `constants` and `search_limits` are attributes for experiments.
    """

    def __init__(self, settings: FederationSettings, sketcher: Sketcher) -> None:
        validate_settings(settings)
        self.settings = settings
        self.sketcher = sketcher
        self.constants = AdaptiveConstants()
        self.search_limits = SearchLimits()
        self.table = ProfileTable()
        self._initial_sketch = sketcher.get_initial_sketch()

    def select_neighbors(self, client_index: int, sketch: Sketch | None) -> Selection:
        """Choose the inputs of a model for a new upload, or for the stored one if `sketch` is None."""
        return self._apply_rule(client_index, sketch, has_model=True)

    def update_profile(self, client_index: int, sketch: Sketch) -> bytes:
        """Return the profile for an upload that requests no model, so that the cloud model stays."""
        # The rule runs nevertheless, since other clients' weights need this upload's noise.
        return self._apply_rule(client_index, sketch, has_model=False).profile

    def set_profile(self, client_index: int, profile: bytes, upload_ordinal: int) -> None:
        """Store a profile. `upload_ordinal` is the federation's upload count at the profile's upload."""
        self.table.set_profile(client_index, profile, upload_ordinal)

    def remove_client(self, client_index: int) -> None:
        """Exclude a client from all selections until its next `set_profile`."""
        self.table.remove_client(client_index)

    def erase_client(self, client_index: int) -> None:
        """Like `remove_client`, and replace the client's profile by an empty one."""
        self.set_profile(client_index, _EMPTY_PROFILE, 0)
        self.remove_client(client_index)

    def get_sketches(self, client_indexes: Sequence[int]) -> NDArray[np.float32]:
        """Return one row per client. Each client must have a profile."""
        return self.table.arrays.rows["sketch"][np.asarray(client_indexes, np.int64)]

    def _apply_rule(self, client_index: int, sketch: Sketch | None, has_model: bool) -> Selection:
        self.table.reserve_row(client_index)
        table, settings, is_new_upload = self.table.arrays, self.settings, sketch is not None
        if sketch is None:
            if not table.rows[client_index]["version"]:
                raise ValueError(f"client {client_index} has no stored upload")
            sketch = table.rows[client_index]["sketch"].copy()
        profiles, suffix = np.zeros(1, PROFILE_DTYPE), b""
        request = (table, client_index, sketch, is_new_upload, settings.neighbor_count, self.search_limits)
        if settings.weighting_rule == "adaptive":
            neighbors, values = _apply_adaptive_rule(
                *request, self._initial_sketch, self.constants, has_model, profiles
            )
        else:
            query, weights = create_query(*request, profiles[0]), create_empty_weights()
            if len(query.candidates.clients):
                compute = (
                    compute_fedamp_weights if settings.weighting_rule == "fedamp" else compute_fedaghn_weights
                )
                weights, suffix = compute(
                    self.table, query, settings.neighbor_count, **get_rule_parameters(settings)
                )
            neighbors, values = _record_weights(query.update, weights, has_model, profiles[0])
        return Selection(neighbors.tolist(), values.tolist(), profiles.view(np.uint8).tobytes() + suffix)


@compile_kernel
def _apply_adaptive_rule(
    table: TableArrays,
    client_index: int,
    sketch: Sketch,
    is_new_upload: bool,
    neighbor_count: int,
    limits: SearchLimits,
    initial_sketch: Sketch,
    constants: AdaptiveConstants,
    has_model: bool,
    profiles: Profiles,
) -> tuple[ClientIndexes, Float64Array]:
    """All steps of the default rule in one call, since each call from Python costs microseconds."""
    profile = profiles[0]
    query = create_query(table, client_index, sketch, is_new_upload, neighbor_count, limits, profile)
    if is_new_upload or not profile["training_rate"] > 0:
        profile["training_rate"] = update_rate(table.rows[client_index], query.update, constants)
    if len(query.candidates.clients):
        weights = compute_adaptive_weights(
            table, query, initial_sketch, neighbor_count, limits, constants, profile
        )
    else:
        weights = create_empty_weights()
    return _record_weights(query.update, weights, has_model, profile)


@compile_kernel
def _record_weights(
    update: Sketch, weights: Weights, has_model: bool, profile: Profile
) -> tuple[ClientIndexes, Float64Array]:
    """Complete `profile`, and return the neighbors and the weights of a `Selection`."""
    count = len(weights.neighbors) if has_model and weights.neighbor_weight >= MIN_WEIGHT else 0
    neighbor_weight = weights.neighbor_weight if count else 0.0
    offset, values = np.empty(SKETCH_SIZE, np.float32), np.empty(count + 1)
    for index in range(SKETCH_SIZE):
        offset[index] = (
            np.float32(neighbor_weight) * weights.mean_offset[index] if has_model else -update[index]
        )
    store_model(profile, update, offset)
    profile["link_count"] = min(len(weights.neighbors), LINK_COUNT)
    for link in range(profile["link_count"]):
        profile["links"][link] = weights.neighbors[link]
        profile["link_weights"][link] = int(255 * neighbor_weight * weights.shares[link] + 0.5)
    values[0] = 1 - neighbor_weight
    for index in range(count):
        values[index + 1] = neighbor_weight * weights.shares[index]
    return weights.neighbors[:count], values


def compile_attention_kernels() -> None:
    """Compile the kernels or load them from Numba's cache, so that no sync waits for that."""
    for dtype in (np.float32, np.float64):
        parameters = {"values": np.zeros(SKETCH_SIZE, dtype)}
        schema = Schema.from_parameters(parameters)
        sketcher = Sketcher(schema, schema.pack(parameters))
    attention = Attention(FederationSettings(), sketcher)
    for rule in ("adaptive", "fedamp", "fedaghn"):
        attention.settings = FederationSettings(weighting_rule=rule)
        for client_index, sketch in enumerate(np.eye(3, SKETCH_SIZE, dtype=np.float32)):
            attention.set_profile(
                client_index, attention.select_neighbors(client_index, sketch).profile, client_index + 1
            )
