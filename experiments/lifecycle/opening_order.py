"""The opening order of real stores whose sales are hidden, against their last week.

python -m experiments.lifecycle.opening_order SALES_FILE [--mature-count 8] [--shared-fraction 0.25]

The file has several stores' daily sales. The first ones run the agent for two cycles on the year before that
week. Each other one is enrolled like one of them, lists what it sold in the last four weeks, and states its
true volume.
"""

import argparse
import dataclasses
import datetime

import numpy as np
import polars as pl

from fedkin import Client
from fedkin.forecast.agent import AgentSettings, Cycle
from fedkin.forecast.catalog import Catalog
from fedkin.forecast.model import create_initial_parameters
from fedkin.forecast.order_plan import OrderPlan
from fedkin.forecast.output_paths import get_lead_time_path
from fedkin.forecast.sales import read_sales
from fedkin.testing import LocalCluster

MAX_NEW_COUNT = 12
DAY = datetime.timedelta(days=1)

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("sales_file")
parser.add_argument("--mature-count", type=int, default=8)
parser.add_argument("--shared-fraction", type=float, default=0.25)
options = parser.parse_args()
sales = read_sales(options.sales_file)
catalog, opening_date = Catalog.from_sales(sales), sales.rows["date"].max() - 6 * DAY
tables = list(sales.split_by_store().items())
np.random.default_rng(0).shuffle(tables)
mature, new = tables[: options.mature_count], tables[options.mature_count :][:MAX_NEW_COUNT]


def select_rows(table, first_date, last_date):
    return table.rows.filter(pl.col("date").is_between(first_date, last_date))


def run_cycle(cluster, client, table, rows, plan):
    directory = cluster.directory / "clients" / "chain" / client.credentials.client_id
    settings = AgentSettings(
        directory,
        directory / "forecast.csv",
        plan=plan,
        accepts_smaller_export=True,
        shared_fraction=options.shared_fraction,
    )
    Cycle(client, dataclasses.replace(table, rows=rows), catalog, settings).run()
    return pl.read_csv(get_lead_time_path(settings.output_path), schema_overrides={"product": pl.String})


with LocalCluster(1) as cluster:
    cluster.create_federation("chain", create_initial_parameters(len(catalog)), encoding="int8")
    for name, table in mature * 2:
        rows = select_rows(table, opening_date - 365 * DAY, opening_date - DAY)
        run_cycle(cluster, cluster.create_client("chain", f"store-{name}"), table, rows, OrderPlan())
    orders = []
    for index, (name, table) in enumerate(new):
        source_name, source = mature[index % len(mature)]
        (credentials,) = cluster.admin.enroll_clients("chain", [f"store-{name}"], like=f"store-{source_name}")
        week = select_rows(table, opening_date, opening_date + 6 * DAY)
        listed = select_rows(table, opening_date - 21 * DAY, opening_date + 6 * DAY).filter(
            pl.col("units") > 0
        )
        first_rows = listed.unique("product", keep="last").with_columns(date=opening_date, promotion=None)
        rows = pl.concat([first_rows, week.filter(pl.col("units") > 0)], how="diagonal_relaxed").with_columns(
            units=pl.lit(None, pl.Float64), promotion=None
        )
        plan = OrderPlan(order_date=opening_date, expected_daily_units=week["units"].sum() / 7)
        with Client(credentials, cluster.directory / "clients" / "chain" / credentials.client_id) as client:
            order = run_cycle(cluster, client, table, rows.unique(["date", "product"]), plan)
        recent = select_rows(source, opening_date - 28 * DAY, opening_date - DAY)
        for column, each in ("actual", week), ("source", recent):
            order = order.join(each.group_by("product").agg(pl.sum("units").alias(column)), "product", "left")
        orders.append(
            order.fill_null(0).with_columns(
                equal=pl.mean("actual"), source=pl.col("source") * pl.sum("actual") / pl.sum("source")
            )
        )

order = pl.concat(orders)
print(f"{len(new)} stores; {1 - order['check'].mean():.0%} of their products have a level")
for column, label in (
    ("equal", "equal shares"),
    ("mean_units", "the agent"),
    ("source", "the similar store's own sales"),
):
    print(f"WAPE of {label}: {(order[column] - order['actual']).abs().sum() / order['actual'].sum():.3f}")
for level in 50, 80, 95:
    print(f"units_{level} covers {(order['actual'] <= order[f'units_{level}']).mean():.0%}")
