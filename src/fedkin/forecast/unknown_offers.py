"""The price and the promotion of the periods that an export leaves out because they had no sale."""

from typing import Any, NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

_Mask: TypeAlias = NDArray[np.bool_]
_Doubles: TypeAlias = NDArray[np.float64]

_LOG_LIFTS = np.linspace(0, 4, 21)[:, None]
"""The candidates for the factor by which a promotion multiplies the frequency of purchases."""
# The prior standard deviations of the store's log lift, and of a product's around it.
_STORE_DEVIATION, _PRODUCT_DEVIATION = 1.0, 0.4
_PRIOR_SQUARED_VARIATION = 0.3
_ITERATION_COUNT = 4
# A period between a promoted and a regular row ranks as this many periods further from a promotion.
_EDGE_DISTANCE = 3
_MAX_BUNDLE_SIZE = 12
# A bundle size is this much more frequent than Poisson counts allow, and by this many standard deviations.
_MIN_BUNDLE_EXCESS, _MIN_BUNDLE_DEVIATIONS = 1.4, 3
# A product with bundles has regular rows below this mean, and fewer other promoted rows than this per bundle.
_MAX_SINGLE_UNIT_MEAN, _MAX_UNBUNDLED_RATIO = 1.75, 0.3


class _Rows(NamedTuple):
    """By product, for either its regular or its promoted periods with a sale."""

    counts: _Doubles
    means: _Doubles
    squares: _Doubles
    """The summed squares of the relative deviations from `means`."""


