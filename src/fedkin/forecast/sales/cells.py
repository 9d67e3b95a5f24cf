"""Arranges the cells of a sales table as one row per date and product, whatever its layout."""

import dataclasses
import itertools
import re

import polars as pl

from fedkin.forecast.sales.column_choice import Columns
from fedkin.forecast.sales.dates import name_numbered_weeks
from fedkin.forecast.sales.headers import is_week_header, normalize_header
from fedkin.forecast.sales.numbers import is_numeric, parse_other_numbers
from fedkin.forecast.sales.options import (
    KIND_COLUMNS,
    OPTIONAL_COLUMNS,
    REPEATED_ROW_HEADER,
    REQUIRED_COLUMNS,
    RowFilter,
    SalesOptions,
)
from fedkin.forecast.sales.questions import Question
from fedkin.forecast.sales.subtotals import MIN_DISTINCT_SUM_COUNT, TOTAL_PATTERN
from fedkin.forecast.sales.tables import Table
from fedkin.forecast.sales.text_columns import (
    create_constant_column,
    edit_texts,
    encode_texts,
    list_distinct,
    match_pattern,
    match_values,
)
from fedkin.protocol.errors import ConfigurationError

SEVERAL_COLUMNS_MESSAGE = "the file has several columns for one date: keep only those with units"
_OTHER_MEASURE_PATTERN = (
    r"(?:week)?day|week|(?:customer|guest|transaction|visitor)s?(?:count)?|temp(?:erature)?|revenue"
)
"""Headers of the numbers that a sheet with a column per product often has beside the products."""
_MIN_GROUPED_FRACTION = 0.2
_MIN_DISTINCT_FRACTION = 0.9


def arrange_cells(
    table: Table, columns: Columns, options: SalesOptions, warnings: list[str]
) -> tuple[pl.DataFrame, dict[str, str]]:
    """Return the cells, and the header of each column of the layout that the file has.

    The cells are `row`, `is_selected` and `is_subtracted` by the options, the layout's columns by name,
    and all others by index.
    """
    indexes = columns.indexes
    headers = {column: table.header.cells[index] for column, index in indexes.items()}
    table = dataclasses.replace(table, cells=_fill_stores(_fill_receipts(table, columns, options), indexes))
    is_subtracted = pl.repeat(False, table.cells.height, eager=True)
    for text in options.return_filters:
        is_subtracted |= table.create_row_mask([text])
    absent = create_constant_column(None, table.cells.height)
    cells = table.cells.select(
        "row",
        *map(
            str, (*table.header.pivot_indexes, *columns.kinds, *columns.text_indexes, *columns.number_indexes)
        ),
        *(
            pl.col(str(indexes[column])).alias(column) if column in indexes else absent.alias(column)
            for column in (*REQUIRED_COLUMNS, *OPTIONAL_COLUMNS)
            if column not in KIND_COLUMNS
        ),
        is_selected=table.create_row_mask(options.filters),
        is_subtracted=is_subtracted,
    )
    if pivot_column := table.header.pivot_column:
        values = _list_pivot_values(table, warnings)
        headers |= {pivot_column: f"{len(values)} headers", "units": "the cells below"}
        if pivot_column == "date":
            _check_date_columns(table, columns)
        cells = _unpivot_cells(
            cells.drop(set(map(str, table.header.pivot_indexes)) - {*values}), pivot_column, values
        )
    else:
        if "units" not in indexes:
            cells = cells.with_columns(units=create_constant_column("1", cells.height))
            headers["units"] = "a row per unit"
        cells = _fill_groups(_fill_groups(cells, "date", "product", options), "product", "date", options)
    for index, column in columns.kinds.items():
        headers.setdefault(column, table.header.cells[index])
    return _join_date_parts(cells, headers), headers


