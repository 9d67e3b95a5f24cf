"""Converts the cells to numbers, dates and flags."""

import re

import polars as pl

from fedkin.forecast.sales.amounts import (
    check_negative_amounts,
    compute_price_ratios,
    find_amount_column,
    find_weight_column,
)
from fedkin.forecast.sales.cells import SEVERAL_COLUMNS_MESSAGE
from fedkin.forecast.sales.column_choice import Columns
from fedkin.forecast.sales.column_inference import create_encoding_question
from fedkin.forecast.sales.headers import normalize_header
from fedkin.forecast.sales.numbers import (
    get_unit_divisor,
    list_unknown_flags,
    parse_cell_units,
    parse_flags,
    parse_numbers,
    parse_other_numbers,
    parse_stock,
)
from fedkin.forecast.sales.options import (
    DecimalMark,
    SalesOptions,
)
from fedkin.forecast.sales.promotion_kinds import parse_promotion_kinds
from fedkin.forecast.sales.quantities import (
    apply_cell_units,
    apply_unit_factors,
    apply_weights,
    check_unused_returns,
    convert_line_totals,
    drop_net_returns,
)
from fedkin.forecast.sales.tables import Table
from fedkin.forecast.sales.text_columns import map_distinct, match_pattern
from fedkin.forecast.sales.timestamps import is_utc_zone, parse_dates
from fedkin.protocol.errors import ConfigurationError

_UTC_HEADER_PATTERN = r"(?i)(utc|\bgmt)(?!\s*[-+\u2212]\s*0?[1-9])"
"""Times under 'UTC+10' are local."""
_MARGIN_PATTERN = r"(?i)profit|marg[ei]|gewinn|ertrag|contribution|(less|minus|after|net of)[ _](cost|cogs)"


def parse_cells(
    rows: pl.DataFrame,
    table: Table,
    columns: Columns,
    headers: dict[str, str],
    options: SalesOptions,
    warnings: list[str],
) -> pl.DataFrame:
    """Convert the numbers, dates and flags. `date_text`, `units_text` and `price_text` keep the cells."""
    names = ["units", "price", *(name for name in ("weight", "returned_units") if name in headers)]
    default_mark: DecimalMark | None = "point" if table.has_typed_numbers else None
    others = list(map(str, columns.number_indexes))
    if options.encoding is None and (is_damaged := match_pattern(rows["units"], r"\d\ufffd+\d")).any():
        index = is_damaged.arg_true()[0]
        raise create_encoding_question(f"{rows['units'][index]!r} in row {rows['row'][index]} is not UTF-8")
    numbers = parse_numbers(rows, names, options.decimal_mark, default_mark, others)
    if "weight" in headers:  # A cell that names its unit is converted already.
        has_no_unit = map_distinct(rows["weight"], parse_cell_units).is_null()
        numbers[2] /= 1 + (get_unit_divisor(headers["weight"]) - 1) * has_no_unit.cast(pl.Float64)
    is_utc = is_utc_zone(rows["time_zone"]) or any(
        re.search(_UTC_HEADER_PATTERN, headers.get(name, "")) for name in ("date", "time")
    )
    is_business_date = bool(re.match("business|trading", normalize_header(headers["date"])))
    dates = parse_dates(
        rows["date"],
        rows["row"],
        options.date_order,
        options.time_zone,
        times=rows["time"] if "time" in headers and not is_business_date else None,
        is_utc=is_utc,
        day_offset=options.get_day_offset(),
        is_sold=(numbers[0] != 0).fill_null(False),
        warnings=warnings,
    )
    if not (is_utc or options.day_start):
        headers.pop("time", None)
        headers.pop("time_zone", None)
    if table.header.pivot_column == "date" and rows.select("row", dates).drop_nulls().is_duplicated().any():
        raise ConfigurationError(SEVERAL_COLUMNS_MESSAGE)
    for column in sorted(headers.keys() & {"in_stock", "out_of_stock"}):
        texts = pl.Series(list_unknown_flags(rows[column]), dtype=pl.String)
        if words := texts.filter(parse_stock(texts, False).is_null()).to_list():
            warnings.append(
                f"it is unknown whether {words[:5]} under {headers[column]!r} mean in stock, so the "
                "sales decide"
            )
    rows = rows.drop("time_zone", "year", "month", "is_selected").with_columns(
        *parse_promotion_kinds(rows["promotion"]),
        pl.col("date", "units", "price").name.suffix("_text"),
        *numbers,
        date=dates,
        promotion=parse_flags(rows["promotion"]).abs(),
        in_stock=parse_stock(rows["in_stock"], False).fill_null(parse_stock(rows["out_of_stock"], True)),
    )
    return rows.with_columns(units=-pl.col("units")) if options.negates_units else rows


def complete_units(
    rows: pl.DataFrame,
    table: Table,
    columns: Columns,
    headers: dict[str, str],
    options: SalesOptions,
    warnings: list[str],
) -> pl.DataFrame:
    """Apply the columns that qualify the units and prices, and add `price_ratio`."""
    others = list(map(str, columns.number_indexes))
    check_unused_returns(rows, {name: table.header.cells[int(name)] for name in others}, headers, options)
    rows = drop_net_returns(rows, headers, others)
    if "weight" not in (*headers, *options.headers) and (name := find_weight_column(rows, others)):
        headers["weight"] = table.header.cells[int(name)]
        rows = rows.with_columns(weight=parse_other_numbers(rows[name]) / get_unit_divisor(headers["weight"]))
    rows = convert_line_totals(apply_weights(rows, headers, options, warnings), headers, warnings)
    rows = apply_unit_factors(apply_cell_units(rows, headers), options.unit_factors)
    # A negative margin is no refund.
    amounts = [name for name in others if not re.search(_MARGIN_PATTERN, table.header.cells[int(name)])]
    price_ratios = compute_price_ratios(rows, name := find_amount_column(rows, amounts))
    if name is not None:
        price_ratios = check_negative_amounts(
            rows, price_ratios, name, table.header.cells[int(name)], options
        )
    return rows.with_columns(pl.col("price").abs(), price_ratio=price_ratios)


def add_stock(rows: pl.DataFrame) -> pl.DataFrame:
    if not rows["in_stock"].count():
        return rows
    in_stock, sold = pl.col("in_stock"), pl.col("units")
    # A product that sells without ever being in stock shows its stock at the time of the export.
    is_always_stated = (in_stock.is_not_null() | sold.is_null()).all()
    is_snapshot = (~in_stock.any() & (sold > 0).any() & is_always_stated).over("store", "product")
    is_unavailable = (
        ~in_stock & pl.col("units_text").is_null() & (pl.col("date") <= pl.col("date").filter(sold > 0).max())
    )
    return rows.with_columns(
        in_stock=pl.when(~is_snapshot).then(in_stock), units=pl.when(is_unavailable).then(0.0).otherwise(sold)
    )
