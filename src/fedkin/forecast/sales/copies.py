"""Asks about rows that may be copies of others in their block, which no header or title separates."""

import datetime
import math
import re
from collections.abc import Mapping, Sequence

import polars as pl

from fedkin.forecast.sales.column_choice import Columns
from fedkin.forecast.sales.options import CopyKind, SalesOptions
from fedkin.forecast.sales.questions import Question
from fedkin.forecast.sales.result import RowIssue, remove_rows
from fedkin.forecast.sales.text_columns import match_pattern

# With fewer different units and fewer different sales, every line of a day can occur twice by chance.
MIN_DISTINCT_UNITS_COUNT, _MIN_DISTINCT_SALE_COUNT = 4, 20
_MAX_TILL_COUNT = 10
_CHANNEL_PATTERN = re.compile(
    r"(channel|shift|till|register|terminal|[ck]anaa?l|schicht|kass(a|en?)|caisse|caja|turno)"
    r"[\W_]*(id|no|nr|num|number|nummer|name|code|type|de vent[ae]s?)?\W*$",
    re.IGNORECASE,
)
_MIN_LOWER_UNITS_SHARE = 0.25
# A column of amounts can have placeholders such as "n/a" in its other cells.
_MIN_AMOUNT_SHARE = 0.9
_PAYMENT_PATTERN = re.compile(r"pay|(?<!bar)tender|zahl|paiement|pago|pagam|betaa?l", re.IGNORECASE)
# Single sales can repeat fewer products of a day by chance, and leave fewer days without any repetition.
_MIN_REPEATED_PRODUCT_COUNT, _MIN_PLAIN_DAY_SHARE = 5, 1 / 3
_DAILY_TOTALS_DAY_SHARE = 2 / 3
"""With one row for each product on this share of its days, a file has daily totals, not single sales."""
_MIN_KEY_COUNT = 10
"""Fewer lines can all have different values by chance."""
_MIN_JOINED_RECEIPT_SHARE = 0.5
_SAMPLE_ROW_COUNT = 2**14
_LINE_COLUMNS = ("store", "receipt", "date", "product", "units", "price", "is_subtracted")


def remove_repeated_rows(
    rows: pl.DataFrame, block_rows: list[int], columns: Columns, headers: Sequence[str], options: SalesOptions
) -> tuple[pl.DataFrame, list[RowIssue]]:
    """Follows `remove_overlaps`. `block_rows` start the blocks, and `headers` are those of the file."""
    rows, issues, kept_dates = _remove_repeated_days(rows, options)
    is_unanswered = ~rows["date"].is_in(kept_dates).fill_null(False)
    # Rows that differ in a status or a type, such as a sale and its void, are no copies.
    line_names = [*_LINE_COLUMNS, *map(str, columns.kinds)]
    if options.copies.get("rows") == "keep":
        removed: list[RowIssue] = []
    elif rows["receipt"].count():
        is_copy = _find_returning_receipts(rows, [*line_names, "date_text", "time"])
        reason = "an earlier row of its receipt, above other receipts"
        rows, removed = remove_copies(rows, is_copy & is_unanswered, "rows", reason, options)
    else:
        # A till has one of a few whole numbers. Amounts, counts and row ids differ between copies.
        numbers = [
            name
            for name in map(str, columns.number_indexes)
            if rows[name].n_unique() <= _MAX_TILL_COUNT and not match_pattern(rows[name], "[.,]").any()
        ]
        labels = [*map(str, (*columns.kinds, *columns.text_indexes)), *numbers]
        is_copy = _find_repeated_totals(rows, block_rows, {name: headers[int(name)] for name in labels})
        reason = "a later row for its product and day, although other days have only one"
        rows, removed = remove_copies(rows, is_copy & is_unanswered, "rows", reason, options)
    issues += removed
    keys = rows.select(line_names).hash_rows()
    if not (is_repeated := find_duplicates(keys, keys.filter(rows["units"] != 0))).any():
        return rows, issues
    # The first rows, and the receipts with a repeated line, show what a column means.
    is_examined = is_repeated | (pl.int_range(rows.height, eager=True) < _SAMPLE_ROW_COUNT)
    receipts = rows.select("store", "receipt", "date").hash_rows()
    if rows["receipt"].count():
        is_examined = receipts.is_in(receipts.filter(is_examined).implode())
    names = {str(index): headers[index] for index in (*columns.text_indexes, *columns.number_indexes)}
    for name, header in (names | {"receipt": "receipt"}).items():
        lines = rows.select("units", value=name, key=keys, receipt=receipts).with_row_index()
        lines = lines.filter(is_examined, pl.col("units") != 0, pl.col("value").is_not_null())
        if not (copies := _find_repeated_ids(lines)).is_empty():
            reason = f"an earlier row with the same {header!r}"
        elif rows["receipt"].count() and not (copies := _find_joined_lines(lines, header)).is_empty():
            reason = f"the same line in its receipt, under another {header!r}"
        else:
            continue
        is_copy = rows.select(select_rows(copies)).to_series()
        rows, removed = remove_copies(rows, is_copy, "lines", reason, options)
        return rows, issues + removed
    return rows, issues


