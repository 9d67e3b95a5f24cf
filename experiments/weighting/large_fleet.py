"""12,000 stores, with the baselines at the settings that tuning chose on the 160-store fleets.

python -m experiments.weighting.large_fleet
"""

import argparse

from fedkin.simulation.evaluation.aggregator import ServerAggregator
from fedkin.simulation.evaluation.comparison import METHODS, MethodResult
from fedkin.simulation.evaluation.diagnostics import compute_diagnostics
from fedkin.simulation.evaluation.fleets import create_fleet
from fedkin.simulation.evaluation.report import format_report
from fedkin.simulation.evaluation.runner import run_rounds
from fedkin.simulation.evaluation.workers import start_workers

HYPERPARAMETERS: dict[str, dict[str, float]] = {
    "local": {"pass_count": 64},
    "fedavg": {},
    "fedavg_finetuned": {"pass_count": 1},
    "fedkin": {},
    "oracle": {"relative_bandwidth": 0.2},
}


def run_method(name: str) -> MethodResult:
    fleet = create_fleet("types-12000", seed=1)
    aggregator = METHODS[name].create_aggregator(fleet, **HYPERPARAMETERS[name])
    run = run_rounds(aggregator)
    is_server = isinstance(aggregator, ServerAggregator)
    diagnostics = [compute_diagnostics(fleet, aggregator.history)] if is_server else []
    return MethodResult(HYPERPARAMETERS[name], [run], diagnostics)


if __name__ == "__main__":
    argparse.ArgumentParser(description=__doc__).parse_args()
    with start_workers(len(HYPERPARAMETERS)) as executor:
        results = dict(zip(HYPERPARAMETERS, executor.map(run_method, HYPERPARAMETERS), strict=True))
    print(format_report({"types-12000": results}))
