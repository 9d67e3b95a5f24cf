"""Runs the store agent on a multi-store sales file and scores each adoption rule on the following weeks.

    python experiments/adoption/compare_rules.py SALES_FILE STORE_COUNT HISTORY_DAYS

The origin moves on by a week in each cycle. See journal/adoption-rule.md.
"""

import argparse
import collections
import datetime

import polars as pl

from fedkin.forecast.agent import AgentSettings, Cycle
from fedkin.forecast.catalog import Catalog
from fedkin.forecast.model import create_initial_parameters
from fedkin.forecast.sales import SalesTable, read_sales
from fedkin.testing import LocalCluster

CYCLE_COUNT = 16
WARM_UP_CYCLE_COUNT = 4
HORIZON_DAYS = 14


def main(path: str, store_count: int, history_days: int) -> None:
    sales = read_sales(path)
    catalog = Catalog.from_sales(sales)
    stores = dict(list(sales.split_by_store().items())[:store_count])
    first_origin = sales.rows["date"].max() - datetime.timedelta(days=HORIZON_DAYS + 7 * (CYCLE_COUNT - 1))
    errors, units, adoptions = collections.Counter(), 0.0, collections.Counter()
    with LocalCluster(1) as cluster:
        cluster.create_federation("chain", create_initial_parameters(len(catalog)))
        clients = {store: cluster.create_client("chain", store) for store in stores}
        for cycle_index in range(CYCLE_COUNT):
            origin = first_origin + datetime.timedelta(weeks=cycle_index)
            is_known = pl.col("date").is_between(first_origin - datetime.timedelta(days=history_days), origin)
            for store, table in stores.items():
                if table.rows.filter(is_known)["date"].n_unique() < 8:
                    continue
                rows = table.rows.filter(is_known | (pl.col("date") > origin))
                known_sales = SalesTable(rows.with_columns(units=pl.when(is_known).then("units")))
                directory = cluster.directory / "agents" / store
                directory.mkdir(parents=True, exist_ok=True)
                cycle = Cycle(
                    clients[store], known_sales, catalog, AgentSettings(directory, directory / "out.csv")
                )
                adopted_name = cycle.run().adopted_model
                if cycle_index < WARM_UP_CYCLE_COUNT:
                    continue
                adoptions[adopted_name] += 1
                rules = {
                    "best on held-out days": adopted_name,
                    "always trained": "trained",
                    "always blended": "blended",
                }
                for rule, name in rules.items():
                    forecast = cycle.data.forecast(cycle.candidates[name].parameters, HORIZON_DAYS)
                    joined = forecast.join(table.rows, on=["date", "product"], suffix="_sold")
                    errors[rule] += (joined["units"] - joined["units_sold"]).abs().sum()
                units += joined["units_sold"].sum()
    print({rule: round(100 * error / units, 2) for rule, error in errors.items()}, dict(adoptions))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sales_file")
    parser.add_argument("store_count", type=int)
    parser.add_argument("history_days", type=int)
    arguments = parser.parse_args()
    main(arguments.sales_file, arguments.store_count, arguments.history_days)
