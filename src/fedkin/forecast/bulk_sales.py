"""Single periods in which one product sold far more than anything explains. See journal/orders.md."""

from typing import NamedTuple

import numpy as np
from dateutil.easter import easter
from numpy.typing import NDArray

from fedkin.forecast.availability import ZeroRuns
from fedkin.forecast.history import Floats, Indexes, SalesHistory

MAX_UNCONFIRMED_AGE_DAYS = 300
"""An older peak of a product's first year is kept: it no longer affects the level, and may recur soon."""
MIN_EXCESS_UNITS = 10.0
MIN_PEAK_RATIO = 2.5
"""By this factor a bulk sale exceeds the mean further than the product's usual peaks do."""
MIN_MEAN_RATIOS = {1: 4.0, 7: 2.5}

# By `period_days`: the periods that a sale is compared with, and how many of them must be observed.
_REFERENCE_LENGTHS, _MIN_REFERENCE_COUNTS = {1: 91, 7: 26}, {1: 6, 7: 4}
_MAX_PROMOTION_INCREASE, _MIN_PRICE_RATIO = 0.1, 0.95
# An offer is better than that of this share of the periods. Its sales vary widely, so it needs a larger peak.
_MIN_WEAKER_OFFER_SHARE, _MIN_OFFER_RATIO = 0.25, 3.0
_MAX_ELASTICITY = 5
_ANNIVERSARY_RADIUS_DAYS = 11  # A feast of the lunar calendar moves by this much.
_MIN_REPEATED_SHARE = 1 / 3
_STORE_PRODUCT_COUNT = 100
# By `period_days`: a peak of this multiple of the mean is no lasting rise, even directly after another.
_MAX_RISE_RATIOS = {1: 8.0, 7: np.inf}


class BulkSales(NamedTuple):
    periods: Indexes
    columns: Indexes
    usual_units: Floats


