"""Reads a sales export into typed rows, and accounts for every row that it leaves out."""

import datetime
import os
from collections.abc import Mapping
from dataclasses import dataclass, field
from pathlib import Path

import polars as pl

from fedkin.forecast.dates import DateOrder, parse_dates
from fedkin.forecast.numbers import DecimalMark, parse_flags, parse_numbers
from fedkin.forecast.tables import Table, TableLayout, read_table
from fedkin.protocol.errors import ConfigurationError

REQUIRED_COLUMNS = ("date", "product", "units")
OPTIONAL_COLUMNS = ("price", "promotion", "store", "in_stock", "out_of_stock")
MAX_UNITS = 1e9
"""A larger value is a barcode that was scanned into the quantity field."""
MAX_LEFT_OUT_FRACTION = 0.5


@dataclass(frozen=True)
class RowIssue:
    """The rows of a file that have one problem."""

    reason: str
    row_count: int
    first_row: int
    first_value: str

    def __str__(self) -> str:
        example = f": {self.first_value[:60]!r}" if self.first_value else ""
        return f"{self.row_count} with {self.reason} (first in row {self.first_row}{example})"


@dataclass(frozen=True)
class SalesTable:
    rows: pl.DataFrame
    """`store`, `date`, `product`, `units`, `price`, `promotion` and `in_stock`, sorted by the first three.

    Negative `units` are returns. A row with null `units` is a planned price or promotion.
    `in_stock` is null where the file does not state it.
    """
    left_out: list[RowIssue] = field(default_factory=list)
    ignored_values: list[RowIssue] = field(default_factory=list)
    """Optional cells that were unreadable, in rows that were kept."""

    def split_by_store(self) -> dict[str, "SalesTable"]:
        """Return each store's rows. Rows without a store have the key ''."""
        partitions = self.rows.partition_by("store", as_dict=True)
        return {str(store or ""): SalesTable(rows) for (store,), rows in partitions.items()}


def read_sales(
    path: str | os.PathLike[str],
    date_order: DateOrder | None = None,
    *,
    decimal_mark: DecimalMark | None = None,
    headers: Mapping[str, str] | None = None,
    sheet: str | None = None,
) -> SalesTable:
    """Read a CSV (also gzipped), Excel or Parquet file. Raises `ConfigurationError` if it is ambiguous."""
    try:
        table = read_table(Path(path), TableLayout(REQUIRED_COLUMNS, OPTIONAL_COLUMNS, headers or {}, sheet))
        return _convert_cells(table, date_order, decimal_mark)
    except ConfigurationError as error:
        raise ConfigurationError(f"sales file {path}: {error}") from error


def clean_codes(codes: pl.Series) -> pl.Series:
    """Undo what spreadsheets add to a code: `="007"`, `'007` and `7.0`. Leading zeros are kept."""
    distinct_codes = codes.unique()
    cleaned_codes = distinct_codes.str.replace(r"""^(?:="(.+)"|'(.+)|(\d+)\.0)$""", "${1}${2}${3}")
    return codes.replace(distinct_codes, cleaned_codes.str.normalize("NFC"))


def _convert_cells(
    table: Table, date_order: DateOrder | None, decimal_mark: DecimalMark | None
) -> SalesTable:
    cells = table.cells
    if cells.is_empty():
        raise ConfigurationError("there are no rows below the header")
    units, prices = parse_numbers(
        cells, ("units", "price"), decimal_mark, "point" if table.has_typed_numbers else None
    )
    rows = cells.select(
        "row",
        pl.col("date", "product", "units", "price").name.suffix("_text"),
        store=clean_codes(cells["store"]),
        date=parse_dates(cells["date"], cells["row"], date_order),
        product=clean_codes(cells["product"]),
        units=units,
        price=prices,
        promotion=parse_flags(cells["promotion"]),
        in_stock=(parse_flags(cells["in_stock"]) > 0).fill_null(parse_flags(cells["out_of_stock"]) == 0),
    )
    rows, left_out = _remove_invalid_rows(rows)
    if rows["units"].count() == 0 or rows.height < (1 - MAX_LEFT_OUT_FRACTION) * cells.height:
        causes = "; ".join(map(str, left_out))
        raise ConfigurationError(
            f"only {rows['units'].count()} of {cells.height} rows are usable sales: {causes}"
        )
    unreadable_prices = rows.filter(pl.col("price_text").is_not_null() & pl.col("price").is_null())
    return SalesTable(
        rows.select("store", "date", "product", "units", "price", "promotion", "in_stock").sort(pl.all()),
        left_out,
        _describe_rows(unreadable_prices, "an unreadable price", "price_text"),
    )


def _remove_invalid_rows(rows: pl.DataFrame) -> tuple[pl.DataFrame, list[RowIssue]]:
    date, product, units = pl.col("date"), pl.col("product"), pl.col("units")
    tomorrow = datetime.date.today() + datetime.timedelta(days=1)  # The export's time zone may be ahead.
    is_plan = date > date.filter(units > 0).max()
    is_subtotal = product.str.contains(r"(?i)^(sub|grand )?totals?:?$") & (product.n_unique() > 1)
    is_rounded = product.str.contains(r"^\d[.,]\d+[eE]\+\d+$")
    checks = (
        ("no date", "date_text", pl.col("date_text").is_null()),
        ("an unreadable date", "date_text", date.is_null()),
        ("no product", "product_text", product.is_null()),
        ("a subtotal in place of a product", "product_text", is_subtotal),
        ("a product code that a spreadsheet rounded", "product_text", is_rounded),
        ("unreadable units", "units_text", units.is_null() & pl.col("units_text").is_not_null()),
        (f"more than {MAX_UNITS:,.0f} units", "units_text", units.abs() > MAX_UNITS),
        ("sales in the future", "date_text", (units != 0) & (date > tomorrow)),
        ("no units", "units_text", units.is_null() & ~is_plan.fill_null(False)),
    )
    left_out = []
    for reason, column, condition in checks:
        is_invalid = rows.select(condition.fill_null(False)).to_series()
        if is_invalid.any():
            left_out += _describe_rows(rows.filter(is_invalid), reason, column)
            rows = rows.filter(~is_invalid)
    return rows, left_out


def _describe_rows(rows: pl.DataFrame, reason: str, column: str) -> list[RowIssue]:
    return [RowIssue(reason, rows.height, rows["row"][0], rows[column][0] or "")] if rows.height else []
