"""Removes the candidates whose running statistics would ruin a client's own."""

import math

import numpy as np
from numpy.typing import NDArray

from fedkin.attention.constants import MIN_MEDIAN_COUNT
from fedkin.attention.kernels import Float64Array, compile_kernel, find_positive_median, find_ranked_value
from fedkin.attention.profiles import ClientIndexes, Profile, Profiles
from fedkin.attention.search import Candidates
from fedkin.attention.traits import LEVEL_COUNT, LEVELS_PER_OCTAVE

MAX_VARIANCE_RATIO = 4.0
"""By this factor, in the mean over a layer's channels, a neighbor's statistics may exceed the usual ones."""
_MAX_USUAL_OCTAVES = 7
"""Statistics are not usual if they exceed the client's own by more, even if most candidates have them."""
_VARIANCE_RATIOS = 4.0 ** (np.arange(256) / LEVELS_PER_OCTAVE)


@compile_kernel
def remove_outliers(rows: Profiles, profile: Profile, candidates: Candidates) -> Candidates:
    """Return the candidates whose statistics are at most about those of `profile` or of most candidates.

    Smaller statistics are no danger, since their effect on a blend is bounded by their weight.
    """
    group_count = profile["traits"]["levels_per_layer"]
    if not 0 < group_count <= LEVEL_COUNT:
        return candidates
    usual_levels = _find_usual_levels(rows, profile["traits"]["levels"], group_count, candidates)
    clients, distances, alignments = candidates
    is_added_usual = _check_added_statistics(rows, profile, clients)
    count = 0
    for position, client_index in enumerate(clients):
        levels, is_usual = rows[client_index]["traits"]["levels"], is_added_usual[position]
        for start in range(0, LEVEL_COUNT - group_count + 1, group_count):
            total = 0.0
            for index in range(start, start + group_count):
                total += _VARIANCE_RATIOS[max(int(levels[index] - usual_levels[index]), 0)]
            is_usual &= total <= MAX_VARIANCE_RATIO * group_count
        if is_usual:
            clients[count] = client_index
            distances[count], alignments[count] = distances[position], alignments[position]
            count += 1
    return Candidates(clients[:count], distances[:count], alignments[:count])


@compile_kernel
def _check_added_statistics(rows: Profiles, profile: Profile, clients: ClientIndexes) -> NDArray[np.bool_]:
    """Return whether the statistics that extensions have added are usual in each upload of `clients`."""
    if not profile["max_added_level"]:  # Its model gets none of them.
        return np.ones(len(clients), np.bool_)
    counts = np.array([rows[index]["training"]["addition_count"] for index in clients])
    own_count, own_max = profile["training"]["addition_count"], profile["max_added_level"]
    max_levels, mean_levels = rows["max_added_level"][clients], rows["mean_added_level"][clients]
    # The earlier levels of the next shape cover the client's layers. Those of a later shape cover more, and
    # bound only the uploads that are too few for a median of their own.
    is_rare = np.bincount(counts)[counts] < MIN_MEDIAN_COUNT
    for position, addition_count in enumerate(counts):
        training = rows[clients[position]]["training"]
        if addition_count == own_count + 1 or (addition_count > own_count and is_rare[position]):
            max_levels[position] = training["max_earlier_level"]
            mean_levels[position], counts[position] = training["mean_earlier_level"], own_count
    is_usual = _compare_added_levels(max_levels, counts, own_max, own_count)
    is_usual &= _compare_added_levels(mean_levels, counts, profile["mean_added_level"], own_count)
    # An earlier shape has a subset of the client's layers, so the largest level of those bounds it too.
    merged_counts = np.maximum(counts, own_count)
    is_usual &= (counts >= own_count) | _compare_added_levels(max_levels, merged_counts, own_max, own_count)
    return is_usual


@compile_kernel
def _compare_added_levels(
    levels: NDArray[np.uint8], addition_counts: NDArray[np.uint8], own_level: int, own_count: int
) -> NDArray[np.bool_]:
    """Return whether each of `levels` is usual among the uploads that have the same added statistics.

    The level 0 is that of an upload without any.
    """
    is_usual = np.ones(len(levels), np.bool_)
    for addition_count in np.unique(addition_counts):
        indexes = np.flatnonzero(addition_counts == addition_count)
        values = levels[indexes].astype(np.float64)
        usual = find_positive_median(values)
        if addition_count == own_count:
            usual = max(find_positive_median(np.append(values, own_level)), own_level)
            usual = min(usual, own_level + _MAX_USUAL_OCTAVES * LEVELS_PER_OCTAVE)
        is_usual[indexes] = values <= usual + LEVELS_PER_OCTAVE * math.log2(MAX_VARIANCE_RATIO) / 2
    return is_usual


@compile_kernel
def _find_usual_levels(
    rows: Profiles, own_levels: NDArray[np.uint8], group_count: int, candidates: Candidates
) -> Float64Array:
    """Return the larger of the own and the median level. A new client's own statistics are often small."""
    usual_levels, values = np.zeros(LEVEL_COUNT), np.empty(len(candidates.clients) + 1)
    for index in range(LEVEL_COUNT):
        values[0], count = own_levels[index], 1
        for client_index in candidates.clients:
            values[count] = rows[client_index]["traits"]["levels"][index]
            count += values[count] > 0
        usual_levels[index] = max(values[0], find_ranked_value(values[:count], (count - 1) // 2))
    # A channel that is constant at most clients may vary as much as the rest of its layer.
    for start in range(0, LEVEL_COUNT - group_count + 1, group_count):
        median = find_ranked_value(usual_levels[start : start + group_count], group_count // 2)
        limit = own_levels[start : start + group_count].max() + _MAX_USUAL_OCTAVES * LEVELS_PER_OCTAVE
        for index in range(start, start + group_count):
            usual_levels[index] = min(max(usual_levels[index], median), limit)
    return usual_levels
