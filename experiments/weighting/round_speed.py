"""Microseconds per upload that attention costs in a round, on one core.

    python -m experiments.weighting.round_speed CLIENT_COUNT

The fleet is `clustered` of `search_speed`, in its third pass. The time with the GIL is all but the compiled
rule's, and includes the call of that rule.
"""

import argparse
import time
from unittest import mock

import numpy as np

from experiments.weighting.search_speed import create_positions
from fedkin.attention import SKETCH_SIZE, Attention, Sketcher, compile_attention_kernels
from fedkin.attention.attention import _apply_adaptive_rule
from fedkin.protocol.messages import FederationSettings
from fedkin.protocol.schema import Schema
from fedkin.simulation.evaluation.tables import format_table

ROUND_SIZES = (1, 8, 32)
MEASURED_UPLOAD_COUNT = 3200


class TimedRule:
    """Replaces the compiled rule, and times it also on no requests, which gives the cost of the call."""

    def __call__(self, requests, sketches, *arguments):
        start = time.thread_time()
        result = _apply_adaptive_rule(requests, sketches, *arguments)
        middle = time.thread_time()
        _apply_adaptive_rule(requests[:0], sketches[:0], *arguments)
        self.call_s = time.thread_time() - middle
        self.compiled_s = middle - start - self.call_s
        return result


def measure_rounds(attention, positions, clients, round_size, generator):
    """Return the mean seconds per upload without the GIL, with it, and for storing the profiles."""
    times = []
    with mock.patch("fedkin.attention.attention._apply_adaptive_rule", TimedRule()) as rule:
        for start in range(0, len(clients), round_size):
            indexes = clients[start : start + round_size]
            noise = generator.standard_normal((len(indexes), SKETCH_SIZE), np.float32)
            sketches = list(positions[indexes] + 0.3 * noise)
            first_ordinal = int(attention.table.arrays.totals["latest_ordinal"][0]) + 1
            ordinals = list(range(first_ordinal, first_ordinal + len(indexes)))
            started = time.thread_time()
            selections = attention.select_neighbors_batch(indexes, sketches)
            python_s = time.thread_time() - started - rule.compiled_s - rule.call_s
            profiles = [selection.profile for selection in selections]
            started = time.thread_time()
            attention.set_profiles(indexes, profiles, ordinals)
            times.append((rule.compiled_s, python_s, time.thread_time() - started))
    return np.sum(times, axis=0) / len(clients)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("client_count", type=int)
    count, generator = parser.parse_args().client_count, np.random.default_rng(0)
    compile_attention_kernels()
    parameters = {"values": np.zeros(SKETCH_SIZE, np.float32)}
    schema = Schema.from_parameters(parameters)
    attention = Attention(FederationSettings(), Sketcher(schema, schema.pack(parameters)))
    positions, _ = create_positions("clustered", count, generator)
    for _ in range(2):
        measure_rounds(attention, positions, generator.permutation(count).tolist(), 32, generator)
    rows = []
    for index, round_size in enumerate(ROUND_SIZES):
        clients = np.arange(index, count, len(ROUND_SIZES))[:MEASURED_UPLOAD_COUNT]
        times = measure_rounds(
            attention, positions, generator.permutation(clients).tolist(), round_size, generator
        )
        rows.append([str(round_size), *(f"{1e6 * value:.1f}" for value in times)])
    print(format_table(["uploads in a round", "select, no GIL", "select, GIL", "set_profiles"], rows))


if __name__ == "__main__":
    main()
