"""FedAMP and FedAGHN over the nearest `neighbor_count` clients, computed on sketches.

Each rule returns its weights and its state, which is appended to the profile.
"""

import numpy as np

from fedkin.attention.kernels import find_smallest, quantize_vector
from fedkin.attention.profiles import PROFILE_SIZE, upgrade_profile
from fedkin.attention.query import Query, Weights, compute_mean_offset, create_empty_weights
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
        # The settings p, q and learning_rate under which the values above were learned. 0.3.0 had none.
        ("settings", "<f4", 3),
    ]
)
_FEDAGHN_STATE_SIZES = (
    _FEDAGHN_DTYPE.itemsize - _FEDAGHN_DTYPE["settings"].itemsize,
    _FEDAGHN_DTYPE.itemsize,
)
_MIN_SHARE_RATIO = 1e-6
_MAX_LEARNED_P = 100.0
"""A larger p could drop all neighbors, after which its gradient is 0 for good."""
_MAX_DISTANCE_RATIO = 100.0
"""Times the median squared distance or the upload's squared norm, the distance of an outlier."""


def validate_profile(client_index: int, data: bytes) -> None:
    """Raise `ValueError` unless `data` is a profile that one of the rules can have written."""
    profile = upgrade_profile(client_index, data)
    if (state_size := len(profile) - PROFILE_SIZE) not in (0, *_FEDAGHN_STATE_SIZES):
        raise ValueError(
            f"profile of client {client_index} has {state_size} bytes of fedaghn state; "
            f"expected 0 or one of {_FEDAGHN_STATE_SIZES}"
        )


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

    Each client's p and q start at the given values, and again when those change. They take one bounded
    gradient step per sync, in which the update stands in for the negative loss gradient. There is one p and
    one q for all tensors.
    """
    state = np.zeros(1, _FEDAGHN_DTYPE)[0]
    state["settings"] = p, q, learning_rate
    previous = np.frombuffer(_get_fedaghn_state(table, query.client_index), _FEDAGHN_DTYPE)[0]
    if previous["p"] > 0 and not previous["settings"].any() and learning_rate:
        p = _upgrade_p(float(previous["p"]), p, query)
    elif previous["settings"].tolist() == state["settings"].tolist():
        row, max_p = table.arrays.rows[query.client_index], max(p, _MAX_LEARNED_P)
        p, q = float(previous["p"]), float(previous["q"])
        # The step for an upload is taken once, also if its model is built later.
        update = query.update.astype(np.float64) * (query.sketch != row["sketch"]).any()
        p_step = learning_rate * row["residual_scale"] * (row["residual"] @ update) / (1 + p)
        q_step = learning_rate * previous["q_derivative_scale"] * (previous["q_derivative"] @ update)
        p = RULE_PARAMETERS["fedaghn"]["p"].clip(min(_take_bounded_step(p, p_step), max_p))
        q = RULE_PARAMETERS["fedaghn"]["q"].clip(_take_bounded_step(q, q_step))

    state["p"], state["q"] = p, q
    quantize_vector(query.update, state["update_direction"])
    clients, distances, _ = query.candidates
    # The weights ignore distances. The client's own distance of 0 keeps one outlier from being the median.
    median_distance = np.sort(np.append(distances, 0))[len(distances) // 2]
    max_distance = _MAX_DISTANCE_RATIO * max(median_distance, np.square(query.sketch, dtype=np.float64).sum())
    nearest = find_smallest(distances, neighbor_count)
    # An untrained client among untrained ones has no scale to judge by.
    neighbors = clients[nearest[distances[nearest] <= (max_distance or np.inf)]]
    if not len(neighbors):
        return create_empty_weights(), state.tobytes()
    suffixes = b"".join(_get_fedaghn_state(table, client_index) for client_index in neighbors.tolist())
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
    state["q_derivative_scale"] = quantize_vector(derivative, state["q_derivative"])
    offset = compute_mean_offset(table.arrays.rows, neighbors, shares, query.sketch)
    return Weights(neighbors, shares, 1 / (1 + p), offset), state.tobytes()


def _take_bounded_step(value: float, step: float) -> float:
    """Return `value` after a step that at most doubles 1 + `value`, or lowers it by a tenth."""
    return value + min(max(step, -(1 + value) / 10), 1 + value)


def _upgrade_p(stored_p: float, initial_p: float, query: Query) -> float:
    """Return the p that continues a state of 0.3.0, which has no record of its settings.

    An outlier may have raised `stored_p` above `_MAX_LEARNED_P`. It then starts again from `initial_p`,
    but only if the candidates are so near that two updates undo a blend with them.
    """
    if (
        stored_p > _MAX_LEARNED_P
        and np.median(query.candidates.distances) <= 4 * np.square(query.update, dtype=np.float64).sum()
    ):
        return initial_p
    return max(min(stored_p, _MAX_LEARNED_P), initial_p)


def _get_fedaghn_state(table: ProfileTable, client_index: int) -> bytes:
    """Return a state of the current size. One of another size, which 0.3.0 could import, counts as none."""
    suffix = table.suffixes.get(client_index, b"")
    return (suffix if len(suffix) in _FEDAGHN_STATE_SIZES else b"").ljust(_FEDAGHN_DTYPE.itemsize, b"\0")
