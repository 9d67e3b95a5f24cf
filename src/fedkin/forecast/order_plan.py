"""What a store states about the days ahead, and the periods of a history that an order covers."""

import dataclasses
import datetime
import math
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, field

import numpy as np
import polars as pl
from numpy.typing import NDArray

from fedkin.forecast.availability import MAX_OUT_OF_STOCK_DAYS
from fedkin.forecast.catalog import Catalog
from fedkin.forecast.history import Dates, Floats, SalesHistory
from fedkin.forecast.periods import align_periods, exclude_running_periods, list_sale_dates
from fedkin.forecast.sales import SalesTable
from fedkin.protocol.errors import ConfigurationError

MAX_GAP_DAYS = 366
"""An export that ends earlier before the order date is an archive, and is forecast from its end."""
_DAY = datetime.timedelta(days=1)


@dataclass(frozen=True)
class OrderPlan:
    today: datetime.date = field(default_factory=datetime.date.today)
    includes_today: bool = False
    order_date: datetime.date | None = None
    """The first day to forecast. The default is the first day whose sales are not complete."""
    closures: Collection[tuple[datetime.date, datetime.date]] = ()
    """The first and the last day of each."""
    new_products: Sequence[str] = ()
    listing_dates: Mapping[str, datetime.date] = field(default_factory=dict)
    """By product code, the day from which it is on sale."""
    expected_daily_units: float | None = None
    """Of all products together, in the opening week. It applies only until the first day with sales."""

    @property
    def first_date(self) -> datetime.date:
        return self.order_date or self.today + self.includes_today * _DAY

    @property
    def first_running_date(self) -> datetime.date:
        """The first day whose sales do not count."""
        return min(self.first_date, self.today + self.includes_today * _DAY)

    def prepare_sales(self, sales: SalesTable) -> SalesTable:
        """Keep the complete periods before the order date, and add a plan row for each stated product."""
        sales = align_periods(sales, self.today)
        sales = exclude_running_periods(sales, self.first_running_date, self.today)
        dates = list_sale_dates(sales).tolist()
        if self.order_date and (not dates or (self.order_date - dates[-1]).days > MAX_GAP_DAYS):
            raise ConfigurationError(
                f"the sales file has no sale in the {MAX_GAP_DAYS} days before --order-date {self.order_date}"
            )
        if not dates:
            period = "week" if sales.period_days == 7 else "day"
            raise ConfigurationError(
                f"the sales file has no units above 0 in a {period} that ended before "
                f"{self.first_running_date}. After closing time, --include-today counts today. Before the "
                "opening, pass --expected-daily-units"
            )
        # An option that was left in a cron line must not relist the product after its next season.
        oldest_date = self.first_date - MAX_OUT_OF_STOCK_DAYS * _DAY
        products = [
            *self.new_products,
            *(code for code, date in self.listing_dates.items() if date >= oldest_date),
        ]
        if not products:
            return sales
        next_date = dates[-1] + (sales.period_days or 1) * _DAY
        rows = pl.DataFrame({"product": products, "date": next_date, "in_stock": True})
        return dataclasses.replace(sales, rows=pl.concat([sales.rows, rows], how="diagonal_relaxed"))


class OrderWindow:
    """Maps the days from the order date to the periods after a history."""

    def __init__(self, plan: OrderPlan, history: SalesHistory, catalog: Catalog) -> None:
        self._plan, self._period_days = plan, history.period_days
        next_date = history.get_dates([history.period_count])[0].item()
        self.gap_start: datetime.date = next_date
        """The first day after the last period with sales."""
        is_archive = (plan.first_date - next_date).days > MAX_GAP_DAYS
        self.first_date: datetime.date = next_date if is_archive else max(next_date, plan.first_date)
        self.gap_period_count, self._elapsed_days = divmod(
            (self.first_date - next_date).days, self._period_days
        )
        self._listing_dates = np.full(len(history.product_indexes), datetime.date.min, "datetime64[D]")
        for code, date in plan.listing_dates.items():
            self._listing_dates[history.product_indexes == catalog.find_index(code)] = date

    def find_stated_closures(self, dates: Dates) -> NDArray[np.bool_]:
        is_closed = np.zeros(dates.shape, np.bool_)
        for first_date, last_date in self._plan.closures:
            is_closed |= (dates >= np.datetime64(first_date)) & (dates <= np.datetime64(last_date))
        return is_closed

    def mask_stated_closures(self, history: SalesHistory) -> SalesHistory:
        """Mark each period that overlaps a closure as unobserved, unless no other period has a sale."""
        dates = history.get_dates(np.arange(history.period_count + self.gap_period_count))
        days = dates[:, None] + np.arange(history.period_days)
        is_closed = np.asarray(self.find_stated_closures(days).any(axis=1))
        history = dataclasses.replace(history, stated_closure_dates=dates[is_closed])
        units = np.where(is_closed[: history.period_count, None], np.float32(np.nan), history.units)
        return dataclasses.replace(history, units=units) if (units > 0).any() else history

    def compute_period_shares(self, day_count: int) -> Floats:
        """Return, by (period, product), the share of each whole period in which the product can be sold."""
        return self._compute_shares(0, self._round_up(day_count))

    def compute_order_shares(self, day_count: int) -> tuple[Floats, datetime.date]:
        """Return the same for only the days that an order covers, and the last of them."""
        day_count = self._round_up(day_count)
        return self._compute_shares(self._elapsed_days, day_count), self.first_date + (day_count - 1) * _DAY

    def _round_up(self, day_count: int) -> int:
        return math.ceil(day_count / self._period_days) * self._period_days

    def _compute_shares(self, skipped_count: int, day_count: int) -> Floats:
        days = np.arange(self._round_up(skipped_count + day_count))
        dates = np.datetime64(self.first_date) + (days - self._elapsed_days).astype("timedelta64[D]")
        is_covered = (days >= skipped_count) & (days < skipped_count + day_count)
        is_covered &= ~self.find_stated_closures(dates)
        is_on_sale = is_covered[:, None] & (dates[:, None] >= self._listing_dates)
        shares: Floats = is_on_sale.reshape(-1, self._period_days, len(self._listing_dates)).mean(
            1, np.float32
        )
        return shares
