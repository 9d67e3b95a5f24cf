"""The cost of a sync with 33 inputs before, during and after a fleet's change to a larger shape.

python -m experiments.lifecycle.mixed_shapes [NODE_COUNT]
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import psutil

from fedkin.testing import LocalCluster

CLIENT_COUNT, THREAD_COUNT, ROUND_COUNT = 64, 4, 6
UNIFORM_WEIGHTS = {"weighting_rule": "fedamp", "rule_parameters": {"sigma": 1e9, "alpha": 1e9 / 33}}
SIZES = ({"embedding": 150_000, "output": 50_000}, {"embedding": 165_000, "head": 5_000, "output": 50_000})
generator = np.random.default_rng(0)


def draw_parameters(shape_index, scale):
    """The added values are small, so that the nearest neighbors have both shapes."""
    parameters = {
        name: generator.standard_normal(size, np.float32) * scale for name, size in SIZES[shape_index].items()
    }
    for name, array in parameters.items():
        array[SIZES[0].get(name, 0) :] /= 100
    return parameters


with (
    LocalCluster(int(sys.argv[1]) if sys.argv[1:] else 5) as cluster,
    ThreadPoolExecutor(THREAD_COUNT) as executor,
):
    cluster.create_federation("f", draw_parameters(0, 0), encoding="int8", **UNIFORM_WEIGHTS)
    clients = [cluster.create_client("f", f"store-{index}") for index in range(CLIENT_COUNT)]
    nodes = [psutil.Process(cluster.get_node_pid(index)) for index in range(len(cluster.configs))]

    def measure_sync(client, parameters):
        start_time = time.perf_counter()
        client.sync(parameters)
        return time.perf_counter() - start_time

    for label, new_fraction in ("before", 0), ("half", 0.5), ("after", 1):
        if new_fraction:
            cluster.admin.extend_federation("f", draw_parameters(1, 0))
        uploads = [draw_parameters(index < new_fraction * CLIENT_COUNT, 1) for index in range(CLIENT_COUNT)]
        list(executor.map(measure_sync, clients, uploads))
        start_s = sum(sum(node.cpu_times()[:2]) for node in nodes)
        durations_s = [
            each for _ in range(ROUND_COUNT) for each in executor.map(measure_sync, clients, uploads)
        ]
        cpu_s = (sum(sum(node.cpu_times()[:2]) for node in nodes) - start_s) / len(durations_s)
        print(
            f"{label}: {1000 * cpu_s:.1f} ms of node CPU, median {1000 * np.median(durations_s):.0f} ms",
            flush=True,
        )
