"""What an export does not establish is a question or a refusal, and a similar export that does is read.

The notation is that of test_row_meaning.
"""

import datetime
import io
import os
import re
import zipfile

import numpy as np
import polars as pl
import pytest

from fedkin import ConfigurationError
from fedkin.cli.catalog import create_forecaster_parameters, register_appended_products
from fedkin.forecast.catalog import Catalog
from fedkin.forecast.completeness import describe_cut_period
from fedkin.forecast.local_data import LocalData
from fedkin.forecast.order_plan import OrderPlan
from fedkin.forecast.sales import read_sales, tables, workbooks
from tests.forecast.answers import check_answers, check_refusal, find_answers, inspect_file, read_total
from tests.forecast.test_periods import PRODUCTS, TODAY, add_days, create_rows, get_orders, load_store
from tests.forecast.test_row_meaning import write_export
from tests.forecast.test_sales import write_workbook
from tests.forecast.test_wrong_totals import repeat_days

__all__ = ["load_store", "write_export"]

SALES = "Date,SKU,Qty|18,A,5|19,A,5|20,A,5"
MARGINS = "|14,A,2,2.20|15,A,3,3.30|16,A,1,1.10|17,A,2,2.20|18,A,2,-0.60"
# The text, the options, and totals that the answers must include.
QUESTIONED_EXPORTS = {
    "rare status": ("Date,SKU,Status,Qty|18,A,Paid,200|18,A,Parked,1", "", {200, 201}),
    "description without a price": (
        "Date,SKU,Description,Qty|18,P0,Adjustment,1" + "".join(f"|18,P{i},Tea {i},2" for i in range(12)),
        "", {24, 25},
    ),
    "cancellation in a note": (
        "Date,SKU,Note,Qty,Price|18,A,Cancelled,9,3" + "".join(f"|18,A,Table {i},2,3" for i in range(12)),
        "", {24, 33},
    ),
    "varying weight": ("Date,SKU,Qty,Weight|18,A,3,1.4|19,A,3,2.2", "", {3.6, 6}),
    "column of returns": ("Date,SKU,Qty,Returns|18,A,7,2", "", {5, 7}),
    "filter that drops voids": (
        "Date,Type,SKU,Qty|18,Sale,A,9|18,Sale,B,1|18,Void,A,-9", "--where Type=Sale", {1, 10}
    ),
    "daily deliveries": ("Date,SKU,Qty|18,A,9|18,A,-7|19,A,9|19,A,-8|20,A,9|20,A,-6", "", {6}),
    "unknown status of half of the rows": ("Date,SKU,Qty,Tila|18,A,5,Valmis|18,A,4,Peruttu", "", {4, 5, 9}),
    "one of three unknown words": (
        "Date,SKU,Qty,Tila|18,A,1,Valmis|18,A,2,Peruttu|18,A,4,Noudettu", "", {3, 5, 6, 7}
    ),
    "section of voids": (f"{SALES}|Voids|Date,SKU,Qty|18,A,4", "", {15, 11, 19}),
    "section of returns on the last day": (f"{SALES}|Returns|20,A,4", "", {11}),
    "section in an unknown word": (f"{SALES}|Peruutukset|Date,SKU,Qty|19,A,4", "", {15, 19}),
    "title in the second column": (f"{SALES}|,Voids,|18,A,4", "", {15, 19}),
    "title beside its total": (f"{SALES}|Voids,,4|18,A,4", "", {15, 19}),
    "new section beside an answered one": (
        f"{SALES}|Voids|Date,SKU,Qty|18,A,4|Waste|Date,SKU,Qty|18,A,2",
        "--where 'section title!=Voids'", {15, 17}
    ),
    **{
        f"appended days with {title}": (
            "|".join(f"Date,SKU,Qty|{day},A,5|{title}|Date,SKU,Qty|{day},A,1" for day in (18, 19, 20)),
            "", {15, 18}
        )
        for title in ("Voids", "VOIDS", "Voids:", "Cancellations", "Peruutukset")
    },
    "section of another store": (f"Store:,North|{SALES}|Store:,South|18,A,1|19,A,1", "", {15, 2, 17}),
    "section title among the receipts": (
        "Receipt,Date,SKU,Qty|1,2024-03-18,A,5|2,2024-03-19,A,5|Voids|Receipt,Date,SKU,Qty|3,2024-03-18,A,4",
        "", {10, 14},
    ),
    "pages": (f"{SALES}|Page 2|Date,SKU,Qty|20,A,1|21,A,2|Page 3|Date,SKU,Qty|21,A,4", "", {22}),
    "categories": ("Date,SKU,Qty|Bakery|18,A,1|19,A,2|Dairy|18,B,4|19,B,8|Printed by Ann", "", {15}),
    "notes in rows of their own": (
        "Date,SKU,Note,Qty|18,A,,1|,,no salt,|18,A,,2|,,to go,|18,A,,4|,,no salt,|18,A,,8", "", {15}
    ),
    "returns with a sign": (f"{SALES}|Returns|19,A,-4", "", {11}),
    "cut cents": ("Date,SKU,Qty,Price|17,A,1,2.99|18,A,2,2.99|19,A,1,2", "", {4}),
    "pieces and kilograms": ("Date,SKU,Qty|18,A,20 pcs|19,A,0.5 kg", "", {20.5}),
    "pounds and grams": ("Date,SKU,Qty|18,A,2 lb|19,A,500 g", "", {1.4072}),
    "cut number": ("Date,SKU,Qty|17,A,120|18,A,130|19,A,1", "", {251}),
    "cut price": ("Date,SKU,Qty,Price|17,A,1,12.99|18,A,2,12.99|19,A,1,1", "", {4}),
    "margin": (f"Date,SKU,Qty,Total Markup{MARGINS}", "", {10, 6}),
    "stock": ("Date,SKU,Menge (Lager)|14,A,90|15,A,87", "", {177}),
    "stock with deliveries": (
        repeat_days("Date,SKU,Menge (Lager)", lambda day: [f"A,{30 - 9 * (day % 3)}"], 7), "", {156}
    ),
    "two equal rows": ("Date,SKU,Qty|14,A,6|,A,6|,B,4|,B,4|,C,3|,C,3|,D,9|,D,9", "", {22, 44}),
    "one sum by chance among equal rows": (
        "Date,SKU,Qty|14,A,6|,A,6|,B,6|,C,6|15,A,6|,B,6|,B,6|,C,6|16,A,6|,B,6|,B,12|,C,6", "", {78}
    ),
}  # fmt: skip
READABLE_EXPORTS = {
    "order type": ("Date,SKU,Qty,Order Type|18,A,1,Dine In|18,A,2,Dine In|18,A,4,Takeout", 7),
    "shift": ("Date,SKU,Qty,Shift|18,A,1,Early|18,A,2,Early|18,A,4,Late", 7),
    "season": (repeat_days("Date,SKU,Qty,Kausi", lambda day: [f"A,1,{'Kevat' if day else 'Talvi'}"] * 7), 42),
    "status phrases": (
        "Date,SKU,Qty,Status|18,A,1,Paid|18,A,2,Paid online|18,A,4,Online Sale|19,A,8,Completed successfully",
        15,
    ),
    "return customer": ("Date,SKU,Qty,Return Customer|18,A,1,Yes|18,A,2,No", 3),
    "return period": ("Date,SKU,Qty,Return Days|18,A,1,30|19,A,2,30", 3),
    "weight of one unit": ("Date,SKU,Qty,Weight|18,A,1,0.4|19,A,3,0.4", 4),
    "smaller package": (
        repeat_days("Date,SKU,Qty,Weight", lambda day: [f"A,1,{0.5 if day < 3 else 0.45}"]), 6
    ),
    "grams in the cells and the header": ("Date,SKU,Qty,Weight (g)|18,A,1,500 g|19,A,1,1500", 2),
    "units of two products": ("Date,SKU,Qty|18,A,20 pcs|19,B,0.5 kg|20,B,500 g", 21),
    "subtotal under several rows of a product": (
        "Date,SKU,Qty|14,A,6|,A,4|,A,10|,B,2|,B,3|,B,5|,C,7|15,A,1|,A,3|,A,4|,B,9|,C,8", 43
    ),
    "unknown unit in the header": ("Date,SKU,Aantal (stuks)|14,A,4|15,A,7|16,A,2|17,A,5|18,A,3", 21),
    "note of several lines": ('Date,SKU,Note,Qty|18,A,"Ann, 5 Main St,|Rye, NY|2024-03-19",1|19,A,,2', 3),
    "low last number with a line break": ("Date,SKU,Qty|17,A,120|18,A,130|19,A,1|", 251),
    "partial refund": (f"Date,SKU,Qty,Net Sales{MARGINS}", 6),
    "some trailing delimiters": (repeat_days("Date,SKU,Qty", lambda day: ["A,2" + "," * (day % 2)]), 12),
    "later rows with trailing delimiters": (
        repeat_days("Date,SKU,Qty,Promo", lambda day: [row + "," * (day > 2) for row in ("A,2,", "B,1,x")]),
        18,
    ),
}  # fmt: skip
REFUSED_EXPORTS = {
    "stray quotes": ('Date,SKU,Note,Qty|17,A,,1|18,A,"big,1|19,A,x,2|20,A,12",4', "row 3 has a double quote"),
    "ditto marks": ('Date,SKU,Note,Qty|18,A,",1|19,A,",2|', "row 2 has a double quote"),
    "second header with a digit": (
        "Date (UTC+1),SKU,Qty,Stock|14,A,5,90|15,A,5,85|Date (UTC+1),SKU,Stock,Qty|16,A,80,5",
        "row 4 is a header",
    ),
}


