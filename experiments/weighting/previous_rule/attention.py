"""The neighbors and weights of one federation's clients."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from experiments.weighting.previous_rule.adaptive import compute_adaptive_weights
from experiments.weighting.previous_rule.constants import AdaptiveConstants
from experiments.weighting.previous_rule.kernels import compute_dot
from experiments.weighting.previous_rule.profiles import (
    ProfileTable,
    compute_update,
    create_profile,
    set_links,
    set_residual,
)
from experiments.weighting.previous_rule.query import Query, Weights
from experiments.weighting.previous_rule.search import SearchLimits, find_candidates
from fedkin.attention.sketch import Sketch, Sketcher, is_saturated
from fedkin.protocol.messages import FederationSettings

MIN_NEIGHBOR_WEIGHT = 1e-3
"""If all neighbors together would get less, the client's model is its own upload."""


class Selection(NamedTuple):
    neighbors: list[int]
    weights: list[float]
    """The self weight, then one weight per neighbor. All are positive and their sum is 1."""
    profile: bytes
    """The client's new state, to be passed to `Attention.set_profile` once the upload is committed."""


class Attention:
    """Only `set_profile` and `remove_client` change the state. Not thread-safe.

    `settings` may be reassigned. `constants` and `search_limits` are attributes for experiments.
    """

    def __init__(self, settings: FederationSettings, sketcher: Sketcher) -> None:
        self.settings = settings
        self.sketcher = sketcher
        self.constants = AdaptiveConstants()
        self.search_limits = SearchLimits()
        self._table = ProfileTable()

    def select_neighbors(self, client_index: int, sketch: Sketch | None) -> Selection:
        """Choose the inputs of a model for a new upload, or for the stored one if `sketch` is None."""
        query = self._create_query(client_index, sketch)
        weights = self._compute_weights(query)
        if weights is None:
            return Selection([], [1.0], query.profile.tobytes())
        profile = query.profile
        set_links(profile, weights.neighbors, weights.shares, 1 - float(weights.neighbor_weight))
        if weights.neighbor_weight < MIN_NEIGHBOR_WEIGHT:
            return Selection([], [1.0], profile.tobytes() + weights.suffix)
        set_residual(profile, weights.mean_offset, -float(weights.neighbor_weight))
        return Selection(
            weights.neighbors.tolist(),
            [float(1 - weights.neighbor_weight), *(weights.neighbor_weight * weights.shares).tolist()],
            profile.tobytes() + weights.suffix,
        )

    def update_profile(self, client_index: int, sketch: Sketch) -> bytes:
        """Return the profile for an upload that requests no model, so that the cloud model stays."""
        query = self._create_query(client_index, sketch)
        weights = self._compute_weights(query)  # Other clients' weights need this upload's noise estimate.
        profile = query.profile
        set_residual(profile, query.update, 1.0)
        for name in ("link_count", "self_weight", "links", "link_shares", "gain"):
            profile[name] = query.previous[name]
        return profile.tobytes() + (weights.suffix if weights else b"")

    def set_profile(self, client_index: int, profile: bytes, upload_ordinal: int) -> None:
        """Store a profile. `upload_ordinal` is the federation's upload count at the profile's upload."""
        self._table.set(client_index, profile, upload_ordinal)

    def remove_client(self, client_index: int) -> None:
        """Exclude a client from all selections until its next `set_profile`."""
        self._table.remove(client_index)

    def get_sketches(self, client_indexes: Sequence[int]) -> NDArray[np.float32]:
        """Return one row per client. Each client must have a profile."""
        return self._table.rows["sketch"][np.asarray(client_indexes, np.int64)]

    def _create_query(self, client: int, sketch: Sketch | None) -> Query:
        table = self._table
        previous = table.get(client)
        if sketch is not None:
            profile = create_profile(sketch, table.ordinals[client] if previous["version"] else 0)
        elif previous["version"]:
            profile = create_profile(previous["sketch"], previous["base_ordinal"])
        else:
            raise ValueError(f"client {client} has no stored upload")
        sketch = profile["sketch"]
        update = compute_update(previous, sketch)
        profile["noise"] = compute_dot(update, update)
        count = self.settings.neighbor_count
        candidates = find_candidates(table, client, previous, sketch, update, count, self.search_limits)
        return Query(
            client, sketch, update, candidates, previous, profile, table.latest_ordinal, table.eligible_count
        )

    def _compute_weights(self, query: Query) -> Weights | None:
        if is_saturated(query.sketch) or not len(query.candidates.clients):
            return None
        return compute_adaptive_weights(self._table.rows, query, self.settings.neighbor_count, self.constants)
