"""The demand model: its parameters, its forward pass and multi-period forecasts."""

import math
from collections.abc import Mapping
from typing import Any, Literal, TypeAlias

import jax
import numpy as np

from fedkin.forecast.calendar_features import CALENDAR_SIZE
from fedkin.forecast.features import (
    FEATURE_COUNT,
    MONTH_FEATURES,
    PRIMARY_FEATURE_COUNT,
    PRIOR_COEFFICIENTS,
    SEASON_FEATURES,
    Examples,
    FeatureTable,
)
from fedkin.forecast.history import Floats, SalesHistory
from fedkin.forecast.objective import fit_local_correction
from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.schema import Parameters

ModelSize: TypeAlias = Literal["tiny", "small", "large"]

# The prefix versions the meaning of the features. A model with other inputs needs another prefix.
_PREFIX = "demand1."
EMBEDDING_NAME = _PREFIX + "embedding"
INTERACTION_NAME = _PREFIX + "interaction"
CALENDAR_NAME = _PREFIX + "calendar"
LINEAR_NAME = _PREFIX + "linear"
FIRST_HIDDEN_NAME = _PREFIX + "hidden1"
_WIDTHS: dict[ModelSize, tuple[int, int]] = {"tiny": (4, 8), "small": (8, 32), "large": (48, 128)}
_LARGE_MIN_PRODUCT_COUNT = 500
_PREDICTION_BATCH_SIZE = 1024
_CORRECTION_EXAMPLE_COUNT = 2048
_MAX_LOG_RATIO = 6.0
_INITIAL_COEFFICIENTS = np.pad(PRIOR_COEFFICIENTS, (0, FEATURE_COUNT - len(PRIOR_COEFFICIENTS)))
# A product's own response to a secondary feature is easily fitted to chance, so it is learned slowly.
_INTERACTION_SCALES = np.where(np.arange(FEATURE_COUNT) < PRIMARY_FEATURE_COUNT, 1, 0.2).astype(np.float32)


def create_initial_parameters(
    product_count: int, *, product_capacity: int | None = None, size: ModelSize | None = None
) -> Parameters:
    """Return a federation's initial parameters, which apply only `PRIOR_COEFFICIENTS` to the level.

    `product_capacity` is the number of products to which the catalog can grow. The default leaves 10% spare,
    and at least 16. `size` defaults to "large" from 500 products, and to "small" below.
    """
    if product_capacity is None:
        product_capacity = product_count + max(16, math.ceil(product_count / 10))
    if not 1 <= product_count <= product_capacity:
        raise ConfigurationError(
            f"product_count {product_count} is outside the range 1 to product_capacity {product_capacity}"
        )
    default_size: ModelSize = "large" if product_count >= _LARGE_MIN_PRODUCT_COUNT else "small"
    return _create_tensors(product_capacity, *_WIDTHS[size or default_size])


def recreate_initial_parameters(parameters: Mapping[str, Any]) -> Parameters:
    """Return the initial parameters that have the shapes of `parameters`."""
    product_capacity, embedding_size = parameters[EMBEDDING_NAME].shape
    return _create_tensors(product_capacity, embedding_size, len(parameters[_PREFIX + "output"]))


def _create_tensors(product_capacity: int, embedding_size: int, hidden_size: int) -> Parameters:
    # Every store derives the same values. Unlike Generator, RandomState keeps its stream in all versions.
    generator = np.random.RandomState(0)

    def draw_weights(input_size: int, output_size: int) -> Any:
        return generator.normal(0, input_size**-0.5, (input_size, output_size))

    tensors = {
        # A product that no store has trained keeps a zero embedding and behaves as an average product.
        "embedding": np.zeros((product_capacity, embedding_size)),
        "calendar": np.zeros(CALENDAR_SIZE),
        "linear": _INITIAL_COEFFICIENTS,
        "interaction": draw_weights(embedding_size, FEATURE_COUNT) / 2,
        "hidden1": draw_weights(FEATURE_COUNT + embedding_size, hidden_size),
        "hidden2": draw_weights(hidden_size, hidden_size),
        "output": np.zeros(hidden_size),
    }
    # These features have no effect until a store with a long enough history trains them.
    for features in (SEASON_FEATURES, MONTH_FEATURES):
        tensors["interaction"][:, features] = tensors["hidden1"][features] = 0
    return {_PREFIX + name: tensor.astype(np.float32) for name, tensor in tensors.items()}


def get_product_capacity(parameters: Mapping[str, Any]) -> int:
    if EMBEDDING_NAME not in parameters:
        raise ConfigurationError(
            f"the model is not fedkin's demand forecaster: it has no tensor '{EMBEDDING_NAME}'"
        )
    return len(parameters[EMBEDDING_NAME])