@pytest.mark.parametrize("name", QUESTIONED_EXPORTS)
def test_question_offers_each_possible_total(write_export, name):
    text, options, expected_totals = QUESTIONED_EXPORTS[name]
    assert expected_totals <= set(check_answers(write_export(text), options))


@pytest.mark.parametrize("name", READABLE_EXPORTS)
def test_export_is_read_without_a_question(write_export, name):
    text, expected_total = READABLE_EXPORTS[name]
    assert read_total(write_export(text)) == expected_total


@pytest.mark.parametrize("name", REFUSED_EXPORTS)
def test_export_is_refused_with_the_row(write_export, name):
    text, expected_error = REFUSED_EXPORTS[name]
    check_refusal(write_export(text), expected_error)


def test_unit_factor_converts_the_unit_in_a_cell(write_export):
    assert read_total(write_export("Date,SKU,Qty|18,A,20 pcs|19,A,500 g"), "--unit-factor kg=8") == 24


def test_cents_and_amounts_of_zero_keep_their_values(write_export):
    text = "Date,SKU,Qty,Price,Promo|18,A,1,99\u00a2,0.00 EUR|18,B,1,89p,0.50 EUR|18,C,1,$1.20,"
    rows = read_sales(write_export(text)).rows
    assert rows["price"].to_list() == [0.99, 0.89, 1.2] and rows["promotion"].to_list() == [0, 0.5, None]


