import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedkin.attention import Sketcher
from fedkin.attention.sketch import is_saturated
from fedkin.protocol.schema import DTYPES, FLOAT_DTYPES, Schema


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
