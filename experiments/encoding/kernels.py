"""Times the encoder, the decoder, validation with the sketch, and the blend, on 200,000 parameters.

python -m experiments.encoding.kernels
NUMBA_CPU_NAME=haswell NUMBA_CPU_FEATURES= python -m experiments.encoding.kernels   # AVX2 only
"""

import argparse
import functools
import statistics
import time

import numba
import numpy as np

from fedkin.attention.blend import blend_rows
from fedkin.attention.sketch import Sketcher
from fedkin.compiled.vectors import fill_vector, load_vector, prefetch_line, reduce_maximum
from fedkin.protocol.int8 import create_schema
from fedkin.protocol.schema import Schema

INPUT_COUNT = 33
ROW_COUNT = 4
POOL_BYTES = 2**30
REPETITION_COUNT = 60


@numba.njit
def read_inputs(addresses, size_bytes, stream_count, prefetch_distance):
    """The roofline: load the same bytes and do nearly nothing."""
    total = fill_vector(0, np.int8)
    for row in addresses:
        for first in range(0, len(row), stream_count):
            for offset in range(0, size_bytes, 64):
                for index in range(first, first + stream_count):
                    prefetch_line(np.intp(row[index]) + offset + prefetch_distance)
                    total = total ^ load_vector(np.intp(row[index]) + offset, np.int8)
    return reduce_maximum(total)


def measure_us(functions, create_argument=lambda: None):
    """Return the median CPU time of each function. They alternate, so that all see the same machine."""
    durations = {name: [] for name in functions}
    for _ in range(REPETITION_COUNT):
        for name, function in functions.items():
            argument = create_argument()
            start_s = time.thread_time()
            function(argument)
            durations[name].append(1e6 * (time.thread_time() - start_s))
    return {name: statistics.median(values) for name, values in durations.items()}


def measure_blend(schema, pool, node_count, generator):
    size_bytes = schema.size_bytes // node_count // 64 * 64
    outputs = np.zeros((ROW_COUNT, size_bytes), np.uint8)
    output_addresses = np.array([output.ctypes.data for output in outputs], np.uintp)
    weights, counts = generator.dirichlet(np.ones(INPUT_COUNT), ROW_COUNT), np.full(ROW_COUNT, INPUT_COUNT)

    def draw_addresses(payload_count):
        rows = generator.integers(payload_count, size=weights.shape)
        return (pool.ctypes.data + rows * pool.strides[0]).astype(np.uintp)

    def blend_inputs(addresses):
        blend_rows(schema, 0, size_bytes, addresses, weights, counts, output_addresses)

    functions = {
        "blend": blend_inputs,
        "read 11 streams": lambda addresses: read_inputs(addresses, size_bytes, 11, 0),
        "read 33 with prefetch": lambda addresses: read_inputs(addresses, size_bytes, 33, 512),
    }
    durations = measure_us(functions, functools.partial(draw_addresses, len(pool)))
    durations |= measure_us({"blend of cached inputs": blend_inputs}, functools.partial(draw_addresses, 1))
    print(
        f"  1/{node_count} of a model, us:", {name: round(us / ROW_COUNT) for name, us in durations.items()}
    )


def measure_encoding(encoding):
    generator = np.random.default_rng(0)
    initial, parameters = (
        {f"layer{index}": generator.standard_normal(25_000, np.float32) for index in range(8)}
        for _ in range(2)
    )
    declared = Schema.from_parameters(initial)
    schema = create_schema(encoding, declared, declared.pack(initial))
    sketcher, payload = Sketcher(schema, declared.pack(initial)), schema.encode(parameters, "a", 1)
    functions = {
        "encode": lambda _: schema.encode(parameters, "a", 1),
        "decode": lambda _: schema.decode(payload),
        "validate": lambda _: schema.check_finite(payload),
        "validate and sketch": lambda _: sketcher.validate_and_sketch(payload),
    }
    print(
        f"{encoding}, {schema.size_bytes} bytes, us:",
        {name: round(us) for name, us in measure_us(functions).items()},
    )
    buffer = np.empty(POOL_BYTES, np.uint8)
    buffer = buffer[-buffer.ctypes.data % 64 :]
    stride = len(payload) | 64  # An odd number of cache lines spreads the inputs over all L1 sets.
    pool = buffer[: len(buffer) // stride * stride].reshape(-1, stride)
    pool[:, : len(payload)] = payload
    for node_count in (15, 5, 1):
        measure_blend(schema, pool, node_count, generator)


if __name__ == "__main__":
    argparse.ArgumentParser(description=__doc__).parse_args()
    measure_encoding("float32")
    measure_encoding("int8")
