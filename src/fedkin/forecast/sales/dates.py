"""Parses a column of dates. The order of day and month is decided for the whole column."""

import datetime
import re
import unicodedata
from collections.abc import Iterable

import polars as pl

from fedkin.forecast.sales.options import DateOrder, SalesOptions
from fedkin.forecast.sales.questions import Question
from fedkin.forecast.sales.text_columns import list_distinct, map_distinct

_ORDERS: tuple[DateOrder, ...] = ("dmy", "mdy", "ymd")
# English, German, French, Spanish, Dutch, Italian and Portuguese, without accents.
_MONTH_PREFIXES = (
    "jan|ene|gen", "feb|fev", "mar|mrz|maa|mrt", "apr|avr|abr", "may|mai|mei|mag", "jun|juin|giu",
    "jul|juil|lug", "aug|aou|ago", "sep|set", "oct|okt|ott|out", "nov", "dec|dez|dic",
)  # fmt: skip
_MONTH_WORD = rf"\b(?:{'|'.join(_MONTH_PREFIXES)}|mär|fév|aoû|déc)\w{{0,6}}\b\.?"
DATE_PATTERN = re.compile(
    r"(?i)(?:\b(?:\w+day|\w+tag|mittwoch|mon|tue|wed|thu|fri|sat|sun),? )?"
    rf"(?:\d+[-/.]\d+[-/.]\d+|(?:\d\d?\.?[ -])?{_MONTH_WORD}(?: \d\d?,?)?[ -]\d{{4}})"
    r"|\d\d?(?::\d\d)+(?: ?[ap]m\b)?"
)
"""A date or a time within a longer text."""
_WEEK_WORD = r"(?:w|wk|week|kw|cw|woche|s|sem|semaine|semana)\.? ?"
_WEEK_PATTERNS = (
    rf"(?P<year>\d{{4}})[-/,. ]*{_WEEK_WORD}(?P<week>\d\d?)",
    rf"{_WEEK_WORD}(?P<week>\d\d?)[-/,. ]+(?P<year>\d{{4}})",
)
_EXCEL_EPOCH = datetime.date(1899, 12, 30)
_MIN_YEAR, _MAX_YEAR = 1970, 2099


def parse_date_texts(
    cells: pl.Series, row_numbers: pl.Series, date_order: DateOrder | None, is_sold: pl.Series | None = None
) -> pl.Series:
    """Return the date of each cell, or null if it has none. A week or a range gives its first day.

    `is_sold` marks the rows that cannot lie in the future.
    """
    texts = list_distinct(cells).to_list()
    orders = [date_order] if date_order else _ORDERS
    readings = {order: {text: _parse_period(text, order) for text in texts} for order in orders}
    if date_order is None:
        sold_texts = [] if is_sold is None else list_distinct(cells.filter(is_sold)).to_list()
        date_order = _choose_order(readings, sold_texts, cells, row_numbers)
    dates = readings[date_order]
    return map_distinct(cells, lambda texts: pl.Series(map(dates.get, texts), dtype=pl.Date))


def is_date(text: str, allows_time: bool = False) -> bool:
    """Return whether `text` is a date, week or range in some order of day and month."""
    text = re.sub(r"[T ]\d\d?:\d\d.*" if allows_time else r"[T ]00:00:00\S*$", "", text)
    return any(_parse_period(text, order) for order in _ORDERS)


def is_week_text(text: str) -> bool:
    """Return whether `text` is an ISO week or a range of several days, and not a single date."""
    return any((period := _parse_days(text, order)) and period[0] < period[1] for order in _ORDERS)


def name_numbered_weeks(cells: pl.Series) -> pl.Series:
    """Rewrite `202602`, `2026-02` and `02/2026`, which are weeks only under such a header, as ISO weeks."""
    cells = cells.str.replace(r"^(\d{4})[-/. ]?(\d\d?)$", "${1}-W${2}")
    return cells.str.replace(r"^(\d\d?)[-/. ](\d{4})$", "${2}-W${1}")


def _choose_order(
    readings: dict[DateOrder, dict[str, datetime.date | None]],
    sold_texts: list[str],
    cells: pl.Series,
    row_numbers: pl.Series,
) -> DateOrder:
    def describe_cell(text: str) -> str:
        return f"{text!r} in row {row_numbers.filter(cells == text)[0]}"

    valid_texts = [text for text in readings["dmy"] if any(reading[text] for reading in readings.values())]
    spans = {
        order: _get_span_days(reading[text] for text in valid_texts)
        for order, reading in readings.items()
        if all(reading[text] for text in valid_texts)
    }
    if not spans:
        day_first, month_first = (next(t for t in valid_texts if not readings[o][t]) for o in ("mdy", "dmy"))
        raise Question(
            f"the dates mix orders: {describe_cell(day_first)} cannot have the month first, and "
            f"{describe_cell(month_first)} cannot have the day first. Correct them, or leave some out.",
            [SalesOptions(date_order="dmy"), SalesOptions(date_order="mdy")],
        )
    # Taking the day for a two-digit year spreads a few weeks over decades.
    orders = sorted(
        (each for each in spans if spans[each] <= min(spans.values()) + 2 * 365), key=spans.__getitem__
    )
    tomorrow = datetime.date.today() + datetime.timedelta(days=1)
    past_orders = [
        order
        for order in orders
        if all((readings[order][text] or tomorrow) <= tomorrow for text in sold_texts)
    ]
    orders = past_orders or orders
    # Dots suggest that the day is first. That decides unless the other order has the shorter gaps.
    is_dotted = all(re.fullmatch(r"\d\d?\. ?\d\d?\. ?\d{4}\.?", text) for text in valid_texts)
    if is_dotted and orders == ["dmy", "mdy"] and spans["dmy"] <= spans["mdy"]:
        return "dmy"
    for text in valid_texts:
        if len({readings[order][text] for order in orders}) > 1:
            answers = [SalesOptions(date_order=order) for order in orders]
            raise Question(f"the date order of {describe_cell(text)} is ambiguous.", answers)
    return orders[0]


