"""Parses columns of numbers and flags. The decimal mark is decided for the whole file, never guessed."""

from collections.abc import Sequence
from typing import Literal, TypeAlias

import polars as pl

from fedkin.protocol.errors import ConfigurationError

DecimalMark: TypeAlias = Literal["point", "comma"]

_MARKS: dict[DecimalMark, tuple[str, str]] = {"point": (".", ","), "comma": (",", ".")}
"""The decimal mark and the thousands separator."""
_DECORATION_PATTERN = (
    r"(?i)[\s'\u2019\p{Sc}]|^(US|EUR|USD|GBP|CHF|kr\.?)|(EUR|USD|GBP|CHF|kr\.?|pcs\.?|ea|kg)$"
)
_FALSE_FLAGS = (
    "false", "f", "no", "n", "off", "none", "regular", "null", "nan", "na", "n/a", "#n/a", "\\n", "-",
    "nein", "falsch", "non", "faux", "falso", "nee", "onwaar",
)  # fmt: skip


def parse_numbers(
    cells: pl.DataFrame,
    columns: Sequence[str],
    decimal_mark: DecimalMark | None,
    default_mark: DecimalMark | None,
) -> list[pl.Series]:
    """Return `columns` as floats, null where a cell is not a finite number.

    A value such as '1,234' follows the other values of its column, else those of the other columns, else
    `default_mark`. If these do not decide it, the result is an error.
    """
    readings = {column: _read_distinct_values(cells[column]) for column in columns}
    evidence = {column: _find_marks(reading) for column, reading in readings.items()}
    results = []
    for column, reading in readings.items():
        marks = {decimal_mark} if decimal_mark else evidence[column] or set().union(*evidence.values())
        marks = marks or ({default_mark} if default_mark else set())
        ambiguous = reading.filter(pl.col("point") != pl.col("comma"))
        if len(marks) != 1 and ambiguous.height:
            text, as_point, as_comma = ambiguous.row(0)
            raise ConfigurationError(
                f"{column} {text!r} in row {cells.filter(pl.col(column) == text)['row'][0]} is ambiguous: "
                f"pass --decimal-mark point (for {as_point:g}) or --decimal-mark comma (for {as_comma:g})"
            )
        values = reading.select(pl.coalesce(*sorted(marks), *_MARKS)).to_series()
        results.append(cells[column].replace_strict(reading["text"], values, default=None).cast(pl.Float64))
    return results


def parse_flags(cells: pl.Series) -> pl.Series:
    """Return 0 for a negative word, a number limited to 0 to 1, and 1 for any other text ('yes', 'BOGO')."""
    text = pl.col(cells.name).str.to_lowercase()
    number = text.str.replace(",", ".").str.strip_suffix("%").str.strip_chars().cast(pl.Float64, strict=False)
    flag = pl.when(text.is_in(_FALSE_FLAGS)).then(0.0).otherwise(number.abs().clip(0, 1).fill_null(1.0))
    distinct_cells = cells.drop_nulls().unique()
    flags = distinct_cells.to_frame().select(flag).to_series()
    return cells.replace_strict(distinct_cells, flags, default=None).cast(pl.Float64)


def _read_distinct_values(cells: pl.Series) -> pl.DataFrame:
    """Return each distinct `text` with its value under each decimal mark, null where that is malformed."""
    text = (
        pl.col("text")
        .str.normalize("NFKC")
        .str.replace_all(_DECORATION_PATTERN, "")
        .str.replace("[\u2212\u2013]", "-")
        .str.replace(r"^\((.*)\)$", "-$1")
        .str.replace(r"^(.*\d)-$", "-$1")
    )
    values = []
    for name, (mark, separator) in _MARKS.items():
        integer = rf"\d*|[1-9]\d{{0,2}}([{separator}]\d{{2,3}})*[{separator}]\d{{3}}"
        is_well_formed = text.str.contains(rf"^[+-]?({integer})([{mark}]\d*)?([eE][+-]?\d+)?$")
        plain_text = text.str.replace_all(separator, "", literal=True).str.replace(mark, ".", literal=True)
        value = plain_text.cast(pl.Float64, strict=False)
        values.append(pl.when(is_well_formed & value.is_finite()).then(value).alias(name))
    return cells.drop_nulls().unique(maintain_order=True).to_frame("text").with_columns(values)


def _find_marks(reading: pl.DataFrame) -> set[DecimalMark]:
    """Return the decimal marks that some value requires."""
    is_decisive = pl.col("point").is_null() != pl.col("comma").is_null()
    return {mark for mark in _MARKS if reading.filter(is_decisive & pl.col(mark).is_not_null()).height}
