"""One store's sales as dense arrays with a row per period and a column per product."""

import dataclasses
from dataclasses import dataclass
from typing import Self, TypeAlias

import numpy as np
from numpy.typing import ArrayLike, NDArray

from fedkin.protocol.errors import ConfigurationError

Floats: TypeAlias = NDArray[np.float32]
Indexes: TypeAlias = NDArray[np.int64]
Dates: TypeAlias = NDArray[np.datetime64]

MAX_HISTORY_DAYS = 4 * 366
_DISCONTINUED_MIN_DAYS = 14
_DISCONTINUED_MIN_EXPECTED_SALE_COUNT = 8


@dataclass(frozen=True)
class SalesHistory:
    start_date: np.datetime64
    period_days: int
    """1 for daily data, 7 for weekly data."""
    product_indexes: Indexes
    """The catalog index of each column."""
    units: Floats
    """NaN where demand was not observed: the store was closed or the product was not listed."""
    prices: Floats
    """NaN where unknown. Rows past those of `units` are planned prices."""
    promotions: Floats
    """From 0 (none) to 1, with the shape of `prices`."""

    @classmethod
    def from_rows(
        cls,
        dates: ArrayLike,
        product_indexes: ArrayLike,
        units: ArrayLike,
        prices: ArrayLike | None = None,
        promotions: ArrayLike | None = None,
        *,
        period_days: int | None = None,
    ) -> Self:
        """Build a history from the last `MAX_HISTORY_DAYS` of parallel columns.

        Rows of one product and period are summed, and a negative sum counts as 0. A row whose `units` is
        NaN only states a price or promotion, and may lie in the future. A period without any sale counts
        as closed. In an open period, a product without a row sold 0, unless it is new or discontinued.
        """
        row_dates = np.asarray(dates, "datetime64[D]")
        row_units = np.asarray(units, np.float64)
        sale_dates = np.unique(row_dates[row_units > 0])
        if not len(sale_dates):
            raise ConfigurationError(f"none of the {len(row_dates)} sales rows has units above 0")
        sale_dates = sale_dates[sale_dates > sale_dates[-1] - MAX_HISTORY_DAYS]
        period_days = period_days or detect_period_days(sale_dates)
        start_date = sale_dates[0]
        periods = _get_periods(row_dates, start_date, period_days)
        period_count = int(_get_periods(sale_dates[-1:], start_date, period_days)[0]) + 1
        is_kept = (periods >= 0) & (periods < period_count + 366 // period_days)
        catalog_indexes, columns = np.unique(np.asarray(product_indexes)[is_kept], return_inverse=True)
        shape = (int(periods[is_kept].max()) + 1, len(catalog_indexes))
        cells = periods[is_kept] * shape[1] + columns

        def sum_cells(values: NDArray[np.float64] | NDArray[np.bool_]) -> NDArray[np.float64]:
            weights = np.nan_to_num(values[is_kept].astype(np.float64))
            return np.bincount(cells, weights, shape[0] * shape[1]).astype(np.float64).reshape(shape)

        cell_prices = np.full(shape, np.nan)
        if prices is not None:
            row_prices = np.asarray(prices, np.float64)
            has_price = np.isfinite(row_prices) & (row_prices > 0)
            counts = sum_cells(has_price)
            np.divide(sum_cells(np.where(has_price, row_prices, 0)), counts, cell_prices, where=counts > 0)
        cell_promotions = np.zeros(shape[0] * shape[1])
        if promotions is not None:
            row_promotions = np.nan_to_num(np.asarray(promotions, np.float64))
            np.maximum.at(cell_promotions, cells, row_promotions[is_kept].clip(0, 1))
        return cls(
            start_date,
            period_days,
            catalog_indexes.astype(np.int64),
            _mask_unobserved(sum_cells(row_units)[:period_count].clip(0), period_days),
            cell_prices.astype(np.float32),
            cell_promotions.reshape(shape).astype(np.float32),
        )

    @property
    def period_count(self) -> int:
        return len(self.units)

    @property
    def is_open(self) -> NDArray[np.bool_]:
        """Whether any demand was observed, per period."""
        return np.asarray(~np.isnan(self.units).all(axis=1))

    def get_dates(self, periods: ArrayLike) -> Dates:
        """Return the first date of each period. `periods` may lie past the end of the history."""
        dates: Dates = self.start_date + (np.asarray(periods) * self.period_days).astype("timedelta64[D]")
        return dates

    def slice_periods(self, start: int, stop: int) -> Self:
        """Keep the sales of periods `start` to `stop`. Later prices and promotions remain as a plan."""
        return dataclasses.replace(
            self,
            start_date=self.get_dates([start])[0],
            units=self.units[start:stop],
            prices=self.prices[start:],
            promotions=self.promotions[start:],
        )

    def fill_regular_prices(self, horizon: int) -> Self:
        """Give the next `horizon` periods the latest price without a promotion, unless they have a plan.

        The features fill a gap with the previous price, so a promotion's discount would otherwise never end.
        """
        padding = ((0, max(0, self.period_count + horizon - len(self.prices))), (0, 0))
        prices = np.pad(self.prices, padding, constant_values=np.nan)
        promotions = np.pad(self.promotions, padding)
        regular_prices = np.full(prices.shape[1], np.nan, np.float32)
        for period in range(self.period_count + horizon):
            is_regular, is_known = promotions[period] == 0, ~np.isnan(prices[period])
            np.copyto(regular_prices, prices[period], where=is_regular & is_known)
            if period >= self.period_count:
                np.copyto(prices[period], regular_prices, where=is_regular)
        return dataclasses.replace(self, prices=prices, promotions=promotions)


def detect_period_days(dates: Dates) -> int:
    """Return 7 if there are at least three distinct dates and their median gap is about a week, else 1."""
    gaps = np.diff(np.unique(dates)).astype(np.int64)
    if len(gaps) >= 2 and gaps.min() >= 13:
        raise ConfigurationError(
            f"the dates with sales are at least {gaps.min()} days apart; expected daily or weekly sales"
        )
    return 7 if len(gaps) >= 2 and np.median(gaps) >= 6 else 1


def _get_periods(dates: Dates, start_date: np.datetime64, period_days: int) -> Indexes:
    # Rounding keeps a weekly export that is a day early or late in its own week.
    return ((dates - start_date).astype(np.int64) + period_days // 2) // period_days


def _mask_unobserved(units: NDArray[np.float64], period_days: int) -> Floats:
    """Set closed periods, and periods before a product's first or after its final sale, to NaN.

    A sale is final if the product has since missed so many open periods that chance is implausible at its
    earlier sale frequency. Slow sellers therefore keep their zeros.
    """
    has_sale = units > 0
    is_open = has_sale.any(axis=1, keepdims=True)
    is_launched = np.logical_or.accumulate(has_sale, axis=0)
    is_trailing = ~np.logical_or.accumulate(has_sale[::-1], axis=0)[::-1]
    sale_frequency = has_sale.sum(axis=0) / (is_open & is_launched & ~is_trailing).sum(axis=0).clip(1)
    trailing_count = (is_open & is_trailing).sum(axis=0)
    is_discontinued = (trailing_count * period_days >= _DISCONTINUED_MIN_DAYS) & (
        trailing_count * sale_frequency >= _DISCONTINUED_MIN_EXPECTED_SALE_COUNT
    )
    is_observed = is_open & is_launched & ~(is_trailing & is_discontinued)
    return np.where(is_observed, units, np.nan).astype(np.float32)
