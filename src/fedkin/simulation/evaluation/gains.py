"""What a chain gains from federation, by the kind of knowledge that a store lacks.

In each window, a fifth of the stores lose all but their last weeks, and another fifth lose the past of some
products. Every method then runs with the store agent's defaults.
"""

import dataclasses
import functools
import itertools
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedkin.forecast.accuracy import compute_bias, compute_total_wape
from fedkin.forecast.history import Floats, SalesHistory
from fedkin.forecast.lead_time import forecast_lead_time_demand
from fedkin.forecast.model import create_initial_parameters, forecast_demand
from fedkin.forecast.seasons import YEAR_DAYS
from fedkin.forecast.training import refit_private_model
from fedkin.protocol.schema import Parameters
from fedkin.simulation.evaluation.baselines import FedAvg, LocalOnly
from fedkin.simulation.evaluation.encoded_aggregator import EncodedAggregator
from fedkin.simulation.evaluation.gain_report import GAIN_METHODS, GainRun, GroupScores
from fedkin.simulation.evaluation.task import Fleet
from fedkin.simulation.evaluation.workers import start_workers
from fedkin.simulation.sales_file import HORIZONS, Chain, is_split_usable
from fedkin.simulation.stores import Store, StoreTask

NEW_STORE_DAYS = {1: (14, 112, 56), 7: (56, 112, 84)}
"""By `period_days`. The new stores take these in turn."""

_GROUP_INTERVAL = 5
_LOCAL_PASS_COUNT = 16
# Before a window, the mature stores need a year and the weeks that give last year's level.
_MIN_MATURE_DAYS = YEAR_DAYS + 56
_PEAK_CONTEXT_DAYS = 91


class GainSettings(NamedTuple):
    round_count: int
    history_days: int | None = None
    holiday_region: str | None = None


class Window(NamedTuple):
    first_date: np.datetime64
    peak_backtest: int | None = None
    """The index of the backtest that holds the chain's highest peak."""


class Scenario(NamedTuple):
    stores: list[Store]
    """Labeled with their group."""
    new_products: dict[int, NDArray[np.bool_]]
    """By store index: the columns whose past is hidden."""


def measure_gains(chain: Chain, settings: GainSettings, seeds: Sequence[int]) -> list[GainRun]:
    jobs = list(itertools.product(choose_windows(chain), seeds))
    with start_workers(len(jobs)) as executor:
        return list(executor.map(functools.partial(run_window, chain, settings), *zip(*jobs, strict=True)))


