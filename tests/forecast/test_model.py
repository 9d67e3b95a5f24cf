"""Features, training and forecasts of the demand model."""

import dataclasses
import functools

import jax
import numpy as np
import pytest

from fedkin.forecast.accuracy import compute_wape, forecast_seasonal_naive
from fedkin.forecast.features import FeatureTable
from fedkin.forecast.history import SalesHistory
from fedkin.forecast.inputs import INPUT_SLICES
from fedkin.forecast.model import (
    CALENDAR_NAME,
    EMBEDDING_NAME,
    LINEAR_NAMES,
    add_local_correction,
    create_initial_parameters,
    forecast_demand,
    select_network,
)
from fedkin.forecast.training import TrainingSettings, train_model
from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.schema import Schema

PRODUCT_COUNT = 8
HORIZON = 8
INITIAL_PARAMETERS = create_initial_parameters(PRODUCT_COUNT)
CONVERGED = TrainingSettings(step_count=400)


def generate_history(period_count=120, period_days=1, base_units=40.0, seed=0):
    """Return a history and its expected sales: elasticity -2, promotions +60% and weekends +50%."""
    generator = np.random.default_rng(seed)
    shape = (period_count, PRODUCT_COUNT)
    prices = generator.choice([1.0, 0.8], shape, p=[0.7, 0.3])
    promotions = generator.random(shape) < 0.2
    is_weekend = (np.arange(period_count)[:, None] * period_days) % 7 >= 5
    means = base_units * prices**-2 * (1 + 0.6 * promotions) * (1 + 0.5 * is_weekend)
    arrays = (values.astype(np.float32) for values in (generator.poisson(means), prices, promotions))
    return SalesHistory(np.datetime64("2025-01-06"), period_days, np.arange(PRODUCT_COUNT), *arrays), means


def train_and_forecast(history, horizon=HORIZON):
    table = FeatureTable(history.slice_periods(0, history.period_count - horizon))
    return forecast_demand(train_model(INITIAL_PARAMETERS, table, seed=0, settings=CONVERGED), table, horizon)


def compute_distance(first, second):
    return sum(np.square(first[name] - second[name]).sum() for name in first) ** 0.5


@pytest.mark.parametrize("period_days", [1, 7])
def test_training_recovers_the_expected_sales(period_days):
    history, means = generate_history(period_days=period_days)
    forecast = train_and_forecast(history)
    naive_forecast = forecast_seasonal_naive(history.slice_periods(0, 120 - HORIZON), HORIZON)
    assert compute_wape(forecast, means[-HORIZON:]) < 0.06
    assert compute_wape(naive_forecast, means[-HORIZON:]) > 0.2


def test_forecasts_of_mostly_zero_sales_estimate_the_mean():
    history, means = generate_history(period_count=300, base_units=0.15)
    assert (history.units == 0).mean() > 0.75
    assert train_and_forecast(history, 28).sum() == pytest.approx(means[-28:].sum(), rel=0.15)


@pytest.mark.parametrize(("period_days", "origin"), [(1, 1), (1, 9), (1, 400), (7, 3), (7, 400)])
def test_features_do_not_depend_on_sales_from_the_origin_on(period_days, origin):
    history, _ = generate_history(period_count=430, period_days=period_days)
    history.units[max(1, origin - 1) : origin + 20, 0] = 0
    examples = FeatureTable(history).truncate(origin).create_forecast_examples(HORIZON)
    expected = FeatureTable(history.slice_periods(0, origin)).create_forecast_examples(HORIZON)
    np.testing.assert_array_equal(examples.features, expected.features)
    np.testing.assert_array_equal(examples.baselines, expected.baselines)


def test_a_truncated_table_trains_on_no_later_sales():
    history, _ = generate_history()
    trained = train_model(INITIAL_PARAMETERS, FeatureTable(history).truncate(50), seed=1)
    expected = train_model(INITIAL_PARAMETERS, FeatureTable(history.slice_periods(0, 50)), seed=1)
    assert compute_distance(trained, expected) == 0


