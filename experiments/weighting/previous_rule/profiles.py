"""The per-client state of attention, in memory and as the bytes that travel in ledger records."""

from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

from experiments.weighting.previous_rule.kernels import compile_kernel, compute_dot, quantize_vector
from fedkin.attention.sketch import SKETCH_SIZE, Sketch, is_saturated

PROFILE_VERSION = 1
LINK_COUNT = 32
CODE_SIZE = 32
RECENT_UPLOAD_COUNT = 512
_GROWTH_ROW_COUNT = 512

PROFILE_DTYPE = np.dtype(
    [
        ("version", "<u2"),
        ("link_count", "u1"),
        # The self weight of the last blend, times 255.
        ("self_weight", "u1"),
        # The factor by which the last update's direction was amplified, or 0 if it pointed to no client.
        ("gain", "<f4"),
        # The squared distance between the upload and the mean of its neighbors; 0 for a copy.
        ("noise", "<f4"),
        # The logarithm of the largest factor by which an update has exceeded those of the candidates.
        ("deviation", "<f4"),
        # The ordinal of the client's previous upload: the time at which this upload's training began.
        ("base_ordinal", "<i8"),
        # The upload less the client's cloud model is residual * residual_scale.
        ("residual_scale", "<f4"),
        ("residual_energy", "<f4"),
        # The nearest neighbors, and their shares of the neighbor weight times 255.
        ("links", "<i4", LINK_COUNT),
        ("link_shares", "u1", LINK_COUNT),
        ("sketch", "<f4", SKETCH_SIZE),
        ("residual", "i1", SKETCH_SIZE),
    ],
    align=True,
)

Profile: TypeAlias = np.void
Profiles: TypeAlias = NDArray[np.void]
Clients: TypeAlias = NDArray[np.int64]


def create_profile(sketch: Sketch, base_ordinal: int) -> Profile:
    profile: Profile = np.zeros(1, PROFILE_DTYPE)[0]
    profile["version"] = PROFILE_VERSION
    profile["base_ordinal"] = base_ordinal
    profile["sketch"] = sketch
    return profile


@compile_kernel
def set_residual(profile: Profile, vector: Sketch, factor: float) -> None:
    """Store `factor` * `vector`."""
    profile["residual_scale"] = factor * quantize_vector(vector, profile["residual"])
    profile["residual_energy"] = factor * factor * compute_dot(vector, vector)


@compile_kernel
def set_links(profile: Profile, neighbors: Clients, shares: NDArray[np.float64], self_weight: float) -> None:
    """Record the first `LINK_COUNT` neighbors."""
    profile["self_weight"] = int(255 * self_weight + 0.5)
    profile["link_count"] = min(len(neighbors), LINK_COUNT)
    for link in range(profile["link_count"]):
        profile["links"][link] = neighbors[link]
        profile["link_shares"][link] = int(255 * shares[link] + 0.5)


@compile_kernel
def compute_update(previous: Profile, sketch: Sketch) -> Sketch:
    """Return `sketch` less the sketch of the client's last cloud model."""
    update = np.empty(SKETCH_SIZE, np.float32)
    for index in range(SKETCH_SIZE):
        residual = previous["residual"][index] * previous["residual_scale"]
        update[index] = residual + (sketch[index] - previous["sketch"][index])
    return update


@compile_kernel
def fold_sketch(sketch: Sketch, code: Sketch) -> None:
    """Fill `code`, of `CODE_SIZE` elements, with a smaller sketch of the same upload."""
    code[:] = 0
    for start in range(0, SKETCH_SIZE, CODE_SIZE):
        for index in range(CODE_SIZE):
            code[index] += sketch[start + index]


class ProfileTable:
    """One row per client. The content depends only on each client's last `set` or `remove`."""

    def __init__(self) -> None:
        self.rows: Profiles = np.zeros(0, PROFILE_DTYPE)
        self.codes = np.zeros((0, CODE_SIZE), np.float32)
        self.ordinals = np.zeros(0, np.int64)
        self.is_eligible = np.zeros(0, np.bool_)
        """Whether a client can be a neighbor: it has an unsaturated upload and is not removed."""
        self.suffixes: dict[int, bytes] = {}
        """State of the `fedaghn` rule, which follows the row in a profile's bytes."""
        self.recent_clients = np.zeros(RECENT_UPLOAD_COUNT, np.int64)
        """A ring buffer, indexed by upload ordinal."""
        self._recent_ordinals = [0] * RECENT_UPLOAD_COUNT
        self.latest_ordinal = 0
        self.row_count = 0
        self.eligible_count = 0

    def get(self, client: int) -> Profile:
        """Return the client's row, which is all zeros if it has no profile."""
        profile: Profile = self.rows[client] if client < self.row_count else np.zeros(1, PROFILE_DTYPE)[0]
        return profile

    def set(self, client: int, data: bytes, ordinal: int) -> None:
        version = int.from_bytes(data[:2], "little")
        if version != PROFILE_VERSION or len(data) < PROFILE_DTYPE.itemsize:
            raise ValueError(
                f"profile of client {client} has version {version} and {len(data)} bytes; expected version "
                f"{PROFILE_VERSION} and at least {PROFILE_DTYPE.itemsize} bytes"
            )
        if (link_count := data[2]) > LINK_COUNT:  # The kernels check no bounds.
            raise ValueError(f"profile of client {client} has {link_count} links; the limit is {LINK_COUNT}")
        self._grow(client + 1)
        self.rows[client : client + 1].view(np.uint8).data[:] = data[: PROFILE_DTYPE.itemsize]
        sketch = self.rows[client]["sketch"]
        fold_sketch(sketch, self.codes[client])
        self.ordinals[client] = ordinal
        self._set_eligible(client, not is_saturated(sketch))
        self.suffixes[client] = data[PROFILE_DTYPE.itemsize :]
        self.latest_ordinal = max(self.latest_ordinal, int(ordinal))
        slot = ordinal % RECENT_UPLOAD_COUNT
        if ordinal >= self._recent_ordinals[slot]:
            self._recent_ordinals[slot] = ordinal
            self.recent_clients[slot] = client

    def remove(self, client: int) -> None:
        if client < self.row_count:
            self._set_eligible(client, False)

    def _set_eligible(self, client: int, is_eligible: bool) -> None:
        self.eligible_count += is_eligible - bool(self.is_eligible[client])
        self.is_eligible[client] = is_eligible

    def _grow(self, row_count: int) -> None:
        self.row_count = max(self.row_count, row_count)
        if row_count > len(self.rows):
            # resize() calls realloc, which remaps the pages of a large array instead of copying them, so
            # growth does not pause the event loop. No view of these arrays outlives a method of Attention.
            arrays: list[NDArray[Any]] = [self.rows, self.codes, self.ordinals, self.is_eligible]
            for array in arrays:
                array.resize((row_count + _GROWTH_ROW_COUNT, *array.shape[1:]), refcheck=False)
