"""Local training of the demand model, with FedAMP's proximal term.

journal/forecaster.md and journal/fixed-point.md have the measurements behind the defaults.
"""

import math
from dataclasses import dataclass
from typing import Any, NamedTuple

import jax
import jax.numpy as jnp
import numpy as np
import optax

from fedkin.forecast.features import UNITS_OFFSET, Examples, FeatureTable
from fedkin.forecast.history import Floats
from fedkin.forecast.model import (
    CALENDAR_NAME,
    EMBEDDING_NAME,
    FIRST_HIDDEN_NAME,
    INTERACTION_NAME,
    LINEAR_NAME,
    check_product_capacity,
    compute_log_ratios,
    get_product_capacity,
    is_untrained,
    predict_units,
    recreate_initial_parameters,
)
from fedkin.forecast.objective import (
    MAX_RESIDUAL,
    PRODUCT_DEVIATION,
    SHARED_DEVIATION,
    count_independent_cells,
    create_feature_mask,
    estimate_excess_variance,
    has_full_year,
)
from fedkin.protocol.schema import Parameters

# One compiled call runs this many steps, so stores with any amount of data share one compilation.
_CHUNK_STEP_COUNT = 16
_MIN_STEP_COUNT = 32
_MAX_STEP_COUNT = 2048
# The first training is longer, so that a store's first forecast and first upload already reflect its sales.
_MIN_FIRST_STEP_COUNT = 256
_VARIANCE_EXAMPLE_COUNT = 1024
# A larger weight, multiplied by a gain, would make the steps diverge.
_MAX_PRIOR_WEIGHT = 1.0
# The interaction multiplies embeddings that start at zero, so its gradient is small.
_INTERACTION_GAIN = 8.0
_HIDDEN_GAIN = 4.0
_DAILY_CALENDAR_GAIN = 6.0
_OPTIMIZER = optax.trace(decay=0.9)
_CLIPPER = optax.clip_by_global_norm(1.0)


@dataclass(frozen=True)
class TrainingSettings:
    step_count: int | None = None
    """Rounded up to a multiple of 16. The default is about one pass over the data: 32 to 2,048 steps."""
    learning_rate: float = 0.04
    proximal_weight: float = 0.01
    """FedAMP's lambda / alpha: the loss gains this / 2 times the squared distance from the cloud model."""


class _Coefficients(NamedTuple):
    proximal_weight: float
    gains: dict[str, float]
    """By tensor, the factor of its gradient. It changes the speed of training but not the minimum."""
    prior_weights: dict[str, float]
    """By tensor, the loss gains this / 2 times the squared distance from the initial parameters."""
    feature_mask: Floats


