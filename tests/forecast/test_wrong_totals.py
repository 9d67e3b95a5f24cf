"""Exports that once gave a wrong total without an error. The notation is that of test_row_meaning."""

import datetime

import numpy as np
import polars as pl
import pytest

from fedkin.forecast.sales import read_sales, text_columns
from tests.forecast.answers import check_answers, check_refusal, inspect_file, read_total
from tests.forecast.test_row_meaning import write_export
from tests.forecast.test_sales import write_workbook

__all__ = ["write_export"]


def repeat_days(header, create_rows, day_count=6):
    return "|".join([header, *(f"{10 + day},{row}" for day in range(day_count) for row in create_rows(day))])


READABLE_EXPORTS = {
    "second sales that usually equal the first": (
        "Date,SKU,Qty|14,A,6|,A,6|,B,6|,C,6|,C,6|,D,6|15,A,6|,B,6|,B,6|,C,6|,D,6|,D,7",
        "",
        73,
    ),
    "second sales that always equal the first": ("Date,SKU,Qty|14,A,6|,B,6|,B,6|,C,6|15,A,6|,B,6", "", 36),
    "qualified header beside its amount": (
        repeat_days("Date,SKU,Aantal (stuks),Omzet", lambda day: [f"A,{day + 1},{2.49 * (day + 1):.2f}"]),
        "",
        21,
    ),
    **{
        f"sale below cost under {header!r}": (
            f"Date,SKU,Qty,{header}|14,A,2,2.20|15,A,3,3.30|16,A,1,1.10|17,A,2,2.20|18,A,2,-0.60",
            "",
            10,
        )
        for header in ("Total Contribution", "Sales less cost")
    },
    "cells that repeat their headers": ("Date,SKU,Qty,Promo,In Stock,Price|14,A,3,Promo,In Stock,2", "", 3),
    "unit that repeats its header": ("SKU,Unit,2024-03-14,2024-03-15|A,Unit,1,2", "", 3),
    "qualified header without a rival": ("Date,SKU,Units Sold (daily)|14,A,3", "", 3),
    "rounded subtotals": (
        "Date,SKU,Qty|14,A,4.11|,B,2.22|,C,1.00|,C,7.34|15,A,1.00|,B,2.00|,C,3.00|,C,6.00",
        "",
        13.33,
    ),
    "sale below cost": (
        "Date,SKU,Qty,Price,GP|14,A,2,4,2.20|15,A,3,4,3.30|16,A,1,4,1.10|17,A,2,4,2.20|18,A,2,2.6,-0.60",
        "",
        10,
    ),
    "store on the first row of its groups": (
        "Date,Store,SKU,Qty|14,North,A,1|14,,B,1|14,South,A,9|14,,B,9|15,North,A,1|15,,B,1",
        "--where Store=North",
        4,
    ),
    "returned cases": (
        "Date,SKU,Qty,UoM,Qty Returned|14,A,5,CASE,2|15,A,4,EA,1",
        "--unit-factor CASE=12",
        39,
    ),
    "returned weighing": (
        "Date,SKU,Qty,Weight,Qty Returned|14,A,1,0.25,0|14,A,1,0.4,1|15,A,1,2.5,0",
        "",
        2.75,
    ),
    "returned units on the return's row": (
        "Date,Type,SKU,Qty,Qty Returned|14,Sale,A,5,0|15,Return,A,2,2",
        "",
        3,
    ),
    "returned units of a refunded order": (
        "Date,Order,SKU,Qty,Refunded Qty,Status|14,1,A,4,1,refunded|14,1,B,3,0,refunded|15,2,A,2,0,paid",
        "",
        8,
    ),
    "daily receipt numbers and voids": (
        repeat_days(
            "Date,Ticket,SKU,Qty,Type", lambda day: [f"1,A,1,{'Void' if day == 3 else 'Sale'}", "2,B,1,Sale"]
        ),
        "",
        11,
    ),
    "daily receipt numbers and a refund": (
        "Date,Receipt,SKU,Qty,Status|14,1,A,4,Refunded|14,2,B,3,Paid|20,1,B,-1,Paid|20,2,A,5,Paid",
        "",
        7,
    ),
    "cancelled refund": (
        "Date,Receipt,Type,SKU,Qty,Status|14,1,Sale,B,2,Closed|15,2,Refund,B,-2,Cancelled|15,3,Sale,B,5,Closed",
        "",
        7,
    ),
    "return long after a void": (
        "Date,Receipt,SKU,Qty,Status|14,1,A,1,Voided|14,2,A,6,Paid|2024-05-20,3,A,-1,Paid",
        "",
        5,
    ),
    "return beside refunded sales": (
        "Date,Order,SKU,Qty,Status|14,1,A,5,Refunded|15,2,A,4,Refunded|16,3,A,6,Paid|17,4,A,-1,Paid",
        "",
        5,
    ),
    **{
        f"void time {time}": (f"Date,SKU,Qty,voided_at|14,A,4,{none}|14,B,3,{time}|15,A,2,{none}", "", 6)
        for time, none in [
            ("15.03.2024", ""),
            ("1710400000", ""),
            ("20240314", "NaT"),
            ("45365", ""),
            ("2024-03-14 10:00:00", "0000-00-00 00:00:00"),
        ]
    },
    "merged dates over a repeated product": (
        "Date,SKU,Qty|14,A,4|,A,3|,B,2|,C,2|15,A,4|,B,2|,B,6|,C,1",
        "",
        24,
    ),
    "refund of a reduced price": (
        "Date,SKU,Qty,Amount|14,A,2,8.00|14,A,1,2.00|15,A,3,12.00|15,A,1,-2.00|16,A,1,4.00",
        "",
        6,
    ),
    "refund as a product's only row": ("Date,SKU,Qty,Amount|14,A,2,8.00|15,A,3,12.00|15,B,1,-2.00", "", 4),
    "negative margin": ("Date,SKU,Qty,Margin|14,A,2,0.80|15,A,3,1.20|16,A,1,0.40|17,A,2,-0.30", "", 8),
    "subtotals without a word": (
        repeat_days(
            "Date,SKU,Qty",
            lambda day: [f"Rye,{3 + day}", "Bagel,7", f"Bakery,{10 + day}", "Milk,9", "Brie,2", "Dairy,11"],
        ),
        "",
        141,
    ),
}
QUESTIONED_EXPORTS = {
    **{
        f"{header!r} beside decimals": (
            repeat_days(f"Date,SKU,{header},Out", lambda day: [f"A,{90 - day},{1 + day * day}.50"]),
            64,
        )
        for header in ("Qty (on hand)", "Menge (Lager)")
    },
    "stock header without a rival": ("Date,SKU,Qty (on hand)|14,A,3", 3),
    "qualified header beside a lower rank": ("Date,SKU,Units Sold (actual),Qty Ordered|14,A,3,24", 3),
    "sale below cost without a price": (
        "Date,SKU,Qty,GP|14,A,2,2.20|15,A,3,3.30|16,A,1,1.10|17,A,2,2.20|18,A,2,-0.60",
        10,
    ),
    "qualified header": (repeat_days("Date,SKU,Qty (on hand),Myyty", lambda day: [f"A,{90 - day},2"]), 12),
    **{
        f"{case} beside {piece!r}": (
            f"Date,SKU,Qty,UoM,Price|14,A,1,{case},24|14,A,1,{piece},1|15,A,1,{piece},1",
            26,
        )
        for case, piece in [("CASE", ""), ("CA", "CAN")]
    },
    "returned units and a return row": (
        "Date,Type,SKU,Qty,Qty Returned|14,Sale,A,5,2|15,Return,A,-2,0|15,Sale,B,6,0",
        9,
    ),
    "refund requested": ("Date,SKU,Qty,Status|14,A,4,Completed|14,B,3,Refund requested|15,B,2,Completed", 9),
    "refund declined": ("Date,SKU,Qty,Status|14,A,4,Completed|14,B,3,Refund declined|15,B,2,Completed", 9),
    "stock under Quantity": (repeat_days("Date,SKU,Quantity,Sold", lambda day: [f"A,{200 - day},5"]), 30),
    "units that the amounts show": (
        repeat_days(
            "Date,SKU,Quantity,Myyty,Price,Revenue", lambda day: [f"A,500 g,{2 + day},2.00,{4 + 2 * day}"]
        ),
        27,
    ),
    "one void a day": (repeat_days("Date,SKU,Qty,Voided", lambda day: [f"A,40,{int(day == 3)}"]), 240),
    "unknown word under void": ("Date,SKU,Qty,Voided|14,A,4,No|14,A,3,Requested", 7),
    "cases and grams": (
        "Date,SKU,Qty,UoM,Price|14,Cola,3,EA,1|14,Cola,2,EA,1|15,Cola,1,CASE,12|14,Ham,2,kg,20|15,Ham,250,g,0.02",
        19.25,
    ),
    "unknown status": (
        "Date,SKU,Qty,Etat|14,A,4,Encaisse|14,B,9,Abandonne|15,B,6,Encaisse|15,A,5,Encaisse",
        15,
    ),
    "product named Total": ("Date,SKU,Qty|14,A,1|14,B,2|14,Paste Total,3|15,A,2|15,B,2|15,Paste Total,4", 14),
    "decimal comma beside a point": ("Date;SKU;Qty;Price|2024-03-14;A;1,500;4.49|2024-03-15;A;2;4.49", 3.5),
    "return flag": (repeat_days("Date,SKU,Qty,Is Returned", lambda day: ["A,4,N", "A,3,Y"]), 6),
}
REFUSED_EXPORTS = {
    "unquoted comma before an empty cell": (
        repeat_days("Date,SKU,Qty,Promo", lambda day: ["A,1,200," if day == 3 else "A,900,"]),
        "row 5 has more cells",
    ),
    "unknown month": ("SKU,29 apr 2024,30 apr 2024,1 maj 2024|A,1,2,3", "'1 maj 2024' of a column of units"),
    "week 53": ("SKU,2023-W51,2023-W52,2023-W53|A,1,2,3", "'2023-W53' of a column of units"),
    "second header": ("Date,SKU,Qty,Price|14,A,5,2.99|Date,SKU,Price,Qty|16,A,2.99,7", "row 3 is a header"),
    "unreadable units": (
        repeat_days("Date,SKU,Qty", lambda day: ["A,8", "B,8", "A,8 Stck."]),
        "only 12 of 18",
    ),
}


