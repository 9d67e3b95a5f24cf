"""Parses columns of numbers and flags. The decimal mark is decided for the whole file, never guessed."""

import re
from collections.abc import Sequence

import polars as pl

from fedkin.forecast.sales.options import DecimalMark, SalesOptions
from fedkin.forecast.sales.questions import Question
from fedkin.forecast.sales.text_columns import list_distinct, map_distinct

_MARKS: dict[DecimalMark, tuple[str, str]] = {"point": (".", ","), "comma": (",", ".")}
"""The decimal mark and the thousands separator."""
_SPACING_PATTERN = r"[\s'\u2019]"
_CURRENCY = r"[\p{L}\p{Sc}\ufffd]{1,4}\.?"
COUNT_UNITS = r"pcs?|pce|pieces?|ea|each|units?|st|stk|st\u00fcck|un|uds?|x"
COUNT_UNIT = "pcs"
_MONEY_DECORATION = rf"^([-(]?){_CURRENCY}|(?:{_CURRENCY})?(?:/\p{{L}}+)?(\)?)$|[.,]-$"
"""Text beside the number. The groups are kept."""
_QUANTITY_DECORATION = rf"(?i)\p{{Sc}}|^x|(?:{COUNT_UNITS}|k?g|[mc]?l|lbs?|oz)\.?$"
_UNIT_DIVISORS = {"g": 1000, "ml": 1000, "cl": 100, "oz": 16}
"""Converts to kilograms, liters and pounds."""
_CONVERTED_UNITS = {
    "g": "kg",
    "kg": "kg",
    "ml": "l",
    "cl": "l",
    "l": "l",
    "oz": "lb",
    "lb": "lb",
    "lbs": "lb",
}
_CELL_UNIT_PATTERN = r"\d\s*(\p{L}+)\.?$"
_CENTS_PATTERN = r"^[-(]?\d+([.,]\d)?\s*(\u00a2|p|ct?)\.?(/\p{L}+)?\)?$"
MONEY_PATTERN = r"\p{Sc}|\b(EUR|USD|GBP|CHF|CAD|AUD|PLN|SEK|NOK|DKK|CZK|kr|z\u0142)\b"
_MISSING_FLAGS = (
    "null",
    "nan",
    "nat",
    "na",
    "n/a",
    "#n/a",
    "\\n",
    "-",
    "--",
    "\u2013",
    "\u2014",
    "unknown",
    "(blank)",
)
_FALSE_FLAG_PATTERN = (
    r"^(false|f|n|off|nil|falsch|faux|falso|onwaar|nein|nee|nej|nie|n\u00e3o"
    r"|(regular|normal|standard|full|base|list)([ _-]?pric(e|ing)| sale)?"
    r"|(no|not|non|none|kein|keine|nicht|ohne|without|sans|pas|aucune?|sin|sem|geen)([ _-]\D.*|promo.*)?"
    r"|out[ _-]?of[ _-]?stock|out|oos|sold[ _-]?out|unavailable|\(none\)|0000-00-00.*|00[./]00[./]0000.*)$"
)
TRUE_FLAG_PATTERN = r"y|yes|t|true|x|on|j|ja|wahr|oui|vrai|s[i\u00ed]|sim"
_IN_STOCK_PATTERN = r"^((low|limited|in)[ _-]?stock|low|in|stocked|available)$"
_OUT_OF_STOCK_PATTERN = (
    r"out[ _-]?of[ _-]?stock|^out$|^oos$|sold[ _-]?out|(un|not )available|^no(t in)? stock"
)


def parse_numbers(
    cells: pl.DataFrame,
    columns: Sequence[str],
    decimal_mark: DecimalMark | None,
    default_mark: DecimalMark | None,
    other_columns: Sequence[str] = (),
) -> list[pl.Series]:
    """Return `columns` as floats, null where a cell is not a finite number. All but `price` are quantities.

    A value such as '1,234' follows the other values of its column, else those of `columns`, else
    `default_mark`, else the values of `other_columns`. If these do not decide it, or only
    suggest thousands, it is a question.
    """
    readings = {column: _read_numbers(list_distinct(cells[column]), column == "price") for column in columns}
    evidence = {column: _find_marks(reading) for column, reading in readings.items()}
    results = []
    for column, reading in readings.items():
        marks = {decimal_mark} if decimal_mark else evidence[column] or set().union(*evidence.values())
        marks = marks or ({default_mark} if default_mark else set())
        ambiguous = reading.filter(pl.col("point") != pl.col("comma"))
        if not marks and ambiguous.height:
            others = (_read_numbers(list_distinct(cells[name]), is_money=True) for name in other_columns)
            marks = set().union(*map(_find_marks, others))
        is_borrowed = len(marks) == 1 and not (decimal_mark or evidence[column])
        if is_borrowed and _is_grouping_doubtful(reading, min(marks), list(readings.values())):
            marks = set()
        if len(marks) != 1 and ambiguous.height:
            text, as_point, as_comma = ambiguous.row(0)
            raise Question(
                f"{column} {text!r} in row {cells['row'].filter(cells[column] == text)[0]} is ambiguous: "
                f"it is {as_point:g} with a decimal point, and {as_comma:g} with a decimal comma.",
                [SalesOptions(decimal_mark=mark) for mark in _MARKS],
            )
        results.append(_convert_cells(cells[column], marks, is_money=column == "price"))
    return results


def parse_other_numbers(cells: pl.Series) -> pl.Series:
    """Return an unused column as floats, for comparisons. An ambiguous value has a decimal point."""
    marks = _find_marks(_read_numbers(list_distinct(cells), is_money=True))
    return _convert_cells(cells, marks, is_money=True)


