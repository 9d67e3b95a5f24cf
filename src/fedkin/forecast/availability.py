"""Runs of zero sales that chance does not explain, and that therefore mean "out of stock"."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedkin.forecast.history import Floats, SalesHistory
from fedkin.forecast.schedules import find_schedules

MIN_SURPRISAL = 9.0
"""A run counts as out of stock from this negative log probability: about once in 8,000 runs by chance."""

MAX_OUT_OF_STOCK_DAYS = 42
"""A product that has been missing for more open days than this counts as discontinued."""
MAX_STATED_OUT_OF_STOCK_DAYS = 182
"""The same if the export states that it is out of stock."""

_HALF_LIVES = {1: 56, 7: 26}
# The shape of the negative binomial whose probability of 0 is the prior for a product's share of zeros.
_PRIOR_SHAPE = 4.0
_PRIOR_LOG_ODDS = -6.0
_MIN_AVAILABILITY = 0.02


class CurrentRuns(NamedTuple):
    """Per product, the run of zeros that reaches a forecast origin."""

    surprisals: Floats
    day_counts: NDArray[np.int64]

    @property
    def is_out_of_stock(self) -> NDArray[np.bool_]:
        return self.surprisals >= MIN_SURPRISAL


class ZeroRuns:
    """Answers for any origin use only the sales before it."""

    def __init__(self, history: SalesHistory) -> None:
        units, self._period_days = history.units, history.period_days
        self._surprisals = np.zeros((len(units) + 1, units.shape[1]), np.float32)
        self._lengths = np.zeros(self._surprisals.shape, np.int16)
        decay = 0.5 ** (1 / _HALF_LIVES[history.period_days])
        is_zero, has_sale = units == 0, units > 0
        if history.stock is not None:
            has_sale |= is_zero & (history.stock > 0)
            is_zero &= ~has_sale
        counts, zero_counts, totals, surprisals, lengths = np.zeros((5, units.shape[1]))
        for period, period_units in enumerate(np.nan_to_num(units)):
            # The beta-binomial probability of one more zero. Few sales leave the share of zeros uncertain.
            known_counts = counts.clip(1)
            priors = (1 + totals / known_counts / _PRIOR_SHAPE) ** -_PRIOR_SHAPE + known_counts**-2
            probabilities = (zero_counts + lengths + priors) / (counts + lengths + priors + 1)
            surprisals -= np.log(probabilities) * (is_zero[period] & (counts > 0))
            lengths += is_zero[period]
            # A run enters the statistics when it ends, and an improbable one counts as a single zero.
            is_end = has_sale[period]
            added_counts = np.where(surprisals < MIN_SURPRISAL, lengths, 1) * is_end
            decays = decay ** (added_counts + is_end)
            counts = counts * decays + added_counts + is_end
            zero_counts = zero_counts * decays + added_counts + (is_end & (period_units == 0))
            totals = totals * decays + period_units
            surprisals[is_end] = lengths[is_end] = 0
            self._surprisals[period + 1], self._lengths[period + 1] = surprisals, lengths
        self._is_zero, self._has_sale = is_zero, has_sale
        is_daily, is_short = self._period_days == 1, self._lengths[1:] < 7
        is_improbable = is_short & (self._surprisals[1:] >= MIN_SURPRISAL)
        self.schedules = find_schedules(is_zero & is_daily, has_sale, is_improbable)

    def find_unavailable_cells(self, start: int, origin: int) -> NDArray[np.bool_]:
        """Return, for the periods `start` to `origin`, which zeros belong to an improbable run."""
        is_improbable = self._surprisals[start + 1 : origin + 1] >= MIN_SURPRISAL
        periods = np.arange(origin - start, dtype=np.int16)[:, None]
        is_longer = self._lengths[start + 1 : origin + 1] > self.schedules.empty_counts[origin]
        is_improbable &= is_longer | (start + periods < self.schedules.starts[origin])
        columns = np.flatnonzero(is_improbable.any(axis=0))

        def find_next_period(is_match: NDArray[np.bool_]) -> NDArray[np.int16]:
            return np.minimum.accumulate(np.where(is_match, periods, np.int16(len(periods)))[::-1])[::-1]

        is_in_run = np.zeros_like(is_improbable)
        next_sales = find_next_period(self._has_sale[start:origin, columns])
        is_in_run[:, columns] = find_next_period(is_improbable[:, columns]) < next_sales
        return np.asarray(self._is_zero[start:origin] & is_in_run)

    def detect_breaks(self, periods: NDArray[np.int64]) -> NDArray[np.bool_]:
        """Return by product whether `periods` had a run that discontinued it, or another schedule."""
        is_long = self._lengths[periods] * self._period_days > MAX_OUT_OF_STOCK_DAYS
        return np.asarray((is_long | (self.schedules.history_starts[periods] > 0)).any(axis=0))

    def get_current_runs(self, origin: int) -> CurrentRuns:
        lengths = self._lengths[origin].astype(np.int64)
        surprisals = self._surprisals[origin] * (lengths > self.schedules.empty_counts[origin])
        return CurrentRuns(surprisals, lengths * self._period_days)


class ProductStates(NamedTuple):
    is_out_of_stock: NDArray[np.bool_]
    is_discontinued: NDArray[np.bool_]
    is_new: NDArray[np.bool_]


def classify_products(history: SalesHistory, zero_runs: ZeroRuns) -> ProductStates:
    """Return the state of each product at the end of `history`."""
    is_open = history.is_open
    units = history.units[is_open] if is_open.any() else np.full((1, history.units.shape[1]), np.nan)
    is_new = np.asarray(np.isnan(units).all(axis=0))
    is_missing = np.isnan(units[-1]) | zero_runs.get_current_runs(history.period_count).is_out_of_stock
    is_stated = np.zeros(len(is_new), np.bool_)
    if history.stock is not None and is_open.any():
        # A statement holds for a week in which the product has neither another one nor a sale.
        for stock, period_units in zip(
            *(each[-7 // history.period_days - 1 :] for each in (history.stock[is_open], units)), strict=True
        ):
            is_stated = (stock < 0) | (is_stated & (stock == 0) & ~(period_units > 0))
    missing_day_counts = (units[::-1] > 0).argmax(axis=0) * history.period_days
    max_day_counts = np.where(is_stated, MAX_STATED_OUT_OF_STOCK_DAYS, MAX_OUT_OF_STOCK_DAYS)
    is_discontinued = is_missing & ~is_new & (missing_day_counts > max_day_counts)
    if history.plans is not None:  # Rows without a sale, a plan or stock do not put a product on sale.
        is_listed = history.plans.any(axis=0)
        if history.stock is not None and is_open.any():
            is_listed = is_listed | (history.stock[is_open][-1] > 0)
        is_discontinued |= is_new & ~is_listed
        is_new &= ~is_discontinued
    return ProductStates((is_missing | is_stated) & ~is_new & ~is_discontinued, is_discontinued, is_new)


def estimate_availability(
    surprisals: Floats, day_counts: NDArray[np.int64], days_ahead: NDArray[np.float64]
) -> Floats:
    """Return the probability that a product with the given run of zeros is on sale `days_ahead` later.

    The longer a product has been missing, the longer it stays missing.
    """
    out_of_stock_probability = (surprisals > 0) / (1 + np.exp(-(surprisals + _PRIOR_LOG_ODDS)))
    continuation_probability = day_counts / (day_counts + days_ahead)
    availability = 1 - out_of_stock_probability * continuation_probability
    return np.asarray(availability.clip(_MIN_AVAILABILITY), np.float32)
