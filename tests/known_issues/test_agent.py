"""Open bugs of the store agent. Each test asserts the right behavior, and is expected to fail."""

import datetime
import io
import os
import re
import zipfile

import pytest

from fedkin.forecast.order_plan import OrderPlan
from fedkin.forecast.sales import read_sales, workbooks
from tests.forecast.answers import inspect_file
from tests.forecast.test_periods import TODAY, add_days, create_rows, load_store
from tests.forecast.test_row_meaning import write_export
from tests.forecast.test_sales import write_workbook

__all__ = ["load_store", "write_export"]


def mark_open(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def check_total(path, expected_total, options=""):
    """A question or a refusal is right too."""
    result = inspect_file(path, options)
    assert (
        result.exit_code == 1 or float(re.search(r"total units: (\S+)", result.output)[1]) == expected_total
    )


@mark_open("These doubts are only warnings")
@pytest.mark.parametrize(
    ("text", "options", "expected_total"),
    [
        ("Date,SKU,Status,Qty|18,A,Paid,200|18,A,Parked,1", "", 200),
        ("Date,SKU,Qty,Weight|18,A,3,1.4|19,A,3,2.2", "", 3.6),
        ("Date,Type,SKU,Qty|18,Sale,A,9|18,Sale,B,1|18,Void,A,-9", "--where Type=Sale", 1),
    ],
)
def test_weak_doubt_gives_no_wrong_total(write_export, text, options, expected_total):
    check_total(write_export(text), expected_total, options)


@mark_open("No number, header or known word marks these rows")
@pytest.mark.parametrize(
    ("text", "expected_total"),
    [
        ("Date,SKU,Qty,Tila|18,A,5,Valmis|18,A,4,Peruttu", 5),
        ("Date,SKU,Qty|18,A,5|19,A,5|20,A,5|Voids|Date,SKU,Qty|18,A,4", 15),
    ],
    ids=["unknown status of half of the rows", "titled section"],
)
def test_rows_that_are_no_sales_are_not_counted(write_export, text, expected_total):
    check_total(write_export(text), expected_total)


@mark_open("A unit inside a cell is converted or dropped without a comparison")
def test_pieces_and_kilograms_in_the_cells_are_not_summed(write_export):
    assert inspect_file(write_export("Date,SKU,Qty|18,A,20 pcs|19,A,0.5 kg")).exit_code == 1


@mark_open("A quoted cell may span rows")
def test_stray_quotes_swallow_no_rows(write_export):
    check_total(write_export('Date,SKU,Note,Qty|18,A,"big,1|19,A,x,2|20,A,12",4'), 7)


@mark_open("A cut file is recognized only by an earlier export")
def test_first_export_that_is_cut_in_its_last_number_is_refused(write_export):
    assert inspect_file(write_export("Date,SKU,Qty|17,A,120|18,A,130|19,A,1")).exit_code == 1


@mark_open("The closing time is unknown, so a day counts once it has passed")
def test_day_that_was_exported_in_its_morning_is_not_complete(tmp_path):
    path, morning = tmp_path / "sales.csv", datetime.datetime.combine(add_days(-1), datetime.time(10))
    path.write_text(f"date,product,units\n{add_days(-3)},a,90\n{add_days(-2)},a,90\n{add_days(-1)},a,9\n")
    os.utime(path, (morning.timestamp(),) * 2)
    assert OrderPlan(today=TODAY).prepare_sales(read_sales(path)).rows["units"].sum() == 180


@mark_open("Under a header that does not say, dates are first days unless the export just followed them")
def test_weeks_dated_by_their_last_day_under_a_plain_header_keep_their_days(load_store):
    store = load_store(create_rows(map(add_days, range(-74, 0, 7)), 140))
    assert store.history.start_date == add_days(-80)


@mark_open("Only rows with numbers and without a namespace prefix are split")
def test_sheet_without_row_numbers_is_read_in_parts(tmp_path, monkeypatch):
    monkeypatch.setattr(workbooks, "PART_BYTES", 2**12)
    path = write_workbook(tmp_path / "export", {"a": [["2024-03-01", "A", 1]] * 1000})
    content = io.BytesIO()
    with zipfile.ZipFile(path) as source, zipfile.ZipFile(content, "w") as copy:
        for name in source.namelist():
            copy.writestr(name, re.sub(rb'<row r="\d+"', b"<row", source.read(name)))
    assert len(list(workbooks.split_workbook(content.getvalue()))) > 1


@mark_open("Margins are told from revenue, and stock from sales, by lists of header words")
@pytest.mark.parametrize(
    ("text", "expected_total"),
    [
        ("Date,SKU,Qty,Total Markup|14,A,2,2.20|15,A,3,3.30|16,A,1,1.10|17,A,2,2.20|18,A,2,-0.60", 10),
        ("Date,SKU,Menge (Lager)|14,A,90|15,A,87", None),
    ],
    ids=["margin", "stock"],
)
def test_header_with_an_unknown_word_gives_no_wrong_total(write_export, text, expected_total):
    check_total(write_export(text), expected_total)
