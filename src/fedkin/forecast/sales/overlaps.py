"""Asks about sales that occur in two blocks of a file, as when an appended export repeats a day."""

import polars as pl

from fedkin.forecast.sales.copies import MIN_DISTINCT_UNITS_COUNT, find_duplicates, remove_copies, select_rows
from fedkin.forecast.sales.options import Overlap, SalesOptions
from fedkin.forecast.sales.questions import Question
from fedkin.forecast.sales.result import RowIssue, remove_rows
from fedkin.forecast.sales.subtotals import TOTAL_PATTERN
from fedkin.forecast.sales.text_columns import edit_texts, encode_texts, match_pattern, unify_time_precision
from fedkin.forecast.sales.titles import Title

# A newer export has at least the units of this share of a repeated day's rows. Returns lower the others.
_MIN_CONFIRMED_SHARE = 0.8
# The lines of two tills' receipts can alternate, so a sequence of two receipts can recur by chance.
_MIN_REPEATED_RECEIPT_COUNT = 3


def remove_overlaps(
    rows: pl.DataFrame, blocks: dict[int, list[Title | None]], options: SalesOptions
) -> tuple[pl.DataFrame, list[RowIssue], SalesOptions]:
    """Drop the rows whose store, product, date, time and receipt a newer block has. Follows `parse_cells`.

    Also returns the options for copies. 'sum' was given for those if no blocks have different units.
    """
    overlap, copy_options = options.overlap, options
    if overlap == "sum":
        copy_options = SalesOptions(copies={"days": "keep", "rows": "keep"}).merge(options)
    blocks = blocks | {row: [None] for row in _find_headerless_exports(rows, list(blocks))}
    if len(blocks) < 2:
        return rows, [], copy_options
    blocks = dict(sorted(blocks.items()))
    labels = [next((title.label for title in lines[::-1] if title), None) for lines in blocks.values()]
    starts = pl.DataFrame(
        {
            "report": pl.Series([None in lines for lines in blocks.values()]).cum_sum(),
            "label": encode_texts(pl.Series(labels, dtype=pl.String).forward_fill().backward_fill()),
        }
    ).with_row_index("block")
    times = [unify_time_precision(rows[name]) for name in ("date_text", "time")]
    times[0] = edit_texts(times[0], _extract_times)
    is_sale = rows["is_sale"] & rows["units"].is_not_null() & ~match_pattern(rows["product"], TOTAL_PATTERN)
    first_rows = pl.Series(list(blocks), dtype=pl.UInt32)
    block_indexes = first_rows.search_sorted(rows["row"], "right") - 1
    codes = [_normalize_codes(rows[name], block_indexes) for name in ("store", "product", "receipt")]
    keys = rows.select(*codes, "is_subtracted", "date", *times).hash_rows()
    days = rows.select("row", "date", block=block_indexes).with_row_index().filter(is_sale)
    is_sale &= find_duplicates(keys, keys.filter(is_sale))
    sales = rows.select("row", "date", "product", "units", key=keys).with_row_index().filter(is_sale)
    indexes = first_rows.search_sorted(sales["row"], "right") - 1
    sales = sales.hstack(starts[indexes]).drop_nulls("date")
    if overlap == "sum":
        totals = sales.group_by("key", "block").agg(pl.sum("units"))
        options = options if totals.n_unique(["key", "units"]) > totals["key"].n_unique() else copy_options
        is_copy = rows.select(select_rows(_find_copied_days(rows, sales, days))).to_series()
        reason = "a copy of its day in another part of the file"
        return *remove_copies(rows, is_copy, "days", reason, options), options
    is_newest_first = _is_newest_first(sales, days)

    def find_replaced(part: str, *group: str) -> pl.Series:
        newest = pl.col(part).min() if is_newest_first else pl.col(part).max()
        return sales.select(pl.col(part) != newest.over("key", *group)).to_series()

    masks: dict[Overlap, pl.Series] = {
        "replace-reports": find_replaced("report"),
        "replace-sections": find_replaced("block", "label"),
    }
    is_repeated = masks["replace-reports"] | masks["replace-sections"]
    is_in_newer_block = find_replaced("block")
    # Under different titles of one report, rows are those of two shifts, or those of two exports.
    spans_titles = (is_in_newer_block & ~is_repeated).any()
    if not is_repeated.any() and (not spans_titles or overlap == "sum-sections"):
        return rows, [], options
    offered = [mode for mode, mask in masks.items() if mask.any()] or ["sum-sections"]
    # 'replace' holds only while all readings agree, so a new section never replaces another unasked.
    if is_repeated.any() and (masks["replace-reports"] == masks["replace-sections"]).all():
        is_plain = not spans_titles and _is_exported_again(sales, is_repeated, days)
        offered = ["replace" if is_plain else "replace-sections"]
        masks[offered[0]] = is_repeated
    masks["replace-blocks"] = is_in_newer_block
    if overlap is None or overlap not in masks:
        is_repeated = is_repeated if is_repeated.any() else is_in_newer_block
        is_copy = sales.select(pl.struct("key", "units").is_duplicated()).to_series().filter(is_repeated)
        has_copies = 2 * is_copy.sum() > len(is_copy)
        if offered == ["sum-sections"]:
            offered.insert(0 if has_copies else 1, "replace-blocks")
        else:
            offered.insert(len(offered) if has_copies else 0, "sum")
            offered += ["replace-blocks"] if spans_titles else []
        row, date, product = sales.filter(is_repeated).select("row", "date", "product").row(0)
        raise Question(
            f"{len(is_copy)} rows, such as row {row} ({product!r} on {date}), occur again in another part of "
            "the file. Does an appended export repeat them, or are both sales?",
            [SalesOptions(overlap=mode) for mode in offered],
        )
    days = days.with_columns(is_replaced=days["index"].is_in(sales["index"].filter(masks[overlap]).implode()))
    is_outdated = pl.col("is_replaced").mean().over("block", "date") >= _MIN_CONFIRMED_SHARE
    # The newer export of a day lacks a sale that was voided, and one from before the start of its range.
    shared = sales.filter(pl.col("block").n_unique().over("key") > 1)
    lacking = days.filter(is_outdated, ~pl.col("index").is_in(shared["index"].implode()))
    rows = rows.with_columns(is_lacking=select_rows(lacking) & (pl.col("units") != 0))
    is_replaced = select_rows(days.filter("is_replaced"))
    rows, replaced = remove_rows(rows, [("a newer row that replaces it", "product", is_replaced)])
    is_lacking = rows.drop_in_place("is_lacking")
    rows, outdated = remove_copies(
        rows, is_lacking, "omitted", "a newer export of its day without it", options
    )
    return rows, replaced + outdated, options


