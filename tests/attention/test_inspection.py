"""One call for payloads of different schemas equals the calls of each schema's sketcher."""

import numpy as np
import pytest

from fedkin.attention import Sketcher
from fedkin.attention.inspection import inspect_payloads
from fedkin.protocol.errors import InvalidUploadError
from fedkin.protocol.int8 import Int8Schema
from fedkin.protocol.schema import Schema


def create_case(seed):
    generator, dtype = np.random.default_rng(seed), [np.float16, np.float32, np.float64][seed % 3]
    shapes = {"a.weight": (3 + 20 * seed, 31), "b.weight": (7, 5), "norm.running_var": (9,)}
    initial, trained = (
        {name: generator.uniform(1, 2, shape).astype(dtype) for name, shape in shapes.items()}
        for _ in range(2)
    )
    schema = Schema.from_parameters(initial)
    if seed % 2:
        encoded = Int8Schema(schema, schema.pack(initial))
        return Sketcher(encoded, schema.pack(initial)), encoded.encode(trained, "", 1)
    return Sketcher(schema, schema.pack(initial)), schema.pack(trained)


def test_mixed_payloads_get_the_sketches_and_traits_of_their_own_sketchers():
    sketchers, payloads = zip(*map(create_case, range(12)), strict=True)
    invalid = np.full_like(payloads[0], 0xFF)
    (error, *sketches), traits = inspect_payloads([sketchers[0], *sketchers], [invalid, *payloads])
    assert isinstance(error, InvalidUploadError)
    for sketcher, payload, sketch, actual in zip(sketchers, payloads, sketches, traits[1:], strict=True):
        np.testing.assert_array_equal(sketch, sketcher.compute_sketch(payload))
        assert actual == sketcher.measure_traits([payload])[0] and actual["initial_energy"] > 0
    with pytest.raises(ValueError, match="payload has 5 bytes"):
        inspect_payloads(sketchers[:1], [payloads[0][:5]])
