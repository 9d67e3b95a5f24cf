"""What an observer of a store's uploads can learn about its sales and its range."""

import msgspec
import numpy as np
import polars as pl
import pytest

from fedkin.forecast.agent_state import load_or_create_secret
from fedkin.forecast.catalog import Catalog
from fedkin.forecast.features import FeatureTable
from fedkin.forecast.local_data import LocalData
from fedkin.forecast.model import CALENDAR_NAME, create_initial_parameters, select_network
from fedkin.forecast.pooling import tables
from fedkin.forecast.pooling.store_season import list_effect_indexes
from fedkin.forecast.sales import SalesTable
from fedkin.forecast.sharing import StoreSecret, select_shared_columns
from fedkin.forecast.training import train_model
from fedkin.protocol.errors import ConfigurationError
from tests.forecast.test_pooling import INITIAL_PARAMETERS, MONDAY, SECRET, create_history, write_tables

MAX_CORRELATION = 0.65
PRODUCTS = [f"p{index}" for index in range(40)]


def correlate(first, second):
    return np.corrcoef(np.ravel(first), np.ravel(second))[0, 1]


def draw_factors(deviation, shape, seed=0):
    return np.random.default_rng(seed).lognormal(0, deviation, shape)


@pytest.mark.parametrize("deviation", [0.1, 0.3])
def test_neither_the_season_nor_the_network_shows_daily_totals(deviation):
    history = create_history(200 * draw_factors(deviation, (476, 1)) * np.ones(8), 0)
    table, days = FeatureTable(history), np.arange(7, 364)
    upload = train_model(INITIAL_PARAMETERS, table, seed=0, secret=SECRET)
    season = upload[tables.STORE_SEASON_NAME][list_effect_indexes(table.reader, days)].sum(axis=(1, 2))
    effects = upload[CALENDAR_NAME][table.reader.calendar.indexes[days]]
    totals = np.log(history.units[days].sum(axis=1))
    design = np.column_stack([season, effects, np.ones(len(days))])
    assert 0.2 < correlate(design @ np.linalg.lstsq(design, totals)[0], totals) < MAX_CORRELATION


def test_product_seasons_show_neither_weekly_sales_nor_absolute_units():
    history = create_history(np.geomspace(1, 100, 8) * draw_factors(0.25, (68, 8)).repeat(7, axis=0), 0)
    upload = write_tables(history)
    weeks = (history.get_dates(np.arange(0, 364, 7)).astype(int) + 3) // 7 % tables.WEEK_COUNT
    sales = np.log(history.units[:364].reshape(52, 7, 8).sum(axis=1) + 3).T
    rows = upload[tables.PRODUCT_SEASONS_NAME]
    assert correlate(rows[:, weeks], sales - sales.mean(axis=1, keepdims=True)) < MAX_CORRELATION
    for name in (tables.PRODUCT_SEASONS_NAME, tables.RELATIVE_LEVELS_NAME):
        np.testing.assert_allclose(upload[name][:, -1], upload[name][-1, -1], rtol=0.01)


def test_uploads_of_a_rolling_export_do_not_show_the_day_that_left_it():
    history = create_history(200 * draw_factors(0.2, (28 + 140, 1)) * np.ones(8), 0)
    uploads = [write_tables(history.slice_periods(day, day + 28)) for day in range(140)]
    days = [day for day in range(139) if day % 7 != 6]
    totals = np.log(history.units.sum(axis=1))
    deviations = [totals[day] - totals[day + 7 : day + 28 : 7].mean() for day in days]
    changes = [
        (uploads[day][tables.PROFILE_NAME] - uploads[day + 1][tables.PROFILE_NAME])[2 + day % 7]
        for day in days
    ]
    assert correlate(changes, deviations) < MAX_CORRELATION
    # A product's weekday effect gets new noise with the new sales.
    units = np.log(history.units) - totals[:, None]
    deviations = [units[day] - units[day + 7 : day + 28 : 7].mean(axis=0) for day in days]
    effects = [upload[tables.PRODUCT_EFFECTS_NAME][..., 0] for upload in uploads]
    assert correlate([(effects[day] - effects[day + 1])[:, 2 + day % 7] for day in days], deviations) < 0.3


def test_noise_of_a_recent_week_does_not_average_out():
    history = create_history(200 * draw_factors(0.1, (100, 1)).repeat(7, axis=0) * np.ones(8), 0)
    courses = {
        count: write_tables(history.slice_periods(max(0, 7 * count - 300), 7 * count))[tables.PROFILE_NAME][
            -16:
        ]
        for count in range(20, 100)
    }
    # Second differences remove the smooth part. Each week is in eight uploads.
    weeks = np.arange(20, 88)
    estimates = [np.mean([np.diff(courses[week + 2 + age], 2)[age] for age in range(8)]) for week in weeks]
    sales = np.diff(np.log(history.units.reshape(100, -1).sum(axis=1)), 2)[weeks - 1]
    assert 0.2 < correlate(estimates, sales) < 0.7


