"""Sales files as people save them give the rows of a clean one, or an error that names the cause."""

import datetime
import gzip

import polars as pl
import pytest
import xlsxwriter
from click.testing import CliRunner
from hypothesis import given, settings
from hypothesis import strategies as st

from fedkin import ConfigurationError
from fedkin.cli import main
from fedkin.forecast.catalog import Catalog, read_catalog
from fedkin.forecast.sales import read_sales
from fedkin.forecast.sales.timestamps import parse_dates

CLEAN = """\
date,product,units,price,promotion
2024-03-01,007,1200,2.5,0
2024-03-01,Müsli,3,1099.99,1
2024-03-14,007,-2,2.5,0
"""
EXPECTED_ROWS = [
    (None, datetime.date(2024, 3, 1), "007", 1200.0, 2.5, 0.0, None),
    (None, datetime.date(2024, 3, 1), "Müsli", 3.0, 1099.99, 1.0, None),
    (None, datetime.date(2024, 3, 14), "007", -2.0, 2.5, 0.0, None),
]
GERMAN = """\
Datum;Artikel;Menge;Preis (EUR);Aktion
01.03.2024;007;1.200;2,50 €;nein
01.03.2024;Müsli;3;1.099,99 €;ja
14.03.2024;007;2-;2,50 €;nein
"""
AMERICAN = """\
"Sales by item, March"

Unit Price, SKU, Note, Qty Sold, On Promo, Business Date
$2.50, "=""007""\", "two
lines", "1,200", FALSE, 3/1/24 9:05 PM
"$1,099.99", Müsli, , 3, BOGO, 3/1/24 9:06 PM
$2.50, '007, , (2), FALSE, 3/14/24 8:00 AM
"""
CLEAN_LINES = CLEAN.splitlines(keepends=True)
EQUIVALENT_FILES = {
    "byte order mark": CLEAN.encode("utf-8-sig"),
    "utf-16 with tabs": CLEAN.replace(",", "\t").encode("utf-16"),
    "german": GERMAN.replace("\n", "\r\n").encode(),
    "carriage returns": CLEAN.replace("\n", "\r").encode(),
    "gzip": gzip.compress(CLEAN.encode(), mtime=0),
    "separator hint": f"sep=;\n{GERMAN}".encode(),
    "title, aliases, quoting": AMERICAN.encode(),
    "inch marks": "".join(
        f"{name},{line}" for name, line in zip(["name", 'TV 55"', "x", '9" pie'], CLEAN_LINES, strict=True)
    ).encode(),
    "upper-case header": (CLEAN_LINES[0].upper() + "".join(CLEAN_LINES[1:])).encode(),
    "empty rows": CLEAN.replace("\n", "\n\n,,,,\n").encode(),
    "repeated header": "".join([*CLEAN_LINES[:2], CLEAN_LINES[0], *CLEAN_LINES[2:]]).encode(),
    "trailing delimiters": "".join(
        [CLEAN_LINES[0], *(f"{line[:-1]},\n" for line in CLEAN_LINES[1:])]
    ).encode(),
    "reversed rows": "".join([CLEAN_LINES[0], *reversed(CLEAN_LINES[1:])]).encode(),
    "full-width digits": CLEAN.replace("1200", "\uff11\uff12\uff10\uff10").encode(),
}


@pytest.fixture
def write_file(tmp_path):
    def write_content(content):
        path = tmp_path / "export"
        path.write_bytes(content.encode() if isinstance(content, str) else content)
        return path

    return write_content


def inspect_file(path, *options):
    return CliRunner().invoke(main, ["store", "inspect", str(path), *options])


@pytest.mark.parametrize("name", EQUIVALENT_FILES)
def test_equivalent_file_gives_the_same_rows_and_summary(write_file, name):
    expected_lines = inspect_file(write_file(CLEAN)).output.splitlines()
    path = write_file(EQUIVALENT_FILES[name])
    assert read_sales(path).rows.rows() == EXPECTED_ROWS
    assert inspect_file(path).output.splitlines()[1:] == expected_lines[1:]  # The first names the headers.


