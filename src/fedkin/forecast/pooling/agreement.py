"""Whether several stores stand behind a blend's seasons and offers, which their mean does not show.

A store writes `_OWN_ROW_COUNT` secret rows of each of two tables. The next largest row after that many
therefore does not rest on one store. journal/order-bound.md has the measurements.
"""

from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from fedkin.forecast.history import Floats, Indexes
from fedkin.forecast.local_effects import PRICE, PROMOTION
from fedkin.forecast.pooling.past_sales import list_weeks
from fedkin.forecast.pooling.store_season import list_effect_indexes
from fedkin.forecast.pooling.tables import (
    OFFER_VOTES_NAME,
    SEASON_VOTES_NAME,
    VOTE_ROW_COUNT,
    WEEK_COUNT,
    decode_evidence,
)
from fedkin.forecast.recent_sales import RecentSales
from fedkin.forecast.sharing import draw_secret_noise
from fedkin.forecast.windows import WindowReader

_OWN_ROW_COUNT = 3
# A week's vote is the log range of the season over this many weeks, of which one follows it.
_RANGE_WEEK_COUNT = 8
_PAST_WEEK_COUNT = 13
_MAX_SEASON_RANGE, _MAX_OFFER_RANGE = np.log(2), 1.25
_OFFER_RANGE_STEP = 0.25
# What only one store reports counts with this share.
_SINGLE_STORE_SHARE = 0.25


class Agreement(NamedTuple):
    """What several stores report. The ranges are those of log sales."""

    season_ranges: Floats
    """By period: of the whole store's season in the weeks up to it."""
    season_share: float
    """From 0 to 1: how far several stores have a season at all."""
    offer_range: float
    """Between a product's best and worst offer."""


def create_vote(values: Floats, secret: bytes | None) -> tuple[Floats, Floats]:
    """Return the estimates and the precisions by row, for `merge_evidence`."""
    ranks = draw_secret_noise(secret, "votes", (VOTE_ROW_COUNT,)).argsort()
    return values, (ranks < _OWN_ROW_COUNT).astype(np.float32)


def measure_season_ranges(store_season: Floats, reader: WindowReader, origin: int) -> Floats:
    """Return the vote for each week of the year. `origin` is the start of a week."""
    week_length = 7 // reader.period_days
    first_period = origin - (_PAST_WEEK_COUNT + _RANGE_WEEK_COUNT - 2) * week_length
    periods = first_period + np.arange((WEEK_COUNT + _RANGE_WEEK_COUNT - 1) * week_length)
    days = store_season[list_effect_indexes(reader, periods)].sum(axis=2)
    weeks = np.log(np.exp(days).reshape(-1, 7).mean(axis=1))
    ranges: Floats = np.ptp(np.lib.stride_tricks.sliding_window_view(weeks, _RANGE_WEEK_COUNT), axis=1)
    return np.roll(ranges, list_weeks(reader.dates[origin], reader.period_days) - _PAST_WEEK_COUNT)


def measure_offer_range(recent: RecentSales) -> Floats:
    """Return the vote for offers. It has no noise, so it is one of only six values."""
    offers = [PRICE, PROMOTION]
    log_factors = recent.window.covariates[..., offers] @ recent.effects.total[:, offers, None]
    step_count = np.ceil(np.ptp(log_factors, axis=1).max(axis=0) / _OFFER_RANGE_STEP)
    return np.asarray(_OFFER_RANGE_STEP * step_count).clip(max=_MAX_OFFER_RANGE)


def decode_agreement(parameters: Mapping[str, Floats], reader: WindowReader, periods: Indexes) -> Agreement:
    """A federation without these tables cannot count its stores, and is taken to agree."""
    if SEASON_VOTES_NAME not in parameters:
        return Agreement(np.full(len(periods), _MAX_SEASON_RANGE, np.float32), 1, _MAX_OFFER_RANGE)
    ranges, season_share = map(
        _combine_rows, decode_evidence(parameters[SEASON_VOTES_NAME], _MAX_SEASON_RANGE)
    )
    offer_range = _combine_rows(decode_evidence(parameters[OFFER_VOTES_NAME], _MAX_OFFER_RANGE)[0])
    weeks = list_weeks(reader.dates[periods], 7) % WEEK_COUNT
    return Agreement(ranges[weeks], season_share.item(), offer_range.item())


def _combine_rows(rows: Floats) -> Floats:
    largest, confirmed = np.sort(rows.clip(0), axis=0)[[-1, -1 - _OWN_ROW_COUNT]]
    return np.asarray(confirmed + _SINGLE_STORE_SHARE * (largest - confirmed))
