"""Compares the forecast's bound on other stores' influence with fixed factors, for new ski and beach stores.

python -m experiments.real_sales.fixed_bound [--stores 200]. See journal/order-bound.md.
"""

import argparse
import functools
from unittest import mock

import numpy as np

from experiments.real_sales.seasonal_chain import INITIAL_PARAMETERS, create_task, score_stores
from fedkin.simulation.evaluation.encoded_aggregator import EncodedAggregator
from fedkin.simulation.evaluation.task import Fleet
from fedkin.simulation.seasonal_chain import get_season_type, is_new_store
from fedkin.simulation.stores import StoreTask

SEED, DATE = 1, "2025-12-08"


def clip_weeks(factor, forecast, own_forecast, parameters, table):
    return forecast.clip(own_forecast / factor - 1, own_forecast * factor + 1)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--stores", type=int, default=200)
    parser.add_argument("--rounds", type=int, default=14)
    options = parser.parse_args()
    task = StoreTask(options.stores, create_task(SEED, DATE).get_store, INITIAL_PARAMETERS, SEED)
    aggregator = EncodedAggregator(Fleet(task, SEED))
    for round_index in range(options.rounds):
        aggregator.run_round(round_index)
    indexes = np.flatnonzero(
        [is_new_store(index) and get_season_type(index).name != "suburb" for index in range(options.stores)]
    )

    def compute_error():
        return score_stores(SEED, DATE, indexes, aggregator.stack(aggregator.models[indexes]))[
            "errors"
        ].mean()

    print(f"votes: {compute_error():.2%}")
    for factor in (1, 1.25, 1.5, 2, 1000):
        with mock.patch("fedkin.forecast.model.limit_influence", functools.partial(clip_weeks, factor)):
            print(f"factor {factor}: {compute_error():.2%}")


if __name__ == "__main__":
    main()
