"""The coefficients by which the server finds similar stores, whatever the length of their histories.

They describe only what a store sees within weeks: its weekdays, its response to offers and its latest
course. What it has not seen, it takes from the cloud model, so that it does not count as a difference.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedkin.forecast.history import Floats
from fedkin.forecast.local_effects import PRIOR_MEANS, WEEKDAYS
from fedkin.forecast.pooling.past_sales import PastSales, read_past_sales
from fedkin.forecast.pooling.sales_noise import MIN_WEEK_DEVIATION, draw_store_noise
from fedkin.forecast.pooling.tables import PROFILE_EFFECT_COUNT, PROFILE_SIZE, PROFILE_WEEK_COUNT
from fedkin.forecast.recent_sales import RecentSales
from fedkin.forecast.sharing import draw_secret_noise
from fedkin.forecast.windows import WindowReader

# The profile must outweigh the difference that the length of a history makes in the network.
_SCALE = 16.0
# For the price, the promotion and each weekday: the weight, and the further noise for one week of sales.
_EFFECT_WEIGHTS = np.array([0.1, 0.3, *[1] * 7])
_EFFECT_NOISE = np.array([0.5, 0.2, *[0] * 7])
_WEEKDAY_DEVIATION = 0.05
"""Of a weekday's effect between similar stores."""
_AGES = np.arange(PROFILE_WEEK_COUNT)
_WEEK_WEIGHTS = (0.5 ** (_AGES / 12)).astype(np.float32)
_WEEK_NOISE = MIN_WEEK_DEVIATION
# With fewer weeks times products, the profile would show single sales, so it gets more noise.
_HIDING_PRODUCT_WEEK_COUNT = 64
# How a store's course can differ from the cloud model's. The smooth part extends it to the unseen weeks.
_COURSE_COVARIANCE = 0.3**2 * np.exp(-0.5 * np.square((_AGES[:, None] - _AGES) / 8)) + np.diag(
    np.full(PROFILE_WEEK_COUNT, 0.05**2)
)


class OwnProfile(NamedTuple):
    """An affine map from the cloud model's profile, as the prior mean, to the store's posterior mean."""

    offsets: Floats
    prior_shares: Floats

    def update(self, cloud_profile: Floats) -> Floats:
        return self.offsets + self.prior_shares @ cloud_profile


def fit_profile(reader: WindowReader, origin: int, secret: bytes | None) -> OwnProfile:
    """`origin` is the start of a week."""
    start = max(0, origin - PROFILE_WEEK_COUNT * 7 // reader.period_days)
    product_week_count = np.count_nonzero(reader.units[:origin] >= 0) * reader.period_days / 7
    noise_factor = max(1.0, _HIDING_PRODUCT_WEEK_COUNT / max(1, product_week_count)) ** 0.5
    store_noise = draw_store_noise(reader, origin, secret, noise_factor)
    recent = RecentSales(store_noise.apply_factors(reader), origin, start)
    noise = draw_secret_noise(secret, "profile", (PROFILE_EFFECT_COUNT,))
    effects, weeks = slice(PROFILE_EFFECT_COUNT), slice(PROFILE_EFFECT_COUNT, None)
    offsets, gains = np.zeros(PROFILE_SIZE), np.zeros((PROFILE_SIZE, PROFILE_SIZE))
    gains[effects, effects] = np.eye(effects.stop) - recent.effects.store_prior_shares[effects, effects]
    week_count = max(1, (origin - start) * reader.period_days / 7)
    effect_noise = noise * _EFFECT_NOISE / np.sqrt(week_count)
    offsets[effects] = recent.effects.store_own[effects]
    offsets[effects] += gains[effects, effects] @ (noise_factor * effect_noise - PRIOR_MEANS[effects])
    offsets, gains = offsets / noise_factor, gains / noise_factor
    # Noise would set a young store apart from all others, so it takes that part from the cloud model.
    signal_share = 1 / (1 + store_noise.variance / noise_factor**2 / week_count / _WEEKDAY_DEVIATION**2)
    offsets[WEEKDAYS] *= signal_share
    gains[WEEKDAYS] *= signal_share
    week_noise = max(noise_factor * _WEEK_NOISE, store_noise.weekly_variance**0.5)
    past = read_past_sales(recent, np.arange(start, origin))
    course, gains[weeks, weeks] = _fit_course(past, reader.period_days, week_noise)
    offsets[weeks] = gains[weeks, weeks] @ course
    scales = _SCALE * np.concatenate([_EFFECT_WEIGHTS, _WEEK_WEIGHTS])
    prior_shares = np.eye(PROFILE_SIZE) - scales[:, None] * gains / scales
    return OwnProfile((scales * offsets).astype(np.float32), prior_shares.astype(np.float32))


def _fit_course(
    past: PastSales, period_days: int, noise: float
) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    """Return the log sales by the age of the week, and the Kalman gain of their difference from a prior."""
    is_in_week = past.week_shares > 0
    open_counts = (~np.isnan(past.store_log_ratios) & is_in_week.T).sum(axis=1)
    ages, open_counts = (past.weeks[-1] - past.weeks)[open_counts > 0], open_counts[open_counts > 0]
    course, gains = np.zeros(PROFILE_WEEK_COUNT), np.zeros((PROFILE_WEEK_COUNT, PROFILE_WEEK_COUNT))
    sums = np.nan_to_num(np.exp(past.store_log_ratios)) @ is_in_week
    course[ages] = np.log(sums[sums > 0] / open_counts)
    # The added constant leaves the level of the observed weeks free.
    covariance = _COURSE_COVARIANCE[ages][:, ages] + 100
    covariance += np.diag((noise**2 + _WEEK_NOISE**2) * 7 / (open_counts * period_days))
    centering = np.eye(PROFILE_WEEK_COUNT) - np.square(_WEEK_WEIGHTS) / np.square(_WEEK_WEIGHTS).sum()
    gains[:, ages] = centering @ np.linalg.solve(covariance, _COURSE_COVARIANCE[ages]).T
    return course, gains
