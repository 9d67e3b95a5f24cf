"""Products that enter or leave the range: relistings, and the start and end of a season.

The model extrapolates recent sales, which these products lack. journal/orders.md has the measurements.
"""

from typing import NamedTuple

import numpy as np
from dateutil.easter import EASTER_ORTHODOX, EASTER_WESTERN, easter
from numpy.typing import NDArray

from fedkin.forecast.availability import MAX_OUT_OF_STOCK_DAYS, MAX_STATED_OUT_OF_STOCK_DAYS, ProductStates
from fedkin.forecast.history import Floats, Indexes, SalesHistory

MAX_OVERDUE_DAYS = 21
"""A seasonal product that is missing this long after its usual start is not expected back."""

_SOLAR_LAGS, _LUNAR_LAGS = (365, 730), (354, 709)
_CONTEXT_DAYS = 91
# Two years have the same season if this share of their sales lies on the same dates.
_MIN_OVERLAP = 0.5
_MOVING_CALENDAR_PENALTY = 0.15
_MIN_SEASON_UNITS = 10
# By `period_days`. A product that sells in fewer periods has long gaps by chance.
_MIN_SALE_FREQUENCIES = {1: 0.2, 7: 0.8}
# A returned product follows its earlier seasons for this many periods, and they weigh as much as the second.
_RETURN_LENGTHS, _PRIOR_LENGTHS = {1: 7, 7: 2}, {1: 2, 7: 1}
_STORE_LEVEL_DAYS = 56
# Leftovers are at most these units, or the first share of one period's earlier demand. They are also below
# the second share of the demand since their first sale.
_MAX_LEFTOVER_UNITS, _MAX_LEFTOVER_PERIOD_SHARE, _MAX_LEFTOVER_DEMAND_SHARE = 3, 0.1, 0.25
_CLEARANCE_DAYS = 7
"""Sales within fewer open days, followed by this many without any, are a clearance of leftovers."""


class AssortmentChanges(NamedTuple):
    units: Floats
    """By (period of the longest horizon, product). NaN where the model's forecast applies."""
    is_returning: NDArray[np.bool_]
    is_delisted: NDArray[np.bool_]
    """Discontinued or out of season, and not expected back within the horizon."""
    was_sold_last_year: NDArray[np.bool_]
    """Delisted after one season that began at this time of the year, which is too few to expect another."""


def forecast_assortment_changes(
    history: SalesHistory, states: ProductStates, horizon: int
) -> AssortmentChanges:
    units = np.full((horizon, history.units.shape[1]), np.nan, np.float32)
    is_returning, was_sold_last_year, is_leftover = np.zeros((3, units.shape[1]), np.bool_)
    store = _Store(history, horizon)
    has_sales = (history.units > 0).any(axis=0)
    units[:, states.is_discontinued & ~has_sales] = 0
    for column in np.flatnonzero(has_sales).tolist():
        is_discontinued = bool(states.is_discontinued[column])
        product = _Product(store, column)
        if is_discontinued:
            units[:, column] = product.forecast_return()
            is_returning[column] = units[:, column].any()
            was_sold_last_year[column] = not is_returning[column] and product.had_single_season()
        elif product.has_only_leftovers(bool(states.is_out_of_stock[column])):
            units[:, column], is_leftover[column] = 0, True
        elif product.has_returned:
            units[:, column] = product.forecast_season(bool(states.is_out_of_stock[column]))
    is_delisted = (states.is_discontinued | states.is_out_of_stock | is_leftover) & (units == 0).all(axis=0)
    return AssortmentChanges(units, is_returning, is_delisted, was_sold_last_year)


