"""Local training of the demand model, with FedAMP's proximal term.

journal/mean-forecast.md and journal/fixed-point.md have the measurements behind the defaults.
"""

import math
from dataclasses import dataclass
from typing import Any, NamedTuple

import jax
import jax.numpy as jnp
import numpy as np
import optax
from numpy.typing import NDArray

from fedkin.forecast.distance_noise import write_distance_noise
from fedkin.forecast.features import Examples, FeatureTable
from fedkin.forecast.history import Floats, Indexes
from fedkin.forecast.inputs import BASE_INPUT_COUNT
from fedkin.forecast.model import (
    CALENDAR_NAME,
    EMBEDDING_NAME,
    EVENTS_NAME,
    FIRST_HIDDEN_NAMES,
    INTERACTION_NAME,
    LINEAR_NAMES,
    OUTPUT_NAME,
    SECOND_HIDDEN_NAME,
    check_product_capacity,
    compute_log_ratios,
    get_product_capacity,
    is_untrained,
    predict_units,
    recreate_initial_parameters,
    select_network,
)
from fedkin.forecast.objective import (
    LINEAR_DEVIATION,
    compute_residuals,
    create_input_mask,
    estimate_evidence,
)
from fedkin.forecast.pooling.tables import PROFILE_NAME
from fedkin.forecast.pooling.upload import get_own_estimates, write_evidence
from fedkin.forecast.sharing import (
    DEFAULT_SHARED_FRACTION,
    draw_period_weights,
    find_old_periods,
    select_shared_columns,
)
from fedkin.protocol.schema import Parameters

# One compiled call runs this many steps, so stores with any amount of data share one compilation.
_CHUNK_STEP_COUNT = 32
_MAX_STEP_COUNT = 256
# By `period_days`. More steps on a seventh of the examples would replace what the neighbors have learned.
_PRIVATE_STEP_COUNTS = {1: 256, 7: 32}
# The first training is longer, so that a store's first forecast and first upload already reflect its sales.
_MIN_FIRST_STEP_COUNT = 256
# A store with less history moves only part of the way. Its prior would otherwise undo what its neighbors
# have learned, and the server would take the result for a store of its own kind. See journal/young-stores.md.
_FULL_STEP_DAYS = 182
_VARIANCE_EXAMPLE_COUNT = 1024
# Prior standard deviations around the initial values.
_HIDDEN_DEVIATION = 0.3
_PRODUCT_DEVIATION = 0.25
# The prior of a date or an event weighs as much as this many periods.
_DATE_PRIOR_PERIOD_COUNT = 0.5
# A larger product of a prior weight and a gain would make the steps diverge.
_MAX_PRIOR_STIFFNESS = 8.0
# The interaction multiplies embeddings that start at zero, so its gradient is small.
_INTERACTION_GAIN = 8.0
_EMBEDDING_GAIN = 1.0
_HIDDEN_GAIN = 8.0
_DAILY_DATE_GAIN = 12.0
_OPTIMIZER = optax.trace(decay=0.9)
_CLIPPER = optax.clip_by_global_norm(1.0)


@dataclass(frozen=True)
class TrainingSettings:
    step_count: int | None = None
    """Rounded up to a multiple of 32. The default is about one pass over the data: 32 to 256 steps."""
    learning_rate: float = 0.04
    proximal_weight: float = 0.01
    """FedAMP's lambda / alpha: the loss gains this / 2 times the squared distance from the cloud model."""
    shared_fraction: float = DEFAULT_SHARED_FRACTION
    """Of the products. More helps where store types differ by product, and shows more of the range."""
    shares_dates: bool = True
    """Whether the store uploads what only lasting noise hides: its profile, seasons, dates and promotions."""


class _Coefficients(NamedTuple):
    proximal_weight: float
    gains: dict[str, Floats]
    """The factor of each gradient. It changes the speed but not the minimum; 0 freezes a value."""
    prior_weights: dict[str, Floats]
    """The loss gains this / 2 times the squared distance from the initial parameters."""


class _Batch(NamedTuple):
    examples: Examples
    weights: Floats
    trains_dates: NDArray[np.bool_]


