"""Finds the business day of a timestamp, in the store's time zone."""

import datetime
import zoneinfo

import polars as pl

from fedkin.forecast.sales.dates import parse_date_texts
from fedkin.forecast.sales.options import DateOrder, SalesOptions
from fedkin.forecast.sales.questions import Question
from fedkin.forecast.sales.text_columns import edit_texts, map_distinct, match_pattern
from fedkin.protocol.errors import ConfigurationError

_TIME_PATTERN = (
    r"(?:T|(?:^|,?\s+)(?:at\s+)?)(?<hour>\d{1,2}):(?<minute>\d{2})(?::\d{2}(?:[.,]\d+)?)?"
    r"(?:\s*(?<half>[AaPp])\.?\s?[Mm]\b\.?)?"
    r"(?:\s*(?<zone>(?:UTC|GMT)?[+-]\d{2}:?(?:\d{2})?|[A-Za-z]{1,5}\b))?(?:\s*[(\[].*[)\]])?"
)
_UTC_PATTERN = r"(?i)^(Z|UTC|GMT|(UTC|GMT)?[+-]00:?(00)?)$"
_PLACEHOLDER_ZONE = "ZONE"
"""Stands for the store's zone in a question, whose totals are computed in UTC."""
_MIN_NIGHT_FRACTION = 0.01


