"""Baselines, written from their published formulas, and the oracle.

FedAMP, HeurFedAMP and FedAGHN see all pairs of clients and exact parameters, without sketches.
"""

import dataclasses

import numpy as np
from numpy.typing import NDArray

from fedkin.simulation.evaluation.aggregator import Aggregator, SequentialAggregator
from fedkin.simulation.evaluation.task import Fleet, Indexes, Matrix, PrivateTask

MAX_ORACLE_INPUT_COUNT = 256


class LocalOnly(Aggregator):
    """No exchange. A client stops after `pass_count` training passes, which limits overfitting."""

    def __init__(self, fleet: Fleet, pass_count: float) -> None:
        if isinstance(fleet.task, PrivateTask):
            fleet = dataclasses.replace(fleet, task=fleet.task.create_local_task())
        super().__init__(fleet)
        self._remaining_passes = np.full(len(self.models), pass_count)

    def select_training_clients(self, online_clients: Indexes) -> Indexes:
        return online_clients[self._remaining_passes[online_clients] > 0]

    def aggregate(self, clients: Indexes, uploads: Matrix, round_index: int) -> None:
        self._remaining_passes[clients] -= 1
        self.models[clients] = uploads


class FedAvg(Aggregator):
    """One model, the mean of a round's uploads, and `pass_count` local passes before testing."""

    def __init__(self, fleet: Fleet, pass_count: float = 0) -> None:
        super().__init__(fleet)
        self._pass_count = int(pass_count)

    def aggregate(self, clients: Indexes, uploads: Matrix, round_index: int) -> None:
        self.models[:] = uploads.mean(axis=0)

    def get_evaluated_models(self, round_index: int) -> Matrix:
        models = self.models
        for pass_index in range(self._pass_count):
            models = self.train(np.arange(len(models)), models, round_index + 1 + pass_index)
        return models


class FedAmp(SequentialAggregator):
    """weight_j = alpha / sigma * exp(-distance_j / sigma); the self weight is the remainder.

    sigma is `relative_sigma` times the median squared norm of the first round's updates, so that one
    search grid fits all tasks. A negative remainder is replaced by 0 and the weights are normalized.
    """

    def __init__(self, fleet: Fleet, relative_sigma: float, alpha_over_sigma: float) -> None:
        super().__init__(fleet)
        clients = fleet.honest_clients[:32]
        updates = self.train(clients, self.models[clients], 0) - self.initial
        self._sigma = relative_sigma * float(np.median(np.square(updates).sum(axis=1)))
        self._peak_weight = alpha_over_sigma
        self._squared_norms = np.zeros(len(self.models))

    def build_model(self, client: int, round_index: int) -> Matrix:
        products = self.uploads @ self.uploads[client]
        self._squared_norms[client] = products[client]
        distances = np.maximum(self._squared_norms + products[client] - 2 * products, 0)
        weights = np.nan_to_num(self._peak_weight * np.exp(-distances / self._sigma)) * self.has_upload
        weights[client] = 0
        weights[client] = max(0, 1 - weights.sum())
        return _blend_uploads(weights / weights.sum(), self.uploads)


class HeurFedAmp(SequentialAggregator):
    """A fixed self weight; the rest is softmax(sigma * cosine) of the uploads less the initial model."""

    def __init__(self, fleet: Fleet, sigma: float, self_weight: float) -> None:
        super().__init__(fleet)
        self._sigma = sigma
        self._self_weight = self_weight
        self._directions = np.zeros_like(self.models)

    def build_model(self, client: int, round_index: int) -> Matrix:
        self._directions[client] = _normalize_vector(self.uploads[client] - self.initial)
        cosines = self._directions @ self._directions[client]
        weights = (1 - self._self_weight) * _softmax_over_others(self._sigma * cosines, self, client)
        weights[client] = 1 - weights.sum()
        return _blend_uploads(weights, self.uploads)