def remove_copies(
    rows: pl.DataFrame, is_copy: pl.Series, kind: CopyKind, reason: str, options: SalesOptions
) -> tuple[pl.DataFrame, list[RowIssue]]:
    """Keep or drop the rows of `is_copy`, as stated for their `kind`. `reason` says what such a row has."""
    if options.copies.get(kind) == "keep" or not is_copy.any():
        return rows, []
    if options.copies.get(kind) == "drop":
        return remove_rows(rows, [(reason, "product", pl.lit(is_copy))])
    row, date, product = rows.filter(is_copy).select("row", "date", "product").row(0)
    raise Question(
        f"row {row} ({product!r} on {date}) has {reason}. Are such rows, {is_copy.sum()} in all, sales of "
        "their own, or copies?",
        [SalesOptions(copies={kind: "drop"}), SalesOptions(copies={kind: "keep"})],
    )


def select_rows(selected: pl.DataFrame) -> pl.Expr:
    """Return whether a row's position is in the column `index` of `selected`."""
    return pl.int_range(pl.len(), dtype=pl.UInt32).is_in(selected["index"].implode())


def find_duplicates(keys: pl.Series, counted_keys: pl.Series) -> pl.Series:
    """Return whether each of `keys` is in `counted_keys` twice. Sorting needs less memory than hashing."""
    counted_keys = counted_keys.sort()
    return keys.is_in(counted_keys.filter(counted_keys == counted_keys.shift()).implode())


def _remove_repeated_days(
    rows: pl.DataFrame, options: SalesOptions
) -> tuple[pl.DataFrame, list[RowIssue], list[datetime.date]]:
    """Ask about a day that occurs several times, as after appending an export without its header.

    The last result has the days whose copies are kept.
    """
    keys = rows.select("store", "product", "receipt", "date_text", "time", "units").hash_rows()
    days = _count_copies(rows, keys, pl.col("units").is_not_null()).filter(
        pl.col("copy_counts").list.sum() == pl.col("len"),
        (pl.col("units") >= MIN_DISTINCT_UNITS_COUNT) | (pl.col("sale_count") >= _MIN_DISTINCT_SALE_COUNT),
    )
    counts = {
        date: count
        for date, counts in days.select("date", "copy_counts").iter_rows()
        if (count := math.gcd(*counts)) > 1
    }
    if not counts or options.copies.get("days") == "keep":
        return rows, [], list(counts)
    if "days" not in options.copies:
        date, count = next(iter(counts.items()))
        raise Question(
            f"every row of {date} occurs {'twice' if count == 2 else f'{count} times'}. Are all of them "
            "sales, or does an appended export repeat that day?",
            [SalesOptions(copies={"days": "keep"}), SalesOptions(copies={"days": "drop"})],
        )
    is_copy = pl.int_range(pl.len()).over("key") % pl.col("date").replace_strict(counts, default=1) > 0
    is_copy = pl.lit(rows.select("date", key=keys).select(is_copy).to_series())
    return *remove_rows(rows, [("a copy of its whole day", "product", is_copy)]), []


