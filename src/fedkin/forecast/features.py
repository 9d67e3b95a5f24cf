"""Model inputs for a product, a forecast origin and a target period.

The *origin* is the number of periods whose sales are known. The *level* is a geometric mean of the
product's sales in a window before the origin. Sales and prices enter as ratios and the model predicts a
ratio to the level, so parameters are comparable between stores of any size and currency, and no scale is
stored in them.
"""

import copy
from typing import Any, NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

from fedkin.forecast.calendar_features import CalendarFeatures
from fedkin.forecast.history import Floats, Indexes, SalesHistory
from fedkin.protocol.errors import ConfigurationError

FEATURE_COUNT = 48
PRIMARY_FEATURE_COUNT = 11
"""The first features are those to which products respond most differently: weekday, price and promotion."""
SEASON_FEATURES = slice(38, 44)
MONTH_FEATURES = slice(44, 48)
PRIOR_COEFFICIENTS = (0.5, -0.375, 0.2)
"""Of the first three features: half the past weekday effect, a price elasticity of -1.5, a lift of 22%."""
MAX_HORIZON = {1: 28, 7: 8}
"""The longest forecast, in periods, by `period_days`."""
UNITS_OFFSET = 4.0
"""Added to sales before a logarithm or a ratio. Small counts, zeros included, then behave linearly."""

# Window lengths in periods by `period_days`: the level's window, then three others.
_WINDOWS = {1: (112, 1, 7, 21), 7: (26, 1, 2, 5)}
_MIN_LEVEL = 0.005
# Inputs that describe past sales are numerous and noisy. A small scale makes the model slow to trust them.
_LAG_SCALE = 0.4
# Index of each series in the last axis of `FeatureTable._sums`.
_LOG_UNITS, _COUNT, _LOG_PRICE, _PROMOTION = range(4)


class Examples(NamedTuple):
    features: Floats
    product_indexes: NDArray[np.int32]
    calendar_indexes: NDArray[np.int32]
    levels: Floats
    units: Floats
    """The observed sales, or NaN."""


