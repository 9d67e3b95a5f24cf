"""Whether each product is on sale, and what that changes in the model's forecast."""

import dataclasses
import weakref

import numpy as np
from numpy.typing import NDArray

from fedkin.forecast.assortment import AssortmentChanges, forecast_assortment_changes
from fedkin.forecast.availability import classify_products
from fedkin.forecast.closures import predict_closures
from fedkin.forecast.features import FeatureTable
from fedkin.forecast.history import Floats
from fedkin.forecast.launches import weigh_first_sales

_changes_by_table: weakref.WeakKeyDictionary[FeatureTable, AssortmentChanges] = weakref.WeakKeyDictionary()


def find_product_states(table: FeatureTable) -> dict[str, NDArray[np.bool_]]:
    """Return a mask of the products for each state. Only "possibly_seasonal" overlaps with another."""
    states = classify_products(table.history, table.reader.zero_runs)
    changes = _get_assortment_changes(table)
    return {
        "possibly_seasonal": changes.was_sold_last_year,
        "out_of_stock": states.is_out_of_stock & ~changes.is_delisted,
        "discontinued": changes.is_delisted,
        "returning": changes.is_returning,
        "new": states.is_new,
    }


def apply_product_states(
    forecast: Floats, table: FeatureTable, has_shared_level: NDArray[np.bool_]
) -> Floats:
    """Change `forecast` (period, product) for launches, changes of the assortment and closed days."""
    history, horizon = table.history, len(forecast)
    weigh_first_sales(forecast, history, has_shared_level)
    if table.assumes_restocking:
        units = _get_assortment_changes(table).units[:horizon]
        np.copyto(forecast, units, where=~np.isnan(units))
    forecast[predict_closures(history, horizon, table.region)] = 0
    return forecast


def _get_assortment_changes(table: FeatureTable) -> AssortmentChanges:
    if table not in _changes_by_table:
        states = classify_products(table.history, table.reader.zero_runs)
        # The reader's units lack the bulk sales.
        history = dataclasses.replace(table.history, units=table.reader.units[: table.history.period_count])
        _changes_by_table[table] = forecast_assortment_changes(history, states, table.max_horizon)
    return _changes_by_table[table]