def test_inspect_prints_the_totals(write_file):
    lines = inspect_file(write_file(CLEAN + "Total,,1201,,\n")).output.splitlines()
    assert {"rows: 3", "products: 2", "date range: 2024-03-01 to 2024-03-14", "total units: 1201"} <= set(
        lines
    )
    assert lines[-2:] == ["rows left out: 1", "  1 with an unreadable date (first in row 5: 'Total')"]


def test_parquet_with_typed_columns(tmp_path):
    frame = pl.DataFrame(
        [row[1:6] for row in EXPECTED_ROWS], ["Date", "Item", "Qty", "Price", "Promo"], orient="row"
    )
    frame.with_columns(
        pl.col("Date").cast(pl.Datetime).dt.replace_time_zone("Asia/Tokyo"),
        pl.col("Item").cast(pl.Categorical),
        pl.col("Price").cast(pl.Decimal(10, 2)),
        pl.col("Promo").cast(pl.Boolean),
    ).write_parquet(tmp_path / "export")
    assert read_sales(tmp_path / "export").rows.rows() == EXPECTED_ROWS


@pytest.mark.parametrize(("header", "first_day"), [("wait", 2), ("time", 1)])
def test_parquet_duration_is_an_unused_column_or_a_time_of_day(tmp_path, header, first_day):
    durations = [datetime.timedelta(hours=4, minutes=5), datetime.timedelta(hours=4, minutes=45), None]
    dates = [datetime.date(2025, 3, day) for day in (2, 3, 4)]
    frame = pl.DataFrame({"date": dates, "product": "A", "units": 5, header: durations})
    frame.write_parquet(path := tmp_path / "export")
    rows = read_sales(path, day_start="04:30").rows
    assert rows["date"].dt.day().to_list() == [first_day, 3, 4]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the text '731.00' is another code than '731'")
@pytest.mark.parametrize("decimal_name", ["sales", "catalog"])
def test_parquet_code_of_a_decimal_type_matches_the_same_integer(tmp_path, decimal_name):
    frame = pl.DataFrame({"date": datetime.date(2025, 3, 2), "product": [7310, 731, 73100], "units": 5})
    for name in ("sales", "catalog"):
        dtype = pl.Decimal(18, 2) if name == decimal_name else pl.Int64
        frame.cast({"product": dtype}).write_parquet(tmp_path / name)
    catalog, codes = read_catalog(tmp_path / "catalog"), read_sales(tmp_path / "sales").rows["product"]
    assert [catalog.find_index(code) for code in codes.sort()] == [1, 0, 2]
    assert catalog.find_index("731.50") is None


@pytest.mark.parametrize(("listed", "unlisted"), [("5", "5.000"), ("12", "12.00"), ("12.00", "12.000")])
def test_code_with_zeros_after_a_dot_is_another_product(tmp_path, listed, unlisted):
    (tmp_path / "catalog.csv").write_text(f"product\n{listed}\n4.999\n")
    lines = [f"2025-03-02,{code},5" for code in (listed, "4.999", unlisted)]
    (tmp_path / "sales.csv").write_text("\n".join(["date,product,units", *lines, ""]))
    catalog = read_catalog(tmp_path / "catalog.csv")
    assert catalog.find_unlisted_products(read_sales(tmp_path / "sales.csv")) == [unlisted]


def test_days_since_1970_are_not_read_as_excel_dates_of_the_1950s(tmp_path):
    frame = pl.DataFrame({"date": range(20150, 20160), "product": "A", "units": 5})
    frame.write_parquet(path := tmp_path / "export")
    with pytest.raises(ConfigurationError, match="'20150'"):
        read_sales(path)


