"""Sorts the rows of a sales table, and sums those of one product and day."""

import polars as pl

from fedkin.forecast.history import MIN_PRICE_WEIGHT
from fedkin.forecast.sales.text_columns import decode_texts

PART_ROW_COUNT = 2**19
"""A sort or a join takes several times the memory of its rows, so it gets this many at a time."""


def sort_rows(rows: pl.DataFrame, sums_days: bool) -> pl.DataFrame:
    """Return the rows of a `SalesTable`. Their order does not depend on that of `rows`."""
    store_indexes = rows["store"].to_physical().cast(pl.Int64).fill_null(-1)
    keys = store_indexes * 2**16 + rows["date"].to_physical()
    sample = keys.gather_every(1 + len(keys) // 10_000).sort()
    bounds = sample.gather_every(1 + len(sample) * PART_ROW_COUNT // len(keys)).unique().sort().slice(1)
    part_indexes = bounds.search_sorted(keys, side="right").cast(pl.UInt16)
    del store_indexes, keys
    parts = (rows.filter(part_indexes == index) for index in range(len(bounds) + 1))
    rows = pl.concat((_sum_days(part) if sums_days else part).sort(pl.all()) for part in parts)
    return rows.with_columns(decode_texts(rows["product"]))


def _sum_days(rows: pl.DataFrame) -> pl.DataFrame:
    """Rounding makes a sum independent of the order of its terms. Plan rows stay apart from sales."""
    units, price = pl.col("units"), pl.col("price")
    weight = (price > 0).fill_null(False) * units.fill_null(0).clip(MIN_PRICE_WEIGHT)
    days = rows.group_by("store", "date", "product", is_plan=units.is_null()).agg(
        pl.selectors.by_name("promotion_kind", require_all=False).max(),
        units=pl.when(units.count() > 0).then(units.sum().round(8)),
        price=pl.when(weight.sum() > 0).then((weight * price).sum() / weight.sum()).round(8),
        promotion=pl.col("promotion").max(),
        in_stock=pl.col("in_stock").min(),
    )
    return days.select(rows.columns)
