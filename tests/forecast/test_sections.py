"""Sections without a title that ends them or a total that sums them. The notation is test_row_meaning's."""

import pytest

from tests.forecast.answers import check_answers, find_answers, read_total
from tests.forecast.test_row_meaning import write_export

__all__ = ["write_export"]

HEADER, SALE_ROWS = "Date,SKU,Qty", "18,A,5|19,A,5|20,A,5"
SALES = f"{HEADER}|{SALE_ROWS}"
STORE_FILTER = "--where 'section title!=Store: South'"


@pytest.mark.parametrize("title", ["Voids", "Voided Items", "Waste", "Returns (1)", "Voids,,4", "Voids,1"])
def test_first_section_of_voids_above_untitled_sales_is_not_summed(write_export, title):
    assert check_answers(write_export(f"{title}|{HEADER}|18,A,4|{SALES}"))[0] == 15


@pytest.mark.parametrize(
    "title",
    ["Item Sales", "Customer Purchases", "Revenue", "Refunds: 0.00", "Refunds 12.50", "Returns,7", "Voids,,0",
     "Voids|Sales", "Refunds (0)", "Refunds:,-", "Test Store", "Target Store 17", "Sales Forecast"],
)  # fmt: skip
def test_report_title_above_several_pages_can_be_answered(write_export, title):
    assert find_answers(write_export(f"{title}|{SALES}|{HEADER}|20,A,1|21,A,4"), 20)


@pytest.mark.parametrize(
    "text",
    [
        f"Voids,1|{HEADER}|18,A,4|Sales,3|{SALES}",
        f"{HEADER}|Voids,1|18,A,4|Sales,3|{SALE_ROWS}",
        f"{SALES}|Voids,1|18,C,4",
    ],
)
def test_voids_with_a_row_count_are_not_summed(write_export, text):
    assert check_answers(write_export(text))[0] == 15


@pytest.mark.parametrize(
    "text",
    [
        f"{SALES}|Voids,,0|{HEADER}|18,C,4",
        f"{SALES}|Voids,,0.00|18,C,4",
        f"{HEADER}|Voids,,0|18,A,4|Sales,,15|{SALE_ROWS}",
        f"{HEADER}|Voids,,0|18,A,4|Returns,,0|Sales,,15|{SALES}",
    ],
)
def test_voids_with_a_total_of_zero_are_not_summed(write_export, text):
    assert check_answers(write_export(text))[0] == 15


@pytest.mark.parametrize(
    "text",
    [
        f"{SALES}|Voids,,0|18,C,4|Voids,,0",
        f"{SALES}|Voids,,0|21,C,4",
        f"{SALES}|Returns,,2|18,C,4",
        f"{HEADER}|Voids,,0|Sales,,15|{SALE_ROWS}|Voids,,0|Sales,,4|18,C,4",
    ],
)
def test_summary_figures_between_groups_can_be_answered(write_export, text):
    assert find_answers(write_export(text), 19)


def test_same_line_above_every_page_needs_no_question(write_export):
    assert read_total(write_export(f"Voids,,0|{SALES}|Voids,,0|{HEADER}|18,C,4")) == 19


@pytest.mark.parametrize("separator", ["|", f"|{HEADER}|"], ids=["one header", "daily headers"])
@pytest.mark.parametrize("other_units", [1, 5, 30])
def test_kept_store_can_be_closed_on_the_last_day(write_export, separator, other_units):
    days = ["19,A,5|Store: South", *(f"{day},A,{other_units}" for day in (18, 19, 20))]
    path = write_export(separator.join([f"{HEADER}|18,A,5", *days]) + "|")
    assert find_answers(path, 10, STORE_FILTER)


def test_last_day_of_an_excluded_store_above_the_kept_one_can_be_answered(write_export):
    path = write_export(f"{HEADER}|Store: South|{SALE_ROWS}|Store: North|18,A,5|19,A,5")
    assert find_answers(path, 10, f"--where 'section title=Store: North' {STORE_FILTER}")


@pytest.mark.parametrize("title", ["Voids,,4", "Voids,,0", "Voids,,,4"])
def test_title_with_a_total_in_the_column_of_products_is_a_section(write_export, title):
    text = f"SKU,Date,Qty,Note|A,2024-03-18,5|A,2024-03-19,5|{title}|C,2024-03-18,4"
    assert check_answers(write_export(text))[0] == 10


def test_summary_figures_in_the_column_of_products_can_be_answered(write_export):
    rows = "|".join(f"{{0}},2024-03-{day},5" for day in range(10, 30))
    group = f"SKU,Date,Qty|{rows}|Sales,,100|Voids,,0|Total,,100|"
    assert find_answers(write_export("".join(map(group.format, "ABC"))), 300)
