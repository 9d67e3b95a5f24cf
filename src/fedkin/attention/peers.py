"""Separates groups that blending keeps at the same model, although their training pulls them apart.

The uploads of such groups differ by one update, which the objective takes for noise. But noise is
independent between clients: a deviation from the mean that another client reproduces is no noise.
journal/bugs/conflicting-groups-stay-merged.md has the measurements.
"""

import math

import numpy as np

from fedkin.attention.constants import AdaptiveConstants
from fedkin.attention.directions import compute_direction_cosine, encode_direction
from fedkin.attention.kernels import (
    compile_kernel,
    compute_dot,
    estimate_element_count,
    find_smallest,
    quantize_vector,
)
from fedkin.attention.profiles import Profile, Profiles
from fedkin.attention.query import Query
from fedkin.attention.search import Candidates, SearchLimits
from fedkin.attention.sketch import SKETCH_SIZE, Sketch


@compile_kernel
def store_update(previous: Profile, update: Sketch, constants: AdaptiveConstants, profile: Profile) -> None:
    """Store `update`, and its mean with its predecessors if most of it is noise that is new in each pass."""
    training = profile["training"]
    is_repeated = compute_direction_cosine(training["update_direction"], update) > constants.min_peer_cosine
    training["update_scale"] = encode_direction(update, training["update_direction"])
    # First updates agree in the distance that they cover, and one from another projection is all zeros.
    weight_sum = 0.0
    if training["update_scale"] > 0 and previous["training"]["update_scale"] > 0:
        weight_sum = 1.0 if is_repeated else 1 + constants.update_memory * previous["update_weight_sum"]
    mean = update.copy()
    if weight_sum > 1:
        factor, scale = np.float32(1 - 1 / weight_sum), previous["mean_update_scale"]
        for index in range(SKETCH_SIZE):
            mean[index] += factor * (scale * np.float32(previous["mean_update"][index]) - update[index])
    profile["update_weight_sum"] = weight_sum
    profile["mean_update_scale"] = quantize_vector(mean, profile["mean_update"])
    training["is_update_persistent"] = is_repeated or weight_sum > 1


@compile_kernel
def select_peers(
    rows: Profiles, query: Query, limits: SearchLimits, constants: AdaptiveConstants, profile: Profile
) -> Candidates:
    """Return all candidates, or if one clearly shares the client's deviation, those that share it too.

    Only persistent updates are evidence. First updates, for example, agree in the distance that they cover.
    """
    clients, distances, alignments = query.candidates
    update_energy = compute_dot(query.update, query.update)
    if not profile["training"]["is_update_persistent"] or update_energy == 0:
        return query.candidates
    # An upload contains the noise of one update, which the mean has divided by `update_weight_sum`.
    upload_factor = (
        constants.peer_upload_gain * profile["training_rate"] / max(profile["update_weight_sum"], 1)
    )
    nearest, count = find_smallest(distances, limits.shortlist_count), 0
    positions, own = np.empty((len(nearest), SKETCH_SIZE), np.float32), np.empty(SKETCH_SIZE, np.float32)
    _compute_position(profile, query.sketch, upload_factor, own)
    center, weight_sum, own_scale = own.copy(), 1.0, np.float64(profile["mean_update_scale"])
    for index in nearest.copy():
        row = rows[clients[index]]
        if row["training"]["is_update_persistent"]:
            _compute_position(row, query.sketch, upload_factor, positions[count])
            # A much larger update would shift the center, and give all others a common deviation.
            weight = (own_scale / max(row["mean_update_scale"], own_scale)) ** 2
            for column in range(SKETCH_SIZE):
                center[column] += np.float32(weight) * positions[count, column]
            nearest[count], count, weight_sum = index, count + 1, weight_sum + weight
    for column in range(SKETCH_SIZE):
        center[column] /= np.float32(weight_sum)
    best_cosine, max_distance = 0.0, constants.lag_ratio * update_energy
    for rank in range(count):
        # A copy of an upload reproduces its noise too.
        noise = min(rows[clients[nearest[rank]]]["noise"], distances[nearest[rank]])
        if (
            noise > constants.min_peer_noise_ratio * update_energy
            and distances[nearest[rank]] <= max_distance
            and _compute_update_cosine(profile, rows[clients[nearest[rank]]]) > constants.min_update_cosine
        ):
            best_cosine = max(best_cosine, _compute_centered_cosine(own, positions[rank], center))
    # An update that lies in a few elements has large cosines by chance, whatever the size of the model.
    chance = math.sqrt(2 * math.log(count + 1) / estimate_element_count(query.update))
    if best_cosine <= max(constants.min_peer_cosine, constants.peer_chance_gain * chance):
        return query.candidates
    min_alignment = constants.min_peer_cosine * math.sqrt(update_energy)
    peers, count = Candidates(clients.copy(), distances.copy(), alignments.copy()), 0
    for index, client_index in enumerate(clients):
        _compute_position(rows[client_index], query.sketch, upload_factor, positions[0])
        is_peer = (
            _compute_centered_cosine(own, positions[0], center) > constants.peer_cosine_ratio * best_cosine
        )
        # The client may be catching up with a distant candidate that its update points to.
        is_ahead = distances[index] > max_distance and alignments[index] > min_alignment
        if is_peer or is_ahead:
            peers.clients[count], peers.distances[count] = client_index, distances[index]
            peers.alignments[count] = alignments[index]
            count += 1
    if count == 0:  # The cosines are NaN, as an imported profile can make them.
        return query.candidates
    return Candidates(peers.clients[:count], peers.distances[:count], peers.alignments[:count])


@compile_kernel
def _compute_position(row: Profile, origin: Sketch, upload_factor: float, output: Sketch) -> None:
    """Write the mean update plus `upload_factor` times the upload's offset from `origin`."""
    sketch, factor = row["sketch"], np.float32(upload_factor)
    mean, scale = row["mean_update"], row["mean_update_scale"]
    for index in range(SKETCH_SIZE):
        output[index] = scale * np.float32(mean[index]) + factor * (sketch[index] - origin[index])


@compile_kernel
def _compute_update_cosine(first: Profile, second: Profile) -> float:
    first_mean, second_mean = first["mean_update"], second["mean_update"]
    product = first_energy = second_energy = np.float32(0)
    for index in range(SKETCH_SIZE):
        first_value, second_value = np.float32(first_mean[index]), np.float32(second_mean[index])
        product += first_value * second_value
        first_energy += first_value * first_value
        second_energy += second_value * second_value
    return float(product / math.sqrt(max(first_energy * second_energy, np.float32(1))))


@compile_kernel
def _compute_centered_cosine(first: Sketch, second: Sketch, center: Sketch) -> float:
    product = first_energy = second_energy = np.float32(0)
    for index in range(SKETCH_SIZE):
        first_offset, second_offset = first[index] - center[index], second[index] - center[index]
        product += first_offset * second_offset
        first_energy += first_offset * first_offset
        second_energy += second_offset * second_offset
    energy = np.float64(first_energy) * np.float64(second_energy)
    return float(product / math.sqrt(energy)) if energy > 0 else 0.0
