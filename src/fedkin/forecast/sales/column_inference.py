"""Finds the products and the units by their values, in a file whose headers are unknown or absent."""

import dataclasses
import itertools
import re
from collections.abc import Sequence

import polars as pl

from fedkin.forecast.sales.amounts import sample_products
from fedkin.forecast.sales.headers import COUNT_PATTERN, normalize_header
from fedkin.forecast.sales.numbers import parse_other_numbers
from fedkin.forecast.sales.options import SalesOptions
from fedkin.forecast.sales.questions import Question
from fedkin.forecast.sales.tables import Table
from fedkin.forecast.sales.text_columns import edit_texts, list_distinct
from fedkin.protocol.errors import ConfigurationError

_MAX_FACTOR_COLUMN_COUNT = 12
_PRODUCT_PATTERN = r"produ|item|arti[ck]|sku"


def list_column_answers(table: Table, column: str, indexes: Sequence[int]) -> list[SalesOptions]:
    names = (table.header.cells[index] for index in indexes)
    return [SalesOptions(headers={column: name}) for name in names if name]


def _describe_missing_header(table: Table, column: str) -> str:
    if table.header.is_in_file:
        return f"no header names the column {column}; the headers are {table.header.cells[:100]}."
    first_row = [cell for cell in table.cells.row(0)[1:30] if not isinstance(cell, int)]
    return (
        f"the file has no header, so which column, from 1, holds the {column}? The first row is {first_row}."
    )


def infer_product(
    table: Table,
    options: SalesOptions,
    unused: Sequence[int],
    numbers: Sequence[int],
    known_indexes: dict[str, int],
) -> int:
    """Return the only column that can hold products: text other than times, or numbers of several digits."""
    if options.encoding is None and re.search("[\ufffd\0]", "".join(table.header.cells)):
        raise create_encoding_question("the header is not UTF-8")

    def can_hold_products(index: int) -> bool:
        texts = list_distinct(table.get_column(index))
        if index in numbers:
            return texts.str.contains(r"^\d{3,}$").sum() > len(texts) / 2
        return not texts.str.contains(r"\d:\d\d|^\d+[-./]\d+[-./]\d+$").all()

    def rank_column(index: int) -> tuple[int, ...]:
        """Unlike a receipt, a product recurs. Unlike an amount, its code has a fixed length."""
        pairs = table.cells.select(value=str(index), day=days).drop_nulls().unique()
        value_count = pairs["value"].n_unique()
        is_code = index not in numbers or list_distinct(pairs["value"]).str.len_bytes().n_unique() <= 1
        is_named = bool(re.search(_PRODUCT_PATTERN, normalize_header(table.header.cells[index])))
        return is_named, value_count > 1, pairs.height > 1.5 * value_count, is_code, value_count

    days = edit_texts(
        table.get_column(known_indexes["date"]).head(2**18),
        lambda texts: texts.str.replace(r"[T ]\d\d?:.*", ""),
    )
    table = dataclasses.replace(table, cells=table.cells.head(len(days)))
    indexes = sorted(filter(can_hold_products, unused), key=rank_column, reverse=True)
    answers = list_column_answers(table, "product", indexes[:6])
    if "units" not in known_indexes and numbers and set(indexes) <= set(numbers) and table.header.is_in_file:
        answers.insert(
            0 if days.is_unique().all() else len(answers), SalesOptions(has_column_per_product=True)
        )
    elif len(indexes) == 1:
        return indexes[0]
    answers += [] if indexes else list_column_answers(table, "product", unused)
    text = _describe_missing_header(table, "product")
    raise Question(text, answers) if answers else ConfigurationError(f"{text} Pass --column product=HEADER")


