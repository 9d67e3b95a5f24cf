"""The content coding `fedkin-difference`."""

import tracemalloc

import numpy as np
import pytest
import zstandard

from fedkin.protocol.differences import Base, DifferenceDeclinedError, decode_difference, encode_difference
from fedkin.protocol.int8 import create_schema
from fedkin.protocol.schema import Schema, compute_digest, get_payload_start
from tests.fuzz.link_targets import create_base, create_difference


@pytest.mark.parametrize("encoding", ["float32", "int8"])
def test_any_bytes_are_rebuilt_from_any_base(encoding):
    generator, schema = np.random.default_rng(0), create_base(encoding).schema
    for _ in range(300):
        base, payload = generator.integers(256, size=(2, schema.size_bytes), dtype=np.uint8)
        base = Base(schema, 1, compute_digest(base), base)
        difference = encode_difference(base, schema.header, payload)
        assert decode_difference(base, difference) == schema.header + payload.tobytes()


def test_levels_are_predicted_across_a_change_of_the_exponent():
    values = np.random.default_rng(0).uniform(-1, 1, (1000, 62)).astype(np.float32)
    declared = Schema.from_parameters({"w": values})
    schema = create_schema("int8", declared, declared.pack({"w": 0 * values}))
    base = Base(schema, 1, "", schema.encode({"w": values}, "a", 1))
    values[:, 0] = 3
    assert len(encode_difference(base, schema.header, schema.encode({"w": values}, "a", 2))) < 0.25 * 64_000


def test_wrong_base_is_detected():
    base = create_base("int8")
    with pytest.raises(DifferenceDeclinedError, match="digest"):
        decode_difference(base._replace(payload=base.payload + 1), create_difference(base))


@pytest.mark.parametrize("declares_size", [True, False])
@pytest.mark.parametrize("section", ["header", "residuals"])
def test_oversized_frame_is_refused_before_it_is_allocated(section, declares_size):
    base = create_base("float32")
    frame = zstandard.ZstdCompressor(write_content_size=declares_size).compress(bytes(64 * 2**20))
    start = get_payload_start(valid := create_difference(base))
    bodies = {
        "header": len(frame).to_bytes(8, "little") + frame + valid[start:],
        "residuals": valid[: start + 32] + frame,
    }
    tracemalloc.start()
    try:
        with pytest.raises(DifferenceDeclinedError, match="declares"):
            decode_difference(base, bodies[section])
        assert tracemalloc.get_traced_memory()[1] < 16 * 2**20
    finally:
        tracemalloc.stop()
