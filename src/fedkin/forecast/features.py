"""Examples for training and forecasts: a product, a forecast origin and a target period.

The *origin* is the number of periods whose sales are known. Everything about one origin is computed from
the sales before it.
"""

import copy
import functools
import math
import zlib
from typing import NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

from fedkin.forecast.history import Floats, Indexes, SalesHistory
from fedkin.forecast.inputs import INPUT_SLICES, compute_inputs
from fedkin.forecast.priors import Priors
from fedkin.forecast.recent_sales import RecentSales
from fedkin.forecast.windows import WindowReader
from fedkin.protocol.errors import ConfigurationError

UNITS_OFFSET = 4.0
"""Added to sales in the denominator of a relative error. Small counts then behave linearly."""

_ORIGIN_COUNT_RANGE = (16, 128)
_MAX_EXAMPLE_COUNT = 250_000
_EXAMPLES_PER_CELL = 2
_MIN_EXAMPLES_PER_ORIGIN = 64
# At this share of origins the earlier sales are hidden, so that old stores learn what a new store needs.
_SHORT_HISTORY_SHARE = 0.2
_SHORT_HISTORY_LENGTHS = {1: (5, 112), 7: (3, 26)}
# Errors are counted in units, so best sellers are drawn more often.
_LEVEL_POWER = 0.75
_AGE_HALF_LIFE_DAYS = 730
# With this much history, half of its mean drift is expected to continue.
_DRIFT_HISTORY_DAYS = 365
_DRIFT_RANGE = (0.9, 1.1)


class Examples(NamedTuple):
    features: NDArray[np.float16]
    targets: NDArray[np.int32]
    product_indexes: NDArray[np.int32]
    calendar_indexes: NDArray[np.int32]
    event_indexes: NDArray[np.int32]
    levels: Floats
    level_deviations: Floats
    """Of the log level of a product that is newer than the store's others. Otherwise 0."""
    baselines: Floats
    """The forecast that the network multiplies by a ratio."""
    units: Floats
    """The observed sales, or NaN."""

    def select_rows(self, rows: Indexes) -> "Examples":
        return Examples._make(values.take(rows, axis=0) for values in self)

    def get_feature(self, name: str) -> NDArray[np.float16]:
        return self.features[:, INPUT_SLICES[name].start]


class _TrainingSet(NamedTuple):
    examples: Examples
    rows: Indexes
    """The usable examples, in the order of `targets`."""
    targets: NDArray[np.int32]
    cumulative_weights: NDArray[np.float64]
    drifts: Floats
    """The sales of the examples up to each, divided by their plain extrapolations."""


class FeatureTable:
    """One store's history, ready for training and forecasts.

    `region` is the ISO 3166 code of a holiday calendar. With `assumes_restocking`, a product that is out
    of stock is forecast at its demand, as an order needs. Without, it is forecast at its expected sales,
    which a backtest compares with the recorded ones.
    """

    def __init__(
        self, history: SalesHistory, region: str | None = None, *, assumes_restocking: bool = True
    ) -> None:
        self.history = history
        self.region = region
        self.assumes_restocking = assumes_restocking
        self.reader = WindowReader(history, region)
        self.max_horizon = self.reader.max_horizon
        self._forecast_examples: dict[tuple[int, bool], Examples] = {}
        self._get_training_set = functools.cache(
            functools.partial(_create_training_set, self.reader, history)
        )

    def truncate(self, period_count: int) -> Self:
        """Return the table of the first `period_count` periods, which shares this table's arrays."""
        table = copy.copy(self)
        table._forecast_examples = {}
        table.history = self.history.slice_periods(0, period_count)
        return table

    def apply_priors(self, priors: Priors) -> Self:
        """Return a table whose forecasts use `priors`. Its training examples do not.

        The shared tables have seen the dates of most examples, so training would trust them too much.
        """
        table = self.truncate(self.history.period_count)
        table.reader = self.reader.apply_priors(priors)
        return table

    @property
    def is_trainable(self) -> bool:
        """Whether a product has sales in at least 2 periods, which `sample_examples` requires."""
        return self.example_count > 0

    @property
    def example_count(self) -> int:
        return int(np.searchsorted(self._get_training_set().targets, self.history.period_count))

    def sample_examples(self, example_count: int, generator: np.random.Generator) -> Examples:
        """Draw training examples. Their baselines include the part of the drift that is taken for chance.

        A few good weeks are common to a chain, so no blend removes them. They would be learned as growth.
        """
        if not self.is_trainable:
            raise ConfigurationError("training needs sales in at least 2 periods; the history has fewer")
        training_set = self._get_training_set()
        weights = training_set.cumulative_weights[: self.example_count]
        positions = np.searchsorted(weights, np.sort(generator.random(example_count)) * weights[-1])
        examples = training_set.examples.select_rows(training_set.rows[generator.permutation(positions)])
        chance_share = _DRIFT_HISTORY_DAYS / (_DRIFT_HISTORY_DAYS + self.history.trading_day_count)
        drift = training_set.drifts[len(weights) - 1] ** np.float32(chance_share)
        return examples._replace(baselines=examples.baselines * drift)

    def create_forecast_examples(self, horizon: int) -> Examples:
        """Return every product in each of the `horizon` periods after the history, period by period."""
        if (key := (horizon, self.assumes_restocking)) not in self._forecast_examples:
            steps, columns = np.indices((horizon, self.reader.product_count)).reshape(2, -1)
            recent = RecentSales(self.reader, self.history.period_count, 0)
            self._forecast_examples[key] = _create_examples(recent, self.history, columns, steps, key[1])
        return self._forecast_examples[key]