def _get_span_days(dates: Iterable[datetime.date | None]) -> int:
    ordinals = [date.toordinal() for date in dates if date]
    return max(ordinals, default=0) - min(ordinals, default=0)


def _parse_period(text: str, order: DateOrder) -> datetime.date | None:
    """Return the first day of a date, an ISO week, or a range of at most seven days."""
    return period[0] if (period := _parse_days(text, order)) else None


def _parse_days(text: str, order: DateOrder) -> tuple[datetime.date, datetime.date] | None:
    """Return the first and the last day."""
    text = unicodedata.normalize("NFKD", text[:80]).lower().lstrip("'").strip()
    text = "".join(character for character in text if not unicodedata.combining(character))
    if "total" in text:
        return None
    if week := next(filter(None, (re.fullmatch(pattern, text) for pattern in _WEEK_PATTERNS)), None):
        try:
            monday = datetime.date.fromisocalendar(int(week["year"]), int(week["week"]), 1)
        except ValueError:
            return None
        return monday, monday + datetime.timedelta(days=6)
    # The end omits its month, as in 'Mar 2 - 8, 2026'.
    text = re.sub(r"^([a-z]{3,}\.? ?)(\d\d?) ?[-\u2013\u2014] ?(\d\d?,? \d{4})$", r"\g<1>\2 - \g<1>\3", text)
    if date := _parse_date(text, order):
        return date, date
    for separator in re.finditer(r"[-\u2013\u2014~]| to | bis | au ", text):
        start_text, end_text = text[: separator.start()].strip(), text[separator.end() :].strip()
        if end := _parse_date(end_text, order):
            starts = [end - datetime.timedelta(days=day_count) for day_count in range(6, -1, -1)]
            if start := _parse_date(start_text, order):
                return (start, end) if start in starts else None
            # The start omits its year or month, as in 'Jan 5 - Jan 11, 2026'.
            numbers = [int(number) for number in re.findall(r"\d+", start_text)]
            return next(((each, end) for each in starts if each.day in numbers and len(numbers) < 3), None)
    return None


def _parse_date(text: str, order: DateOrder) -> datetime.date | None:
    if match := re.fullmatch(r"([2-7]\d{4})([.,]\d+)?", text):
        date = _EXCEL_EPOCH + datetime.timedelta(days=int(match[1]))
        return date if date.year >= _MIN_YEAR else None  # A smaller number may count the days since 1970.
    if match := re.fullmatch(r"((?:19|20)\d\d)([01]\d)(\d\d)(\.0)?", text):
        return _create_date(match[1], match[2], match[3])
    compact = re.fullmatch(r"(\d\d)(\d\d)(\d\d|\d{4})", text)
    numbers = list(compact.groups()) if compact else re.findall(r"\d+", text)
    months = [
        (str(index + 1), word.start())
        for word in re.finditer(r"[a-z]+", text)
        for index, prefixes in enumerate(_MONTH_PREFIXES)
        if re.match(prefixes, word[0])
    ]
    if len(numbers) == 2 and months:
        month, month_start = months[-1]  # An earlier match is a weekday: mardi, martes, maandag.
        can_start_with_year = len(numbers[0]) == len(numbers[1]) == 2 and text.index(numbers[0]) < month_start
        is_year_first = len(numbers[0]) == 4 or (order == "ymd" and can_start_with_year)
        day, year = reversed(numbers) if is_year_first else numbers
        return _create_date(year, month, day)
    # Letters before or between the numbers make them something else, as in 'FY2026 P03 W2'.
    if (
        len(numbers) != 3
        or re.search(r"[a-z]\d|\d.*[a-z].*\d", text)
        or (months and not _has_numeric_date(text))
    ):
        return None
    if len(numbers[0]) == 4:
        order = "ymd"
    elif order == "ymd" and len(numbers[2]) == 4:
        return None
    return _create_date(*(numbers[order.index(field)] for field in "ymd"))


def _has_numeric_date(text: str) -> bool:
    """Beside three numbers, a word that begins like a month can also be a weekday, such as 'mardi'."""
    return re.search(r"\d+([-./ ])\d+\1\d+", text) is not None


def _create_date(year_text: str, month_text: str, day_text: str) -> datetime.date | None:
    year = int(year_text)
    if len(year_text) == 2:
        year += 2000 if year < _MIN_YEAR % 100 else 1900
    try:
        return datetime.date(year, int(month_text), int(day_text)) if _MIN_YEAR <= year <= _MAX_YEAR else None
    except (ValueError, OverflowError):
        return None
