"""Conversions between the shapes of a federation, and sketches across them."""

import ml_dtypes
import numpy as np
import pytest

from fedkin import InvalidUploadError
from fedkin.attention import Sketcher
from fedkin.attention.traits import ADDED_LEVEL_NAMES
from fedkin.protocol.messages import Shape
from fedkin.protocol.schema import Schema, compute_digest
from fedkin.protocol.shapes import Shapes, check_extension, fill_parameters

DTYPES = [np.float32, np.float64, np.float16, ml_dtypes.bfloat16, np.int32, np.bool_]


def draw_initial_parameters(generator):
    """Return the initial parameters of three shapes. Later ones add and grow tensors of every kind."""
    shapes = [{"m": generator.normal(size=(3, 7)).astype(np.float32), "scalar": np.array(1.0)}]
    for _ in range(3):
        parameters = dict(shapes[-1])
        for name in ["m", *generator.choice(["a", "b", "c", "x", "y", "z", "bn.running_var"], 4, False)]:
            old = parameters.get(
                name, np.zeros((0, generator.choice([1, 31, 62])), DTYPES[ord(name[-1]) % 6])
            )
            rows = generator.normal(size=(generator.integers(name == "m", 20), old.shape[1]))
            parameters[str(name)] = np.vstack(
                [old, (abs(rows) if generator.random() < 0.6 else rows).astype(old.dtype)]
            )
        shapes.append(parameters)
    return shapes[1:]


def create_shapes(encoding, initial):
    schemas = list(map(Schema.from_parameters, initial))
    payloads = list(map(Schema.pack, schemas, initial))
    descriptions = [
        Shape(each.tensors, compute_digest(data)) for each, data in zip(schemas, payloads, strict=True)
    ]
    return Shapes(encoding, descriptions, payloads[-1])


def draw_upload(generator, initial):
    """Tensors without negative values stay so, which sets the flag of their blocks."""
    trained = {name: (array + generator.normal(size=array.shape)) for name, array in initial.items()}
    return {
        name: np.asarray(abs(trained[name]) if (array >= 0).all() else trained[name]).astype(array.dtype)
        for name, array in initial.items()
    }


def create_sketcher(shapes, index):
    earlier = [(shapes.get_schema(each).declared, shapes.get_initial_payload(each)) for each in range(index)]
    return Sketcher(shapes.get_schema(index), shapes.get_initial_payload(index), (), earlier)


@pytest.mark.parametrize("encoding", ["float32", "int8"])
@pytest.mark.parametrize("seed", range(15))
def test_conversion_keeps_shared_values_and_adds_initial_ones(encoding, seed):
    generator = np.random.default_rng(seed)
    shapes = create_shapes(encoding, initial := draw_initial_parameters(generator))
    for source in range(3):
        schema = shapes.get_schema(source)
        assert (
            compute_digest(shapes.get_initial_payload(source)) == shapes.descriptions[source].initial_digest
        )
        payload = schema.encode(draw_upload(generator, initial[source]), "a", 1)
        assert shapes.parse_body(schema.header + payload.tobytes())[0] == source
        assert shapes.pack_tensors(schema.unpack(payload))[0] == source
        for target in range(3):
            converted = shapes.convert_payload(payload, source, target)
            shapes.get_schema(target).check_finite(converted)
            actual = shapes.get_schema(target).decode(converted)
            for name, expected in fill_parameters(schema.decode(payload), initial[target]).items():
                assert np.array_equal(actual[name], expected), name


@pytest.mark.parametrize("encoding", ["float32", "int8"])
@pytest.mark.parametrize("seed", range(15))
def test_sketch_and_traits_of_an_upload_equal_those_of_its_conversion(encoding, seed):
    generator = np.random.default_rng(seed)
    shapes = create_shapes(encoding, initial := draw_initial_parameters(generator))
    sketchers = [create_sketcher(shapes, index) for index in range(3)]
    has_statistics = [len(each.get("bn.running_var", ())) > 0 for each in initial]
    for source in range(2):
        payload = shapes.get_schema(source).encode(draw_upload(generator, initial[source]), "a", 1)
        converted = shapes.convert_payload(payload, source, 2)
        expected = sketchers[source].validate_and_sketch(payload)
        np.testing.assert_allclose(sketchers[2].validate_and_sketch(converted), expected, atol=1e-4)
        traits = sketchers[2].measure_traits([converted])
        if not has_statistics[source]:
            assert traits["levels"].any() == has_statistics[2]
            traits["levels"], traits["levels_per_layer"] = 0, 0
        expected_traits = sketchers[source].measure_traits([payload])
        for name in ADDED_LEVEL_NAMES:  # They describe what the conversion has added.
            traits[name] = expected_traits[name]
        assert traits == expected_traits


@pytest.mark.parametrize("encoding", ["float32", "int8"])
def test_added_values_count_in_distances_and_are_validated(encoding):
    initial = [{"w": np.zeros(700, np.float32)}, {"v": np.zeros(900), "w": np.zeros(5000, np.float32)}]
    shapes = create_shapes(encoding, initial)
    schema, sketcher = shapes.get_schema(1), create_sketcher(shapes, 1)
    changes = {
        name: np.random.default_rng(0).normal(size=each.shape).astype(each.dtype)
        for name, each in initial[1].items()
    }
    changes["w"][:700] = 0
    payload = schema.encode(changes, "a", 1)
    assert np.sum(sketcher.validate_and_sketch(payload) ** 2) == pytest.approx(5200, rel=0.2)
    payload[-64:] = 255
    with pytest.raises(InvalidUploadError):
        sketcher.validate_and_sketch(payload)


@pytest.mark.parametrize(
    ("later", "message"),
    [
        ({"v": np.zeros(9)}, "'w' is missing"),
        ({"w": np.zeros((2, 4))}, "can only grow along its first axis"),
        ({"w": np.zeros((1, 3)), "v": np.zeros(9)}, "can only grow along its first axis"),
        ({"w": np.zeros(9)}, "can only grow along its first axis"),
        ({"w": np.zeros((9, 3), np.float32)}, "has the dtype F32, expected F64"),
        ({"w": np.zeros((2, 3)), "v": np.zeros(0)}, "add no value"),
    ],
)
def test_only_additions_are_extensions(later, message):
    with pytest.raises(InvalidUploadError, match=message):
        check_extension(Schema.from_parameters({"w": np.zeros((2, 3))}), Schema.from_parameters(later))
