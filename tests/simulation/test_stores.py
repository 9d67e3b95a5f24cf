"""The synthetic retail fleet and the split of a multi-store sales file."""

import collections
import datetime
import json

import numpy as np
import pytest
from click.testing import CliRunner

from fedkin.cli import main
from fedkin.forecast.model import forecast_demand
from fedkin.protocol.errors import ConfigurationError
from fedkin.simulation.retail import STORE_TYPES, create_retail_task, get_store_type
from fedkin.simulation.sales_file import create_sales_task

FIRST_DATE = np.datetime64("2024-01-01")


def write_sales(path, days_by_store):
    lines = [
        f"{store},{product},{FIRST_DATE + day},{day + 1}"
        for store, days in days_by_store.items()
        for day in days
        for product in ("apple", "pear")
    ]
    path.write_text("\n".join(["store,product,date,units", *lines]))
    return path


def test_a_store_depends_only_on_the_seed_and_its_index():
    def get_units(seed, store_count):
        return create_retail_task(seed, store_count).get_store(7).table.history.units

    np.testing.assert_array_equal(get_units(1, 10), get_units(1, 120_000))
    assert not np.array_equal(get_units(1, 10), get_units(2, 10), equal_nan=True)


def test_store_types_have_their_shares():
    counts = collections.Counter(map(get_store_type, range(100)))
    assert all(abs(counts[store_type] - 100 * store_type.share) <= 2 for store_type in STORE_TYPES)


@pytest.mark.parametrize(("step", "first_held_out_day"), [(1, 280 - 42), (7, 280 - 84)])
def test_all_stores_are_split_at_one_date(tmp_path, caplog, step, first_held_out_day):
    days_by_store = {
        "full": range(0, 280, step),
        "late": range(154, 280, step),
        "ends early": range(0, 266, step),
        "closed": range(0, 100, step),
        "new": range(259, 280, step),
    }
    task = create_sales_task(write_sales(tmp_path / "sales.csv", days_by_store), 0, history_days=56)
    stores = [task.get_store(index) for index in range(task.client_count)]
    assert [store.label for store in stores] == ["ends early", "full", "late"]
    assert "2 stores are left out" in caplog.text
    for store in stores:
        first_day = 154 if store.label == "late" and step == 7 else first_held_out_day - 56
        examples = store.table.sample_examples(5000, np.random.default_rng(0))
        assert store.table.history.start_date == FIRST_DATE + first_day
        assert examples.units.max() == first_held_out_day - step + 1
        assert store.backtests[0][1][0, 0] == first_held_out_day + 1


def test_a_file_without_enough_stores_is_refused(tmp_path):
    with pytest.raises(ConfigurationError, match="needs a 'store' column"):
        create_sales_task(write_sales(tmp_path / "one.csv", {"a": range(50)}), 0)
    with pytest.raises(ConfigurationError, match="only 1 stores have sales in at least 4"):
        create_sales_task(write_sales(tmp_path / "two.csv", {"a": range(50), "b": [49]}), 0)


def test_evaluation_reports_the_gain_of_each_group_around_the_highest_peak(tmp_path):
    generator, weeks = np.random.default_rng(0), np.arange(110)
    seasons = 1 + np.outer(np.isin(weeks % 52, [22, 23]), [3, 2, 1, 1, 1])
    lines = [
        f"{store},{product},{FIRST_DATE + 7 * week},{units}"
        for store in "abcde"
        for (week, product), units in np.ndenumerate(generator.poisson(seasons * [50, 100, 200, 400, 800]))
    ]
    (path := tmp_path / "sales.csv").write_text("\n".join(["store,product,date,units", *lines]))
    options = [
        "--sales",
        path,
        "--rounds",
        "4",
        "--method",
        "fedkin",
        "--gains",
        "--output-directory",
        tmp_path,
    ]
    result = CliRunner().invoke(main, ["evaluate", *map(str, options)])
    assert result.exit_code == 0, result.output
    runs = json.loads((tmp_path / "results.json").read_text())["gains"]
    assert len({run["first_held_out_date"] for run in runs}) == 3
    (scores,) = [run["scores"] for run in runs if "first holidays" in run["scores"]]
    assert scores.keys() == {"mature stores", "new stores", "new products", "first holidays"}
    errors = {method: each["total_error"] for method, each in scores["first holidays"].items()}
    assert errors["fedkin"] < 0.6 * min(errors["local"], errors["untrained"]) and errors["fedavg"] > 0
    assert (
        f"{errors['fedkin']:.2%}" in result.output
        and "first holidays" in (tmp_path / "report.md").read_text()
    )