def train_model(
    parameters: Parameters,
    table: FeatureTable,
    *,
    seed: int | np.random.Generator,
    secret: bytes | None = None,
    settings: TrainingSettings = TrainingSettings(),
    full_table: FeatureTable | None = None,
) -> Parameters:
    """Return new parameters, trained from the cloud model `parameters` and kept near it.

    `secret` chooses the products whose rows are trained and the weights of the periods, and must stay the
    same for a store. Without it no product's row changes, and all periods weigh the same. If `table`
    holds out the latest periods, `full_table` has them, for the profile and for the levels of launches.
    """
    check_product_capacity(parameters, table.history)
    generator = np.random.default_rng(seed)
    has_all_tables = PROFILE_NAME in parameters
    full_table = full_table if full_table and has_all_tables else table
    shared_columns = select_shared_columns(full_table.history, secret, settings.shared_fraction)
    date_noise = get_own_estimates(
        parameters, table, full_table, secret, shared_columns, settings.shares_dates
    ).date_noise
    result = _train_network(
        parameters,
        table,
        generator,
        settings,
        embedded_columns=shared_columns[:0] if has_all_tables else shared_columns,
        period_weights=draw_period_weights(table.history, secret),
        date_factors=None if date_noise is None else date_noise.factors,
    )
    return share_estimates(result, table, full_table, secret, settings)


def refit_private_model(parameters: Parameters, table: FeatureTable) -> Parameters:
    """Return the model for a store's own forecasts. It shows the store's sales, so never upload it.

    A store with a year of sales trains its uploads on noisy ones. This continues on the exact sales.
    """
    if is_untrained(parameters) or not table.history.is_mature or not table.is_trainable:
        return parameters
    check_product_capacity(parameters, table.history)
    ones = np.ones(table.history.period_count, np.float32)
    settings = TrainingSettings(step_count=_PRIVATE_STEP_COUNTS[table.history.period_days])
    return _train_network(parameters, table, np.random.default_rng(0), settings, np.arange(0), ones, ones)


