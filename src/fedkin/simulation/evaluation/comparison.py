"""Tunes the baselines on a fleet and runs every method on it."""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass

from fedkin.simulation.evaluation.aggregator import Aggregator, ServerAggregator
from fedkin.simulation.evaluation.baselines import FedAghn, FedAmp, FedAvg, HeurFedAmp, LocalOnly, Oracle
from fedkin.simulation.evaluation.diagnostics import Diagnostics, compute_diagnostics
from fedkin.simulation.evaluation.encoded_aggregator import EncodedAggregator
from fedkin.simulation.evaluation.fit_aggregator import FitAggregator
from fedkin.simulation.evaluation.runner import RunResult, run_rounds
from fedkin.simulation.evaluation.task import Fleet

CHECKPOINT_COUNT = 8
LIGHTGBM_METHOD = "lightgbm"
"""A model per store that is not federated, so it is not among `METHODS`. For sales only."""
SIMPLE_BASELINES = ("local", "fedavg", "fedavg_finetuned")
BASELINES = (*SIMPLE_BASELINES, "fedamp", "heurfedamp", "fedaghn")


@dataclass(frozen=True)
class Method:
    create_aggregator: Callable[..., Aggregator]
    start: dict[str, float]
    """The hyperparameters at which the search starts."""
    grid: dict[str, Sequence[float]]


METHODS = {
    "local": Method(LocalOnly, {"pass_count": 16}, {"pass_count": (1, 2, 4, 8, 16, 32, math.inf)}),
    "fedavg": Method(FedAvg, {}, {}),
    "fedavg_finetuned": Method(FedAvg, {"pass_count": 2}, {"pass_count": (1, 2, 4, 8, 16, 32)}),
    # Both rules work only in a narrow range of sigma, between blending all clients and blending none.
    "fedamp": Method(
        FedAmp,
        {"relative_sigma": 0.25, "alpha_over_sigma": 100},
        {
            "relative_sigma": [2 ** (exponent / 3) for exponent in range(-24, 13)],
            "alpha_over_sigma": (0.003, 0.01, 0.03, 0.1, 0.3, 1, 3, 10, 100, 1e3, 1e4, 1e6),
        },
    ),
    "heurfedamp": Method(
        HeurFedAmp,
        {"sigma": 32, "self_weight": 0.1},
        {
            "sigma": [2 ** (exponent / 4) for exponent in range(12, 35)],
            "self_weight": (0.01, 0.03, 0.1, 0.3, 0.6, 0.9),
        },
    ),
    "fedaghn": Method(
        FedAghn,
        {"q": 10, "p": 0.3, "learning_rate": 0.005},
        {
            "q": (1, 3, 10, 30, 100),
            "p": (0.01, 0.05, 0.3, 1, 3, 10),
            "learning_rate": (-0.5, -0.005, 0.005, 0.5, 5, 50),
        },
    ),
    "fedkin": Method(ServerAggregator, {}, {}),
    "fedkin_int8": Method(EncodedAggregator, {}, {}),
    "fedkin_fit": Method(lambda fleet: FitAggregator(ServerAggregator(fleet)), {}, {}),
    "oracle": Method(
        Oracle, {"relative_bandwidth": 0.1}, {"relative_bandwidth": (0.01, 0.025, 0.05, 0.1, 0.2, 0.4, 1, 4)}
    ),
}


@dataclass(frozen=True)
class MethodResult:
    hyperparameters: dict[str, float]
    runs: list[RunResult]
    """One run per fleet."""
    diagnostics: list[Diagnostics]
    """One entry per fleet for the server's rule; empty for other methods."""

    @property
    def error(self) -> float:
        return sum(run.error for run in self.runs) / len(self.runs)

    def compute_subgroup_error(self, subgroup: str) -> float:
        return sum(run.subgroup_errors[subgroup] for run in self.runs) / len(self.runs)


def evaluate_method(name: str, fleets: Sequence[Fleet]) -> MethodResult:
    """Tune method `name` on the held-out error of `fleets[0]`, then run it on all of `fleets`."""
    if name == LIGHTGBM_METHOD:
        # Imported here, since it loads LightGBM and JAX.
        from fedkin.simulation.evaluation.local_lightgbm import run_local_lightgbm

        return MethodResult({}, [run_local_lightgbm(fleet) for fleet in fleets], [])
    method = METHODS[name]
    hyperparameters = tune_method(method, fleets[0])
    runs, diagnostics = [], []
    for fleet in fleets:
        aggregator = method.create_aggregator(fleet, **hyperparameters)
        runs.append(run_rounds(aggregator, math.ceil(fleet.round_count / CHECKPOINT_COUNT)))
        if isinstance(aggregator, ServerAggregator):
            diagnostics.append(compute_diagnostics(fleet, aggregator.history))
    return MethodResult(hyperparameters, runs, diagnostics)


def tune_method(method: Method, fleet: Fleet) -> dict[str, float]:
    """Scan the first hyperparameter, then descend by adjacent grid values until none lowers the error."""
    errors: dict[tuple[float, ...], float] = {}

    def get_error(hyperparameters: dict[str, float]) -> float:
        key = tuple(hyperparameters.values())
        if key not in errors:
            errors[key] = run_rounds(method.create_aggregator(fleet, **hyperparameters)).error
        return errors[key]

    best, previous = method.start, None
    for name in list(method.grid)[:1]:
        best = min((best | {name: value} for value in method.grid[name][::2]), key=get_error)
    while best != previous:
        previous = best
        for name, values in method.grid.items():
            for step in (-1, 1):
                while 0 <= (index := values.index(best[name]) + step) < len(values):
                    candidate = best | {name: values[index]}
                    if get_error(candidate) >= get_error(best):
                        break
                    best = candidate
    return best