def _list_pivot_values(table: Table, warnings: list[str]) -> dict[str, str]:
    """Return the date or product of each column of units."""
    values = {str(index): table.header.cells[index] for index in table.header.pivot_indexes}
    if table.header.pivot_column == "date":
        return values
    others = [
        values.pop(name)
        for name, header in list(values.items())
        if re.fullmatch(_OTHER_MEASURE_PATTERN, normalize_header(header))
        or (table.cells[name].count() and not is_numeric(table.cells[name]))
    ]
    if not values:
        raise ConfigurationError(f"no column of {table.header.cells[:100]} holds the units of a product")
    exceptions = f", but not {others}" if others else ""
    products = list(values.values())[:100]
    warnings.append(f"the products are {products}{exceptions}. --ignore-column HEADER leaves one out")
    return values


def _check_date_columns(table: Table, columns: Columns) -> None:
    def get_shape(index: int) -> str:
        return re.sub(r"\d+", "0", re.sub(r"[^\W\d]+\.?", "a", table.header.cells[index]))

    shapes = set(map(get_shape, table.header.pivot_indexes))
    for index in columns.number_indexes:
        if get_shape(index) in shapes and "total" not in (header := table.header.cells[index]).lower():
            raise ConfigurationError(
                f"the header {header!r} of a column of units is no date: write it as YYYY-MM-DD, or pass "
                + SalesOptions(ignored_headers=(header,)).format_arguments()
            )
    if "" in table.header.cells[table.header.pivot_indexes[0] : table.header.pivot_indexes[-1]]:
        raise ConfigurationError(SEVERAL_COLUMNS_MESSAGE)


def check_repeated_products(
    rows: pl.DataFrame, table: Table, columns: Columns, block_rows: list[int]
) -> None:
    """With a column per date, a product's second row holds another measure, such as its revenue."""
    if table.header.pivot_column != "date":
        return
    cells = rows.unique("row").sort("row").with_columns(block=pl.col("row").is_in(block_rows).cum_sum())
    products = cells.filter(
        "is_selected", pl.col("product").is_not_null(), ~match_pattern(cells["product"], TOTAL_PATTERN)
    )
    repeated = products.filter(~pl.struct("store", "product", "block").is_first_distinct())
    if repeated.height:
        row, product = repeated.select("row", "product").row(0)
        text = f"the file has a column per date, and row {row} repeats the product {product!r}"
        answers = [
            SalesOptions(filters=(f"{table.header.cells[index]}={value}",))
            for index in (*columns.kinds, *columns.text_indexes)
            if not products.select("store", "product", str(index)).is_duplicated().any()
            for value in list_distinct(products[str(index)])
        ]
        if answers:
            raise Question(f"{text}. Which rows have the units?", answers)
        raise ConfigurationError(f"{text}: pass --where HEADER=VALUE to select the rows with units")


