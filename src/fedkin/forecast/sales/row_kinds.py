"""Applies the columns that say whether a row is a sale, a return, void or refunded."""

from collections.abc import Sequence

import polars as pl

from fedkin.forecast.sales.column_choice import Columns
from fedkin.forecast.sales.flag_columns import find_flagged_rows
from fedkin.forecast.sales.kind_words import Kind, find_kind
from fedkin.forecast.sales.label_columns import LabelColumn
from fedkin.forecast.sales.options import SalesOptions
from fedkin.forecast.sales.questions import Question
from fedkin.forecast.sales.reversals import get_link_keys, pair_rows, separate_repeated_receipts
from fedkin.forecast.sales.text_columns import create_constant_column, list_distinct

_MIN_REPEATED_FRACTION = 0.9
_MAX_COUPON_RATIO = 0.5


def classify_rows(
    rows: pl.DataFrame,
    columns: Columns,
    label_columns: Sequence[LabelColumn],
    headers: Sequence[str],
    options: SalesOptions,
    warnings: list[str],
) -> pl.DataFrame:
    """Add `is_void`, `is_refunded`, their `kind_text` and `is_return`, and give returns negative units."""
    void_events = []
    # The cells that make a row void, refunded or a return. All others are null.
    cells: dict[Kind, list[pl.Series]] = {"void": [], "refunded": [], "return": []}
    for column in (each for each in label_columns if each.purpose):
        labels = rows[column.name]
        kinds = {value: find_kind(value, allows_other_words=True) for value in list_distinct(labels)}
        for kind in cells.keys() & kinds.values():
            assert kind is not None
            is_kind = labels.is_in([value for value in kinds if kinds[value] == kind])
            cells[kind].append(_keep_cells(labels, is_kind))
            if kind == "void" and column.purpose == "transaction_type":
                void_events.append((cells[kind][-1], column.header))
    for index, purpose in columns.kinds.items():
        if purpose in ("returned", "voided"):
            is_flagged = find_flagged_rows(rows, str(index), headers[index], purpose, options)
            cells["void" if purpose == "voided" else "return"].append(
                _keep_cells(rows[str(index)], is_flagged)
            )
    is_void, is_refunded, is_return = (
        pl.any_horizontal(False, *(each.is_not_null() for each in kind_cells))
        for kind_cells in cells.values()
    )
    units, is_subtracted = pl.col("units"), pl.col("is_subtracted")
    is_negative = is_return | is_subtracted | (pl.col("price_ratio") < 0).fill_null(False)
    is_coupon = (
        _find_coupons(rows)
        & rows.with_columns(is_other=is_return | is_subtracted | is_void | is_refunded)["is_other"].not_()
    )
    if is_coupon.any():
        warnings.append(
            f"{is_coupon.sum()} rows, such as row {rows['row'].filter(is_coupon)[0]}, have a negative "
            "amount far below their product's usual price. They count as coupons, with 0 units"
        )
        rows = rows.with_columns(units=pl.when(is_coupon).then(0).otherwise(units))
    if cells["void"] or cells["refunded"]:
        is_sale = rows.with_columns(is_sale=(units > 0) & ~is_void & ~is_negative)["is_sale"]
        rows = separate_repeated_receipts(rows, is_sale)
    for void_cells, header in void_events:
        rows = _negate_void_events(rows, void_cells, header)
    texts = cells["void"] + cells["refunded"] or [create_constant_column(None, rows.height)]
    return rows.with_columns(
        units=pl.when(is_negative).then(-units.abs()).otherwise(units),
        is_void=is_void & ~is_subtracted,
        is_refunded=is_refunded & ~is_void & ~is_subtracted,
        is_return=is_return,
        kind_text=texts[0] if len(texts) == 1 else pl.coalesce(each.cast(pl.String) for each in texts),
    )


def _find_coupons(rows: pl.DataFrame) -> pl.Series:
    """A refund repeats a price of its product. A much smaller one beside a sale returns no unit."""
    ratio, units = pl.col("price_ratio"), pl.col("units")
    is_sale = (ratio > 0) & (units > 0)
    is_coupon = (ratio < 0) & (units != 0)
    if rows.select(is_coupon.any()).item():
        is_coupon &= -ratio < _MAX_COUPON_RATIO * ratio.filter(is_sale).median().over("product")
    if rows.select(is_coupon.any()).item():
        # Refunds of a markdown cannot exceed the units that were sold at its price.
        sold_units, refunded_units = units.filter(is_sale).sum(), units.abs().filter(ratio < 0).sum()
        is_coupon &= (refunded_units > sold_units).over("product", ratio.abs().round(2))
        is_coupon &= is_sale.any().over("store", "date", "product")
    return rows.select(is_coupon.fill_null(False)).to_series()


def _keep_cells(cells: pl.Series, mask: pl.Series) -> pl.Series:
    return pl.select(pl.when(mask).then(cells)).to_series()


def _negate_void_events(rows: pl.DataFrame, void_cells: pl.Series, header: str) -> pl.DataFrame:
    """In a log without signs, a void row repeats the sale that it cancels. Elsewhere it is that sale."""
    is_positive = (rows["units"] > 0).fill_null(False) & (rows["price_ratio"] >= 0).fill_null(True)
    is_event = void_cells.is_not_null() & ~rows["is_subtracted"]
    if not is_event.any() or (is_event & ~is_positive).any():
        return rows
    keys = get_link_keys(rows)
    is_repeated = pair_rows(rows, is_event, is_positive & void_cells.is_null(), keys).filter(is_event)
    if int(is_repeated.sum()) < _MIN_REPEATED_FRACTION * len(is_repeated):
        return rows
    if keys == ["date"]:
        values = list_distinct(void_cells)
        raise Question(
            f"the rows with {values[0]!r} under {header!r} each repeat a sale of their day. Are they only "
            "to be left out, or do they cancel those sales?",
            [
                SalesOptions(return_filters=tuple(f"{header}={value}" for value in values)),
                SalesOptions(filters=tuple(f"{header}!={value}" for value in values)),
            ],
        )
    return rows.with_columns(units=pl.when(is_event).then(-pl.col("units")).otherwise("units"))