def _find_repeated_totals(
    rows: pl.DataFrame, block_rows: list[int], label_headers: Mapping[str, str]
) -> pl.Series:
    """In a file of daily totals, return all but the last row of a product's day. Its units may have risen."""
    blocks = pl.Series(sorted(block_rows), dtype=pl.UInt32).search_sorted(rows["row"], "right")
    keys = rows.select("store", "product", "date_text", "time", "is_subtracted", block=blocks).hash_rows()
    is_sale = (rows["is_sale"] & (rows["units"] > 0)).fill_null(False)
    is_repeated = find_duplicates(keys, keys.filter(is_sale)) & is_sale
    repeated_day_count, day_count = (rows["date"].filter(mask).n_unique() for mask in (is_repeated, is_sale))
    if not repeated_day_count or day_count - repeated_day_count < _MIN_PLAIN_DAY_SHARE * day_count:
        return pl.repeat(False, rows.height, eager=True)
    repeated_count = pl.col("copy_counts").list.len()
    product_count = pl.col("len") - pl.col("copy_counts").list.sum() + repeated_count
    days = _count_copies(rows, keys, pl.lit(is_sale))
    whole_days = days.filter(
        "is_restarted",
        repeated_count >= (product_count / 2).clip(_MIN_REPEATED_PRODUCT_COUNT),
        pl.col("len").filter(repeated_count.is_null()).median() >= 0.75 * product_count,
    )
    is_whole = pl.col("date").is_in(whole_days["date"].implode())
    is_copy = is_whole & ~pl.struct("key", "channel").is_last_distinct()
    day_keys = rows.select("store", "product", "date", "is_subtracted", block=blocks).hash_rows()
    # Single sales repeat a product on most days once a day's squared count reaches the product count.
    has_daily_totals = (repeated_count.is_null().mean() >= _DAILY_TOTALS_DAY_SHARE) & (
        pl.coalesce(product_count, "len").cast(pl.Float64).pow(2).mean()
        >= rows["product"].filter(is_sale).n_unique()
    )
    if _count_copies(rows, day_keys, pl.lit(is_sale)).select(has_daily_totals).item():
        # A row with another price or label is another sale, and so is one product's row with other units.
        is_partial = pl.col("date").is_in(days.filter("is_restarted", repeated_count > 1)["date"].implode())
        is_copy |= is_partial & ~pl.struct("key", "label").is_last_distinct()
        is_copy |= (pl.col("units") > 1) & ~pl.struct("key", "label", "units").is_last_distinct()
    labels = rows.select("price", "promotion", "unit_of_measure", *label_headers).hash_rows()
    label_rows = rows.select("store", "date", "units", *label_headers, key=keys).filter(
        is_sale, rows["product"].is_in(rows["product"].filter(is_repeated).unique().implode())
    )  # Without the products that never repeat, such as a total row with an empty label.
    channel_names = _find_channel_names(
        label_rows.filter(is_whole),
        label_rows.filter(~pl.col("date").is_in(rows["date"].filter(is_repeated).unique().implode())),
        {name: each for name, each in label_headers.items() if rows[name].n_unique() <= _MAX_TILL_COUNT},
    )
    channels = rows.select("store", *channel_names).hash_rows()
    sales = rows.select("date", "units", key=keys, label=labels, channel=channels)
    sales = sales.with_row_index().filter(is_repeated)
    return rows.select(select_rows(sales.filter(is_copy))).to_series()


def _find_channel_names(
    repeated_days: pl.DataFrame, plain_days: pl.DataFrame, headers: Mapping[str, str]
) -> list[str]:
    """Return the columns of `headers` that name a channel, shift or till, which has one value on a plain day.

    So does a status or a rare count, which can change between two exports. But a later export has no fewer
    units for many products. Without that evidence, the header must name the channel.
    """
    is_lower = pl.col("units") < pl.col("units").shift().over("key")
    names = []
    for name, header in headers.items():
        if plain_days.group_by("store", "date").agg(pl.n_unique(name))[name].median() != 1:
            continue
        is_changed = pl.col(name).ne_missing(pl.col(name).shift().over("key"))
        later = repeated_days.with_columns(is_changed=is_changed, is_lower=is_changed & is_lower)
        later = later.filter(~pl.col("key").is_first_distinct())
        shares = later.group_by("date").agg(pl.mean("is_changed", "is_lower"))
        has_second_channel = (shares["is_changed"] > 0.5) & (shares["is_lower"] >= _MIN_LOWER_UNITS_SHARE)
        if has_second_channel.any() or _CHANNEL_PATTERN.search(header):
            names.append(name)
    return names


