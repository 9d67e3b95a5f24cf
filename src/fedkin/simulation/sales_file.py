"""Turns a sales file with a store column into a task, split by time at one date for all stores."""

import datetime
import functools
import logging
from pathlib import Path
from typing import NamedTuple

import numpy as np

from fedkin.forecast.catalog import Catalog
from fedkin.forecast.history import SalesHistory
from fedkin.forecast.model import ModelSize, create_initial_parameters
from fedkin.forecast.periods import align_periods, check_week_date, exclude_running_periods, list_sale_dates
from fedkin.forecast.sales import SalesTable, read_sales
from fedkin.forecast.sales.options import DateOrder, WeekDate, find_options_file, load_options
from fedkin.protocol.errors import ConfigurationError
from fedkin.simulation.stores import Store, StoreTask

HORIZONS = {1: 14, 7: 4}
"""The length of one backtest in periods, by the length of a period in days."""
MAX_BACKTEST_COUNT = 3
MIN_TRAINING_PERIOD_COUNT = 4

_logger = logging.getLogger("fedkin.simulation")


class Chain(NamedTuple):
    """The sampled stores of a sales file."""

    histories: dict[str, SalesHistory]
    """By store code, for the stores that have a sale."""
    sampled_count: int
    product_count: int
    period_days: int
    held_out_count: int
    """The number of periods in a held-out window."""
    first_held_out_date: np.datetime64
    """Of the window that ends with the file."""

    def split_histories(
        self, first_held_out_date: np.datetime64, history_days: int | None
    ) -> dict[str, tuple[SalesHistory, int]]:
        """Return each usable history up to the end of a window, and its number of training periods."""
        splits = {}
        for code, history in self.histories.items():
            days = int((first_held_out_date - history.start_date).astype(np.int64))
            stop = (days + self.period_days // 2) // self.period_days
            start = max(0, stop - history_days // self.period_days) if history_days else 0
            history = history.slice_periods(start, max(start, stop + self.held_out_count))
            if history.period_days == self.period_days and is_split_usable(history, stop - start):
                splits[code] = history, stop - start
        return splits


def create_sales_task(
    path: Path,
    seed: int,
    *,
    history_days: int | None = None,
    store_count: int | None = None,
    size: ModelSize | None = None,
    date_order: DateOrder | None = None,
    holiday_region: str | None = None,
    week_date: WeekDate | None = None,
) -> StoreTask:
    """Hold out the end of the file, and train on the `history_days` before it (default: all).

    `store_count` limits the task to a sample of the stores, which does not depend on `seed`.
    """
    stores, product_count = _load_stores(
        path, history_days, store_count, date_order, holiday_region, week_date
    )
    parameters = create_initial_parameters(product_count, product_capacity=product_count, size=size)
    return StoreTask(len(stores), stores.__getitem__, parameters, seed)


@functools.lru_cache(maxsize=1)
def _load_stores(
    path: Path,
    history_days: int | None,
    store_count: int | None,
    date_order: DateOrder | None,
    region: str | None,
    week_date: WeekDate | None,
) -> tuple[list[Store], int]:
    chain = read_chain(path, store_count, date_order, week_date, region is not None)
    period_days, first_held_out_date = chain.period_days, chain.first_held_out_date
    stores = [
        Store.from_history(f"store-{index}", code, *split, HORIZONS[period_days], region, is_masked=True)
        for index, (code, split) in enumerate(
            chain.split_histories(first_held_out_date, history_days).items()
        )
    ]
    requirement = (
        f"sales in at least {MIN_TRAINING_PERIOD_COUNT} {period_days}-day periods before "
        f"{first_held_out_date} and in one after it"
    )
    if len(stores) < 2:
        raise ConfigurationError(
            f"sales file {path}: only {len(stores)} stores have {requirement}; expected 2"
        )
    if left_out_count := chain.sampled_count - len(stores):
        _logger.warning("%s: %d stores are left out, as they lack %s", path, left_out_count, requirement)
    return stores, chain.product_count


@functools.lru_cache(maxsize=1)
def read_chain(
    path: Path,
    store_count: int | None,
    date_order: DateOrder | None,
    week_date: WeekDate | None = None,
    has_holidays: bool = False,
) -> Chain:
    """With `has_holidays`, weekly dates need a stated meaning. Otherwise they shift all stores alike."""
    options = load_options(options_path) if (options_path := find_options_file(path)) else None
    # The error measures have no unit.
    table = read_sales(
        path,
        date_order,
        options=options,
        accepts_money=True,
        keeps_promotion_kinds=True,
        check_table=check_week_date if has_holidays else lambda table: None,
        week_date=week_date,
    )
    for issue in table.left_out:
        _logger.warning("%s: rows left out: %s", path, issue)
    today = table.get_business_date(datetime.datetime.now())
    store_tables = {
        code: exclude_running_periods(align_periods(each), today, today)
        for code, each in table.split_by_store().items()
    }
    if len(store_tables) < 2:
        raise ConfigurationError(f"sales file {path} needs a 'store' column with at least 2 distinct values")
    catalog, split = Catalog.from_sales(table), _choose_split(list(store_tables.values()))
    codes = np.random.default_rng(0).permutation(sorted(store_tables))[:store_count].tolist()
    histories = {
        code: catalog.create_history(store_tables[code])
        for code in sorted(codes)
        if (store_tables[code].rows["units"] > 0).any()
    }
    return Chain(histories, len(codes), len(catalog), *split)


def _choose_split(tables: list[SalesTable]) -> tuple[int, int, np.datetime64]:
    """Return the period length, and the length and start of the last window: at most a third of the dates."""
    dates_by_store = [list_sale_dates(table) for table in tables]
    if not len(dates := np.sort(np.concatenate(dates_by_store))):
        raise ConfigurationError("the sales file has no row with units above 0")
    period_days = tables[int(np.argmax(list(map(len, dates_by_store))))].period_days or 1
    first_date, last_date = dates[[0, -1]]
    period_count = int((last_date - first_date).astype(np.int64)) // period_days + 1
    held_out_count = max(1, min(MAX_BACKTEST_COUNT * HORIZONS[period_days], period_count // 3))
    return period_days, held_out_count, last_date - np.timedelta64((held_out_count - 1) * period_days, "D")


def is_split_usable(history: SalesHistory, training_count: int) -> bool:
    training, held_out = np.split(history.is_open, [max(0, training_count)])
    return bool(training.sum() >= MIN_TRAINING_PERIOD_COUNT and held_out.any())
