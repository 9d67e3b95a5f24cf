"""One store's sales as dense arrays with a row per period and a column per product."""

import dataclasses
import functools
from dataclasses import dataclass
from typing import Any, Self, TypeAlias

import numpy as np
from numpy.typing import ArrayLike, NDArray

from fedkin.forecast.regular_prices import estimate_regular_prices
from fedkin.forecast.unknown_offers import fill_unknown_offers
from fedkin.protocol.errors import ConfigurationError

Floats: TypeAlias = NDArray[np.float32]
Indexes: TypeAlias = NDArray[np.int64]
Dates: TypeAlias = NDArray[np.datetime64]

MAX_HISTORY_DAYS = 4 * 366
MAX_HORIZON = {1: 28, 7: 8}
"""The longest forecast, in periods, by `period_days`."""
PROMOTION_KIND_COUNT = 256
MIN_PRICE_WEIGHT = 1e-9
"""A period's price is the mean over its units. A row without any has this weight."""
_MATURE_DAYS = 364
_MAX_SURCHARGE_RATIO, _MAX_DISCOUNT_RATIO = 1.3, 0.86
_MISSING_MIN_DAYS = 14
_MISSING_MIN_EXPECTED_SALE_COUNT = 8
_MIN_CONTRADICTING_SALE_COUNT, _MIN_CONTRADICTING_DAYS = 7, 42
_MIN_LAUNCH_SURPRISAL, _MAX_PURCHASE_UNITS = 4.0, 3
_SELLING_DAYS = 42
_MAX_STRAY_SHARE, _MAX_STRAY_UNITS, _STRAY_REFERENCE_COUNT = 0.05, 5, 28
_PRICE_LIST_MIN_DORMANT_COUNT, _PRICE_LIST_MIN_SHARE = 3, 0.9