def _find_returning_receipts(rows: pl.DataFrame, line_names: list[str]) -> pl.Series:
    """Return the repeated lines of receipts that come back, if those of all others are adjacent."""
    lines = rows.select(
        "units",
        key=rows.select(line_names).hash_rows(),
        receipt=rows.select("store", "receipt", "date").hash_rows(),
    )
    lines = lines.with_row_index().filter(rows["receipt"].is_not_null(), pl.col("units").is_not_null())
    lines = lines.with_columns(run=pl.col("receipt").rle_id())
    receipts = lines["receipt"].filter(lines["receipt"].ne_missing(lines["receipt"].shift()))
    lines = lines.filter(find_duplicates(lines["receipt"], receipts))
    first_run = pl.col("run").min()
    later = lines.with_columns(is_copy=pl.col("run") > first_run.over("key"))
    later = later.filter(pl.col("run") > first_run.over("receipt"))
    # The receipts of two tills come back more than once, or with other lines.
    is_repetition = pl.col("is_copy") & (pl.col("run").n_unique().over("receipt") == 1)
    return rows.select(select_rows(later.filter(is_repetition.all()))).to_series()


def _find_repeated_ids(lines: pl.DataFrame) -> pl.DataFrame:
    """Return the later rows of a line, if `value` identifies it in the file or numbers it in its receipt."""
    is_first = pl.struct("key", "value").is_first_distinct()
    distinct, text = lines.filter(is_first), pl.col("value").cast(pl.String)
    if distinct.height < _MIN_KEY_COUNT:
        return lines.clear()
    is_id = pl.col("value").is_unique().all() & ~text.str.contains(r"\d[.,]\d|\s").any()
    number = pl.int_range(1, pl.len() + 1).over("receipt")
    is_line_number = (text == number.cast(pl.String)).all() & (number.max() > 1)
    return lines.filter(~is_first) if distinct.select(is_id | is_line_number).item() else lines.clear()


def _find_joined_lines(lines: pl.DataFrame, header: str) -> pl.DataFrame:
    """Return the rows under a receipt's later `value`, such as a second payment, if most repeat lines.

    A second item has another discount or id too, so under other headers whole receipts must repeat.
    """
    is_later = pl.col("value") != pl.col("value").first().over("receipt")
    lines = lines.with_columns(line_count=pl.col("key").n_unique().over("receipt"))
    is_repeated = pl.col("key").is_in(lines.filter(~is_later)["key"].implode())
    later = lines.filter(is_later)
    joined = later.filter(is_repeated.all().over("receipt"))
    text = lines["value"].cast(pl.String)
    is_number = text.filter(text != "").str.contains(r"\d")
    is_amount = text.str.contains(r"\d[.,]\d").any() and is_number.sum() > _MIN_AMOUNT_SHARE * len(is_number)
    if is_amount or not _PAYMENT_PATTERN.search(header):
        joined = joined.filter(pl.col("key").n_unique().over("receipt") == pl.col("line_count"))
        counts = [each.filter(pl.col("line_count") > 1)["receipt"].n_unique() for each in (joined, later)]
        return joined if counts[0] > _MIN_JOINED_RECEIPT_SHARE * counts[1] else lines.clear()
    is_usual = joined["receipt"].n_unique() >= _MIN_JOINED_RECEIPT_SHARE * later["receipt"].n_unique()
    return joined if is_usual else lines.clear()


def _count_copies(rows: pl.DataFrame, keys: pl.Series, is_counted: pl.Expr) -> pl.DataFrame:
    """Return the row count `len` by `date`. The other columns describe its repeated `keys`, or are null."""
    rows = rows.select("date", "units", key=keys).filter(is_counted, pl.col("date").is_not_null())
    copies = rows.filter(find_duplicates(rows["key"], rows["key"])).with_columns(
        is_copy=~pl.col("key").is_first_distinct()
    )
    copies = copies.group_by("date").agg(
        pl.n_unique("units"),
        sale_count=pl.col("key").filter(pl.col("units") != 0).n_unique(),
        copy_counts=pl.col("key").unique_counts(),
        is_restarted=(pl.col("is_copy").cum_max() == pl.col("is_copy")).all(),
    )
    return rows.group_by("date").len().join(copies, on="date", how="left").sort("date")
