"""The error of each kind of caller over that of the best baseline, on generated fleets.

    python -m experiments.weighting.regret --count 20 --cache-directory cache --output before.json
    python -m experiments.weighting.regret --count 20 --cache-directory cache --compare before.json

The baselines are training alone, FedAvg with weights by row count, and that FedAvg after up to 128 local
passes. The first and the last stop at their lowest mean test error, which favors them.

The numbers below 10,000 are for development. Report figures from higher numbers that were not run before.
"""

import argparse
import functools
import hashlib
import json
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import msgspec
import numpy as np

from experiments.weighting import generated_fleets, regret_baselines, row_tasks
from experiments.weighting.generated_fleets import FAMILIES, create_generated_fleet
from fedkin.protocol.files import write_atomically
from fedkin.protocol.messages import FederationSettings
from fedkin.simulation.evaluation.aggregator import ServerAggregator
from fedkin.simulation.evaluation.fit_aggregator import FitAggregator
from fedkin.simulation.evaluation.runner import run_rounds
from fedkin.simulation.evaluation.tables import format_table

CALLERS = {"sync": lambda server: server, "fit": FitAggregator}
REPORTED_FACTORS = ("window", "sizes", "optimizer", "upload_noise", "late_share")
MAX_REGRET = 1.15


def load_baselines(fleet, name, cache_directory):
    """Return the error by baseline. The cache's key covers the code that the errors depend on."""
    modules = generated_fleets, regret_baselines, row_tasks
    digest = hashlib.sha256(b"".join(Path(module.__file__).read_bytes() for module in modules)).hexdigest()
    path = cache_directory / f"{digest[:12]}-{name}.json"
    if not path.exists():
        write_atomically(path, json.dumps(regret_baselines.evaluate_baselines(fleet)).encode())
    return json.loads(path.read_text())


def measure_fleet(options, family, number):
    fleet, design = create_generated_fleet(family, number)
    settings, errors = msgspec.json.decode(options.settings, type=FederationSettings), {}
    for caller in options.callers:
        server = ServerAggregator(fleet, settings)
        server.attention.constants = server.attention.constants._replace(**options.constants)
        errors[caller] = run_rounds(CALLERS[caller](server)).error
    name = f"{family}-{number}"
    baselines = load_baselines(fleet, name, options.cache_directory)
    return {"name": name, "design": {"family": family} | design, "baselines": baselines, "errors": errors}


def print_ratios(title, results, ratios):
    """Print the distribution of `ratios`, in all and by each value of a factor, and the worst fleets."""
    masks = {"all": np.ones(len(results), bool)}
    for factor in ("family", *REPORTED_FACTORS):
        values = np.array([result["design"][factor] for result in results])
        masks |= {f"{factor}={value}": values == value for value in np.unique(values)}
    rows = []
    for label, mask in masks.items():
        selected = ratios[mask]
        statistics = np.exp(np.log(selected).mean()), *np.quantile(selected, [0.5, 0.9, 1])
        counts = len(selected), np.count_nonzero(selected > MAX_REGRET)
        rows.append([label, *(f"{value:.3f}" for value in statistics), *map(str, counts)])
    header = [title, "geometric mean", "median", "p90", "worst", "fleets", f"above {MAX_REGRET}"]
    print(format_table(header, rows))
    for index in np.argsort(-ratios)[:5]:
        print(f"{ratios[index]:.2f} {results[index]['name']}", *list(results[index]["design"].items())[1:])
    print()


def print_results(results, other_results):
    for caller in results[0]["errors"]:
        errors = np.array([result["errors"][caller] for result in results])
        best_errors = [min(result["baselines"].values()) for result in results]
        print_ratios(f"{caller} / best baseline", results, errors / best_errors)
        if other_results:
            other_errors = {result["name"]: result["errors"][caller] for result in other_results}
            print_ratios(
                f"{caller} / other", results, errors / [other_errors[each["name"]] for each in results]
            )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--first", type=int, default=0)
    parser.add_argument("--count", type=int, default=20, help="fleets per family")
    parser.add_argument("--families", nargs="+", choices=FAMILIES, default=FAMILIES)
    parser.add_argument("--callers", nargs="+", choices=CALLERS, default=list(CALLERS))
    parser.add_argument("--settings", default="{}", help="federation settings, as a JSON object")
    parser.add_argument("--constants", type=json.loads, default={}, help="the rule's, as a JSON object")
    parser.add_argument("--worker-count", type=int, default=4)
    parser.add_argument("--cache-directory", type=Path, required=True, help="for the baselines' errors")
    parser.add_argument("--output", type=Path)
    parser.add_argument("--compare", type=Path, help="the --output of a run with these fleets and callers")
    options = parser.parse_args()
    options.cache_directory.mkdir(parents=True, exist_ok=True)
    numbers = range(options.first, options.first + options.count)
    jobs = [(family, number) for number in numbers for family in options.families]
    with ProcessPoolExecutor(options.worker_count) as executor:
        results = list(executor.map(functools.partial(measure_fleet, options), *zip(*jobs, strict=True)))
    if options.output:
        options.output.write_text(json.dumps(results))
    print_results(results, json.loads(options.compare.read_text()) if options.compare else [])


if __name__ == "__main__":
    main()
