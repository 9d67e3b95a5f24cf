"""Keeps unfinished exports from looking like a drop in demand."""

import datetime
import signal
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Literal, Self, TypeVar

import msgspec
import polars as pl

from fedkin.forecast.catalog import normalize_code
from fedkin.forecast.sales import SalesTable
from fedkin.protocol.errors import ConfigurationError

T = TypeVar("T")

QUIET_INTERVAL_S = 1.0
"""How long a file must be unchanged to count as written."""
MAX_WRITER_PAUSE_S = 30.0
"""The same for a file that a program holds open for writing."""
WRITE_TIMEOUT_S = 60.0
MAX_MISSING_PRODUCT_FRACTION = 0.05
MIN_ROW_COUNT_RATIO = 0.75
_REGULAR_PERIOD_COUNT, _MIN_CUT_FRACTION, _MIN_CUT_PRODUCT_COUNT = 14, 0.25, 5
"""Of the products with a row in each of so many periods, so many hardly lack one in the next by chance."""
_DAY = datetime.timedelta(days=1)


def read_unchanged_file(path: Path, read_file: Callable[[Path], T], timeout_s: float = WRITE_TIMEOUT_S) -> T:
    """Return `read_file(path)` once no program is writing the file."""
    deadline = time.monotonic() + timeout_s
    while True:
        signature = _get_signature(path)
        if signature is None or time.time() - signature[0] < QUIET_INTERVAL_S:
            time.sleep(QUIET_INTERVAL_S)
        if signature is not None and time.time() - signature[0] < MAX_WRITER_PAUSE_S and _has_writer(path):
            time.sleep(QUIET_INTERVAL_S)
        elif _get_signature(path) == signature:
            try:
                result = read_file(path)
            except ConfigurationError:
                if _get_signature(path) == signature:
                    raise
            else:
                if _get_signature(path) == signature:
                    return result
        if time.monotonic() > deadline:
            raise ConfigurationError(f"{path} is still being written after {timeout_s:g} s")


def _has_writer(path: Path) -> bool:
    """Linux refuses a read lease on a file that is open for writing. Only the file's owner may ask."""
    if sys.platform != "linux" or not path.is_file():
        return False
    import fcntl

    try:
        with path.open("rb") as file:
            # A writer that opens the file during the lease sends a signal, and the default one is fatal.
            fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_RDLCK)
    except OSError as error:
        return isinstance(error, BlockingIOError)
    return False


def _get_signature(path: Path) -> tuple[float, int] | None:
    try:
        status = path.stat()
    except OSError:
        return None
    return status.st_mtime, status.st_size


def describe_cut_period(sales: SalesTable) -> str | None:
    """Return what the last period lacks, for an export that has no earlier one to be compared with.

    `sales` has only complete periods, apart from plan rows.
    """
    rows = sales.rows.select("date", "product", "units").drop_nulls("units")
    dates = rows["date"].unique().sort().tail(_REGULAR_PERIOD_COUNT + 1)
    if len(dates) <= _REGULAR_PERIOD_COUNT:
        return None
    is_last = pl.col("date") == dates[-1]
    products = (
        rows.filter(pl.col("date") >= dates[0])
        .group_by("product")
        .agg(count=pl.col("date").filter(~is_last).n_unique(), is_missing=~is_last.any())
        .filter(count=_REGULAR_PERIOD_COUNT)
    )
    missing_count = int(products["is_missing"].sum())
    if missing_count < max(_MIN_CUT_PRODUCT_COUNT, _MIN_CUT_FRACTION * products.height):
        return None
    return f"the rows of {dates[-1]} for {missing_count} of {products.height} products that always have one"


class ExportSummary(msgspec.Struct, frozen=True):
    """What a later export is compared with."""

    row_count: int
    first_date: datetime.date
    last_sale_dates: dict[str, datetime.date]
    ends_with_line_break: bool | None = None
    opening_products: frozenset[str] = frozenset()
    """Before the first complete day, the products among which the stated volume is divided."""

    @classmethod
    def from_sales(cls, sales: SalesTable, is_opening: bool = False) -> Self:
        date = pl.col("date")
        products = (
            sales.rows.lazy()
            .filter(pl.col("units") > 0)
            .group_by("product")
            .agg(pl.len(), first=date.min(), last=date.max())
            .sort("last")
            .collect(engine="streaming")
        )
        return cls(
            sales.sale_row_count or int(products["len"].sum()),
            products.select(pl.col("first").min()).item() or datetime.date.min,
            {normalize_code(code): last for code, last in products.select("product", "last").iter_rows()},
            sales.ends_with_line_break,
            frozenset(map(normalize_code, sales.rows["product"].unique() if is_opening else ())),
        )

    @property
    def last_date(self) -> datetime.date:
        return max(self.last_sale_dates.values(), default=self.first_date)

    def describe_loss(self, earlier: "ExportSummary", first_running_date: datetime.date) -> str | None:
        """Return what this export lacks of `earlier`.

        Days that left a rolling window are not a loss, nor is a sale of the running day that was voided.
        """
        missing_products = [
            product
            for product, date in earlier.last_sale_dates.items()
            if date >= self.first_date
            and self.last_sale_dates.get(product, datetime.date.min)
            < date - (date >= first_running_date) * _DAY
        ]
        if len(missing_products) > MAX_MISSING_PRODUCT_FRACTION * len(earlier.last_sale_dates):
            return f"the latest sales of {len(missing_products)} of {len(earlier.last_sale_dates)} products"
        missing_count = len(earlier.opening_products - self.opening_products) * bool(self.opening_products)
        if missing_count > MAX_MISSING_PRODUCT_FRACTION * len(earlier.opening_products):
            return f"the plan rows of {missing_count} of {len(earlier.opening_products)} products"
        if self.row_count < MIN_ROW_COUNT_RATIO * earlier.row_count:
            return f"{earlier.row_count - self.row_count} of {earlier.row_count} rows with sales"
        if earlier.ends_with_line_break and self.ends_with_line_break is False:
            return "the final line break"
        return None


class ExportRecord(msgspec.Struct, frozen=True):
    accepted: ExportSummary
    refused: ExportSummary | None = None
    format_version: Literal[1] = 1

    def find_loss(
        self, summary: ExportSummary, first_running_date: datetime.date = datetime.date.max
    ) -> str | None:
        """Return what `summary` lacks, unless the export of an earlier day shows that the change is meant."""
        refused = self.refused
        is_confirmed = (
            refused is not None
            and summary.last_date > refused.last_date >= self.accepted.last_date
            and summary.describe_loss(refused, first_running_date) is None
            and len(summary.last_sale_dates)
            <= (1 + MAX_MISSING_PRODUCT_FRACTION) * len(refused.last_sale_dates)
        )
        return None if is_confirmed else summary.describe_loss(self.accepted, first_running_date)