def test_evaluation_reports_total_error_and_bias_beside_lightgbm(tmp_path):
    path = write_sales(tmp_path / "sales.csv", {"a": range(120), "b": range(120)})
    options = ["--sales", path, "--rounds", "2", "--holidays", "DE", "--output-directory", tmp_path]
    result = CliRunner().invoke(
        main, ["evaluate", *map(str, options), "--method=fedkin", "--method=lightgbm"]
    )
    assert result.exit_code == 0 and "total_error" in result.output, result.output
    results = json.loads((tmp_path / "results.json").read_text())["fleets"]["sales.csv"]
    for method in ("fedkin", "lightgbm"):
        (run,) = results[method]["runs"]
        # The sales keep rising, so every forecast is too low.
        assert 0 < -run["bias"] <= run["total_error"] + 1e-6 <= run["error"] + 2e-6 < 0.5


def test_unfinished_day_is_not_scored(tmp_path):
    today = (np.datetime64(datetime.date.today()) - FIRST_DATE).astype(int)
    days = range(today - 60, today + 1)
    store = create_sales_task(write_sales(tmp_path / "sales.csv", {"a": days, "b": days}), 0).get_store(0)
    assert store.backtests[-1][1][-1].tolist() == [today, today]


@pytest.mark.parametrize("sale_day_count", [0, 50, 75])
def test_held_out_sale_changes_no_training_day(tmp_path, sale_day_count):
    def read_training_units(last_units):
        rows = ["date,store,product,units"]
        for day in range(120):
            date, units = (
                np.datetime64("2025-01-06") + day,
                20 * (day < sale_day_count) + last_units * (day == 119),
            )
            for store in ("north", "south"):
                rows += [f"{date},{store},bread,{10 + day % 3}", f"{date},{store},milk,{units}"]
        path = tmp_path / f"sales-{last_units}.csv"
        path.write_text("\n".join(rows) + "\n")
        return create_sales_task(path, 0).get_store(0).table.history.units

    np.testing.assert_array_equal(read_training_units(0), read_training_units(5))


def test_product_that_is_missing_at_the_origin_is_not_expected_to_sell_as_usual(tmp_path):
    rows = [
        f"{np.datetime64('2025-01-06') + day},{store},{product},{units}"
        for day in range(180)
        for store in ("north", "south")
        for product, units in (("bread", 10), ("milk", 20 * (day < 100 or day == 179)))
    ]
    (path := tmp_path / "sales.csv").write_text("\n".join(["date,store,product,units", *rows, ""]))
    task = create_sales_task(path, 0)
    table, units = task.get_store(0).backtests[0]
    assert (units[:, 1] == 0).all()
    assert forecast_demand(task.initial_parameters, table, len(units))[:, 1].mean() < 5


def test_holidays_need_the_meaning_of_weekly_dates(tmp_path):
    path = write_sales(tmp_path / "sales.csv", dict.fromkeys("ab", range(0, 140, 7)))
    arguments = ["evaluate", "--sales", str(path), "--holidays", "DE", "--method", "local", "--rounds", "1"]
    result = CliRunner().invoke(main, [*arguments, "--output-directory", str(tmp_path / "output")])
    assert result.exit_code == 1 and "--week-date last" in result.output
    first_date, last_date = (
        create_sales_task(path, 0, holiday_region="DE", week_date=day).get_store(0).table.history.start_date
        for day in ("first", "last")
    )
    assert first_date - last_date == np.timedelta64(6, "D")
