"""Asks about sales that occur in two blocks of a file, as when an appended export repeats a day."""

import polars as pl

from fedkin.forecast.sales.options import Overlap, SalesOptions
from fedkin.forecast.sales.questions import Question
from fedkin.forecast.sales.result import RowIssue, remove_rows
from fedkin.forecast.sales.subtotals import TOTAL_PATTERN
from fedkin.forecast.sales.text_columns import encode_texts, match_pattern, unify_time_precision
from fedkin.forecast.sales.titles import Title


def remove_overlaps(
    rows: pl.DataFrame, blocks: dict[int, list[Title | None]], overlap: Overlap | None
) -> tuple[pl.DataFrame, list[RowIssue]]:
    """Drop the rows whose store, product, date, time and receipt a newer block has. Follows `parse_cells`."""
    if len(blocks) < 2 or overlap == "sum":
        return rows, []
    labels = [next((title.label for title in lines[::-1] if title), None) for lines in blocks.values()]
    starts = pl.DataFrame(
        {
            "report": pl.Series([None in lines for lines in blocks.values()]).cum_sum(),
            "label": encode_texts(pl.Series(labels, dtype=pl.String).forward_fill().backward_fill()),
        }
    ).with_row_index("block")
    times = (unify_time_precision(rows[name]) for name in ("date_text", "time"))
    is_sale = rows["is_sale"] & rows["units"].is_not_null() & ~match_pattern(rows["product"], TOTAL_PATTERN)
    keys = rows.select("store", "product", "receipt", "is_subtracted", *times).hash_rows()
    sorted_keys = keys.filter(is_sale).sort()
    is_sale &= keys.is_in(sorted_keys.filter(sorted_keys == sorted_keys.shift()).implode())
    sales = rows.select("row", "date", "product", "units", key=keys).with_row_index().filter(is_sale)
    indexes = pl.Series(list(blocks), dtype=pl.UInt32).search_sorted(sales["row"], "right") - 1
    sales = sales.hstack(starts[indexes]).drop_nulls("date")
    # The export with the latest day is the newest, whichever end of the file it was added to.
    latest_row = rows.select(pl.col("row").filter(pl.col("date") == pl.max("date")).max()).item()
    is_newest_first = latest_row is not None and latest_row < list(blocks)[1]

    def find_replaced(part: str, *group: str) -> pl.Series:
        newest = pl.col(part).min() if is_newest_first else pl.col(part).max()
        return sales.select(pl.col(part) != newest.over("key", *group)).to_series()

    masks: dict[Overlap, pl.Series] = {
        "replace-reports": find_replaced("report"),
        "replace-sections": find_replaced("block", "label"),
    }
    is_repeated = masks["replace-reports"] | masks["replace-sections"]
    if not is_repeated.any():
        return rows, []
    offered = [mode for mode, mask in masks.items() if mask.any()]
    # 'replace' holds only while both readings agree, so a new section never replaces another unasked.
    if (masks["replace-reports"] == masks["replace-sections"]).all():
        masks["replace"], offered = is_repeated, ["replace"]
    if overlap is None or overlap not in masks:
        is_copy = sales.select(pl.struct("key", "units").is_duplicated()).to_series().filter(is_repeated)
        offered.insert(len(offered) if 2 * is_copy.sum() > len(is_copy) else 0, "sum")
        row, date, product = sales.filter(is_repeated).select("row", "date", "product").row(0)
        raise Question(
            f"{len(is_copy)} rows, such as row {row} ({product!r} on {date}), occur again beyond a header or "
            "a title. Does an appended export repeat them, or are both sales?",
            [SalesOptions(overlap=mode) for mode in offered],
        )
    is_replaced = pl.int_range(pl.len(), dtype=pl.UInt32).is_in(
        sales["index"].filter(masks[overlap]).implode()
    )
    return remove_rows(rows, [("a newer row that replaces it", "product", is_replaced)])
