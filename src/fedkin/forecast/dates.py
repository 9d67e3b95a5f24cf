"""Parses a column of dates. The order of day and month is decided for the whole column, never guessed."""

import datetime
import re
import unicodedata
from collections.abc import Iterable
from typing import Literal, TypeAlias

import polars as pl

from fedkin.protocol.errors import ConfigurationError

DateOrder: TypeAlias = Literal["dmy", "mdy", "ymd"]

# English, German, French, Spanish and Dutch, without accents.
_MONTH_PREFIXES = (
    "jan|ene", "feb|fev", "mar|mrz|maa|mrt", "apr|avr|abr", "may|mai|mei", "jun|juin",
    "jul|juil", "aug|aou|ago", "sep", "oct|okt", "nov", "dec|dez|dic",
)  # fmt: skip
_TIME_PATTERN = (
    r"(?i)(T|,?\s+(at\s+)?)\d{1,2}:\d{2}(:\d{2}([.,]\d+)?)?"
    r"\s*([AP]\.?M\.?)?\s*(Z|UTC|GMT|[+-]\d{2}:?(\d{2})?)?$"
)
_EXCEL_EPOCH = datetime.date(1899, 12, 30)
_MIN_YEAR, _MAX_YEAR = 1970, 2099


def parse_dates(cells: pl.Series, row_numbers: pl.Series, date_order: DateOrder | None) -> pl.Series:
    """Return the date of each cell as written, ignoring any time of day, or null if it has none."""
    distinct_cells = cells.unique()
    texts = cells.replace(distinct_cells, distinct_cells.str.replace(_TIME_PATTERN, ""))
    distinct_texts = texts.drop_nulls().unique(maintain_order=True).to_list()
    orders: list[DateOrder] = [date_order] if date_order else ["dmy", "mdy", "ymd"]
    readings = {order: {text: _parse_date(text, order) for text in distinct_texts} for order in orders}
    if date_order is None:
        date_order = _choose_order(readings, texts, row_numbers)
    return texts.replace_strict(readings[date_order], default=None, return_dtype=pl.Date).cast(pl.Date)


def _choose_order(
    readings: dict[DateOrder, dict[str, datetime.date | None]], texts: pl.Series, row_numbers: pl.Series
) -> DateOrder:
    def describe_cell(text: str) -> str:
        return f"{text!r} in row {row_numbers.filter(texts == text)[0]}"

    valid_texts = [text for text in readings["dmy"] if any(reading[text] for reading in readings.values())]
    spans = {
        order: _get_span_days(reading[text] for text in valid_texts)
        for order, reading in readings.items()
        if all(reading[text] for text in valid_texts)
    }
    if not spans:
        day_first, month_first = (next(t for t in valid_texts if not readings[o][t]) for o in ("mdy", "dmy"))
        raise ConfigurationError(
            f"the dates mix orders: {describe_cell(day_first)} cannot have the month first, and "
            f"{describe_cell(month_first)} cannot have the day first. Correct them, or pass --date-order"
        )
    # Taking the day for a two-digit year spreads a few weeks over decades.
    orders = [order for order, span in spans.items() if span <= min(spans.values()) + 2 * 365]
    for text in valid_texts:
        dates = {order: readings[order][text] for order in orders}
        if len(set(dates.values())) > 1:
            choices = " or ".join(f"--date-order {order} (for {date})" for order, date in dates.items())
            raise ConfigurationError(f"the date order of {describe_cell(text)} is ambiguous: pass {choices}")
    return orders[0]


def _get_span_days(dates: Iterable[datetime.date | None]) -> int:
    ordinals = [date.toordinal() for date in dates if date]
    return max(ordinals, default=0) - min(ordinals, default=0)


def _parse_date(text: str, order: DateOrder) -> datetime.date | None:
    text = unicodedata.normalize("NFKD", text[:60]).lower().lstrip("'")
    text = "".join(character for character in text if not unicodedata.combining(character))
    if match := re.fullmatch(r"([2-7]\d{4})([.,]\d+)?", text):
        return _EXCEL_EPOCH + datetime.timedelta(days=int(match[1]))
    if match := re.fullmatch(r"(\d{4})(\d\d)(\d\d)(\.0)?", text):
        return _create_date(match[1], match[2], match[3])
    numbers = re.findall(r"\d+", text)
    words = re.findall(r"[a-z]+", text)
    months = [
        str(index + 1)
        for word in words
        for index, prefixes in enumerate(_MONTH_PREFIXES)
        if re.match(prefixes, word)
    ]
    if len(numbers) == 2 and months:
        day, year = reversed(numbers) if len(numbers[0]) == 4 else numbers
        return _create_date(year, months[-1], day)  # An earlier match is a weekday: mardi, martes, maandag.
    if len(numbers) != 3 or "total" in words:
        return None
    if len(numbers[0]) == 4:
        order = "ymd"
    elif order == "ymd" and len(numbers[2]) == 4:
        return None
    return _create_date(*(numbers[order.index(field)] for field in "ymd"))


def _create_date(year_text: str, month_text: str, day_text: str) -> datetime.date | None:
    year = int(year_text)
    if len(year_text) == 2:
        year += 2000 if year < _MIN_YEAR % 100 else 1900
    try:
        return datetime.date(year, int(month_text), int(day_text)) if _MIN_YEAR <= year <= _MAX_YEAR else None
    except (ValueError, OverflowError):
        return None
