"""Ranges of periods as the regression inputs that all estimates of a product's sales start from."""

import copy
from typing import NamedTuple, Self

import numpy as np

from fedkin.forecast.availability import ZeroRuns
from fedkin.forecast.bulk_sales import BulkSales, clear_bulk_prices, find_bulk_sales, find_second_bulk_sales
from fedkin.forecast.calendar_features import CalendarFeatures
from fedkin.forecast.closures import PartialWeeks
from fedkin.forecast.history import MAX_HORIZON, Floats, Indexes, SalesHistory
from fedkin.forecast.launches import find_launches
from fedkin.forecast.local_effects import COVARIATE_COUNT, MONTH, PRICE, PROMOTION, WEEKDAYS
from fedkin.forecast.priors import Priors, list_launch_weeks

_PADDING_PERIOD_COUNT = 7
_MAX_LOG_INDEX = 3.0


class Window(NamedTuple):
    """Arrays by (product, period). `units` and `is_used` are 0 where demand was not observed."""

    units: Floats
    is_used: Floats
    covariates: Floats
    log_indexes: Floats
    """The effects of the season, a launch and the kind of promotion that other stores supply, or 0."""


class WindowReader:
    """One history's arrays, extended past its end by the longest horizon."""

    def __init__(self, history: SalesHistory, region: str | None) -> None:
        self.period_days = history.period_days
        self.region = region
        self.priors: Priors | None = None
        self.max_horizon = MAX_HORIZON[history.period_days]
        self.product_count = len(history.product_indexes)
        self.is_open = history.is_open
        row_count = history.period_count + self.max_horizon + _PADDING_PERIOD_COUNT
        self.units = _resize_rows(history.units, row_count, np.nan)
        self.bulk_sales = find_bulk_sales(history)
        self.units[self.bulk_sales.periods, self.bulk_sales.columns] = np.nan
        self._second_peaks, self._confirming_origins = find_second_bulk_sales(history, self.bulk_sales)
        self.promotions = _resize_rows(history.promotions, row_count, 0)
        self.promotion_kinds = np.zeros(self.promotions.shape, np.uint8)
        if history.promotion_kinds is not None:
            self.promotion_kinds[: len(history.promotion_kinds)] = history.promotion_kinds[:row_count]
        prices = clear_bulk_prices(history, self.bulk_sales)
        self.log_prices = _fill_log_prices(_resize_rows(prices, row_count, np.nan))
        self.dates = history.get_dates(np.arange(row_count))
        self.calendar = CalendarFeatures(self.dates, history.period_days, region)
        self.zero_runs = ZeroRuns(history)
        self._launches = find_launches(history)
        self._partial_weeks = PartialWeeks(history, self.calendar.holidays[:, 0] > 0)

    def apply_priors(self, priors: Priors) -> Self:
        """Return a reader that has `priors` and shares this one's arrays."""
        reader = copy.copy(self)
        reader.priors = priors
        return reader

    def list_second_bulk_sales(self, origin: int) -> BulkSales:
        return BulkSales._make(values[self._confirming_origins <= origin] for values in self._second_peaks)

    def read_log_indexes(self, periods: Indexes) -> Floats:
        if (priors := self.priors) is None:
            return np.broadcast_to(np.float32(0), (self.product_count, len(periods)))
        log_indexes = priors.seasons @ priors.season_design[periods].T + priors.store_log_indexes[periods]
        log_indexes += priors.promotion_lifts[self.promotion_kinds[periods].T]
        columns = np.flatnonzero(priors.launch_periods >= 0)
        weeks = list_launch_weeks(priors.launch_periods[columns], periods, self.period_days)
        log_indexes[columns] += np.append(priors.launch_course, 0)[weeks]
        return np.asarray(log_indexes.clip(-_MAX_LOG_INDEX, _MAX_LOG_INDEX))

    def read_window(self, periods: Indexes, start: int, origin: int) -> Window:
        """Return ascending `periods` as they were known at `origin`, without the sales before `start`."""
        rows = periods.clip(0)
        units = self.units[rows]
        is_used = ~np.isnan(units) & (
            periods[:, None] >= self.zero_runs.schedules.history_starts[origin].clip(start)
        )
        is_used &= rows[:, None] != self._launches.list_ignored_periods(origin)
        is_used[np.isin(rows, self._partial_weeks.list_periods(origin))] = False
        seconds = self.list_second_bulk_sales(origin)
        indexes, matches = np.nonzero(rows[:, None] == seconds.periods)
        is_used[indexes, seconds.columns[matches]] = False
        if origin:
            is_used &= ~self.zero_runs.find_unavailable_cells(int(rows[0]), origin)[rows - rows[0]]
        # The dates' covariates are the same for all products, and copying is faster than indexing.
        covariates = np.tile(self.read_covariates(rows, np.zeros_like(rows)), (self.product_count, 1, 1))
        covariates[..., PRICE], covariates[..., PROMOTION] = self.log_prices[rows].T, self.promotions[rows].T
        units, weights = np.where(is_used, units, 0).T.copy(), is_used.T.astype(np.float32, "C")
        return Window(units, weights, covariates, self.read_log_indexes(rows))

    def read_covariates(self, periods: Indexes, columns: Indexes) -> Floats:
        log_prices = self.log_prices[periods, columns]
        covariates = np.empty((*log_prices.shape, COVARIATE_COUNT), np.float32)
        covariates[..., PRICE] = log_prices
        covariates[..., PROMOTION] = self.promotions[periods, columns]
        covariates[..., WEEKDAYS] = self.calendar.weekdays[periods]
        covariates[..., MONTH] = self.calendar.month_positions[periods, 2:]
        return covariates


def _resize_rows(values: Floats, row_count: int, fill_value: float) -> Floats:
    resized = np.full((row_count, values.shape[1]), fill_value, np.float32)
    resized[: len(values)] = values[:row_count]
    return resized


def _fill_log_prices(prices: Floats) -> Floats:
    """Return log prices. A gap takes the previous known price, or the first one if there is none."""
    is_known = ~np.isnan(prices)
    rows = np.where(is_known, np.arange(len(prices))[:, None], is_known.argmax(axis=0))
    return np.nan_to_num(np.log(np.take_along_axis(prices, np.maximum.accumulate(rows, axis=0), axis=0)))
