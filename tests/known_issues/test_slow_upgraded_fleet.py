"""Distinct clients that 0.3.0 has averaged, and that call `sync`."""

import pytest

from tests.attention.test_kinship import compute_error_after_upgrade


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="without first uploads, an average looks like a consensus"
)
def test_slow_fleet_that_an_earlier_release_has_averaged_separates():
    assert compute_error_after_upgrade(12, 0.03) < 0.1