def test_uploads_do_not_depend_on_the_size_or_currency_of_a_large_store():
    history, _ = generate_history(base_units=5000)
    scaled = dataclasses.replace(history, units=history.units * 100, prices=history.prices * 150)
    trained, other = (
        train_model(INITIAL_PARAMETERS, FeatureTable(item), seed=0) for item in (history, scaled)
    )
    assert compute_distance(trained, other) < 0.01 * compute_distance(trained, INITIAL_PARAMETERS)
    assert Schema.from_parameters(trained).tensors == Schema.from_parameters(INITIAL_PARAMETERS).tensors


def test_the_proximal_term_keeps_the_upload_near_the_cloud_model():
    table = FeatureTable(generate_history()[0])
    cloud_model = INITIAL_PARAMETERS | {EMBEDDING_NAME: INITIAL_PARAMETERS[EMBEDDING_NAME] + 0.1}
    free, constrained = (
        select_network(
            train_model(cloud_model, table, seed=0, settings=TrainingSettings(200, proximal_weight=weight))
        )
        for weight in (0.0, 5.0)
    )
    assert compute_distance(constrained, cloud_model) < 0.3 * compute_distance(free, cloud_model)


@functools.cache
def train_repeatedly_on_a_short_noisy_history():
    """Return the errors after 3 and after 200 trainings."""
    history, means = generate_history(period_count=12 + HORIZON, period_days=7)
    history.units[:] *= np.random.default_rng(0).lognormal(0, 0.5, history.units.shape)
    table = FeatureTable(history.slice_periods(0, 12))
    parameters, errors = INITIAL_PARAMETERS, []
    for seed in range(200):
        parameters = train_model(parameters, table, seed=seed)
        if seed in (2, 199):
            errors.append(compute_wape(forecast_demand(parameters, table, HORIZON), means[-HORIZON:]))
    return errors


def test_repeated_training_on_a_short_noisy_history_does_not_overfit():
    errors = train_repeatedly_on_a_short_noisy_history()
    assert errors[1] < 1.1 * errors[0]


def test_the_prior_grows_with_the_noise():
    # With a prior that ignores the noise, the error is 0.35.
    assert train_repeatedly_on_a_short_noisy_history()[1] < 0.27


@pytest.mark.parametrize(
    ("period_count", "expected"), [(60, (False, False)), (120, (True, False)), (370, (True, True))]
)
def test_date_effects_are_trained_only_with_a_long_enough_history(period_count, expected):
    cloud_model = {name: tensor + np.float32(0.01) for name, tensor in INITIAL_PARAMETERS.items()}
    trained = train_model(cloud_model, FeatureTable(generate_history(period_count)[0]), seed=0)
    changes = trained[LINEAR_NAMES[0]] - cloud_model[LINEAR_NAMES[0]]
    assert (changes[INPUT_SLICES["month"]].any(), changes[INPUT_SLICES["season"]].any()) == expected
    assert (trained[CALENDAR_NAME] != cloud_model[CALENDAR_NAME]).any() == expected[1]


def test_the_local_correction_grows_with_the_evidence():
    history, _ = generate_history()
    index = INPUT_SLICES["intercept"].start
    biased = INITIAL_PARAMETERS | {LINEAR_NAMES[0]: INITIAL_PARAMETERS[LINEAR_NAMES[0]].copy()}
    biased[LINEAR_NAMES[0]][index] = 0.1
    short, long = (
        add_local_correction(biased, FeatureTable(history.slice_periods(0, period_count)))[LINEAR_NAMES[0]]
        for period_count in (4, 120)
    )
    assert 0 < long[index] < short[index] < 0.1
    assert biased[LINEAR_NAMES[0]][index] == np.float32(0.1)


def test_lumpy_demand_is_forecast_at_its_mean():
    """One store's forecast has a sampling error of about 4%, so the bias is measured over six."""

    def forecast_mean(seed):
        generator = np.random.default_rng(seed)
        units = (generator.random((200, 400)) < 0.15) * generator.geometric(1 / 12, (200, 400))
        days, columns = np.indices(units.shape).reshape(2, -1)
        history = SalesHistory.from_rows(
            np.datetime64("2025-01-06") + days.astype("m8[D]"), columns, units.ravel()
        )
        table = FeatureTable(history)
        return forecast_demand(train_model(create_initial_parameters(400), table, seed=0), table, 28).mean()

    means = [forecast_mean(seed) for seed in range(6)]
    assert np.mean(means) == pytest.approx(0.15 * 12, rel=0.05)
    assert means == pytest.approx([0.15 * 12] * 6, rel=0.12)


