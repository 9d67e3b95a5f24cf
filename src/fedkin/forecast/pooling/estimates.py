"""A store's own estimates for the tables, before they meet the cloud model.

They change once a week. Those of the whole store are made from sales with the noise of `sales_noise`. Levels,
effects and lifts get noise of their own standard error, which is new whenever their sales change, so two
uploads differ by far more than one day's sales. Seasons use only sales that are `MIN_DATE_AGE_DAYS` old.
"""

import zlib
from typing import NamedTuple

import numpy as np

from fedkin.forecast.features import FeatureTable
from fedkin.forecast.history import PROMOTION_KIND_COUNT, Floats, Indexes, SalesHistory
from fedkin.forecast.local_effects import compute_design_shares
from fedkin.forecast.pooling.agreement import create_vote, measure_offer_range, measure_season_ranges
from fedkin.forecast.pooling.launch_course import estimate_launch_course, find_launch_periods
from fedkin.forecast.pooling.past_sales import list_weeks, read_past_sales
from fedkin.forecast.pooling.product_seasons import RecentWeeks, fit_product_seasons, select_recent_weeks
from fedkin.forecast.pooling.profile import OwnProfile, fit_profile
from fedkin.forecast.pooling.promotion_kinds import estimate_promotion_lifts
from fedkin.forecast.pooling.sales_noise import StoreNoise, draw_product_noise, draw_store_noise
from fedkin.forecast.pooling.store_season import fit_store_season, list_season_periods
from fedkin.forecast.pooling.tables import (
    LAUNCH_COURSE_NAME,
    MAX_LOG_LEVEL,
    OFFER_VOTES_NAME,
    PRODUCT_EFFECTS_NAME,
    PRODUCT_SEASONS_NAME,
    PROMOTION_KINDS_NAME,
    SEASON_VOTES_NAME,
    STORE_SEASON_NAME,
    WEEK_COUNT,
)
from fedkin.forecast.priors import LAUNCH_WEEK_COUNT, list_launch_weeks
from fedkin.forecast.recent_sales import RecentSales
from fedkin.forecast.sharing import MIN_DATE_AGE_DAYS, draw_secret_noise, get_product_keys
from fedkin.forecast.windows import WindowReader

_LEVEL_HALF_LIFE_DAYS = 56
_LEVEL_WINDOW_DAYS = 168
# By this much a product's relative level differs between similar stores.
_LEVEL_DEVIATION = 0.4
_MIN_EFFECT_PRECISION = 0.02
# By `period_days`: the squared relative error of a typical product in one period.
_TYPICAL_VARIANCES = {1: 0.1, 7: 0.05}
# One day is 1 / n of a weekday's effect over n weeks. Fewer weeks than this get more noise in return.
_HIDING_WEEK_COUNT = 32
# The blend averages the noise of several stores, so each shrinks its estimate as if it were this many.
_BLENDED_STORE_COUNT = 4


class OwnLevels(NamedTuple):
    """By shared product."""

    log_ratios: Floats
    """Of its sales to those of the store's typical product, divided by `MAX_LOG_LEVEL`."""
    precisions: Floats
    launch_shares: Floats
    """The weight that each week of a launch has in the level."""


class OwnEstimates(NamedTuple):
    levels: OwnLevels
    tables: dict[str, tuple[Floats, Floats]]
    """The other estimates and their precisions. Product tables have a row for each shared product."""
    profile: OwnProfile | None = None
    recent_weeks: RecentWeeks | None = None
    date_noise: StoreNoise | None = None
    """For everything that shows single dates. None if the store shares nothing of that kind."""


def estimate_tables(
    table: FeatureTable,
    full_table: FeatureTable,
    secret: bytes | None,
    columns: Indexes,
    has_all_tables: bool,
    shares_dates: bool = True,
) -> OwnEstimates:
    """Estimate the rows of the products `columns`, and with `has_all_tables` all other tables.

    `table` is `full_table`, or its first periods. The later ones must be able to judge the result, so they
    supply only the levels of products that `table` lacks, and the profile, which no forecast uses.
    """
    reader = table.reader
    origin, full_origin = _find_week_start(table), _find_week_start(full_table)
    levels, profile = _estimate_levels(table, origin, columns, secret), None
    if full_origin > origin:
        is_launch = levels.precisions == 0
        for values, latest in zip(
            levels, _estimate_levels(full_table, full_origin, columns, secret), strict=True
        ):
            values[is_launch] = latest[is_launch]
    if has_all_tables and shares_dates and reader.is_open[:full_origin].any():
        profile = fit_profile(full_table.reader, full_origin, secret)
    old_origin, date_noise = origin - MIN_DATE_AGE_DAYS // reader.period_days, None
    if shares_dates and table.history.is_mature:
        date_noise = draw_store_noise(reader, old_origin, secret)
    if not has_all_tables or not reader.is_open[:origin].any():
        return OwnEstimates(levels, {}, profile, None, date_noise)
    recent = RecentSales(reader, origin, 0)
    tables = {PRODUCT_EFFECTS_NAME: _estimate_effects(recent, columns, secret)}
    if shares_dates and table.history.promotion_kinds is not None:
        noise = draw_secret_noise(
            secret, f"promotions {_identify_sales(reader, origin)}", (PROMOTION_KIND_COUNT,)
        )
        tables[PROMOTION_KINDS_NAME] = estimate_promotion_lifts(recent, noise)
    if shares_dates and (offer_range := measure_offer_range(recent)).any():
        tables[OFFER_VOTES_NAME] = create_vote(offer_range, secret)
    if old_origin > 0:
        tables[LAUNCH_COURSE_NAME] = estimate_launch_course(
            reader, table.history.slice_periods(0, old_origin)
        )
    if date_noise is None:
        return OwnEstimates(levels, tables, profile)
    past = read_past_sales(recent, np.arange(old_origin, origin))
    del recent  # Its window is as large as that of the next.
    noisy_sales = RecentSales(date_noise.apply_factors(reader), old_origin, 0)
    tables |= _estimate_seasons(noisy_sales, date_noise.variance, table.history, columns, secret)
    if STORE_SEASON_NAME in tables:
        ranges = measure_season_ranges(tables[STORE_SEASON_NAME][0], reader, origin)
        tables[SEASON_VOTES_NAME] = create_vote(ranges, secret)
    return OwnEstimates(levels, tables, profile, select_recent_weeks(reader, past), date_noise)


