"""CPU time and recall of attention on generated sketches, on one core.

    python -m experiments.weighting.search_speed CLIENT_COUNT [clustered|continuous|alike ...]

Each client uploads its true position plus fresh noise, three times. Recall is measured on the positions,
since the nearest noisy sketches among equal clients are arbitrary: it is the share of the neighbor weight
on the own type (clustered; the probed clients are of types with 10 members)
or on the nearest 1% of the fleet (continuous).
"""

import argparse
import time

import numpy as np

from fedkin.attention import SKETCH_SIZE, Attention, Sketcher, compile_attention_kernels
from fedkin.attention.search import SearchLimits
from fedkin.protocol.messages import FederationSettings
from fedkin.protocol.schema import Schema

SAMPLE_COUNT = 200
RARE_TYPE_SIZE = 10


def create_positions(layout, count, generator):
    if layout == "continuous":
        positions = generator.uniform(-3, 3, (count, 2)) @ generator.standard_normal((2, SKETCH_SIZE))
    elif layout == "clustered":  # 20 large types, and 10% of the clients in rare types.
        indexes = generator.permutation(count)
        types = np.where(indexes < count // 10, 20 + indexes // RARE_TYPE_SIZE, indexes % 20)
        positions = generator.standard_normal((types.max() + 1, SKETCH_SIZE))[types]
        return positions.astype(np.float32), np.flatnonzero(types >= 20)
    else:
        positions = np.ones((count, SKETCH_SIZE))
    return positions.astype(np.float32), np.arange(count)


def measure_recall(attention, positions, clients, generator):
    """Describe the mean recall and the mean number of neighbors."""
    recalls, neighbor_counts = [], []
    norms = np.einsum("cd,cd->c", positions, positions)
    for client in clients.tolist():
        sketch = positions[client] + 0.3 * generator.standard_normal(SKETCH_SIZE, np.float32)
        neighbors, weights, *_ = attention.select_neighbors(client, sketch)
        true_distances = norms + norms[client] - 2 * (positions @ positions[client])
        is_typed = np.count_nonzero(true_distances < 0.01) >= RARE_TYPE_SIZE
        limit = 0.01 if is_typed else np.quantile(true_distances, 0.01)
        shares = np.array(weights[1:]) / max(sum(weights[1:]), 1e-9)
        recalls.append(shares @ (true_distances[neighbors] <= limit))
        neighbor_counts.append(len(neighbors))
    return f"{np.mean(recalls):.2f} on {np.mean(neighbor_counts):.0f} neighbors"


def measure_layout(layout, count, sketcher):
    generator = np.random.default_rng(0)
    positions, probed_clients = create_positions(layout, count, generator)
    probed_clients = generator.choice(probed_clients, min(SAMPLE_COUNT, len(probed_clients)), replace=False)
    attention = Attention(FederationSettings(), sketcher)
    profiles, ordinal = {}, 0
    for pass_number in (1, 2, 3):
        times = []
        for client in generator.permutation(count).tolist():
            sketch = positions[client] + 0.3 * generator.standard_normal(SKETCH_SIZE, np.float32)
            ordinal += 1
            start = time.thread_time()
            profiles[client] = attention.select_neighbors(client, sketch).profile
            middle = time.thread_time()
            attention.set_profile(client, profiles[client], ordinal)
            times.append((middle - start, time.thread_time() - middle))
        select_us, set_us = 1e6 * np.array(times).T
        recall = measure_recall(attention, positions, probed_clients, generator)
        print(
            f"{layout} pass {pass_number}: select_neighbors p50 {np.median(select_us):.0f} us, "
            f"p99 {np.quantile(select_us, 0.99):.0f} us; set_profile p50 {np.median(set_us):.0f} us, "
            f"max {set_us.max():.0f} us; recall {recall}",
            flush=True,
        )
    attention.search_limits = SearchLimits(full_comparison_count=count)
    print(
        f"{layout} full comparison: recall {measure_recall(attention, positions, probed_clients, generator)}"
    )
    start = time.thread_time()
    restarted = Attention(FederationSettings(), sketcher)
    for client in range(count):
        restarted.set_profile(client, profiles[client], client + 1)
    print(f"{layout} restart: {time.thread_time() - start:.2f} s", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("client_count", type=int)
    parser.add_argument("layouts", nargs="*", default=["clustered", "continuous", "alike"])
    options = parser.parse_args()
    compile_attention_kernels()
    parameters = {"values": np.random.default_rng(0).standard_normal(200_000, np.float32)}
    schema = Schema.from_parameters(parameters)
    payload = schema.pack(parameters)
    sketcher = Sketcher(schema, payload)
    start = time.thread_time()
    for _ in range(1000):
        sketcher.compute_sketch(payload)
    print(f"sketch of 200,000 parameters: {1000 * (time.thread_time() - start):.0f} us")
    for layout in options.layouts:
        measure_layout(layout, options.client_count, sketcher)


if __name__ == "__main__":
    main()
