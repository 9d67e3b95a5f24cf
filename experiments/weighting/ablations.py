"""Prints the error of variants of the default rule, in percent above that of the rule of release 0.1.0.

    python -m experiments.weighting.ablations --fleets held-out --seeds 11 12 13 --variants default
    python -m experiments.weighting.ablations --sales sales.csv --history-days 56 --variants default

Without --variants, each term of the rule is turned off in turn. Subgroups are in parentheses.
"""

import argparse
import functools
import itertools
from pathlib import Path

import numpy as np

from experiments.weighting.least_squares import create_least_squares_fleet
from experiments.weighting.quadratic import create_quadratic_fleet
from experiments.weighting.variants import (
    DistanceKernel,
    PerTensorAttention,
    create_previous_aggregator,
    create_server_aggregator,
)
from fedkin.protocol.messages import FederationSettings
from fedkin.simulation.evaluation.fleets import FLEETS, create_fleet
from fedkin.simulation.evaluation.runner import run_rounds
from fedkin.simulation.evaluation.tables import format_table
from fedkin.simulation.evaluation.task import Fleet
from fedkin.simulation.evaluation.workers import start_workers
from fedkin.simulation.sales_file import create_sales_task

FLEET_SETS = {
    "tuning": [name for name, fleet in FLEETS.items() if not fleet.is_held_out] + ["tiny-types", "tiny-ring"],
    "held-out": [name for name, fleet in FLEETS.items() if fleet.is_held_out],
    "quadratic-tuning": [f"quadratic-{number}" for number in (*range(40), *range(100, 160))],
    "quadratic-held-out": [f"quadratic-{number}" for number in range(200, 260)],
}


def create_variant(**arguments):
    return functools.partial(create_server_aggregator, **arguments)


ABLATIONS = {
    "default": create_variant(),
    "no rate": create_variant(min_rate=1),
    "no initial rate": create_variant(initial_rate=1),
    "no smoothing": create_variant(rate_smoothing=1),
    "extrapolation 1": create_variant(extrapolation=1),
    "variance 1": create_variant(variance_penalty=1),
    "no candidate factor": create_variant(candidate_exponent=0),
    "no dimension factor": create_variant(low_dimension_penalty=0),
    "no self penalty": create_variant(self_penalty=0),
    "no distance": create_variant(distance_penalty=0),
    "no age": create_variant(age_penalty=0),
    "no aligned": create_variant(aligned_count=0),
}
VARIANTS = ABLATIONS | {
    "0.1.0": create_previous_aggregator,
    "8 neighbors": create_variant(settings=FederationSettings(neighbor_count=8)),
    "per tensor": PerTensorAttention,
    "distance kernel": DistanceKernel,
    "fedamp": create_variant(settings=FederationSettings(weighting_rule="fedamp")),
    "fedaghn": create_variant(settings=FederationSettings(weighting_rule="fedaghn")),
}


def run_variant(options, job):
    name, variant, seed = job
    if options.sales:
        task = create_sales_task(
            Path(name), seed, history_days=options.history_days, store_count=options.stores
        )
        fleet = Fleet(task, seed)
    else:
        factories = {"tiny": create_least_squares_fleet, "quadratic": create_quadratic_fleet}
        fleet = factories.get(name.split("-")[0], create_fleet)(name, seed)
    run = run_rounds(VARIANTS[variant](fleet))
    return [run.error, *run.subgroup_errors.values()]


def format_changes(changes):
    subgroups = ", ".join(f"{change:+.0f}" for change in changes[1:])
    return f"{changes[0]:+.1f}" + (f" ({subgroups})" if subgroups else "")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--fleets", nargs="+", default=["tuning"], help=f"Names, or {', '.join(FLEET_SETS)}.")
    parser.add_argument("--sales", nargs="+", help="Sales files, instead of --fleets.")
    parser.add_argument("--history-days", type=int)
    parser.add_argument("--stores", type=int)
    parser.add_argument("--seeds", type=int, nargs="+", default=[100])
    parser.add_argument("--variants", nargs="+", choices=VARIANTS, default=list(ABLATIONS))
    options = parser.parse_args()
    names = options.sales or [name for choice in options.fleets for name in FLEET_SETS.get(choice, [choice])]
    jobs = list(itertools.product(names, ["0.1.0", *options.variants], options.seeds))
    with start_workers(len(jobs)) as executor:
        errors = dict(zip(jobs, executor.map(functools.partial(run_variant, options), jobs), strict=True))

    def compute_mean(name, variant):
        return np.mean([errors[name, variant, seed] for seed in options.seeds], axis=0)

    changes = {
        name: [
            100 * (compute_mean(name, variant) / compute_mean(name, "0.1.0") - 1)
            for variant in options.variants
        ]
        for name in names
    }
    rows = [[Path(name).name, *map(format_changes, values)] for name, values in changes.items()]
    overall = np.array([[change[0] for change in values] for values in changes.values()])
    for label, summarize in (("mean", np.mean), ("median", np.median), ("worst", np.max)):
        rows.append([label, *(f"{value:+.2f}" for value in summarize(overall, axis=0))])
    print(format_table(["fleet", *options.variants], rows))


if __name__ == "__main__":
    main()
