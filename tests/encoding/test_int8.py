"""The encoding `int8` without a cluster: rounding, validation, the blend and the sketch."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedkin.attention.blend import blend_parameters, blend_range
from fedkin.attention.sketch import Sketcher, is_saturated
from fedkin.protocol.errors import InvalidUploadError
from fedkin.protocol.int8 import BLOCKS_PREFIX, MAX_EXPONENT, VALUES_PER_BLOCK, Int8Schema
from fedkin.protocol.reference_blend import blend_payloads
from fedkin.protocol.schema import DTYPES, FLOAT_DTYPES, FLOAT_LIMITS, Schema
from tests.attention.test_blend import stream_slices

SIZES = st.dictionaries(st.sampled_from([*DTYPES, "running_var"]), st.integers(0, 700))
STEP = 2.0**-6
"""Of a block whose largest difference is 1."""


def create_schema(initial):
    declared = Schema.from_parameters(initial)
    return Int8Schema(declared, declared.pack(initial))


def draw_parameters(generator, sizes, scale=1.0):
    return {
        name: (generator.normal(size=size) * scale).astype(DTYPES.get(name, np.float32))
        if name in FLOAT_DTYPES or name not in DTYPES
        else generator.integers(0, 100, size).astype(DTYPES[name])
        for name, size in sizes.items()
    }


def round_trip(schema, parameters, sequence=1):
    payload = schema.encode(parameters, "a", sequence)
    schema.check_finite(payload)
    return schema.decode(payload)


@settings(derandomize=True, deadline=None, max_examples=40)
@given(sizes=SIZES, scale=st.sampled_from([1e-3, 1, 1e3]), seed=st.integers(0, 1000))
def test_declared_tensors_return_within_one_step(sizes, scale, seed):
    generator = np.random.default_rng(seed)
    initial, parameters = (draw_parameters(generator, sizes | {"w": 130, "s": ()}, scale) for _ in range(2))
    schema = create_schema(initial)
    decoded = round_trip(schema, parameters)
    assert list(decoded) == list(schema.declared.offsets)
    for name, values in parameters.items():
        assert (decoded[name].dtype, decoded[name].shape) == (values.dtype, values.shape)
        if name not in {*FLOAT_DTYPES, "w", "s"}:
            np.testing.assert_array_equal(decoded[name], values)
        elif values.size:
            largest = np.abs(values.astype(float) - initial[name].astype(float)).max()
            tolerance = largest / 63 * (2 if values.itemsize == 2 else 1)
            assert np.abs(decoded[name].astype(float) - values.astype(float)).max() <= tolerance


@settings(derandomize=True, deadline=None, max_examples=60)
@given(
    sizes=SIZES,
    input_count=st.integers(1, 35),
    exponents=st.sampled_from([(0, 3), (0, MAX_EXPONENT), (85, 95), (MAX_EXPONENT - 1, MAX_EXPONENT)]),
    slice_size=st.sampled_from([64, 192, 4096]),
    seed=st.integers(0, 1000),
)
def test_every_slicing_of_any_valid_blocks_equals_the_reference(
    sizes, input_count, exponents, slice_size, seed
):
    generator = np.random.default_rng(seed)
    sizes |= {"w": 20 * VALUES_PER_BLOCK}
    schema = create_schema(draw_parameters(generator, sizes))
    payloads = [schema.encode(draw_parameters(generator, sizes), "a", index) for index in range(input_count)]
    (full_blocks,) = (tensor.blocks for tensor in schema.encoded_tensors if tensor.spec.name == "w")
    for blocks in map(schema.view_blocks, payloads):
        blocks[full_blocks] = generator.integers(0, 256, (20, 64))
        blocks[:, 0] = generator.integers(*exponents, len(blocks), endpoint=True)
    weights = generator.dirichlet(np.full(input_count, 0.3)).tolist()
    expected = blend_payloads(schema, payloads, weights)
    schema.check_finite(expected)
    schema.declared.check_finite(schema.declared.pack(schema.decode(expected)))

    padded = [np.pad(payload, (1, -len(payload) % slice_size))[1:] for payload in payloads]  # Unaligned.
    output = np.full(len(padded[0]), 0xFF, np.uint8)
    for start in range(0, len(output), slice_size):
        span = slice(start, start + slice_size)
        blend_range(schema, start, [payload[span] for payload in padded], weights, output[span])
    assert output.tobytes() == expected.tobytes().ljust(len(output), b"\0")
    assert stream_slices(schema, padded, weights, slice_size).tobytes() == output.tobytes()
    assert input_count > 1 or expected.tobytes() == payloads[0].tobytes()


def test_blend_of_equal_uploads_has_their_values():
    generator = np.random.default_rng(0)
    schema = create_schema(draw_parameters(generator, {"w": 100_000}))
    payload = schema.encode(draw_parameters(generator, {"w": 100_000}), "a", 1)
    model = blend_parameters(schema, [payload] * 33, generator.dirichlet(np.ones(33)).tolist())
    np.testing.assert_equal(schema.decode(model), schema.decode(payload))


def test_blend_is_within_one_step_of_the_weighted_sum():
    generator = np.random.default_rng(0)
    schema = create_schema(draw_parameters(generator, {"w": 100 * VALUES_PER_BLOCK}))
    uploads = [draw_parameters(generator, {"w": 100 * VALUES_PER_BLOCK}, 10.0**index) for index in range(5)]
    payloads = [schema.encode(upload, "a", 1) for upload in uploads]
    weights = [0.9, 0.09, 0.009, 0.0009, 0.0001]
    model = blend_parameters(schema, payloads, weights)
    exact = sum(
        weight * schema.decode(payload)["w"] for weight, payload in zip(weights, payloads, strict=True)
    )
    assert np.abs(schema.decode(model)["w"] - exact).max() < np.abs(exact).max() / 40


@settings(derandomize=True, deadline=None, max_examples=30)
@given(sizes=SIZES, seed=st.integers(0, 1000))
def test_sketch_equals_that_of_the_decoded_tensors(sizes, seed):
    generator = np.random.default_rng(seed)
    sizes = {name: size for name, size in sizes.items() if name not in ("F16", "BF16")} | {"w": 1 + 7 * seed}
    schema = create_schema(draw_parameters(generator, sizes))
    payload = schema.encode(draw_parameters(generator, sizes), "a", 1)
    decoded = schema.declared.pack(schema.decode(payload))
    expected = Sketcher(schema.declared, schema.initial_payload).compute_sketch(decoded)
    sketch = Sketcher(schema, schema.initial_payload).validate_and_sketch(payload)
    np.testing.assert_allclose(sketch, expected, atol=1e-4)


@pytest.mark.parametrize("dtype_name", sorted(FLOAT_DTYPES))
def test_huge_value_harms_only_its_block_and_stays_finite(dtype_name):
    huge = min(FLOAT_LIMITS[dtype_name], FLOAT_LIMITS["F32"])
    initial, values = np.zeros((2, 4 * VALUES_PER_BLOCK), DTYPES[dtype_name])
    values[:] = 0.5
    values[[0, 70, 71]], initial[70] = (huge, -huge, huge), huge
    schema = create_schema({"w": initial})
    decoded = round_trip(schema, {"w": values})["w"].astype(float)
    np.testing.assert_allclose(decoded[[0, 70, 71]], [huge, -huge, huge], rtol=0.04)
    assert np.isfinite(decoded).all() and (decoded[2 * VALUES_PER_BLOCK :] == 0.5).all()


def test_huge_upload_has_a_saturated_sketch():
    schema = create_schema({"w": np.zeros(1000, np.float32)})
    payload = schema.encode({"w": np.full(1000, 3e38, np.float32)}, "a", 1)
    assert is_saturated(Sketcher(schema, schema.initial_payload).validate_and_sketch(payload))


def test_non_negative_tensor_stays_non_negative_under_any_name():
    generator = np.random.default_rng(0)
    schema = create_schema({"spread": np.full(5000, 0.9, np.float32)})
    uploads = [{"spread": (generator.random(5000) ** 20).astype(np.float32)} for _ in range(3)]
    payloads = [schema.encode(upload, "a", index) for index, upload in enumerate(uploads)]
    for payload in [*payloads, blend_parameters(schema, payloads, [0.5, 0.3, 0.2])]:
        assert schema.decode(payload)["spread"].min() == 0
    negative = schema.encode({"spread": np.full(5000, -3, np.float32)}, "b", 1)
    assert schema.decode(blend_parameters(schema, [payloads[0], negative], [0.5, 0.5]))["spread"].max() < 0


def create_anchored_values(dtype=np.float32):
    """The first value of each block fixes its step at `STEP`."""
    values = np.zeros((40, VALUES_PER_BLOCK), dtype)
    values[:, 0] = 1.5
    return values


@pytest.mark.parametrize("update_steps", [0.1, 0.002])
@pytest.mark.parametrize("anchors", [[1.5], [0.8, 1.2]], ids=["constant step", "changing step"])
def test_updates_below_one_step_add_up_without_bias(update_steps, anchors):
    generator, values = np.random.default_rng(0), create_anchored_values()
    schema, sync_count = create_schema({"w": values * 0}), round(min(20 / update_steps, 2000))
    for sequence in range(sync_count):
        values += update_steps * STEP
        values[:, 0] = generator.choice(anchors, len(values))
        values = round_trip(schema, {"w": values}, sequence)["w"]
    progress, expected = values[:, 1:] / STEP, sync_count * update_steps
    assert progress.mean() == pytest.approx(expected, rel=0.03)
    assert progress.std() < 1.1 * expected**0.5


def test_updates_below_one_step_survive_blends_with_constant_weights():
    models = [{"w": create_anchored_values()}] * 4
    schema, update = create_schema({"w": models[0]["w"] * 0}), (models[0]["w"] == 0) * np.float32(STEP / 20)
    for sequence in range(400):
        payloads = [
            schema.encode({"w": model["w"] + update}, str(index), sequence)
            for index, model in enumerate(models)
        ]
        blends = [
            blend_parameters(schema, payloads[index:] + payloads[:index], [0.25] * 4) for index in range(4)
        ]
        models = list(map(schema.decode, blends))
    progress = models[0]["w"][:, 1:] / STEP
    assert abs(progress.mean() - 20) < 0.3 and progress.std() < 4


@pytest.mark.parametrize("dtype_name", sorted(FLOAT_DTYPES))
def test_unchanged_parameters_do_not_drift(dtype_name):
    generator = np.random.default_rng(0)
    schema = create_schema(draw_parameters(generator, {dtype_name: 2000}))
    parameters = first = round_trip(schema, draw_parameters(generator, {dtype_name: 2000}))
    for sequence in range(1000):
        parameters = round_trip(schema, parameters, sequence)
    assert (parameters[dtype_name] != first[dtype_name]).mean() < 0.02


@pytest.mark.parametrize(("change", "minimum"), [(0.1, 0), (1e-4, -np.inf)], ids=["clipped", "small"])
def test_unchanged_values_are_exact(change, minimum):
    generator = np.random.default_rng(0)
    initial = np.maximum(generator.standard_normal(100_000, np.float32), np.float32(minimum))
    trained = initial + np.float32(change) * generator.standard_normal(100_000, np.float32)
    trained = np.maximum(trained, np.float32(minimum))
    schema = create_schema({"w": initial})
    first = round_trip(schema, {"w": trained})
    for sequence in range(20):
        np.testing.assert_array_equal(round_trip(schema, first, sequence)["w"], first["w"])


def test_rounding_depends_only_on_client_and_sequence():
    generator = np.random.default_rng(0)
    initial, parameters = (draw_parameters(generator, {"w": 500}) for _ in range(2))
    keys = [("a", 1), ("a", 1), ("a", 2), ("b", 1)]
    payloads = [create_schema(initial).encode(parameters, *key).tobytes() for key in keys]
    assert payloads[0] == payloads[1] and len(set(payloads)) == 3


@pytest.mark.parametrize(
    ("name", "value", "message"),
    [
        ("F32", np.nan, "'F32' contains NaN"),
        ("F16", np.inf, "'F16' contains NaN"),
        ("running_var", np.nan, "'running_var' contains NaN"),
        ("F64", 1e300, "'F64' differs from its initial value by 1e"),
    ],
)
def test_values_that_cannot_be_encoded_are_refused(name, value, message):
    parameters = draw_parameters(
        np.random.default_rng(0), dict.fromkeys(["F32", "F16", "F64", "running_var"], 99)
    )
    schema = create_schema(parameters)
    parameters[name][70] = value
    with pytest.raises(InvalidUploadError, match=message):
        schema.encode(parameters, "a", 1)


def test_reserved_tensor_name_is_refused():
    with pytest.raises(InvalidUploadError, match="reserved"):
        create_schema({BLOCKS_PREFIX + "w": np.zeros(3)})
