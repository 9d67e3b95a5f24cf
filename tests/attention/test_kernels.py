"""The compiled routines against plain references."""

import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st

from fedkin.attention.kernels import (
    compute_gram_matrix,
    find_smallest,
    fit_nonincreasing,
    minimize_on_simplex,
)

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
def test_nonincreasing_fit_equals_the_min_max_formula(values):
    expected = [
        min(
            max(np.mean(values[start:stop]) for stop in range(index + 1, len(values) + 1))
            for start in range(index + 1)
        )
        for index in range(len(values))
    ]
    np.testing.assert_allclose(fit_nonincreasing(np.array(values)), expected, atol=1e-12)


@property_settings
@given(st.integers(1, 70), st.integers(0, 1000))
def test_solver_reaches_the_minimum(count, seed):
    generator = np.random.default_rng(seed)
    rows = generator.standard_normal((count, 40), np.float32) / np.float32(6)
    gram = compute_gram_matrix(rows)
    np.testing.assert_allclose(gram, rows @ rows.T, atol=1e-5)
    quadratic, linear = gram + 2 * np.eye(count), generator.uniform(0, 1, count)
    shares = minimize_on_simplex(quadratic, linear)
    assert shares.min() >= 0 and abs(shares.sum() - 1) < 1e-9
    # The Frank-Wolfe gap is an upper bound of the distance to the minimum.
    gradient = 2 * quadratic @ shares + linear
    assert shares @ gradient - gradient.min() < 0.02
