"""Matches negative rows with the sales that they reverse, so that each reversal counts exactly once."""

from collections.abc import Iterator

import polars as pl

from fedkin.forecast.sales.daily_rows import PART_ROW_COUNT
from fedkin.forecast.sales.result import RowIssue, remove_rows

_MAX_REVERSAL_DAYS = 31
_MAX_REFUND_DAYS = 366
_MIN_PAIRED_FRACTION = 0.9
_MIN_REPEATED_RECEIPT_FRACTION = 0.2
_MAX_PAIRING_PASS_COUNT = 8


def get_link_keys(rows: pl.DataFrame) -> list[str]:
    """Return the column that a sale and its reversal most likely share."""
    return ["receipt" if rows["receipt"].count() else "date"]


def separate_repeated_receipts(rows: pl.DataFrame, is_sale: pl.Series) -> pl.DataFrame:
    """If the numbers of receipts start again, as many tills' do every day, make the date a part of them."""
    if not rows["receipt"].count():
        return rows
    receipt = pl.col("receipt")
    sales = rows.select("store", "receipt", "date").filter(is_sale).head(PART_ROW_COUNT).drop_nulls("receipt")
    date_counts = sales.group_by("store", "receipt").agg(pl.col("date").n_unique())["date"]
    if (date_counts > 1).sum() <= _MIN_REPEATED_RECEIPT_FRACTION * len(date_counts):
        return rows
    return rows.with_columns(pl.when(receipt.is_not_null()).then(pl.struct(receipt, "date").hash()))


def pair_rows(rows: pl.DataFrame, reversals: pl.Series, sales: pl.Series, keys: list[str]) -> pl.Series:
    """Return the rows of one-to-one pairs with the same store, product, absolute units and `keys`.

    Among equal sales, the last ones in the file are paired.
    """
    is_paired = pl.repeat(False, rows.height, eager=True)
    if not (reversals.any() and sales.any()):
        return is_paired
    all_keys = ["store", "product", "size", *keys]
    rank = pl.col("index").rank(descending=True).over(all_keys)
    left = pl.concat(_select_parts(rows, reversals, keys))
    for part in _select_parts(rows, sales, keys):
        right = part.join(left, all_keys, "semi", nulls_equal=True).with_columns(rank=rank)
        pairs = left.with_columns(rank=rank).join(right, [*all_keys, "rank"], nulls_equal=True)
        is_paired.scatter(pl.concat([pairs["index"], pairs["index_right"]]).sort(), True)
        if (left := left.join(pairs, "index", "anti")).is_empty():
            break
    return is_paired


def remove_void_rows(rows: pl.DataFrame) -> tuple[pl.DataFrame, list[RowIssue]]:
    """Leave out void and refunded sales together with the rows that reverse them.

    A till marks the sale, or adds a negative row, or does both.
    """
    is_void, is_refunded = rows["is_void"], rows["is_refunded"]
    if not (is_marked := is_void | is_refunded).any():
        return rows, []
    is_negative, is_positive = (rows["units"] < 0).fill_null(False), (rows["units"] > 0).fill_null(False)
    is_negative &= ~(is_void & rows["is_return"])  # A cancelled refund reverses nothing.
    link_keys = get_link_keys(rows)
    has_receipts, line_keys = link_keys == ["receipt"], ["product", *link_keys]
    # A negative row on the receipt of a sale reverses that sale and no other.
    is_free = is_negative & (
        _sum_related_units(rows, is_negative & has_receipts, is_positive, line_keys) == 0
    )
    # Beside a refund row, the status of an order only repeats what that row says, perhaps of one line.
    order_keys = link_keys if has_receipts else line_keys
    has_refund_row = _sum_related_units(rows, is_refunded & is_positive, is_negative, order_keys) > 0
    is_paired = pl.repeat(False, rows.height, eager=True)
    for reversals, sales, key_lists, max_days in (
        (is_negative, is_marked, [link_keys], 0),
        (is_negative & is_marked, is_marked, [["date"]], _MAX_REFUND_DAYS),
        (is_free & ~is_void, is_refunded & ~has_refund_row, [["date"]], _MAX_REFUND_DAYS),
        (is_negative & is_void, ~is_marked, [link_keys, ["date"]], _MAX_REVERSAL_DAYS),
    ):
        for keys in key_lists:
            is_paired |= pair_rows(rows, reversals & ~is_paired, sales & is_positive & ~is_paired, keys)
        if max_days:
            is_paired |= _pair_earlier_sales(
                rows, reversals & ~is_paired, sales & is_positive & ~is_paired, max_days
            )
    # If nearly every void sale has an equal negative row, the system writes a cancellation for each.
    is_open_void = is_void & is_positive & ~is_paired
    pairs = _pair_earlier_sales(
        rows, is_free & ~is_paired & ~rows["is_return"], is_open_void, _MAX_REVERSAL_DAYS
    )
    is_paired |= pairs & (int((pairs & is_open_void).sum()) >= _MIN_PAIRED_FRACTION * int(is_open_void.sum()))
    # The refund of a part may have a receipt of its own. It belongs to the product's last refunded sale.
    is_open_refund = is_free & ~is_void & ~is_paired & (rows["is_return"] | is_refunded)
    is_open_sale = is_refunded & is_positive & ~is_paired & ~has_refund_row
    sizeless_rows = rows.select("store", "product", "date", units=pl.lit(1, pl.Int8))
    has_refund_row |= is_open_sale & _pair_earlier_sales(
        sizeless_rows, is_open_refund, is_open_sale, _MAX_REVERSAL_DAYS
    )
    # A negative void row that remains reverses a part of a sale, or else a sale that the file lacks.
    sold_units = _sum_related_units(
        rows, is_negative & is_void, is_positive & ~is_marked & ~is_paired, line_keys
    )
    is_partial = is_negative & (is_refunded | (sold_units >= -rows["units"].cast(pl.Float32)))
    checks = [
        ("a void status", "kind_text", pl.lit(is_marked & (is_paired | ~(has_refund_row | is_partial)))),
        ("units that cancel those of a void row", "product", pl.lit(is_paired)),
    ]
    return remove_rows(rows, checks)


