"""Runs of zero sales that chance does not explain, and that therefore mean "out of stock"."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedkin.forecast.history import Floats, SalesHistory

MIN_SURPRISAL = 9.0
"""A run counts as out of stock from this negative log probability: about once in 8,000 runs by chance."""

MAX_OUT_OF_STOCK_DAYS = 42
"""A product that has been missing for more open days than this counts as discontinued."""
MAX_STATED_OUT_OF_STOCK_DAYS = 182
"""The same if the export states that it is out of stock."""

_HALF_LIVES = {1: 56, 7: 26}
_MIN_NEW_SCHEDULE_GAP_DAYS = 4
"""With shorter gaps most days are as before, so the earlier sales still tell the level and the lifts."""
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
        self.schedule_starts = np.zeros_like(self._lengths)
        """By (origin, product): the first period of a weekly schedule that has replaced another, or 0."""
        decay = 0.5 ** (1 / _HALF_LIVES[history.period_days])
        is_zero, has_sale = units == 0, units > 0
        if history.stock is not None:
            has_sale |= is_zero & (history.stock > 0)
            is_zero &= ~has_sale
        week_lags = np.array([7, 14, 21]) if history.period_days == 1 else np.full(3, len(units))
        counts, zero_counts, totals, surprisals, lengths, starts, expiries = np.zeros((7, units.shape[1]))
        for period, period_units in enumerate(np.nan_to_num(units)):
            # The beta-binomial probability of one more zero. Few sales leave the share of zeros uncertain.
            known_counts = counts.clip(1)
            priors = (1 + totals / known_counts / _PRIOR_SHAPE) ** -_PRIOR_SHAPE + known_counts**-2
            probabilities = (zero_counts + lengths + priors) / (counts + lengths + priors + 1)
            lengths += is_zero[period]
            # A run that each of the last weeks had on the same weekdays is the product's schedule.
            rows = (period + 1 - week_lags).clip(0)
            is_same = (self._lengths[rows] == lengths) & (lengths > 0)
            is_weekly = is_same[0] & is_same[1]
            # It is a new one if the first of these runs was improbable.
            is_new = is_weekly & ~is_same[2] & (self._surprisals[rows[1]] >= MIN_SURPRISAL)
            is_new &= lengths >= _MIN_NEW_SCHEDULE_GAP_DAYS
            starts[is_new], expiries[is_weekly] = rows[1] - lengths[is_new], period + 7
            starts[expiries < period] = 0
            self.schedule_starts[period + 1] = starts
            surprisals -= np.log(probabilities) * (is_zero[period] & (counts > 0) & ~is_weekly)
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

    def find_unavailable_cells(self, start: int, origin: int) -> NDArray[np.bool_]:
        """Return, for the periods `start` to `origin`, which zeros belong to an improbable run."""
        is_improbable = self._surprisals[start + 1 : origin + 1] >= MIN_SURPRISAL
        periods = np.arange(origin - start, dtype=np.int16)[:, None]
        starts = self.schedule_starts[origin]
        is_improbable &= (starts == 0) | (start + periods < starts) | (start + periods >= starts + 14)
        columns = np.flatnonzero(is_improbable.any(axis=0))

        def find_next_period(is_match: NDArray[np.bool_]) -> NDArray[np.int16]:
            return np.minimum.accumulate(np.where(is_match, periods, np.int16(len(periods)))[::-1])[::-1]

        is_in_run = np.zeros_like(is_improbable)
        next_sales = find_next_period(self._has_sale[start:origin, columns])
        is_in_run[:, columns] = find_next_period(is_improbable[:, columns]) < next_sales
        return np.asarray(self._is_zero[start:origin] & is_in_run)

    def detect_breaks(self, periods: NDArray[np.int64]) -> NDArray[np.bool_]:
        """Return by product whether a run in `periods` was long enough to discontinue it."""
        return np.asarray((self._lengths[periods] * self._period_days > MAX_OUT_OF_STOCK_DAYS).any(axis=0))

    def get_current_runs(self, origin: int) -> CurrentRuns:
        return CurrentRuns(
            self._surprisals[origin], self._lengths[origin].astype(np.int64) * self._period_days
        )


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
