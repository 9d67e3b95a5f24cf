"""The network's inputs. Sales and prices enter as ratios, so stores of any size and currency compare.

The first `BASE_INPUT_COUNT` inputs have the same roles in every release, since all federations hold
coefficients for them. The order is part of the model's format.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedkin.forecast.availability import estimate_availability
from fedkin.forecast.earlier_years import compare_earlier_years
from fedkin.forecast.history import Floats, Indexes
from fedkin.forecast.local_effects import MONTH, PRICE, PRIOR_MEANS, PROMOTION, WEEKDAYS
from fedkin.forecast.recent_sales import LATEST, LEVEL, LONG, LONGEST, MEDIUM, SHORT, RecentSales


class Input(NamedTuple):
    width: int = 1
    initial: float | tuple[float, ...] = 0.0
    """The linear coefficient of an untrained model."""
    is_persistent: bool = True
    """Whether it changes over weeks and not daily, so that few periods give independent evidence."""
    min_history_days: int = 0
    """Within a shorter history the input only identifies dates, and its effect is not trained."""


INPUTS = {
    "weekday_residual": Input(1, 0.1, False),
    "undetermined_price": Input(1, PRIOR_MEANS[PRICE] / 4, False),
    "undetermined_promotion": Input(1, PRIOR_MEANS[PROMOTION]),
    "intercept": Input(),
    "undetermined_weekday": Input(7, 0, False),
    "latest": Input(3),
    "short": Input(3, (0.1, 0, 0)),
    "medium": Input(3, (0.2, 0, 0)),
    "longest": Input(3),
    "earlier_years": Input(4),
    "price_change": Input(),
    "store_price": Input(),
    "previous_promotion": Input(),
    "store_promotion": Input(),
    "usual_promotion": Input(),
    "horizon": Input(2),
    "history_shortness": Input(),
    "slowness": Input(),
    "is_new": Input(),
    "is_weekly": Input(),
    "season": Input(6, min_history_days=364),
    "month": Input(4, min_history_days=112),
    # The inputs from here on have their coefficients in the "demand2." tensors.
    "log_availability": Input(1, 1, False),
    "store_weekday_effect": Input(1, 1, False),
    "store_offer_effect": Input(1, 1),
    "store_month_effect": Input(1, 1),
    "product_remainders": Input(9),
    "undetermined_month": Input(4, min_history_days=112),
    "own_effect": Input(2),
    "price": Input(2),
    "promotion": Input(),
    "weekday": Input(7),
    "raw_trends": Input(4),
    "long_trend": Input(2),
    "store_trends": Input(4),
    "fading_trends": Input(2),
    "geometric_trends": Input(3),
    "day_of_month": Input(2),
    "half_month": Input(2, min_history_days=112),
    "holiday": Input(3, 0, False),
    "repeated_years": Input(3, (0, 0, 0.3)),
    "raw_season": Input(2),
    "repeated_share": Input(),
    "adjusted_trends": Input(3),
    "store_years": Input(4),
    "zero_run": Input(2),
    "zero_shares": Input(2),
    "noise": Input(),
    "relative_level": Input(),
}
_WIDTHS = [spec.width for spec in INPUTS.values()]
INPUT_SLICES = {
    name: slice(stop - width, stop)
    for name, width, stop in zip(INPUTS, _WIDTHS, np.cumsum(_WIDTHS).tolist(), strict=True)
}
INPUT_COUNT = sum(_WIDTHS)
BASE_INPUT_COUNT = INPUT_SLICES["month"].stop

# A price further from the usual one than about this log ratio has no further effect.
_MAX_PRICE_CHANGE = 0.5
_MAX_OWN_EFFECT = 3.0
_MAX_INPUT = 4.0


def list_input_values(field: str) -> Floats:
    """Return the field of `Input` for each of the `INPUT_COUNT` inputs."""
    values = [np.broadcast_to(getattr(spec, field), spec.width) for spec in INPUTS.values()]
    return np.concatenate(values).astype(np.float32)


INITIAL_COEFFICIENTS = list_input_values("initial")


def compute_inputs(
    recent: RecentSales, columns: Indexes, steps: Indexes, assumes_restocking: bool
) -> tuple[NDArray[np.float16], Floats]:
    """Return the inputs for the products `columns`, `steps` after the origin, and the local baselines.

    A baseline is the level times the product's own effects. The network supplies the prior means of those
    effects, so its first inputs are the parts of the covariates that the store's sales leave undetermined.
    """
    reader, effects, targets = recent.reader, recent.effects, recent.origin + steps
    changes = reader.read_covariates(targets, columns) - recent.usual_covariates[columns]
    changes[:, PRICE] = _MAX_PRICE_CHANGE * np.tanh(changes[:, PRICE] / _MAX_PRICE_CHANGE)
    product_remainders = np.einsum("ek,ekj->ej", changes, effects.prior_shares[columns])
    undetermined = product_remainders @ effects.store_prior_shares
    own_effects = np.vecdot(changes, effects.own[columns]).clip(-_MAX_OWN_EFFECT, _MAX_OWN_EFFECT)
    store_effects = product_remainders * effects.store_own
    groups: dict[str, list[Any]] = {
        "undetermined_price": [4 * undetermined[:, PRICE]],
        "undetermined_promotion": [undetermined[:, PROMOTION]],
        "undetermined_weekday": [*undetermined[:, WEEKDAYS].T],
        "undetermined_month": [*undetermined[:, MONTH].T],
        "store_weekday_effect": [store_effects[:, WEEKDAYS].sum(axis=1)],
        "store_offer_effect": [store_effects[:, PRICE] + store_effects[:, PROMOTION]],
        "store_month_effect": [store_effects[:, MONTH].sum(axis=1)],
        "product_remainders": [*product_remainders[:, : MONTH.start].T],
        "own_effect": [own_effects / 2, np.abs(own_effects) / 4],
        "price": [changes[:, PRICE], np.abs(changes[:, PRICE])],
        "promotion": [changes[:, PROMOTION] / 2],
        "weekday": [*changes[:, WEEKDAYS].T / 2],
        "intercept": [1],
        "is_weekly": [(reader.period_days == 7) / 2],
        "horizon": [steps / reader.max_horizon / 2, np.exp(-steps) / 2],
        **_describe_trends(recent, columns, steps),
        **_describe_offers(recent, columns, steps),
        **_describe_dates(recent, columns, steps),
        **_describe_products(recent, columns, steps, assumes_restocking),
    }
    inputs = np.empty((INPUT_COUNT, len(columns)), np.float32)
    for name, rows in INPUT_SLICES.items():
        for row, values in zip(inputs[rows], groups[name], strict=True):
            row[:] = values
    baselines = recent.levels[columns] * np.exp(own_effects) * recent.compute_future_indexes()[columns, steps]
    return inputs.clip(-_MAX_INPUT, _MAX_INPUT).T.astype(np.float16, "C"), baselines


def _describe_trends(recent: RecentSales, columns: Indexes, steps: Indexes) -> dict[str, list[Any]]:
    trends = recent.compare_periods(recent.decays)
    raw, shrunk, store_trends = (
        trends.raw[columns].T,
        trends.shrunk[columns].T,
        recent.store_weights @ trends.raw,
    )
    geometric = recent.compare_geometric_means()[columns].T
    prices, promotions = recent.covariate_changes[:, :, [PRICE, PROMOTION]][columns].T
    fading = np.exp(-steps / (7 if recent.reader.period_days == 1 else 2))
    return {
        **{
            name: [shrunk[index], 0.8 * prices[index], 0.2 * promotions[index]]
            for name, index in (
                ("latest", LATEST),
                ("short", SHORT),
                ("medium", MEDIUM),
                ("longest", LONGEST),
            )
        },
        "weekday_residual": [recent.compare_weekdays()[columns, steps]],
        "adjusted_trends": [*raw[[SHORT, MEDIUM, LONG]] * recent.seasons.smooth_slopes[columns] / 2],
        "raw_trends": [*raw[LATEST:LONGEST] / 2],
        "long_trend": [shrunk[LONG], shrunk[LONGEST] * steps / recent.reader.max_horizon],
        "store_trends": [*store_trends[LATEST:LONGEST]],
        "fading_trends": [shrunk[SHORT] * fading, store_trends[SHORT] * fading],
        "geometric_trends": [geometric[LEVEL], *(geometric[[MEDIUM, LONG]] - geometric[LEVEL])],
    }


def _describe_offers(recent: RecentSales, columns: Indexes, steps: Indexes) -> dict[str, list[Any]]:
    reader, targets = recent.reader, recent.origin + steps
    horizon, previous_periods = (
        slice(recent.origin, recent.origin + reader.max_horizon),
        (targets - 1).clip(0),
    )
    usual_prices, usual_promotions = recent.usual_covariates[:, [PRICE, PROMOTION]].T
    store_prices = (reader.log_prices[horizon] - usual_prices).clip(-1, 1) @ recent.store_weights
    store_promotions = (reader.promotions[horizon] - usual_promotions) @ recent.store_weights
    return {
        "price_change": [
            2
            * (reader.log_prices[targets, columns] - reader.log_prices[previous_periods, columns]).clip(-1, 1)
        ],
        "store_price": [4 * store_prices[steps]],
        "previous_promotion": [
            (reader.promotions[previous_periods, columns] - usual_promotions[columns]) / 2
        ],
        "store_promotion": [store_promotions[steps]],
        "usual_promotion": [usual_promotions[columns] / 2],
    }


def _describe_dates(recent: RecentSales, columns: Indexes, steps: Indexes) -> dict[str, list[Any]]:
    calendar, targets = recent.reader.calendar, recent.origin + steps
    level_weights = recent.decays[:, LEVEL] * (recent.periods >= recent.start)
    level_weights /= level_weights.sum().clip(1e-9)
    seasons, months = (
        (values[targets] - level_weights @ values[recent.periods.clip(0)]).T
        for values in (calendar.seasons, calendar.month_positions)
    )
    smooth_slopes = recent.seasons.smooth_slopes[columns]
    date_share = recent.reader.priors.date_share if recent.reader.priors else 1
    days_of_month, years = recent.compare_days_of_month(), compare_earlier_years(recent)
    day_count = len(recent.periods) * recent.reader.period_days
    store_weights = recent.store_weights * years.is_known
    store_weights /= store_weights.sum().clip(1e-9)
    ratios = (years.season, years.trend, years.weekday, years.date)
    season, trend = (each.raw[columns, steps] for each in ratios[:2])
    shrunk = [each.shrunk[columns, steps] for each in ratios]
    repeated: NDArray[Any] = smooth_slopes * np.array([season - 0.3 * trend, *shrunk[2:]])
    return {
        "season": [*seasons * date_share * (1 - smooth_slopes) / 4],
        "repeated_share": [
            smooth_slopes if recent.reader.period_days == 7 else recent.seasons.peak_slopes[columns]
        ],
        "month": [*months[:4] / 2],
        "half_month": [*months[4:] / 2],
        "holiday": [*calendar.holidays[targets].T * date_share],
        "day_of_month": [
            days_of_month.shrunk[columns, steps],
            (recent.store_weights @ days_of_month.raw)[steps] * day_count / (day_count + 90),
        ],
        "earlier_years": shrunk,
        "repeated_years": [*repeated],
        "raw_season": [season / 2, np.log(recent.seasons.future[columns, steps])],
        "store_years": [(store_weights @ each.raw)[steps] for each in ratios],
    }


def _describe_products(
    recent: RecentSales, columns: Indexes, steps: Indexes, assumes_restocking: bool
) -> dict[str, list[Any]]:
    reader, window, levels = recent.reader, recent.window, recent.levels[columns]
    runs = reader.zero_runs.get_current_runs(recent.origin)
    is_ignored = runs.is_out_of_stock & assumes_restocking
    surprisals, day_counts = (
        (runs.surprisals * ~is_ignored)[columns],
        (runs.day_counts * ~is_ignored)[columns],
    )
    availability = estimate_availability(surprisals, day_counts, (steps + 0.5) * reader.period_days + 0.5)
    available_shares = (recent.counts[:, LONG] + 1e-3) / (recent.is_observed @ recent.decays[:, LONG] + 1e-3)
    # The network takes missing periods for a risk of stock-outs, which a break in the assortment is not.
    has_break = assumes_restocking and reader.zero_runs.detect_breaks(recent.periods[recent.periods >= 0])
    zero_counts = window.is_used * (window.units == 0) @ recent.decays[:, LEVEL]
    return {
        "history_shortness": [1 / np.sqrt(1 + recent.counts[columns, LONGEST])],
        "slowness": [1 / (1 + levels)],
        "is_new": [~recent.has_sales[columns]],
        "log_availability": [np.log(availability)],
        "zero_run": [np.log1p(surprisals) / 4, np.log1p(day_counts) / 4],
        "zero_shares": [
            ((1 - available_shares) * ~(is_ignored | has_break))[columns],
            (zero_counts / recent.counts[:, LEVEL].clip(1e-9))[columns] / 2,
        ],
        "noise": [np.sqrt(recent.dispersions[columns])],
        "relative_level": [np.log(levels / recent.store_level).clip(-4, 4) / 8],
    }
