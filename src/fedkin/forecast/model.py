"""The demand model: its parameters, its forward pass and multi-period forecasts."""

import functools
import math
from collections.abc import Mapping
from typing import Any, Literal, TypeAlias

import jax
import jax.numpy as jnp
import numpy as np

from fedkin.forecast.calendar_features import CALENDAR_SIZE, EVENT_COUNT, MONTH_EVENTS
from fedkin.forecast.features import Examples, FeatureTable
from fedkin.forecast.history import Floats, SalesHistory
from fedkin.forecast.influence import limit_influence
from fedkin.forecast.inputs import (
    BASE_INPUT_COUNT,
    INITIAL_COEFFICIENTS,
    INPUT_COUNT,
    INPUT_SLICES,
    list_input_values,
)
from fedkin.forecast.objective import fit_local_correction
from fedkin.forecast.pooling.download import decode_priors
from fedkin.forecast.pooling.tables import PRODUCT_TABLE_NAMES, create_tables
from fedkin.forecast.product_states import apply_product_states
from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.schema import Parameters

ModelSize: TypeAlias = Literal["tiny", "small", "large"]

# A prefix versions the meaning of its tensors. Tiny models and federations of release 0.1.0 have only
# "demand1." tensors, those of 0.2.0 also "demand2.", and those up to 0.4.0 also "demand3." tensors. Missing
# ones keep their initial values.
EMBEDDING_NAME = "demand1.embedding"
INTERACTION_NAME = "demand1.interaction"
CALENDAR_NAME = "demand1.calendar"
LINEAR_NAMES = ("demand1.linear", "demand2.linear")
FIRST_HIDDEN_NAMES = ("demand1.hidden1", "demand2.hidden1")
SECOND_HIDDEN_NAME = "demand1.hidden2"
OUTPUT_NAME = "demand1.output"
EVENTS_NAME = "demand2.events"
PRODUCT_TENSOR_NAMES = (EMBEDDING_NAME, *PRODUCT_TABLE_NAMES)
"""The tensors that have a row per product."""

# Of the embedding and the hidden layers. Where the tables describe the products, the embedding is not
# trained, except by agents of earlier releases.
_WIDTHS: dict[ModelSize, tuple[int, int]] = {"tiny": (4, 8), "small": (8, 32), "large": (1, 64)}
_LARGE_MIN_PRODUCT_COUNT = 500
_PREDICTION_BATCH_SIZE = 1024
_CORRECTION_EXAMPLE_COUNT = 4096
_MAX_LOG_RATIO = 6.0
# An embedding modifies the effects of price, promotion and weekday, as far as the product's own sales leave
# them undetermined. These are their columns in the interaction, and the scales of their inputs.
INTERACTION_COLUMNS = np.r_[
    INPUT_SLICES["undetermined_price"],
    INPUT_SLICES["undetermined_promotion"],
    INPUT_SLICES["undetermined_weekday"],
]
_INTERACTION_SCALES = np.array([1.5] + [1] * 8, np.float32)
_HIDDEN_EMBEDDING_SCALE = 0.2
_NEW_PRODUCT_INPUTS = ("is_new", "history_shortness", "zero_shares")


def create_initial_parameters(
    product_count: int, *, product_capacity: int | None = None, size: ModelSize | None = None
) -> Parameters:
    """Return a federation's initial parameters, which apply only the initial coefficients of `INPUTS`.

    `product_capacity` is the number of products to which the catalog can grow. The default leaves 10% spare,
    and at least 16. `size` defaults to "large" from 500 products, and to "small" below.
    """
    if product_capacity is None:
        product_capacity = choose_product_capacity(product_count)
    if not 1 <= product_count <= product_capacity:
        raise ConfigurationError(
            f"product_count {product_count} is outside the range 1 to product_capacity {product_capacity}"
        )
    size = size or ("large" if product_count >= _LARGE_MIN_PRODUCT_COUNT else "small")
    tensors = _create_tensors(product_capacity, *_WIDTHS[size])
    if size == "tiny":
        return {name: tensor.copy() for name, tensor in tensors.items() if name.startswith("demand1.")}
    tables = create_tables(product_capacity, has_calendar_effects=size == "small")
    return {name: tensor.copy() for name, tensor in tensors.items()} | tables


def choose_product_capacity(product_count: int) -> int:
    return product_count + max(16, math.ceil(product_count / 10))


def recreate_initial_parameters(parameters: Mapping[str, Any]) -> Parameters:
    """Return all initial tensors of the network, read-only, for the sizes of `parameters`."""
    product_capacity, embedding_size = parameters[EMBEDDING_NAME].shape
    return _create_tensors(product_capacity, embedding_size, len(parameters[OUTPUT_NAME]))