@dataclass(frozen=True)
class SalesHistory:
    start_date: np.datetime64
    period_days: int
    """1 for daily data, 7 for weekly data."""
    product_indexes: Indexes
    """The catalog index of each column."""
    units: Floats
    """NaN where demand was not observed: the store was closed, or the product not listed or out of stock."""
    prices: Floats
    """NaN where unknown. Rows past those of `units` are planned prices."""
    promotions: Floats
    """From 0 (none) to 1, with the shape of `prices`."""
    stock: NDArray[np.int8] | None = None
    """With the shape of `units`: 1 where a product is stated to be in stock, -1 out of stock, else 0."""
    plans: NDArray[np.bool_] | None = None
    """With the shape of `prices`: where a plan row after the last sale puts the product on sale."""
    promotion_kinds: NDArray[np.uint8] | None = None
    """With at most the rows of `prices`: a hash of the promotion's name, or 0 without one."""
    product_keys: list[bytes] | None = None
    """By column: what identifies a product in secret choices. The default is its catalog index."""
    first_running_date: np.datetime64 | None = None
    """From this date, a period without sales is not known to be closed."""
    stated_closure_dates: Dates = dataclasses.field(default_factory=lambda: np.empty(0, "datetime64[D]"))
    """The first dates of the periods that overlap a stated closure."""

    @classmethod
    def from_rows(
        cls,
        dates: ArrayLike,
        product_indexes: ArrayLike,
        units: ArrayLike,
        prices: ArrayLike | None = None,
        promotions: ArrayLike | None = None,
        *,
        in_stock: ArrayLike | None = None,
        promotion_kinds: ArrayLike | None = None,
        period_days: int | None = None,
    ) -> Self:
        """Build a history from the last `MAX_HISTORY_DAYS` of parallel columns.

        Rows of one product and period are summed, and a negative sum counts as 0. A row whose `units` is
        NaN only states a price or promotion, and may lie in the future. A period without any sale counts
        as closed. In an open period, a product without a row sold 0, unless it is new or missing,
        and has the offer of a row beside it.
        `in_stock` is 1, 0 or NaN (not stated). Unless it is 0, a future row also relists its product.
        """
        row_dates = np.asarray(dates, "datetime64[D]")
        row_units = np.asarray(units, np.float64)
        sale_dates = np.unique(row_dates[row_units > 0])
        if not len(sale_dates):
            raise ConfigurationError(f"none of the {len(row_dates)} sales rows has units above 0")
        sale_dates = sale_dates[sale_dates > sale_dates[-1] - np.timedelta64(MAX_HISTORY_DAYS, "D")]
        period_days = period_days or detect_period_days(sale_dates)
        start_date = sale_dates[0]
        periods = _get_periods(row_dates, start_date, period_days)
        period_count = int(_get_periods(sale_dates[-1:], start_date, period_days)[0]) + 1
        # The plans for a delayed opening apply from the first sale.
        if (is_early := (periods < 0) & np.isnan(row_units)).any():
            row_products = np.asarray(product_indexes)
            periods[is_early & ~np.isin(row_products, row_products[row_units > 0])] = 0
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
            weights = (np.isfinite(row_prices) & (row_prices > 0)) * np.fmax(row_units, MIN_PRICE_WEIGHT)
            totals = sum_cells(weights)
            np.divide(sum_cells(weights * np.nan_to_num(row_prices)), totals, cell_prices, where=totals > 0)
            del weights, totals
        cell_promotions = np.zeros(shape[0] * shape[1])
        if promotions is not None:
            row_promotions = np.nan_to_num(np.asarray(promotions, np.float64))
            np.maximum.at(cell_promotions, cells, row_promotions[is_kept].clip(0, 1))
        cell_kinds = None
        if promotion_kinds is not None:
            cell_kinds = np.zeros(shape, np.uint8)
            np.maximum.at(cell_kinds.reshape(-1), cells, np.asarray(promotion_kinds, np.uint8)[is_kept])
        cell_units = sum_cells(row_units)[:period_count].clip(0)
        cell_units[_find_stray_periods(cell_units)] = 0
        stock = None
        row_stock = np.full(len(row_units), np.nan, np.float32) if in_stock is None else np.asarray(in_stock)
        if not np.isnan(row_stock).all():
            is_stocked, is_sold_out = (sum_cells(row_stock == value)[:period_count] > 0 for value in (1, 0))
            stock = np.where(is_sold_out, -1, is_stocked).astype(np.int8)
            _clear_contradicted_stock(stock, cell_units, period_days)
        # A product that the export has listed for weeks without a sale or a plan has no demand.
        has_row = sum_cells(~np.isnan(row_units))[:period_count] > 0
        offers = [cell_prices, cell_promotions.reshape(shape), *([] if cell_kinds is None else [cell_kinds])]
        fill_unknown_offers(offers, cell_promotions.reshape(shape)[:period_count] > 0, has_row, cell_units)
        is_planned = sum_cells(np.isnan(row_units) & (row_stock != 0)) > 0
        is_stated = sum_cells(row_stock == 1)[period_count:] > 0
        is_listed = has_row if stock is None else has_row & (stock >= 0)
        is_unsold = ~cell_units.any(axis=0) & ~is_planned.any(axis=0)
        is_unsold &= is_listed.sum(axis=0) * period_days >= _MISSING_MIN_DAYS
        # One that has not sold since its only plan began has low demand.
        is_awaited = ~cell_units.any(axis=0) & ~is_planned[period_count:].any(axis=0)
        is_unsold = is_unsold | (is_awaited & np.logical_or.accumulate(is_planned[:period_count]))
        return cls(
            start_date,
            period_days,
            catalog_indexes.astype(np.int64),
            _mask_unobserved(cell_units, stock, is_unsold, period_days),
            cell_prices.astype(np.float32),
            cell_promotions.reshape(shape).astype(np.float32),
            stock,
            _select_listing_plans(is_planned, is_stated, cell_units, period_days),
            cell_kinds,
        )

    @property
    def period_count(self) -> int:
        return len(self.units)

    @functools.cached_property
    def observed_count(self) -> int:
        return int(np.count_nonzero(~np.isnan(self.units)))

    @functools.cached_property
    def trading_day_count(self) -> int:
        """The days that the history spans, without long closures. A week with five open days counts whole."""
        return min(self.period_count, 7 * int(self.is_open.sum()) // 5) * self.period_days

    @property
    def is_mature(self) -> bool:
        """Whether it has the year of sales that separates the effects of dates from the others."""
        return self.trading_day_count >= _MATURE_DAYS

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
            stock=None if self.stock is None else self.stock[start:stop],
            plans=None if self.plans is None else self.plans[start:],
            promotion_kinds=None if self.promotion_kinds is None else self.promotion_kinds[start:],
        )

    def mask_as_of(self, origin: int) -> Self:
        """Decide without later sales which trailing or stocked zeros before `origin` are observed.

        Zeros after a last sale are, since the forecast of expected sales needs the length of their run.
        """
        sales = np.nan_to_num(self.units[:origin]).astype(np.float64)
        stock = None if self.stock is None else self.stock[:origin]
        is_unsold = np.zeros(sales.shape[1], np.bool_)
        masked = _mask_unobserved(sales, stock, is_unsold, self.period_days, keeps_trailing_zeros=True)
        is_trailing = ~np.logical_or.accumulate(sales[::-1] > 0, axis=0)[::-1]
        units = self.units.copy()
        np.copyto(units[:origin], masked, where=is_trailing)
        if stock is not None:  # Later sales have decided which sold-out periods kept their units.
            np.copyto(units[:origin], np.where(stock > 0, masked, np.nan), where=stock != 0)
        # Like the periods before a launch, a product without any sale is not scored.
        units[:, ~(units > 0).any(axis=0)] = np.nan
        return dataclasses.replace(self, units=units)

    def append_closed_periods(self, count: int, first_running_date: np.datetime64 | None = None) -> Self:
        """Move the forecast origin `count` periods later, without any sales in them."""
        if not count:
            return self
        padding = ((0, count), (0, 0))
        stock = None if self.stock is None else np.pad(self.stock, padding)
        units = np.pad(self.units, padding, constant_values=np.nan)
        return dataclasses.replace(self, units=units, stock=stock, first_running_date=first_running_date)

    def select_columns(self, columns: Indexes) -> Self:
        names = ("units", "prices", "promotions", "stock", "plans", "promotion_kinds")
        arrays: dict[str, Any] = {
            name: values[:, columns] for name in names if (values := getattr(self, name)) is not None
        }
        keys = None if self.product_keys is None else [self.product_keys[column] for column in columns]
        return dataclasses.replace(
            self, product_indexes=self.product_indexes[columns], product_keys=keys, **arrays
        )

    def list_planned_periods(self, column: int) -> Indexes:
        return np.flatnonzero([] if self.plans is None else self.plans[:, column])

    def fill_regular_prices(self, horizon: int, is_running: ArrayLike = False, running_step: int = 0) -> Self:
        """Give the next `horizon` periods the expected price without a promotion, unless they have a plan.

        `is_running` is, by product, whether the one at `running_step` has its price from sales, not a plan.
        The features fill a gap with the previous price, so a promotion's discount would otherwise never end.
        """
        count = self.period_count
        padding = ((0, max(0, count + horizon - len(self.prices))), (0, 0))
        prices = np.pad(self.prices, padding, constant_values=np.nan)
        promotions = np.pad(self.promotions, padding)
        known_prices = np.where(promotions == 0, prices, np.nan)
        running_period = count + running_step
        sale_prices = known_prices[: running_period + 1].copy()
        sale_prices[count:] = np.nan
        np.copyto(sale_prices[-1], known_prices[running_period], where=np.asarray(is_running))
        np.copyto(known_prices[running_period], np.nan, where=np.asarray(is_running))
        regular_prices, ratios = estimate_regular_prices(sale_prices, self.period_days)
        max_ratios, max_prices = ratios[0].max(axis=0), np.full_like(regular_prices, np.nan)
        for period in range(count, count + horizon):
            weekday_ratios = ratios[:, period % ratios.shape[1]]
            # A plan may end or lessen a discount of most weekdays, so dearer days rise only by a surcharge.
            top_prices = np.fmin(max_prices, regular_prices * max_ratios)
            has_surcharge = (max_ratios <= _MAX_SURCHARGE_RATIO) & (known_prices[period] < 0.99 * top_prices)
            is_limited = ~np.isnan(known_prices[period]) & ~has_surcharge
            np.copyto(max_prices, np.fmax(top_prices, known_prices[period]), where=is_limited)
            # A plan changes the regular price as far as no ratio of its weekday explains it.
            candidates = known_prices[period] / weekday_ratios
            # On the weekday of a recurring discount, a lower price is a deeper discount.
            ceilings = np.where(weekday_ratios[0] < _MAX_DISCOUNT_RATIO, np.nan, candidates.max(axis=0))
            regular_prices = np.fmin(np.fmax(regular_prices, candidates.min(axis=0)), ceilings)
            is_unplanned = np.isnan(prices[period]) & (promotions[period] == 0)
            expected_prices = np.fmin(regular_prices * weekday_ratios[0], max_prices)
            np.copyto(prices[period], expected_prices, where=is_unplanned)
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


