"""Section titles and summary lines that have a total of both units and money."""

import pytest

from tests.forecast.answers import find_answers, inspect_file, read_total
from tests.forecast.test_row_meaning import write_export

__all__ = ["write_export"]

HEADER, SALES = "Date,SKU,Qty,Amount", "18,A,2,4.00|18,B,3,6.00|19,A,2,4.00|19,B,3,6.00|20,A,5,10.00"


@pytest.mark.parametrize(
    "rows",
    [
        f"{HEADER}|Sales,,15,30.00|{SALES}|Voids,,4,8.00|18,A,4,8.00",
        f"{HEADER}|Voids,,4,8.00|18,A,4,8.00|Sales,,15,30.00|{SALES}",
        f"Voids,,4,8.00|{HEADER}|18,A,4,8.00|Sales,,15,30.00|{HEADER}|{SALES}",
    ],
    ids=["last", "first", "above the header"],
)
def test_voids_with_two_totals_are_not_summed(write_export, rows):
    result = inspect_file(path := write_export(rows))
    assert result.exit_code == 1 and "section title!=Voids" in result.output
    assert find_answers(path, 15, "--where 'section title!=Voids'")


@pytest.mark.parametrize(
    "rows",
    [
        f"{HEADER}|{SALES}|Sales,,15,30.00|Voids,,4,8.00",
        f"Sales,,15,30.00|Voids,,4,8.00|{HEADER}|{SALES}",
    ],
    ids=["below", "above"],
)
def test_summary_with_two_totals_is_no_section(write_export, rows):
    assert read_total(write_export(rows)) == 15


@pytest.mark.parametrize(
    "rows",
    [
        f"{HEADER}|Revenue,30.00|{SALES}",
        f"{HEADER}|Revenue,,15,30.00|{SALES}",
        "SKU,Date,Qty,Amount|Revenue,,,30|A,2024-03-18,5,10|A,2024-03-19,5,10|A,2024-03-20,5,10",
    ],
    ids=["second column", "two totals", "products first"],
)
def test_revenue_above_its_sales_is_no_section(write_export, rows):
    assert read_total(write_export(rows)) == 15


def test_summary_within_a_day_can_be_answered(write_export):
    rows = f"{HEADER}|{SALES.replace('|19,B', '|Sales,,7,14.00|Voids,,1,2.00|19,B')}"
    assert find_answers(write_export(rows), 15)


def test_summary_with_a_tax_of_zero_can_be_answered(write_export):
    rows = f"{HEADER},Tax|18,A,5,10,0|19,A,5,10,0|Refunds,,1,2,0|20,A,5,10,0|Refunds,,2,4,0"
    assert find_answers(write_export(rows), 15)


def test_summaries_above_each_header_can_be_answered(write_export):
    rows = f"Returns,,1,2.00|Sales,,15,30.00|{HEADER}|{SALES}"
    rows += f"|Returns,,2,4.00|Sales,,5,10.00|{HEADER}|21,A,5,10.00"
    assert find_answers(write_export(rows), 20)
