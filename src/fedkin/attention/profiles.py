"""The per-client state of attention, as the bytes that travel in ledger records."""

import math
from typing import TypeAlias

import numpy as np
from numpy.typing import NDArray

from fedkin.attention.kernels import compile_kernel, compute_dot, quantize_vector
from fedkin.attention.sketch import SKETCH_SIZE, Sketch
from fedkin.compiled.vectors import count_bits

PROFILE_VERSION = 2
LINK_COUNT = 16

PROFILE_DTYPE = np.dtype(
    [
        ("version", "<u2"),
        ("link_count", "u1"),
        # The variance of the upload around the mean of its neighbors; 0 for a copy of another upload.
        ("noise", "<f4"),
        # The ordinal of the client's previous upload: the time at which this upload's training began.
        ("base_ordinal", "<i8"),
        # The fraction of a step of the cloud model that the next training pass undoes; 0 if unknown.
        ("training_rate", "<f4"),
        # The upload less the client's cloud model is residual * residual_scale.
        ("residual_scale", "<f4"),
        ("residual_energy", "<f4"),
        # One bit for each negative element of the last step of the cloud model, and the products of those
        # signs with the step and with the update that preceded it.
        ("step_signs", "<u4", SKETCH_SIZE // 32),
        ("step_product", "<f4"),
        ("update_product", "<f4"),
        # The neighbors with the largest weights, and those weights times 255.
        ("links", "<i4", LINK_COUNT),
        ("link_weights", "u1", LINK_COUNT),
        ("sketch", "<f4", SKETCH_SIZE),
        ("residual", "i1", SKETCH_SIZE),
    ],
    align=True,
)
PROFILE_SIZE = PROFILE_DTYPE.itemsize

# The fields of version 1 that version 2 has too. Its other fields were specific to its rule.
_VERSION_1_DTYPE = np.dtype(
    {
        "names": [
            "noise",
            "base_ordinal",
            "residual_scale",
            "residual_energy",
            "links",
            "sketch",
            "residual",
        ],
        "formats": ["<f4", "<i8", "<f4", "<f4", ("<i4", LINK_COUNT), ("<f4", 512), ("i1", 512)],
        "offsets": [8, 16, 24, 28, 32, 192, 2240],
    }
)

Profile: TypeAlias = np.void
Profiles: TypeAlias = NDArray[np.void]
ClientIndexes: TypeAlias = NDArray[np.int64]


def create_profile() -> Profile:
    profile: Profile = np.zeros(1, PROFILE_DTYPE)[0]
    return profile


def upgrade_profile(client_index: int, data: bytes) -> bytes:
    """Return `data` in the current version. Raises `ValueError` if it is no valid profile."""
    version = int.from_bytes(data[:2], "little")
    if version == 1 and len(data) >= _VERSION_1_DTYPE.itemsize:
        stored, profile = np.frombuffer(data, _VERSION_1_DTYPE, 1)[0], create_profile()
        for name in _VERSION_1_DTYPE.names or ():
            profile[name] = stored[name]
        profile["version"], profile["link_count"] = PROFILE_VERSION, min(data[2], LINK_COUNT)
        return profile.tobytes() + data[_VERSION_1_DTYPE.itemsize :]
    if version != PROFILE_VERSION or len(data) < PROFILE_SIZE:
        raise ValueError(
            f"profile of client {client_index} has version {version} and {len(data)} bytes; expected version "
            f"{PROFILE_VERSION} and at least {PROFILE_SIZE} bytes"
        )
    if data[2] > LINK_COUNT:  # The kernels check no bounds.
        raise ValueError(f"profile of client {client_index} has {data[2]} links; the limit is {LINK_COUNT}")
    return data


@compile_kernel
def compute_update(previous: Profile, sketch: Sketch) -> Sketch:
    """Return `sketch` less the sketch of the client's last cloud model."""
    update = np.empty(SKETCH_SIZE, np.float32)
    residual, scale, previous_sketch = previous["residual"], previous["residual_scale"], previous["sketch"]
    for index in range(SKETCH_SIZE):
        update[index] = np.float32(residual[index]) * scale + (sketch[index] - previous_sketch[index])
    return update


@compile_kernel
def get_link_weight(profile: Profile, client_index: int) -> float:
    """Return the weight of `client_index` in the profile's last model, or 0 if it is not among the links."""
    level = 0
    for link in range(profile["link_count"]):
        level += profile["link_weights"][link] * (profile["links"][link] == client_index)
    return level / 255


@compile_kernel
def measure_rate(previous: Profile, update: Sketch) -> float:
    """Return the change of the update along the last step of the cloud model, divided by minus that step."""
    product, signs = np.float32(0), previous["step_signs"]
    for word in range(len(signs)):
        for bit in range(32):
            value = update[32 * word + bit]
            product += -value if signs[word] >> bit & 1 else value
    return float((np.float64(previous["update_product"]) - product) / previous["step_product"])


@compile_kernel
def measure_drift(rows: Profiles, clients: ClientIndexes, update: Sketch) -> float:
    """Return the mean product of the signs of `update` with those of the last steps of the clients' models.

    One standard deviation of chance is subtracted, and the result is at least 0.
    """
    masks, element_count = np.zeros((2, SKETCH_SIZE // 32), np.uint32), 0
    for word in range(SKETCH_SIZE // 32):
        negative = nonzero = 0
        for bit in range(32):
            negative |= (update[32 * word + bit] < 0) << bit
            nonzero |= (update[32 * word + bit] != 0) << bit
        masks[0, word], masks[1, word] = negative, nonzero
        element_count += count_bits(nonzero)
    total = 0
    for client_index in clients:
        if rows[client_index]["step_product"] > 0:
            signs = rows[client_index]["step_signs"]
            total += element_count
            for word in range(SKETCH_SIZE // 32):
                total -= 2 * count_bits((signs[word] ^ masks[0, word]) & masks[1, word])
    return max(0.0, (total / len(clients) - math.sqrt(element_count)) / max(element_count, 1))


@compile_kernel
def store_model(profile: Profile, update: Sketch, offset: Sketch) -> None:
    """Record that the client's cloud model is its upload plus `offset`."""
    profile["residual_scale"] = -quantize_vector(offset, profile["residual"])
    profile["residual_energy"] = compute_dot(offset, offset)
    step_product = update_product = np.float32(0)
    for word in range(SKETCH_SIZE // 32):
        signs = 0
        for bit in range(32):
            value = update[32 * word + bit]
            step = value + offset[32 * word + bit]
            signs |= (step < 0) << bit
            step_product += abs(step)
            update_product += -value if step < 0 else value
        profile["step_signs"][word] = signs
    profile["step_product"], profile["update_product"] = step_product, update_product