def infer_units(table: Table, product_index: int, numbers: Sequence[int]) -> dict[str, int]:
    """Return the columns for which amount = units x price, where a product's price varies least."""
    cells = sample_products(table.cells, str(product_index))
    values = pl.DataFrame(
        [parse_other_numbers(cells[str(index)]) for index in numbers] + [cells[str(product_index)]]
    )

    def get_fraction(condition: pl.Expr) -> float:
        return float(values.select(condition.fill_null(False).mean()).item())

    def is_usual(index: int) -> pl.Expr:
        return pl.col(str(index)) == pl.col(str(index)).quantile(0.5, "lower").over(str(product_index))

    usual_fractions = {index: get_fraction(is_usual(index)) for index in numbers}
    whole_fractions = {index: get_fraction(pl.col(str(index)) % 1 == 0) for index in numbers}
    factors = {
        units: price
        for units, price, amount in itertools.permutations(numbers[:_MAX_FACTOR_COLUMN_COUNT], 3)
        if whole_fractions[units] > 0.5
        and (usual_fractions[units] < usual_fractions[price] or whole_fractions[price] < 0.5)
        and get_fraction(pl.col(str(price)) > 1) > 0.2  # A tax rate is a factor too.
        and get_fraction((pl.col(str(units)) * pl.col(str(price)) - pl.col(str(amount))).abs() < 0.011) > 0.7
    }
    if len(factors) == 1:
        return dict(zip(("units", "price"), *factors.items(), strict=True))
    # Receipt and line numbers only grow.
    counters = [
        index
        for index in numbers
        if (column := values[str(index)].drop_nulls()).is_sorted() and column.n_unique() > 3
    ]
    is_only_explanation = not table.header.is_in_file and len(table.header.cells) == 3 and not counters
    if is_only_explanation and numbers and whole_fractions[numbers[0]] > 0.5:
        return {"units": numbers[0]}

    def rank_column(index: int) -> tuple[float, ...]:
        is_named = index in factors or bool(
            re.search(COUNT_PATTERN, normalize_header(table.header.cells[index]))
        )
        return (
            not is_named,
            whole_fractions[index] < 0.5,
            values.select(pl.col(str(index)).abs().mean()).item() or 0,
        )

    ranked = sorted((index for index in numbers if index not in counters), key=rank_column)[:6]
    has_cents = (list_distinct(cells[str(index)]).str.contains(r"[.,]\d\d$").all() for index in ranked[:1])
    answers = list_column_answers(table, "units", [*ranked, *counters])
    answers.insert(0 if all(has_cents) else len(ranked), SalesOptions(has_row_per_unit=True))
    raise Question(_describe_missing_header(table, "units"), answers)


def check_units_against_amounts(table: Table, indexes: dict[str, int], numbers: Sequence[int]) -> None:
    """Ask if amount = units x price holds for another column of whole numbers, and not for the units."""
    if "price" not in indexes or len(numbers) < 2:
        return
    cells = sample_products(table.cells, str(indexes["product"]))
    units, prices = (parse_other_numbers(cells[str(indexes[column])]) for column in ("units", "price"))
    values = {index: parse_other_numbers(cells[str(index)]) for index in numbers[:_MAX_FACTOR_COLUMN_COUNT]}

    def explains_amount(factors: pl.Series, index: int) -> bool:
        errors = ((factors * prices - each).abs() for other, each in values.items() if other != index)
        return any((each < 0.011).sum() > 0.7 * cells.height for each in errors)

    rivals = [
        index
        for index, factors in values.items()
        if ((factors % 1 == 0) & (factors > 1)).sum() > 0.3 * cells.height and explains_amount(factors, index)
    ]
    if rivals and not explains_amount(units, indexes["units"]):
        header, rival = (table.header.cells[index] for index in (indexes["units"], rivals[0]))
        raise Question(
            f"the amounts are the price times {rival!r}, and not times {header!r}. Which has the units sold?",
            list_column_answers(table, "units", [*rivals, indexes["units"]]),
        )


def create_encoding_question(cause: str) -> Question:
    return Question(
        f"{cause}. Windows uses cp1252 in Western Europe and the Americas, and cp1250 in Central Europe. Any "
        "other encoding can be named, and utf-8 accepts a damaged character.",
        [SalesOptions(encoding=name) for name in ("cp1252", "cp1250", "utf-8")],
    )