def redate_reversals(rows: pl.DataFrame) -> pl.DataFrame:
    """Move a return to the day of its sale if it exceeds its own day's sales, which would hide it."""
    units, day_keys = rows["units"], ["product", "date"]
    is_negative, is_positive = (units < 0).fill_null(False), (units > 0).fill_null(False)
    is_hidden = is_negative & (
        _sum_related_units(rows, is_negative, is_positive, day_keys) < -units.cast(pl.Float32)
    )
    if not is_hidden.any():
        return rows
    moves = _find_sale_dates(rows, is_hidden, is_positive, _MAX_REVERSAL_DAYS).unique(
        ["store", "product", "size", "sale_date"], keep="first", maintain_order=True
    )
    return _move_rows(rows, moves)


def _pair_earlier_sales(
    rows: pl.DataFrame, reversals: pl.Series, sales: pl.Series, max_days: int
) -> pl.Series:
    """Return the rows of pairs of a reversal and the latest equal sale of the `max_days` before it."""
    is_paired = pl.repeat(False, rows.height, eager=True)
    for _ in range(_MAX_PAIRING_PASS_COUNT):
        reversals, sales = reversals & ~is_paired, sales & ~is_paired
        if not (reversals.any() and sales.any()):
            break
        if (moves := _find_sale_dates(rows, reversals, sales, max_days)).is_empty():
            break
        is_paired |= pair_rows(_move_rows(rows, moves), reversals, sales, ["date"])
    return is_paired


def _find_sale_dates(
    rows: pl.DataFrame, reversals: pl.Series, sales: pl.Series, max_days: int
) -> pl.DataFrame:
    """Return, by date, the `index` of each reversal that has an equal earlier sale, and that `sale_date`."""
    returns, keys = pl.concat(_select_parts(rows, reversals, ["date"])), ["store", "product", "size"]
    dates = pl.concat(
        part.join(returns, keys, "semi", nulls_equal=True).select(*keys, sale_date="date").unique()
        for part in _select_parts(rows, sales, ["date"])
    )
    store_index = pl.col("store").to_physical().cast(pl.Int64).fill_null(-1)  # A null key matches nothing.
    return (
        returns.sort("date", "index")
        .with_columns(store_index)
        .join_asof(
            dates.sort("sale_date").with_columns(store_index),
            left_on="date",
            right_on="sale_date",
            by=keys,
            tolerance=f"{max_days}d",
            check_sortedness=False,
        )
        .drop_nulls("sale_date")
    )


def _move_rows(rows: pl.DataFrame, moves: pl.DataFrame) -> pl.DataFrame:
    moves = moves.sort("index")
    return rows.with_columns(rows["date"].clone().scatter(moves["index"], moves["sale_date"]))


def _select_parts(rows: pl.DataFrame, mask: pl.Series, columns: list[str]) -> Iterator[pl.DataFrame]:
    """Yield the `index` and absolute `size` of the rows of `mask` that have `columns`, from the end."""
    columns = list({"product", *columns})
    for start in reversed(range(0, rows.height, PART_ROW_COUNT)):
        part = rows.slice(start, PART_ROW_COUNT).select("store", *columns, size=pl.col("units").abs())
        yield (
            part.with_row_index("index", start).filter(mask.slice(start, PART_ROW_COUNT)).drop_nulls(columns)
        )


def _sum_related_units(
    rows: pl.DataFrame, mask: pl.Series, other_mask: pl.Series, keys: list[str]
) -> pl.Series:
    """Return for each row of `mask` the absolute units of those of `other_mask` with its store and `keys`."""
    sums, all_keys = pl.zeros(rows.height, pl.Float32, eager=True), ["store", *keys]
    if not (mask.any() and other_mask.any()):
        return sums
    left = pl.concat(_select_parts(rows, mask, keys))
    totals = pl.concat(
        part.join(left, all_keys, "semi", nulls_equal=True).group_by(all_keys).agg(total=pl.sum("size"))
        for part in _select_parts(rows, other_mask, keys)
    )
    matches = left.join(totals.group_by(all_keys).sum(), all_keys, nulls_equal=True).sort("index")
    return sums.scatter(matches["index"], matches["total"].cast(pl.Float32))
