"""Chooses the column for each purpose: by its header, and by its values where headers are unknown."""

import itertools
import re
from collections.abc import Sequence
from dataclasses import dataclass

import polars as pl

from fedkin.forecast.sales.amounts import find_amount_column, sample_products
from fedkin.forecast.sales.column_inference import (
    check_units_against_amounts,
    infer_product,
    infer_units,
    list_column_answers,
)
from fedkin.forecast.sales.flag_columns import FLAG_PATTERN, check_unused_flags
from fedkin.forecast.sales.headers import has_qualifier, is_receipt_log, normalize_header
from fedkin.forecast.sales.kind_words import SALE_PATTERN, find_kind
from fedkin.forecast.sales.numbers import MONEY_PATTERN, is_numeric, parse_other_numbers
from fedkin.forecast.sales.options import KIND_COLUMNS, OPTIONAL_COLUMNS, REQUIRED_COLUMNS, SalesOptions
from fedkin.forecast.sales.questions import Question
from fedkin.forecast.sales.tables import Table
from fedkin.forecast.sales.text_columns import list_distinct, match_pattern
from fedkin.protocol.errors import ConfigurationError

MAX_MISSING_CODE_FRACTION = 0.1
_MAX_DIRECTION_FRACTION = 0.6
_FIRST_MATCH_COLUMNS = ("receipt", "time", "weight", "returned_units")
_NON_SALES_QUALIFIER_PATTERN = (
    r"(?i)[(\[](on.?hand|(in )?stock|on order|received|return(s|ed)|last year)[)\]]"
)
_TEXT_PATTERNS = {"units": r"\d", "price": r"\d", "weight": r"\d", "returned_units": r"\d"}


@dataclass(frozen=True)
class Columns:
    indexes: dict[str, int]
    """The header index of each column that the file has, other than `KIND_COLUMNS`."""
    kinds: dict[int, str]
    """Which of `KIND_COLUMNS` a header index is. A file may have several of each."""
    text_indexes: list[int]
    """The unused columns with text."""
    number_indexes: list[int]
    """The unused columns with numbers."""


def choose_columns(table: Table, options: SalesOptions, accepts_money: bool) -> Columns:
    header = table.header
    indexes = {
        column: index
        for column in (*REQUIRED_COLUMNS, *OPTIONAL_COLUMNS)
        if column not in KIND_COLUMNS and (index := _choose_index(table, column)) is not None
    }
    if indexes.get("time") == indexes.get("date"):
        indexes.pop("time", None)
    kinds = {index: column for column in KIND_COLUMNS for index in header.candidates.get(column, [])}
    used_indexes = {*indexes.values(), *kinds, *header.pivot_indexes}
    used_indexes.update(map(table.find_index, options.ignored_headers))
    unused = [
        int(cells.name)
        for cells in table.cells.drop("row")
        if int(cells.name) not in used_indexes and isinstance(cells.dtype, pl.Enum) and cells.count()
    ]
    kinds |= {index: column for index in unused if (column := _find_flag_column(table, index, options))}
    unused = [index for index in unused if index not in kinds]
    for index in unused:
        check_unused_flags(table.get_column(index), header.cells[index], options)
    numbers = [index for index in unused if is_numeric(table.get_column(index))]
    if header.pivot_column is None:
        if "product" not in indexes:
            indexes["product"] = infer_product(table, options, unused, numbers, indexes)
        numbers = [index for index in numbers if index != indexes["product"]]
        if "units" not in indexes and not (options.has_row_per_unit or is_receipt_log(header)):
            indexes = infer_units(table, indexes["product"], numbers) | indexes
        elif "units" in indexes and "units" not in options.headers and not accepts_money:
            _check_not_money(table, indexes["units"], numbers)
            _check_qualifier(table, indexes, numbers)
            check_units_against_amounts(table, indexes, numbers)
        if "product" not in options.headers:
            _check_missing_codes(table, indexes)
    texts = [index for index in unused if index not in numbers and index not in indexes.values()]
    if "unit_of_measure" not in (*indexes, *options.headers):
        # 'Units' beside 'Quantity' may hold 'pcs' and 'kg'.
        for index in set(texts).intersection(header.candidates.get("units", [])):
            indexes["unit_of_measure"] = index
            texts.remove(index)
    ordered = {
        column: indexes[column] for column in (*REQUIRED_COLUMNS, *OPTIONAL_COLUMNS) if column in indexes
    }
    return Columns(ordered, kinds, texts, [index for index in numbers if index not in indexes.values()])


