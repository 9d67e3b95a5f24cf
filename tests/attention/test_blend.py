import ml_dtypes
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedkin.attention.blend import blend_parameters, blend_range, blend_rows, blend_stream
from fedkin.compiled.memory import get_address
from fedkin.ledger.placement.grid import get_grid
from fedkin.protocol.schema import DTYPES, FLOAT_DTYPES, Schema
from fedkin.server.holder.codec import FragmentCodec


def create_parameters(generator, sizes):
    parameters = {
        name: (generator.normal(size=size) * 50).astype(np.int64 if name not in FLOAT_DTYPES else np.float64)
        for name, size in sizes.items()
    }
    return {name: values.astype(DTYPES[name]) for name, values in parameters.items()}


def stream_slices(schema, padded, weights, slice_size):
    output = np.full(len(padded[0]), 0xFF, np.uint8)
    for start in range(0, len(output), slice_size):
        addresses = (get_address(payload) + start for payload in padded)
        blend_stream(schema, start, addresses, np.array(weights), output[start : start + slice_size])
    return output


def blend_reference(models, weights):
    result = dict(models[0])
    for name in FLOAT_DTYPES & result.keys():
        total = weights[0] * models[0][name].astype(np.float64)
        for model, weight in zip(models[1:], weights[1:], strict=True):
            total = total + weight * model[name].astype(np.float64)
        result[name] = (total if name == "F64" else total.astype(np.float32)).astype(DTYPES[name])
    return result


@settings(derandomize=True, deadline=None, max_examples=60)
@given(
    sizes=st.dictionaries(st.sampled_from(list(DTYPES)), st.integers(0, 300)),
    float_size=st.sampled_from([1, 17, 4096, 40_001]),
    input_count=st.integers(1, 35),
    node_count=st.sampled_from([1, 3, 5, 15, 31]),
    seed=st.integers(0, 1000),
)
def test_every_slicing_equals_the_reference_bit_for_bit(sizes, float_size, input_count, node_count, seed):
    generator = np.random.default_rng(seed)
    models = [create_parameters(generator, sizes | {"F32": float_size}) for _ in range(input_count)]
    weights = generator.dirichlet(np.ones(input_count)).tolist()
    schema = Schema.from_parameters(models[0])
    payloads = [schema.pack(model) for model in models]
    expected = schema.pack(blend_reference(models, weights)).tobytes()

    assert (
        blend_parameters(schema, [payload.tobytes() for payload in payloads], weights).tobytes() == expected
    )

    codec = FragmentCodec(get_grid(node_count), schema.size_bytes)
    finest_size = 64 * -(-schema.size_bytes // (64 * node_count))
    for slice_size, slice_count in ((codec.slice_size, codec.grid.slice_count), (finest_size, node_count)):
        padded = [np.pad(payload, (0, slice_count * slice_size - len(payload))) for payload in payloads]
        output = np.full(len(padded[0]), 0xFF, np.uint8)
        for start in range(0, len(output), slice_size):
            span = slice(start, start + slice_size)
            blend_range(schema, start, [payload[span] for payload in padded], weights, output[span])
        assert output.tobytes() == expected.ljust(len(output), b"\0")
        assert stream_slices(schema, padded, weights, slice_size).tobytes() == output.tobytes()


@pytest.mark.parametrize("dtype_name", sorted(FLOAT_DTYPES))
def test_extreme_values_stay_finite_and_a_single_input_is_unchanged(dtype_name):
    info = ml_dtypes.finfo(DTYPES[dtype_name])
    values = np.array([info.max, info.min, info.smallest_subnormal, -0.0], DTYPES[dtype_name])
    schema = Schema.from_parameters({"weights": values})
    payload = schema.pack({"weights": values})

    assert blend_parameters(schema, [payload], [1.0]).tobytes() == payload.tobytes()
    blended = blend_parameters(schema, [payload] * 3, [0.34] * 3)
    for weights, expected in ([1.0], payload), ([0.34] * 3, blended):
        assert stream_slices(schema, [payload] * len(weights), weights, 64).tobytes() == expected.tobytes()
    assert schema.unpack(blended)["weights"][:2].tolist() == values[:2].tolist()


def test_unaligned_inputs_are_blended():
    values = np.arange(1000, dtype=np.float32)
    schema = Schema.from_parameters({"weights": values})
    unaligned = np.frombuffer(b"x" + values.tobytes(), np.uint8)[1:]
    assert blend_parameters(schema, [unaligned] * 4, [0.25] * 4).tobytes() == values.tobytes()


def test_inputs_that_do_not_match_the_output_are_rejected():
    schema = Schema.from_parameters({"weights": np.zeros(16, np.float32)})
    output = np.empty(64, np.uint8)
    with pytest.raises(ValueError, match=r"inputs have \[32, 64\] bytes, expected 64"):
        blend_range(schema, 0, [np.zeros(64, np.uint8), np.zeros(32, np.uint8)], [0.5, 0.5], output)
    with pytest.raises(ValueError, match="1 inputs and 2 weights"):
        blend_range(schema, 0, [np.zeros(64, np.uint8)], [0.5, 0.5], output)
    with pytest.raises(TypeError):
        blend_range(schema, 0, [np.zeros(128, np.uint8)[::2]], [1.0], output)


@pytest.mark.parametrize("dtype_name", ["F16", "BF16"])
def test_every_16_bit_value_is_rounded_like_numpy(dtype_name):
    values = np.arange(2**16, dtype=np.uint16).view(DTYPES[dtype_name])
    with np.errstate(invalid="ignore"):
        values = values[np.isfinite(values)]
    models = [{dtype_name: values}, {dtype_name: np.roll(values, 1)}]
    schema = Schema.from_parameters(models[0])
    for weights in ([0.5, 0.5], [0.3, 0.7], [1e-3, 1e-5]):
        blended = blend_parameters(schema, [schema.pack(model) for model in models], weights)
        assert blended.tobytes() == schema.pack(blend_reference(models, weights)).tobytes()


def test_rows_with_different_input_counts_are_independent():
    generator = np.random.default_rng(0)
    models = [create_parameters(generator, {"I64": 3, "F32": 500, "F16": 9, "U8": 5}) for _ in range(14)]
    schema = Schema.from_parameters(models[0])
    payloads = np.stack([schema.pack(model) for model in models])
    input_counts = np.array([1, 14, 5])
    indices = np.stack([generator.permutation(14) for _ in input_counts])
    weights = generator.random((3, 14))
    outputs = np.empty((3, schema.size_bytes), np.uint8)
    addresses = (payloads.ctypes.data + indices * schema.size_bytes).astype(np.uintp)
    addresses[np.arange(14) >= input_counts[:, None]] = 0
    output_addresses = np.array([output.ctypes.data for output in outputs], np.uintp)

    blend_rows(schema, 0, schema.size_bytes, addresses, weights, input_counts, output_addresses)

    for row, count in enumerate(input_counts):
        expected = blend_reference([models[index] for index in indices[row, :count]], weights[row, :count])
        assert outputs[row].tobytes() == schema.pack(expected).tobytes()
