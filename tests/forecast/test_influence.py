"""The bound on what other stores can do to a forecast."""

import numpy as np
import pytest

from fedkin.forecast.features import FeatureTable
from fedkin.forecast.inputs import INPUT_SLICES
from fedkin.forecast.lead_time import forecast_lead_time_demand
from fedkin.forecast.local_effects import PROMOTION
from fedkin.forecast.model import CALENDAR_NAME, LINEAR_NAMES, forecast_demand
from fedkin.forecast.pooling.tables import (
    OFFER_VOTES_NAME,
    PRODUCT_EFFECTS_NAME,
    PROMOTION_KINDS_NAME,
    RELATIVE_LEVELS_NAME,
    SEASON_VOTES_NAME,
    STORE_SEASON_NAME,
)
from fedkin.simulation.evaluation.encoded_aggregator import EncodedAggregator
from fedkin.simulation.evaluation.task import Fleet
from fedkin.simulation.stores import Store, StoreTask
from tests.forecast.test_pooling import (
    INITIAL_PARAMETERS,
    blend_tables,
    compute_poisoned_ratio,
    create_history,
    write_tables,
)


def test_one_store_cannot_double_the_coming_week_of_another():
    histories = [create_history(np.full((120, 8), 20), seed) for seed in range(4)]
    honest, poisoned = blend_tables(histories[:3]), write_tables(histories[3])[STORE_SEASON_NAME].copy()
    table = FeatureTable(histories[0])
    poisoned[table.reader.calendar.indexes[120:127]] = poisoned[-1] = 1e-3
    blend = honest | {STORE_SEASON_NAME: (honest[STORE_SEASON_NAME] + poisoned) / 2}
    assert forecast_demand(blend, table, 7).mean() < 1.3 * 20


def test_one_store_cannot_double_the_first_promotion_of_another():
    assert compute_poisoned_ratio(PROMOTION_KINDS_NAME, 400, 3, has_promotions=False) < 1.3


def test_repeated_changes_of_the_network_calendar_do_not_accumulate_in_an_order():
    stores = [
        Store("", "", FeatureTable(create_history(np.full((120, 8), 20), seed)), []) for seed in range(6)
    ]
    table, clients = stores[0].table, np.arange(6)[::-1]
    aggregator = EncodedAggregator(Fleet(StoreTask(6, stores.__getitem__, INITIAL_PARAMETERS, 0)))
    dates = aggregator.columns[CALENDAR_NAME].start + table.reader.calendar.indexes[120:127]
    for round_index in range(96):
        uploads = aggregator.train(clients, aggregator.models[clients], round_index)
        uploads[0, dates] += 0.1 * (round_index >= 4)
        aggregator.aggregate(clients, uploads, round_index)
    model = {name: tensor[0] for name, tensor in aggregator.stack(aggregator.models).items()}
    assert forecast_demand(model, table, 7).mean() < 1.3 * 20