def _find_stray_periods(units: NDArray[np.float64]) -> list[int]:
    """Return the closed periods with a stray sale, in which nearly all products would seem out of stock."""
    counts = (units > 0).sum(axis=1)
    periods = np.flatnonzero(counts)
    stray_periods = []
    for index, period in enumerate(periods.tolist()[1:], start=1):
        earlier = periods[:index][-_STRAY_REFERENCE_COUNT:]
        if counts[period] <= _MAX_STRAY_SHARE * np.median(counts[earlier]):
            # A department that opens alone sells as on other days.
            usual_units = units[earlier][:, units[period] > 0].sum() / len(earlier)
            if units[period].sum() <= max(_MAX_STRAY_UNITS, _MAX_STRAY_SHARE * usual_units):
                stray_periods.append(period)
    return stray_periods


def _clear_contradicted_stock(stock: NDArray[np.int8], units: NDArray[np.float64], period_days: int) -> None:
    """A product that sells for weeks while it is stated to be out of stock has a wrong book stock."""
    is_contradicted = (stock < 0) & (units > 0)
    for column in np.flatnonzero(is_contradicted.sum(axis=0) >= _MIN_CONTRADICTING_SALE_COUNT):
        runs, periods = (stock[:, column] > 0).cumsum(), np.flatnonzero(is_contradicted[:, column])
        for run in np.flatnonzero(np.bincount(runs[periods]) >= _MIN_CONTRADICTING_SALE_COUNT):
            sales = periods[runs[periods] == run]
            if (sales[-1] - sales[0]) * period_days > _MIN_CONTRADICTING_DAYS:
                stock[sales[0] : sales[-1], column] = 0