def _identify_sales(reader: WindowReader, origin: int) -> str:
    """A rolling export or a correction changes the sales within a week. The same noise would cancel."""
    return f"{reader.dates[origin]} {zlib.crc32(np.nan_to_num(reader.units[:origin], nan=-1).tobytes())}"


def _find_week_start(table: FeatureTable) -> int:
    """Return the number of periods up to the end of the last complete week."""
    weeks = list_weeks(table.reader.dates[: table.history.period_count + 1], table.history.period_days)
    return int(np.searchsorted(weeks, weeks[-1]))


def _estimate_levels(table: FeatureTable, origin: int, columns: Indexes, secret: bytes | None) -> OwnLevels:
    reader = table.reader
    periods = np.arange(origin)[-_LEVEL_WINDOW_DAYS // reader.period_days :]
    if not (reader.units[periods] > 0).any():
        log_ratios, precisions = np.zeros((2, len(columns)), np.float32)
        return OwnLevels(log_ratios, precisions, np.zeros((len(columns), LAUNCH_WEEK_COUNT), np.float32))
    window = reader.read_window(periods, 0, origin)
    decays = 0.5 ** ((periods[-1] - periods) * reader.period_days / _LEVEL_HALF_LIFE_DAYS)
    sums, counts = window.units @ decays, window.is_used @ decays
    is_sold, means = sums > 0, sums.clip(1e-9) / counts.clip(1e-9)
    squares = np.square(window.units - means[:, None]) * window.is_used @ decays
    variances = ((squares + sums + np.square(means) / 4) / np.square(sums.clip(1e-9))).clip(max=1)[columns]
    log_ratios = np.log(means[columns]) - np.log(means) @ is_sold / max(1, is_sold.sum())
    noise = draw_secret_noise(secret, f"levels {_identify_sales(reader, origin)}", (len(columns),))
    log_ratios += np.sqrt(variances) * noise
    # The variances would show the absolute units, so the precision depends only on the days observed.
    day_counts = counts[columns].clip(1e-9) * reader.period_days
    precisions = is_sold[columns] / (1 + 1 / day_counts / _LEVEL_DEVIATION**2)
    weeks = list_launch_weeks(find_launch_periods(table.history)[columns], periods, reader.period_days)
    weights = window.is_used[columns] * decays / counts[columns, None].clip(1e-9)
    launch_shares = np.column_stack([np.vecdot(weights, weeks == week) for week in range(LAUNCH_WEEK_COUNT)])
    return OwnLevels((log_ratios / MAX_LOG_LEVEL).clip(-1, 1), precisions, launch_shares)


def _estimate_effects(recent: RecentSales, columns: Indexes, secret: bytes | None) -> tuple[Floats, Floats]:
    """Return how the products' coefficients differ from the store's, whose own the network supplies."""
    effects = recent.effects
    shares = (1 - effects.prior_shares.diagonal(axis1=1, axis2=2)).clip(0, 1)
    deviations = effects.total - effects.store_total
    deviations -= shares * deviations.sum(axis=0) / shares.sum(axis=0).clip(1e-6)
    deviations, shares = deviations[columns], shares[columns]
    noise = draw_secret_noise(
        secret, f"effects {_identify_sales(recent.reader, recent.origin)}", deviations.shape
    )
    noise_ratio = max(1, _HIDING_WEEK_COUNT * 7 / ((recent.periods >= 0).sum() * recent.reader.period_days))
    deviations += np.sqrt(noise_ratio) * effects.standard_errors[columns] * noise
    errors = (1 - shares) * (1 + noise_ratio)
    estimates = deviations / (shares + errors / _BLENDED_STORE_COUNT)
    # `shares` follow the noise of small counts, so they would show the absolute units.
    window, variance = recent.window, _TYPICAL_VARIANCES[recent.reader.period_days]
    shares = compute_design_shares(
        window.is_used[columns], window.covariates[columns], recent.block_length, variance
    )
    precisions = (2 * shares / (shares + (1 - shares) * (1 + noise_ratio))).clip(max=1)
    return estimates[..., None], precisions * (shares > _MIN_EFFECT_PRECISION)


def _estimate_seasons(
    recent: RecentSales, noise_variance: float, history: SalesHistory, columns: Indexes, secret: bytes | None
) -> dict[str, tuple[Floats, Floats]]:
    reader = recent.reader
    past = read_past_sales(recent, list_season_periods(recent.origin, reader.period_days))
    open_weeks = past.weeks[past.coverage.any(axis=0)]
    if not len(open_weeks):
        return {}
    precision = np.square(np.float32(len(np.unique(open_weeks % WEEK_COUNT)) / WEEK_COUNT))
    noise = draw_product_noise(past, columns, get_product_keys(history), secret)
    return {
        STORE_SEASON_NAME: (fit_store_season(reader, past, noise_variance), precision),
        PRODUCT_SEASONS_NAME: fit_product_seasons(reader, past, columns, noise),
    }
