"""Runs weighting rules on Fashion-MNIST and prints one JSON line per run. Needs PyTorch.

python -m experiments.fashion_mnist.run --seeds 0 1 2 -- fedkin heurfedamp:sigma=25,self_weight=0.1
"""

import argparse
import functools
import itertools
import json
import time
from pathlib import Path

from experiments.fashion_mnist.task import FashionMnistTask
from fedkin.simulation.evaluation.aggregator import ServerAggregator
from fedkin.simulation.evaluation.comparison import METHODS
from fedkin.simulation.evaluation.runner import run_rounds
from fedkin.simulation.evaluation.task import Fleet
from fedkin.simulation.evaluation.workers import start_workers

CHECKPOINT_INTERVAL = 10


def run_method(options: argparse.Namespace, job: tuple[str, int]) -> str:
    specification, seed = job
    start_s = time.monotonic()
    name, _, assignments = specification.partition(":")
    pairs = (assignment.split("=") for assignment in assignments.split(",") if assignment)
    fleet = Fleet(FashionMnistTask(options.data_directory, seed), seed, options.rounds)
    aggregator = METHODS[name].create_aggregator(fleet, **{key: float(value) for key, value in pairs})
    accuracies = [
        round(100 * (1 - error), 2) for error in run_rounds(aggregator, CHECKPOINT_INTERVAL).curve.values()
    ]
    result = {"method": specification, "seed": seed, "accuracies": accuracies}
    if isinstance(aggregator, ServerAggregator):
        counts = [
            1 / float((record.weights**2).sum()) for record in aggregator.history[-fleet.task.client_count :]
        ]
        result["effective_input_count"] = round(sum(counts) / len(counts), 1)
    return json.dumps(result | {"duration_s": round(time.monotonic() - start_s)})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("methods", nargs="+", help="NAME or NAME:HYPERPARAMETER=VALUE,...")
    parser.add_argument("--data-directory", type=Path, default=Path("/usr/share/datasets/fashion-mnist"))
    parser.add_argument("--seeds", type=int, nargs="+", default=[0])
    parser.add_argument("--rounds", type=int, default=60)
    options = parser.parse_args()
    jobs = list(itertools.product(options.methods, options.seeds))
    with start_workers(len(jobs)) as executor:
        for line in executor.map(functools.partial(run_method, options), jobs):
            print(line, flush=True)


if __name__ == "__main__":
    main()
