"""Leaves out the rows that cannot be used, and refuses a file that has too many."""

import datetime

import polars as pl

from fedkin.forecast.sales.column_choice import Columns
from fedkin.forecast.sales.options import SalesOptions
from fedkin.forecast.sales.questions import Question
from fedkin.forecast.sales.result import RowIssue, format_number, remove_rows
from fedkin.forecast.sales.subtotals import find_subtotals
from fedkin.forecast.sales.tables import Table
from fedkin.forecast.sales.text_columns import match_pattern
from fedkin.protocol.errors import ConfigurationError

MAX_UNITS = 1e9
"""A larger value is a barcode that was scanned into the quantity field."""
MIN_OUTLIER_UNITS = 10_000
MIN_OUTLIER_RATIO = 1000
"""From `MIN_OUTLIER_UNITS`, this multiple of the product's median is a shorter barcode or an item code."""
MAX_LEFT_OUT_FRACTION = 0.5
MAX_UNREADABLE_FRACTION, MAX_UNREADABLE_ROW_COUNT = 0.02, 2
"""A file in which more sales than both are unreadable would give too small an order. A footer has fewer."""
_MAX_RECENT_UNREADABLE_FRACTION, _RECENT_SPAN = 0.25, datetime.timedelta(days=28)
"""The same for one of the latest days, or for one product during them."""
_MAX_PLAN_AGE = datetime.timedelta(days=28)
_COMPARED_ROW_COUNT, _MIN_CUT_RATIO = 28, 4


def remove_invalid_rows(
    all_rows: pl.DataFrame, product_header: str, options: SalesOptions
) -> tuple[pl.DataFrame, list[RowIssue]]:
    date, units = pl.col("date"), pl.col("units")
    today, day = datetime.date.today(), datetime.timedelta(days=1)
    tomorrow = today + day  # The export's time zone may be ahead.
    last_sale_date = pl.when(units > 0).then(date).max()
    # The last day or week with sales may still be running.
    is_running = (date >= pl.min_horizontal(last_sale_date, today)) & (date >= today - 7 * day)
    is_plan = (date > last_sale_date) | is_running
    is_rounded = match_pattern(all_rows["product"], r"^\d[.,]\d+[eE]\+\d+$")
    is_subtotal = find_subtotals(all_rows, product_header, options)
    checks = (
        ("no date", "date_text", pl.col("date_text").is_null()),
        ("an unreadable date", "date_text", date.is_null()),
        ("no product", "product", pl.col("product").is_null()),
        ("a subtotal in place of a product", "product", pl.lit(is_subtotal)),
        ("a product code that a spreadsheet rounded", "product", pl.lit(is_rounded)),
        ("unreadable units", "units_text", units.is_null() & pl.col("units_text").is_not_null()),
        (f"more than {MAX_UNITS:,.0f} units", "units_text", units.abs() > MAX_UNITS),
        (f"over {MIN_OUTLIER_RATIO:,} times the usual units", "units_text", _find_outliers(all_rows)),
        ("sales in the future", "date_text", (units != 0) & (date > tomorrow)),
    )
    is_sale = pl.col("product").is_not_null() & pl.col("units_text").is_not_null() & ~is_subtotal
    # A row without any date may be a product's total.
    is_unreadable = (date.is_null() & match_pattern(all_rows["date_text"], r"\d")) | is_rounded
    is_unreadable |= date.is_not_null() & units.is_null() & match_pattern(all_rows["units_text"], r"\d")
    is_unreadable &= ~match_pattern(all_rows["date_text"], r"(?i)total")
    unreadable_count, all_count = all_rows.select((is_sale & is_unreadable).sum()).item(), all_rows.height
    gap = None
    if unreadable_count > MAX_UNREADABLE_ROW_COUNT:
        sales = all_rows.select("row", "store", "date", "product", is_sale=is_sale, is_lost=is_unreadable)
        gap = _describe_recent_gap(sales.filter("is_sale"))
    rows, left_out = remove_rows(all_rows, checks)
    is_expired = units.is_null() & ~is_plan.fill_null(False)
    # A recent plan with a price lists its product until the first sale.
    is_awaited = (
        pl.col("units_text").is_null() & pl.col("price").is_not_null() & (date >= today - _MAX_PLAN_AGE)
    )
    is_expired &= ~is_awaited.all().over("product") | last_sale_date.is_null()
    # One expired plan row for each product is usual. Many more mean that the units are in another column.
    plan_count = rows.select(
        pl.col("product").filter(is_expired, pl.col("price").is_not_null()).n_unique()
    ).item()
    rows, empty = remove_rows(rows, [("no units", "units_text", is_expired)])
    left_out += empty
    row_count = all_count - int(is_subtotal.sum()) - plan_count
    if (
        rows.is_empty()
        or rows.height < (1 - MAX_LEFT_OUT_FRACTION) * row_count
        or unreadable_count > max(MAX_UNREADABLE_ROW_COUNT, MAX_UNREADABLE_FRACTION * row_count)
    ):
        causes = "; ".join(map(str, left_out))
        raise ConfigurationError(
            f"only {rows['units'].count()} of {all_count} rows are usable sales: {causes}"
        )
    if gap:
        raise ConfigurationError(
            f"{gap} are unreadable. Correct them, or leave them out with --where 'HEADER!=VALUE'. The file "
            f"has rows: {'; '.join(map(str, left_out))}"
        )
    return rows, left_out


