"""The evidence tables: how they circulate, what they hide, and what a store gains from them."""

import dataclasses
import functools

import numpy as np
import polars as pl
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedkin.forecast.accuracy import compute_wape
from fedkin.forecast.catalog import Catalog
from fedkin.forecast.distance_noise import write_distance_noise
from fedkin.forecast.features import FeatureTable
from fedkin.forecast.history import SalesHistory
from fedkin.forecast.lead_time import forecast_lead_time_demand
from fedkin.forecast.model import (
    CALENDAR_NAME,
    INTERACTION_COLUMNS,
    INTERACTION_NAME,
    create_initial_parameters,
    forecast_demand,
)
from fedkin.forecast.pooling.product_seasons import create_design
from fedkin.forecast.pooling.tables import (
    LAUNCH_COURSE_NAME,
    PRODUCT_EFFECTS_NAME,
    PRODUCT_SEASONS_NAME,
    PROFILE_NAME,
    PROMOTION_KINDS_NAME,
    STORE_SEASON_NAME,
    TABLE_NAMES,
    decode_evidence,
    merge_evidence,
)
from fedkin.forecast.pooling.upload import write_evidence
from fedkin.forecast.sales import read_sales
from fedkin.forecast.sharing import MIN_DATE_AGE_DAYS
from fedkin.forecast.training import refit_private_model, train_model
from fedkin.simulation.evaluation.aggregator import ServerAggregator
from fedkin.simulation.evaluation.encoded_aggregator import EncodedAggregator
from fedkin.simulation.evaluation.runner import run_rounds
from fedkin.simulation.evaluation.task import Fleet
from fedkin.simulation.seasonal_chain import (
    PRODUCT_COUNT,
    generate_seasonal_store,
    get_season_type,
    is_new_store,
)
from fedkin.simulation.stores import StoreTask

SECRET = bytes(32)
MONDAY = np.datetime64("2025-12-08")
INITIAL_PARAMETERS = create_initial_parameters(8, product_capacity=8)


def create_history(means, seed, last_date=MONDAY - 1, period_days=1, promotions=None):
    units = np.random.default_rng(seed).poisson(means).astype(np.float32)
    promotions = np.zeros_like(units) if promotions is None else promotions.astype(np.float32)
    start_date = last_date + 1 - len(units) * period_days
    return SalesHistory(start_date, period_days, np.arange(units.shape[1]), units, units * np.nan, promotions)


def write_tables(history, parameters=INITIAL_PARAMETERS, secret=SECRET):
    table = FeatureTable(history)
    return write_evidence(parameters, table, table, secret, np.arange(len(history.product_indexes)))


def blend_tables(histories, parameters=INITIAL_PARAMETERS):
    uploads = [
        write_tables(history, parameters, bytes([index]) * 32) for index, history in enumerate(histories)
    ]
    return {name: np.mean([upload[name] for upload in uploads], axis=0) for name in parameters}


@settings(derandomize=True, deadline=None, max_examples=20)
@given(st.lists(st.sampled_from([0, 0, 0.2, 1]), min_size=2, max_size=12).filter(any), st.integers(0, 1000))
def test_circulating_evidence_is_not_counted_again_and_ignorant_stores_have_no_influence(precisions, seed):
    generator, precisions = np.random.default_rng(seed), np.array(precisions)
    estimates = np.where(precisions > 0, generator.uniform(1, 2, len(precisions)), -3)[:, None]
    weights, rows = (
        generator.dirichlet(np.ones(len(precisions)), len(precisions)),
        np.zeros((len(precisions), 2)),
    )
    limit = merge_evidence(rows, estimates, precisions, 1)[:, 1].max()
    for _ in range(2000):
        rows = weights @ merge_evidence(rows, estimates, precisions, 0.3)
    means, known_shares = decode_evidence(rows, 3)
    assert rows[:, 1].max() <= 1.001 * limit and known_shares.min() == 1
    assert estimates[precisions > 0].min() - 1e-3 <= means.min() and means.max() <= estimates.max() + 1e-3