def write_workbook(path, sheets):
    with xlsxwriter.Workbook(path, {"default_date_format": "dd/mm/yy"}) as workbook:
        for name, rows in sheets.items():
            sheet = workbook.add_worksheet(name)
            for row_index, row in enumerate(rows, start=2):
                sheet.write_row(row_index, 1, row)
    return path


def test_workbook_with_a_cover_sheet_and_mixed_cell_types(tmp_path):
    rows = [
        ["Export"],
        ["date", "product", "units", "price", "promotion"],
        *(row[1:6] for row in EXPECTED_ROWS),
    ]
    rows[-1] = ["14 Mar 2024", "007", "-2", 2.5, False]
    path = write_workbook(tmp_path / "export", {"cover": [["Report"]], "empty": [], "sales": rows})
    assert read_sales(path).rows.rows() == EXPECTED_ROWS


def test_workbook_with_two_sales_sheets_needs_the_sheet_option(tmp_path):
    header = ["date", "product", "units"]
    sheets = {
        "a": [header, ["2024-03-01", 5, 1]],
        "b": [header, ["2024-03-01", 4006381333931, 1.234], ["x", 1, 1]],
    }
    path = write_workbook(tmp_path / "export", sheets)
    with pytest.raises(ConfigurationError, match="--sheet"):
        read_sales(path)
    table = read_sales(path, sheet="b")
    assert table.rows.select("product", "units").rows() == [("4006381333931", 1.234)]
    assert table.left_out[0].first_row == 5


@settings(derandomize=True, max_examples=150, deadline=None)
@given(
    st.dates(datetime.date(1990, 1, 1), datetime.date(2060, 1, 1)),
    st.sampled_from(
        [
            "%Y-%m-%d", "%Y/%m/%d %H:%M:%S", "%Y-%m-%dT23:30:00-08:00", "%Y%m%d", "%d.%m.%Y", "%m/%d/%Y",
            "%d/%m/%y", "%m-%d-%y", "%d-%b-%y", "%B %d, %Y", "%A, %d %B %Y", "%a %d/%m/%Y",
        ]
    ),
)  # fmt: skip
def test_six_weeks_of_dates_are_read_right_or_refused(first_date, date_format):
    dates = [first_date + datetime.timedelta(days=offset) for offset in range(42)]
    cells = pl.Series([date.strftime(date_format) for date in dates])
    assert parse_dates(cells, pl.Series(range(42)), None).to_list() == dates


@pytest.mark.parametrize(
    "text", ["45365", "14. März 2024", "mardi 14 mars 2024", "March 14th, 2024", "2024年3月14日"]
)
def test_other_date_spellings(text):
    assert parse_dates(pl.Series([text]), pl.Series([2]), None).to_list() == [datetime.date(2024, 3, 14)]


@pytest.mark.parametrize(
    ("row", "option", "expected_error", "expected_line"),
    [
        (
            "01/02/2024,a,1",
            "--date-order=mdy",
            "'01/02/2024' in row 2 is ambiguous",
            "2024-01-02 to 2024-01-02",
        ),
        (
            '2024-02-01,a,"1,234"',
            "--decimal-mark=point",
            "units '1,234' in row 2 is ambiguous",
            "units: 1234\n",
        ),
        (
            "2024-02-01,a,1.234",
            "--decimal-mark=point",
            "units '1.234' in row 2 is ambiguous",
            "units: 1.234\n",
        ),
        ("13/02/2024,a,1\n02/13/2024,a,1", "--date-order=dmy", "the dates mix orders", "rows left out: 1"),
    ],
)
def test_ambiguous_value_names_the_row_and_the_option(write_file, row, option, expected_error, expected_line):
    path = write_file(f"date,product,units\n{row}\n")
    result = inspect_file(path)
    assert result.exit_code == 1
    assert expected_error in result.output and option.split("=")[0] in result.output
    assert expected_line in inspect_file(path, option).output


