"""The compiled routines against plain references."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedkin.attention.kernels import (
    compute_gram_matrix,
    find_positive_median,
    find_smallest,
    minimize_nonnegative,
    quantize_vector,
)
from tests.attention.reference import minimize_reference

property_settings = settings(derandomize=True, deadline=None, max_examples=60)
value_lists = st.lists(st.integers(-5, 5).map(float), min_size=1, max_size=30)


@property_settings
@given(value_lists, st.integers(0, 40))
def test_find_smallest_equals_a_stable_sort(values, count):
    assert (
        find_smallest(np.array(values), count).tolist() == np.argsort(values, kind="stable")[:count].tolist()
    )


@property_settings
@given(value_lists)
def test_positive_median_ignores_zeros(values):
    positive = sorted(abs(value) for value in values if value)
    assert find_positive_median(np.abs(values)) == (positive[(len(positive) - 1) // 2] if positive else 0)


@pytest.mark.parametrize("magnitude", [0, 1e-30, 1, 1e15])
def test_quantized_vector_is_within_half_a_step(magnitude):
    vector = np.float32(magnitude) * np.random.default_rng(0).standard_normal(512, np.float32)
    levels = np.zeros(512, np.int8)
    scale = quantize_vector(vector, levels)
    assert scale == pytest.approx(np.abs(vector).max() / 127, rel=1e-6, abs=0)
    assert np.abs(levels * scale - vector).max() <= 0.501 * scale


@property_settings
@given(st.integers(1, 70), st.integers(0, 1000))
def test_solver_reaches_the_minimum(count, seed):
    generator = np.random.default_rng(seed)
    rows = generator.standard_normal((count, 40), np.float32) / np.float32(6)
    gram = compute_gram_matrix(rows)
    np.testing.assert_allclose(gram, rows @ rows.T, atol=1e-5)
    quadratic, linear = gram + 0.05 * np.eye(count), generator.uniform(-1, 0.5, count)
    weights = minimize_nonnegative(quadratic, linear, count)
    # The Karush-Kuhn-Tucker conditions.
    gradient = 2 * quadratic @ weights + linear
    assert weights.min() >= 0 and gradient.min() > -1e-9 and np.abs(weights * gradient).max() < 1e-9
    np.testing.assert_allclose(
        minimize_nonnegative(quadratic, linear, 5), minimize_reference(quadratic, linear, 5), atol=1e-9
    )