def _select_listing_plans(
    is_planned: NDArray[np.bool_], is_stated: NDArray[np.bool_], units: NDArray[np.float64], period_days: int
) -> NDArray[np.bool_]:
    """Keep the future plans, unless they name nearly all products, even those that are no longer sold."""
    has_plan = np.asarray(is_planned[len(units) :].any(axis=0))
    is_selling = units[-_SELLING_DAYS // period_days :].any(axis=0)
    is_dormant = units.any(axis=0) & ~is_selling
    is_price_list = is_dormant.sum() >= _PRICE_LIST_MIN_DORMANT_COUNT and all(
        has_plan[group].mean() >= _PRICE_LIST_MIN_SHARE for group in (is_selling, is_dormant)
    )
    plans = is_planned[len(units) :] & (is_stated | (not is_price_list))
    return np.vstack([np.zeros(units.shape, np.bool_), plans])


def _mask_unobserved(
    units: NDArray[np.float64],
    stock: NDArray[np.int8] | None,
    is_unsold: NDArray[np.bool_],
    period_days: int,
    *,
    keeps_trailing_zeros: bool = False,
) -> Floats:
    """Set to NaN closed and out-of-stock periods, and those before a first or after a final sale.

    A sale is final if the product has since missed so many open periods that chance is implausible at its
    earlier sale frequency. Slow sellers therefore keep their zeros.
    """
    has_sale = units > 0
    is_open = np.asarray(has_sale.any(axis=1, keepdims=True))
    is_launched = np.logical_or.accumulate(has_sale, axis=0)
    is_trailing = ~np.logical_or.accumulate(has_sale[::-1], axis=0)[::-1]
    # The first sale only starts the span, and a further week keeps a few adjacent sales from looking regular.
    span_counts = (is_open & is_launched & ~is_trailing).sum(axis=0) + 7 // period_days
    sale_frequency = (has_sale.sum(axis=0) - 1) / span_counts
    trailing_count = (is_open & is_trailing).sum(axis=0)
    is_missing = (trailing_count * period_days >= _MISSING_MIN_DAYS) & (
        trailing_count * sale_frequency >= _MISSING_MIN_EXPECTED_SALE_COUNT
    )
    is_observed = (
        is_open & (is_launched | is_unsold) & ~(is_trailing & is_missing & (not keeps_trailing_zeros))
    )
    if stock is not None:
        is_listed = is_launched | ~_detect_launches(units, is_open, is_launched)
        is_observed |= is_open & has_sale.any(axis=0) & (stock > 0) & is_listed
        # Sales of a period in which the product sold out are a lower bound, which is useful only if high.
        is_complete = is_observed & (stock >= 0)
        usual_units = (units * is_complete).sum(axis=0) / is_complete.sum(axis=0).clip(1)
        is_observed &= (stock >= 0) | (units > usual_units)
    return np.where(is_observed, units, np.nan).astype(np.float32)


def _detect_launches(
    units: NDArray[np.float64], is_open: NDArray[np.bool_], is_launched: NDArray[np.bool_]
) -> NDArray[np.bool_]:
    """Return by product whether a constant demand would hardly put all purchases after so many zeros.

    A stock column can hold its default, or today's quantity, in the rows before a launch.
    """
    sale_counts, span_counts = (units > 0).sum(axis=0), (is_open & is_launched).sum(axis=0).clip(1)
    # Many units between periods without a sale are few large purchases.
    purchase_counts = sale_counts * np.maximum(1, units.sum(axis=0) / span_counts / _MAX_PURCHASE_UNITS)
    span_ratios = max(1, is_open.sum()) / span_counts
    return np.asarray((purchase_counts - 1) * np.log(span_ratios) >= _MIN_LAUNCH_SURPRISAL)