class FeatureTable:
    """Prefix sums over one history, from which any example is computed in constant time."""

    def __init__(self, history: SalesHistory) -> None:
        self.history = history
        self.max_horizon = MAX_HORIZON[history.period_days]
        period_count = history.period_count
        row_count = period_count + self.max_horizon
        is_observed = ~np.isnan(history.units)
        self.observed_cells = np.flatnonzero(is_observed)
        self._units = _resize_rows(history.units, row_count, np.nan)
        self._promotions = _resize_rows(history.promotions, row_count, 0)
        self._log_prices = _fill_log_prices(_resize_rows(history.prices, row_count, np.nan))
        series = (np.log(history.units + UNITS_OFFSET), is_observed, self._log_prices, self._promotions)
        self._sums = np.zeros((period_count + 1, history.units.shape[1], len(series)))
        for index, values in enumerate(series):
            observed_values = np.where(is_observed, values[:period_count], 0)
            np.cumsum(observed_values, axis=0, dtype=np.float64, out=self._sums[1:, :, index])
        self._store_sums = self._sums.sum(axis=1)
        # Prefix sums over every seventh period. Row t + 7 includes period t.
        self._weekday_sums = np.zeros((period_count + 7, history.units.shape[1], 2))
        for weekday in range(7):
            self._weekday_sums[weekday + 7 :: 7] = np.diff(self._sums[..., :2], axis=0)[weekday::7].cumsum(0)
        price_changes = np.diff(self._log_prices, axis=0, prepend=self._log_prices[:1])
        self._store_log_prices = price_changes.mean(axis=1).cumsum()
        self._store_price_sums = np.concatenate([[0], self._store_log_prices.cumsum()])
        self._store_promotions = self._promotions.mean(axis=1)
        self._calendar = CalendarFeatures(history.get_dates(np.arange(row_count)), history.period_days)

    def truncate(self, period_count: int) -> Self:
        """Return the table of the first `period_count` periods, which shares this table's arrays."""
        table = copy.copy(self)
        table.history = self.history.slice_periods(0, period_count)
        cell_count = np.searchsorted(self.observed_cells, table.history.units.size)
        table.observed_cells = self.observed_cells[:cell_count]
        return table

    @property
    def is_trainable(self) -> bool:
        """Whether at least 2 periods have sales, which `sample_examples` requires."""
        cells, column_count = self.observed_cells, self._units.shape[1]
        return bool(len(cells) and cells[0] // column_count < cells[-1] // column_count)

    def sample_examples(self, example_count: int, generator: np.random.Generator) -> Examples:
        """Draw observed targets, each with a random horizon, from the periods after the first open one."""
        if not self.is_trainable:
            raise ConfigurationError("training needs sales in at least 2 periods; the history has fewer")
        column_count = self._units.shape[1]
        first_period = self.observed_cells[0] // column_count
        cells = self.observed_cells[np.searchsorted(self.observed_cells, (first_period + 1) * column_count) :]
        targets, columns = np.divmod(cells[generator.integers(len(cells), size=example_count)], column_count)
        # A level from very few periods is noisier than any that a forecast will use.
        max_horizons = ((targets - first_period) // 2).clip(1, self.max_horizon)
        return self.create_examples(columns, targets - generator.integers(max_horizons), targets)

    def create_examples(self, columns: Indexes, origins: Indexes, targets: Indexes) -> Examples:
        """Return the inputs for predicting `targets` from the sales of the periods before `origins`."""
        period_days = self.history.period_days
        level_window, *other_windows = _WINDOWS[period_days]
        totals = self._sums[origins, columns]

        def sum_window(stops: Indexes, length: int) -> NDArray[np.float64]:
            stops = stops.clip(0, origins)
            sums: NDArray[np.float64] = self._sums[stops, columns]
            return sums - self._sums[np.maximum(stops - length, 0), columns]

        # A product without sales starts from the store's mean, and one without recent sales from its own.
        store_totals = self._store_sums[origins]
        store_mean = store_totals[:, _LOG_UNITS] / store_totals[:, _COUNT].clip(1)
        total_count = totals[:, _COUNT]
        overall_mean = np.where(total_count, totals[:, _LOG_UNITS] / total_count.clip(1), store_mean)
        window = sum_window(origins, level_window)
        window_count = window[:, _COUNT] + 0.5
        log_level = (window[:, _LOG_UNITS] + 0.5 * overall_mean) / window_count
        levels = (np.exp(log_level) - UNITS_OFFSET).clip(_MIN_LEVEL)
        log_price = self._log_prices[targets, columns]
        overall_log_price = np.where(total_count, totals[:, _LOG_PRICE] / total_count.clip(1), log_price)
        level_log_price = (window[:, _LOG_PRICE] + 0.5 * overall_log_price) / window_count
        level_promotion = window[:, _PROMOTION] / window_count

        def compare_sales(sums: NDArray[np.float64]) -> NDArray[np.float64]:
            excess: NDArray[np.float64] = sums[:, _LOG_UNITS] - sums[:, _COUNT] * log_level
            return excess / (sums[:, _COUNT] + 0.1)

        def describe_window(sums: NDArray[np.float64]) -> list[NDArray[np.float64]]:
            count = sums[:, _COUNT].clip(1)
            return [
                compare_sales(sums),
                4 * (sums[:, _LOG_PRICE] - sums[:, _COUNT] * level_log_price) / count,
                (sums[:, _PROMOTION] - sums[:, _COUNT] * level_promotion) / count,
            ]

        last_weekday = targets - 7 * ((targets - origins) // 7)
        weekday_sums = self._weekday_sums[last_weekday, columns]
        weekday_sums -= self._weekday_sums[np.maximum(last_weekday - 56, 0), columns]
        year = 364 // period_days
        last_year = sum_window(targets - year + 7 // period_days + 1, 14 // period_days + 1)
        last_year_level = sum_window(origins - year, level_window)
        has_last_year = (last_year[:, _COUNT] > 0) & (last_year_level[:, _COUNT] > 0)
        window_starts = np.maximum(origins - level_window, 0)
        window_lengths = (origins - window_starts).clip(1)
        store_price_sum = self._store_price_sums[origins] - self._store_price_sums[window_starts]
        previous_periods = np.maximum(targets - 1, 0)
        lags = [
            *(values for length in other_windows for values in describe_window(sum_window(origins, length))),
            *describe_window(totals),
            *describe_window(last_year),
            (compare_sales(last_year) - compare_sales(last_year_level)) * has_last_year,
        ]
        inputs: list[NDArray[Any]] = [
            compare_sales(weekday_sums) * (period_days == 1),
            4 * (log_price - level_log_price),
            self._promotions[targets, columns],
            np.ones(len(targets)),
            *self._calendar.weekdays[targets].T,
            *(_LAG_SCALE * values for values in lags),
            4 * (log_price - self._log_prices[previous_periods, columns]),
            8 * (self._store_log_prices[targets] - store_price_sum / window_lengths),
            self._promotions[previous_periods, columns],
            self._store_promotions[targets],
            level_promotion,
            (targets - origins) / self.max_horizon,
            np.exp(origins - targets),
            1 / np.sqrt(1 + window[:, _COUNT]),
            1 / (1 + levels),
            total_count == 0,
            np.full(len(targets), period_days == 7),
            *(self._calendar.compare_seasons(targets, window_starts, origins).T / 4),
            *self._calendar.month_positions[targets].T,
        ]
        return Examples(
            np.array(inputs, np.float32).clip(-4, 4).T,
            self.history.product_indexes[columns].astype(np.int32),
            self._calendar.indexes[targets],
            levels.astype(np.float32),
            self._units[targets, columns],
        )


def _resize_rows(values: Floats, row_count: int, fill_value: float) -> Floats:
    resized = np.full((row_count, values.shape[1]), fill_value, np.float32)
    resized[: len(values)] = values[:row_count]
    return resized


def _fill_log_prices(prices: Floats) -> Floats:
    """Return log prices. A gap takes the previous known price, or the first one if there is none."""
    is_known = ~np.isnan(prices)
    rows = np.where(is_known, np.arange(len(prices))[:, None], is_known.argmax(axis=0))
    return np.nan_to_num(np.log(np.take_along_axis(prices, np.maximum.accumulate(rows, axis=0), axis=0)))
