"""Titles without a word in a text column, and overlaps of edited codes. The notation is test_blocks'."""

import pytest

from tests.forecast.answers import find_answers, read_total
from tests.forecast.test_row_meaning import write_export
from tests.forecast.test_sections import HEADER, SALE_ROWS, SALES

__all__ = ["write_export"]

RECEIPT_HEADER = "Receipt,Date,SKU,Qty"


def format_receipts(numbers, width=1, day=20):
    return "|".join(f"{100 + number:0{width}},2024-03-{day},P{number},{number}" for number in numbers)


RECEIPTS = f"{RECEIPT_HEADER}|{format_receipts(range(1, 6))}"
PADDED_RECEIPTS = f"{RECEIPT_HEADER}|{format_receipts(range(1, 6), width=6)}"
LATER_RECEIPT_ROWS = format_receipts(range(1, 7))
AMBIGUOUS_EXPORTS = {
    "receipts repeat without a header": (f"{RECEIPTS}|{LATER_RECEIPT_ROWS}", 21, 36),
    "receipts repeat twice": (f"{RECEIPTS}|{LATER_RECEIPT_ROWS}|{format_receipts(range(1, 8))}", 28, 64),
    "last receipts repeat": (f"{RECEIPTS}|{format_receipts(range(3, 7))}", 21, 33),
    "descending receipts repeat": (f"{RECEIPT_HEADER}|{format_receipts([3, 2, 1, 5, 4, 3, 2, 1])}", 15, 21),
    "receipts lose leading zeros": (f"{PADDED_RECEIPTS}|{RECEIPT_HEADER}|{LATER_RECEIPT_ROWS}", 21, 36),
    "receipts lose leading zeros and the header": (f"{PADDED_RECEIPTS}|{LATER_RECEIPT_ROWS}", 21, 36),
    "dated title on a day without sales": (f"{SALES}|21,,Open orders|22,A,15", 15, 30),
    "dated title that starts with closed": (f"{SALES}|21,,Closed orders|22,A,15", 15, 30),
    "totals above a new day": (f"{SALES}|Totals|22,A,15", 15, 30),
    "zero-padded title": (f"0017|{SALES}|0018|19,A,30|20,A,30", 15, 75),
    "title with a number sign": (f"{HEADER}|#17|{SALE_ROWS}|#18|19,A,30|20,A,30", 15, 60),
    "totals as a title": (f"{SALES}|Totals|20,A,15", 15, 30),
    "dated title in the units column": (f"{SALES}|20,,Open orders|20,A,140", 15, 155),
    "overlap without leading zeros": (f"{HEADER}|19,007,5|20,007,5|{HEADER}|20,7,5|21,7,6", 16, 21),
}
UNAMBIGUOUS_EXPORTS = {
    "page number": (f"{SALES}|2|20,B,4", 19),
    "empty total of each day": (f"{HEADER}|18,A,5|Total|19,A,5|Total|", 10),
    "empty total of each finished day": (f"{HEADER}|18,A,5|Total,,5|19,A,0|Total|20,A,5", 10),
    "empty total of each week": (f"{SALES}|Total|25,A,4|26,A,4|Total|", 23),
    "alternating lines of two receipts": (f"{RECEIPT_HEADER}|{format_receipts([1, 2, 1, 2, 1, 2, 3])}", 12),
    "receipt numbers restart each day": (f"{RECEIPTS}|{format_receipts(range(1, 6), day=21)}", 30),
    "holidays": (f"{SALES}|21,,Bank holiday|22,,Closed for repairs|23,A,4", 19),
    "closed day": (f"{SALES}|21,,Closed|22,A,4", 19),
    "total of each product": (f"{SALES}|Total,,15|20,B,4|Total,,4", 19),
    "totals as a page footer": (f"{SALES}|Totals|{HEADER}|20,B,4", 19),
    "unreadable units": (f"{SALES}|20,B,n/a|21,A,4", 19),
    "codes that differ in leading zeros": (f"{HEADER}|19,007,5|19,7,1|20,007,5|{HEADER}|20,7,6", 17),
}


@pytest.mark.parametrize("name", AMBIGUOUS_EXPORTS)
def test_ambiguous_export_is_a_question(write_export, name):
    text, *expected_totals = AMBIGUOUS_EXPORTS[name]
    assert len({find_answers(write_export(text), total) for total in expected_totals}) == 2


@pytest.mark.parametrize("name", UNAMBIGUOUS_EXPORTS)
def test_unambiguous_export_needs_no_option(write_export, name):
    text, expected_total = UNAMBIGUOUS_EXPORTS[name]
    assert read_total(write_export(text)) == expected_total