def parse_dates(
    cells: pl.Series,
    row_numbers: pl.Series,
    date_order: DateOrder | None,
    time_zone: str | None = None,
    *,
    times: pl.Series | None = None,
    is_utc: bool = False,
    day_offset: datetime.timedelta = datetime.timedelta(0),
    is_sold: pl.Series | None = None,
    warnings: list[str] | None = None,
) -> pl.Series:
    """Return the date of each cell, or null if it has none. A week or a range gives its first day.

    A time with a UTC offset is converted to `time_zone`, and any other is local already. Times in UTC
    require `time_zone`. `is_utc` declares that times without an offset are in UTC. `times` is a separate
    column for `cells` without times. A day starts `day_offset` after midnight.
    """
    hour_texts, minutes = _split_minutes(cells)
    date_texts = edit_texts(hour_texts, lambda texts: texts.str.replace(_TIME_PATTERN, ""))
    frame = _parse_times(hour_texts, minutes, is_utc)
    if not frame["minutes"].max() and times is not None:
        frame = _parse_times(*_split_minutes(edit_texts(times, _format_times)), is_utc)
    dates = parse_date_texts(date_texts, row_numbers, date_order, is_sold)
    frame = frame.with_columns(date=dates, minutes=pl.when(dates.is_not_null()).then("minutes"))
    if not frame["minutes"].max():  # A database writes a date as midnight.
        if day_offset and warnings is not None:
            warnings.append(
                "--day-start has no effect, since the file has no times: try --column time=HEADER"
            )
        return dates
    # Beside other zones, offset 0 is the local time of a winter in London or Lisbon.
    is_in_utc = (frame["offset"] == 0) & frame["minutes"].is_not_null()
    if time_zone is None and 0 < is_in_utc.sum() == (frame["has_zone"] & dates.is_not_null()).sum():
        index = is_in_utc.arg_true()[0]
        raise Question(
            f"{cells[index]!r} in row {row_numbers[index]} is in UTC, where the store's date may differ. "
            f"Replace {_PLACEHOLDER_ZONE} with the store's zone, such as America/Chicago or UTC.",
            [SalesOptions(time_zone=_PLACEHOLDER_ZONE)],
        )
    if zone := get_time_zone(time_zone):
        frame = _convert_to_local_times(frame, zone)
    if warnings is not None and not day_offset:
        warnings += _describe_night_sales(frame["minutes"])
    if is_sold is not None:  # A spreadsheet writes the date of a planned price as midnight.
        frame = frame.with_columns(minutes=pl.when(is_sold | (pl.col("minutes") > 0)).then("minutes"))
    day_count = (pl.col("minutes") - day_offset // datetime.timedelta(minutes=1)) // (24 * 60)
    return frame.select((pl.col("date").cast(pl.Int32) + day_count.fill_null(0)).cast(pl.Date)).to_series()


def check_time_zone(time_zone: str | None) -> None:
    if time_zone is not None and time_zone not in zoneinfo.available_timezones():
        raise ConfigurationError(f"time zone {time_zone!r} is not an IANA name such as Europe/Berlin")


def get_time_zone(option: str | None) -> str | None:
    return "UTC" if option == _PLACEHOLDER_ZONE else option


def is_utc_zone(zones: pl.Series) -> bool:
    return match_pattern(zones, r"^(UTC|GMT|Etc/UTC)$").any()


def _split_minutes(cells: pl.Series) -> tuple[pl.Series, pl.Series]:
    """Return `cells` with whole hours, which leaves far fewer distinct values to parse, and the minutes."""

    def drop_minutes(texts: pl.Series) -> pl.Series:
        return texts.str.replace(r":[0-9]{2}(?::[0-9]{2}(?:[.,][0-9]+)?)?", ":00")

    def get_minutes(texts: pl.Series) -> pl.Series:
        digits = texts.str.splitn(":", 2).struct.field("field_1").str.slice(0, 2)
        return digits.cast(pl.Int16, strict=False)

    sample = cells.gather_every(1 + len(cells) // 10_000).cast(pl.String)
    if not _expand_timestamps(sample).equals(sample):
        cells = edit_texts(cells, _expand_timestamps)
    return edit_texts(cells, drop_minutes), map_distinct(cells, get_minutes)


def _expand_timestamps(cells: pl.Series) -> pl.Series:
    """Rewrite Unix times, Excel's fractions of a day, `20260314T090500` and `9.05.00` with colons."""
    seconds = cells.str.extract(r"^(1[0-8][0-9]{8})([0-9]{3}|\.[0-9]+)?$").cast(pl.Int64)
    days = cells.str.extract(r"^([2-7][0-9]{4}[.,][0-9]*[1-9]0*)$").str.replace(",", ".").cast(pl.Float64)
    excel_seconds = ((days - 25569) * 86400).round().cast(pl.Int64)  # Day 25569 is 1970-01-01.
    times = (seconds * 1000).cast(pl.Datetime("ms")).dt.to_string("%Y-%m-%dT%H:%M:%SZ")
    times = times.fill_null((excel_seconds * 1000).cast(pl.Datetime("ms")).dt.to_string("%Y-%m-%dT%H:%M:%S"))
    cells = cells.str.replace(r"^(\d\S{4,8}\d\d)[ :](\d\d?)[.:](\d\d)(?:[.:](\d\d))", "${1} ${2}:${3}:${4}")
    return times.fill_null(cells.str.replace(r"^(\d{8})[T ]?(\d\d)(\d\d)(\d\d)", "${1}T${2}:${3}:${4}"))


def _format_times(texts: pl.Series) -> pl.Series:
    """Rewrite `9`, `9 PM`, `0905`, `090500`, `9.05` and `9h05` with a colon. A range gives its start."""
    texts = texts.str.replace(r"^(\d\d?(?::\d\d)?)\s*[-\u2013]\s*\d\d?(?::\d\d)?$", "${1}")
    if texts.str.contains(r"^\d{5,6}$").any():  # As numbers, times after midnight lose their leading zeros.
        texts = pl.select(
            pl.when(texts.str.contains(r"^\d+$")).then(texts.str.zfill(6)).otherwise(texts)
        ).to_series()
    texts = texts.str.replace(r"^(\d\d?)(\s*[AaPp][Mm])?$", "${1}:00${2}")
    return texts.str.replace(r"^(\d\d?)[.h]?(\d\d)(?:\.?\d\d)?$", "${1}:${2}")


def _parse_times(hour_texts: pl.Series, minutes: pl.Series, is_utc: bool) -> pl.DataFrame:
    """Return the `minutes` since midnight, the UTC `offset` in minutes, and `has_zone`."""
    zone, half = pl.col("zone"), pl.col("half").str.to_lowercase()
    hour = pl.col("hour").cast(pl.Int16, strict=False)
    hour = pl.when(half.is_null()).then(hour).otherwise(hour % 12 + 12 * (half == "p"))
    zone = pl.when(hour.is_not_null()).then(zone.fill_null("Z")) if is_utc else zone
    digits = zone.str.replace_all(r"\D", "").str.pad_end(4, "0").cast(pl.Int16, strict=False)
    offset = (digits // 100 * 60 + digits % 100) * pl.when(zone.str.contains("-")).then(-1).otherwise(1)
    fields = pl.struct(
        minutes=(hour * 60).cast(pl.Int16),
        offset=pl.when(zone.str.contains(_UTC_PATTERN) | zone.str.contains(r"\d")).then(
            offset.cast(pl.Int16)
        ),
        has_zone=zone.is_not_null(),
    )

    def parse_texts(texts: pl.Series) -> pl.Series:
        return texts.str.extract_groups(_TIME_PATTERN).struct.unnest().select(fields).to_series()

    frame = map_distinct(hour_texts, parse_texts).struct.unnest()
    return frame.with_columns(pl.col("minutes") + minutes)


def _convert_to_local_times(frame: pl.DataFrame, time_zone: str) -> pl.DataFrame:
    instant = pl.col("date").cast(pl.Datetime) + pl.duration(minutes=pl.col("minutes") - pl.col("offset"))
    time = instant.dt.replace_time_zone("UTC").dt.convert_time_zone(time_zone).dt.replace_time_zone(None)
    time_of_day = pl.col("time").dt.hour().cast(pl.Int16) * 60 + pl.col("time").dt.minute()
    return frame.with_columns(time=time).select(
        date=pl.col("time").dt.date().fill_null(pl.col("date")),
        minutes=time_of_day.fill_null(pl.col("minutes")),
    )


def _describe_night_sales(minutes: pl.Series) -> list[str]:
    """Suggest a start of the day if the sales go on after midnight, and then stop until the morning."""
    counts = dict((minutes.filter(minutes > 0) // 60).value_counts().iter_rows())
    last_hour = max((hour for hour in counts if hour < 4), default=0)
    night_count = sum(count for hour, count in counts.items() if hour < 4)
    is_closed = not counts.keys() & {last_hour + 1, last_hour + 2}
    if max(counts, default=0) < 20 or night_count < _MIN_NIGHT_FRACTION * len(minutes) or not is_closed:
        return []
    return [
        f"{night_count} rows between 00:00 and {last_hour + 1:02}:00 count for their calendar date. If they "
        f"belong to the evening before, pass --day-start {last_hour + 2:02}:00"
    ]