def test_each_product_repeats_its_own_season():
    generator = np.random.default_rng(0)
    shape = (2 * 52 + 20, PRODUCT_COUNT)
    phases = np.arange(shape[0])[:, None] / 52 + np.arange(PRODUCT_COUNT) / PRODUCT_COUNT
    means = 200 * np.exp(0.8 * np.sin(2 * np.pi * phases))
    arrays = (
        values.astype(np.float32) for values in (generator.poisson(means), np.ones(shape), np.zeros(shape))
    )
    history = SalesHistory(np.datetime64("2025-01-06"), 7, np.arange(PRODUCT_COUNT), *arrays)
    naive_forecast = forecast_seasonal_naive(history.slice_periods(0, shape[0] - HORIZON), HORIZON)
    assert compute_wape(train_and_forecast(history), means[-HORIZON:]) < 0.07
    assert compute_wape(naive_forecast, means[-HORIZON:]) > 0.2


def test_closed_weekdays_and_discontinued_products_get_zero_and_new_products_a_forecast():
    history, means = generate_history(period_count=98 + 7)
    history.units[6::7] = np.nan
    history.units[40:, 0] = np.nan
    history.units[:92, 1] = np.nan
    history.units[:, 2] = np.nan
    forecast = train_and_forecast(history, 7)
    assert not forecast[6].any()
    assert not forecast[:, 0].any()
    np.testing.assert_allclose(forecast[:6, 1], means[-7:-1, 1], rtol=0.3)
    # A product that was never sold starts from the store's mean.
    assert forecast[:6, 2].sum() == pytest.approx(means[-7:-1, 2].sum(), rel=0.3)


@pytest.mark.parametrize("outlier", [0.0, 1e-6, 1e9])
def test_extreme_sales_and_prices_give_finite_results(outlier):
    history, _ = generate_history(period_count=12)
    history.units[:, 0] = outlier
    history.units[2, 1] = outlier
    history.prices[:, 2] = np.nan
    history.prices[2::3, 3] = outlier + 1e-9
    assert np.isfinite(train_and_forecast(history)).all()


def test_another_store_needs_no_compilation(caplog):
    train_and_forecast(generate_history()[0])
    history, _ = generate_history(period_count=37, period_days=7)
    arrays = {
        name: getattr(history, name)[..., :3] for name in ("product_indexes", "units", "prices", "promotions")
    }
    with jax.log_compiles():
        train_and_forecast(dataclasses.replace(history, **arrays), 5)
        assert "Compiling" not in caplog.text
        jax.jit(lambda value: value + 1)(1)
        assert "Compiling" in caplog.text


def test_model_sizes():
    def count_parameters(*arguments, **options):
        return sum(tensor.size for tensor in create_initial_parameters(*arguments, **options).values())

    assert count_parameters(3000) == 220_487
    assert count_parameters(24, size="tiny") < 1500


def test_invalid_arguments_name_the_cause():
    history, _ = generate_history()
    table = FeatureTable(history)
    with pytest.raises(ConfigurationError, match="product index 7 exceeds the model's product_capacity 4"):
        train_model(create_initial_parameters(4, product_capacity=4), table, seed=0)
    with pytest.raises(ConfigurationError, match="horizon 29"):
        forecast_demand(INITIAL_PARAMETERS, table, 29)
    with pytest.raises(ConfigurationError, match="not fedkin's demand forecaster"):
        forecast_demand({"weight": np.zeros(3)}, table, 1)
    with pytest.raises(ConfigurationError, match="at least 2 periods"):
        train_model(INITIAL_PARAMETERS, table.truncate(1), seed=0)
    with pytest.raises(ConfigurationError, match="product_count 5 is outside"):
        create_initial_parameters(5, product_capacity=4)
