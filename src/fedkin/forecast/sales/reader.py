"""Reads a sales export into typed rows, and accounts for every row that it leaves out."""

import dataclasses
import os
from collections.abc import Callable
from pathlib import Path
from typing import Any

import polars as pl

from fedkin.forecast.sales.blocks import SectionAnswers, apply_sections
from fedkin.forecast.sales.cells import add_repeated_row_column, arrange_cells, check_repeated_products
from fedkin.forecast.sales.column_choice import choose_columns
from fedkin.forecast.sales.column_inference import create_encoding_question
from fedkin.forecast.sales.copies import remove_repeated_rows
from fedkin.forecast.sales.daily_rows import sort_rows
from fedkin.forecast.sales.dates import is_week_text
from fedkin.forecast.sales.flag_columns import describe_unused_promotions
from fedkin.forecast.sales.headers import TableLayout
from fedkin.forecast.sales.label_columns import LABEL_PURPOSES, check_label_columns, list_label_columns
from fedkin.forecast.sales.options import (
    OPTIONAL_COLUMNS,
    REQUIRED_COLUMNS,
    DateOrder,
    SalesOptions,
)
from fedkin.forecast.sales.overlaps import remove_overlaps
from fedkin.forecast.sales.quantities import (
    check_units_of_measure,
    subtract_returned_units,
)
from fedkin.forecast.sales.questions import resolve_questions
from fedkin.forecast.sales.result import SalesTable, describe_rows
from fedkin.forecast.sales.reversals import redate_reversals, remove_void_rows
from fedkin.forecast.sales.row_kinds import classify_rows
from fedkin.forecast.sales.row_selection import (
    check_any_rows,
    check_dropped_reversals,
    check_signs,
    check_single_store,
    remove_unselected_rows,
)
from fedkin.forecast.sales.tables import Table, find_undecoded_code, read_table
from fedkin.forecast.sales.text_columns import list_distinct
from fedkin.forecast.sales.timestamps import check_time_zone, get_time_zone
from fedkin.forecast.sales.titles import find_blocks, find_sale_rows
from fedkin.forecast.sales.typed_rows import add_stock, complete_units, parse_cells
from fedkin.forecast.sales.valid_rows import check_last_number, describe_missing_products, remove_invalid_rows
from fedkin.protocol.errors import ConfigurationError

_RESULT_COLUMNS = ("store", "date", "product", "units", "price", "promotion", "in_stock")


def read_sales(
    path: str | os.PathLike[str],
    date_order: DateOrder | None = None,
    *,
    options: SalesOptions | None = None,
    accepts_money: bool = False,
    is_for_forecast: bool = False,
    keeps_promotion_kinds: bool = False,
    check_table: Callable[[SalesTable], None] = lambda table: None,
    **fields: Any,
) -> SalesTable:
    """Read a CSV (also gzipped), Excel or Parquet file. `fields` of `SalesOptions` add to `options`.

    `is_for_forecast` requires a single store, and sums the rows of each product and day. It implies
    `keeps_promotion_kinds`, without which a named promotion gives the same rows as a flag.
    Raises `ConfigurationError` with all questions if the file is ambiguous. `check_table` may add one.
    """
    options = (options or SalesOptions()).merge(SalesOptions(date_order, **fields))
    check_time_zone(options.time_zone)
    file = _SalesFile(Path(path), accepts_money, is_for_forecast)

    def read_checked_rows(options: SalesOptions) -> SalesTable:
        check_table(table := file.read_rows(options))
        return table

    try:
        table = resolve_questions(read_checked_rows, options)
    except ConfigurationError as error:
        raise ConfigurationError(f"sales file {path}: {error}") from error
    if is_for_forecast or keeps_promotion_kinds:
        return table
    return dataclasses.replace(table, rows=table.rows.select(_RESULT_COLUMNS))