@pytest.mark.parametrize(
    ("content", "expected_error"),
    [
        ("", "the file is empty"),
        ("date,product,units\n", "no rows below the header"),
        ("date,product,pieces\n2024-03-01,a,2\n", "(?s)no header names the column units.*--column units="),
        ("date,product,units,Units\n2024-03-01,a,1,2\n", "several headers like 'units'"),
        ("date,product,units\n\n2024-03-01,a,1,5\n", "row 3 has more cells than the header's 3"),
        ("date,product,units\nsoon,a,1\nlater,a,1\n2024-03-01,a,1\n", "only 1 of 3 rows.*unreadable date"),
        ('date,product,units\n2024-03-01,"a,1\n2024-03-02,b,1\n', "row 2 has a misplaced double quote"),
        ("date,product,units\n,a,\n", "only 0 of 1 rows"),
        (b"PAR1 truncated", "unreadable"),
        (b"PK\3\4 truncated", "unreadable"),
        (gzip.compress(CLEAN.encode(), mtime=0)[:-20], "unreadable"),
        (bytes(range(256)), "not Excel, Parquet, or text"),
    ],
)
def test_unusable_file_names_the_cause(write_file, content, expected_error):
    with pytest.raises(ConfigurationError, match=expected_error):
        read_sales(write_file(content))


def test_column_option_overrides_the_aliases(write_file):
    path = write_file("date,product,sales,Pieces\n2024-03-01,a,19.9,2\n")
    assert "total units: 2\n" in inspect_file(path, "--column", "units=pieces").output


def test_every_row_is_kept_or_accounted_for(write_file):
    invalid_rows = {
        "no date": ",a,1",
        "an unreadable date": "2024-02-30,a,1",
        "no product": "2024-03-01,,1",
        "a subtotal in place of a product": "2024-03-01,Total,9",
        "a product code that a spreadsheet rounded": "2024-03-01,4.00638E+12,1",
        "unreadable units": "2024-03-01,a,NaN",
        "more than 1,000,000,000 units": "2024-03-01,a,4006381333931",
        "sales in the future": "2099-03-01,a,1",
        "no units": "2024-03-01,a,,2.5",
    }
    valid_rows = ["2024-03-02,a,1,#REF!"] * 10 + ["2024-03-09,a,,1.5"]
    table = read_sales(
        write_file("\n".join(["date,product,units,price", *invalid_rows.values(), *valid_rows]))
    )
    assert [(issue.reason, issue.first_row) for issue in table.left_out] == [
        (reason, row) for row, reason in enumerate(invalid_rows, start=2)
    ]
    assert table.rows["units"].to_list() == [1.0] * 10 + [None]
    assert table.ignored_values[0].row_count == 10


def test_stores_are_split(write_file):
    stores = read_sales(
        write_file("store,item,date,sales\n2,a,2024-03-01,5\n1,a,2024-03-01,7\n")
    ).split_by_store()
    assert {store: table.rows["units"].to_list() for store, table in stores.items()} == {"1": [7], "2": [5]}


def test_catalog_matches_stripped_zeros_only_if_unambiguous(write_file):
    catalog = read_catalog(write_file("name;SKU\nx;00042\ny;007\nz;07\nw;Abc\n"))
    indexes = [catalog.find_index(code) for code in ("42", "007", "07", "7", "ABC", "other")]
    assert indexes == [0, 1, 2, None, 3, None]
    with pytest.raises(ConfigurationError, match="'a' is listed more than once"):
        Catalog(["a", "b", "a"])


@pytest.mark.parametrize(("header", "values"), [("In stock", "yes no"), ("Stockout", "0 1")])
def test_stock_column_is_a_nullable_boolean(write_file, header, values):
    rows = [f"2024-03-0{day},a,1,{value}" for day, value in enumerate([*values.split(), ""], start=1)]
    table = read_sales(write_file("\n".join([f"date,product,units,{header}", *rows])))
    assert table.rows["in_stock"].to_list() == [True, False, None]
