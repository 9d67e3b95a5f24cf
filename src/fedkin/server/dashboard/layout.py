"""Embeds sketches in two dimensions, so that similar clients are close.

Exact t-SNE (van der Maaten and Hinton, 2008) runs on a few hundred landmarks, and every client is put among
its nearest landmarks, so the cost is linear in the fleet size. journal/dashboard.md compares this with PCA.
"""

import numpy as np
from numpy.typing import NDArray

LANDMARK_COUNT = 320
_COMPONENT_COUNT = 32
_ANCHOR_COUNT = 6
_GRID_CELL_COUNT = 64
_POINT_RADIUS = 0.004
_MAX_DISC_RADIUS = 0.014
_GOLDEN_ANGLE = np.pi * (3 - np.sqrt(5))
_PERPLEXITY = 5.0
"""A small group has few landmarks, and a higher value draws them into other groups."""
_STEP_COUNT = 250
_EXAGGERATED_STEP_COUNT = 60

Matrix = NDArray[np.float32]


def compute_layout(sketches: Matrix) -> Matrix:
    """Return one position in the unit square for each row. The result is deterministic."""
    if len(sketches) < 2:
        return np.full((len(sketches), 2), 0.5, np.float32)
    features = _project_on_components(_normalize_sketches(sketches))
    if len(features) <= LANDMARK_COUNT:
        positions = _embed_landmarks(features)
    else:
        landmarks = features[_select_landmarks(features)]
        positions = _interpolate_positions(features, landmarks, _embed_landmarks(landmarks))
    positions = _scale_to_unit_square(positions)
    return _scale_to_unit_square(positions + _compute_offsets(positions))


def _scale_to_unit_square(positions: Matrix) -> Matrix:
    low, high = positions.min(axis=0), positions.max(axis=0)
    scaled: Matrix = 0.5 + (positions - (low + high) / 2) / np.maximum(high - low, 1e-12)
    return scaled.clip(0, 1)


def _compute_offsets(positions: Matrix) -> Matrix:
    """Spread each grid cell's points evenly over a disc, since t-SNE contracts a small group to a point."""
    columns, rows = (_GRID_CELL_COUNT * positions).astype(np.intp).T
    cells = rows * (_GRID_CELL_COUNT + 1) + columns
    counts = np.bincount(cells)
    ranks = np.argsort(np.argsort(cells, kind="stable")) - (counts.cumsum() - counts)[cells]
    radii = np.sqrt(ranks) * np.minimum(_POINT_RADIUS, _MAX_DISC_RADIUS / np.sqrt(counts[cells]))
    angles = _GOLDEN_ANGLE * ranks + cells
    offsets: Matrix = (radii * [np.cos(angles), np.sin(angles)]).T.astype(np.float32)
    return offsets


def center_sketches(sketches: Matrix) -> tuple[NDArray[np.float64], NDArray[np.float64], float]:
    """Return the rows less their median, the norms of those, and the median norm, which is positive."""
    centered = sketches.astype(np.float64)
    centered -= np.median(centered[:: 1 + len(centered) // 256], axis=0)
    norms = np.sqrt(np.einsum("ij,ij->i", centered, centered))
    return centered, norms, float(np.median(norms[norms > 0])) if norms.any() else 1.0


def _normalize_sketches(sketches: Matrix) -> Matrix:
    """Center and scale the rows, and clip them, so that a few huge uploads do not flatten the rest."""
    centered, norms, median_norm = center_sketches(sketches)
    centered /= np.maximum(norms, 4 * median_norm)[:, None]
    return centered.astype(np.float32)


def _project_on_components(rows: Matrix) -> Matrix:
    sample = rows[:: 1 + len(rows) // 2048]
    components = np.linalg.eigh(np.cov(sample, rowvar=False)).eigenvectors[:, : -_COMPONENT_COUNT - 1 : -1]
    # An eigenvector's sign is arbitrary. Fixing it keeps the map from flipping between refreshes.
    components = components * np.sign(components.sum(axis=0))
    features: Matrix = (rows - sample.mean(axis=0)) @ components.astype(np.float32)
    return features


def _select_landmarks(features: Matrix) -> list[int]:
    """Alternate the farthest client, so that small groups get a landmark, with a random one."""
    squared_norms = np.einsum("ij,ij->i", features, features)
    distances = np.full(len(features), np.inf, np.float32)
    indexes: list[int] = []
    for random_index in np.random.default_rng(0).permutation(len(features))[:LANDMARK_COUNT]:
        index = int(distances.argmax() if len(indexes) % 2 else random_index)
        indexes.append(index)
        np.minimum(
            distances, squared_norms + squared_norms[index] - 2 * (features @ features[index]), out=distances
        )
    return indexes


def compute_squared_distances(left: Matrix, right: Matrix) -> Matrix:
    distances: Matrix = left @ (-2 * right.T)
    distances += np.square(left).sum(axis=1)[:, None]
    distances += np.square(right).sum(axis=1)
    return np.maximum(distances, 0, out=distances)


def _compute_affinities(features: Matrix) -> Matrix:
    """Return symmetric Gaussian affinities whose bandwidths are bisected to reach the perplexity."""
    count = len(features)
    distances = compute_squared_distances(features, features)
    np.fill_diagonal(distances, 1e6)
    distances -= distances.min(axis=1, keepdims=True)
    entropy_target = np.log(min(_PERPLEXITY, max(1.0, (count - 1) / 4)))
    log_precisions = np.full((count, 1), 10, np.float32)
    for step in 8 * 0.5 ** np.arange(12):
        exponents = np.minimum(distances * np.exp(log_precisions), 50)
        affinities = np.exp(-exponents)
        totals = affinities.sum(axis=1, keepdims=True)
        affinities /= totals
        entropies = np.log(totals) + (affinities * exponents).sum(axis=1, keepdims=True)
        log_precisions += np.where(entropies > entropy_target, step, -step)
    symmetric: Matrix = (affinities + affinities.T) / (2 * count)
    return symmetric


def _embed_landmarks(features: Matrix) -> Matrix:
    affinities = _compute_affinities(features)
    positions: Matrix = features[:, :2] * np.float32(0.01 / max(float(features[:, 0].std()), 1e-12))
    velocities = np.zeros_like(positions)
    for step in range(_STEP_COUNT):
        kernel = 1 / (1 + compute_squared_distances(positions, positions))
        np.fill_diagonal(kernel, 0)
        exaggeration = 4 if step < _EXAGGERATED_STEP_COUNT else 1
        forces = (exaggeration * affinities - kernel / kernel.sum()) * kernel
        gradient = forces.sum(axis=1, keepdims=True) * positions - forces @ positions
        velocities = 0.8 * velocities - (len(features) / exaggeration) * gradient
        positions += velocities
    return positions


def _interpolate_positions(features: Matrix, landmarks: Matrix, landmark_positions: Matrix) -> Matrix:
    distances = compute_squared_distances(features, landmarks)
    anchors = np.argpartition(distances, _ANCHOR_COUNT, axis=1)[:, :_ANCHOR_COUNT]
    anchor_distances = np.take_along_axis(distances, anchors, axis=1) + 1e-12
    weights = (anchor_distances.min(axis=1, keepdims=True) / anchor_distances) ** 4
    weights /= weights.sum(axis=1, keepdims=True)
    positions: Matrix = np.einsum("ij,ijk->ik", weights, landmark_positions[anchors])
    return positions
