import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedkin.attention import Sketcher
from fedkin.attention.sketch import is_saturated
from fedkin.protocol.errors import InvalidUploadError
from fedkin.protocol.int8 import create_schema
from fedkin.protocol.schema import DTYPES, FLOAT_DTYPES, Schema, compute_digest


def compute_sketch(parameters):
    schema = Schema.from_parameters(parameters)
    initial = {name: np.zeros_like(value) for name, value in parameters.items()}
    return Sketcher(schema, schema.pack(initial)).compute_sketch(schema.pack(parameters).tobytes())


@settings(derandomize=True, deadline=None, max_examples=30)
@given(
    st.lists(st.tuples(st.sampled_from(sorted(FLOAT_DTYPES)), st.integers(1, 3000)), min_size=1, max_size=5)
)
def test_sketch_preserves_the_norm_over_all_float_dtypes(tensors):
    generator = np.random.default_rng(0)
    parameters = {
        f"tensor{index}": generator.standard_normal(size).astype(DTYPES[dtype])
        for index, (dtype, size) in enumerate(tensors)
    }
    expected = sum(np.square(value.astype(np.float64)).sum() for value in parameters.values())
    tolerance = 1e-5 if sum(size for _, size in tensors) <= 512 else 0.25
    assert np.square(compute_sketch(parameters)).sum() == pytest.approx(expected, rel=tolerance)


def test_one_column_of_a_matrix_with_the_sketch_width_does_not_collide():
    matrix = np.zeros((400, 512), np.float32)
    matrix[:, 7] = 1
    assert np.square(compute_sketch({"matrix": matrix})).sum() == pytest.approx(400, rel=0.25)


@pytest.mark.parametrize("name", ["bn1.running_var", "norm/moving_variance:0", "batch_stats/BatchNorm_0/var"])
def test_counters_masks_and_running_statistics_are_not_compared(name):
    trained = {"weight": np.arange(10, dtype=np.float32)}
    buffers = {name: np.full(4, 1e6, np.float32), "step": np.array(10**12), "mask": np.ones(3, np.bool_)}
    np.testing.assert_array_equal(compute_sketch(trained | buffers), compute_sketch(trained))


@pytest.mark.parametrize("value", [np.float32(1e30), np.float32(-3e38), np.float64(1.7e308)])
def test_huge_values_give_a_finite_saturated_sketch(value):
    sketch = compute_sketch({"values": np.full(5000, value)})
    assert np.isfinite(sketch).all() and is_saturated(sketch)


def test_large_values_that_cancel_in_the_projection_saturate_the_sketch():
    def create_values(entries):
        values = np.zeros(1024, np.float32)
        values[list(entries)] = list(entries.values())
        return {"values": values}

    first = compute_sketch(create_values({0: 1}))
    products = {index: float(first @ compute_sketch(create_values({index: 1}))) for index in range(512, 1024)}
    colliding_index = max(products, key=lambda index: abs(products[index]))
    values = create_values({0: 1e9, colliding_index: -1e9 * products[colliding_index], 5: 1})
    assert is_saturated(compute_sketch(values))


def create_mixed_upload(encoding):
    """Return a sketcher, its schema and a payload, with all float dtypes in compared and other tensors."""

    def create_parameters(multiplier):
        return {"step": np.array(7)} | {
            f"{dtype}.{name}": ((np.arange(size) * multiplier % 1009 - 504) / 97).astype(DTYPES[dtype])
            for dtype in FLOAT_DTYPES
            for name, size in (("bias", 3), ("running_mean", 40), ("weight", 1500))
        }

    declared = Schema.from_parameters(create_parameters(31))
    initial_payload = declared.pack(create_parameters(31))
    schema = create_schema(encoding, declared, initial_payload)
    return Sketcher(schema, initial_payload), schema, schema.encode(create_parameters(57), "client", 1)


@pytest.mark.parametrize(
    ("encoding", "digest"), [("float32", "1d65fe09e7160a2c"), ("int8", "786bf5027a3c3948")]
)
def test_sketch_has_the_bits_of_release_0_2_0(encoding, digest):
    """Stored profiles hold sketches, which are compared with those of new uploads."""
    sketcher, _, payload = create_mixed_upload(encoding)
    assert compute_digest(sketcher.validate_and_sketch(payload).tobytes())[:16] == digest


@pytest.mark.parametrize("encoding", ["float32", "int8"])
def test_batch_refuses_exactly_the_payloads_that_the_schema_refuses(encoding):
    sketcher, schema, valid_payload = create_mixed_upload(encoding)
    # Two bytes of 0xFF make a NaN in every float dtype, an invalid exponent, or nonzero padding.
    payloads = [valid_payload.copy() for _ in range(0, len(valid_payload), 14)]
    for index, payload in enumerate(payloads):
        payload[14 * index : 14 * index + 2] = 0xFF
    errors = set()
    for payload, result in zip(payloads, sketcher.validate_and_sketch_batch(payloads), strict=True):
        try:
            schema.check_finite(payload)
        except InvalidUploadError as error:
            assert isinstance(result, InvalidUploadError) and str(result) == str(error)
            errors.add(str(error))
        else:
            np.testing.assert_array_equal(result, sketcher.compute_sketch(payload))
    assert all(any(f"{dtype}.running_mean" in error for error in errors) for dtype in FLOAT_DTYPES)


def test_payload_of_another_size_is_refused():
    sketcher, _, payload = create_mixed_upload("float32")
    with pytest.raises(ValueError, match=f"payload has {len(payload) - 1} bytes"):
        sketcher.validate_and_sketch(payload[:-1])


@pytest.mark.parametrize("dtype", ["F16", "BF16"])
def test_int8_sketch_of_half_precision_statistics_that_are_not_adjacent(dtype):
    """The encoded layout joins the statistics into a range that is longer than any declared one."""
    names = [f"layer{index}.{name}" for index in range(40) for name in ("running_mean", "weight")]
    initial = {name: np.zeros(20_000, DTYPES[dtype]) for name in names}
    declared = Schema.from_parameters(initial)
    schema = create_schema("int8", declared, declared.pack(initial))
    payload = schema.encode({name: values + 1 for name, values in initial.items()}, "client", 1)
    sketcher = Sketcher(schema, declared.pack(initial))
    assert np.square(sketcher.validate_and_sketch(payload)).sum() == pytest.approx(40 * 20_000, rel=0.25)
    payload[-2:] = 0xFF
    with pytest.raises(InvalidUploadError, match=r"layer9\.running_mean"):
        sketcher.validate_and_sketch(payload)


def test_federations_of_one_architecture_share_a_projection_but_not_their_origin():
    payloads = [np.full(2000, value, np.float32).view(np.uint8) for value in (0, 1)]
    schema = Schema.from_parameters({"weights": np.zeros(2000, np.float32)})
    first, second = (Sketcher(schema, payload) for payload in payloads)
    encoded = Sketcher(create_schema("int8", schema, payloads[0]), payloads[0])
    assert first._projection is second._projection is not encoded._projection
    assert first.compute_sketch(payloads[1]).any()
    assert not second.compute_sketch(payloads[1]).any()
