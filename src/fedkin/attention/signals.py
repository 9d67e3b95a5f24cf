"""Signals that expose an overly averaged or an isolated cloud model, computed from lineages alone."""

from collections.abc import Hashable, Mapping, Sequence

import numpy as np
from msgspec import Struct

from fedkin.protocol.messages import LineageEntry


class Signals(Struct, frozen=True):
    self_weight: float
    """Weight of the client's own upload. Near 1, the model is isolated."""
    effective_neighbor_count: float
    """1 / sum of the squared neighbor weights, after normalizing them; 0 without neighbors."""
    neighbor_age_rounds: float
    """Weighted mean number of rounds by which the neighbors' uploads precede the client's own."""
    neighbor_turnover: float
    """Fraction of the neighbor weight that moved to other clients since the previous version."""


def compute_signals(
    lineage: Sequence[LineageEntry], previous_lineage: Sequence[LineageEntry] = (), *, client_id: str = ""
) -> Signals:
    """Return the signals of a model with at least one input.

    It belongs to `client_id`, by default the client of its first input. A copy has no input of its client.
    """
    first, client_id = lineage[0], client_id or lineage[0].client_id
    shares = _get_neighbor_shares(lineage, client_id)
    previous_shares = _get_neighbor_shares(previous_lineage, client_id)
    return Signals(
        self_weight=first.weight if first.client_id == client_id else 0.0,
        effective_neighbor_count=compute_effective_count(list(shares.values())),
        neighbor_age_rounds=sum(
            shares.get(entry.client_id, 0.0) * max(0, first.round_id - entry.round_id) for entry in lineage
        ),
        neighbor_turnover=compute_turnover(shares, previous_shares) if previous_lineage else 0.0,
    )


def compute_effective_count(weights: Sequence[float]) -> float:
    """Return the number of equal weights that would average noise as well as `weights` do."""
    return sum(weights) ** 2 / sum(weight**2 for weight in weights) if weights else 0.0


def compute_turnover(shares: Mapping[Hashable, float], previous_shares: Mapping[Hashable, float]) -> float:
    """Return the total variation distance of two normalized weight sets. It is 1 if only one is empty."""
    if not (shares or previous_shares):
        return 0.0
    return max(0.0, 1.0 - sum(min(share, previous_shares.get(key, 0.0)) for key, share in shares.items()))


def summarize_signals(signals: Sequence[Signals], quantile: float = 0.5) -> Signals:
    """Return the given quantile of each signal over a fleet of at least one client."""
    return Signals(
        *(
            float(np.quantile([getattr(item, name) for item in signals], quantile))
            for name in Signals.__struct_fields__
        )
    )


def _get_neighbor_shares(lineage: Sequence[LineageEntry], client_id: str) -> dict[Hashable, float]:
    neighbors = [entry for entry in lineage if entry.client_id != client_id]
    total = sum(entry.weight for entry in neighbors)
    return {entry.client_id: entry.weight / total for entry in neighbors}
