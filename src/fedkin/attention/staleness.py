"""Keeps uploads that lag or are no longer renewed from undoing every pass of a client that still trains.

Active peers follow a client's progress. A frozen upload cannot, so the client's update looks like noise in
each sync. Frozen uploads of a group that had converged are still worth their weight, and keep it.
journal/bugs/frozen-uploads-stop-training.md has the measurements.
"""

import math

import numpy as np

from fedkin.attention.constants import AdaptiveConstants
from fedkin.attention.directions import compute_direction_cosine
from fedkin.attention.kernels import compile_kernel, compute_dot, count_nonzero
from fedkin.attention.profiles import Profile, estimate_update_energy
from fedkin.attention.query import Query
from fedkin.attention.search import Candidates
from fedkin.attention.sketch import SKETCH_SIZE, Sketch
from fedkin.attention.table import TableArrays

_LEVELS_PER_OCTAVE = 1024
_INTERVAL_SMOOTHING = 0.2


@compile_kernel
def update_upload_interval(table: TableArrays, client_index: int, profile: Profile) -> None:
    """Average the ordinals since the client's previous upload into the interval in `profile`."""
    previous = table.rows[client_index]
    if previous["version"]:
        interval = max(table.totals[0]["latest_ordinal"] - table.ordinals[client_index], 0) + 1.0
        mean = _get_upload_interval(previous) or float(table.totals[0]["eligible_count"])
        mean += _INTERVAL_SMOOTHING * (interval - mean)
        profile["upload_interval"] = int(_LEVELS_PER_OCTAVE * math.log2(1 + mean) + 0.5)


@compile_kernel
def remove_outdated_uploads(
    table: TableArrays, query: Query, constants: AdaptiveConstants, profile: Profile
) -> Query:
    """Return `query` without the candidates that lag behind the client, or are frozen and hold it back."""
    trajectory, interval = profile["trajectory"], _get_upload_interval(profile)
    can_be_frozen = interval > 0 and trajectory["comparison_count"] >= constants.max_frozen_count
    min_ordinal = table.totals[0]["latest_ordinal"] - constants.max_frozen_count * interval
    mean_update = profile["mean_update_scale"] * profile["mean_update"].astype(np.float32)
    # Updates that are only noise have a mean near 0, which leads nowhere.
    min_energy = constants.min_undone_share * estimate_update_energy(profile)
    horizon = trajectory["horizon"] if compute_dot(mean_update, mean_update) > min_energy else 0.0
    optimum = query.sketch + np.float32(horizon) * mean_update
    clients, distances, alignments = query.candidates
    count = 0
    for position, client_index in enumerate(clients):
        row = table.rows[client_index]
        is_frozen = can_be_frozen and table.ordinals[client_index] < min_ordinal
        if is_frozen and _is_outdated(row, optimum, trajectory["horizon"], constants):
            continue
        if not _lags_behind(row, query.sketch, distances[position], constants):
            clients[count] = client_index
            distances[count], alignments[count] = distances[position], alignments[position]
            count += 1
    candidates = Candidates(clients[:count], distances[:count], alignments[:count])
    return Query(query.client_index, query.sketch, query.update, candidates, query.is_new_upload)


@compile_kernel
def _lags_behind(row: Profile, sketch: Sketch, distance: float, constants: AdaptiveConstants) -> bool:
    """Return whether the upload of `row` is many updates from `sketch`, and its update points there."""
    if not distance > constants.lag_ratio * estimate_update_energy(row):
        return False
    offset = sketch - row["sketch"]
    min_cosine = max(
        constants.min_peer_cosine, constants.min_significance / math.sqrt(count_nonzero(offset) + 1)
    )
    return compute_direction_cosine(row["training"]["update_direction"], offset) > min_cosine


@compile_kernel
def _get_upload_interval(profile: Profile) -> float:
    """Return 0 if it is unknown."""
    return float(2.0 ** (profile["upload_interval"] / _LEVELS_PER_OCTAVE) - 1)


@compile_kernel
def _is_outdated(row: Profile, optimum: Sketch, horizon: float, constants: AdaptiveConstants) -> bool:
    """Return whether the way from the upload of `row` to the client's own `optimum` is more than noise."""
    # The horizon of a candidate that has had few passes is short, since its updates are not yet its noise.
    trajectory = row["trajectory"]
    has_converged = trajectory["comparison_count"] >= 2 * (trajectory["horizon"] + 1)
    deviation_horizon = max(horizon * has_converged, trajectory["horizon"])
    offset_energy = product = deviation_energy = 0.0
    for index in range(SKETCH_SIZE):
        offset = np.float64(optimum[index] - row["sketch"][index])
        update = np.float64(row["mean_update_scale"] * row["mean_update"][index])
        deviation = deviation_horizon * update + row["residual_scale"] * row["residual"][index]
        offset_energy += offset * offset
        product += offset * update
        deviation_energy += deviation * deviation
    return bool(
        horizon * product > constants.min_confirmed_share * offset_energy
        or offset_energy > constants.max_frozen_noise_ratio * (deviation_energy + row["noise"])
    )