def _create_examples(
    recent: RecentSales, history: SalesHistory, columns: Indexes, steps: Indexes, assumes_restocking: bool
) -> Examples:
    features, baselines = compute_inputs(recent, columns, steps, assumes_restocking)
    calendar, targets = recent.reader.calendar, recent.origin + steps
    return Examples(
        features,
        targets.astype(np.int32),
        history.product_indexes[columns].astype(np.int32),
        calendar.indexes[targets],
        calendar.event_indexes[targets],
        recent.levels[columns],
        recent.level_deviations[columns],
        baselines,
        recent.reader.units[targets, columns],
    )


def _create_training_set(reader: WindowReader, history: SalesHistory) -> _TrainingSet:
    """Draw a few targets per product at evenly spaced origins. Their spacing is no multiple of a week."""
    product_count, max_horizon = reader.product_count, reader.max_horizon
    first_origin = int(reader.is_open.argmax()) + 1
    max_origin_count = int(np.clip(_MAX_EXAMPLE_COUNT // (2 * product_count), *_ORIGIN_COUNT_RANGE))
    stride = 2 ** math.ceil(math.log2(max(1, (history.period_count - first_origin) / max_origin_count)))
    step_count = max(_EXAMPLES_PER_CELL * stride, _MIN_EXAMPLES_PER_ORIGIN // product_count)
    step_count = max(1, min(step_count, _MAX_EXAMPLE_COUNT // (product_count * max_origin_count)))
    parts, extrapolation_parts = [], []
    for origin in range(first_origin, max(history.period_count, first_origin + 1), stride):
        # The sales make the draws differ between stores, which would otherwise hide the same dates.
        has_risen = np.diff(reader.units[max(0, origin - 16) : origin], axis=0) > 0
        generator = np.random.default_rng([origin, zlib.crc32(has_risen.tobytes())])
        # A level from very few periods is noisier than any that a long forecast will use.
        horizon = min(2 * (origin - first_origin + 1), max_horizon)
        keys = generator.random((product_count, horizon)) * (1 + 4 * np.arange(horizon) / max_horizon)
        steps = keys.argsort(axis=1)[:, :step_count]
        length = int(np.exp(generator.uniform(*np.log(_SHORT_HISTORY_LENGTHS[reader.period_days]))))
        start = max(0, origin - length) if generator.random() < _SHORT_HISTORY_SHARE else 0
        columns = np.arange(product_count).repeat(steps.shape[1])
        recent = RecentSales(reader, origin, start)
        part = _create_examples(recent, history, columns, steps.ravel(), False)
        # Without an earlier year nothing predicts these, and the network would expect them at all origins.
        if not history.is_mature:
            part.units[recent.find_store_changes()[steps.ravel()]] = np.nan
        parts.append(part)
        extrapolation_parts.append(recent.compute_plain_means()[columns])
    examples = Examples._make(map(np.concatenate, zip(*parts, strict=True)))
    targets = examples.targets
    rows = np.flatnonzero(~np.isnan(examples.units) & (examples.get_feature("is_new") == 0))
    rows = rows[targets[rows].argsort(kind="stable")]
    weights = (examples.levels[rows] + np.float64(UNITS_OFFSET)) ** _LEVEL_POWER
    weights *= 2 ** (targets[rows] * reader.period_days / _AGE_HALF_LIFE_DAYS)
    extrapolations = np.concatenate(extrapolation_parts)[rows].cumsum(dtype=np.float64)
    drifts = examples.units[rows].cumsum(dtype=np.float64) / extrapolations
    return _TrainingSet(
        examples, rows, targets[rows], weights.cumsum(), drifts.clip(*_DRIFT_RANGE).astype(np.float32)
    )