def _find_copied_days(rows: pl.DataFrame, sales: pl.DataFrame, days: pl.DataFrame) -> pl.DataFrame:
    """Return the rows of each block's day that another block mostly has with the same units.

    `sales` and `days` are those of `_is_exported_again`.
    """
    sales = sales.with_columns(receipt=rows["receipt"].gather(sales["index"])).filter(pl.col("units") != 0)
    sales = sales.with_columns(pl.col("units").sum().over("key", "block"))
    days = days.filter(rows["units"].gather(days["index"]) != 0).group_by("block", "date").len()
    others = sales.select("key", "units", "block").unique().sort("block")
    others = others.with_columns(other=pl.col("block").shift(-1).over("key", "units")).drop_nulls("other")
    pairs = sales.join(others, on=["key", "units", "block"])
    pairs = pairs.group_by("block", "other", "date").agg(
        "index", distinct_count=pl.struct("units", "receipt").n_unique()
    )
    copies = pairs.join(days, on=["block", "date"]).filter(
        pl.col("distinct_count") >= MIN_DISTINCT_UNITS_COUNT,
        pl.col("index").list.len() >= _MIN_CONFIRMED_SHARE * pl.col("len"),
    )
    return copies.select(pl.col("index").explode())


def _find_headerless_exports(rows: pl.DataFrame, block_rows: list[int]) -> list[int]:
    """Return the rows at which a block starts to repeat its own receipts. `block_rows` start the blocks."""
    if not rows["receipt"].count():
        return []
    key = pl.col("key")
    lines = rows.select("row", "date", "receipt", "store", "product", "units")
    is_sale = rows["is_sale"] & rows["receipt"].is_not_null()
    # A till may number its receipts from 1 on each day.
    dated_receipt = pl.struct("date", "receipt").hash()
    previous_receipt = pl.when(is_sale).then(dated_receipt).forward_fill().shift()
    lines = lines.filter(is_sale, dated_receipt.ne_missing(previous_receipt))
    lines = lines.with_columns(
        block=pl.Series(block_rows, dtype=pl.UInt32).search_sorted(lines["row"], "right")
    )
    lines = lines.select("row", "date", "receipt", key=lines.drop("row").hash_rows())
    offsets = range(_MIN_REPEATED_RECEIPT_COUNT)
    sequence = pl.struct(key.shift(offset).alias(str(offset)) for offset in offsets).hash()
    ends_repetition = ~sequence.is_first_distinct() & (dated_receipt != dated_receipt.shift(offsets[-1]))
    dates = lines.filter(pl.any_horizontal(ends_repetition.shift(-offset) for offset in offsets))["date"]
    lines = lines.filter(pl.col("date").is_in(dates.unique().implode()))
    repeats = lines.select("row", previous_row=pl.col("row").shift().over(key)).drop_nulls()
    start_rows = [0]
    for row, previous_row in repeats.iter_rows():
        if previous_row >= start_rows[-1]:
            start_rows.append(row)
    return start_rows[1:]


