"""Fleets that the default rule still averages although their clients differ."""

import pytest

from tests.attention.test_kinship import compute_error_after_upgrade


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a model at rest shows no training rate")
def test_slowly_training_pair_that_an_earlier_release_has_averaged_separates():
    assert compute_error_after_upgrade(client_count=2, rate=0.1) < 0.01