def _choose_index(table: Table, column: str) -> int | None:
    indexes = table.find_candidates(column, _TEXT_PATTERNS.get(column, ""))
    if len(indexes) > 1 and column not in _FIRST_MATCH_COLUMNS:
        names = [table.header.cells[index] for index in indexes]
        text = f"several headers like {names[0]!r} could hold the column {column!r}"
        if len(set(names)) < len(names):
            raise ConfigurationError(f"{text}: rename all but one")
        raise Question(f"{text}.", list_column_answers(table, column, indexes))
    return indexes[0] if indexes else None


def _find_flag_column(table: Table, index: int, options: SalesOptions) -> str | None:
    """Return which of `KIND_COLUMNS` a column of yes and no is, if its header is a word such as 'Deleted'."""
    kind = find_kind(re.sub(r"(?i)^is[ _]?", "", table.header.cells[index]), allows_other_words=False)
    column = "voided" if kind == "void" else "returned" if kind == "return" else None
    if column is None or column in options.headers:
        return None
    texts = list_distinct(table.get_column(index))
    # The ones under 'Returns' may be units.
    is_flag = texts.str.contains(FLAG_PATTERN).all() and (column == "voided" or "1" not in texts)
    return column if is_flag else None


def _check_not_money(table: Table, index: int, numbers: Sequence[int]) -> None:
    """Ask about revenue in place of units. Under 'sales', two decimals and never more are cents."""
    header, texts = table.header.cells[index], list_distinct(table.get_column(index))
    has_currency = pl.concat([pl.Series([header]), texts]).str.contains(MONEY_PATTERN).any()
    decimal_count = texts.str.extract(r"[.,](\d+)$").str.len_bytes().max()
    if has_currency or (normalize_header(header) == "sales" and decimal_count == 2):
        counts = [each for each in numbers if not match_pattern(table.get_column(each), MONEY_PATTERN).any()]
        answers = list_column_answers(table, "units", [*counts[:6], index])
        raise Question(f"the values under {header!r} look like money, not units.", answers)


def _check_qualifier(table: Table, indexes: dict[str, int], numbers: Sequence[int]) -> None:
    """Ask about 'Qty (on hand)', and about an unknown qualifier with a rival or the values of a stock."""
    index, product = indexes["units"], str(indexes["product"])
    if not has_qualifier(header := table.header.cells[index]):
        return
    cells = sample_products(table.cells, product)
    rows = cells.with_columns(product=cells[product], units=parse_other_numbers(cells[str(index)]))

    def could_hold_units(column_index: int) -> bool:
        texts = list_distinct(table.get_column(column_index))
        return texts.str.contains(r"^-?\d{1,4}$").all() or (
            texts.str.contains(r"^-?\d{0,4}([.,]\d+)?$").all()
            and find_amount_column(rows, [str(column_index)]) is None
        )

    rivals = list(filter(could_hold_units, numbers))
    shows_sales = re.search(SALE_PATTERN, normalize_header(header)) or find_amount_column(
        rows, list(map(str, numbers))
    )
    keys = [str(indexes[column]) for column in ("store", "product") if column in indexes]
    is_stock = not shows_sales and _has_one_direction(rows, keys)
    if rivals or is_stock or re.search(_NON_SALES_QUALIFIER_PATTERN, header):
        answers = list_column_answers(table, "units", [index, *rivals])
        raise Question(f"it is unknown whether {header!r} holds the units sold.", answers)


def _has_one_direction(rows: pl.DataFrame, keys: list[str]) -> bool:
    """Sales rise as often as they fall. A stock mostly falls, or rises if the latest row is first."""
    changes = rows.select(pl.col("units").diff().over(keys))["units"]
    rise_count, fall_count = int((changes > 0).sum()), int((changes < 0).sum())
    return max(rise_count, fall_count) > _MAX_DIRECTION_FRACTION * (rise_count + fall_count)


def _check_missing_codes(table: Table, indexes: dict[str, int]) -> None:
    """Ask if many rows have a product's name but no code, since they would be left out."""
    is_missing = (
        table.get_column(indexes["product"]).is_null() & table.get_column(indexes["date"]).is_not_null()
    )
    if is_missing.sum() <= MAX_MISSING_CODE_FRACTION * len(is_missing):
        return
    named_counts = {
        index: table.get_column(index).filter(is_missing).count()
        for index in itertools.chain(*table.header.ranked_candidates.get("product", []))
        if str(index) in table.cells.columns
    }
    others = [
        index for index, count in named_counts.items() if count > MAX_MISSING_CODE_FRACTION * len(is_missing)
    ]
    if others:
        header, other_header = table.header.cells[indexes["product"]], table.header.cells[others[0]]
        text = f"{named_counts[others[0]]} rows have a product under {other_header!r} but not {header!r}."
        raise Question(text, list_column_answers(table, "product", [*others, indexes["product"]]))
