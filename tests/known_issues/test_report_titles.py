"""A line above the first header can describe the report or its first section."""

import pytest

from tests.forecast.answers import inspect_file, read_total
from tests.forecast.test_row_meaning import write_export
from tests.forecast.test_sections import HEADER, SALES

__all__ = ["write_export"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the title is taken for the report's name")
def test_first_section_of_a_budget_is_not_summed(write_export):
    result = inspect_file(write_export(f"Budget|{HEADER}|18,C,4|{SALES}"))
    assert result.exit_code == 1 or "total units: 15\n" in result.output


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the figure is taken for a section's row count")
def test_summary_that_equals_the_first_row_count_needs_no_question(write_export):
    assert read_total(write_export(f"Returns,3|{SALES}|{HEADER}|21,A,4")) == 19


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the header is taken for a repeated product")
def test_refund_summary_below_each_product_needs_no_question(write_export):
    pages = [
        f"Category,Date,SKU,Qty,Amount|Food,2024-03-18,{product},2,4|Food,2024-03-19,{product},3,6"
        f"|Refunds,,,,{amount}"
        for product, amount in [("A", "1.50"), ("B", "0.00"), ("C", "0.00")]
    ]
    assert read_total(write_export("|".join(pages))) == 15


@pytest.mark.xfail(
    strict=True, reason="a number within the title's cell may also belong to a section of voids"
)
@pytest.mark.parametrize("title", ["Refunds $12", "Refunds (7)", "Training Store"])
def test_figure_within_a_report_title_needs_no_question(write_export, title):
    assert read_total(write_export(f"{title}|{SALES}|{HEADER}|20,A,1|21,A,4")) == 20
