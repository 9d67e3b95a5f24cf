"""Compares the prices that a forecast can assume for periods without a plan. See journal/first-use.md.

Usage: python -m experiments.future_prices CATALOG SALES_FILE...
Each file holds one store's weekly sales, with prices and promotions.
"""

import argparse
import collections
import dataclasses

import numpy as np

from fedkin.forecast.catalog import read_catalog
from fedkin.forecast.features import FeatureTable
from fedkin.forecast.model import create_initial_parameters, forecast_demand
from fedkin.forecast.sales import read_sales
from fedkin.forecast.training import train_model

ORIGIN_COUNT = 20
HORIZON = 2


def main(catalog_path, *sales_paths):
    catalog = read_catalog(catalog_path)
    forecasts, observations = collections.defaultdict(list), []
    for path in sales_paths:
        history = catalog.create_history(read_sales(path))
        first_origin = history.period_count - HORIZON - ORIGIN_COUNT + 1
        table = FeatureTable(history.slice_periods(0, first_origin))
        parameters = train_model(create_initial_parameters(len(catalog)), table, seed=0)
        for origin in range(first_origin, first_origin + ORIGIN_COUNT):
            planned = history.slice_periods(0, origin)
            unplanned = dataclasses.replace(
                planned, prices=planned.prices[:origin], promotions=planned.promotions[:origin]
            )
            variants = {
                "last price": unplanned,
                "last regular price": unplanned.fill_regular_prices(HORIZON),
                "true plan": planned,
            }
            for name, variant in variants.items():
                forecasts[name].append(forecast_demand(parameters, FeatureTable(variant), HORIZON))
            targets = slice(origin, origin + HORIZON)
            last_promotions = history.promotions[[origin - 1] * HORIZON]
            observations.append((history.units[targets], history.promotions[targets], last_promotions))
    units, promotions, last_promotions = np.swapaxes(observations, 0, 1)
    is_observed = ~np.isnan(units)
    is_regular = is_observed & (promotions == 0)
    masks = {
        "all": is_observed,
        "regular": is_regular,
        "after a promotion": is_regular & (last_promotions > 0),
    }
    for name, values in forecasts.items():
        for subset, mask in masks.items():
            errors, total = (np.array(values) - units)[mask], units[mask].sum()
            print(
                f"{name}, {subset}: WAPE {np.abs(errors).sum() / total:.1%}, bias {errors.sum() / total:+.0%}"
            )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("catalog")
    parser.add_argument("sales_files", nargs="+")
    arguments = parser.parse_args()
    main(arguments.catalog, *arguments.sales_files)