class _Store:
    """What the products of one history have in common."""

    def __init__(self, history: SalesHistory, horizon: int) -> None:
        self.history, self.period_days, self.is_open = history, history.period_days, history.is_open
        self.open_day_counts = self.is_open.cumsum() * self.period_days
        self.last_period = int(self.open_day_counts.argmax())
        self.targets = history.period_count + np.arange(horizon)
        radius = _CONTEXT_DAYS // self.period_days
        self.context = history.period_count + np.arange(-radius, radius)
        self._totals = np.nansum(history.units, axis=1)
        date = history.get_dates([history.period_count])[0].item()
        lags = [_SOLAR_LAGS]
        for method in (EASTER_WESTERN, EASTER_ORTHODOX):
            sundays = [easter(date.year - age, method) for age in range(3)]
            if abs((sundays[0] - date).days) <= _CONTEXT_DAYS:
                lags.append(((sundays[0] - sundays[1]).days, (sundays[0] - sundays[2]).days))
        self.lags: Indexes = np.round(np.array([*lags, _LUNAR_LAGS]) / self.period_days).astype(np.int64)
        """By (calendar, year): the periods since the same time of an earlier year."""
        recent = np.flatnonzero(self.is_open)[-_STORE_LEVEL_DAYS // self.period_days :]
        weekday_count = 7 // self.period_days
        sums, counts = (
            np.bincount(recent % weekday_count, values, 7) for values in (self._totals[recent], None)
        )
        level = self._totals[recent].mean()
        self.weekday_factors = ((sums + level) / (counts + 1) / level)[self.targets % weekday_count]
        self._recent = recent

    def compute_growth(self, lag: int) -> float:
        """Return the ratio of the store's recent sales to those `lag` periods earlier."""
        periods = self._recent[self._recent >= lag]
        periods = periods[self.is_open[periods - lag]]
        if len(periods) < len(self._recent) / 2:
            return 1
        return float(np.clip(self._totals[periods].sum() / self._totals[periods - lag].sum(), 0.5, 2))


class _Product:
    """One product's seasons: its runs of sales without a gap that would discontinue it."""

    def __init__(self, store: _Store, column: int) -> None:
        self._store, self._column, self._units = store, column, store.history.units[:, column]
        sales = np.flatnonzero(self._units > 0)
        gap_days = np.diff(store.open_day_counts[sales])
        if (stock := store.history.stock) is not None:
            stated_days = np.diff((stock[:, column] < 0).cumsum()[sales]) * store.period_days
            gap_days -= stated_days * (gap_days <= MAX_STATED_OUT_OF_STOCK_DAYS)
        breaks = np.flatnonzero(gap_days > MAX_OUT_OF_STOCK_DAYS)
        self._seasons = np.split(sales, breaks + 1)
        self.has_returned = (
            len(breaks) > 0 and (store.last_period - sales[breaks[-1] + 1]) * store.period_days < 364
        )

    def forecast_return(self) -> Floats:
        """Return the demand of a discontinued product: 0 unless it is planned, or its season begins."""
        store, demand = self._store, self._smooth_demand()
        lags, is_repeated = self._align_years(demand)
        seasonal_units = self._average_years(demand, lags, store.targets)
        overdue_periods = store.last_period - MAX_OVERDUE_DAYS // store.period_days - lags
        is_expected = is_repeated and not (_read(demand, overdue_periods) > 0).any()
        is_on_sale = (seasonal_units > 0) & is_expected
        if len(planned := store.history.list_planned_periods(self._column)):
            # A plan that reaches into the usual season ends with it.
            last_periods = [*planned, *store.targets[seasonal_units > 0]] if is_expected else store.targets
            is_on_sale |= (store.targets >= planned[0]) & (store.targets <= max(last_periods))
        units = np.where(seasonal_units > 0, seasonal_units, self._compute_usual_demand(self._seasons))
        return np.asarray(units * is_on_sale * store.weekday_factors, np.float32)

    def forecast_season(self, is_missing: bool) -> Floats:
        """Return NaN, except in the first periods after a return and after the season's end."""
        store, demand, start = self._store, self._smooth_demand(), self._seasons[-1][0]
        lags, is_repeated = self._align_years(demand)
        units = np.full(len(store.targets), np.nan, np.float32)
        if not self._is_dense(self._seasons[:-1]):
            return units
        if (
            store.open_day_counts[-1] - store.open_day_counts[start]
            < _RETURN_LENGTHS[store.period_days] * store.period_days
        ):
            units[:] = self._extrapolate_return(demand, lags, start)
        # A product that still sells ends only where two years agree, and while they still sold it.
        earlier_demand = _read(demand, store.targets - lags[:, None])
        was_on_sale = _read(demand, store.last_period - lags) > 0
        if is_missing and self._has_season_near(store.last_period - lags[0]):
            units[(earlier_demand[0] == 0) & ~(earlier_demand[1] > 0)] = 0
        elif is_repeated and was_on_sale.any():
            units[(earlier_demand == 0).all(axis=0)] = 0
        is_planned = store.targets <= max(store.history.list_planned_periods(self._column), default=-1)
        return np.where((units == 0) & is_planned, np.float32(np.nan), units)

    def has_only_leftovers(self, is_missing: bool) -> bool:
        """Whether its sales since its break were few or brief, and no stock, plan or season relists it."""
        store, earlier, latest = self._store, self._seasons[:-1], self._seasons[-1]
        if not self.has_returned or not self._is_dense(earlier):
            return False
        demand, units = self._compute_usual_demand(earlier), self._units[latest].sum()
        max_units = min(
            max(_MAX_LEFTOVER_UNITS, _MAX_LEFTOVER_PERIOD_SHARE * demand),
            _MAX_LEFTOVER_DEMAND_SHARE * demand * store.is_open[latest[0] :].sum(),
        )
        stock = store.history.stock
        first_day, last_day, current_day = store.open_day_counts[[latest[0], latest[-1], -1]]
        if is_missing and last_day - first_day < _CLEARANCE_DAYS <= current_day - last_day:
            max_units = np.inf
        is_stated = stock is not None and stock[store.last_period, self._column] > 0
        if units > max_units or is_stated or len(store.history.list_planned_periods(self._column)):
            return False
        smoothed = self._smooth_demand()
        lags, is_repeated = self._align_years(smoothed)
        return not (is_repeated and self._average_years(smoothed, lags, store.targets).any())

    def had_single_season(self) -> bool:
        periods = self._store.targets - self._store.lags[0, 0]
        return any(season[0] in periods and self._is_dense([season]) for season in self._seasons)

    def _extrapolate_return(self, demand: Floats, lags: Indexes, start: int) -> Floats:
        """Scale the earlier seasons by the sales since `start`, whose own period counts only if high."""
        store = self._store
        periods = np.concatenate([np.arange(start, store.last_period + 1), store.targets])
        expected = self._average_years(demand, lags, periods)
        expected = np.where(expected > 0, expected, self._compute_usual_demand(self._seasons[:-1]))
        past, future = np.split(expected, [-len(store.targets)])
        units = self._units[start : store.last_period + 1]
        is_used = ~np.isnan(units)
        is_used[0] = units[0] > past[0]
        prior = _PRIOR_LENGTHS[store.period_days] * past.mean()
        ratio = (units[is_used].sum() + prior) / (past[is_used].sum() + prior)
        return np.asarray(future * ratio * store.weekday_factors, np.float32)

    def _smooth_demand(self) -> Floats:
        """Return the mean of the week around each period of a season, and 0 between seasons."""
        demand = np.zeros(len(self._units), np.float32)
        kernel = np.ones(7 // self._store.period_days)
        for season in self._seasons:
            units = self._units[season[0] : season[-1] + 1]
            sums, counts = (
                np.convolve(values, kernel)[len(kernel) // 2 :][: len(units)]
                for values in (np.nan_to_num(units), ~np.isnan(units))
            )
            demand[season[0] : season[-1] + 1] = np.where(sums > 0, sums / counts.clip(1), np.nanmean(units))
        return demand

    def _align_years(self, demand: Floats) -> tuple[Indexes, bool]:
        """Return the lags of the calendar that the seasons follow, and whether two years had the same one."""
        years = np.nan_to_num(_read(demand, self._store.context - self._store.lags[..., None]))
        totals = years.sum(axis=2, keepdims=True)
        overlaps = (years / totals.clip(1e-9)).min(axis=1).sum(axis=1) * (totals >= _MIN_SEASON_UNITS).all(
            axis=(1, 2)
        )
        best = int((overlaps - _MOVING_CALENDAR_PENALTY * (np.arange(len(overlaps)) > 0)).argmax())
        is_repeated = bool(overlaps[best] >= _MIN_OVERLAP) and self._is_dense(self._seasons)
        return self._store.lags[best * is_repeated], is_repeated

    def _average_years(self, demand: Floats, lags: Indexes, periods: Indexes) -> Floats:
        """Return the mean of the years in which the product was on sale, or 0."""
        growth = np.array([[self._store.compute_growth(lag)] for lag in lags.tolist()])
        years = np.nan_to_num(_read(demand, periods - lags[:, None])) * growth
        return np.asarray(years.sum(axis=0) / (years > 0).sum(axis=0).clip(1), np.float32)

    def _compute_usual_demand(self, seasons: list[Indexes]) -> float:
        """Return the mean of the last periods on sale. They span several seasons if the last was short."""
        periods = np.concatenate([np.arange(season[0], season[-1] + 1) for season in seasons])
        return float(np.nanmean(self._units[periods[-_CONTEXT_DAYS // self._store.period_days :]]))

    def _is_dense(self, seasons: list[Indexes]) -> bool:
        sale_count = sum(len(season) - 1 for season in seasons)
        period_count = sum(season[-1] - season[0] for season in seasons)
        total_units = sum(self._units[season].sum() for season in seasons)
        min_count = max(1, _MIN_SALE_FREQUENCIES[self._store.period_days] * period_count)
        return bool(sale_count >= min_count and total_units >= _MIN_SEASON_UNITS)

    def _has_season_near(self, period: int) -> bool:
        """Whether a season ended within `MAX_OUT_OF_STOCK_DAYS` of `period`."""
        radius = MAX_OUT_OF_STOCK_DAYS // self._store.period_days
        return any(abs(season[-1] - period) <= radius for season in self._seasons[:-1])


def _read(values: Floats, periods: Indexes) -> Floats:
    """Return NaN for `periods` outside the history."""
    is_known = (periods >= 0) & (periods < len(values))
    return np.where(is_known, values.take(periods, mode="clip"), np.float32(np.nan))