def test_no_break_space_names_the_same_product():
    assert Catalog(["Tea", "Rye bread"]).find_index("Rye\u00a0bread") == 1
    assert Catalog(["Rye\u00a0bread", "Rye bread"]).find_index("rye bread") == 1


def test_catalog_that_is_cut_in_its_last_code_is_not_registered(write_export):
    path = write_export("SKU|P101|P102|P103|P104|P105|P1")
    with pytest.raises(ConfigurationError, match="its last code 'P1' is shorter"):
        create_forecaster_parameters(path, {}, None, "small")
    with pytest.raises(ConfigurationError, match="its last code 'P1' is shorter"):
        register_appended_products(None, "chain", path, {}, None)


def test_return_of_one_unit_moves_to_its_sale(write_export):
    rows = read_sales(write_export("Date,SKU,Qty|18,A,1|18,B,5|20,A,-1"), is_for_forecast=True).rows
    assert rows.select("product", "units").rows() == [("A", 0), ("B", 5)]


@pytest.mark.parametrize(("last_units", "expected_total"), [(9, 180), (85, 265)])
def test_day_that_was_exported_in_its_morning_is_not_complete(tmp_path, last_units, expected_total):
    path, time = tmp_path / "sales.csv", datetime.datetime.combine(add_days(-1), datetime.time(10))
    rows = f"{add_days(-3)},a,90\n{add_days(-2)},a,90\n{add_days(-1)},a,{last_units}\n"
    path.write_text(f"date,product,units\n{rows}")
    os.utime(path, (time.timestamp(),) * 2)
    assert OrderPlan(today=TODAY).prepare_sales(read_sales(path)).rows["units"].sum() == expected_total


