"""Compares three sources of a client's size: first uploads, the operator, and two halves of its rows.

    python -m experiments.weighting.client_sizes --first 30000 --count 15

The halves are not part of the product. journal/client-sizes.md has the results.
"""

import argparse
from concurrent.futures import ProcessPoolExecutor

import numpy as np

from experiments.weighting.generated_fleets import FAMILIES, create_generated_fleet
from fedkin.protocol.messages import FederationSettings
from fedkin.simulation.evaluation.aggregator import ServerAggregator
from fedkin.simulation.evaluation.runner import run_rounds
from fedkin.simulation.evaluation.tables import format_table

HALVES_INTERVAL = 4


class HalvesAggregator(ServerAggregator):
    """At every fourth sync a client also trains on two halves. Its size is 1 / their squared distance."""

    def __init__(self, fleet):
        self._sizes, self._sync_counts = {}, np.zeros(fleet.task.client_count, int)
        super().__init__(fleet, FederationSettings(client_sizes=self._sizes))

    def build_model(self, client, round_index):
        if self._sync_counts[client] % HALVES_INTERVAL == 0:
            dataset = self.fleet.task.get_dataset(client, round_index, round_index)
            model = {name: values[0] for name, values in self.stack(self.models[[client]]).items()}
            first, second = (dataset.train(model, np.arange(start, dataset.row_count, 2)) for start in (0, 1))
            distance = sum(float(np.square(first[name] - second[name]).sum()) for name in model)
            self._sizes[str(client)] = 1 / max(distance, 1e-12)
        self._sync_counts[client] += 1
        return super().build_model(client, round_index)


def create_without_sizes(fleet):
    return ServerAggregator(fleet, FederationSettings(client_sizes={"*": 1}))


def create_with_row_counts(fleet):
    sizes = {str(client): window.row_count for client, window in enumerate(fleet.task.windows)}
    return ServerAggregator(fleet, FederationSettings(client_sizes=sizes))


SOURCES = {"first uploads": ServerAggregator, "operator": create_with_row_counts, "halves": HalvesAggregator}


def measure_fleet(family, number):
    """Return the fleet's kind of row counts, and each source's error over that without sizes."""
    fleet, design = create_generated_fleet(family, number)
    baseline = run_rounds(create_without_sizes(fleet)).error
    return design["sizes"], [run_rounds(create(fleet)).error / baseline for create in SOURCES.values()]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first", type=int, default=0)
    parser.add_argument("--count", type=int, default=10, help="fleets per family")
    parser.add_argument("--worker-count", type=int, default=4)
    options = parser.parse_args()
    jobs = [(family, options.first + index) for index in range(options.count) for family in FAMILIES]
    with ProcessPoolExecutor(options.worker_count) as executor:
        kinds, ratios = map(
            np.array, zip(*executor.map(measure_fleet, *zip(*jobs, strict=True)), strict=True)
        )
    rows = []
    for kind in np.unique(kinds):
        columns = ratios[kinds == kind].T
        cells = [f"{np.exp(np.log(column).mean()):.3f} / {column.max():.2f}" for column in columns]
        rows.append([f"{kind} ({columns.shape[1]})", *cells])
    print(format_table(["geometric mean / worst", *SOURCES], rows))


if __name__ == "__main__":
    main()
