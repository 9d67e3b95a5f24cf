"""Local training of the demand model, with FedAMP's proximal term.

journal/forecaster.md has the measurements behind the loss, the optimizer and the defaults.
"""

import math
from dataclasses import dataclass
from typing import Any, NamedTuple

import jax
import jax.numpy as jnp
import numpy as np
import optax

from fedkin.forecast.features import UNITS_OFFSET, Examples, FeatureTable
from fedkin.forecast.model import (
    CALENDAR_NAME,
    EMBEDDING_NAME,
    INTERACTION_NAME,
    check_product_capacity,
    compute_log_ratios,
    get_product_capacity,
    is_untrained,
    recreate_initial_parameters,
)
from fedkin.protocol.schema import Parameters

# One compiled call runs this many steps, so stores with any amount of data share one compilation.
_CHUNK_STEP_COUNT = 16
_MAX_STEP_COUNT = 2048
# The first training is longer, so that a store's first forecast and first upload already reflect its sales.
_MIN_FIRST_STEP_COUNT = 128
_MAX_RESIDUAL = 0.35
# The interaction multiplies embeddings that start at zero, so its gradient is small.
_INTERACTION_GAIN = 8.0
_OPTIMIZER = optax.trace(decay=0.9)
_CLIPPER = optax.clip_by_global_norm(1.0)


@dataclass(frozen=True)
class TrainingSettings:
    step_count: int | None = None
    """Rounded up to a multiple of 16. The default is about one pass over the data, at most 2,048 steps."""
    learning_rate: float = 0.04
    proximal_weight: float = 0.01
    """FedAMP's lambda / alpha: the loss gains this / 2 times the squared distance from the cloud model."""
    prior_weight: float = 0.2
    """Divided by the number of open periods, the same for the distance from the initial parameters.

    Stores share the chance events of a short history, so blending alone does not prevent overfitting.
    """


class _Coefficients(NamedTuple):
    proximal_weight: float
    weight_decay: float
    embedding_gain: float
    trains_calendar: bool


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
    min_step_count = _MIN_FIRST_STEP_COUNT if is_untrained(parameters) else _CHUNK_STEP_COUNT
    pass_step_count = min(len(table.observed_cells) // batch_size, _MAX_STEP_COUNT)
    chunk_count = math.ceil((settings.step_count or max(min_step_count, pass_step_count)) / _CHUNK_STEP_COUNT)
    # The rate decays linearly, so that the upload holds little noise from the last batches.
    rates = np.linspace(settings.learning_rate, 0, chunk_count * _CHUNK_STEP_COUNT, False, dtype=np.float32)
    # An embedding's gradient shrinks with the number of products. The gain undoes that, up to the size at
    # which a single example would move the embedding too far.
    embedding_gain = min(len(table.history.product_indexes), batch_size / 2) / 2
    weight_decay = settings.prior_weight / max(1, int(table.history.is_open.sum()))
    # With under a year of sales, a date's effect cannot be separated from the other effects.
    trains_calendar = table.history.period_count * table.history.period_days >= 364
    coefficients = _Coefficients(settings.proximal_weight, weight_decay, embedding_gain, trains_calendar)
    trained, state = parameters, _initialize_optimizer(parameters)
    for chunk_rates in rates.reshape(chunk_count, -1):
        examples = table.sample_examples(_CHUNK_STEP_COUNT * batch_size, generator)
        trained, state = _run_steps(trained, state, parameters, examples, chunk_rates, coefficients)
    return {name: np.array(trained[name]) for name in parameters}


def _compute_gradients(parameters: Parameters, examples: Examples) -> Any:
    """Return the gradients of a negative binomial quasi-likelihood with Huber's clipping.

    The residual is a Poisson one for small counts and a relative error for large ones, so best sellers do
    not decide the step size. Clipping keeps a single promotion spike from doing so.
    """
    log_ratios, backpropagate = jax.vjp(lambda values: compute_log_ratios(values, examples), parameters)
    means = examples.levels * jnp.exp(log_ratios)
    residuals = jnp.clip((means - examples.units) / (means + UNITS_OFFSET), -_MAX_RESIDUAL, _MAX_RESIDUAL)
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
        gradients[EMBEDDING_NAME] *= coefficients.embedding_gain
        gradients[INTERACTION_NAME] *= _INTERACTION_GAIN
        for name, value in current.items():
            gradients[name] += coefficients.proximal_weight * (value - cloud_parameters[name])
            gradients[name] += coefficients.weight_decay * (value - initial_parameters[name])
        gradients[CALENDAR_NAME] *= coefficients.trains_calendar
        directions, state = _OPTIMIZER.update(gradients, state)
        return ({name: value - rate * directions[name] for name, value in current.items()}, state), None

    batches = jax.tree.map(lambda values: values.reshape(len(rates), -1, *values.shape[1:]), examples)
    result: tuple[Parameters, Any] = jax.lax.scan(run_step, (parameters, state), (batches, rates))[0]
    return result
