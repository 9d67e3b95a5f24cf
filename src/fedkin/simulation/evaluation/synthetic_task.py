"""Regression on synthetic sales rows, trained for many stores at once."""

import functools
from collections.abc import Callable
from dataclasses import dataclass
from typing import Literal, NamedTuple

import jax
import jax.numpy as jnp
import numpy as np
import optax
from numpy.typing import NDArray

from fedkin.client.validation.dataset import Dataset
from fedkin.protocol.schema import Parameters
from fedkin.simulation.evaluation.architectures import ARCHITECTURES, Tensors
from fedkin.simulation.evaluation.task import Indexes, Matrix

ITEM_COUNT = 40
FEATURE_COUNT = 8
"""A constant, two seasonal terms, weekend, promotion, price, temperature and holiday."""
NOISE_DEVIATION = 0.4
TEST_ROW_COUNT = 400
_CHUNK_SIZE = 16


@dataclass(frozen=True)
class Training:
    """A client's training loop. The optimizer state is reset in each pass."""

    architecture: str
    optimizer: Literal["sgd", "adam"]
    learning_rate: float
    step_count: int = 16
    proximal_weight: float = 0.0
    batch_size: int = 24


class _Rows(NamedTuple):
    """Sales rows with the leading axes (store, row)."""

    items: NDArray[np.int32]
    features: Matrix
    noise: Matrix

    def compute_targets(self, coefficients: Matrix) -> Matrix:
        selected = np.take_along_axis(coefficients, self.items[..., None], axis=1)
        targets: Matrix = np.einsum("srf,srf->sr", selected, self.features) + self.noise
        return targets


class SyntheticTask:
    """Log sales are coefficients[store, item] . features + noise; the error is the RMSE.

    From `change_round` on, the training rows follow `final_coefficients`. The test rows always do.
    """

    def __init__(
        self,
        training: Training,
        row_counts: Indexes,
        coefficients: Matrix,
        final_coefficients: Matrix,
        change_round: int,
        seed: int,
    ) -> None:
        self.client_count = len(row_counts)
        architecture = ARCHITECTURES[training.architecture]
        self.initial_parameters = architecture.create_parameters(ITEM_COUNT, FEATURE_COUNT, seed)
        self._training = training
        self._row_counts = row_counts
        self._change_round = change_round
        self._seed = seed
        generator = np.random.default_rng([seed, 1])
        self._rows = _draw_rows(generator, (self.client_count, int(row_counts.max())))
        self._targets = [self._rows.compute_targets(values) for values in (coefficients, final_coefficients)]
        self._test_rows = _draw_rows(generator, (self.client_count, TEST_ROW_COUNT))
        self._test_targets = self._test_rows.compute_targets(final_coefficients)

    def train(self, client_indexes: Indexes, stacked: Parameters, round_index: int) -> Parameters:
        shape = (self.client_count, self._training.step_count, self._training.batch_size)
        fractions = np.random.default_rng([self._seed, 2, round_index]).random(shape, np.float32)
        stores = client_indexes[:, None, None]
        rows = (fractions[client_indexes] * self._row_counts[stores]).astype(np.int64)
        rows += stores * self._rows.items.shape[1]
        return _map_in_chunks(
            _compile_training(self._training),
            stacked,
            self._rows.items.take(rows),
            self._rows.features.reshape(-1, FEATURE_COUNT).take(rows, axis=0),
            self._targets[round_index >= self._change_round].take(rows),
        )

    def get_dataset(self, client: int, round_index: int, previous_round_index: int) -> Dataset:
        training, generator = self._training, np.random.default_rng([self._seed, 3, round_index, client])
        columns = *self._rows[:2], self._targets[round_index >= self._change_round]

        def apply_to_rows(
            function: Callable[..., Tensors], parameters: Parameters, rows: Indexes
        ) -> Parameters:
            stacked = {name: tensor[None] for name, tensor in parameters.items()}
            outputs = function(stacked, *(column[client, rows][None] for column in columns))
            return {name: np.asarray(tensor)[0] for name, tensor in outputs.items()}

        def train(parameters: Parameters, rows: Indexes) -> Parameters:
            batches = generator.choice(rows, (training.step_count, training.batch_size))
            return apply_to_rows(_compile_training(training), parameters, batches)

        def compute_loss(parameters: Parameters, rows: Indexes) -> float:
            # The rows are padded to a power of 2, since each length is compiled separately.
            padded_rows = np.resize(rows, 2 ** (len(rows) - 1).bit_length())
            outputs = apply_to_rows(_compile_testing(training.architecture), parameters, padded_rows)
            return float(outputs["squared_residuals"][: len(rows)].mean())

        return Dataset(train, compute_loss, int(self._row_counts[client]))

    def compute_errors(self, stacked: Parameters) -> NDArray[np.floating]:
        compute = _compile_testing(self._training.architecture)
        return _map_in_chunks(compute, stacked, *self._test_rows[:2], self._test_targets)["error"]


