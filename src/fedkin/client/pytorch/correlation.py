"""Tells a random initialization from values that were trained from the last sync's, or led to them."""

import math
from collections.abc import Mapping

import torch

_MIN_CORRELATION = 0.5
_MIN_STANDARD_DEVIATIONS = 4.0


def find_correlated_names(pairs: Mapping[str, tuple[torch.Tensor, torch.Tensor]]) -> list[str]:
    """Return the names of the first group of `pairs` that correlates beyond chance: a layer, or all.

    If a tensor's n values are drawn independently, their correlation with any others has the mean 0 and the
    variance 1 / (n - 1).
    """
    correlations = {name: value for name, pair in pairs.items() if (value := _compute_correlation(*pair))}
    layers: dict[str, list[str]] = {}
    for name in correlations:
        layers.setdefault(name.rpartition(".")[0], []).append(name)
    for names in filter(None, (list(correlations), *layers.values())):
        weights = {name: pairs[name][0].numel() - 1 for name in names}
        total_weight = sum(weights.values())
        mean = sum(correlations[name] * weights[name] for name in names) / total_weight
        if mean > max(_MIN_CORRELATION, _MIN_STANDARD_DEVIATIONS / math.sqrt(total_weight)):
            return names
    return []


def _compute_correlation(first: torch.Tensor, second: torch.Tensor) -> float | None:
    """Return None if it is undefined, as for a constant tensor."""
    if first.shape != second.shape or not first.is_floating_point() or first.numel() < 2:
        return None
    rows = torch.stack([each.detach().cpu().flatten().float() for each in (first, second)])
    value = float(torch.corrcoef(rows)[0, 1])
    return value if math.isfinite(value) else None
