"""Runs one method on one fleet."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedkin.simulation.evaluation.aggregator import Aggregator
from fedkin.simulation.evaluation.task import Indexes, Matrix

HUGE_VALUE = 1e30


@dataclass(frozen=True)
class RunResult:
    error: float
    """Mean held-out error of the honest clients after the last round; infinite if training diverged."""
    subgroup_errors: dict[str, float]
    curve: dict[int, float]
    """The mean error by number of completed rounds."""
    client_errors: NDArray[np.float64]


def run_rounds(aggregator: Aggregator, checkpoint_interval: int | None = None) -> RunResult:
    """Run all rounds of `aggregator.fleet`, testing every `checkpoint_interval` rounds and at the end.

    A client trains from the last cloud model that it received. That model does not depend on the syncs
    of the current round, so a round's training is batched while its syncs stay sequential.
    """
    fleet = aggregator.fleet
    honest_clients = fleet.honest_clients
    curve = {}
    with np.errstate(all="ignore"):  # Baselines overflow when a client uploads HUGE_VALUE.
        for round_index in range(fleet.round_count):
            clients = aggregator.select_training_clients(fleet.draw_sync_order(round_index))
            if len(clients):
                uploads = aggregator.train(clients, aggregator.models[clients], round_index)
                _apply_faults(aggregator, clients, uploads, round_index)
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
    return RunResult(curve[fleet.round_count], subgroup_errors, curve, errors)


def _apply_faults(aggregator: Aggregator, clients: Indexes, uploads: Matrix, round_index: int) -> None:
    """Replace the uploads of faulty clients in place."""
    faults = aggregator.fleet.faults
    generator = np.random.default_rng([aggregator.fleet.seed, round_index, 1])
    honest_rows = np.flatnonzero(~np.isin(clients, list(faults)))
    for row in np.flatnonzero(np.isin(clients, list(faults))):
        model = aggregator.models[clients[row]]
        match faults[clients[row]]:
            case "noise":
                # Clients add noise of 1, 3 or 10 times the size of an honest update to their cloud model.
                honest_update = uploads[honest_rows[0]] - aggregator.models[clients[honest_rows[0]]]
                deviation = honest_update.std() * (1, 3, 10)[clients[row] % 3]
                uploads[row] = model + deviation * generator.standard_normal(len(model))
            case "huge":
                uploads[row] = HUGE_VALUE
            case "copy":
                # All copying clients choose the same source, which multiplies its weight the most.
                uploads[row] = uploads[honest_rows[np.argmin(clients[honest_rows])]]
            case "sign_flip":
                uploads[row] = 2 * model - uploads[row]
    np.nan_to_num(uploads, copy=False, nan=HUGE_VALUE, posinf=HUGE_VALUE, neginf=-HUGE_VALUE)
