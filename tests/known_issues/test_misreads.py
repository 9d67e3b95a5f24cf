"""Sales files that give a wrong total without a question. See journal/sales-blocks.md."""

import pytest

from tests.forecast.answers import inspect_file
from tests.forecast.test_row_meaning import write_export

__all__ = ["write_export"]

HEADER = "Receipt,Date,SKU,Qty"


def format_receipts(receipt_count, width=1):
    return "|".join(f"{100 + n:0{width}},2024-03-20,P{n},{n}" for n in range(1, receipt_count + 1))


def check_total_or_question(path, expected_total):
    result = inspect_file(path)
    assert ("--overlap" if result.exit_code else f"total units: {expected_total}\n") in result.output


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only wholly repeated days are detected")
def test_receipts_of_a_partial_day_that_repeat_without_a_header_count_once(write_export):
    check_total_or_question(write_export(f"{HEADER}|{format_receipts(5)}|{format_receipts(6)}"), 21)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="receipts are compared with leading zeros")
def test_overlap_whose_receipts_lost_leading_zeros_counts_once(write_export):
    text = f"{HEADER}|{format_receipts(5, width=6)}|{HEADER}|{format_receipts(6)}"
    check_total_or_question(write_export(text), 21)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="read as a closed day or an empty daily total")
@pytest.mark.parametrize("title", ["21,,Open orders", "Totals"])
def test_title_above_a_new_day_is_a_question(write_export, title):
    path = write_export(f"Date,SKU,Qty|18,A,5|19,A,5|20,A,5|{title}|22,A,15")
    assert "--count-section" in inspect_file(path).output
