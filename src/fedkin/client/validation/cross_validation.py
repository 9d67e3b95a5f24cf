"""For fixed rows: fine-tunes the cloud model as far as cross-validation shows a significant gain."""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedkin.client.validation.dataset import FOLD_COUNT, Dataset, split_rows
from fedkin.client.validation.tensors import interpolate_parameters, is_finite
from fedkin.protocol.schema import Parameters

PRIVATE_WEIGHTS = (0.5, 1.0)
MIN_T_STATISTIC = 1.5
MIN_GAIN_RATIO = 1.001
"""The search ends once doubling the pass count multiplies the largest mean gain by at most this."""


class FineTuning(NamedTuple):
    pass_count: int = 0
    private_weight: float = 0.0
    gain: float = 0.0
    """The mean validation loss of the cloud model less that of the fine-tuned one."""
    margin: float = 0.0
    """The largest gain that is not significant."""


def search_fine_tuning(cloud: Parameters, dataset: Dataset, max_pass_count: int) -> FineTuning:
    """Try 1, 2, 4, ... passes on each split, and return the largest significant gain."""
    best, largest_gain = FineTuning(), 0.0
    if not (splits := dataset.list_splits()):
        return best
    # With few splits, the standard error comes from several batches of each.
    batches = [split_rows(split.validation_rows, math.ceil(FOLD_COUNT / len(splits))) for split in splits]
    models = [cloud] * len(splits)
    cloud_losses = np.concatenate(list(map(dataset.compute_losses, models, batches)))
    for exponent in range(max_pass_count.bit_length()):
        pass_count, previous_gain = 2**exponent, largest_gain
        for index, split in enumerate(splits):
            models[index] = dataset.run_passes(models[index], split.training_rows, math.ceil(pass_count / 2))
        if not all(map(is_finite, models)):
            break
        for weight in PRIVATE_WEIGHTS:
            candidates = (interpolate_parameters(cloud, model, weight) for model in models)
            losses = np.concatenate(list(map(dataset.compute_losses, candidates, batches)))
            gain, margin = estimate_gain(cloud_losses, losses)
            largest_gain = max(largest_gain, gain)
            if gain > max(best.gain, margin):
                best = FineTuning(pass_count, weight, gain, margin)
        if largest_gain <= MIN_GAIN_RATIO * previous_gain:
            break
    return best


def estimate_gain(cloud_losses: NDArray[np.float64], losses: NDArray[np.float64]) -> tuple[float, float]:
    """Return the mean gain and its margin, over the batches on which the cloud model has a loss."""
    gains = (cloud_losses - losses)[~np.isnan(cloud_losses)]
    if len(gains) < 2 or np.isnan(gains).any():
        return 0.0, 0.0
    # The second factor approximates the wider t-distribution of fewer batches.
    t_statistic = MIN_T_STATISTIC * max(1, FOLD_COUNT / len(gains))
    with np.errstate(over="ignore"):
        return float(gains.mean()), t_statistic * float(gains.std(ddof=1)) / math.sqrt(len(gains))