@functools.lru_cache(maxsize=4)
def _create_tensors(product_capacity: int, embedding_size: int, hidden_size: int) -> Parameters:
    # Every store derives the same values. Unlike Generator, RandomState keeps its stream in all versions.
    generator = np.random.RandomState(0)

    def draw_weights(input_size: int, output_size: int) -> Any:
        return generator.normal(0, input_size**-0.5, (input_size, output_size))

    tensors = {
        # A product that no store has trained keeps a zero embedding and behaves as an average product.
        EMBEDDING_NAME: np.zeros((product_capacity, embedding_size)),
        CALENDAR_NAME: np.zeros(CALENDAR_SIZE),
        LINEAR_NAMES[0]: INITIAL_COEFFICIENTS[:BASE_INPUT_COUNT],
        INTERACTION_NAME: draw_weights(embedding_size, BASE_INPUT_COUNT) / 2,
        FIRST_HIDDEN_NAMES[0]: draw_weights(BASE_INPUT_COUNT + embedding_size, hidden_size),
        SECOND_HIDDEN_NAME: draw_weights(hidden_size, hidden_size),
        OUTPUT_NAME: np.zeros(hidden_size),
        LINEAR_NAMES[1]: INITIAL_COEFFICIENTS[BASE_INPUT_COUNT:],
        FIRST_HIDDEN_NAMES[1]: draw_weights(INPUT_COUNT - BASE_INPUT_COUNT, hidden_size),
        EVENTS_NAME: np.zeros(EVENT_COUNT),
    }
    # These inputs have no effect until a store with a long enough history trains them.
    is_dormant, is_extra_dormant = np.split(list_input_values("min_history_days") > 0, [BASE_INPUT_COUNT])
    tensors[INTERACTION_NAME][:, is_dormant] = 0
    tensors[FIRST_HIDDEN_NAMES[0]][:BASE_INPUT_COUNT][is_dormant] = 0
    tensors[FIRST_HIDDEN_NAMES[1]][is_extra_dormant] = 0
    parameters = {name: tensor.astype(np.float32) for name, tensor in tensors.items()}
    for tensor in parameters.values():
        tensor.flags.writeable = False
    return parameters


def get_product_capacity(parameters: Mapping[str, Any]) -> int:
    if EMBEDDING_NAME not in parameters:
        raise ConfigurationError(
            f"the model is not fedkin's demand forecaster: it has no tensor '{EMBEDDING_NAME}'"
        )
    return len(parameters[EMBEDDING_NAME])


def resize_product_capacity(parameters: Parameters, product_capacity: int) -> Parameters:
    """Return `parameters` with product rows dropped from the end, or with zero rows appended."""
    padding = (0, max(0, product_capacity - get_product_capacity(parameters)))
    return parameters | {
        name: np.pad(tensor[:product_capacity], [padding, *[(0, 0)] * (tensor.ndim - 1)])
        for name, tensor in parameters.items()
        if name in PRODUCT_TENSOR_NAMES
    }


def select_network(parameters: Parameters) -> Parameters:
    """Return the tensors that gradient descent trains."""
    return {name: parameters[name] for name in recreate_initial_parameters(parameters) if name in parameters}


def is_untrained(parameters: Parameters) -> bool:
    return not parameters[OUTPUT_NAME].any()


def check_product_capacity(parameters: Parameters, history: SalesHistory) -> None:
    """Refuse product indexes without an embedding, which JAX would clamp silently."""
    product_capacity = get_product_capacity(parameters)
    if history.product_indexes.max() >= product_capacity:
        raise ConfigurationError(
            f"product index {history.product_indexes.max()} exceeds the model's product_capacity "
            f"{product_capacity}: run 'fedkin federation extend-catalog'"
        )


def compute_log_ratios(
    parameters: Mapping[str, Any], examples: Examples, trains_dates: Any = True
) -> jax.Array:
    """Return the logarithm of expected sales divided by the baseline.

    Where `trains_dates` is false, an example gives the effects of its date no gradient.
    """
    tensors = {**recreate_initial_parameters(parameters), **parameters}
    features, embeddings = (
        examples.features.astype(np.float32),
        tensors[EMBEDDING_NAME][examples.product_indexes],
    )
    base_features, extra_features = features[:, :BASE_INPUT_COUNT], features[:, BASE_INPUT_COUNT:]
    hidden_inputs = jnp.hstack([base_features, _HIDDEN_EMBEDDING_SCALE * embeddings, extra_features])
    hidden = jax.nn.relu(hidden_inputs @ jnp.vstack([tensors[name] for name in FIRST_HIDDEN_NAMES]))
    log_ratios = jax.nn.relu(hidden @ tensors[SECOND_HIDDEN_NAME]) @ tensors[OUTPUT_NAME]
    log_ratios += features @ jnp.concatenate([tensors[name] for name in LINEAR_NAMES])
    product_effects = embeddings @ tensors[INTERACTION_NAME][:, INTERACTION_COLUMNS] * _INTERACTION_SCALES
    log_ratios += (product_effects * features[:, INPUT_SLICES["product_remainders"]]).sum(axis=1)
    events = jnp.asarray(tensors[EVENTS_NAME])[examples.event_indexes]
    dates = (events * (examples.event_indexes > 0)).sum(axis=1)
    # The baseline already holds the share of a date's effect that the product's earlier years supply.
    dates += tensors[CALENDAR_NAME][examples.calendar_indexes] * (
        1 - features[:, INPUT_SLICES["repeated_share"].start]
    )
    log_ratios += jnp.where(trains_dates, dates, jax.lax.stop_gradient(dates))
    return _MAX_LOG_RATIO * jnp.tanh(log_ratios / _MAX_LOG_RATIO)