class _SalesFile:
    """Keeps the cells between the readings under different answers."""

    def __init__(self, path: Path, accepts_money: bool, is_for_forecast: bool) -> None:
        self._path = path
        self._accepts_money = accepts_money
        self._is_for_forecast = is_for_forecast
        self._tables: dict[object, Table] = {}
        self._reading_count = 0

    def read_rows(self, options: SalesOptions) -> SalesTable:
        warnings: list[str] = []
        table = self._load_table(options)
        answers = SectionAnswers(options, table.header.cells)
        options = answers.row_options
        columns = choose_columns(table, options, self._accepts_money)
        if "promotion" not in (*columns.indexes, *options.headers):
            warnings += describe_unused_promotions(table, [*columns.text_indexes, *columns.number_indexes])
        whole_table = table
        table = table.drop_empty_rows([*columns.indexes.values(), *table.header.pivot_indexes])
        table = add_repeated_row_column(table, columns.indexes, options)
        rows, headers = arrange_cells(table, columns, options, warnings)
        rows = rows.with_columns(is_sale=find_sale_rows(rows))
        blocks = find_blocks(whole_table, rows, columns)
        del whole_table
        rows = apply_sections(rows, blocks, answers)
        check_repeated_products(rows, table, columns, list(blocks))
        warnings += check_dropped_reversals(rows, table, columns, options)
        rows, excluded = remove_unselected_rows(rows, columns)
        if options.encoding is None and (cause := find_undecoded_code(rows["product"], rows["row"])):
            raise create_encoding_question(cause)
        if self._is_for_forecast:
            check_single_store(rows, headers)
        # With only its last row, the table no longer keeps the columns of `rows` in memory.
        table = dataclasses.replace(table, cells=table.cells[[-1]])
        rows = parse_cells(rows, table, columns, headers, options, warnings)
        rows, replaced, options = remove_overlaps(rows, blocks, options)
        rows, copies = remove_repeated_rows(rows, list(blocks), columns, table.header.cells, options)
        rows, excluded = rows.drop("time", "is_sale"), excluded + replaced + copies
        check_last_number(rows, table, columns, options)
        rows = complete_units(rows, table, columns, headers, options, warnings)
        label_columns = list_label_columns(rows, columns, table.header.cells)
        has_kind_column = "voided" in headers or any(each.purpose for each in label_columns)
        breakdowns = check_label_columns(rows, label_columns, has_kind_column, options, warnings)
        rows = classify_rows(rows, columns, label_columns, table.header.cells, options, warnings)
        rows = rows.drop(pl.selectors.digit())
        rows = subtract_returned_units(rows, headers, options, warnings)
        rows, void = remove_void_rows(rows)
        excluded += void
        check_any_rows(rows, excluded)
        check_signs(rows, headers, options, warnings)
        rows = add_stock(rows.drop("receipt", "kind_text"))
        warnings += describe_missing_products(rows)
        rows, left_out = remove_invalid_rows(rows, headers["product"], options)
        check_units_of_measure(rows, headers)
        is_unreadable = (
            rows["price_text"].is_not_null() & rows["price"].is_null() & (rows["units"] != 0).fill_null(True)
        )
        ignored_values = describe_rows(rows, is_unreadable, "an unreadable price", "price_text")
        has_week_cells = any(map(is_week_text, list_distinct(rows["date_text"].head(2**16)).head(3)))
        rows = rows.select(*_RESULT_COLUMNS, pl.selectors.by_name("promotion_kind", require_all=False))
        sale_row_count = int((rows["units"] > 0).sum())
        rows = sort_rows(redate_reversals(rows), sums_days=self._is_for_forecast)
        headers.pop("receipt", None)
        sales = SalesTable(
            rows,
            left_out,
            ignored_values,
            excluded,
            headers,
            None,
            warnings,
            breakdowns,
            sale_row_count,
            options.get_day_offset(),
            get_time_zone(options.time_zone),
            has_week_cells,
            table.ends_with_line_break,
            week_date=options.week_date,
        )
        return sales.replace_export_time(table.modified_at)

    def _load_table(self, options: SalesOptions) -> Table:
        required_count = 1 if options.has_column_per_product else 2 if options.has_row_per_unit else 3
        # `--column status=` accepts the values of unknown meaning. A cancelled order is still no sale.
        headers = {key: name for key, name in options.headers.items() if name or key not in LABEL_PURPOSES}
        layout = TableLayout(
            REQUIRED_COLUMNS[:required_count],
            OPTIONAL_COLUMNS,
            headers,
            has_column_per_product=options.has_column_per_product,
            has_no_header=options.has_no_header,
            ignored_headers=options.ignored_headers,
        )
        key = options.sheet, options.encoding
        table = self._tables[key].apply_layout(layout, options) if key in self._tables else None
        if table is None:
            self._tables.clear()
            table = read_table(self._path, layout, options)
        self._reading_count += 1
        if self._reading_count > 1:  # Most files have no question.
            self._tables[key] = table
        if table.cells.is_empty():
            raise ConfigurationError("there are no rows below the header")
        return table