@pytest.mark.parametrize("period_days", [1, 7])
@pytest.mark.parametrize(("peak_store_count", "min_ratio", "max_ratio"), [(1, 1.3, 1.7), (2, 2, 2.6)])
def test_young_store_follows_a_peak_further_if_two_stores_have_seen_it(
    period_days, peak_store_count, min_ratio, max_ratio
):
    means = np.full((3, 798, 8), 200)
    means[:peak_store_count, 70:77] = means[:peak_store_count, 434:441] = 4000
    means = means.reshape(3, -1, period_days, 8).sum(axis=2)
    histories = [create_history(each, seed, period_days=period_days) for seed, each in enumerate(means)]
    young = FeatureTable(create_history(means[0, -91 // period_days :], 9, period_days=period_days))
    ratio = forecast_demand(blend_tables(histories), young, 7 // period_days).sum() / (7 * 8 * 200)
    assert min_ratio < ratio < max_ratio


@pytest.mark.parametrize(
    ("day_count", "forges_votes", "max_product_ratio", "max_store_ratio"),
    [(120, False, 1.25, 1.25), (120, True, 4, 2.5), (400, True, 1.25, 1.25)],
)
def test_no_parameters_move_a_week_beyond_the_bound(
    day_count, forges_votes, max_product_ratio, max_store_ratio
):
    table, generator = FeatureTable(create_history(np.full((day_count, 8), 200), 0)), np.random.default_rng(0)
    own_forecast = forecast_demand(INITIAL_PARAMETERS, table, 14)
    own_weeks = own_forecast.reshape(2, 7, 8).sum(axis=1)
    for scale in np.geomspace(1e-3, 3, 12):
        model = {
            name: tensor + np.float32(scale) * generator.standard_normal(tensor.shape, np.float32)
            for name, tensor in INITIAL_PARAMETERS.items()
        }
        for name in (SEASON_VOTES_NAME, OFFER_VOTES_NAME):
            model[name][:] = forges_votes
        forecast = forecast_demand(model, table, 14)
        weeks = forecast.reshape(2, 7, 8).sum(axis=1)
        assert np.abs(np.log(weeks / own_weeks)).max() < np.log(1.01 * max_product_ratio)
        assert np.abs(np.log(weeks.sum(axis=1) / own_weeks.sum(axis=1))).max() < np.log(
            1.01 * max_store_ratio
        )
        np.testing.assert_allclose(forecast_demand(model, table, 3), forecast[:3], rtol=1e-4)
        assert np.abs(np.log(forecast / own_forecast)).max() < np.log(1.01 * min(4, 2 * max_product_ratio))


@pytest.mark.parametrize(("day_count", "lead_time_days"), [(120, 7), (400, 21)])
def test_no_parameters_move_a_quantile_beyond_the_bound(day_count, lead_time_days):
    table, generator = FeatureTable(create_history(np.full((day_count, 8), 200), 0)), np.random.default_rng(0)
    levels = [0.05, 0.5, 0.8, 0.95, 0.99]
    own_quantiles = forecast_lead_time_demand(INITIAL_PARAMETERS, table, lead_time_days, levels).quantiles
    for scale in np.geomspace(1e-3, 3, 6):
        model = {
            name: tensor + np.float32(scale) * generator.standard_normal(tensor.shape, np.float32)
            for name, tensor in INITIAL_PARAMETERS.items()
        }
        model[SEASON_VOTES_NAME][:] = model[OFFER_VOTES_NAME][:] = 0
        quantiles = forecast_lead_time_demand(model, table, lead_time_days, levels).quantiles
        assert np.abs(np.log(quantiles / own_quantiles)).max() < np.log(1.01 * 1.25)


@pytest.mark.parametrize(("lift", "max_ratio"), [(1.2, 1.7), (4, 4.1)])
def test_false_promotion_effect_reaches_only_the_lifts_that_other_stores_report(lift, max_ratio):
    promotions = np.random.default_rng(0).random((112, 8)) < 0.2
    blend = blend_tables(
        [create_history(500 * lift**promotions, seed, promotions=promotions) for seed in range(3)]
    )
    planned = np.arange(119)[:, None].repeat(8, axis=1) >= 112
    table = FeatureTable(create_history(np.full((112, 8), 500), 9, promotions=planned))
    rows = blend[PRODUCT_EFFECTS_NAME][0, PROMOTION]
    rows[0] = 3 * rows[1]
    blend[LINEAR_NAMES[0]][INPUT_SLICES["undetermined_promotion"]] = 3
    order, own_order = (forecast_demand(each, table, 7)[:, 0].sum() for each in (blend, INITIAL_PARAMETERS))
    assert 0.9 * max_ratio < order / own_order < max_ratio


@pytest.mark.parametrize(
    ("min_units", "max_units"),
    [
        (45, 55),
        pytest.param(
            80, 132, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="votes can be forged")
        ),
    ],
)
def test_young_store_learns_a_sixfold_peak(min_units, max_units):
    """The bound on other stores' influence permits 2.5 times the store's own 20 units."""
    means = np.full((1164, 8), 20)
    means[72:79] = means[436:443] = means[800:807] = 120
    histories = [create_history(means, seed) for seed in range(4)]
    young, blend = FeatureTable(histories[3].slice_periods(1074, 1164)), blend_tables(histories[:3])
    without_votes = {name: tensor for name, tensor in blend.items() if not name.startswith("demand4.")}
    assert forecast_demand(without_votes, young, 7).mean() == pytest.approx(2.5 * 20, rel=0.1)
    assert min_units < forecast_demand(blend, young, 7).mean() < max_units


def forecast_young_seasonal_store(days_since_peak, day_count, probability):
    """Return its summed mean, median, quantile at `probability`, and true demand for a week."""
    phases = (np.arange(1107) - 1100 + days_since_peak) * 2 * np.pi / 364
    means = np.tile(40 * np.exp(0.7 * np.cos(phases))[:, None], (1, 8))
    histories = [create_history(means[:1100], seed) for seed in range(4)]
    young = FeatureTable(histories[3].slice_periods(1100 - day_count, 1100))
    demand = forecast_lead_time_demand(blend_tables(histories[:3]), young, 7, [0.5, probability])
    return demand.means.sum(), *demand.quantiles.sum(axis=1), means[1100:].sum()


@pytest.mark.parametrize("days_since_peak", [127, 309], ids=["falling", "rising"])
def test_shared_season_counts_once_in_the_quantiles_of_a_young_store(days_since_peak):
    mean_units, median_units, units_80, demand = forecast_young_seasonal_store(days_since_peak, 90, 0.8)
    assert median_units == pytest.approx(demand, rel=0.07)
    assert units_80 > mean_units


@pytest.mark.parametrize("days_since_peak", [20, 200], ids=["peak", "low point"])
def test_quantiles_of_a_young_store_do_not_continue_a_season_that_has_turned(days_since_peak):
    mean_units, median_units, units_95, demand = forecast_young_seasonal_store(days_since_peak, 100, 0.95)
    assert median_units == pytest.approx(mean_units, rel=0.04)
    assert units_95 > 1.08 * demand


def test_no_parameters_move_a_product_without_sales_beyond_four_times_the_best_seller():
    history = create_history(np.full((120, 8), 20), 0)
    history.units[:, 7] = np.nan
    model = {name: tensor.copy() for name, tensor in INITIAL_PARAMETERS.items()}
    model[RELATIVE_LEVELS_NAME][:8] = [0, 1e-3]
    model[RELATIVE_LEVELS_NAME][7, 0] = 1e-3
    weeks = forecast_demand(model, FeatureTable(history), 7).sum(axis=0)
    assert 2 * 140 < weeks[7] < 4.5 * 140