@pytest.mark.parametrize("period_days", [1, 7])
def test_young_store_forecasts_a_product_peak_and_a_store_peak_that_it_has_not_seen(period_days):
    dates = MONDAY + np.arange(-7 * 110, 28)
    days = (dates - dates.astype("datetime64[Y]")).astype(int)
    means = np.full((len(dates), 8), 50.0) * (1 + 0.5 * ((days >= 348) & (days < 358)))[:, None]
    means[:, 0] *= 1 + 3 * np.exp(-np.square((days - 350) / 8))
    past, expected = np.split(means.reshape(-1, period_days, 8).sum(axis=1), [770 // period_days])
    histories = [create_history(past, seed, period_days=period_days) for seed in range(3)]
    cloud_model = blend_tables(histories, train_model(INITIAL_PARAMETERS, FeatureTable(histories[0]), seed=0))
    table = FeatureTable(create_history(past[-56 // period_days :], 9, period_days=period_days))
    alone, pooled = (
        forecast_demand(model, table, len(expected)) for model in (INITIAL_PARAMETERS, cloud_model)
    )
    assert compute_wape(pooled, expected) < 0.5 * compute_wape(alone, expected)
    assert pooled[:, 0].sum() == pytest.approx(expected[:, 0].sum(), rel=0.25)
    assert alone[:, 0].sum() < 0.4 * expected[:, 0].sum()


def test_seasons_that_do_not_recur_are_not_passed_on():
    generator = np.random.default_rng(0)
    means = 200 * np.exp(generator.normal(0, 0.12, (78, 64)).cumsum(axis=0))
    histories = [create_history(means[:70], seed, period_days=7) for seed in range(3)]
    initial = create_initial_parameters(64, product_capacity=64)
    cloud_model = blend_tables(histories, blend_tables(histories, initial))
    table = FeatureTable(create_history(means[62:70], 9, period_days=7))
    alone, pooled = (
        compute_wape(forecast_demand(model, table, 8), means[70:]) for model in (initial, cloud_model)
    )
    assert pooled < 1.25 * alone


def test_store_takes_a_product_response_to_a_promotion_that_it_has_never_run():
    lifts = np.array([4, 1, 1, 1, 1.3, 1.3, 1.3, 1.3])
    promotions = np.random.default_rng(0).random((112, 8)) < 0.2
    experienced = create_history(50 * lifts**promotions, 0, promotions=promotions)
    inexperienced = [create_history(np.full((112, 8), 50), seed) for seed in range(1, 10)]
    history = inexperienced[0]
    history = dataclasses.replace(
        history, promotions=np.vstack([history.promotions, np.ones((1, 8), np.float32)])
    )
    forecast = forecast_demand(blend_tables([experienced, *inexperienced]), FeatureTable(history), 1)[0]
    assert forecast[0] / forecast[1:4].mean() == pytest.approx(4, rel=0.25)


def test_store_takes_the_lift_of_a_kind_of_promotion_that_it_has_never_run(tmp_path):
    def read_history(seed, names, plan):
        generator, dates = np.random.default_rng(seed), MONDAY + np.arange(-112, 1)
        kinds = np.vstack([generator.choice(["no"] * 8 + names, (112, 8)), [plan * 4]])
        units = generator.poisson(50 * np.select([kinds == "B-O-G-O", kinds == "Flyer"], [3, 1.2], 1))
        rows = {"date": dates.repeat(8), "product": list("abcdefgh") * 113, "promotion": kinds.ravel()}
        sales = pl.DataFrame(rows).with_columns(units=pl.Series([*units[:-1].ravel().tolist(), *[None] * 8]))
        sales.write_csv(tmp_path / "sales.csv")
        return Catalog("abcdefgh").create_history(read_sales(tmp_path / "sales.csv", is_for_forecast=True))

    history = read_history(0, ["Flyer", "Flyer"], ["bogo", "flyer"])
    cloud_model = blend_tables([read_history(1, ["B-O-G-O", "Flyer"], ["no", "no"]), *[history] * 9])
    forecast = forecast_demand(cloud_model, FeatureTable(history), 1).reshape(4, 2).mean(axis=0)
    np.testing.assert_allclose(forecast, [150, 60], rtol=0.15)
    assert forecast_demand(INITIAL_PARAMETERS, FeatureTable(history), 1).max() < 75


@pytest.mark.parametrize("age_days", [0, 14])
def test_launch_follows_the_course_of_other_stores_launches(age_days):
    def create_means(launch_days):
        ages = np.arange(350 + 28)[:, None] - launch_days
        return np.where(ages < 0, 0, 40 * (1 + np.exp(-ages.clip(0) / 18)))

    def create_launch_history(means, seed):
        history = create_history(means[:350], seed)
        history.units[means[:350] == 0] = np.nan
        return history

    initial = create_initial_parameters(32, product_capacity=32)
    others = create_means(np.r_[[-999] * 15, 60 + 5 * np.arange(16), 329])
    histories = [create_launch_history(others, seed) for seed in range(3)]
    course = blend_tables(histories, initial)[LAUNCH_COURSE_NAME]
    cloud_model = blend_tables(histories, initial | {LAUNCH_COURSE_NAME: course})
    means = create_means(np.r_[[-999] * 31, 350 - age_days])
    table = FeatureTable(create_launch_history(means, 9))
    alone, pooled = (
        compute_wape(forecast_demand(model, table, 28)[:, -1], means[350:, -1])
        for model in (initial, cloud_model)
    )
    assert pooled < 0.1 and pooled < 0.5 * alone


def test_quantiles_of_new_products_cover_their_demand():
    generator = np.random.default_rng(0)
    levels = generator.lognormal(2, 1.2, 400)
    means = [np.tile(levels * generator.lognormal(0, 0.5, 400), (35, 1)) for _ in range(4)]
    histories = [create_history(each, seed) for seed, each in enumerate(means)]
    initial = create_initial_parameters(400, product_capacity=400)
    history, units = histories[0].slice_periods(0, 28), histories[0].units[28:, :200].sum(axis=0)
    history.units[:, :200] = np.nan
    errors = []
    for model in (initial, blend_tables(histories[1:], initial)):
        demand = forecast_lead_time_demand(model, FeatureTable(history), 7, [0.95])
        assert 0.9 <= (demand.quantiles[0, :200] >= units).mean() <= 0.99
        errors.append(compute_wape(demand.means[:200], units))
    assert errors[1] < 0.7 * errors[0]


def test_tables_change_once_a_week_and_seasons_use_no_recent_sales():
    history = create_history(np.full((400, 8), 50), 0, last_date=MONDAY + 5)
    upload = write_tables(history)
    np.testing.assert_equal(write_tables(history.slice_periods(0, 394)), upload)
    history.units[394 - MIN_DATE_AGE_DAYS :, 0] *= 2
    changed = write_tables(history)
    for name in (STORE_SEASON_NAME, PRODUCT_SEASONS_NAME):
        np.testing.assert_array_equal(changed[name], upload[name])
        assert upload[name].any()
    assert (changed[PROFILE_NAME] != upload[PROFILE_NAME]).any()


def test_one_day_of_a_small_young_store_is_far_below_the_noise_of_its_profile():
    history = create_history(np.full((28, 1), 1000), 0)
    profiles = np.array(
        [write_tables(history, secret=bytes([index]) * 32)[PROFILE_NAME] for index in range(30)]
    )
    history.units[-1] *= 1.2
    change = write_tables(history)[PROFILE_NAME] - profiles[0]
    assert 0 < np.abs(change / (profiles.std(axis=0) + 1e-6)).max() < 0.4


def test_precisions_do_not_grow_with_the_number_of_sales():
    small, large = (write_tables(create_history(np.full((500, 8), mean), 0)) for mean in (1e3, 1e6))
    for name in TABLE_NAMES:
        np.testing.assert_allclose(small[name][..., -1], large[name][..., -1], rtol=0.1)


@settings(derandomize=True, deadline=None, max_examples=25)
@given(st.sampled_from([1, 7]), st.sampled_from([3, 9, 30, 130, 380, 600]), st.integers(0, 10**6))
def test_gaps_launches_and_extreme_sales_give_finite_tables_and_forecasts(period_days, day_count, seed):
    generator = np.random.default_rng(seed)
    shape = (max(2, day_count // period_days), generator.choice([1, 3, 8]))
    means = np.tile(generator.choice([0.02, 1, 50, 1e7], shape[1]), (shape[0], 1))
    promotions = generator.random(shape) < generator.choice([0, 0.2, 1])
    history = create_history(means, seed, MONDAY + generator.integers(7), period_days, promotions)
    for columns in (slice(None), *generator.integers(shape[1], size=6)):
        start = generator.integers(-shape[0] // 2, shape[0])
        history.units[max(0, start) : start + generator.integers(shape[0]) + 1 or 1, columns] = np.nan
    history.units[[0, -1], 0] = 1
    kinds = (promotions * generator.integers(4, size=shape)).astype(np.uint8)
    table = FeatureTable(dataclasses.replace(history, promotion_kinds=kinds))
    held_out, upload = table.truncate(shape[0] - min(14 // period_days, shape[0] // 4)), INITIAL_PARAMETERS
    for _ in range(2):
        upload = write_evidence(upload, held_out, table, SECRET, np.arange(shape[1]))
    assert all(np.isfinite(tensor).all() and tensor.dtype == np.float32 for tensor in upload.values())
    assert np.isfinite(forecast_lead_time_demand(upload, table, 2, [0.95]).quantiles).all()


@functools.lru_cache(maxsize=1)
def create_seasonal_chain(seed):
    """Return store indexes and stores, of which a third are new."""
    indexes = [*(index for index in range(26) if not is_new_store(index)), *range(19, 260, 20)]
    return indexes, [generate_seasonal_store(seed, index, np.datetime64("2026-01-05")) for index in indexes]


def create_seasonal_fleet(prefixes="demand", seed=0):
    stores = create_seasonal_chain(seed)[1]
    initial = create_initial_parameters(PRODUCT_COUNT, product_capacity=PRODUCT_COUNT)
    initial = {name: tensor for name, tensor in initial.items() if name.startswith(prefixes)}
    return Fleet(StoreTask(len(stores), stores.__getitem__, initial, 0), 0, 10)


def measure_new_stores(seed):
    """Return the mature neighbors' share, the own type's share of that, and the relative error."""
    indexes, stores = create_seasonal_chain(seed)
    aggregator = EncodedAggregator(create_seasonal_fleet(seed=seed))
    errors = run_rounds(aggregator).client_errors
    is_new = np.array(list(map(is_new_store, indexes)))
    types = np.array([get_season_type(index).name for index in indexes])
    records = {record.inputs[0]: record for record in aggregator.history if is_new[record.inputs[0]]}
    weights = np.zeros(3)
    for client, (_, inputs, input_weights) in records.items():
        is_mature = ~is_new[inputs[1:]]
        weights += [
            input_weights[1:] @ mask
            for mask in (is_mature | True, is_mature, is_mature & (types[inputs[1:]] == types[client]))
        ]
    initial = aggregator.fleet.task.initial_parameters
    untrained_error = np.mean([stores[index].compute_error(initial) for index in records])
    return weights[1] / weights[0], weights[2] / weights[1], errors[is_new].mean() / untrained_error


def test_new_stores_learn_from_mature_stores_of_their_type():
    """A processor's rounding moves one chain's type share by 0.02, so six are averaged. Chance is 0.43."""
    mature_shares, type_shares, error_ratios = np.array(list(map(measure_new_stores, range(6)))).T
    assert mature_shares.min() > 0.4
    assert type_shares.mean() > 0.7 and type_shares.min() > 0.6
    assert error_ratios.mean() < 0.8 and error_ratios.max() < 0.88


def test_new_stores_learn_from_mature_stores_in_a_0_2_0_federation():
    aggregator = ServerAggregator(create_seasonal_fleet(("demand1", "demand2")))
    for round_index in range(aggregator.fleet.round_count):
        aggregator.run_round(round_index)
    is_new = np.array(list(map(is_new_store, create_seasonal_chain(0)[0])))
    records = {record.inputs[0]: record for record in aggregator.history if is_new[record.inputs[0]]}
    assert np.mean([record.weights @ ~is_new[record.inputs] for record in records.values()]) > 0.1
    dates = aggregator.models[:, aggregator.columns[CALENDAR_NAME]]
    mature_dates = dates[~is_new].mean(axis=0)
    assert (dates[is_new] @ mature_dates > 0.7 * mature_dates @ mature_dates).all()


def test_upload_to_a_0_2_0_federation_has_noise_that_holds_no_sales_and_changes_no_forecast():
    initial = {name: tensor for name, tensor in INITIAL_PARAMETERS.items() if "demand3" not in name}
    tables = [FeatureTable(create_history(np.full((28, 8), 50), seed)) for seed in (0, 1)]
    uploads = [train_model(initial, table, seed=0, secret=SECRET) for table in tables]
    unused = [np.delete(upload[INTERACTION_NAME], INTERACTION_COLUMNS, axis=1) for upload in uploads]
    np.testing.assert_array_equal(*unused)
    other_noise = write_distance_noise(uploads[0], bytes([1]) * 32)
    assert np.linalg.norm(other_noise[INTERACTION_NAME] - uploads[0][INTERACTION_NAME]) > 0.3
    np.testing.assert_array_equal(
        *(forecast_demand(each, tables[0], 7) for each in (uploads[0], other_noise))
    )


@pytest.mark.parametrize("name", [STORE_SEASON_NAME, PRODUCT_SEASONS_NAME])
@pytest.mark.parametrize("sign", [1, -1])
def test_one_store_cannot_multiply_the_coming_week_of_another(name, sign):
    histories = [create_history(np.full((120, 8), 20), seed) for seed in range(4)]
    honest, poisoned = blend_tables(histories[:3]), write_tables(histories[3])[name].copy()
    reader = FeatureTable(histories[0]).reader
    if name == STORE_SEASON_NAME:
        poisoned[reader.calendar.indexes[120:127]] = sign * 3e-3
    else:
        poisoned[:, :-1] = sign * 3e-3 * (create_design(reader, np.arange(120, 134)).sum(axis=0) > 1)[:54]
    poisoned[..., -1] = 1e-3
    forecast = forecast_demand(honest | {name: (honest[name] + poisoned) / 2}, FeatureTable(histories[0]), 14)
    assert forecast.mean() == pytest.approx(20, rel=0.3)


def test_jump_that_the_store_had_a_year_before_is_forecast():
    means = np.full((800, 8), 20)
    means[72:79] = means[436:443] = 120
    histories = [create_history(means, seed) for seed in range(3)]
    assert forecast_demand(blend_tables(histories), FeatureTable(histories[0]), 7).mean() > 55


@pytest.mark.parametrize("peak_ratio", [3, 4])
def test_young_store_learns_a_peak_above_the_weekly_bound(peak_ratio):
    means = np.full((1164, 8), 20)
    means[72:79] = means[436:443] = means[800:807] = 20 * peak_ratio
    histories = [create_history(means, seed) for seed in range(4)]
    young = FeatureTable(histories[3].slice_periods(1074, 1164))
    assert 36 < forecast_demand(blend_tables(histories[:3]), young, 7).mean() < 60


def test_young_store_learns_part_of_a_twelvefold_peak():
    means = np.full((1164, 8), 20)
    means[72:79] = means[436:443] = means[800:807] = 240
    histories = [create_history(means, seed) for seed in range(4)]
    young = FeatureTable(histories[3].slice_periods(1074, 1164))
    assert 36 < forecast_demand(blend_tables(histories[:3]), young, 7).mean() < 240


def test_one_store_cannot_double_the_coming_week_of_a_mature_store():
    histories = [create_history(np.full((800, 8), 20), seed) for seed in range(3)]
    blend, table = blend_tables(histories), FeatureTable(histories[0])
    blend[STORE_SEASON_NAME][table.reader.calendar.indexes[800:807]] += blend[STORE_SEASON_NAME][-1]
    assert forecast_demand(blend, table, 7).mean() < 1.15 * 20


def test_noise_of_its_uploads_does_not_raise_the_error_of_a_mature_store():
    """No neighbor averages the noise of a store that is alone in its federation."""
    factors = np.random.default_rng(0).lognormal(0, 0.15, 364)
    errors = np.zeros(2)
    for seed in range(3):
        means = np.resize(500 * factors, (828, 1))
        table = FeatureTable(create_history(means[:800], seed))
        for index, secret in enumerate((None, bytes([seed]) * 32)):
            model = INITIAL_PARAMETERS
            for round_index in range(8):
                model = train_model(model, table, seed=round_index, secret=secret)
            forecast = forecast_demand(refit_private_model(model, table), table, 28)
            errors[index] += compute_wape(forecast, means[800:])
    assert errors[1] < 1.3 * errors[0] and errors[1] / 3 < 0.12


@pytest.mark.parametrize("log_index", [-1.0, 1.0, 2.5])
@pytest.mark.parametrize("columns", [slice(1), slice(8)])
def test_product_seasons_cannot_multiply_the_coming_week_of_a_mature_store(columns, log_index):
    histories = [create_history(np.full((800, 8), 20), seed) for seed in range(3)]
    blend, table = blend_tables(histories), FeatureTable(histories[0])
    rows, week = blend[PRODUCT_SEASONS_NAME], create_design(table.reader, np.array([803])).argmax()
    rows[columns, week] += log_index * rows[columns, -1]
    assert 20 / 1.3 < forecast_demand(blend, table, 7)[:, columns].mean() < 20 * 1.3


def test_mature_store_keeps_the_shared_peaks_of_its_own_and_of_new_products():
    means = np.full((800, 8), 20)
    means[72:79, :2] = means[436:443, :2] = 60
    histories = [create_history(means, seed) for seed in range(3)]
    blend = blend_tables(histories)
    histories[0].units[:600, 1] = np.nan
    assert forecast_demand(blend, FeatureTable(histories[0]), 7)[:, :2].mean(axis=0).min() > 35


def compute_poisoned_ratio(name, day_count, log_index, has_promotions=True):
    """Return the factor by which one table changes the first product's coming week, which is promoted."""
    days = np.arange(day_count + 7)[:, None].repeat(8, axis=1)
    promotions = (days >= day_count) | (has_promotions & (days % 28 < 5))
    kinds = promotions * np.where((days >= day_count) | (days % 56 < 28), 2, 1)
    history = dataclasses.replace(
        create_history(20 * 1.3 ** promotions[:day_count], 0),
        prices=(3 * 0.8**promotions).astype(np.float32),
        promotions=promotions.astype(np.float32),
        promotion_kinds=kinds.astype(np.uint8),
    )
    rows = INITIAL_PARAMETERS[name].copy()
    if name == PRODUCT_EFFECTS_NAME:
        rows[0, :2] = (-log_index, 1), (log_index, 1)
    elif name == PROMOTION_KINDS_NAME:
        rows[1:3] = (-log_index, 1), (log_index, 1)
    else:
        history.units[:-14, 0] = np.nan
        rows[:] = -log_index, -log_index, *[log_index] * (len(rows) - 3), 1
    honest, poisoned = (
        forecast_demand(parameters, FeatureTable(history), 7)[:, 0].sum()
        for parameters in (INITIAL_PARAMETERS, INITIAL_PARAMETERS | {name: 1e-3 * rows})
    )
    return poisoned / honest


@pytest.mark.parametrize("log_index", [-3, 3])
@pytest.mark.parametrize(
    ("name", "max_ratio"),
    [(PRODUCT_EFFECTS_NAME, 2.6 * 0.8**-1.5), (PROMOTION_KINDS_NAME, 2.6), (LAUNCH_COURSE_NAME, 2.6)],
)
def test_table_has_a_bounded_influence_on_a_first_promotion_or_launch(name, max_ratio, log_index):
    assert 1 / max_ratio < compute_poisoned_ratio(name, 400, log_index, has_promotions=False) < max_ratio


@pytest.mark.parametrize("log_index", [-3, 3])
@pytest.mark.parametrize("name", [PRODUCT_EFFECTS_NAME, PROMOTION_KINDS_NAME])
def test_own_promotions_limit_the_influence_of_a_table(name, log_index):
    assert 1 / 1.35 < compute_poisoned_ratio(name, 400, log_index) < 1.35


def forecast_weeks_after_dip(week_count, dip_starts, dip_means, region=None):
    """Return four weekly means of a store whose neighbors have no dip. The usual mean is 100."""
    means = np.full((3, week_count, 8), 100)
    for start in dip_starts:
        means[0, start : start + len(dip_means)] = np.array(dip_means)[:, None]
    histories = [create_history(each, seed, period_days=7) for seed, each in enumerate(means)]
    histories[0].units[means[0] == 0] = np.nan
    return forecast_demand(blend_tables(histories), FeatureTable(histories[0], region), 4).mean(axis=1)


@pytest.mark.parametrize(
    ("dip_start", "dip_means"),
    [(18, [8, 16]), (18, [40, 0, 0, 40]), (66, [8, 16])],
    ids=["a year ago", "beside closed weeks", "a month ago"],
)
def test_partly_closed_weeks_are_no_low_demand(dip_start, dip_means):
    np.testing.assert_allclose(forecast_weeks_after_dip(70, [dip_start], dip_means), 100, rtol=0.08)


@pytest.mark.parametrize(
    ("week_count", "dip_starts", "region"),
    [(122, [20, 72], None), (70, [20], "DE")],
    ids=["twice", "holiday"],
)
def test_weekly_dip_that_recurs_or_has_a_holiday_is_a_season(week_count, dip_starts, region):
    assert forecast_weeks_after_dip(week_count, dip_starts, [25], region)[2] < 60


def test_private_refit_does_not_fit_the_noise_of_weekly_sales():
    factors = np.random.default_rng(0).lognormal(-0.02, 0.2, (12, 96, 1))
    tables = [FeatureTable(create_history(5000 * each, 0, period_days=7)) for each in factors]
    uploads = [train_model(INITIAL_PARAMETERS, table, seed=0) for table in tables]
    blend = {name: np.mean([upload[name] for upload in uploads], axis=0) for name in INITIAL_PARAMETERS}
    changes = [
        forecast_demand(refit_private_model(blend, table), table, 8) / forecast_demand(blend, table, 8) - 1
        for table in tables
    ]
    assert np.abs(changes).mean() < 0.01