@pytest.mark.parametrize("age_days", [2, 3, 4, 5])
def test_weeks_dated_by_their_last_day_under_a_plain_header_keep_their_days(load_store, age_days):
    store = load_store(create_rows(map(add_days, range(-70 - age_days, 0, 7)), 140), week_date="last")
    assert store.history.start_date == add_days(-76 - age_days)


def test_five_of_six_open_days_under_a_plain_header_are_a_running_week(load_store):
    rows = create_rows(map(add_days, range(-74, -4, 7)), 6000) + create_rows([add_days(-4)], 5400)
    assert load_store(rows).history.start_date == add_days(-74)


@pytest.mark.parametrize(("last_day", "row_count", "is_cut"), [(-1, 2, True), (-1, 7, False), (0, 2, False)])
def test_last_complete_day_without_its_usual_rows_is_cut(tmp_path, last_day, row_count, is_cut):
    rows = create_rows(map(add_days, range(-30, last_day)), 20)
    rows += create_rows([add_days(last_day)], 20, products=PRODUCTS[:row_count])
    path = tmp_path / "sales.csv"
    path.write_text("date,product,units\n" + "".join(",".join(map(str, row)) + "\n" for row in rows))
    assert bool(describe_cut_period(OrderPlan(today=TODAY).prepare_sales(read_sales(path)))) == is_cut


@pytest.mark.parametrize(
    ("pattern", "replacement"),
    [
        (rb'<row r="\d+"', b"<row"),
        (rb' r="[A-Z]*\d+"', b""),
        (rb'(</?)(?=\w)|(xmlns)(?==")', lambda match: match[1] + b"x:" if match[1] else b"xmlns:x"),
    ],
    ids=["no row numbers", "no references", "namespace prefix"],
)
def test_sheet_of_another_writer_is_read_in_parts(tmp_path, monkeypatch, pattern, replacement):
    monkeypatch.setattr(workbooks, "PART_BYTES", 2**12)
    monkeypatch.setattr(tables, "run_parser", lambda parse, *arguments: parse(*arguments))
    rows = [["date", "product", "units"], *(["2024-03-01", "A", units] for units in range(1, 301))]
    path, content = write_workbook(tmp_path / "export", {"a": rows}), io.BytesIO()
    with zipfile.ZipFile(path) as source, zipfile.ZipFile(content, "w") as copy:
        for name in source.namelist():
            member = source.read(name)
            copy.writestr(name, re.sub(pattern, replacement, member) if "worksheets/" in name else member)
    path.write_bytes(content.getvalue())
    assert len(list(workbooks.split_workbook(content.getvalue()))) > 5
    assert read_sales(path).rows["units"].to_list() == list(range(1, 301))


