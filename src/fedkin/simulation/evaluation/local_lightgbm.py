"""What a store could do alone: an untuned LightGBM model on the demand model's inputs."""

import numpy as np

from fedkin.forecast.features import Examples, FeatureTable
from fedkin.forecast.history import Floats
from fedkin.protocol.errors import ConfigurationError
from fedkin.simulation.evaluation.runner import RunResult
from fedkin.simulation.evaluation.task import Fleet
from fedkin.simulation.stores import Scores, Store, StoreTask

try:
    import lightgbm
except (ImportError, OSError) as error:  # OSError if the system lacks OpenMP.
    raise ConfigurationError(f"the method lightgbm needs the package lightgbm: {error}") from error

_TREE_COUNT = 200
_MAX_EXAMPLE_COUNT = 50_000
_SCALE_OFFSET = 0.5
_SETTINGS = {
    "objective": "poisson",
    "learning_rate": 0.05,
    "num_leaves": 15,
    "min_data_in_leaf": 100,
    "feature_fraction": 0.5,
    "max_bin": 63,
    "num_threads": 1,
    "verbose": -1,
}


def run_local_lightgbm(fleet: Fleet) -> RunResult:
    task = fleet.task
    assert isinstance(task, StoreTask)
    scores = np.array([_score_store(task.get_store(index), fleet.seed) for index in range(task.client_count)])
    error, total_error, bias = scores.mean(axis=0).tolist()
    return RunResult(error, {}, {1: error, fleet.round_count: error}, scores[:, 0], total_error, bias)


def _score_store(store: Store, seed: int) -> Scores:
    example_count = min(2 * store.table.example_count, _MAX_EXAMPLE_COUNT)
    examples = store.table.sample_examples(example_count, np.random.default_rng(seed))
    dataset = lightgbm.Dataset(
        _create_matrix(examples), examples.units / (examples.baselines + _SCALE_OFFSET)
    )
    booster = lightgbm.train(_SETTINGS | {"seed": seed}, dataset, _TREE_COUNT)

    def forecast(table: FeatureTable, horizon: int) -> Floats:
        examples = table.create_forecast_examples(horizon)
        ratios = np.asarray(booster.predict(_create_matrix(examples), num_threads=1), np.float32)
        return (ratios * (examples.baselines + _SCALE_OFFSET)).reshape(horizon, -1)

    return store.score_forecasts(forecast)


def _create_matrix(examples: Examples) -> Floats:
    columns = (examples.features, examples.product_indexes, examples.calendar_indexes, examples.baselines)
    return np.column_stack(columns).astype(np.float32)
