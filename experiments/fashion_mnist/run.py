"""Runs weighting rules on Fashion-MNIST and prints one JSON line per run. Needs JAX with a GPU.

python -m experiments.fashion_mnist.run --seeds 0 1 2 -- fedkin heurfedamp:sigma=25,self_weight=0.1
"""

import argparse
import functools
import json
import multiprocessing
import os
import time
from pathlib import Path

from experiments.fashion_mnist.task import OPTIMIZERS, FashionMnistTask
from fedkin.simulation.evaluation.aggregator import ServerAggregator
from fedkin.simulation.evaluation.comparison import METHODS
from fedkin.simulation.evaluation.runner import run_rounds
from fedkin.simulation.evaluation.task import Fleet

CHECKPOINT_INTERVAL = 10


def run_method(options: argparse.Namespace, job: tuple[str, str, int]) -> str:
    specification, optimizer_name, seed = job
    start_s = time.monotonic()
    name, _, assignments = specification.partition(":")
    pairs = (assignment.split("=") for assignment in assignments.split(",") if assignment)
    fleet = Fleet(FashionMnistTask(options.data_directory, seed, optimizer_name), seed, options.rounds)
    aggregator = METHODS[name].create_aggregator(fleet, **{key: float(value) for key, value in pairs})
    accuracies = [
        round(100 * (1 - error), 2) for error in run_rounds(aggregator, CHECKPOINT_INTERVAL).curve.values()
    ]
    result = {"method": specification, "optimizer": optimizer_name, "seed": seed, "accuracies": accuracies}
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
    parser.add_argument("--optimizers", choices=OPTIMIZERS, nargs="+", default=["adam"])
    parser.add_argument("--rounds", type=int, default=130)
    parser.add_argument("--processes", type=int, default=15)
    options = parser.parse_args()
    # The processes share one GPU, and each blends on one core.
    os.environ.update(XLA_PYTHON_CLIENT_PREALLOCATE="false", OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1")
    jobs = [
        (method, name, seed)
        for name in options.optimizers
        for method in options.methods
        for seed in options.seeds
    ]
    with multiprocessing.get_context("spawn").Pool(options.processes) as pool:
        for line in pool.imap_unordered(functools.partial(run_method, options), jobs):
            print(line, flush=True)


if __name__ == "__main__":
    main()