def train_model(
    parameters: Parameters,
    table: FeatureTable,
    *,
    seed: int | np.random.Generator,
    settings: TrainingSettings = TrainingSettings(),
) -> Parameters:
    """Return new parameters, trained from the cloud model `parameters` and kept near it."""
    check_product_capacity(parameters, table.history)
    generator = np.random.default_rng(seed)
    batch_size = 128 if get_product_capacity(parameters) < 500 else 512
    min_step_count = _MIN_FIRST_STEP_COUNT if is_untrained(parameters) else _MIN_STEP_COUNT
    pass_step_count = min(len(table.observed_cells) // batch_size, _MAX_STEP_COUNT)
    chunk_count = math.ceil((settings.step_count or max(min_step_count, pass_step_count)) / _CHUNK_STEP_COUNT)
    # The rate decays linearly, so that the upload holds little noise from the last batches.
    rates = np.linspace(settings.learning_rate, 0, chunk_count * _CHUNK_STEP_COUNT, False, dtype=np.float32)
    trained, state, coefficients = parameters, _initialize_optimizer(parameters), None
    for chunk_rates in rates.reshape(chunk_count, -1):
        examples = table.sample_examples(_CHUNK_STEP_COUNT * batch_size, generator)
        coefficients = coefficients or _Coefficients(
            settings.proximal_weight,
            _compute_gains(parameters, table, batch_size),
            _compute_prior_weights(parameters, table, examples),
            create_feature_mask(table.history),
        )
        trained, state = _run_steps(trained, state, parameters, examples, chunk_rates, coefficients)
    return {name: np.array(trained[name]) for name in parameters}


def _compute_gains(parameters: Parameters, table: FeatureTable, batch_size: int) -> dict[str, float]:
    history = table.history
    return dict.fromkeys(parameters, _HIDDEN_GAIN) | {
        LINEAR_NAME: 1.0,
        INTERACTION_NAME: _INTERACTION_GAIN,
        # An embedding's gradient shrinks with the number of products. The gain undoes that, up to the size
        # at which a single example would move the embedding too far.
        EMBEDDING_NAME: min(len(history.product_indexes), batch_size / 2) / 2,
        # With under a year of sales, a date's effect cannot be separated from the other effects.
        CALENDAR_NAME: _DAILY_CALENDAR_GAIN / history.period_days * has_full_year(history),
    }


def _compute_prior_weights(
    parameters: Parameters, table: FeatureTable, examples: Examples
) -> dict[str, float]:
    """Return noise variance / (observation count * prior variance) for each tensor."""
    sample = Examples._make(values[:_VARIANCE_EXAMPLE_COUNT] for values in examples)
    variance = estimate_excess_variance(sample, predict_units(parameters, sample))
    cell_count = count_independent_cells(table)
    weights = dict.fromkeys(parameters, variance / (cell_count * SHARED_DEVIATION**2)) | {
        INTERACTION_NAME: variance / (cell_count * PRODUCT_DEVIATION**2),
        EMBEDDING_NAME: variance / (len(table.observed_cells) * PRODUCT_DEVIATION**2),
        # The prior of a date weighs as much as one period: after one year, half of its effect is learned.
        CALENDAR_NAME: 1 / int(table.history.is_open.sum()),
    }
    return {name: min(weight, _MAX_PRIOR_WEIGHT) for name, weight in weights.items()}


def _compute_gradients(parameters: Parameters, examples: Examples) -> Any:
    """Return the gradients of a negative binomial quasi-likelihood with Huber's clipping.

    The residual is a Poisson one for small counts and a relative error for large ones, so best sellers do
    not decide the step size. Clipping keeps a single promotion spike from doing so.
    """
    log_ratios, backpropagate = jax.vjp(lambda values: compute_log_ratios(values, examples), parameters)
    means = examples.levels * jnp.exp(log_ratios)
    residuals = jnp.clip((means - examples.units) / (means + UNITS_OFFSET), -MAX_RESIDUAL, MAX_RESIDUAL)
    return _CLIPPER.update(backpropagate(residuals / len(residuals))[0], optax.EmptyState())[0]


_initialize_optimizer = jax.jit(_OPTIMIZER.init)


@jax.jit
def _run_steps(
    parameters: Parameters,
    state: Any,
    cloud_parameters: Parameters,
    examples: Examples,
    rates: jax.Array,
    coefficients: _Coefficients,
) -> tuple[Parameters, Any]:
    initial_parameters = recreate_initial_parameters(parameters)

    def run_step(carry: tuple[Parameters, Any], inputs: tuple[Examples, jax.Array]) -> tuple[Any, None]:
        (current, state), (batch, rate) = carry, inputs
        gradients = _compute_gradients(current, batch)
        for name, value in current.items():
            gradients[name] += coefficients.prior_weights[name] * (value - initial_parameters[name])
            gradients[name] *= coefficients.gains[name]
            gradients[name] += coefficients.proximal_weight * (value - cloud_parameters[name])
        mask = coefficients.feature_mask
        gradients[LINEAR_NAME] *= mask
        gradients[INTERACTION_NAME] *= mask
        gradients[FIRST_HIDDEN_NAME] = gradients[FIRST_HIDDEN_NAME].at[: len(mask)].multiply(mask[:, None])
        directions, state = _OPTIMIZER.update(gradients, state)
        return ({name: value - rate * directions[name] for name, value in current.items()}, state), None

    batches = jax.tree.map(lambda values: values.reshape(len(rates), -1, *values.shape[1:]), examples)
    result: tuple[Parameters, Any] = jax.lax.scan(run_step, (parameters, state), (batches, rates))[0]
    return result
