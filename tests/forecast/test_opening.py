"""The opening order of a store without sales, from the model of a similar store."""

import datetime

import numpy as np
import polars as pl
import pytest
from click.testing import CliRunner

from fedkin.cli import main
from fedkin.client.credentials import save_credentials
from tests.client.fixtures import create_federation, single_node
from tests.forecast.test_agent import PRODUCTS, create_sales, store

__all__ = ["create_federation", "single_node", "store"]

DAY = datetime.timedelta(days=1)
NEW_STORE = ("--credentials", "new.toml", "--sales", "plan.csv")
VOLUME = ("--expected-daily-units", "600")


def write_plan(opening_date, *further_rows):
    rows = [f"{opening_date},{product},,2.5," for product in PRODUCTS]
    with open("plan.csv", "w") as file:
        file.write("\n".join(["date,product,units,price,promotion", *rows, *further_rows, ""]))


def enroll_new_store(store, **options):
    (credentials,) = store.federation.cluster.admin.enroll_clients(store.federation.name, ["new"], **options)
    save_credentials(credentials, store.directory / "new.toml")


def test_stated_volume_is_divided_by_the_levels_weekdays_and_promotions_of_the_similar_store(store):
    create_sales(200, last_date=datetime.date.today() - DAY).write_csv("sales.csv")
    for _ in range(3):
        store.run_command("--shared-fraction", "1")
    enroll_new_store(store, like="a")
    opening_date = datetime.date.today() + 10 * DAY
    write_plan(opening_date, f"{opening_date + 8 * DAY},item-8,,2.5,1")
    assert "--expected-daily-units" in store.run_command(*NEW_STORE, exit_code=1)
    store.run_command(*NEW_STORE, *VOLUME)
    forecast, order = store.read_forecast(), pl.read_csv("forecast.lead-time.csv", try_parse_dates=True)
    assert set(order["first_date"]) == {opening_date} and set(order["state"]) == {"new"}
    assert order["mean_units"].sum() == pytest.approx(7 * 600, rel=1e-3)
    assert (order["units_95"] > 1.5 * order["mean_units"]).all() and not order["check"].any()
    # At real stores, a fifth of the products exceed their forecast by a factor of 1.6 to 1.9.
    assert (order["units_80"] > 1.55 * order["mean_units"]).all()
    means = dict(order.select(pl.col("product").str.strip_prefix("'"), "mean_units").iter_rows())
    expected = np.linspace(5, 40, len(PRODUCTS))
    np.testing.assert_allclose(
        [means[each] for each in PRODUCTS], 4200 * expected / expected.sum(), rtol=0.35
    )
    week = forecast.filter(pl.col("date") < opening_date + 7 * DAY).group_by("date").agg(pl.sum("units"))
    assert week.sort("units")["date"][-1].weekday() == 5  # The peak of `create_sales`.
    units = forecast.filter(product="item-8")["units"]
    assert units[8] > 1.2 * units[1]
    assert (
        store.federation.cluster.admin.get_client_status(store.federation.name, "new").highest_sequence == 0
    )

    create_sales(8, last_date=datetime.date.today() - DAY).write_csv("plan.csv")
    assert "synced to version 2" in store.run_command(*NEW_STORE, *VOLUME, "--sales", "plan.csv")
    assert store.read_forecast()["units"].sum() < 14 * 450


def test_store_without_levels_gets_equal_shares_and_a_warning_and_its_closures_apply(store):
    enroll_new_store(store)
    write_plan(today := datetime.date.today(), f"{today},unlisted,3,1.0,")
    store.run_command(*NEW_STORE, *VOLUME, "--closed", str(today + DAY), "--horizon-days", "8")
    totals = store.read_forecast().group_by("date").agg(pl.sum("units")).sort("date")["units"]
    assert totals[1] == 0 and totals.sum() == pytest.approx(7 * 600, rel=1e-3)
    assert any("no level for 13 of 13 products" in warning for warning in store.read_report()["warnings"])
    assert pl.read_csv("forecast.lead-time.csv")["check"].all()


def test_plan_rows_alone_can_be_inspected(store):
    write_plan(datetime.date.today() + DAY)
    result = CliRunner().invoke(
        main, ["store", "inspect", "plan.csv", "--catalog", "catalog.csv"], catch_exceptions=False
    )
    assert result.exit_code == 0 and "--expected-daily-units" in result.output, result.output


@pytest.mark.parametrize(
    ("plan_count", "sale_count", "has_earlier_cycle", "expected_error"),
    [
        (0, 2, True, "needs a plan row for each product"),
        (0, 2, False, "needs a plan row for each product"),
        (1, 3, False, "needs a plan row for each product"),
        (3, 0, True, "lacks the plan rows of 9 of 12 products"),
        (3, 2, True, "lacks the plan rows of 9 of 12 products"),
        (12, 12, True, None),
    ],
)
def test_stated_volume_is_never_divided_among_a_part_of_the_products(
    store, plan_count, sale_count, has_earlier_cycle, expected_error
):
    enroll_new_store(store)
    write_plan(today := datetime.date.today())
    if has_earlier_cycle:
        store.run_command(*NEW_STORE, *VOLUME)
    rows = [f"{today},{product},,2.5\n" for product in PRODUCTS[:plan_count]]
    rows += [f"{today},{product},1,2.5\n" for product in PRODUCTS[:sale_count]]
    (store.directory / "plan.csv").write_text("".join(["date,product,units,price\n", *rows]))
    output = store.run_command(*NEW_STORE, *VOLUME, exit_code=int(expected_error is not None))
    assert expected_error is None or expected_error in output
    if has_earlier_cycle:
        order = pl.read_csv("forecast.lead-time.csv")
        assert order["mean_units"].to_list() == pytest.approx([7 * 600 / 12] * 12, rel=1e-3)
