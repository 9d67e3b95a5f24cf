"""A Flower server with a top-32 attentive strategy. Runs in Flower's own virtual environment.

Everything is tuned in Flower's favor: `start_server` (deprecated, but far cheaper than SuperLink), raw
tensor bytes, a sketch instead of exact distances, preallocated matrices, and a blend that reads each
upload from memory once per round. Nothing is validated, hashed, stored or replicated.

With the encoding int8 it uses fedkin's format and blend kernel.

Usage: server.py PORT ENCODING CLIENT_COUNT PARAMETER_COUNT ROUND_COUNT. Prints JSON for each round.
"""

import json
import sys
import time

import flwr
import numba
import numpy as np
from flwr.common import FitIns, Parameters
from schemas import create_model_schema

from fedkin.attention.blend import blend_rows
from fedkin.protocol.int8 import BLOCK_BYTES, BLOCK_HEADER_BYTES, EXPONENT_BIAS, MAX_EXPONENT

NEIGHBOR_COUNT = 32
SKETCH_SIZE = 512
BLOCK_COLUMNS = 1024
WORKER_THREAD_COUNT = 8
ENCODED_BLOCK_COLUMNS = 4096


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


@numba.njit(fastmath=True)
def sketch_blocks(upload, signs, steps):
    """`signs` is 0 at the header bytes of each block."""
    sketch = np.zeros(SKETCH_SIZE, np.float32)
    for start in range(0, len(upload), BLOCK_BYTES):
        target, step = sketch[start % SKETCH_SIZE :], steps[np.uint8(upload[start])]
        levels, block_signs = upload[start:], signs[start:]
        for column in range(BLOCK_BYTES):
            target[column] += step * block_signs[column] * np.float32(levels[column])
    return sketch


class AttentiveStrategy(flwr.server.strategy.FedAvg):
    def __init__(self, client_count, value_count, dtype=np.float32):
        super().__init__(fraction_evaluate=0.0)
        self._value_count = value_count
        shape = (client_count, value_count + -value_count % SKETCH_SIZE)
        self._uploads = np.zeros(shape, dtype)
        self._models = np.zeros(shape, dtype)
        self._signs = np.random.default_rng(0).choice(np.float32([-1, 1]), shape[1])
        self._rows = {}

    def initialize_parameters(self, client_manager):
        client_manager.wait_for(len(self._uploads))
        self._rows = {client_id: row for row, client_id in enumerate(client_manager.all())}
        return Parameters([], "raw")

    def configure_fit(self, server_round, parameters, client_manager):
        self._start_times = time.process_time(), time.monotonic()
        models = self._models[:, : self._value_count]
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
            upload[: self._value_count] = np.frombuffer(result.parameters.tensors[0], upload.dtype)
            sketches[self._rows[client.cid]] = self.compute_sketch(upload)
        self.blend_models(*select_inputs(sketches))
        cpu_s, elapsed_s = np.subtract((time.process_time(), time.monotonic()), self._start_times)
        line = {"cpu_ms_per_sync": 1000 * cpu_s / len(results), "syncs_per_s": len(results) / elapsed_s}
        print(json.dumps(line), flush=True)
        return None, {}

    def compute_sketch(self, upload):
        return (upload * self._signs).reshape(-1, SKETCH_SIZE).sum(axis=0)

    def blend_models(self, inputs, weights):
        blend_uploads(self._uploads, inputs, weights, self._models)


class EncodedStrategy(AttentiveStrategy):
    def __init__(self, client_count, parameter_count):
        self._schema = create_model_schema("int8", parameter_count)
        super().__init__(client_count, self._schema.size_bytes, np.int8)
        self._signs.reshape(-1, BLOCK_BYTES)[:, :BLOCK_HEADER_BYTES] = 0
        self._steps = np.exp2(np.arange(MAX_EXPONENT + 1.0) - EXPONENT_BIAS).astype(np.float32)

    def compute_sketch(self, upload):
        return sketch_blocks(upload, self._signs, self._steps)

    def blend_models(self, inputs, weights):
        row_bytes, input_counts = self._uploads.shape[1], np.full(len(inputs), inputs.shape[1])
        sources = self._uploads.ctypes.data + row_bytes * inputs
        targets = self._models.ctypes.data + row_bytes * np.arange(len(inputs))
        for start in range(0, self._value_count, ENCODED_BLOCK_COLUMNS):
            size_bytes = min(ENCODED_BLOCK_COLUMNS, self._value_count - start)
            blend_rows(
                self._schema, start, size_bytes, sources + start, weights, input_counts, targets + start
            )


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
    strategy_type = {"float32": AttentiveStrategy, "int8": EncodedStrategy}[sys.argv.pop(2)]
    port, client_count, parameter_count, round_count = map(int, sys.argv[1:])
    server = flwr.server.Server(
        client_manager=flwr.server.SimpleClientManager(),
        strategy=strategy_type(client_count, parameter_count),
    )
    server.set_max_workers(WORKER_THREAD_COUNT)
    flwr.server.start_server(
        server_address=f"127.0.0.1:{port}", server=server, config=flwr.server.ServerConfig(round_count)
    )
