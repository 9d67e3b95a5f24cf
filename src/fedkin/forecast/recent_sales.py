"""What the sales before a forecast origin say about each product: its level, its effects and its trend."""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedkin.forecast.closures import find_trading_periods
from fedkin.forecast.history import Floats
from fedkin.forecast.level_guard import compute_guard_factors
from fedkin.forecast.level_prior import pool_levels
from fedkin.forecast.local_effects import WEEKDAYS, LocalEffects, fit_local_effects
from fedkin.forecast.priors import Priors
from fedkin.forecast.seasons import fit_seasons
from fedkin.forecast.windows import Window, WindowReader

LEVEL, LATEST, SHORT, MEDIUM, LONG, LONGEST = range(6)
"""The exponentially weighted means of `RecentSales`, by their index in `HALF_LIVES`."""
HALF_LIVES = {1: (20, 0.7, 3, 8, 60, 200), 7: (8, 0.4, 1, 2.2, 13, 52)}
"""In periods, by `period_days`."""
MIN_LEVEL = 0.01

_BLOCK_LENGTHS = {1: 28, 7: 13}
_MAX_BLOCK_COUNT = 8
_MAX_LOG_FACTOR = 3.0
# The prior standard deviation of the log ratio between a product's sales in some periods and its level.
_RATIO_DEVIATION = 0.2
_LEVEL_CHANGE_DEVIATION = 0.3
_WEEKDAY_HALF_LIFE_DAYS = 21
_MAX_USUAL_WEEKDAY_RANGE = math.log(2)
# A product with at most this share of the longest history counts as new.
_NEW_PRODUCT_SHARE = 0.2
_MIN_STORE_CHANGE, _STORE_OFFSET_UNITS = math.log(2), 20


class LogRatios(NamedTuple):
    raw: Floats
    shrunk: Floats
    """Moved toward 0 as far as noise could explain `raw`."""


