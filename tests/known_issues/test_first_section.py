"""A first section that no later title ends."""

import pytest

from tests.forecast.answers import inspect_file
from tests.forecast.test_row_meaning import write_export

__all__ = ["write_export"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a repeated header may begin the next page")
def test_first_section_of_voids_above_untitled_sales_is_not_summed(write_export):
    result = inspect_file(write_export("Voids|Date,SKU,Qty|18,A,4|Date,SKU,Qty|18,A,5|19,A,5|20,A,5"))
    assert result.exit_code == 1 or "total units: 15\n" in result.output