def _unpivot_cells(cells: pl.DataFrame, pivot_column: str, values: dict[str, str]) -> pl.DataFrame:
    dtype = pl.Enum(pl.concat(list_distinct(cells[name]) for name in values).unique().sort())
    units = pl.concat(cells[name].cast(pl.String).cast(dtype) for name in values)
    indexes = (units.is_not_null() & ~match_values(units, ["-", "\u2013"])).arg_true()
    names = encode_texts(pl.Series(values.values())).gather(indexes // cells.height)
    rows = cells.drop(values)[indexes % cells.height]
    return rows.with_columns(names.alias(pivot_column), units=units.gather(indexes))


def _fill_receipts(table: Table, columns: Columns, options: SalesOptions) -> pl.DataFrame:
    """Repeat on a receipt's lines what only its first row states, for the row filters too."""
    cells, indexes = table.cells, columns.indexes
    kinds = list(map(str, columns.kinds))
    if "product" not in indexes or "date" not in indexes:
        return cells
    is_line = pl.col(str(indexes["product"])).is_not_null()
    if "receipt" in indexes:
        receipt = pl.col(str(indexes["receipt"])).forward_fill()
        is_first = receipt.ne_missing(receipt.shift())
    elif kinds and normalize_header(table.header.cells[indexes["product"]]).startswith("lineitem"):
        is_first = pl.any_horizontal(pl.col(kinds).is_not_null())
    elif statuses := [
        name for name in kinds if not cells.select(pl.col(name).filter(is_line).count()).item()
    ]:
        is_first = pl.any_horizontal(pl.col(statuses).is_not_null())
    else:
        return cells
    starts = cells.select(is_first).to_series()
    is_later_line = cells.select(is_line).to_series() & ~starts
    keys = [*kinds, *(str(indexes[column]) for column in ("date", "time", "store") if column in indexes)]
    filtered = (table.find_index(RowFilter.from_text(text).header) for text in options.filters)
    names = [
        name
        for name in dict.fromkeys((*keys, *map(str, (*columns.text_indexes, *filtered))))
        if cells[name].null_count() and not (cells[name].is_not_null() & is_later_line).any()
    ]
    start_counts = ((cells[name].is_not_null() & starts).sum() for name in names if name in keys)
    if max(start_counts, default=0) < _MIN_DISTINCT_FRACTION * int(starts.sum()) or not is_later_line.any():
        return cells
    if "receipt" in indexes:
        cells = cells.with_columns(receipt)
    start_indexes = starts.to_frame("start").select(
        pl.when("start").then(pl.int_range(pl.len())).forward_fill()
    )
    return cells.with_columns(pl.col(names).gather(start_indexes.to_series()))


def _fill_stores(cells: pl.DataFrame, indexes: dict[str, int]) -> pl.DataFrame:
    """Repeat a store that is stated only on the first row of each of its groups."""
    stores = cells[str(indexes["store"])] if "store" in indexes else None
    if stores is None or not stores.null_count():
        return cells
    is_grouped = "product" in indexes and stores[0] is not None and not (stores == stores.shift()).any()
    if is_grouped:
        # A row that sums the stores above it repeats their product.
        products = cells[str(indexes["product"])]
        is_grouped = (products == products.shift()).filter(stores.is_null()).sum() < stores.null_count() / 2
    if is_grouped or stores.drop_nulls().is_unique().all():
        return cells.with_columns(stores.forward_fill())
    return cells


def add_repeated_row_column(table: Table, indexes: dict[str, int], options: SalesOptions) -> Table:
    """For a row filter, mark the rows that may be subtotals in a grouped report."""
    if REPEATED_ROW_HEADER not in options.list_filtered_headers():
        return table
    is_repeated = pl.repeat(False, table.cells.height, eager=True)
    if indexes.keys() >= {"date", "product"}:
        for group, member in itertools.permutations(
            table.get_column(indexes[key]) for key in ("date", "product")
        ):
            is_repeated |= pl.select(_is_last_repetition(pl.lit(group), pl.lit(member))).to_series()
    texts = encode_texts(pl.Series(["no", "yes"])).gather(is_repeated.cast(pl.UInt8))
    return table.add_column(REPEATED_ROW_HEADER, texts)


def _is_last_repetition(group: pl.Expr, member: pl.Expr) -> pl.Expr:
    """Return whether a row has no group, and is the last of several rows of its member."""
    is_repeated = group.is_null() & (member == member.shift()).fill_null(False)
    return is_repeated & ~is_repeated.shift(-1, fill_value=False)


def _fill_groups(
    cells: pl.DataFrame, group_column: str, member_column: str, options: SalesOptions
) -> pl.DataFrame:
    """Repeat a value that a grouped report, or a merged cell, states only at the start of its group.

    A subtotal row has no member, or repeats the previous row's and sums earlier rows. It is not filled.
    """
    if cells[group_column].null_count() < _MIN_GROUPED_FRACTION * cells.height:
        return cells
    group, member = pl.col(group_column), pl.col(member_column)
    is_member = group.is_null() & member.is_not_null() & member.ne_missing(member.shift())
    is_member &= group.is_not_null().cum_max()
    starts = cells.filter(group.is_not_null()).select("store", group_column)
    if (
        cells.select(is_member.mean()).item() < _MIN_GROUPED_FRACTION
        or starts.n_unique() < _MIN_DISTINCT_FRACTION * starts.height
    ):
        return cells
    cells = cells.with_columns(
        value=parse_other_numbers(cells["units"]),
        group_index=group.is_not_null().cum_sum(),
        is_repeated=_is_last_repetition(group, member),
    )
    value = pl.col("value")
    is_sum = is_copy = pl.lit(False)
    for keys in (["group_index"], ["group_index", member_column]):
        # A report rounds its rows and its sums separately.
        is_equal = ((value.cum_sum() - value).over(keys) - value).abs() <= 0.01 + value.abs() / 50
        has_several_terms = value.cum_count().over(keys) > 2
        is_sum |= is_equal & has_several_terms
        is_copy |= is_equal & ~has_several_terms
    # In a list of single units, many rows equal the one above.
    is_candidate = pl.col("is_repeated") & (value > 1)
    # A copy of one row may be a second sale, unless nearly every member has a repeated row.
    member_count = pl.struct("group_index", member_column).filter(member.is_not_null(), value > 0).n_unique()
    has_subtotals = cells.select(
        (is_sum.filter(is_candidate, is_sum | ~is_copy).mean() > 0.7)
        | (
            ((is_sum | is_copy).filter(is_candidate).mean() > 0.7)
            & (pl.col("is_repeated").sum() >= 0.9 * member_count)
        )
    ).item()
    if REPEATED_ROW_HEADER in (*options.list_filtered_headers(), *options.accepted_headers):
        has_subtotals = False
    elif has_subtotals:
        _check_subtotal_evidence(cells, is_sum & is_candidate, is_copy & ~is_sum & is_candidate)
    cells = cells.drop("value", "group_index", "is_repeated")
    is_member = group.is_null() & member.is_not_null()
    if has_subtotals:
        is_member &= ~_is_last_repetition(group, member)
    is_heading = member.is_null() & pl.col("units").is_null()
    filled = pl.when(is_member).then(group.forward_fill()).otherwise(group)
    return cells.with_columns(filled.alias(group_column)).filter(~is_heading)


def _check_subtotal_evidence(cells: pl.DataFrame, is_sum: pl.Expr, is_copy: pl.Expr) -> None:
    """Ask unless sums of several rows show subtotals. A copy of one row shows none, nor does a rare sum."""
    sums = pl.col("value").filter(is_sum)
    has_sums = (sums.len() >= is_copy.sum()) | (sums.n_unique() >= MIN_DISTINCT_SUM_COUNT)
    if not cells.select(has_sums & (2 * pl.col("is_repeated").sum() >= pl.col("group_index").max())).item():
        row = cells.select(pl.col("row").filter(is_sum | is_copy).first()).item()
        raise Question(
            f"rows such as row {row} equal the units above them. Are they subtotals, or sales?",
            [
                SalesOptions(filters=(f"{REPEATED_ROW_HEADER}=no",)),
                SalesOptions(accepted_headers=(REPEATED_ROW_HEADER,)),
            ],
        )


def _join_date_parts(cells: pl.DataFrame, headers: dict[str, str]) -> pl.DataFrame:
    """Complete week and day numbers from the columns `year` and `month`. Drops unused ones from `headers`."""
    is_week = is_week_header(headers["date"])
    if is_week:
        cells = cells.with_columns(edit_texts(cells["date"], name_numbered_weeks))
    parts = ["year"] if is_week else ["year", "month"]
    numbers = None
    if all(part in headers for part in parts):
        numbers = edit_texts(cells["date"], lambda texts: texts.str.extract(r"^(?:\p{L}+\.? ?)?(\d\d?)$"))
    if numbers is None or not numbers.count():
        parts = []
    for part in {"year", "month"}.difference(parts):
        headers.pop(part, None)
    if numbers is None or not parts:
        return cells
    date = pl.concat_str(*parts, numbers, separator="-W" if is_week else "-")
    return cells.with_columns(
        date=encode_texts(cells.select(pl.coalesce(date, pl.col("date").cast(pl.String))).to_series())
    )
