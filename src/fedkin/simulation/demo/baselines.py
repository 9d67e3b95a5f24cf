"""The demo's baselines, on the same stores, schedule and training function as the cluster run."""

from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from fedkin.simulation.evaluation.aggregator import Aggregator
from fedkin.simulation.evaluation.baselines import FedAvg, LocalOnly
from fedkin.simulation.evaluation.task import Fleet, Matrix

FINE_TUNING_PASS_COUNT = 8
_CHECKPOINT_INTERVAL = 3

ErrorsByMethod = dict[str, NDArray[np.floating]]
"""Each store's error. Every baseline stops where its held-out error is lowest."""


def compute_local_errors(create_fleet: Callable[[], Fleet]) -> ErrorsByMethod:
    fleet = create_fleet()
    return {"local-only": min(_train_rounds(LocalOnly(fleet, fleet.round_count)), key=np.sum)}


def compute_fedavg_errors(create_fleet: Callable[[], Fleet]) -> ErrorsByMethod:
    fedavg = FedAvg(fleet := create_fleet())
    fedavg_errors = _train_rounds(fedavg)
    models, fine_tuned_errors = fedavg.models, []
    for pass_index in range(FINE_TUNING_PASS_COUNT):
        models = fedavg.train(np.arange(len(models)), models, fleet.round_count + pass_index)
        fine_tuned_errors.append(_compute_errors(fedavg, models))
    return {"FedAvg": min(fedavg_errors, key=np.sum), "fine-tuned FedAvg": min(fine_tuned_errors, key=np.sum)}


def _train_rounds(aggregator: Aggregator) -> list[NDArray[np.floating]]:
    fleet, checkpoints = aggregator.fleet, []
    for round_index in range(fleet.round_count):
        aggregator.run_round(round_index)
        if (fleet.round_count - 1 - round_index) % _CHECKPOINT_INTERVAL == 0:
            checkpoints.append(_compute_errors(aggregator, aggregator.models))
    return checkpoints


def _compute_errors(aggregator: Aggregator, models: Matrix) -> NDArray[np.floating]:
    return aggregator.fleet.task.compute_errors(aggregator.stack(models))