@pytest.mark.parametrize(("hour", "last_day"), [(23, -1), (19, -2)])
def test_weak_day_that_was_exported_in_its_evening_keeps_its_launch(tmp_path, hour, last_day):
    rows = create_rows(map(add_days, range(-60, -1)), 20) + create_rows([add_days(-1)], 12)
    path, plan = tmp_path / "sales.csv", OrderPlan(today=TODAY)
    lines = (f"{date},{code},{units}\n" for date, code, units in [*rows, (add_days(-1), "new", 15)])
    path.write_text("date,product,units\n" + "".join(lines))
    os.utime(path, (datetime.datetime.combine(add_days(-1), datetime.time(hour, 30)).timestamp(),) * 2)
    sales = plan.prepare_sales(read_sales(path))
    assert sales.rows.drop_nulls("units")["date"].max() == add_days(last_day)
    assert get_orders(LocalData(sales, Catalog(PRODUCTS), None, plan))["new"]["mean_units"] > 50


@pytest.mark.parametrize(("new_group", "day_count"), [("Dairy", 1), ("Dairy", 20), ("Seasonal", 1)])
def test_product_that_changes_its_group_needs_no_question(tmp_path, new_group, day_count):
    lines = (
        f"{add_days(day)},P{index},{new_group if index == 0 and day >= -day_count else group},2\n"
        for day in range(-40, 0)
        for index, group in enumerate(["Bakery", "Dairy", "Frozen"] * 4)
    )
    (path := tmp_path / "sales.csv").write_text("Date,SKU,Product Group,Qty\n" + "".join(lines))
    assert read_sales(path).rows["units"].sum() == 2 * 40 * 12


@pytest.mark.parametrize(
    ("other_rows", "expected_total"),
    [(range(5, 200, 20), 43), (range(101, 140, 4), 200), (range(150, 200), 200)],
)
def test_rare_other_portions_are_weighed_and_a_new_package_is_not(tmp_path, other_rows, expected_total):
    lines = (
        f"{add_days(row // 10 - 20)},A,{row + 1000},1,{0.5 if row in other_rows else 0.2}\n"
        for row in range(200)
    )
    (path := tmp_path / "sales.csv").write_text("date,product,receipt,qty,weight\n" + "".join(lines))
    assert read_sales(path).rows["units"].sum() == pytest.approx(expected_total)


@pytest.mark.parametrize(
    ("text", "expected_total"),
    [
        ("Page 2|Date,SKU,Qty|19,A,4", 15),
        ("Date,SKU,Qty|19,A,4", 15),
        ("Date,SKU,Qty|21,A,5|Date,SKU,Qty|22,A,5", 25),
        ("Date,SKU,Qty|21,A,5|Voids|Date,SKU,Qty|Date,SKU,Qty|22,A,5", 25),
    ],
)
def test_section_of_voids_spans_pages_and_ends_at_an_appended_day(write_export, text, expected_total):
    path = write_export(f"{SALES}|Voids|Date,SKU,Qty|18,A,4|{text}")
    assert find_answers(path, expected_total, "--where 'section title!=Voids'")


def test_summary_line_above_the_next_day_can_be_answered(write_export):
    assert find_answers(write_export(f"{SALES}|Returns,,3|21,A,5"), 20)


def test_discount_of_zero_in_a_lowercase_currency_is_no_promotion(write_export):
    path = write_export("Date,SKU,Qty,Promotion|18,A,5,0.00 kr|19,A,5,2.00 kr")
    assert read_sales(path).rows["promotion"].to_list() == [0, 1]


@pytest.mark.parametrize("open_day_count", [0, 10])
@pytest.mark.parametrize("cancelled_days", [range(-40, 0, 2), [-1]])
def test_status_that_holds_for_days_is_no_attribute(tmp_path, open_day_count, cancelled_days):
    lines = [
        f"{add_days(day)},P{index},2,{'Avoin' if day >= -open_day_count else 'Laskutettu'}\n"
        for day in range(-40, 0)
        for index in range(20)
    ]
    lines += [f"{add_days(day)},P0,9,Peruutettu\n" for day in cancelled_days]
    (path := tmp_path / "sales.csv").write_text("Date,SKU,Qty,Vaihe\n" + "".join(sorted(lines)))
    with pytest.raises(ConfigurationError, match="Peruutettu"):
        read_sales(path)


def format_daily_reports(days, units):
    return "|".join(f"Date,SKU,Qty|{day},A,{units}" for day in days)