def _draw_rows(generator: np.random.Generator, shape: tuple[int, int]) -> _Rows:
    angle = generator.uniform(0, 2 * np.pi, shape)
    weekend, promotion, holiday = (
        ((generator.random(shape) < rate) - rate) / np.sqrt(rate * (1 - rate)) for rate in (2 / 7, 0.2, 0.1)
    )
    price = -0.5 * promotion + 0.85 * generator.standard_normal(shape)
    temperature = -np.cos(angle) + 0.7 * generator.standard_normal(shape)
    seasons = 1.4 * np.sin(angle), 1.4 * np.cos(angle)
    features = [np.ones(shape), *seasons, weekend, promotion, price, temperature, holiday]
    popularity = 1 / (np.arange(ITEM_COUNT) + 10)
    return _Rows(
        generator.choice(ITEM_COUNT, shape, p=popularity / popularity.sum()).astype(np.int32),
        np.stack(features, axis=-1, dtype=np.float32),
        (NOISE_DEVIATION * generator.standard_normal(shape)).astype(np.float32),
    )


def _map_in_chunks(
    function: Callable[..., Tensors], stacked: Parameters, *arrays: NDArray[np.generic]
) -> Parameters:
    """Apply `function` to chunks of equal size, so that it is compiled once and works in cache."""
    count = len(arrays[0])
    outputs = []
    for start in range(0, count, _CHUNK_SIZE):
        rows = np.minimum(np.arange(start, start + _CHUNK_SIZE), count - 1)
        outputs.append(
            function({name: value[rows] for name, value in stacked.items()}, *(a[rows] for a in arrays))
        )
    return {name: np.concatenate([output[name] for output in outputs])[:count] for name in outputs[0]}


@functools.cache
def _compile_training(training: Training) -> Callable[..., Tensors]:
    predict = ARCHITECTURES[training.architecture].predict
    optimizer = {"sgd": optax.sgd, "adam": optax.adam}[training.optimizer](training.learning_rate)

    def train(start: Tensors, *batches: jax.Array) -> Tensors:
        def compute_loss(tensors: Tensors, items: jax.Array, features: jax.Array, y: jax.Array) -> jax.Array:
            loss: jax.Array = optax.huber_loss(predict(tensors, items, features), y, delta=2.0).mean()
            if training.proximal_weight:
                drift = sum(jnp.square(tensors[name] - start[name]).sum() for name in tensors)
                loss += training.proximal_weight / 2 * drift
            return loss

        def run_step(
            carry: tuple[Tensors, optax.OptState], batch: tuple[jax.Array, ...]
        ) -> tuple[tuple[Tensors, optax.OptState], None]:
            tensors, state = carry
            updates, state = optimizer.update(jax.grad(compute_loss)(tensors, *batch), state)
            return (optax.apply_updates(tensors, updates), state), None

        (tensors, _), _ = jax.lax.scan(run_step, (start, optimizer.init(start)), batches)
        return tensors

    return jax.jit(jax.vmap(train))


@functools.cache
def _compile_testing(architecture: str) -> Callable[..., Tensors]:
    def compute_error(tensors: Tensors, items: jax.Array, features: jax.Array, y: jax.Array) -> Tensors:
        residuals = ARCHITECTURES[architecture].predict(tensors, items, features) - y
        return {"error": jnp.sqrt(jnp.square(residuals).mean()), "squared_residuals": jnp.square(residuals)}

    return jax.jit(jax.vmap(compute_error))