class FedAghn(SequentialAggregator):
    """Per tensor, u = (p * own + sum of softmax(q * cosine of the last updates) * other) / (1 + p).

    p and q are learned per client and tensor. The next local update stands in for the negative loss
    gradient at u. A negative `learning_rate` gives the opposite sign convention.
    """

    def __init__(self, fleet: Fleet, p: float, q: float, learning_rate: float) -> None:
        super().__init__(fleet)
        self._learning_rate = learning_rate
        self._scalars = np.tile([float(p), q], (len(self.models), len(self.columns), 1))
        self._directions = np.zeros_like(self.models)
        self._jacobians = np.zeros((len(self.models), 2, len(self.initial)), np.float32)

    def build_model(self, client: int, round_index: int) -> Matrix:
        update = self.uploads[client] - self.models[client]
        model: Matrix = np.empty_like(update)
        for scalars, columns in zip(self._scalars[client], self.columns.values(), strict=True):
            jacobian = self._jacobians[client, :, columns]
            scalars += self._learning_rate * np.nan_to_num(jacobian @ update[columns], posinf=0, neginf=0)
            scalars[0] = max(scalars[0], 0)
            p, q = scalars
            self._directions[client, columns] = _normalize_vector(update[columns])
            cosines = self._directions[:, columns] @ self._directions[client, columns]
            shares = _softmax_over_others(q * cosines, self, client)
            shares[client] = 1 - shares.sum()
            share_derivatives = shares * (cosines - shares @ cosines)
            mean, derivative = _blend_uploads(np.array([shares, share_derivatives]), self.uploads[:, columns])
            own = self.uploads[client, columns]
            model[columns] = (p * own + mean) / (1 + p)
            jacobian[:] = (own - mean) / (1 + p) ** 2, derivative / (1 + p)
        return model


class Oracle(SequentialAggregator):
    """Weights exp(-true squared distance / bandwidth) over the honest clients.

    The bandwidth is `relative_bandwidth` times the variance of the true positions over the fleet.
    """

    def __init__(self, fleet: Fleet, relative_bandwidth: float) -> None:
        super().__init__(fleet)
        self._relative_bandwidth = relative_bandwidth
        self._is_honest = np.isin(np.arange(len(self.models)), fleet.honest_clients)
        self._positions = np.empty((0, 0), np.float32)
        self._kernels: list[tuple[Indexes, Matrix]] = []

    def aggregate(self, clients: Indexes, uploads: Matrix, round_index: int) -> None:
        assert self.fleet.get_true_positions is not None
        positions = self.fleet.get_true_positions(round_index)
        if not np.array_equal(positions, self._positions):
            self._positions = positions
            self._kernels = self._compute_kernels(positions - positions.mean(axis=0))
        super().aggregate(clients, uploads, round_index)

    def build_model(self, client: int, round_index: int) -> Matrix:
        inputs, kernel = self._kernels[client]
        weights = kernel * self.has_upload[inputs]
        return _blend_uploads(weights / weights.sum(), self.uploads[inputs])

    def _compute_kernels(self, positions: Matrix) -> list[tuple[Indexes, Matrix]]:
        squared_norms = np.square(positions).sum(axis=1)
        bandwidth = self._relative_bandwidth * squared_norms.mean() + 1e-6
        generator = np.random.default_rng(self.fleet.seed)
        kernels = []
        for client, position in enumerate(positions):
            distances = squared_norms + squared_norms[client] - 2 * (positions @ position)
            kernel = np.exp(-np.maximum(distances, 0) / bandwidth) * self._is_honest
            kernel[client] = 1
            priorities = kernel + generator.uniform(0, 1e-3, len(kernel))
            priorities[client] = 2
            inputs = np.argsort(-priorities)[:MAX_ORACLE_INPUT_COUNT]
            inputs = inputs[kernel[inputs] > 1e-5]
            kernels.append((inputs, kernel[inputs]))
        return kernels


def _normalize_vector(vector: Matrix) -> Matrix:
    direction: Matrix = vector / max(float(np.linalg.norm(vector.astype(np.float64))), 1e-30)
    return direction


def _softmax_over_others(
    logits: NDArray[np.floating], aggregator: SequentialAggregator, client: int
) -> NDArray[np.float64]:
    """Return a softmax over the other clients that have an upload, or zeros if there is none."""
    is_other = aggregator.has_upload.copy()
    is_other[client] = False
    weights = np.zeros(len(logits))
    if is_other.any():
        weights[is_other] = np.exp(logits[is_other] - logits[is_other].max())
        weights /= weights.sum()
    return weights


def _blend_uploads(weights: NDArray[np.floating], uploads: Matrix) -> Matrix:
    # Weights below 1e-12 are dropped, since denormal products are about 100 times slower.
    return np.where(np.abs(weights) > 1e-12, weights, 0).astype(np.float32) @ uploads