@pytest.mark.parametrize("name", READABLE_EXPORTS)
def test_export_gives_its_total(write_export, name):
    text, options, expected_total = READABLE_EXPORTS[name]
    assert read_total(write_export(text), options) == expected_total


@pytest.mark.parametrize("name", QUESTIONED_EXPORTS)
def test_question_offers_the_right_total(write_export, name):
    text, expected_total = QUESTIONED_EXPORTS[name]
    assert expected_total in check_answers(write_export(text))


@pytest.mark.parametrize("name", REFUSED_EXPORTS)
def test_export_is_refused_with_the_cause(write_export, name):
    text, expected_error = REFUSED_EXPORTS[name]
    check_refusal(write_export(text), expected_error)


def test_no_break_space_of_another_encoding_is_a_question(tmp_path):
    (tmp_path / "export").write_text("Date;SKU;Qty\n14/03/2024;A;1\u00a0250\n15/03/2024;A;980\n", "cp1252")
    assert check_answers(tmp_path / "export")[0] == 2230


def test_sheet_that_continues_without_a_header_is_refused(tmp_path):
    sheets = {"a": [["date", "product", "units"], ["2024-03-01", "A", 1]], "b": [["2024-03-02", "A", 2]]}
    path = write_workbook(tmp_path / "export", sheets)
    assert "the sheet 'b' has no header" in inspect_file(path).output
    assert read_total(path, "--sheet a") == 1


