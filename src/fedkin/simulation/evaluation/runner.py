"""Runs one method on one fleet."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedkin.simulation.evaluation.aggregator import Aggregator
from fedkin.simulation.evaluation.task import ForecastTask, Indexes, Matrix

HUGE_VALUE = 1e30


@dataclass(frozen=True)
class RunResult:
    error: float
    """Mean held-out error of the honest clients after the last round; infinite if training diverged."""
    subgroup_errors: dict[str, float]
    curve: dict[int, float]
    """The mean error by number of completed rounds."""
    client_errors: NDArray[np.float64]
    total_error: float | None = None
    """For sales: the WAPE of each product's total over a backtest, as a mean over stores."""
    bias: float | None = None
    """For sales: the summed error over the summed sales, as a mean over stores."""


def run_rounds(aggregator: Aggregator, checkpoint_interval: int | None = None) -> RunResult:
    """Run all rounds of `aggregator.fleet`, testing every `checkpoint_interval` rounds and at the end.

    A client trains from the last cloud model that it received. That model does not depend on the syncs
    of the current round, so a round's training is batched while its syncs stay sequential.
    """
    fleet = aggregator.fleet
    honest_clients = fleet.honest_clients
    curve = {}
    copied_upload = aggregator.initial.copy()
    with np.errstate(all="ignore"):  # Baselines overflow when a client uploads HUGE_VALUE.
        for round_index in range(fleet.round_count):
            clients = aggregator.select_training_clients(fleet.draw_sync_order(round_index))
            if len(clients):
                uploads = aggregator.train(clients, aggregator.models[clients], round_index)
                _apply_faults(aggregator, clients, uploads, copied_upload, round_index)
                aggregator.aggregate(clients, uploads, round_index)
            if (fleet.round_count - 1 - round_index) % (checkpoint_interval or fleet.round_count) == 0:
                stacked = aggregator.stack(aggregator.get_evaluated_models(round_index))
                errors = np.array(fleet.task.compute_errors(stacked), np.float64)
                errors[np.isnan(errors)] = np.inf
                curve[round_index + 1] = float(errors[honest_clients].mean())
    subgroup_errors = {
        name: float(errors[np.intersect1d(members, honest_clients)].mean())
        for name, members in fleet.subgroups.items()
    }
    total_error = bias = None
    if isinstance(fleet.task, ForecastTask):
        _, total_error, bias = (
            np.array(fleet.task.compute_scores(stacked))[honest_clients].mean(axis=0).tolist()
        )
    return RunResult(curve[fleet.round_count], subgroup_errors, curve, errors, total_error, bias)


def _apply_faults(
    aggregator: Aggregator, clients: Indexes, uploads: Matrix, copied_upload: Matrix, round_index: int
) -> None:
    """Replace the uploads of faulty clients in place, and keep client 0's latest in `copied_upload`."""
    faults = aggregator.fleet.faults
    if not faults:
        return
    generator = np.random.default_rng([aggregator.fleet.seed, round_index, 1])
    honest_row = np.isin(clients, list(faults)).argmin()
    update_deviation = np.std(uploads[honest_row] - aggregator.models[clients[honest_row]])
    for client, upload in zip(clients.tolist(), uploads, strict=True):
        model = aggregator.models[client]
        match faults.get(client):
            case "noise":
                # The noise has 1, 3 or 10 times the size of an honest update.
                deviation = update_deviation * (1, 3, 10)[client % 3]
                upload[:] = model + deviation * generator.standard_normal(len(model))
            case "huge":
                upload[:] = HUGE_VALUE
            case "copy":
                # All copying clients choose the same source, which multiplies its weight the most.
                upload[:] = copied_upload
            case "sign_flip":
                upload[:] = 2 * model - upload
            case None if client == 0:
                copied_upload[:] = upload
    np.nan_to_num(uploads, copy=False, nan=HUGE_VALUE, posinf=HUGE_VALUE, neginf=-HUGE_VALUE)