def _train_network(
    parameters: Parameters,
    table: FeatureTable,
    generator: np.random.Generator,
    settings: TrainingSettings,
    embedded_columns: Indexes,
    period_weights: Floats,
    date_factors: Floats | None,
) -> Parameters:
    """`date_factors` multiply the sales of old periods. Without them, no date's effect is trained."""
    batch_size = 128 if get_product_capacity(parameters) < 500 else 512
    min_step_count = _MIN_FIRST_STEP_COUNT if is_untrained(parameters) else 1
    pass_step_count = min(table.history.observed_count // batch_size, _MAX_STEP_COUNT)
    chunk_count = math.ceil((settings.step_count or max(min_step_count, pass_step_count)) / _CHUNK_STEP_COUNT)
    # The rate decays linearly, so that the upload holds little noise from the last batches.
    rates = np.linspace(settings.learning_rate, 0, chunk_count * _CHUNK_STEP_COUNT, False, dtype=np.float32)
    start = select_network(parameters)
    gains = _compute_gains(start, table, embedded_columns, batch_size, trains_dates=date_factors is not None)
    prior_weights = _compute_prior_weights(start, table, generator)
    for name, weights in prior_weights.items():
        prior_weights[name] = np.minimum(weights, _MAX_PRIOR_STIFFNESS / max(1, gains[name].max()))
    coefficients = _Coefficients(settings.proximal_weight, gains, prior_weights)
    is_old = find_old_periods(table.history)
    trained, state = start, _initialize_optimizer(start)
    for chunk_rates in rates.reshape(chunk_count, -1):
        examples = table.sample_examples(_CHUNK_STEP_COUNT * batch_size, generator)
        if date_factors is not None:
            factors = np.where(is_old[examples.targets], date_factors[examples.targets], np.float32(1))
            examples = examples._replace(units=examples.units * factors)
        batches = _Batch(examples, period_weights[examples.targets], is_old[examples.targets])
        trained, state = _run_steps(trained, state, start, batches, chunk_rates, coefficients)
    share = 1 if is_untrained(parameters) else min(1, table.history.trading_day_count / _FULL_STEP_DAYS)
    changes = {name: share * (np.asarray(tensor) - start[name]) for name, tensor in trained.items()}
    return parameters | {name: start[name] + change for name, change in changes.items()}


def share_estimates(
    parameters: Parameters,
    table: FeatureTable,
    full_table: FeatureTable,
    secret: bytes | None,
    settings: TrainingSettings,
) -> Parameters:
    """Return `parameters` with the part of `train_model` that needs no training."""
    if PROFILE_NAME not in parameters:
        parameters, full_table = write_distance_noise(parameters, secret), table
    shared_columns = select_shared_columns(full_table.history, secret, settings.shared_fraction)
    return write_evidence(parameters, table, full_table, secret, shared_columns, settings.shares_dates)


def _compute_gains(
    parameters: Parameters, table: FeatureTable, shared_columns: Indexes, batch_size: int, trains_dates: bool
) -> dict[str, Floats]:
    history = table.history
    base_mask, extra_mask = np.split(create_input_mask(history), [BASE_INPUT_COUNT])
    product_capacity, embedding_size = parameters[EMBEDDING_NAME].shape
    is_shared = np.isin(np.arange(product_capacity), history.product_indexes[shared_columns])
    gains = {
        LINEAR_NAMES[0]: base_mask,
        LINEAR_NAMES[1]: extra_mask,
        FIRST_HIDDEN_NAMES[0]: _HIDDEN_GAIN
        * np.pad(base_mask, (0, embedding_size), constant_values=1)[:, None],
        FIRST_HIDDEN_NAMES[1]: _HIDDEN_GAIN * extra_mask[:, None],
        SECOND_HIDDEN_NAME: _HIDDEN_GAIN,
        # The curvature of the output layer grows with its width.
        OUTPUT_NAME: _HIDDEN_GAIN * min(1, 32 / len(parameters[OUTPUT_NAME])),
        INTERACTION_NAME: _INTERACTION_GAIN * base_mask,
        # An embedding's gradient shrinks with the number of products. The gain undoes that, up to the size
        # at which a single example would move the embedding too far.
        EMBEDDING_NAME: _EMBEDDING_GAIN
        * min(len(history.product_indexes), batch_size / 2)
        * is_shared[:, None],
        CALENDAR_NAME: _DAILY_DATE_GAIN / history.period_days * trains_dates,
        EVENTS_NAME: _DAILY_DATE_GAIN / history.period_days * trains_dates,
    }
    return {name: np.asarray(gains[name], np.float32) for name in parameters}


def _compute_prior_weights(
    parameters: Parameters, table: FeatureTable, generator: np.random.Generator
) -> dict[str, Floats]:
    """Return noise variance / (observation count * prior variance) for each tensor."""
    examples = table.sample_examples(_VARIANCE_EXAMPLE_COUNT, generator)
    evidence = estimate_evidence(table, examples, predict_units(parameters, examples))
    variance, history = evidence.excess_variance, table.history
    linear_weights = np.split(variance / (evidence.input_counts * LINEAR_DEVIATION**2), [BASE_INPUT_COUNT])
    weights = {
        **dict.fromkeys(
            parameters, variance * evidence.persistence / (evidence.observation_count * _HIDDEN_DEVIATION**2)
        ),
        **dict(zip(LINEAR_NAMES, linear_weights, strict=True)),
        **dict.fromkeys((CALENDAR_NAME, EVENTS_NAME), _DATE_PRIOR_PERIOD_COUNT / history.is_open.sum()),
        INTERACTION_NAME: variance / (evidence.observation_count * _PRODUCT_DEVIATION**2),
        EMBEDDING_NAME: variance / (history.observed_count * _PRODUCT_DEVIATION**2),
    }
    return {name: np.asarray(weights[name], np.float32) for name in parameters}


def _compute_gradients(parameters: Parameters, batch: _Batch) -> Any:
    examples, weights, trains_dates = batch
    log_ratios, backpropagate = jax.vjp(
        lambda values: compute_log_ratios(values, examples, trains_dates), parameters
    )
    residuals = compute_residuals(examples, examples.baselines * jnp.exp(log_ratios))
    return _CLIPPER.update(backpropagate(weights * residuals / len(residuals))[0], optax.EmptyState())[0]


_initialize_optimizer = jax.jit(_OPTIMIZER.init)


@jax.jit
def _run_steps(
    parameters: Parameters,
    state: Any,
    cloud_parameters: Parameters,
    batches: _Batch,
    rates: jax.Array,
    coefficients: _Coefficients,
) -> tuple[Parameters, Any]:
    initial_parameters = recreate_initial_parameters(parameters)

    def run_step(carry: tuple[Parameters, Any], inputs: tuple[_Batch, jax.Array]) -> tuple[Any, None]:
        (current, state), (batch, rate) = carry, inputs
        gradients = _compute_gradients(current, batch)
        for name, value in current.items():
            gradients[name] += coefficients.prior_weights[name] * (value - initial_parameters[name])
            gradients[name] *= coefficients.gains[name]
            gradients[name] += coefficients.proximal_weight * (value - cloud_parameters[name])
        directions, state = _OPTIMIZER.update(gradients, state)
        return ({name: value - rate * directions[name] for name, value in current.items()}, state), None

    batches = jax.tree.map(lambda values: values.reshape(len(rates), -1, *values.shape[1:]), batches)
    result: tuple[Parameters, Any] = jax.lax.scan(run_step, (parameters, state), (batches, rates))[0]
    return result