_compute_log_ratios_compiled = jax.jit(compute_log_ratios)


def predict_units(parameters: Parameters, examples: Examples) -> Floats:
    """Return expected sales. Batches are padded to one size, so one compilation serves every store."""
    parameters = recreate_initial_parameters(parameters) | select_network(parameters)
    example_count = len(examples.levels)
    # No training example is a new product, so the hidden layers' response to one would be arbitrary.
    features, is_new = examples.features.copy(), examples.get_feature("is_new") > 0
    for name in _NEW_PRODUCT_INPUTS:
        features[is_new, INPUT_SLICES[name]] = 0
    examples = examples._replace(features=features)
    log_ratios = np.empty(example_count, np.float32)
    for start in range(0, example_count, _PREDICTION_BATCH_SIZE):
        rows = np.arange(start, start + _PREDICTION_BATCH_SIZE).clip(max=example_count - 1)
        log_ratios[rows] = _compute_log_ratios_compiled(parameters, examples.select_rows(rows))
    return examples.baselines * np.exp(log_ratios)


def add_local_correction(parameters: Parameters, table: FeatureTable) -> Parameters:
    """Return all tensors, with the linear coefficients moved toward this store's own. Never uploaded."""
    check_product_capacity(parameters, table.history)
    parameters = recreate_initial_parameters(parameters) | parameters
    if not table.is_trainable:
        return parameters
    batch_count = math.ceil(min(table.example_count, _CORRECTION_EXAMPLE_COUNT) / _PREDICTION_BATCH_SIZE)
    examples = table.sample_examples(batch_count * _PREDICTION_BATCH_SIZE, np.random.default_rng(0))
    means = predict_units(parameters, examples)
    coefficients = np.concatenate([parameters[name] for name in LINEAR_NAMES])
    coefficients += fit_local_correction(table, examples, means, coefficients - INITIAL_COEFFICIENTS)
    return parameters | dict(zip(LINEAR_NAMES, np.split(coefficients, [BASE_INPUT_COUNT]), strict=True))


def prepare_forecast(parameters: Parameters, table: FeatureTable) -> tuple[Parameters, FeatureTable]:
    """Return the network with the local correction, and `table` with the priors of the evidence tables."""
    parameters = add_local_correction(parameters, table)
    tables = create_tables(get_product_capacity(parameters), False) | parameters
    priors = decode_priors(
        tables, table, parameters[LINEAR_NAMES[0]][INPUT_SLICES["undetermined_promotion"].start]
    )
    events = priors.date_share * parameters[EVENTS_NAME]
    events[MONTH_EVENTS] = parameters[EVENTS_NAME][MONTH_EVENTS]
    dates = {CALENDAR_NAME: priors.date_share * parameters[CALENDAR_NAME], EVENTS_NAME: events}
    return parameters | dates, table.apply_priors(priors)


def forecast_demand(
    parameters: Parameters, table: FeatureTable, horizon: int, *, is_bounded: bool = True
) -> Floats:
    """Return mean sales in the `horizon` periods after the history, as (period, product).

    The model gets the store's local correction first. The forecast is 0 for discontinued products, and
    for days on which the store is regularly closed. With `is_bounded` it stays near the forecast of the
    initial parameters, which would hide a broken model from a comparison.
    """
    if not 1 <= horizon <= table.max_horizon:
        raise ConfigurationError(
            f"horizon {horizon} is outside the range 1 to {table.max_horizon} "
            f"for periods of {table.history.period_days} days"
        )
    period_count = horizon + -horizon % (7 // table.history.period_days)
    forecast, shared_table = _predict_periods(parameters, table, period_count)
    if is_bounded:
        own_forecast, own_table = _predict_periods(
            recreate_initial_parameters(parameters), table, period_count
        )
        forecast = limit_influence(forecast, own_forecast, parameters, own_table)
    assert shared_table.reader.priors is not None
    return apply_product_states(forecast[:horizon], table, shared_table.reader.priors.has_relative_level)


def _predict_periods(
    parameters: Parameters, table: FeatureTable, horizon: int
) -> tuple[Floats, FeatureTable]:
    parameters, table = prepare_forecast(parameters, table)
    return predict_units(parameters, table.create_forecast_examples(horizon)).reshape(horizon, -1), table
