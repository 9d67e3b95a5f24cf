"""Prints the error of variants of the default rule, in percent above that of the default rule.

    python -m experiments.weighting.ablations --fleets tuning alike-tuning many-tuning
    python -m experiments.weighting.ablations --sales sales.csv --history-days 56 --variants "per tensor"

Without --variants, each term of the rule is turned off in turn. Subgroups are in parentheses.
To compare with another release, such as 0.2.0 at commit 2098167, first run its checkout with --output:

    PYTHONPATH=CHECKOUT/src python -m experiments.weighting.ablations --variants default --output old.json
    python -m experiments.weighting.ablations --variants default --baseline old.json
"""

import argparse
import functools
import itertools
import json
from pathlib import Path

import numpy as np

from experiments.weighting.classification import CLASSIFICATION_FAMILIES, create_classification_fleet
from experiments.weighting.least_squares import create_least_squares_fleet
from experiments.weighting.quadratic import create_quadratic_fleet
from experiments.weighting.random_sales import SALES_FAMILIES, create_random_sales_fleet
from experiments.weighting.unique_clients import UNIQUE_FAMILIES, create_unique_fleet
from experiments.weighting.variants import (
    DistanceKernel,
    FreshPool,
    GroupedAttention,
    create_server_aggregator,
)
from fedkin.protocol.messages import FederationSettings
from fedkin.simulation.evaluation.baselines import FedAvg, LocalOnly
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
} | {
    f"{family}-{purpose}": [f"{family}-{number}" for number in numbers]
    for family in (*CLASSIFICATION_FAMILIES, *SALES_FAMILIES, *UNIQUE_FAMILIES)
    for purpose, numbers in (("tuning", range(500, 524)), ("held-out", range(3000, 3040)))
}
FACTORIES = (
    {"tiny": create_least_squares_fleet, "quadratic": create_quadratic_fleet}
    | dict.fromkeys(CLASSIFICATION_FAMILIES, create_classification_fleet)
    | dict.fromkeys(SALES_FAMILIES, create_random_sales_fleet)
    | dict.fromkeys(UNIQUE_FAMILIES, create_unique_fleet)
)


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
    "no drift": create_variant(drift_gain=0),
    "no residual": create_variant(spread_gain=0),
    "no spread": create_variant(spread_gain=1e9),
    "self penalty 1.3": create_variant(self_penalty=1.3),
    "no own noise": create_variant(max_own_noise_factor=1),
    "no mean update": create_variant(update_memory=0),
    "no size estimate": create_variant(agreement_exponent=0),
    "no newcomer": create_variant(newcomer_lag_ratio=1e30),
    "no aligned": create_variant(aligned_count=0),
}
VARIANTS = ABLATIONS | {
    "local": functools.partial(LocalOnly, pass_count=np.inf),
    "fedavg": FedAvg,
    "fresh pool": FreshPool,
    "pool": functools.partial(FreshPool, freshness=0),
    "pool with momentum": functools.partial(FreshPool, momentum=0.5),
    "8 neighbors": create_variant(settings=FederationSettings(neighbor_count=8)),
    "per tensor": GroupedAttention,
    "items and rest": functools.partial(GroupedAttention, get_group=lambda name: name.startswith("item")),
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
        fleet = (create_fleet if name in FLEETS else FACTORIES[name.split("-")[0]])(name, seed)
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
    parser.add_argument("--output", type=Path, help="A JSON file for the errors.")
    parser.add_argument("--baseline", type=Path, help="The --output of a run with the same fleets and seeds.")
    options = parser.parse_args()
    sets = {choice: FLEET_SETS.get(choice, [choice]) for choice in options.sales or options.fleets}
    variants = dict.fromkeys(options.variants + ([] if options.baseline else ["default"]))
    errors = {name: {variant: [] for variant in variants} for names in sets.values() for name in names}
    jobs = list(itertools.product(errors, variants, options.seeds))
    with start_workers(len(jobs)) as executor:
        results = executor.map(functools.partial(run_variant, options), jobs)
        for (name, variant, _), result in zip(jobs, results, strict=True):
            errors[name][variant].append(result)
    if options.output:
        options.output.write_text(json.dumps(errors))
    baseline = json.loads(options.baseline.read_text()) if options.baseline else errors

    def compute_changes(name, variant):
        return 100 * (np.mean(errors[name][variant], 0) / np.mean(baseline[name]["default"], 0) - 1)

    rows = []
    for choice, names in sets.items():
        changes = [[compute_changes(name, variant) for variant in options.variants] for name in names]
        if not names[0].rsplit("-")[-1].isdigit() or len(names) == 1:
            rows += [
                [Path(name).name, *map(format_changes, row)] for name, row in zip(names, changes, strict=True)
            ]
        if len(names) > 1:
            columns = np.array([[change[0] for change in row] for row in changes]).T
            rows.append(
                [f"{choice}: mean, worst", *(f"{each.mean():+.2f}, {each.max():+.1f}" for each in columns)]
            )
    print(format_table(["fleet", *options.variants], rows))


if __name__ == "__main__":
    main()