def create_upload(units, products, catalog, secret):
    dates = (MONDAY - np.arange(len(units), 0, -1)).repeat(len(products))
    rows = pl.DataFrame(
        {"date": dates, "product": products * len(units), "units": units.ravel().astype(float)}
    )
    rows = rows.with_columns(store=None, price=pl.lit(None, pl.Float64), promotion=0.0, in_stock=None)
    parameters = create_initial_parameters(40, product_capacity=40)
    return LocalData(SalesTable(rows), Catalog(catalog)).train(parameters, 0, secret, 0.25)


def list_shared_products(catalog, secret):
    upload = create_upload(np.full((40, 36), 20), PRODUCTS[4:], catalog, secret)
    return {catalog[row] for row in np.flatnonzero(upload[tables.RELATIVE_LEVELS_NAME][:, 1])}


def test_another_catalog_shares_the_same_products():
    expected = list_shared_products(PRODUCTS, StoreSecret(SECRET))
    assert len(expected) == 9 and list_shared_products(PRODUCTS[:2:-1], StoreSecret(SECRET)) == expected


def test_secret_of_format_1_keeps_its_products_in_any_later_catalog(tmp_path):
    (tmp_path / "secret").write_bytes(msgspec.msgpack.encode({"secret": SECRET, "format_version": 1}))
    history = create_history(np.full((2, 40), 20), 0).select_columns(np.arange(4, 40))
    expected = {PRODUCTS[4 + column] for column in select_shared_columns(history, SECRET, 0.25)}
    for catalog in (PRODUCTS, PRODUCTS[::-1]):
        secret = load_or_create_secret(tmp_path / "secret", products=catalog)
        assert list_shared_products(catalog, secret) == expected


def test_products_outside_the_catalog_change_nothing_in_the_upload():
    units = np.random.default_rng(0).poisson(20 * draw_factors(0.3, (400, 12)))
    expected = create_upload(units[:, :8], PRODUCTS[:8], PRODUCTS[:8], StoreSecret(SECRET))
    np.testing.assert_equal(create_upload(units, PRODUCTS[:12], PRODUCTS[:8], StoreSecret(SECRET)), expected)


@pytest.mark.parametrize("day_count", [10, 28])
def test_network_of_a_young_store_is_not_trained_on_its_last_14_days(day_count):
    units = np.random.default_rng(0).poisson(20, (day_count, 8))
    changed = (
        units * np.where(np.arange(day_count) >= day_count - 14, draw_factors(0.3, day_count), 1)[:, None]
    )
    first, second = (
        create_upload(each, PRODUCTS[:8], PRODUCTS, StoreSecret(SECRET)) for each in (units, changed)
    )
    np.testing.assert_equal(select_network(first), select_network(second))
    assert (first[tables.PROFILE_NAME] != second[tables.PROFILE_NAME]).any()


@pytest.mark.parametrize("secret", [StoreSecret(SECRET, is_replacement=True), None])
def test_store_without_its_lasting_secret_writes_no_table(secret):
    units = np.random.default_rng(0).poisson(20 * draw_factors(0.3, (500, 8)))
    upload = create_upload(units, PRODUCTS[:8], PRODUCTS, secret)
    assert [name for name in (*tables.TABLE_NAMES, tables.PROFILE_NAME) if upload[name].any()] == []


def test_damaged_copy_of_the_secret_is_replaced_only_by_the_original(tmp_path):
    path, copy_path = tmp_path / "secret", tmp_path / "copy"
    key = load_or_create_secret(path, copy_path).key
    copy_path.write_bytes(b"damaged")
    assert load_or_create_secret(path, copy_path).key == load_or_create_secret(copy_path).key == key
    path.unlink()
    copy_path.write_bytes(b"damaged")
    with pytest.raises(ConfigurationError, match="cannot read"):
        load_or_create_secret(path, copy_path)
    assert copy_path.read_bytes() == b"damaged"


def test_upload_does_not_tell_a_small_store_from_a_large_one():
    small, large = (
        write_tables(create_history(np.full((200, 8), mean), 0))[tables.PRODUCT_EFFECTS_NAME]
        for mean in (0.3, 300)
    )
    assert small[..., -1].sum() == pytest.approx(large[..., -1].sum(), rel=0.05)
