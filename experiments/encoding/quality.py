"""Prints each encoding's change in error against float32, in percent, as a mean over seeds.

python -m experiments.encoding.quality --fleets all --encodings int8 control upload_bits=4 block_size=254

A fleet is a synthetic one, `fashion`, or a sales file. An encoding is `int8` (the product's code), a
`quantizers.Design`, or `control`: 20 bits, whose difference from float32 is that of chance alone.
"""

import argparse
import functools
import itertools
import json
import statistics
import sys
from pathlib import Path

from experiments.encoding.quantizers import Design, QuantizedAggregator
from fedkin.simulation.evaluation.aggregator import ServerAggregator
from fedkin.simulation.evaluation.encoded_aggregator import EncodedAggregator
from fedkin.simulation.evaluation.fleets import FLEETS, create_fleet
from fedkin.simulation.evaluation.runner import run_rounds
from fedkin.simulation.evaluation.task import DEFAULT_ROUND_COUNT, Fleet
from fedkin.simulation.evaluation.workers import start_workers
from fedkin.simulation.sales_file import create_sales_task

AGGREGATORS = {
    "float32": ServerAggregator,
    "int8": EncodedAggregator,
    "control": functools.partial(QuantizedAggregator, design=Design(upload_bits=20, model_bits=20)),
}


def load_fleet(options, name, seed):
    if name == "fashion":
        from experiments.fashion_mnist.task import FashionMnistTask

        return Fleet(FashionMnistTask(Path("/usr/share/datasets/fashion-mnist"), seed), seed, options.rounds)
    if Path(name).is_file():
        task = create_sales_task(
            Path(name), seed, history_days=options.history_days, store_count=options.stores
        )
        return Fleet(task, seed, options.rounds)
    return create_fleet(name, seed, options.rounds)


def compute_error(options, job):
    name, seed, encoding = job
    fleet = load_fleet(options, name, seed)
    if encoding in AGGREGATORS:
        aggregator = AGGREGATORS[encoding](fleet)
    else:
        aggregator = QuantizedAggregator(fleet, Design.parse(encoding))
    result = run_rounds(aggregator, -(-options.rounds // options.checkpoints))
    print(json.dumps([*job, result.curve]), file=sys.stderr, flush=True)
    return result.error


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--fleets", nargs="+", default=["all"])
    parser.add_argument("--encodings", nargs="+", default=["int8"])
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--rounds", type=int, default=DEFAULT_ROUND_COUNT, help="4,286 are 3,000 syncs.")
    parser.add_argument("--checkpoints", type=int, default=1, help="Tests per run, printed to stderr.")
    parser.add_argument("--stores", type=int)
    parser.add_argument("--history-days", type=int)
    options = parser.parse_args()
    fleets = list(FLEETS) if options.fleets == ["all"] else options.fleets
    encodings = ["float32", *options.encodings]
    jobs = list(itertools.product(fleets, options.seeds, encodings))
    print("| Fleet |", " | ".join(encodings), "|")
    with start_workers(len(jobs)) as executor:
        errors = executor.map(functools.partial(compute_error, options), jobs)
        for name in fleets:
            by_seed = [[next(errors) for _ in encodings] for _ in options.seeds]
            exact, *others = map(statistics.fmean, zip(*by_seed, strict=True))
            changes = (f"{100 * (error / exact - 1):+.2f}" for error in others)
            print(f"| {Path(name).name} | {exact:.4f} |", " | ".join(changes), "|", flush=True)


if __name__ == "__main__":
    main()