class RecentSales:
    """Arrays have one row per product.

    A period's *exposure* is the factor by which its price, promotion and date multiply the level. Means of
    sales divide summed units by summed exposures, so they are comparable whatever periods they cover.
    """

    def __init__(self, reader: WindowReader, origin: int, start: int) -> None:
        self.reader, self.origin, self.start = reader, origin, start
        periods = find_trading_periods(reader.is_open[:origin], reader.period_days)
        periods = periods[periods >= start]
        self.block_length = _BLOCK_LENGTHS[reader.period_days]
        length = self.block_length * min(
            max(1, math.ceil(len(periods) / self.block_length)), _MAX_BLOCK_COUNT
        )
        self.periods = np.concatenate([np.arange(-length, 0), periods])[-length:]
        """The latest periods without long closures. Negative ones fill the first block."""
        self.window = window = reader.read_window(self.periods, start, origin)
        self.effects = _fit_effects(window, reader.priors, self.block_length)
        self._coefficients = self.effects.total

        self._ages = np.arange(length, dtype=np.float32)[::-1, None]
        self.decays: Floats = np.exp2(-self._ages / np.array(HALF_LIVES[reader.period_days], np.float32))
        self.decays[:, LEVEL] += 0.02 * self.decays[:, LONGEST]
        self.counts = window.is_used @ self.decays
        self.has_sales = self.counts[:, LEVEL] > 0
        means = (window.is_used[:, None] * self.decays.T) @ window.covariates
        means /= self.counts.clip(1e-9)[..., None]
        self.usual_covariates = np.where(
            self.has_sales[:, None], means[:, LEVEL], window.covariates[:, -7:].mean(1)
        )
        self.covariate_changes = (means - self.usual_covariates[:, None]) * (self.counts > 1e-3)[..., None]

        # The level holds the season of the periods that it is estimated from.
        level_weights = (window.is_used + 1e-6) * self.decays[:, LEVEL]
        self.usual_log_indexes = np.vecdot(level_weights, window.log_indexes) / level_weights.sum(axis=1)
        self.seasons = fit_seasons(reader, origin, start, self.periods, window, self.compute_factors)
        self.factors = self.compute_factors(window) * self.seasons.recent
        level_decays = self.decays[:, LEVEL]
        self.factors *= compute_guard_factors(window, self.factors, level_decays, reader.period_days)
        variances = self.effects.variances * self.seasons.unexplained_shares
        self.is_observed = ~np.isnan(reader.units[self.periods.clip(0)].T)
        self.is_observed &= self.periods >= reader.zero_runs.schedules.history_starts[origin][:, None]
        """`window.is_used` with the inferred stock-outs."""
        plain_levels = divide_sums(window.units @ level_decays, window.is_used * self.factors @ level_decays)
        self.dispersions = (variances - 1 / plain_levels).clip(0.002, 4)
        """The squared relative error of one period, less its Poisson part."""
        self._excess_ratios = (self.dispersions * plain_levels)[:, None]
        self.units, self.exposures = self.weigh_periods(window, self.factors)
        known_levels = plain_levels[self.has_sales]
        self.store_level = float(np.exp(np.log(known_levels).mean())) if len(known_levels) else MIN_LEVEL
        means = divide_sums(self.units @ self.decays, self.exposures @ self.decays)
        # The noisier a product's sales, the more of its history the level needs.
        errors = variances / (2 * self.counts[:, LEVEL]).clip(1)
        shares = errors / (errors + _LEVEL_CHANGE_DEVIATION**2)
        own_levels = (1 - shares) * means[:, LEVEL] + shares * means[:, LONGEST]
        long_errors = variances / self.counts[:, LONGEST].clip(1)
        levels, deviations = pool_levels(
            own_levels, long_errors, self.has_sales, self.store_level, reader.priors
        )
        # The variance of a few periods is that of the store's other products, which may be far noisier.
        max_levels = np.where(self.has_sales, window.units.max(axis=1) + 1, np.inf)
        self.levels = np.minimum(levels, max_levels)
        is_new = self.counts[:, LONGEST] <= _NEW_PRODUCT_SHARE * self.counts[:, LONGEST].max()
        self.level_deviations = deviations * is_new
        self._variances = (self.dispersions + 1 / self.levels)[:, None]
        weights = self.has_sales * self.levels**0.25 / np.sqrt(self._variances[:, 0])
        self.store_weights = weights / weights.sum().clip(1e-9)
        """The weight of each product in a mean over the store."""

    def compute_factors(self, window: Window) -> Floats:
        log_factors = (window.covariates @ self._coefficients[..., None])[..., 0]
        log_factors -= (self.usual_covariates * self._coefficients).sum(axis=1, keepdims=True)
        log_factors += window.log_indexes - self.usual_log_indexes[:, None]
        factors: Floats = np.exp(log_factors.clip(-_MAX_LOG_FACTOR, _MAX_LOG_FACTOR))
        return factors

    def compute_future_indexes(self) -> Floats:
        """Return, per step of the horizon, the product of the shared season and the store's own."""
        log_indexes = self.reader.read_log_indexes(self.origin + np.arange(self.reader.max_horizon))
        log_indexes = (log_indexes - self.usual_log_indexes[:, None]).clip(-_MAX_LOG_FACTOR, _MAX_LOG_FACTOR)
        return np.asarray(self.seasons.future * np.exp(log_indexes))

    def find_store_changes(self) -> NDArray[np.bool_]:
        """Return, per step of the horizon, whether the store's week up to it is far from the levels."""
        reader, periods = self.reader, self.origin + np.arange(self.reader.max_horizon)
        units = reader.units[periods].T
        is_used = (~np.isnan(units) & self.has_sales[:, None]).astype(np.float32)
        covariates = reader.read_covariates(periods, np.arange(len(units))[:, None])
        window = Window(np.nan_to_num(units) * is_used, is_used, covariates, reader.read_log_indexes(periods))
        totals, expected_totals = (
            np.convolve(each, np.ones(7 // reader.period_days))[: len(periods)] + _STORE_OFFSET_UNITS
            for each in (window.units.sum(axis=0), self.levels @ (is_used * self.compute_factors(window)))
        )
        return np.asarray(np.abs(np.log(totals / expected_totals)) > _MIN_STORE_CHANGE)

    def compute_plain_means(self) -> Floats:
        """Return a forecast that errs, in total over many origins, only if sales grow or shrink."""
        return divide_sums(
            self.window.units @ self.decays[:, LEVEL], self.is_observed @ self.decays[:, LEVEL]
        )

    def weigh_periods(self, window: Window, factors: Floats) -> tuple[Floats, Floats]:
        """Return units and exposures with negative binomial weights, so that no promotion decides a mean.

        The weekdays of a product with a strong pattern weigh the same. Otherwise a shrunk weekday effect
        would change the week's total. For other products, equal weights only add noise.
        """
        other_factors = factors / self._compute_schedule_factors(window)
        weights = window.is_used * (1 + self._excess_ratios) / (1 + self._excess_ratios * other_factors)
        return weights * window.units, weights * factors

    def _compute_schedule_factors(self, window: Window) -> Floats:
        """Return the weekday effects of products that sell mostly on a few weekdays, and 1 for the others."""
        changes = window.covariates[..., WEEKDAYS] - self.usual_covariates[:, None, WEEKDAYS]
        effects = self._coefficients[:, None, WEEKDAYS]
        shares = (np.ptp(effects, axis=2) / _MAX_USUAL_WEEKDAY_RANGE - 1).clip(0, 1)
        return np.asarray(np.exp(shares * np.vecdot(changes, effects)))

    def compare_sales(self, units: Floats, exposures: Floats, levels: Floats) -> LogRatios:
        """Return the log ratios of `units` / `exposures` to `levels`. They are 0 without exposure."""
        offsets = 0.1 * levels + 0.5
        ratios = (units + offsets * exposures) / (levels + offsets)
        raw = np.log((ratios + 0.05) / (exposures + 0.05)) * (1 + offsets / levels.clip(0.5))
        return LogRatios(raw, raw * exposures / (exposures + self._variances / _RATIO_DEVIATION**2))

    def compare_periods(self, weights: Floats) -> LogRatios:
        """Compare the level with one mean per column of `weights`, which has a row for each of `periods`."""
        return self.compare_sales(self.units @ weights, self.exposures @ weights, self.levels[:, None])

    def compare_geometric_means(self) -> Floats:
        """Return a counterpart of `compare_periods(decays)` that single peaks hardly change."""
        levels = self.levels[:, None]
        offsets = 0.1 * levels + 0.5
        log_ratios = np.log((self.window.units + offsets) / (levels * self.factors + offsets))
        weights = self.window.is_used * self._compute_schedule_factors(self.window)
        return np.asarray(log_ratios * weights @ self.decays / (weights @ self.decays + 0.1))

    def compare_weekdays(self) -> Floats:
        """Return, per step of the horizon, what `effects` leaves of its weekday's recent sales."""
        targets = self.origin + np.arange(self.reader.max_horizon)
        is_same = ((targets - self.periods[:, None]) % 7 == 0) & (self.reader.period_days == 1)
        return self.compare_periods(is_same * 0.5 ** (self._ages / _WEEKDAY_HALF_LIFE_DAYS)).shrunk

    def compare_days_of_month(self) -> LogRatios:
        """Return, per step of the horizon, what `effects` leaves of the sales on its day of the month."""
        days = self.reader.calendar.days_of_month
        differences = days[self.periods.clip(0), None] - days[self.origin :][: self.reader.max_horizon]
        is_same = (np.abs(differences) <= self.reader.period_days // 3).astype(np.float32)
        shape = (len(self.levels), -1, self.block_length)
        block_levels = divide_sums(self.units.reshape(shape).sum(2), self.exposures.reshape(shape).sum(2))
        trends = block_levels.repeat(self.block_length, axis=1) / self.levels[:, None]
        return self.compare_sales(
            self.units @ is_same, self.exposures * trends @ is_same, self.levels[:, None]
        )


def _fit_effects(window: Window, priors: Priors | None, block_length: int) -> LocalEffects:
    """Fit what the sales add to the shared effects. `own` includes those."""
    units, is_used, covariates, log_offsets = window
    if priors is None:
        return fit_local_effects(units, is_used, covariates, log_offsets, block_length)
    log_offsets = log_offsets + (covariates @ priors.effects[..., None])[..., 0]
    effects = fit_local_effects(units, is_used, covariates, log_offsets, block_length)
    return effects.add_shared_effects(priors.effects)


def divide_sums(units: Floats, exposures: Floats) -> Floats:
    return np.asarray((units / exposures.clip(1e-9)).clip(MIN_LEVEL))
