"""Applies the row filters, and checks that what remains are one store's sales."""

import polars as pl

from fedkin.forecast.sales.column_choice import Columns
from fedkin.forecast.sales.kind_words import find_kind, list_word_kinds
from fedkin.forecast.sales.options import (
    RowFilter,
    SalesOptions,
)
from fedkin.forecast.sales.questions import Question
from fedkin.forecast.sales.result import RowIssue, format_number, remove_rows
from fedkin.forecast.sales.reversals import pair_rows
from fedkin.forecast.sales.subtotals import TOTAL_PATTERN
from fedkin.forecast.sales.tables import Table
from fedkin.forecast.sales.text_columns import clean_codes, list_distinct, match_pattern
from fedkin.protocol.errors import ConfigurationError

_MAX_UNEXPLAINED_RETURN_COUNT = 2
"""Negative rows without a word for a return or an equal sale. So few are no stock movements."""


def remove_unselected_rows(rows: pl.DataFrame, columns: Columns) -> tuple[pl.DataFrame, list[RowIssue]]:
    """Apply the row filters, and drop the rows of a type that never has a product, such as payments."""
    checks = [("a value that --where drops", "product", ~pl.col("is_selected"))]
    if rows["product"].null_count():
        for index in (index for index, purpose in columns.kinds.items() if purpose == "transaction_type"):
            is_other_type = pl.col(str(index)).is_not_null() & (
                pl.col("product").count().over(str(index)) == 0
            )
            checks.append(("a type of row that has no product", str(index), is_other_type))
    rows, excluded = remove_rows(rows, checks)
    check_any_rows(rows, excluded)
    return rows.with_columns(clean_codes(rows["store"]), clean_codes(rows["product"])), excluded


def check_dropped_reversals(
    rows: pl.DataFrame, table: Table, columns: Columns, options: SalesOptions
) -> list[str]:
    """Ask if a filter on the type of row keeps the sales and drops their voids. Returns get a warning."""
    warnings = []
    for index in columns.kinds.keys() & set(map(table.find_index, options.list_filtered_headers())):
        is_negative = match_pattern(rows["units"], r"^[-(]|-$") & (not options.negates_units)
        values = set(list_distinct(rows[str(index)].filter(is_negative & ~rows["is_selected"])))
        values -= set(list_distinct(rows[str(index)].filter(rows["is_selected"])))
        if values := {
            value
            for value in values
            if not {"void", "return"}.isdisjoint((find_kind(value, False), *list_word_kinds(value)))
        }:
            text = (
                f"--where drops the negative rows of {sorted(values)}, so the sales that they reverse count"
            )
            _check_dropped_voids(text, table, index, values, options)
            warnings.append(text)
    return warnings


def _check_dropped_voids(
    text: str, table: Table, index: int, values: set[str], options: SalesOptions
) -> None:
    """A filter that names a void value is an answer."""
    filters = [
        each for each in map(RowFilter.from_text, options.filters) if table.find_index(each.header) == index
    ]
    named_values = {each.value.strip().lower() for each in filters}
    voids = sorted(
        value
        for value in values
        if value.lower() not in named_values and "void" in (find_kind(value, False), *list_word_kinds(value))
    )
    if voids and not all(each.is_negated for each in filters):
        header = table.header.cells[index]
        raise Question(
            f"{text}. Were those sales cancelled?",
            [
                SalesOptions(filters=tuple(f"{header}{operator}{value}" for value in voids))
                for operator in ("=", "!=")
            ],
        )


def check_any_rows(rows: pl.DataFrame, excluded: list[RowIssue]) -> None:
    if rows.is_empty():
        raise ConfigurationError(f"no row is a sale: {'; '.join(map(str, excluded)) or 'all are empty'}")


def check_single_store(rows: pl.DataFrame, headers: dict[str, str]) -> None:
    stores = list_distinct(rows["store"])
    if len(stores := stores.filter(~stores.str.contains(TOTAL_PATTERN))) > 1:
        answers = [SalesOptions(filters=(f"{headers['store']}={store}",)) for store in stores.head(5)]
        raise Question(
            f"the file has {len(stores)} stores under {headers['store']!r}. Select one, or sum them.",
            [*answers, SalesOptions(headers={"store": ""})],
        )


def check_signs(
    rows: pl.DataFrame, headers: dict[str, str], options: SalesOptions, warnings: list[str]
) -> None:
    """Recognize stock movements, in which sales are negative and deliveries positive."""
    units = rows["units"].filter(rows["product"].is_not_null() & rows["date"].is_not_null())
    returns, total = units.filter(units < 0), float(units.sum())
    text = f"the units under {headers['units']!r} sum to {format_number(total)}"
    if total < 0 and options.negates_units:
        raise ConfigurationError(f"{text} with --negate-units")
    if total < 0:
        raise Question(f"{text}. Are the sales negative in this file?", [SalesOptions(negates_units=True)])
    advice = "If the file has stock movements, select the sales with --where or export only them"
    if len(returns) > 2 * (units > 0).sum():
        raise ConfigurationError(
            f"{text}, although {len(returns)} of {len(units)} rows are negative. {advice}"
        )
    if -float(returns.sum()) > total:
        text = f"{format_number(-returns.sum())} units count as returns, over half of the sales. {advice}"
        is_negative, is_positive = (rows["units"] < 0).fill_null(False), (rows["units"] > 0).fill_null(False)
        is_unexplained = is_negative & ~rows["is_return"] & ~pair_rows(rows, is_negative, is_positive, [])
        if (
            is_unexplained.sum() > _MAX_UNEXPLAINED_RETURN_COUNT
            and headers["units"] not in options.accepted_headers
        ):
            raise Question(f"{text}.", [SalesOptions(accepted_headers=(headers["units"],))])
        warnings.append(text)
