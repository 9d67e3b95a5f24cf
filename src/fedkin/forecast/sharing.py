"""What an upload may depend on, so that it shows neither a store's range nor one day's sales.

An upload changes the rows of a secret, fixed quarter of the store's products. Every other row, whether the
store sells that product or not, is returned as the cloud model had it. Recent periods get secret weights,
and do not train the effects of single dates. journal/upload-privacy.md has the attacks and the costs.
"""

import hashlib

import numpy as np
from numpy.typing import NDArray

from fedkin.forecast.history import Floats, Indexes, SalesHistory

DEFAULT_SHARED_FRACTION = 0.25
"""An observer who recognizes every shared row ranks the store's range with an AUC of (1 + this) / 2."""
SECRET_SIZE_BYTES = 32
MIN_DATE_AGE_DAYS = 91
"""A date's effect shows that day's sales. It is trained only from this age, well before the date recurs."""

_LEVEL_WINDOW_DAYS = 112
# Rounding keeps consecutive uploads from showing what one more day has added.
_LOG_LEVEL_STEP = 0.25
_MAX_LOG_LEVEL = 5.0
# Small values keep these rows out of the distances by which the server chooses neighbors.
_ROW_SCALE = 1e-3
_MIN_ROW_WEIGHT = 0.01


def select_shared_columns(history: SalesHistory, secret: bytes | None, shared_fraction: float) -> Indexes:
    """Return the columns of the shared products. Without a `secret` there are none."""
    if secret is None:
        return np.zeros(0, np.int64)
    columns = np.flatnonzero((history.units > 0).any(axis=0))
    digests = [
        hashlib.blake2b(index.to_bytes(4, "little"), key=secret, digest_size=8).digest()
        for index in history.product_indexes[columns].tolist()
    ]
    ranks = np.frombuffer(b"".join(digests), "<u8").argsort()
    return columns[ranks[: int(shared_fraction * len(columns))]]


def find_old_periods(history: SalesHistory) -> NDArray[np.bool_]:
    return np.arange(history.period_count)[::-1] * history.period_days >= MIN_DATE_AGE_DAYS


def draw_period_weights(history: SalesHistory, secret: bytes | None) -> Floats:
    """Return each period's weight in the loss, drawn anew whenever the history grows.

    Consecutive days' uploads then differ by far more than the new day's sales, and that difference does not
    average out over a day's uploads. Between stores it is independent, so blending removes it.
    """
    if secret is None:
        return np.ones(history.period_count, np.float32)
    digest = hashlib.blake2b(str(history.get_dates([history.period_count])[0]).encode(), key=secret).digest()
    weights = np.random.default_rng(list(digest)).exponential(size=history.period_count)
    return np.where(find_old_periods(history), 1, weights).astype(np.float32)


def encode_relative_levels(rows: Floats, history: SalesHistory, shared_columns: Indexes) -> Floats:
    """Return `rows` with the store's own log ratios of a shared product's sales to its typical product's.

    A row is (weight * log ratio, weight), so that a blend averages over the stores that have written it.
    """
    units = history.units[-_LEVEL_WINDOW_DAYS // history.period_days :]
    means = np.nansum(units, axis=0) / (~np.isnan(units)).sum(axis=0).clip(1)
    rows, columns = rows.copy(), shared_columns[means[shared_columns] > 0]
    if len(columns):
        log_ratios = (np.log(means[columns]) - np.log(means[means > 0]).mean()) / _LOG_LEVEL_STEP
        log_ratios = (log_ratios.round() * _LOG_LEVEL_STEP).clip(-_MAX_LOG_LEVEL, _MAX_LOG_LEVEL)
        rows[history.product_indexes[columns]] = _ROW_SCALE * np.column_stack(
            [log_ratios / _MAX_LOG_LEVEL, np.ones(len(columns))]
        )
    return rows


def decode_relative_levels(rows: Floats) -> Floats:
    """Return each product's log ratio to a store's typical product, or 0 if no store has written it."""
    sums, weights = rows.T / _ROW_SCALE
    log_ratios: Floats = _MAX_LOG_LEVEL * (sums / np.maximum(weights, _MIN_ROW_WEIGHT)).clip(-1, 1)
    return log_ratios
