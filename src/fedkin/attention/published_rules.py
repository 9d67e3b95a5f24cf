"""FedAMP and FedAGHN over the nearest `neighbor_count` clients, computed on sketches.

Each rule returns its weights and its state, which is appended to the profile.
"""

import numpy as np

from fedkin.attention.kernels import find_smallest, quantize_vector
from fedkin.attention.query import Query, Weights, compute_mean_offset
from fedkin.attention.settings import RULE_PARAMETERS
from fedkin.attention.sketch import SKETCH_SIZE
from fedkin.attention.table import ProfileTable

_FEDAGHN_DTYPE = np.dtype(
    [
        ("p", "<f4"),
        ("q", "<f4"),
        # The derivative of the cloud model with respect to q is q_derivative * q_derivative_scale.
        ("q_derivative_scale", "<f4"),
        ("q_derivative", "i1", SKETCH_SIZE),
        ("update_direction", "i1", SKETCH_SIZE),
    ]
)
_EMPTY_FEDAGHN_STATE = bytes(_FEDAGHN_DTYPE.itemsize)
_MIN_SHARE_RATIO = 1e-6


def compute_fedamp_weights(
    table: ProfileTable, query: Query, neighbor_count: int, *, sigma: float, alpha: float
) -> tuple[Weights, bytes]:
    """weight_j = alpha / sigma * exp(-distance_j / sigma), and the self weight is the remainder.

    Where the remainder would be below the largest neighbor weight, it is raised to that weight and all
    weights are normalized. The published formula becomes negative with many similar clients.
    """
    nearest = find_smallest(query.candidates.distances, neighbor_count)
    distances = query.candidates.distances[nearest]
    shares = np.exp((distances[0] - distances) / sigma)
    shares = shares[shares > _MIN_SHARE_RATIO]
    total = alpha / sigma * np.exp(-distances[0] / sigma) * shares.sum()
    shares /= shares.sum()
    neighbors = query.candidates.clients[nearest[: len(shares)]]
    offset = compute_mean_offset(table.arrays.rows, neighbors, shares, query.sketch)
    return Weights(neighbors, shares, float(min(total, 1 / (1 + shares[0]))), offset), b""


def compute_fedaghn_weights(
    table: ProfileTable, query: Query, neighbor_count: int, *, p: float, q: float, learning_rate: float
) -> tuple[Weights, bytes]:
    """The self weight is p / (1 + p) and the shares are softmax(q * cosine of the last updates).

    Each client's p and q start at the given values and take one gradient step per sync, in which the
    update stands in for the negative loss gradient. There is one p and one q for all tensors.
    """
    if suffix := table.suffixes.get(query.client_index):
        previous, row = np.frombuffer(suffix, _FEDAGHN_DTYPE)[0], table.arrays.rows[query.client_index]
        p, q = float(previous["p"]), float(previous["q"])
        # The step for an upload is taken once, also if its model is built later.
        update = query.update.astype(np.float64) * (query.sketch != row["sketch"]).any()
        p_gradient = row["residual_scale"] * (row["residual"] @ update) / (1 + p)
        q_gradient = previous["q_derivative_scale"] * (previous["q_derivative"] @ update)
        p = RULE_PARAMETERS["fedaghn"]["p"].clip(p + learning_rate * p_gradient)
        q = RULE_PARAMETERS["fedaghn"]["q"].clip(q + learning_rate * q_gradient)

    state = np.zeros(1, _FEDAGHN_DTYPE)[0]
    quantize_vector(query.update, state["update_direction"])
    neighbors = query.candidates.clients[find_smallest(query.candidates.distances, neighbor_count)]
    suffixes = b"".join(
        table.suffixes[client_index] or _EMPTY_FEDAGHN_STATE for client_index in neighbors.tolist()
    )
    directions = np.frombuffer(suffixes, _FEDAGHN_DTYPE)["update_direction"].astype(np.float64)
    own_direction = state["update_direction"].astype(np.float64)
    norms = np.linalg.norm(directions, axis=1) * np.linalg.norm(own_direction)
    cosines = directions @ own_direction / np.maximum(norms, 1)
    order = (-cosines).argsort(kind="stable")
    shares = np.exp(q * (cosines[order] - cosines.max()))
    order = order[shares > _MIN_SHARE_RATIO]
    neighbors, cosines, shares = neighbors[order], cosines[order], shares[: len(order)]
    shares /= shares.sum()

    share_derivatives = shares * (cosines - shares @ cosines) / (1 + p)
    derivative = compute_mean_offset(table.arrays.rows, neighbors, share_derivatives, query.sketch)
    state["p"], state["q"] = p, q
    state["q_derivative_scale"] = quantize_vector(derivative, state["q_derivative"])
    offset = compute_mean_offset(table.arrays.rows, neighbors, shares, query.sketch)
    return Weights(neighbors, shares, 1 / (1 + p), offset), state.tobytes()
