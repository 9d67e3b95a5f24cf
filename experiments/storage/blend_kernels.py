"""Times variants of the blend kernel on inputs that are not in any CPU cache.

Usage: python experiments/storage/blend_kernels.py
"""

import argparse
import email
import pprint
import time
import tomllib
import urllib.parse

import numba
import numpy as np
from llvmlite import ir
from numba.core import cgutils
from numba.extending import intrinsic

from fedkin.attention.blend import blend_range
from fedkin.compiled.vectors import convert_to_pointer
from fedkin.protocol.schema import Schema

INPUT_COUNT = 33
POOL_BYTES = 2**30
SIZES = (53_376, 160_000, 800_000)
WEIGHTS = [1 / INPUT_COUNT] * INPUT_COUNT


def compile_kernel(stream_count: int, block_elements: int, accumulator: str):
    """Return a kernel that reads `stream_count` inputs per pass over a block."""
    reads_only = accumulator == "read"
    dtype, sum_type = ("np.uint32", "np.uint32") if reads_only else ("np.float32", f"np.{accumulator}")
    lines = [
        "def kernel(addresses, weights, output):",
        f"    sums = np.empty({block_elements}, {sum_type})",
        f"    for start in range(0, len(output), {block_elements}):",
        f"        count = min({block_elements}, len(output) - start)",
        "        sums[:count] = 0",
    ]
    for first in range(0, INPUT_COUNT, stream_count):
        group = range(first, min(first + stream_count, INPUT_COUNT))
        for j in group:
            lines.append(f"        x{j} = numba.carray(cast(addresses[{j}] + 4 * start), count, {dtype})")
            lines.append(f"        w{j} = {sum_type}(weights[{j}])")
        terms = "".join(f" ^ x{j}[i]" if reads_only else f" + w{j} * x{j}[i]" for j in group)
        lines += ["        for i in range(count):", f"            sums[i] = sums[i]{terms}"]
    lines += [
        "        block = output[start : start + count]",
        "        for i in range(count):",
        "            block[i] = sums[i]",
    ]
    namespace = {"np": np, "numba": numba, "cast": convert_to_pointer}
    exec("\n".join(lines), namespace)
    return numba.njit(namespace["kernel"])


def compile_prefetching_kernel(stream_count: int, distance_bytes: int, locality: int):
    """Return a kernel with explicit 32-element vectors that prefetches ahead. `locality` 0 is prefetchnta."""
    width, block_elements = 32, 2048

    @intrinsic
    def add_vector(typing_context, sums_address, address, weight):
        def generate_code(context, builder, signature, arguments):
            int32, byte_pointer = ir.IntType(32), ir.IntType(8).as_pointer()
            floats, doubles = ir.VectorType(ir.FloatType(), width), ir.VectorType(ir.DoubleType(), width)
            prefetch_type = ir.FunctionType(ir.VoidType(), [byte_pointer, int32, int32, int32])
            prefetch = cgutils.get_or_insert_function(builder.module, prefetch_type, "llvm.prefetch.p0")
            for line_offset in range(0, 4 * width, 64):
                line = builder.add(arguments[1], arguments[1].type(distance_bytes + line_offset))
                builder.call(
                    prefetch, [builder.inttoptr(line, byte_pointer), int32(0), int32(locality), int32(1)]
                )
            values = builder.load(builder.inttoptr(arguments[1], floats.as_pointer()), align=1)
            first = builder.insert_element(doubles(ir.Undefined), arguments[2], int32(0))
            weights = builder.shuffle_vector(first, first, ir.VectorType(int32, width)([0] * width))
            sums = builder.inttoptr(arguments[0], doubles.as_pointer())
            product = builder.fmul(builder.fpext(values, doubles), weights)
            builder.store(builder.fadd(builder.load(sums, align=8), product), sums, align=8)
            return context.get_dummy_value()

        return numba.void(sums_address, address, weight), generate_code

    @numba.njit
    def kernel(addresses, weights, output):
        sums = np.empty(block_elements)
        sums_address = np.int64(sums.ctypes.data)
        size = len(output) // width * width
        for start in range(0, size, block_elements):
            count = min(block_elements, size - start)
            sums[:count] = 0
            for first in range(0, len(addresses), stream_count):
                for i in range(0, count, width):
                    for j in range(first, min(first + stream_count, len(addresses))):
                        add_vector(sums_address + 8 * i, addresses[j] + 4 * (start + i), weights[j])
            block = output[start : start + count]
            for i in range(count):
                block[i] = sums[i]

    return kernel


def blend_with_numpy(inputs, output):
    sums = np.zeros(len(output) // 4)
    for weight, data in zip(WEIGHTS, inputs, strict=True):
        sums += np.multiply(data.view(np.float32), weight, dtype=np.float64)
    output.view(np.float32)[:] = sums


def run_interpreter_work() -> None:
    """Run a variety of Python code, whose duration shows how much of the cache a kernel has evicted."""
    tomllib.loads("a = 1\nb = [1.5, 'x']\n[c]\nd = 2020-01-01")
    email.message_from_string("Host: a\nContent-Type: text/plain\n\nbody").as_string()
    pprint.pformat({"a": [1, 2], "b": urllib.parse.urlencode({"c": "d e"})}, width=10)


def main() -> None:
    schema = Schema.from_parameters({"weights": np.zeros(200_000, np.float32)})
    weights = np.array(WEIGHTS)
    variants = {
        "product": lambda inputs, _, output: blend_range(schema, 0, inputs, WEIGHTS, output),
        "nothing": lambda *_: None,
        "NumPy, float64": lambda inputs, _, output: blend_with_numpy(inputs, output),
    }
    shapes = [(1, 4096), (4, 4096), (8, 4096), (11, 4096), (17, 4096)]
    shapes = [*((*shape, "float64") for shape in shapes), (8, 4096, "float32"), (8, 65536, "read")]
    kernels = {"{} streams, block {}, {}".format(*shape): compile_kernel(*shape) for shape in shapes}
    for shape in [(1, 8192, 3), (11, 1024, 3), (11, 1024, 0), (33, 256, 3), (33, 256, 0), (33, 512, 0)]:
        kernels["{} streams, prefetch {}, locality {}".format(*shape)] = compile_prefetching_kernel(*shape)
    for name, kernel in kernels.items():
        variants[name] = lambda _, addresses, output, run=kernel: run(addresses, weights, output.view("f4"))
    generator = np.random.default_rng(0)
    rows = {name: [] for name in variants}
    for size in SIZES:
        pool = [np.ones(size // 4, np.float32).view(np.uint8) for _ in range(min(20_000, POOL_BYTES // size))]
        output = np.empty(size, np.uint8)
        durations = {name: [] for name in variants}
        for _ in range(100):
            for name, run in variants.items():
                inputs = [pool[index] for index in generator.integers(len(pool), size=INPUT_COUNT)]
                addresses = np.array([data.ctypes.data for data in inputs])
                start = time.perf_counter()
                run(inputs, addresses, output)
                middle = time.perf_counter()
                run_interpreter_work()
                durations[name].append((middle - start, time.perf_counter() - middle))
        for name, values in durations.items():
            rows[name].append("{:.0f}+{:.0f}".format(*1e6 * np.median(values, axis=0)))
    print(f"median us of kernel + following Python code, {INPUT_COUNT} inputs of {SIZES} bytes")
    for name, row in rows.items():
        print(f"{name}: {' '.join(row)}")


if __name__ == "__main__":
    argparse.ArgumentParser(description=__doc__).parse_args()
    main()
