"""Prints what the rules for bulk sales, launches and seasons change on a multi-store sales file.

python -m experiments.real_sales.check_ordering SALES_FILE [--stores 20] [--min-peak-ratio 3]

Each store trains alone, and forecasts a week (or two of weekly data) from every week of its last 280 days.
`--min-peak-ratio 1e9` turns the bulk rule off. The script also runs on release 0.2.0.
"""

import argparse
import dataclasses
import importlib
from collections import defaultdict
from pathlib import Path

import numpy as np

from fedkin.forecast.availability import classify_products
from fedkin.forecast.features import FeatureTable
from fedkin.forecast.model import forecast_demand
from fedkin.forecast.training import train_model
from fedkin.simulation.sales_file import create_sales_task

TESTED_DAYS = 280
BULK_SIZES_DAYS = (5, 10, 20)


def restore_history(store):
    table, units = store.backtests[-1]
    return dataclasses.replace(table.history, units=np.vstack([table.history.units, units]))


def collect_totals(history, parameters, totals):
    """Append (forecast, sales) pairs for each product's total, by the situation that it is in."""
    table, week = FeatureTable(history), 7 // history.period_days
    horizon, first_origin = max(week, 2), history.period_count - TESTED_DAYS // history.period_days
    for seed in range(3):
        parameters = train_model(parameters, table.truncate(first_origin), seed=seed)

    def compare_totals(table, origin):
        units = history.units[origin : origin + horizon]
        is_open = history.is_open[origin : origin + horizon, None]
        forecast = forecast_demand(parameters, table.truncate(origin), horizon)
        return np.column_stack([(forecast * is_open).sum(axis=0), np.nansum(units, axis=0)])

    for origin in range(first_origin, history.period_count - horizon, week):
        pairs = compare_totals(table, origin)
        states = classify_products(history.slice_periods(0, origin), table.reader.zero_runs)
        totals["all"].append(pairs[~states.is_new])
        totals["discontinued"].append(pairs[states.is_discontinued])
        totals["out of stock"].append(pairs[states.is_out_of_stock])
    launches = (~np.isnan(history.units)).argmax(axis=0)
    for launch in np.unique(launches[(launches > 56) & (launches < history.period_count - horizon - 3)]):
        for age in (1, 2, 3):
            totals[f"launched {age} periods ago"].append(
                compare_totals(table, launch + age)[launches == launch]
            )
    origin = history.period_count - 2 * horizon
    columns = np.flatnonzero(np.arange(len(launches)) % 8 == 0)
    clean_forecast = compare_totals(table, origin)[columns, 0]
    for size_days in BULK_SIZES_DAYS:
        units = history.units.copy()
        daily_means = np.nansum(units[origin - 8 * week : origin, columns], axis=0) / 56
        units[origin - 2, columns] += size_days * daily_means
        forecast = compare_totals(FeatureTable(dataclasses.replace(history, units=units)), origin)[columns, 0]
        totals[f"sale of {size_days} days, against the forecast without it"].append(
            np.column_stack([forecast, clean_forecast])
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sales", type=Path)
    parser.add_argument("--stores", type=int)
    parser.add_argument("--min-peak-ratio", type=float)
    options = parser.parse_args()
    if options.min_peak_ratio is not None:
        importlib.import_module("fedkin.forecast.bulk_sales").MIN_PEAK_RATIO = options.min_peak_ratio
    task, totals = create_sales_task(options.sales, 1, store_count=options.stores), defaultdict(list)
    for index in range(task.client_count):
        history = restore_history(task.get_store(index))
        if history.period_count * history.period_days > 2 * TESTED_DAYS:
            collect_totals(history, task.initial_parameters, totals)
    for name, parts in totals.items():
        forecast, units = np.vstack(parts).astype(np.float64).T
        if units.any():
            error, bias = np.abs(forecast - units).sum() / units.sum(), forecast.sum() / units.sum() - 1
            print(f"{name}: {len(units)} totals, error {error:.2%}, bias {bias:+.2%}")


if __name__ == "__main__":
    main()
