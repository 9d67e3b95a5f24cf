"""What the reader returns: the rows, and an account of those that it left out."""

import datetime
import zoneinfo
from collections.abc import Iterable
from dataclasses import dataclass, field, replace

import polars as pl

from fedkin.forecast.sales.options import WeekDate
from fedkin.protocol.errors import ConfigurationError

RowCheck = tuple[str, str, pl.Expr]
"""The reason to leave rows out, the column with their text, and their condition."""


@dataclass(frozen=True)
class RowIssue:
    """The rows of a file that have one problem."""

    reason: str
    row_count: int
    first_row: int
    first_value: str

    def __str__(self) -> str:
        example = f": {self.first_value[:60]!r}" if self.first_value else ""
        return f"{self.row_count} with {self.reason} (first in row {self.first_row}{example})"


@dataclass(frozen=True)
class SalesTable:
    rows: pl.DataFrame
    """`store`, `date`, `product`, `units`, `price`, `promotion` and `in_stock`, sorted by the first three.

    Negative `units` are returns. A row with null `units` is a planned price or promotion.
    `in_stock` is null where the file does not state it. If the file names its promotions, a last column
    `promotion_kind` may hold a hash of the name from 1 to 255, or 0.
    """
    left_out: list[RowIssue] = field(default_factory=list)
    ignored_values: list[RowIssue] = field(default_factory=list)
    """Optional cells that were unreadable, in rows that were kept."""
    excluded: list[RowIssue] = field(default_factory=list)
    """Rows that are readable but are not sales: void ones, and those that a row filter drops."""
    headers: dict[str, str] = field(default_factory=dict)
    """The header that each column was read from."""
    exported_on: datetime.date | None = None
    warnings: list[str] = field(default_factory=list)
    """Doubts that are too weak, or concern too few units, for a question."""
    breakdowns: list[str] = field(default_factory=list)
    """The units in the file by the values of each column of labels, for a person to check."""
    sale_row_count: int | None = None
    """The rows with units above 0, before those of a day were summed."""
    day_offset: datetime.timedelta = datetime.timedelta(0)
    """How long after midnight a business day starts."""
    time_zone: str | None = None
    """The store's, if an option states it. Otherwise the computer's applies."""
    has_week_cells: bool = False
    """Whether the dates are written as ISO weeks or ranges, which are read as their first days."""
    ends_with_line_break: bool | None = None
    period_days: int | None = None
    """Set by `align_periods`."""
    export_hour: int = 0
    """The whole hours from the start of the business day `exported_on` to the export."""
    week_date: WeekDate | None = None
    """Which day of its week a weekly date is, if an option states it."""

    def split_by_store(self) -> dict[str, "SalesTable"]:
        """Return each store's rows. Rows without a store have the key ''."""
        partitions = self.rows.partition_by("store", as_dict=True)
        return {
            str(store or ""): SalesTable(
                rows, headers=self.headers, has_week_cells=self.has_week_cells, week_date=self.week_date
            )
            for (store,), rows in partitions.items()
        }

    def describe_headers(self) -> str:
        return "columns: " + ", ".join(f"{column} = {header!r}" for column, header in self.headers.items())

    def get_business_date(self, time: datetime.datetime) -> datetime.date:
        return self._get_business_time(time).date()

    def replace_export_time(self, time: datetime.datetime) -> "SalesTable":
        business_time = self._get_business_time(time)
        return replace(self, exported_on=business_time.date(), export_hour=business_time.hour)

    def _get_business_time(self, time: datetime.datetime) -> datetime.datetime:
        return (
            time.astimezone(zoneinfo.ZoneInfo(self.time_zone) if self.time_zone else None) - self.day_offset
        )

    def check_single_store(self) -> None:
        if len(stores := self.rows["store"].drop_nulls().unique()) > 1:
            raise ConfigurationError(f"the sales have {len(stores)} stores, expected the rows of one")


def remove_rows(rows: pl.DataFrame, checks: Iterable[RowCheck]) -> tuple[pl.DataFrame, list[RowIssue]]:
    """Return the rows that meet no condition of `checks`. Each other row is in the issue of its first.

    This may empty `rows`, a column at a time, to limit the peak memory.
    """
    issues = []
    is_kept = pl.repeat(True, rows.height, eager=True)
    for reason, column, condition in checks:
        is_removed = rows.with_columns(is_removed=condition.fill_null(False))["is_removed"] & is_kept
        issues += describe_rows(rows, is_removed, reason, column)
        is_kept &= ~is_removed
    if issues:
        rows = pl.DataFrame([rows.drop_in_place(name).filter(is_kept) for name in rows.columns])
    return rows, issues


def describe_rows(rows: pl.DataFrame, mask: pl.Series, reason: str, column: str) -> list[RowIssue]:
    if not len(indexes := mask.arg_true()):
        return []
    return [RowIssue(reason, len(indexes), rows["row"][indexes[0]], rows[column][indexes[0]] or "")]


def format_number(value: object) -> str:
    return "none" if value is None else f"{value:.4f}".rstrip("0").rstrip(".")
