"""Finds the rows that sum other rows."""

import re

import polars as pl

from fedkin.forecast.sales.options import SalesOptions
from fedkin.forecast.sales.questions import Question
from fedkin.forecast.sales.text_columns import list_distinct, match_pattern

_TOTAL_WORDS = (
    r"(?:(?:sub|grand|day|daily|week|weekly|report|overall)[ -]?)?tota(?:ls?|le|al)"
    r"|sum|(?:zwischen|gesamt|tages)?summe|gesamt|(?:gesamt)?ergebnis|(?:overall )?result|sous-total"
    r"|all (?:products|items|stores|locations)"
)
TOTAL_PATTERN = rf"(?i)^[*= ]*(?:{_TOTAL_WORDS}|\*)[*=: ]*$"
"""A cell that is only the label of a total."""
NAMED_TOTAL_PATTERN = rf"(?i)^(?:{_TOTAL_WORDS})[ :]+|[ :-]+(?:{_TOTAL_WORDS}):?$"
MIN_DISTINCT_SUM_COUNT = 3
"""A product can equal the sum of its neighbors by chance, but hardly for this many different sums."""
_TOLERANCE = 1e-6
_SAMPLE_ROW_COUNT = 100_000


def find_subtotals(rows: pl.DataFrame, product_header: str, options: SalesOptions) -> pl.Series:
    """Return whether each of `rows`, with `store`, `date`, `product` and `units`, sums others."""
    rows = rows.select("store", "date", "product", "units")
    is_total = pl.repeat(False, rows.height, eager=True)
    for column in ("product", "store"):
        if rows[column].drop_nulls().n_unique() > 1:
            is_total |= match_pattern(rows[column], TOTAL_PATTERN)
    if product_header in options.accepted_headers:
        return is_total
    is_total |= _find_named_subtotals(rows, is_total, product_header)
    products = rows.filter(~is_total & rows["product"].is_not_null()).drop_nulls("date")
    sample = products.head(_SAMPLE_ROW_COUNT).drop_nulls("units")
    names = [*_find_day_totals(products), *_find_group_totals(sample), *_find_group_totals(sample.reverse())]
    return is_total | rows["product"].is_in(names).fill_null(False)


def _find_named_subtotals(rows: pl.DataFrame, is_label: pl.Series, product_header: str) -> pl.Series:
    """'Bakery Total' and 'Toothpaste Total' differ only in whether the units sum the adjacent rows."""
    is_named = match_pattern(rows["product"], NAMED_TOTAL_PATTERN) & ~is_label
    if not is_named.any():
        return is_named
    is_total = pl.lit(is_named | is_label | rows["product"].is_null())
    rows = rows.with_columns(
        above=is_total.shift(fill_value=False).cum_sum(),
        below=is_total.cum_sum(),
        summand=pl.when(~is_total).then("units"),
    )
    named = rows.filter(is_named).with_columns(summand_count=0)
    for keys in (["above"], ["above", "date"], ["below"], ["below", "date"], ["store", "date"]):
        sums = rows.group_by(keys).agg(total=pl.col("summand").sum(), count=pl.col("summand").count())
        count = pl.when((pl.col("total") - pl.col("units")).abs() < _TOLERANCE).then("count")
        named = named.join(sums, keys, "left", nulls_equal=True)
        named = named.with_columns(summand_count=pl.max_horizontal("summand_count", count)).drop(
            "total", "count"
        )
    named = named.filter((pl.col("summand_count") > 0).all().over("product"))
    # Subtotals cover all rows, or match too often for chance. One equal neighbor shows neither.
    totals = named.filter(pl.col("summand_count") > 1)["units"]
    codes, names = set(list_distinct(rows["product"])), list_distinct(named["product"]).to_list()
    is_covering = named["units"].sum() > float(rows["summand"].sum()) - _TOLERANCE
    if not (len(totals) and is_covering) and totals.n_unique() < MIN_DISTINCT_SUM_COUNT:
        names = [name for name in names if is_covering and re.sub(NAMED_TOTAL_PATTERN, "", name) in codes]
    elif len(names) == 1 and not is_label.any() and totals.n_unique() < MIN_DISTINCT_SUM_COUNT:
        raise Question(
            f"{names[0]!r} equals the sum of the adjacent rows. Is it a subtotal or a product?",
            [
                SalesOptions(filters=(f"{product_header}!={names[0]}",)),
                SalesOptions(accepted_headers=(product_header,)),
            ],
        )
    return rows["product"].is_in(names).fill_null(False)


def _find_group_totals(rows: pl.DataFrame) -> list[str]:
    """Return the products, such as 'Bakery', of which each row sums those since the last such product."""
    units, is_total = pl.col("units"), pl.col("is_total")
    # A sum of the rows above it is the difference of two running totals. The sample may cut its edge groups.
    running = (units.cum_sum() - units).round(6)
    is_edge = pl.col("date").is_in(pl.col("date").gather([0, -1]).implode()) & (
        pl.len() > _SAMPLE_ROW_COUNT / 2
    )
    if rows.is_empty():
        return []
    rows = rows.filter(~is_edge).with_columns(
        is_sum=(running - units).round(6).is_in(running.implode()), is_larger=units > units.shift()
    )
    rows = rows.with_columns(is_total=(pl.col("is_sum").all() & pl.col("is_larger").any()).over("product"))
    summands, keys = pl.when(~is_total).then(units), ["group", "store", "date"]
    totals = (
        rows.with_columns(group=is_total.shift(fill_value=False).cum_sum())
        .with_columns(
            is_sum=(summands.sum().over(keys) - units).abs() < _TOLERANCE, count=summands.count().over(keys)
        )
        .filter(is_total)
        .filter(pl.col("is_sum").all().over("product"))
    )
    is_covering = float(totals["units"].sum()) > 0.4 * float(rows["units"].sum())
    has_sums = totals.filter(pl.col("count") > 1)["units"].n_unique() >= MIN_DISTINCT_SUM_COUNT
    names = list_distinct(totals["product"]).to_list()
    # A single one is the total of a day, which needs more evidence.
    return names if is_covering and has_sums and len(names) > 1 else []


def _find_day_totals(rows: pl.DataFrame) -> list[str]:
    """Return the products, in any language, that are the sum of all others on each of their days."""
    units = pl.col("units")
    days = rows.group_by("store", "date").agg(
        total=units.sum(), largest=units.max(), count=units.count(), smallest=units.min()
    )
    days = days.filter((2 * pl.col("largest") - pl.col("total")).abs() < _TOLERANCE)
    if days.height < MIN_DISTINCT_SUM_COUNT:
        return []
    products = (
        rows.join(days, ["store", "date"], "left", nulls_equal=True)
        .group_by("product")
        .agg(
            is_sum=(units == pl.col("largest")).fill_null(False).all(),
            sum_count=units.filter(pl.col("count") > 2).n_unique(),
            # Products in fixed proportions, such as 1 : 2 : 3, are a single coincidence.
            has_varying_parts=(pl.col("smallest") / units).round(3).n_unique() > 1,
        )
    )
    return list(
        products.filter("is_sum", "has_varying_parts", pl.col("sum_count") >= MIN_DISTINCT_SUM_COUNT)[
            "product"
        ]
    )
