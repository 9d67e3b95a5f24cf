"""Sections of voids whose title has a total."""

import pytest

from tests.forecast.answers import inspect_file
from tests.forecast.test_row_meaning import write_export

__all__ = ["write_export"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the title is taken for a summary figure")
def test_first_voids_with_a_total_of_zero_are_not_summed(write_export):
    result = inspect_file(write_export("Voids,,0|Date,SKU,Qty|18,C,4|Date,SKU,Qty|18,A,5|19,A,5|20,A,5"))
    assert result.exit_code == 1 or "total units: 15\n" in result.output


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the column of receipts is kept only as hashes")
@pytest.mark.parametrize("title", ["Voids", "Voids,,,4|Receipt,Date,SKU,Qty"])
def test_voids_with_a_title_in_the_column_of_receipts_are_not_summed(write_export, title):
    text = f"Receipt,Date,SKU,Qty|1,2024-03-18,A,5|2,2024-03-19,A,5|{title}|3,2024-03-18,A,4"
    result = inspect_file(write_export(text))
    assert result.exit_code == 1 or "total units: 10\n" in result.output