def choose_windows(chain: Chain) -> list[Window]:
    """Return the last window, the one around the chain's highest peak, and the one furthest from both.

    The last two need a year of earlier sales, and no two windows overlap.
    """
    period_days, horizon, length = chain.period_days, HORIZONS[chain.period_days], chain.held_out_count
    first_date = min(history.start_date for history in chain.histories.values())
    last = int((chain.first_held_out_date - first_date).astype(np.int64)) // period_days
    starts = np.arange(_MIN_MATURE_DAYS // period_days, last + 1)
    windows: dict[int, int | None] = {last: None}
    if len(starts):
        peak = int(starts[0] + _measure_peaks(chain, first_date, last + length)[starts[0] :].argmax())
        start = max(int(starts[0]), peak - horizon - horizon // 2)
        if start > last - length:
            start = last if peak >= last else last - length
        if start >= starts[0]:
            windows[start] = (peak - start) // horizon
        while len(windows) < 3:
            gaps = np.abs(starts[:, None] - list(windows)).min(axis=1)
            if gaps.max() < length:
                break
            windows[int(starts[gaps.argmax()])] = None
    return [
        Window(chain.first_held_out_date - np.timedelta64((last - start) * period_days, "D"), backtest)
        for start, backtest in sorted(windows.items())
    ]


def _measure_peaks(chain: Chain, first_date: np.datetime64, period_count: int) -> NDArray[np.float64]:
    """Return by period how far the open stores' sales in the week around it exceed the usual ones."""
    sums, counts = np.zeros((2, period_count))
    for history in chain.histories.values():
        offset = int((history.start_date - first_date).astype(np.int64)) // chain.period_days
        totals = np.nansum(history.units, axis=1)[: max(0, period_count - offset)]
        if totals.any():
            sums[offset : offset + len(totals)] += totals / totals[totals > 0].mean()
            counts[offset : offset + len(totals)] += totals > 0
    weeks, context = (
        np.convolve(sums, kernel, "same") / np.convolve(counts, kernel, "same").clip(1)
        for kernel in (np.ones(days // chain.period_days) for days in (7, _PEAK_CONTEXT_DAYS))
    )
    return np.asarray(weeks - context)


def create_scenario(chain: Chain, settings: GainSettings, window: Window, seed: int) -> Scenario:
    scenario, horizon = Scenario([], {}), HORIZONS[chain.period_days]
    for index, split in enumerate(chain.split_histories(window.first_date, settings.history_days).values()):
        (history, count), label = split, "mature stores"
        turn, remainder = divmod(index + seed, _GROUP_INTERVAL)
        if remainder == 0:
            start = max(0, count - NEW_STORE_DAYS[chain.period_days][(turn + seed) % 3] // chain.period_days)
            if is_split_usable(
                shortened := history.slice_periods(start, history.period_count), count - start
            ):
                history, count, label = shortened, count - start, "new stores"
        elif remainder == 2 and (is_new := _choose_new_products(history, count, [seed, index])).any():
            units = history.units.copy()
            units[:count, is_new] = np.nan
            history, label = dataclasses.replace(history, units=units), "new products"
            scenario.new_products[index] = is_new
        store = Store.from_history(
            f"store-{index}", label, history, count, horizon, settings.holiday_region, is_masked=True
        )
        scenario.stores.append(store)
    return scenario


def _choose_new_products(history: SalesHistory, count: int, seed: list[int]) -> NDArray[np.bool_]:
    """Return a fifth of the products that sold in the two weeks before the window."""
    columns = np.flatnonzero((history.units[:count][-14 // history.period_days :] > 0).any(axis=0))
    chosen = np.random.default_rng(seed).permutation(columns)[: len(columns) // _GROUP_INTERVAL]
    return np.isin(np.arange(history.units.shape[1]), chosen)


def run_window(chain: Chain, settings: GainSettings, window: Window, seed: int) -> GainRun:
    scenario, run = create_scenario(chain, settings, window, seed), GainRun(str(window.first_date), seed, {})
    if len(scenario.stores) < 2:
        return run
    initial = create_initial_parameters(chain.product_count, product_capacity=chain.product_count)
    task = StoreTask(len(scenario.stores), scenario.stores.__getitem__, initial, seed)
    fleet = Fleet(task, seed, settings.round_count)
    aggregators = (
        LocalOnly(fleet, 0),
        LocalOnly(fleet, _LOCAL_PASS_COUNT),
        FedAvg(fleet),
        EncodedAggregator(fleet),
    )
    for method, aggregator in zip(GAIN_METHODS, aggregators, strict=True):
        for round_index in range(fleet.round_count):
            aggregator.run_round(round_index)
        stacked = aggregator.stack(aggregator.models)
        models = [
            {name: tensor[index] for name, tensor in stacked.items()} for index in range(task.client_count)
        ]
        for group, scores in score_groups(scenario, window, models).items():
            run.scores.setdefault(group, {})[method] = scores
    return run


def score_groups(scenario: Scenario, window: Window, models: Sequence[Parameters]) -> dict[str, GroupScores]:
    rows: dict[str, list[list[float]]] = {}

    def add_row(group: str, forecasts: Sequence[Floats], units: Sequence[Floats], *coverage: float) -> None:
        if np.nansum(np.vstack(units)) > 0:
            bias = compute_bias(np.vstack(forecasts), np.vstack(units))
            rows.setdefault(group, []).append([compute_total_wape(forecasts, units), bias, *coverage])

    for index, (store, cloud_model) in enumerate(zip(scenario.stores, models, strict=True)):
        model = refit_private_model(cloud_model, store.table)
        forecasts = [forecast_demand(model, table, len(units)) for table, units in store.backtests]
        units = [units for _, units in store.backtests]
        if (is_new := scenario.new_products.get(index)) is not None:
            shares = (~np.isnan(units[0])).astype(np.float32)
            demand = forecast_lead_time_demand(model, store.table, len(shares), [0.95], shares)
            coverage = float(np.mean((demand.quantiles[0] >= np.nansum(units[0], axis=0))[is_new]))
            add_row(store.label, [forecasts[0][:, is_new]], [units[0][:, is_new]], coverage)
            continue
        add_row(store.label, forecasts, units)
        if store.label == "new stores" and (peak := window.peak_backtest) is not None and peak < len(units):
            add_row("first holidays", [forecasts[peak]], [units[peak]])
    return {group: GroupScores(*np.mean(values, axis=0).tolist()) for group, values in rows.items()}