def resize_product_capacity(parameters: Parameters, product_capacity: int) -> Parameters:
    """Return `parameters` with embeddings dropped from the end, or with zero embeddings appended."""
    embedding = parameters[EMBEDDING_NAME][:product_capacity]
    padding = ((0, product_capacity - len(embedding)), (0, 0))
    return parameters | {EMBEDDING_NAME: np.pad(embedding, padding)}


def is_untrained(parameters: Parameters) -> bool:
    return not parameters[_PREFIX + "output"].any()


def check_product_capacity(parameters: Parameters, history: SalesHistory) -> None:
    """Refuse product indexes without an embedding, which JAX would clamp silently."""
    product_capacity = get_product_capacity(parameters)
    if history.product_indexes.max() >= product_capacity:
        raise ConfigurationError(
            f"product index {history.product_indexes.max()} exceeds the model's product_capacity "
            f"{product_capacity}: create a federation with a larger capacity"
        )


def compute_log_ratios(parameters: Mapping[str, Any], examples: Examples) -> jax.Array:
    """Return the logarithm of expected sales divided by the level."""
    tensors = {name.removeprefix(_PREFIX): tensor for name, tensor in parameters.items()}
    embeddings = tensors["embedding"][examples.product_indexes]
    coefficients = tensors["linear"] + embeddings @ tensors["interaction"] * _INTERACTION_SCALES
    hidden = jax.nn.relu(jax.numpy.hstack([examples.features, embeddings]) @ tensors["hidden1"])
    hidden = jax.nn.relu(hidden @ tensors["hidden2"])
    log_ratios = (coefficients * examples.features).sum(axis=1) + hidden @ tensors["output"]
    log_ratios += tensors["calendar"][examples.calendar_indexes]
    return _MAX_LOG_RATIO * jax.numpy.tanh(log_ratios / _MAX_LOG_RATIO)


_compute_log_ratios_compiled = jax.jit(compute_log_ratios)


def predict_units(parameters: Parameters, examples: Examples) -> Floats:
    """Return expected sales. Batches are padded to one size, so one compilation serves every store."""
    example_count = len(examples.levels)
    log_ratios = np.empty(example_count, np.float32)
    for start in range(0, example_count, _PREDICTION_BATCH_SIZE):
        rows = np.arange(start, start + _PREDICTION_BATCH_SIZE).clip(max=example_count - 1)
        batch = Examples(*(values[rows] for values in examples))
        log_ratios[rows] = _compute_log_ratios_compiled(parameters, batch)
    return examples.levels * np.exp(log_ratios)


def add_local_correction(parameters: Parameters, table: FeatureTable) -> Parameters:
    """Return `parameters` with the linear coefficients moved toward this store's own. Never uploaded."""
    if not table.is_trainable:
        return parameters
    examples = table.sample_examples(_CORRECTION_EXAMPLE_COUNT, np.random.default_rng(0))
    means, coefficients = predict_units(parameters, examples), parameters[LINEAR_NAME]
    correction = fit_local_correction(table, examples, means, coefficients - _INITIAL_COEFFICIENTS)
    return parameters | {LINEAR_NAME: coefficients + correction}


def forecast_demand(parameters: Parameters, table: FeatureTable, horizon: int) -> Floats:
    """Return expected sales in the `horizon` periods after the history, as (period, product).

    The model gets the store's local correction first. The forecast is 0 for discontinued products, and
    for weekdays on which the store is regularly closed.
    """
    history = table.history
    check_product_capacity(parameters, history)
    if not 1 <= horizon <= table.max_horizon:
        raise ConfigurationError(
            f"horizon {horizon} is outside the range 1 to {table.max_horizon} "
            f"for periods of {history.period_days} days"
        )
    steps, columns = np.indices((horizon, len(history.product_indexes))).reshape(2, -1)
    origins = np.full(len(steps), history.period_count)
    examples = table.create_examples(columns, origins, origins + steps)
    forecast = predict_units(add_local_correction(parameters, table), examples).reshape(horizon, -1)
    is_observed = ~np.isnan(history.units)
    is_open = history.is_open
    if is_open.any():
        forecast[:, is_observed.any(axis=0) & ~is_observed[is_open][-1]] = 0
    if history.period_days == 1 and history.period_count >= 21:
        is_weekday_open = np.any(is_open[-21:].reshape(3, 7), axis=0)
        if is_weekday_open.sum() >= 4:
            forecast[~is_weekday_open[np.arange(horizon) % 7]] = 0
    return forecast