def parse_cell_units(texts: pl.Series) -> pl.Series:
    """Return the unit to which `parse_numbers` converts each quantity, or null if it names none."""
    units = texts.str.extract(_CELL_UNIT_PATTERN).str.to_lowercase()
    converted = units.replace_strict(_CONVERTED_UNITS, default=None, return_dtype=pl.String)
    is_count = units.str.contains(f"^({COUNT_UNITS})$") & (units != "x")
    return pl.select(pl.when(is_count).then(pl.lit(COUNT_UNIT)).otherwise(converted)).to_series()


def is_numeric(cells: pl.Series) -> bool:
    """Return whether most of the first distinct values are numbers, and not codes such as 'A100'."""
    texts = list_distinct(cells).head(200)
    is_code = texts.str.contains(r"^\p{L}+[-_ ]?\d+$")
    is_number = _read_numbers(texts, is_money=True).select(pl.coalesce(*_MARKS)).to_series().is_not_null()
    return (is_number & ~is_code).sum() > len(texts) / 2


def get_unit_divisor(header: str) -> float:
    """Return what converts the values under a header such as 'Weight (g)' to kilograms, liters or pounds."""
    return _UNIT_DIVISORS.get(re.split(r"\W+", header.lower().rstrip(")]. "))[-1], 1)


def parse_flags(cells: pl.Series, other_value: float | None = 1) -> pl.Series:
    """Return 0 for a negation ('no', 'No promo'), 1 for 'yes', and a number limited to -1 to 1.

    A placeholder such as 'n/a' gives null, and other text ('BOGO') gives `other_value`.
    """
    text = pl.col("text").str.to_lowercase()
    number = (
        text.str.to_uppercase()
        .str.replace(f"(?i){MONEY_PATTERN}", "")
        .str.replace(",", ".")
        .str.strip_chars("% ")
    )
    number = number.cast(pl.Float64, strict=False)
    flag = (
        pl.when(text.str.contains(_FALSE_FLAG_PATTERN))
        .then(0.0)
        .when(text.str.contains(f"^({TRUE_FLAG_PATTERN})$"))
        .then(1.0)
        .otherwise(pl.coalesce(number.clip(-1, 1), pl.lit(other_value, pl.Float64)))
    )
    flag = pl.when(~text.is_in(_MISSING_FLAGS)).then(flag.cast(pl.Float32))
    return map_distinct(cells, lambda texts: texts.to_frame("text").select(flag).to_series())


def list_unknown_flags(cells: pl.Series) -> list[str]:
    texts = list_distinct(cells)
    return texts.filter(parse_flags(texts, None).is_null() & parse_flags(texts).is_not_null()).to_list()


def parse_stock(cells: pl.Series, is_negated: bool) -> pl.Series:
    """Return whether a product is in stock, or null for an unknown word, which leaves that to the sales."""

    def parse_texts(texts: pl.Series) -> pl.Series:
        text, flags = texts.str.to_lowercase(), parse_flags(texts, None)
        return pl.select(
            pl.when(text.str.contains(_OUT_OF_STOCK_PATTERN))
            .then(False)
            .when(text.str.contains(_IN_STOCK_PATTERN))
            .then(True)
            .otherwise(flags == 0 if is_negated else flags > 0)
        ).to_series()

    return map_distinct(cells, parse_texts)


def _convert_cells(cells: pl.Series, marks: set[DecimalMark], is_money: bool) -> pl.Series:
    def convert_texts(texts: pl.Series) -> pl.Series:
        values = _read_numbers(texts, is_money).select(pl.coalesce(*sorted(marks), *_MARKS)).to_series()
        if is_money:
            return values / (1 + 99 * texts.str.contains(_CENTS_PATTERN).cast(pl.Float64))
        unit = texts.str.extract(_CELL_UNIT_PATTERN).str.to_lowercase()
        return values / unit.replace_strict(_UNIT_DIVISORS, default=1, return_dtype=pl.Float64)

    return map_distinct(cells, convert_texts)


def _read_numbers(texts: pl.Series, is_money: bool) -> pl.DataFrame:
    """Return each `text` with its value under each decimal mark, null where that is malformed."""
    text = (
        pl.col("text")
        .str.normalize("NFKC")
        .str.replace_all(_SPACING_PATTERN, "")
        .str.replace("[\u2212\u2013]", "-")
        .str.replace_all(_MONEY_DECORATION if is_money else _QUANTITY_DECORATION, "${1}${2}")
        .str.replace(r"^-$", "0")  # Accounting formats write zero as a dash.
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
    return texts.to_frame("text").with_columns(values)


def _is_grouping_doubtful(reading: pl.DataFrame, mark: DecimalMark, others: Sequence[pl.DataFrame]) -> bool:
    """Return whether `mark` makes thousands of ambiguous values, without hundreds beside them.

    A value such as '1,099.99' in `others` shows that the file groups its digits.
    """
    value = pl.col(mark).abs()
    is_grouped = value > pl.min_horizontal(pl.col(*_MARKS).abs())
    shows_grouping = value.is_not_null() & pl.col("text").str.contains(r"\d[.,]\d{3}[.,]\d")
    if any(other.select(shows_grouping.any()).item() for other in others):
        return False
    return bool(reading.select(is_grouped.any() & ~(value.filter(~is_grouped) >= 100).any()).item())


def _find_marks(reading: pl.DataFrame) -> set[DecimalMark]:
    """Return the decimal marks that some value requires."""
    is_decisive = pl.col("point").is_null() != pl.col("comma").is_null()
    return {mark for mark in _MARKS if reading.filter(is_decisive & pl.col(mark).is_not_null()).height}
