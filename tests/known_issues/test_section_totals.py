"""Sections of voids whose title has a total."""

import pytest

from tests.forecast.answers import inspect_file
from tests.forecast.test_row_meaning import write_export

__all__ = ["write_export"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the title is taken for a summary figure")
@pytest.mark.parametrize(
    "first_rows",
    ["Voids,,4|Date,SKU,Qty|18,A,4|Returns,,0|Sales,,15", "Date,SKU,Qty|Voids,,4|18,A,4"],
    ids=["above an empty section", "above a repeated header"],
)
def test_voids_with_a_total_are_not_summed(write_export, first_rows):
    result = inspect_file(write_export(f"{first_rows}|Date,SKU,Qty|18,A,5|19,A,5|20,A,5"))
    assert result.exit_code == 1 or "total units: 15\n" in result.output
