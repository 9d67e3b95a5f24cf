"""Turns off one part of the default rule at a time. Prints 1000 * (error - the tuned oracle's error).

python -m experiments.weighting.ablations
"""

import functools
import math

from experiments.weighting.least_squares import create_least_squares_fleet
from experiments.weighting.variants import DistanceKernel, PerTensorAttention
from fedkin.protocol.messages import FederationSettings
from fedkin.simulation.evaluation.aggregator import ServerAggregator
from fedkin.simulation.evaluation.comparison import evaluate_method
from fedkin.simulation.evaluation.fleets import create_fleet
from fedkin.simulation.evaluation.runner import run_rounds
from fedkin.simulation.evaluation.workers import start_workers

TUNING_SEED = 0
# fleet: the subgroup that is shown beside it
FLEETS = {
    "types": "unique",
    "subtle-types": None,
    "ring": None,
    "changes": "changed",
    "newcomers": "new",
    "histories": "short history",
    "histories-many-steps": "short history",
    "small-fleet": None,
    "departments": None,
    "tiny-types": "unique",
    "tiny-ring": None,
}


def create_server_aggregator(fleet, settings=None, **constants):
    aggregator = ServerAggregator(fleet, settings)
    changes = {name: float(value) for name, value in constants.items()}
    aggregator.attention.constants = aggregator.attention.constants._replace(**changes)
    return aggregator


def vary(**arguments):
    return functools.partial(create_server_aggregator, **arguments)


VARIANTS = {
    "default": vary(),
    "no denoising": vary(denoising=0),
    "no reciprocity penalty": vary(reciprocity_penalty=0),
    "no fusion": vary(fusion_strength=0),
    "no low noise penalty": vary(low_noise_penalty=0),
    "no distance penalty": vary(distance_penalty=0),
    "no overfit penalty": vary(overfit_penalty=0, low_dimension_penalty=0),
    "no staleness discount": vary(age_penalty=0, shortlist_age_factor=0),
    "no extrapolation": vary(extrapolation=0),
    "no amplified projections": vary(significance=1e9),
    "no aligned candidates": vary(aligned_ratio=0),
    "no deviation test": vary(deviation_significance=1e9),
    "no outlier test": vary(outlier_ratio=math.inf, moving_outlier_ratio=math.inf),
    "strict distance order": vary(order_tolerance=1),
    "8 neighbors": vary(settings=FederationSettings(neighbor_count=8)),
    "per tensor": PerTensorAttention,
    "distance kernel": DistanceKernel,
    "fedamp setting": vary(settings=FederationSettings(weighting_rule="fedamp")),
    "fedaghn setting": vary(settings=FederationSettings(weighting_rule="fedaghn")),
}


def run_variant(fleet_name, variant):
    create = create_least_squares_fleet if fleet_name.startswith("tiny") else create_fleet
    fleet = create(fleet_name, TUNING_SEED)
    is_oracle = variant == "oracle"
    run = evaluate_method("oracle", [fleet]).runs[0] if is_oracle else run_rounds(VARIANTS[variant](fleet))
    return [run.error] + ([run.subgroup_errors[FLEETS[fleet_name]]] if FLEETS[fleet_name] else [])


if __name__ == "__main__":
    with start_workers(len(FLEETS) * len(VARIANTS)) as executor:
        futures = {
            (fleet, variant): executor.submit(run_variant, fleet, variant)
            for fleet in FLEETS
            for variant in ["oracle", *VARIANTS]
        }
        errors = {key: future.result() for key, future in futures.items()}
    print("| variant |", " | ".join(f"{name} / {sub}" if sub else name for name, sub in FLEETS.items()), "|")
    print("|---" * (len(FLEETS) + 1) + "|")
    for variant in VARIANTS:
        cells = [
            " / ".join(
                f"{1000 * (error - oracle_error):.0f}"
                for error, oracle_error in zip(errors[fleet, variant], errors[fleet, "oracle"], strict=True)
            )
            for fleet in FLEETS
        ]
        print(f"| {variant} |", " | ".join(cells), "|")