def fill_unknown_offers(
    offers: list[NDArray[Any]], is_promoted: _Mask, has_row: _Mask, units: _Doubles
) -> None:
    """Give each open period without a row the `offers` of the product's nearest row.

    An export with rows only for sales would otherwise show a sale in every promoted period. As far as a
    promotion makes purchases more frequent, it has fewer periods without one, and the rest are regular.
    """
    is_unknown = ~has_row & units.any(axis=1, keepdims=True) & np.logical_or.accumulate(has_row, axis=0)
    if not is_unknown.any() or _has_promotion_calendar(is_promoted, has_row, is_unknown, units):
        return
    earlier, later = _find_adjacent_rows(has_row)
    sources = _choose_nearest_rows(earlier, later)
    if is_promoted.any():
        sizes, max_counts = _find_bundle_sizes(is_promoted, units), np.empty(units.shape[1])
        for size in np.unique(sizes):
            columns = slice(None) if (sizes == size).all() else sizes == size
            promoted, counts = is_promoted[:, columns], units[:, columns]
            counts = counts if size == 1 else np.where(promoted, counts // size + counts % size, counts)
            max_counts[columns] = _estimate_promoted_zero_counts(promoted, is_unknown[:, columns], counts)
        for column in np.flatnonzero(np.isfinite(max_counts)).tolist():
            promoted, source = is_promoted[:, column], sources[:, column]
            periods = np.flatnonzero(is_unknown[:, column] & promoted[source])
            is_inside = promoted[earlier[periods, column]] & promoted.take(
                later[periods, column], mode="clip"
            )
            # The fraction spreads ties evenly over the history.
            ranks = np.abs(source[periods] - periods) + _EDGE_DISTANCE * ~is_inside + periods * 0.618034 % 1
            regular = periods[ranks.argsort()[round(max_counts[column]) :]]
            adjacent = _find_adjacent_rows((has_row[:, column] & ~promoted)[:, None])
            source[regular] = _choose_nearest_rows(*adjacent)[regular, 0]
    for values in offers:
        np.copyto(values[: len(units)], np.take_along_axis(values, sources, axis=0), where=is_unknown)


def _has_promotion_calendar(is_promoted: _Mask, has_row: _Mask, is_unknown: _Mask, units: _Doubles) -> bool:
    """Return whether the export lists promoted periods without a sale, and so omits only regular ones."""
    promoted, regular = units[is_promoted] == 0, units[has_row & ~is_promoted] == 0
    # A returned sale also leaves a row with 0 units, but as often without a promotion.
    max_return_count = 2 + 2 * len(promoted) * regular.sum() / max(1, len(regular))
    expected_zero_count = len(promoted) * is_unknown.sum() / (is_unknown | has_row).sum()
    return bool(promoted.sum() > min(max_return_count, expected_zero_count / 2))


def _find_adjacent_rows(has_row: _Mask) -> tuple[NDArray[np.int16], NDArray[np.int16]]:
    """Return by period the latest row up to it and the first from it. A missing one is out of range."""
    periods, limit = np.arange(len(has_row), dtype=np.int16)[:, None], np.int16(3 * len(has_row))
    earlier = np.maximum.accumulate(np.where(has_row, periods, -limit), axis=0)
    return earlier, np.minimum.accumulate(np.where(has_row, periods, limit)[::-1], axis=0)[::-1]


def _choose_nearest_rows(earlier: NDArray[np.int16], later: NDArray[np.int16]) -> NDArray[np.int16]:
    periods = np.arange(len(earlier), dtype=np.int16)[:, None]
    # Ties alternate, so that neither the start nor the end of an offer is favored.
    nearest = np.where(periods - earlier + periods % 2 <= later - periods, earlier, later)
    return nearest.clip(0, len(earlier) - 1)


def _find_bundle_sizes(is_promoted: _Mask, units: _Doubles) -> NDArray[np.int64]:
    """Return by product the units of a bundle under a promotion such as "3 for 2", or 1.

    In any mixture of Poisson counts, k! times the frequency of k is log-convex. A bundle size exceeds that.
    """
    regular_means = _summarize_rows((units > 0) & ~is_promoted, units).means
    periods, columns = np.nonzero(is_promoted & (units > 0) & (regular_means < _MAX_SINGLE_UNIT_MEAN))
    promoted_units, sizes = units[periods, columns], np.ones(units.shape[1], np.int64)
    frequencies = [(promoted_units == size).sum() for size in range(_MAX_BUNDLE_SIZE + 2)]
    for size in range(2, _MAX_BUNDLE_SIZE + 1):
        bound = np.sqrt((frequencies[size - 1] + 1) * (frequencies[size + 1] + 1) * (size + 1) / size)
        if frequencies[size] > _MIN_BUNDLE_EXCESS * bound + _MIN_BUNDLE_DEVIATIONS * np.sqrt(bound):
            # Single units are bought under any promotion, and sometimes beside a large bundle.
            is_other = (promoted_units > 1) & (promoted_units % size > (size > 2))
            bundle_counts, other_counts = (
                np.bincount(columns, mask, len(sizes)) for mask in (promoted_units >= size, is_other)
            )
            sizes[other_counts < _MAX_UNBUNDLED_RATIO * bundle_counts] = size
    return sizes


def _estimate_promoted_zero_counts(is_promoted: _Mask, is_unknown: _Mask, units: _Doubles) -> _Doubles:
    """Return how many of each product's unknown periods were promoted, or infinity without a lift.

    Purchases are Poisson counts, so the more frequent they are, the more units a period with a sale has.
    """
    masks = (units > 0) & ~is_promoted, (units > 0) & is_promoted
    regular, promoted = (_summarize_rows(mask, units) for mask in masks)
    is_compared = (regular.counts > 0) & (promoted.counts > 0)
    unknown_counts, regular_counts = is_unknown.sum(axis=0) + 0.5, regular.counts.clip(1)
    zero_counts = np.zeros((len(_LOG_LIFTS), units.shape[1]))
    for _ in range(_ITERATION_COUNT):
        rates = np.log1p(regular_counts / (unknown_counts - zero_counts).clip(0.1))
        promoted_rates = rates * np.exp(_LOG_LIFTS)
        odds = promoted.counts * np.exp(-promoted_rates) / -np.expm1(-promoted_rates)
        zero_counts = unknown_counts * odds / (odds + regular_counts / np.expm1(rates))
    frequencies, promoted_frequencies = -np.expm1(-rates), -np.expm1(-promoted_rates)
    errors = np.log(promoted.means / regular.means * promoted_frequencies / frequencies) - _LOG_LIFTS
    squares = regular.squares + promoted.squares + 2 * _PRIOR_SQUARED_VARIATION
    variances = squares / (regular_counts * promoted.counts.clip(1))
    log_likelihoods = -0.5 * np.square(errors) / variances * is_compared
    kernel = np.exp(-0.5 * np.square((_LOG_LIFTS - _LOG_LIFTS.T) / _PRODUCT_DEVIATION))
    likelihoods = kernel @ np.exp(log_likelihoods - log_likelihoods.max(axis=0)) / kernel.sum(axis=1)[:, None]
    log_priors = -0.5 * np.square(_LOG_LIFTS[:, 0] / _STORE_DEVIATION)
    store_index = int((np.log(likelihoods + 1e-9).sum(axis=1) + log_priors).argmax())
    indexes = (log_likelihoods + np.log(kernel[store_index, :, None])).argmax(axis=0)
    columns = np.arange(len(indexes))
    # Larger purchases, as under "3 for 2", raise the units too. They add no sales on adjacent periods.
    while indexes.any() and not _has_enough_adjacent_sales(
        *masks, is_unknown, frequencies[indexes, columns], promoted_frequencies[indexes, columns], is_compared
    ):
        indexes = (indexes - 1).clip(0)
    return np.where(is_compared & (indexes > 0), zero_counts[indexes, columns], np.inf)


def _summarize_rows(is_counted: _Mask, units: _Doubles) -> _Rows:
    counts = is_counted.sum(axis=0, dtype=np.float64)
    means = np.where(counts > 0, units.sum(axis=0, where=is_counted) / counts.clip(1), 1)
    return _Rows(counts, means, np.einsum("pc,pc,pc->c", units, units, is_counted) / means**2 - counts)


def _has_enough_adjacent_sales(
    is_regular: _Mask,
    is_promoted: _Mask,
    is_unknown: _Mask,
    frequencies: _Doubles,
    promoted_frequencies: _Doubles,
    is_compared: _Mask,
) -> bool:
    """Return whether the frequencies explain the periods without a sale that follow a promoted sale.

    Each sale in such a period stands for 1 / frequency periods of its kind, and together they must fill them.
    """
    is_first = is_promoted[:-1] & (is_regular | is_promoted | is_unknown)[1:] & is_compared
    counts = np.array([(is_first & mask[1:]).sum(axis=0) for mask in (is_regular, is_promoted)])
    weights = frequencies / np.array([frequencies, promoted_frequencies])
    expected = is_first.sum(axis=0) @ frequencies
    return bool((counts * weights).sum() + 2 * np.sqrt((counts * weights**2).sum() + 1) >= expected)