def test_range_whose_end_omits_the_month_is_a_week(write_export):
    path = write_export('Week,SKU,Qty|"Feb 26 - Mar 3, 2024",A,1|"Mar 4 - 10, 2024",A,2')
    assert read_sales(path).rows["date"].to_list() == [datetime.date(2024, 2, 26), datetime.date(2024, 3, 4)]


@pytest.mark.parametrize("header", ["Stock Status", "Out of stock"])
def test_only_a_known_word_states_the_stock(write_export, header):
    words = ["In stock", "Temporarily out of stock", "Backorder"]
    sales = read_sales(
        write_export(f"Date,SKU,Qty,{header}" + "".join(f"|1{i},A,1,{word}" for i, word in enumerate(words)))
    )
    assert sales.rows["in_stock"].to_list() == [True, False, None] and "['Backorder']" in sales.warnings[0]


def test_negative_amounts_are_returns_among_any_number_of_distinct_amounts(tmp_path):
    generator, row_count = np.random.default_rng(0), 3 * text_columns.MAX_DISTINCT_COUNT
    units, codes = generator.uniform(1, 300, row_count).round(2), generator.integers(1, 40, row_count)
    signs = np.where(generator.random(row_count) < 0.03, -1, 1)
    columns = {"date": "2024-03-14", "sku": codes, "qty": units, "amount": (signs * units * codes).round(2)}
    pl.DataFrame(columns).write_csv(tmp_path / "export")
    assert read_total(tmp_path / "export") == pytest.approx(signs @ units)


def test_one_factor_for_cases_of_two_sizes_is_refused(write_export):
    path = write_export("Date,SKU,Qty,UoM,Price|14,A,1,CASE,24|14,A,2,EA,1|14,B,1,CASE,6|14,B,2,EA,1")
    assert "the prices of product 'B'" in inspect_file(path, "--unit-factor case=24").output


@pytest.mark.parametrize(
    ("header", "cells"),
    [
        ("date,hour", ["2024-03-14,10:00-11:00", "2024-03-14,20:00-21:00"]),
        ("date,time", ["2024-03-14,3015", "2024-03-14,183000"]),
        ("Timestamp (UTC+10)", ["2024-03-14 08:30", "2024-03-14 20:30"]),
    ],
)
def test_local_time_keeps_its_date(write_export, header, cells):
    path = write_export("|".join([f"{header},product,units", *(f"{cell},A,1" for cell in cells)]))
    assert set(read_sales(path, time_zone="Australia/Brisbane").rows["date"]) == {datetime.date(2024, 3, 14)}
