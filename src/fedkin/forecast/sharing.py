"""What an upload may depend on, so that it shows neither a store's range nor one day's sales.

An upload changes the rows of a secret, fixed quarter of the store's products. Every other row, whether the
store sells that product or not, is returned as the cloud model had it. Recent periods get secret weights,
and do not train the effects of single dates. journal/upload-privacy.md has the attacks and the costs.
"""

import hashlib
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedkin.forecast.history import Floats, Indexes, SalesHistory

DEFAULT_SHARED_FRACTION = 0.25
"""An observer who recognizes every shared row ranks the store's range with an AUC of (1 + this) / 2."""
SECRET_SIZE_BYTES = 32
MIN_DATE_AGE_DAYS = 91
"""A date's effect shows that day's sales. It is trained only from this age, well before the date recurs."""


class StoreSecret(NamedTuple):
    key: bytes
    indexed_products: Sequence[str] = ()
    """Normalized codes that are identified by their index here, as release 0.3.0 did."""
    is_replacement: bool = False
    """Whether an earlier secret was lost. Uploads under both would show more products, and less noise."""
    copy_error: str | None = None
    """Why the secret has no copy outside the state directory."""

    def list_product_keys(self, normalized_codes: Sequence[str]) -> list[bytes]:
        indexes = {code: index for index, code in enumerate(self.indexed_products)}
        return [
            _encode_index(indexes[code]) if code in indexes else f"code {code}".encode()
            for code in normalized_codes
        ]


def get_product_keys(history: SalesHistory) -> list[bytes]:
    return history.product_keys or list(map(_encode_index, history.product_indexes.tolist()))


def select_shared_columns(history: SalesHistory, secret: bytes | None, shared_fraction: float) -> Indexes:
    """Return the columns of the shared products. Without a `secret` there are none."""
    if secret is None:
        return np.zeros(0, np.int64)
    columns = np.flatnonzero((history.units > 0).any(axis=0))
    keys = get_product_keys(history)
    digests = [hashlib.blake2b(keys[column], key=secret, digest_size=8).digest() for column in columns]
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
    generator = _create_generator(secret, str(history.get_dates([history.period_count])[0]))
    weights = generator.exponential(size=history.period_count)
    return np.where(find_old_periods(history), 1, weights).astype(np.float32)


def draw_secret_noise(secret: bytes | None, purpose: str, shape: tuple[int, ...]) -> Floats:
    """Return standard normal values that depend only on the arguments, or zeros without a `secret`."""
    if secret is None:
        return np.zeros(shape, np.float32)
    return _create_generator(secret, purpose).standard_normal(shape, np.float32)


def _encode_index(index: int) -> bytes:
    return index.to_bytes(4, "little")


def _create_generator(secret: bytes, purpose: str) -> np.random.Generator:
    return np.random.default_rng(list(hashlib.blake2b(purpose.encode(), key=secret).digest()))