def _normalize_codes(codes: pl.Series, block_indexes: pl.Series) -> pl.Series:
    """Return `codes` in lower case and without leading zeros, unless that merges two codes of one block."""
    if codes.dtype == pl.UInt64:  # Receipts were hashed without their leading zeros.
        return codes
    stripped = edit_texts(codes, lambda texts: texts.str.to_lowercase().str.replace(r"^0+(\d+)$", "${1}"))
    if stripped.n_unique() == codes.n_unique():
        return codes
    distinct = pl.DataFrame({"block": block_indexes, "code": codes, "stripped": stripped}).unique()
    return codes if distinct.drop("code").is_duplicated().any() else stripped


def _extract_times(dates: pl.Series) -> pl.Series:
    """Omit the date, leading zeros and zero seconds, which change when a spreadsheet saves the file."""
    return dates.str.replace(r"^\d+[-./]\d+[-./]\d+[ T]?0*", "@").str.replace(r"(:00)+$", "")


def _is_newest_first(sales: pl.DataFrame, days: pl.DataFrame) -> bool:
    """Return whether exports were added at the top of the file, judging by the blocks that disagree.

    The arguments are those of `_is_exported_again`.
    """
    spans = days.group_by("block").agg(first=pl.min("date"), last=pl.max("date")).drop_nulls().sort("block")
    if sales.is_empty():
        return False
    totals = sales.group_by("key", "block").agg(pl.sum("units").abs())
    totals = totals.join(spans.cast({"block": totals["block"].dtype}), on="block").sort("key", "block")
    units, first, last = (pl.col(name).diff().to_physical() for name in ("units", "first", "last"))
    # Of two exports that end on the same day, the newer has more units, unless the older was corrected.
    is_descending = spans["last"][0] > spans["last"][-1]
    wins_tie = (units < 0) & ((first < 0) | is_descending)
    # Dates that descend through all blocks show the direction, whatever the units.
    wins_tie |= is_descending and all(spans[name].is_sorted(descending=True) for name in ("first", "last"))
    is_upper_newer = (first <= 0) & ((last < 0) | ((last == 0) & wins_tie))
    votes = totals.select(
        is_upper_newer.filter(pl.col("key") == pl.col("key").shift(), units != 0)
    ).to_series()
    return 2 * votes.sum() > len(votes)


def _is_exported_again(sales: pl.DataFrame, is_replaced: pl.Series, days: pl.DataFrame) -> bool:
    """A newer export repeats a block's whole day. After a page break, other sales of that day follow.

    `sales` has only the rows with a duplicate key, and `days` the block and date of every sale.
    """
    sales = sales.with_columns(is_replaced=is_replaced)
    sales = sales.filter(pl.col("key").is_in(sales["key"].filter(is_replaced).implode()))
    sales = sales.with_columns(pl.col("units").sum().over("key", "block").abs())
    newest_units = pl.when(~pl.col("is_replaced")).then("units").max().over("key")
    sales = sales.with_columns(confirmed=pl.col("units") <= newest_units).filter("is_replaced")
    counts = sales.group_by("block", "date").agg(pl.sum("confirmed"))
    days = days.filter(pl.col("date").is_in(counts["date"].unique().implode()))
    counts = counts.join(days.group_by("block", "date").len(), on=["block", "date"])
    shares = counts.group_by("block").agg(pl.sum("confirmed") / pl.sum("len"))["confirmed"]
    return bool((shares >= _MIN_CONFIRMED_SHARE).all())
