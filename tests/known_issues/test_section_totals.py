"""Sections of voids whose title has a total."""

import pytest

from tests.forecast.answers import inspect_file
from tests.forecast.test_row_meaning import write_export

__all__ = ["write_export"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the title is taken for a summary figure")
def test_voids_with_a_total_of_zero_are_not_summed(write_export):
    result = inspect_file(write_export("Date,SKU,Qty|18,A,5|19,A,5|20,A,5|Voids,,0|Date,SKU,Qty|18,C,4"))
    assert result.exit_code == 1 or "total units: 15\n" in result.output
