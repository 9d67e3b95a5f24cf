"""Compares fedkin with local training and FedAvg on a caller's own model, without a cluster."""

from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import ArrayLike, NDArray

from fedkin.client.validation.dataset import RowIndexes
from fedkin.client.validation.tensors import copy_parameters
from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.messages import FederationSettings
from fedkin.protocol.schema import Encoding, Parameters
from fedkin.simulation.evaluation.aggregator import Aggregator, ServerAggregator
from fedkin.simulation.evaluation.baselines import FedAvg, LocalOnly
from fedkin.simulation.evaluation.encoded_aggregator import EncodedAggregator
from fedkin.simulation.evaluation.fit_aggregator import FitAggregator
from fedkin.simulation.evaluation.function_task import FunctionTask, RowFunctionTask
from fedkin.simulation.evaluation.own_rows_aggregator import OwnRowsAggregator
from fedkin.simulation.evaluation.runner import run_rounds
from fedkin.simulation.evaluation.tables import format_table
from fedkin.simulation.evaluation.task import ONLINE_PROBABILITY, Fleet

__all__ = ["Comparison", "compare_methods"]

CHECKPOINT_COUNT = 10
FINE_TUNING_PASS_COUNT = 4
"""Fine-tuning ends after this many passes without a lower error, or after `round_count` if that is more."""


@dataclass(frozen=True)
class Comparison:
    """Results by method: `local`, `fedavg`, `fedavg_finetuned`, `fedkin`, `fedkin_fit`. Prints as a table."""

    client_errors: dict[str, NDArray[np.float64]]
    curves: dict[str, dict[int, float]]
    """The mean error by number of rounds, or of local passes for `fedavg_finetuned`."""

    @property
    def errors(self) -> dict[str, float]:
        """The mean error over the clients."""
        return {method: float(errors.mean()) for method, errors in self.client_errors.items()}

    def __str__(self) -> str:
        local = self.client_errors["local"]
        rows = [
            [
                method,
                f"{errors.mean():.4g}",
                f"{errors.max():.4g}",
                f"{(errors < local).sum()} of {len(local)}",
            ]
            for method, errors in self.client_errors.items()
        ]
        return format_table(["method", "mean error", "worst client", "clients better than local"], rows)


def compare_methods(
    initial_parameters: Mapping[str, ArrayLike],
    train: Callable[..., Mapping[str, ArrayLike]],
    compute_error: Callable[[int, Parameters], float],
    client_count: int,
    *,
    compute_loss: Callable[[int, Parameters, RowIndexes], float] | None = None,
    row_counts: Sequence[int] | None = None,
    exclude: str | Iterable[str] = (),
    round_count: int = 30,
    online_probability: float = ONLINE_PROBABILITY,
    settings: FederationSettings | None = None,
    encoding: Encoding = "float32",
    seed: int = 0,
) -> Comparison:
    """Run each method for `round_count` rounds, in which the online clients train and then sync in turn.

    `train(client_index, parameters)` returns the parameters after one pass over that client's data, and
    `compute_error(client_index, parameters)` a held-out error, for which lower is better. Both may modify
    their argument. Neither may keep a client's model between calls, since the methods share them.

    `compute_loss(client_index, parameters, row_indexes)` and each client's `row_counts` add the method
    `fedkin_fit`, whose clients call `fit`. `train` then gets `row_indexes` too, under every method.

    `exclude` has the names or shell patterns of tensors that are never blended, such as a personal head. Each
    client has its own under each method, FedAvg included, and both functions get them with the others.

    The baselines are favored: `local` and `fedavg_finetuned` stop at their lowest held-out error.
    """
    for name, value, minimum in (("client_count", client_count, 2), ("round_count", round_count, 1)):
        if value < minimum:
            raise ConfigurationError(f"{name} is {value}, expected at least {minimum}")
    if not 0 < online_probability <= 1:
        raise ConfigurationError(f"online_probability is {online_probability}, expected above 0 and up to 1")
    aggregators = {"float32": ServerAggregator, "int8": EncodedAggregator}
    if settings and settings.encoding == "int8" and encoding == "float32":
        encoding = "int8"
    if encoding not in aggregators:
        raise ConfigurationError(f"encoding is {encoding!r}, expected one of {list(aggregators)}")

    client_errors, curves = {}, {}

    def run_method(name: str, aggregator: Aggregator, task: FunctionTask) -> None:
        curves[name] = run_rounds(aggregator, max(1, round_count // CHECKPOINT_COUNT)).curve
        client_errors[name] = task.error_history[-1]

    def find_best_pass(name: str, aggregator: Aggregator, max_idle_count: int) -> None:
        """Test after every round, until `max_idle_count` of them have not lowered the error."""
        curves[name], best_count = {}, 1
        for count in range(1, aggregator.fleet.round_count + 1):
            aggregator.run_round(count - 1)
            errors = np.asarray(
                aggregator.fleet.task.compute_errors(aggregator.stack(aggregator.models)), np.float64
            )
            curves[name][count] = float(errors.mean())
            if count == 1 or curves[name][count] < curves[name][best_count]:
                client_errors[name], best_count = errors, count
            if count - best_count >= max_idle_count:
                break

    def create_task() -> FunctionTask:
        if compute_loss is None and row_counts is None:
            return FunctionTask(initial_parameters, train, compute_error, client_count, patterns)
        if compute_loss is None or row_counts is None or len(row_counts) != client_count:
            raise ConfigurationError(
                f"fedkin_fit needs compute_loss, and row_counts with {client_count} values"
            )
        return RowFunctionTask(initial_parameters, train, compute_error, compute_loss, row_counts, patterns)

    def run_fit(name: str, task: FunctionTask) -> None:
        fleet = Fleet(task, seed, round_count, online_probability=online_probability)
        aggregator, curves[name] = (
            FitAggregator(OwnRowsAggregator(aggregators[encoding](fleet, settings))),
            {},
        )
        for count in range(1, round_count + 1):
            aggregator.run_round(count - 1)
            if count in curves["fedkin"]:
                models = map(aggregator.compute_parameters, range(client_count))
                client_errors[name] = task.evaluate_models(map(copy_parameters, models))
                curves[name][count] = float(client_errors[name].mean())

    patterns = [exclude] if isinstance(exclude, str) else list(exclude)
    tasks = [create_task() for _ in range(3)]
    fleets = [Fleet(task, seed, round_count, online_probability=online_probability) for task in tasks]
    # Created first, so that invalid settings are reported before any training.
    fedkin = OwnRowsAggregator(aggregators[encoding](fleets[2], settings))
    find_best_pass("local", LocalOnly(fleets[0], np.inf), round_count)
    fedavg = FedAvg(fleets[1])
    run_method("fedavg", fedavg, tasks[1])
    pass_count = max(round_count, FINE_TUNING_PASS_COUNT)
    fine_tuning = LocalOnly(Fleet(tasks[1], seed, pass_count, online_probability=1.0), np.inf)
    fine_tuning.models = fedavg.models
    find_best_pass("fedavg_finetuned", fine_tuning, FINE_TUNING_PASS_COUNT)
    run_method("fedkin", fedkin, tasks[2])
    if compute_loss:
        run_fit("fedkin_fit", create_task())
    return Comparison(client_errors, curves)
