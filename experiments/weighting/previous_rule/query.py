"""The input and the output of a weighting rule."""

from typing import NamedTuple

import numpy as np

from experiments.weighting.previous_rule.kernels import Vector, compile_kernel
from experiments.weighting.previous_rule.profiles import Clients, Profile, Profiles
from experiments.weighting.previous_rule.search import Candidates
from fedkin.attention.sketch import SKETCH_SIZE, Sketch


class Query(NamedTuple):
    client: int
    sketch: Sketch
    update: Sketch
    """The sketch of the upload less the client's last cloud model."""
    candidates: Candidates
    previous: Profile
    """All zeros for a new client."""
    profile: Profile
    """The client's next profile, in which a rule stores its state."""
    latest_ordinal: int
    fleet_size: int


class Weights(NamedTuple):
    neighbors: Clients
    shares: Vector
    """How `neighbor_weight` is divided among `neighbors`. The sum is 1."""
    neighbor_weight: float
    """1 less the self weight."""
    mean_offset: Sketch
    """The result of `compute_mean_offset`."""
    suffix: bytes = b""
    """Further state, appended to the profile's bytes."""


@compile_kernel
def compute_mean_offset(rows: Profiles, clients: Clients, shares: Vector, sketch: Sketch) -> Sketch:
    """Return the sum over `clients` of share * (its sketch - `sketch`)."""
    offset = np.zeros(SKETCH_SIZE, np.float32)
    for position in range(len(clients)):
        other, share = rows[clients[position]].sketch, np.float32(shares[position])
        for index in range(SKETCH_SIZE):
            offset[index] += share * (other[index] - sketch[index])
    return offset