def find_bulk_sales(history: SalesHistory) -> BulkSales:
    """Judge each period by itself and the earlier ones, so that a backtest learns nothing from its future.

    A peak is no bulk sale if few earlier periods had as good an offer, or if it is shared by the store's
    other products, continues a rise, is at least the third of its size lately, or occurred a year earlier.
    Nor is the product's earlier demand after a break.
    """
    length = _REFERENCE_LENGTHS[history.period_days]
    parts = [(np.zeros(0, np.int64), np.zeros(0, np.int64), np.zeros(0, np.float32))]
    totals, counts = np.zeros((2, history.units.shape[1]))
    for period, units in enumerate(history.units):
        has_reference = counts >= _MIN_REFERENCE_COUNTS[history.period_days]
        means = np.where(has_reference, totals / counts.clip(1), np.nan)
        # These means may hold an earlier bulk sale, so this only selects candidates.
        columns = np.flatnonzero(units > 2 * means + MIN_EXCESS_UNITS / 2)
        if len(columns):
            best_sellers = totals.argsort()[-_STORE_PRODUCT_COUNT:]
            ratios = ((units + 1) / (means + 1))[best_sellers]
            ratios = np.sort(ratios[~np.isnan(ratios)])
            store_factor = max(1, ratios[(len(ratios) - 1) // 2]) if len(ratios) > 1 else 1
            usual_units, is_bulk = _judge_peaks(history, period, columns, store_factor)
            parts.append((np.full(is_bulk.sum(), period), columns[is_bulk], usual_units[is_bulk]))
        for row, sign in [(period, 1), (period - length, -1)] if period >= length else [(period, 1)]:
            is_observed = ~np.isnan(history.units[row])
            totals += sign * np.where(is_observed, history.units[row], 0)
            counts += sign * is_observed
    return _remove_resumed_sales(history, BulkSales(*map(np.concatenate, zip(*parts, strict=True))))


def find_second_bulk_sales(history: SalesHistory, first: BulkSales) -> tuple[BulkSales, Indexes]:
    """Return the peaks directly after `first` that began no rise, and the first origin that shows each."""
    cells, seconds = set(zip(first.periods.tolist(), first.columns.tolist(), strict=True)), []
    for index, (period, column, usual_units) in enumerate(zip(*first, strict=True)):
        rows = period + np.flatnonzero(~np.isnan(history.units[period:, column]))[:3]
        if len(rows) < 3 or (rows[1], column) in cells:
            continue
        excesses = history.units[rows, column] - usual_units
        promotions, prices = history.promotions[rows, column], history.prices[rows, column]
        is_offer = promotions[1] > promotions[0] or prices[1] < _MIN_PRICE_RATIO * prices[0]
        if excesses[1] > excesses[0] / 2 and excesses[2] < excesses[:2].min() / 4 and not is_offer:
            seconds.append((index, rows[1], rows[2] + 1))
    indexes, periods, origins = np.array(seconds, np.int64).reshape(-1, 3).T
    return BulkSales(periods, first.columns[indexes], first.usual_units[indexes]), origins


def _remove_resumed_sales(history: SalesHistory, peaks: BulkSales) -> BulkSales:
    """Remove the `peaks` that are high only against the zeros of a stock-out or an off-season.

    After `_MIN_REFERENCE_COUNTS` periods on sale, those periods show the current demand.
    """
    columns, indexes = np.unique(peaks.columns, return_inverse=True)
    history, length = history.select_columns(columns), _REFERENCE_LENGTHS[history.period_days]
    is_unavailable = ZeroRuns(history).find_unavailable_cells(0, history.period_count)
    is_kept = np.ones(len(indexes), np.bool_)
    for index, (period, column) in enumerate(zip(peaks.periods.tolist(), indexes.tolist(), strict=True)):
        rows = np.flatnonzero(~np.isnan(history.units[:period, column]))
        if is_unavailable[rows[-_MIN_REFERENCE_COUNTS[history.period_days] :], column].any():
            earlier = history.units[rows[~is_unavailable[rows, column]][-length:], column]
            min_units = MIN_MEAN_RATIOS[history.period_days] * _compute_usual_units(earlier)
            is_kept[index] = history.units[period, column] > min_units
    return BulkSales._make(values[is_kept] for values in peaks)


def clear_bulk_prices(history: SalesHistory, bulk_sales: BulkSales) -> Floats:
    """Return the prices without those of `bulk_sales`, which adjacent periods without a sale may share."""
    prices = history.prices.copy()
    for period, column in zip(bulk_sales.periods.tolist(), bulk_sales.columns.tolist(), strict=True):
        is_copy = prices[: history.period_count, column] == prices[period, column]
        is_copy &= ~(history.units[:, column] > 0)
        is_copy |= np.isnan(prices[: history.period_count, column])
        is_copy[period] = True
        runs = np.cumsum(~is_copy)
        prices[np.flatnonzero(is_copy & (runs == runs[period])), column] = np.nan
    return prices


def _judge_peaks(
    history: SalesHistory, period: int, columns: Indexes, store_factor: float
) -> tuple[Floats, NDArray[np.bool_]]:
    rows = slice(max(0, period - _REFERENCE_LENGTHS[history.period_days]), period)
    reference, units = history.units[rows, columns], history.units[period, columns]
    second_largest, largest = np.sort(np.nan_to_num(reference), axis=0)[-2:]
    means = _compute_usual_units(reference)
    may_be_rise = units / store_factor / _MAX_RISE_RATIOS[history.period_days] <= means
    peaks = np.fmax(second_largest, np.fmax.reduce(reference[-2:]) * may_be_rise)
    is_bulk = units / store_factor - means > np.maximum(MIN_PEAK_RATIO * (peaks - means), MIN_EXCESS_UNITS)
    is_bulk &= units / store_factor > MIN_MEAN_RATIOS[history.period_days] * means
    # A few days do not show how large the rare sales of a lumpy product are.
    has_sales = (reference > 0).sum(axis=0) >= _MIN_REFERENCE_COUNTS[history.period_days]
    is_bulk &= has_sales | ((~np.isnan(reference)).sum(axis=0) > _REFERENCE_LENGTHS[history.period_days] / 2)
    promotions, prices = (
        values[rows.start : period + 1, columns] for values in (history.promotions, history.prices)
    )
    is_less_promoted = promotions[:-1] + _MAX_PROMOTION_INCREASE < promotions[-1]
    # A volume discount is the effect of a peak, and too small to be its cause.
    price_lifts = np.minimum(prices[:-1] / prices[-1], 100) ** _MAX_ELASTICITY
    is_dearer = (_MIN_PRICE_RATIO * prices[:-1] > prices[-1]) & (
        units <= _MIN_OFFER_RATIO * largest * price_lifts
    )
    is_weaker_offer = is_less_promoted | is_dearer
    comparable_counts = (~np.isnan(reference) & ~is_weaker_offer).sum(axis=0)
    is_bulk &= comparable_counts >= _MIN_REFERENCE_COUNTS[history.period_days]
    is_offer = is_weaker_offer.mean(axis=0) > _MIN_WEAKER_OFFER_SHARE
    is_bulk &= ~is_offer | (units > _MIN_OFFER_RATIO * largest)
    anniversaries = history.units[np.ix_(_list_anniversaries(history, period), columns)]
    anniversary_peaks = np.fmax.reduce(anniversaries, initial=np.nan)
    is_recent = (history.period_count - period) * history.period_days <= MAX_UNCONFIRMED_AGE_DAYS
    is_unrepeated = anniversary_peaks - means < _MIN_REPEATED_SHARE * (units - means)
    return means, is_bulk & np.where(np.isnan(anniversary_peaks), is_recent, is_unrepeated)


def _compute_usual_units(reference: Floats) -> Floats:
    """Return the mean of the observed periods without the largest, which may be a bulk sale."""
    totals = np.nansum(reference, axis=0) - np.nan_to_num(reference).max(axis=0)
    return np.asarray(totals / ((~np.isnan(reference)).sum(axis=0) - 1).clip(1))


def _list_anniversaries(history: SalesHistory, period: int) -> Indexes:
    """Return the periods around the same date, and the same distance from Easter, a year earlier."""
    year = history.get_dates([period])[0].item().year
    lags = 365 + np.arange(-_ANNIVERSARY_RADIUS_DAYS, _ANNIVERSARY_RADIUS_DAYS + 1)
    periods = period - np.append(lags, (easter(year) - easter(year - 1)).days) // history.period_days
    return np.unique(periods[periods >= 0])
