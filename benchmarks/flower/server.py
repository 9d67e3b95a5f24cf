"""A Flower server with a top-32 attentive strategy. Runs in Flower's own virtual environment.

Everything is tuned in Flower's favor: `start_server` (deprecated, but far cheaper than SuperLink), raw
tensor bytes, a sketch instead of exact distances, preallocated matrices, and a blend that reads each
upload from memory once per round. Nothing is validated, hashed, stored or replicated.

Usage: server.py PORT CLIENT_COUNT PARAMETER_COUNT ROUND_COUNT. Prints one line of JSON for each round.
"""

import json
import sys
import time

import flwr
import numba
import numpy as np
from flwr.common import FitIns, Parameters

NEIGHBOR_COUNT = 32
SKETCH_SIZE = 512
BLOCK_COLUMNS = 1024
WORKER_THREAD_COUNT = 8


@numba.njit(fastmath=True)
def blend_uploads(uploads, inputs, weights, models):
    """Work on one block of columns at a time, so that neighbors are read from the CPU cache."""
    for start in range(0, uploads.shape[1], BLOCK_COLUMNS):
        for client in range(len(uploads)):
            target = models[client][start : start + BLOCK_COLUMNS]
            target[:] = 0
            for rank in range(inputs.shape[1]):
                source = uploads[inputs[client, rank]][start : start + BLOCK_COLUMNS]
                weight = weights[client, rank]
                for column in range(len(target)):
                    target[column] += weight * source[column]


class AttentiveStrategy(flwr.server.strategy.FedAvg):
    def __init__(self, client_count, parameter_count):
        super().__init__(fraction_evaluate=0.0)
        self._parameter_count = parameter_count
        shape = (client_count, parameter_count + -parameter_count % SKETCH_SIZE)
        self._uploads = np.zeros(shape, np.float32)
        self._models = np.zeros(shape, np.float32)
        self._signs = np.random.default_rng(0).choice(np.float32([-1, 1]), shape[1])
        self._rows = {}

    def initialize_parameters(self, client_manager):
        client_manager.wait_for(len(self._uploads))
        self._rows = {client_id: row for row, client_id in enumerate(client_manager.all())}
        return Parameters([], "raw")

    def configure_fit(self, server_round, parameters, client_manager):
        self._start_times = time.process_time(), time.monotonic()
        models = self._models[:, : self._parameter_count]
        return [
            (client, FitIns(Parameters([models[self._rows[client_id]].tobytes()], "raw"), {}))
            for client_id, client in client_manager.all().items()
        ]

    def aggregate_fit(self, server_round, results, failures):
        if failures:
            raise RuntimeError(f"{len(failures)} clients failed in round {server_round}")
        sketches = np.empty((len(results), SKETCH_SIZE), np.float32)
        for client, result in results:
            upload = self._uploads[self._rows[client.cid]]
            upload[: self._parameter_count] = np.frombuffer(result.parameters.tensors[0], np.float32)
            sketches[self._rows[client.cid]] = (upload * self._signs).reshape(-1, SKETCH_SIZE).sum(axis=0)
        blend_uploads(self._uploads, *select_inputs(sketches), self._models)
        cpu_s, elapsed_s = np.subtract((time.process_time(), time.monotonic()), self._start_times)
        line = {"cpu_ms_per_sync": 1000 * cpu_s / len(results), "syncs_per_s": len(results) / elapsed_s}
        print(json.dumps(line), flush=True)
        return None, {}


def select_inputs(sketches):
    """Return each client's nearest rows, itself included, and their weights."""
    norms = np.square(sketches).sum(axis=1)
    distances = np.maximum(norms[:, None] + norms - 2 * sketches @ sketches.T, 0)
    inputs = np.argsort(distances, axis=1)[:, : NEIGHBOR_COUNT + 1].copy()
    nearest = np.take_along_axis(distances, inputs, axis=1)
    scales = nearest[:, 3]
    weights = np.exp(-3 * np.maximum(0, nearest / np.sqrt(scales[:, None] * scales[inputs]) - 1))
    return inputs, weights / weights.sum(axis=1, keepdims=True)


if __name__ == "__main__":
    port, client_count, parameter_count, round_count = map(int, sys.argv[1:])
    server = flwr.server.Server(
        client_manager=flwr.server.SimpleClientManager(),
        strategy=AttentiveStrategy(client_count, parameter_count),
    )
    server.set_max_workers(WORKER_THREAD_COUNT)
    flwr.server.start_server(
        server_address=f"127.0.0.1:{port}", server=server, config=flwr.server.ServerConfig(round_count)
    )