@pytest.mark.parametrize(("title", "closed_day"), [("Store: South", 16), ("Store: South", 19), ("South", 16)])
def test_section_of_another_store_continues_on_a_closed_day(write_export, title, closed_day):
    north = format_daily_reports([day for day in range(14, 20) if day != closed_day], 1)
    path = write_export(f"{north}|{title}|{format_daily_reports(range(14, 20), 30)}")
    assert find_answers(path, 5, f"--where 'section title!={title}'")


@pytest.mark.parametrize(
    ("title", "text"),
    [
        ("Voids", "20,A,1|21,A,5|Voids|21,A,1|22,A,5"),
        ("Voids", "Date,SKU,Qty|20,A,1|Date,SKU,Qty|20,A,5|21,A,5"),
        ("Voids", "Date,SKU,Qty|20,A,1|Date,SKU,Qty|21,A,5|20,A,5"),
        ("Voids", "Date,SKU,Qty|21,A,5"),
        ("Peruutukset", "20,A,1|21,A,5"),
        ("South", format_daily_reports((19, 20, 21), 30)),
        ("Store: South", "19,A,30|20,A,30|21,A,5|22,A,5"),
        ("Store: South", "19,A,30|20,A,30|Date,SKU,Qty|21,A,5|Store: South|21,A,30"),
    ],
)
def test_excluded_section_with_days_of_its_own_is_a_question(write_export, title, text):
    path, row_filter = write_export(f"{SALES}|{title}|{text}"), f"section title!={title}"
    result = inspect_file(path, f"--where '{row_filter}'")
    assert result.exit_code == 1 and re.search(f"under {title!r}.*appended", result.output)
    assert find_answers(path, 15, f"--where '{row_filter}'")


@pytest.mark.parametrize("package_weight", [0.015, 0.033, 0.125])
@pytest.mark.parametrize("variation", [0, 0.3])
def test_rounded_totals_of_a_light_package_are_no_varying_weight(tmp_path, package_weight, variation):
    units = [1 + day % 4 for day in range(100)]
    weights = [package_weight * count * (1 + variation * (day % 3)) for day, count in enumerate(units)]
    lines = (f"{add_days(day - 100)},A,{units[day]},{weights[day]:.2f}\n" for day in range(100))
    (path := tmp_path / "sales.csv").write_text("date,product,units,weight\n" + "".join(lines))
    if variation:
        with pytest.raises(ConfigurationError, match="varying weight"):
            read_sales(path)
    else:
        assert read_sales(path).rows["units"].sum() == sum(units)


@pytest.mark.parametrize(("other_weight", "is_varying"), [(0.13, False), (0.2, True)])
def test_rounded_weight_of_a_package_is_no_portion(tmp_path, other_weight, is_varying):
    units = [1 if day % 20 == 5 else 4 + day % 3 for day in range(100)]
    weights = [other_weight if count == 1 else 0.125 * count + 1e-9 for count in units]
    lines = (f"{add_days(day - 100)},A,{units[day]},{weights[day]:.2f}\n" for day in range(100))
    (path := tmp_path / "sales.csv").write_text("date,product,units,weight\n" + "".join(lines))
    if is_varying:
        with pytest.raises(ConfigurationError, match="varying weight"):
            read_sales(path)
    else:
        assert read_sales(path).rows["units"].sum() == sum(units)


def test_filter_for_the_untitled_section_drops_no_appended_days(write_export):
    result = inspect_file(write_export(f"{SALES}|Voids|20,A,1|21,A,5"), "--where 'section title='")
    assert result.exit_code == 1 and "appended" in result.output


def test_summary_line_above_the_next_product_can_be_answered(write_export):
    text = f"{SALES}|Returns,,3|18,B,2|19,B,2|Returns,,1|18,C,1|Returns,,0"
    assert find_answers(write_export(text), 20)


@pytest.mark.parametrize("text", ["Voids,,5|18,B,1|18,A,4", "Voids|18,B,5"])
def test_voids_that_begin_with_a_new_product_are_a_section(write_export, text):
    assert set(check_answers(write_export(f"{SALES}|{text}"))) == {10, 15, 20}


