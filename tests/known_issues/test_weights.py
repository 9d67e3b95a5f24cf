"""Fleets that the default rule still averages although their clients differ."""

import pytest

from tests.attention.test_kinship import compute_error_ratios, create_task


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the differences look like the noise of few rows"
)
def test_distinct_clients_that_share_most_of_their_model_do_as_well_as_alone():
    task = create_task(range(12), "full batch", 0, shared_fraction=0.7)
    assert compute_error_ratios(task, 0).mean() < 1.1
