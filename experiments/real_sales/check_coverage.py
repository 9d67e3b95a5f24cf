"""Prints how often the lead-time quantiles cover the held-out sales of a multi-store sales file.

python -m experiments.real_sales.check_coverage SALES_FILE [--history-days 56] [--stores 20]
"""

import argparse
import copy
from pathlib import Path

import numpy as np

from fedkin.forecast.lead_time import forecast_lead_time_demand
from fedkin.forecast.model import forecast_demand
from fedkin.simulation.evaluation.aggregator import ServerAggregator
from fedkin.simulation.evaluation.runner import run_rounds
from fedkin.simulation.evaluation.task import Fleet
from fedkin.simulation.sales_file import create_sales_task

SERVICE_LEVELS = (0.5, 0.8, 0.95)
LEAD_TIMES = {1: (3, 7, 14), 7: (1, 2, 4)}


def assume_restocking(table):
    table = copy.copy(table)
    table.assumes_restocking = True
    return table


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sales", type=Path)
    parser.add_argument("--history-days", type=int)
    parser.add_argument("--stores", type=int)
    parser.add_argument("--rounds", type=int, default=10)
    options = parser.parse_args()
    task = create_sales_task(options.sales, 1, history_days=options.history_days, store_count=options.stores)
    aggregator = ServerAggregator(Fleet(task, 1, options.rounds))
    result = run_rounds(aggregator)
    stacked = aggregator.stack(aggregator.models)
    is_covered, scores = {}, []
    for index in range(task.client_count):
        store, parameters = task.get_store(index), {name: tensor[index] for name, tensor in stacked.items()}
        scores.append(
            store.score_forecasts(
                lambda table, horizon, model=parameters: forecast_demand(
                    model, assume_restocking(table), horizon
                )
            )
        )
        for table, units in store.backtests:
            is_open = ~np.isnan(units).all(axis=1)
            for length in LEAD_TIMES[table.history.period_days]:
                # A missing week of a weekly export is no closure that an order could have foreseen.
                if length > len(units) or (table.history.period_days == 7 and not is_open[:length].all()):
                    continue
                demand = forecast_lead_time_demand(
                    parameters, assume_restocking(table), length, SERVICE_LEVELS
                )
                is_known = ~np.isnan(units[:length][is_open[:length]]).any(axis=0) & is_open[:length].any()
                totals = np.nansum(units[:length], axis=0)
                is_covered.setdefault(length, []).append(
                    (totals <= demand.quantiles)[:, is_known & (demand.means > 0.5)]
                )
    for length, parts in is_covered.items():
        print(f"lead time of {length} periods: {np.round(100 * np.hstack(parts).mean(axis=1), 1)}")
    _, total_error, bias = np.mean(scores, axis=0)
    print(f"total error {result.total_error:.2%}, bias {result.bias:+.1%}")
    print(f"with restocking assumed: {total_error:.2%}, {bias:+.1%}")


if __name__ == "__main__":
    main()