ORDINARY_COLUMNS = {
    "Salesperson": lambda row, units: "Ben" if row % 7 == 0 else "Anna",
    "Served By": lambda row, units: "Ben" if row % 7 == 0 else "Anna",
    "Osasto": lambda row, units: "" if row % 47 == 0 else ("Dairy", "Bakery", "Produce")[row % 6 // 2],
    "Weight": lambda row, units: round((0.125 + 0.05 * (row % 6)) * units, 1),
}


@pytest.mark.parametrize("header", ORDINARY_COLUMNS)
def test_ordinary_column_needs_no_question(write_export, header):
    units = np.random.default_rng(0).choice([1, 1, 2, 3], 720).tolist()
    lines = (
        f"{10 + row // 36},P{row % 6},{count},{ORDINARY_COLUMNS[header](row, count)}"
        for row, count in enumerate(units)
    )
    assert read_total(write_export("|".join([f"Date,SKU,Qty,{header}", *lines]))) == sum(units)


def test_single_line_with_two_weighings_keeps_weighed_and_packaged_products_apart(write_export):
    lines = (
        f"{10 + row // 2},ham,{1 + (row == 9)},{0.2 + 0.1 * (row % 3):.1f}|{10 + row // 2},tea,1,0.5"
        for row in range(30)
    )
    rows = read_sales(write_export("|".join(["Date,SKU,Qty,Weight", *lines]))).rows
    assert dict(rows.group_by("product").agg(pl.sum("units")).rows()) == pytest.approx({"ham": 9, "tea": 30})


def test_second_report_of_a_day_below_excluded_voids_is_refused(write_export):
    reports = (
        "|".join(["Date,SKU,Qty", *(f"{day},P{index},5" for index in range(4)), f"Voids|{day},P0,1"])
        for day in sorted([*range(10, 20)] * 2)
    )
    result = inspect_file(write_export("|".join(reports)), "--where 'section title!=Voids'")
    assert result.exit_code == 1 and "appended" in result.output


def test_kept_section_does_not_end_at_the_title_of_its_next_page(write_export):
    text = "Date,SKU,Qty|Store: North|18,A,5|{}|19,A,5|20,A,5|Store: South|18,A,9|19,A,9|20,A,9"
    options = "--where 'section title=Store: North'"
    assert read_total(write_export(text.format("Store: North (continued)")), options) == 15
    result = inspect_file(write_export(text.format("Item Sales Report")), options)
    assert result.exit_code == 1 and "Item Sales Report" in result.output


@pytest.mark.parametrize(("price", "expected_total"), [(-0.5, 3), (-3, 2), (-2, 2)])
def test_coupon_under_the_code_of_its_product_is_no_return(write_export, price, expected_total):
    text = f"Date,SKU,Qty,Price|18,A,1,3.00|18,A,1,3.00|18,A,1,{price:.2f}|19,A,1,3.00"
    assert read_total(write_export(text)) == expected_total


@pytest.mark.parametrize(
    ("text", "expected_total"),
    [
        ("19,A,1,1.50", 13),
        ("18,A,1,-0.75|19,A,1,-0.75|19,A,1,-0.75", 12),
        ("19,A,-1,3.00|19,A,-1,-0.75", 11),
        ("19,A,1,1.00|20,A,1,-1.00", 12),
    ],
    ids=["markdown", "more coupons than sale rows", "reversed coupon", "refunded markdown"],
)
def test_other_prices_do_not_make_a_coupon_a_return(write_export, text, expected_total):
    sales = "Date,SKU,Qty,Price|18,A,4,3.00|18,A,1,-0.75|19,A,4,3.00|20,A,4,3.00"
    others = "|".join(f"{day},B,{day - 10},2.00" for day in range(11, 21))
    assert read_total(write_export(f"{sales}|{text}|{others}")) == expected_total + 55


@pytest.mark.parametrize("title", ["Store: North", "Store:,North", "Item Sales|Store: North|Currency: EUR"])
@pytest.mark.parametrize(("operator", "expected_total"), [("=", 3), ("!=", 30)])
def test_filter_applies_to_the_title_above_the_first_header(write_export, title, operator, expected_total):
    text = "Date,SKU,Qty|18,A,1|Store: South|18,A,10|Store: North|19,A,2|Store: South|19,A,20"
    path = write_export(text)
    path.write_text(title.replace("|", "\n") + "\n" + path.read_text())
    options = f"--where 'section title{operator}Store: North'"
    options += " --count-section 'Item Sales' --count-section 'Currency: EUR'"
    if operator == "!=":
        options += " --count-section 'Store: South' --continue-section Store:=Currency:"
    assert read_total(path, options) == expected_total


def test_first_section_of_returns_is_a_question(write_export):
    path = write_export("Date,SKU,Qty|18,A,4|Sales|18,A,5|19,A,5|20,A,5")
    path.write_text("Returns\n" + path.read_text())
    assert {11, 15, 19} <= set(check_answers(path))


@pytest.mark.parametrize("title", ["Revenue", "Returns,4", "Voids\nSales"])
def test_report_title_above_categories_can_be_answered(write_export, title):
    path = write_export(f"{SALES}|Dairy|18,B,2")
    path.write_text(f"{title}\n{path.read_text()}")
    assert find_answers(path, 17)


@pytest.mark.parametrize(
    "text",
    [f"{SALES}|Waste,,4|18,B,1|19,B,3", "Date,SKU,Qty|Returns,,4|18,A,4|Sales,,15|18,A,5|19,A,5|20,A,5"],
)
def test_word_with_the_total_of_the_rows_below_it_is_a_section(write_export, text):
    assert {15, 19} <= set(check_answers(write_export(text)))


def test_single_report_appended_below_an_excluded_store_is_refused(write_export):
    path = write_export(f"{SALES}|Store: South|Date,SKU,Qty|19,A,30|20,A,30|Date,SKU,Qty|21,A,5")
    result = inspect_file(path, "--where 'section title!=Store: South'")
    assert result.exit_code == 1 and re.search("row 10 under .*appended", result.output)


@pytest.mark.parametrize("summary", ["Voids,,0|Total,,5", "Sales,,5|Returns,,0|Date,SKU,Qty", "Returns,,0|"])
def test_summary_line_with_a_total_of_zero_can_be_answered(write_export, summary):
    days = "|".join(f"{day},A,2|{day},B,2|{day},C,1|{summary}" for day in (18, 19, 20))
    assert find_answers(write_export(f"Date,SKU,Qty|{days}|"), 15)


@pytest.mark.parametrize("title", ["Refunds: 0.00", "Target:,5000", "Customer Purchases"])
def test_footer_does_not_make_the_report_a_section(write_export, title):
    assert read_total(write_export(f"{title}|{SALES}|End of report|Printed on 21 March|")) == 15


@pytest.mark.parametrize("header", ["", "Date,SKU,Qty|"])
def test_word_with_a_total_above_the_first_header_is_a_section(write_export, header):
    path = write_export(f"Voids,,4|Date,SKU,Qty|18,A,4|Sales,,15|{header}18,A,5|19,A,5|20,A,5")
    assert check_answers(path)[0] == 15


@pytest.mark.parametrize(
    "first_rows",
    [
        "Voids,,4|Date,SKU,Qty|18,A,4|Returns,,0|Sales,,15",
        "Voids,,4|Date,SKU,Qty|18,A,4|Returns,,0|Date,SKU,Qty|Sales,,15",
        "Date,SKU,Qty|Voids,,4|18,A,4",
    ],
    ids=["above an empty section", "above an empty section with a header", "above a repeated header"],
)
def test_voids_with_a_total_are_not_summed(write_export, first_rows):
    result = inspect_file(write_export(f"{first_rows}|Date,SKU,Qty|18,A,5|19,A,5|20,A,5"))
    assert result.exit_code == 1 and "the rows under ['Voids']" in result.output