def _describe_recent_gap(sales: pl.DataFrame) -> str | None:
    """Name a recent day or a product of which many `sales` have `is_lost`, although the file has few."""
    date, is_lost = pl.col("date"), pl.col("is_lost")
    # A row with an unreadable date gets that of the row above. A product's first rows get that of the row
    # below, since in a file that is sorted by product or store, the row above ends another series of dates.
    is_leading = (date.forward_fill().is_null() & date.is_not_null().any()).over("store", "product")
    adjacent_date = pl.when(is_leading).then(date.backward_fill()).otherwise(date.forward_fill())
    sales = sales.sort("row").with_columns(adjacent_date.backward_fill())
    last_date = date.filter(date <= datetime.date.today()).max()
    sales = sales.filter(date > last_date - _RECENT_SPAN)
    for column, subject in (("product", "the latest sales of {!r}"), ("date", "the sales around {}")):
        gaps = sales.group_by("store", column).agg(
            is_lost.sum(), pl.len(), pl.col("row").filter(is_lost).min()
        )
        gaps = gaps.filter(
            is_lost > MAX_UNREADABLE_ROW_COUNT, is_lost > _MAX_RECENT_UNREADABLE_FRACTION * pl.col("len")
        )
        if not gaps.is_empty():
            _, value, count, _, row = gaps.sort("row").row(0)
            return f"from row {row}, {count} of {subject.format(value)}"
    return None


def describe_missing_products(rows: pl.DataFrame) -> list[str]:
    """Return a warning with the units of the dated rows without a product, since few rows can hold many."""
    units = rows["units"].filter(rows["product"].is_null() & rows["date"].is_not_null()).sum()
    return [f"{format_number(units)} units have no product and are left out, as totals are"] if units else []


def check_last_number(rows: pl.DataFrame, table: Table, columns: Columns, options: SalesOptions) -> None:
    """Ask about a file that ends, without a line break, in a number that seems to lack digits."""
    last_cells, last_row = table.cells.row(-1, named=True), rows.row(-1, named=True)
    if table.ends_with_line_break is not False or last_row["row"] != last_cells["row"]:
        return
    last_index = max(int(name) for name, cell in last_cells.items() if name != "row" and cell is not None)
    for column in ("units", "price"):
        value, header = last_row[column], table.header.cells[last_index]
        if columns.indexes.get(column) != last_index or not value or header in options.accepted_headers:
            continue
        earlier = (
            rows.head(-1)
            .select("store", "product", "date", value=column, text=f"{column}_text")
            .filter(
                pl.col("value") > 0, *(pl.col(key).eq_missing(last_row[key]) for key in ("store", "product"))
            )
            .tail(_COMPARED_ROW_COUNT)
        )
        if earlier.height < 2 or last_row["date"] is None:
            continue
        # The units of a running day or week are small anyway.
        age = datetime.date.today() - last_row["date"]
        is_weekly = earlier.select((pl.col("date").diff().abs().dt.total_days() % 7 == 0).all()).item()
        is_running = column == "units" and age.days < (7 if is_weekly else 1)
        smallest, largest = earlier.select(pl.min("value"), largest=pl.max("value")).row(0)
        text, previous_text = last_row[f"{column}_text"], earlier["text"][-1]
        lacks_digits = 0 < value <= min(smallest / _MIN_CUT_RATIO, largest / 8) and smallest >= 10
        if column == "price":
            lacks_digits |= previous_text.startswith(text) and value < smallest
        if lacks_digits and not is_running:
            raise Question(
                f"the file ends without a line break in {text!r} under {header!r}, "
                f"where product {last_row['product']!r} had at least {format_number(smallest)}. If the "
                "export is cut, repeat it.",
                [SalesOptions(accepted_headers=(header,))],
            )


def _find_outliers(rows: pl.DataFrame) -> pl.Expr:
    size = pl.col("units").abs()
    if not rows.select((size >= MIN_OUTLIER_UNITS).any()).item():
        return pl.lit(False)
    sizes = size.filter(size > 0)
    product_size = pl.when(sizes.len() > 2).then(sizes.quantile(0.5, "lower")).over("store", "product")
    usual_size = product_size.fill_null(sizes.quantile(0.5, "lower"))
    return (size >= MIN_OUTLIER_UNITS) & (size > MIN_OUTLIER_RATIO * usual_size)
