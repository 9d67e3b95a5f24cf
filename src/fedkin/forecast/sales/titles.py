"""Finds the rows that are no sales and have words or repeat the header. They split a file into blocks."""

import itertools
import re
from collections.abc import Callable
from typing import NamedTuple

import polars as pl

from fedkin.forecast.sales.column_choice import Columns
from fedkin.forecast.sales.dates import DATE_PATTERN, is_date
from fedkin.forecast.sales.kind_words import may_name_other_rows
from fedkin.forecast.sales.subtotals import NAMED_TOTAL_PATTERN, TOTAL_PATTERN
from fedkin.forecast.sales.tables import Table
from fedkin.forecast.sales.text_columns import edit_texts, list_distinct, match_pattern, match_values

_Cells = tuple[str | None, ...]
_WORD_PATTERN = re.compile(r"[^\W\d_]")
_NUMBER_PATTERN = re.compile(r"-?\d+([.,]\d+)*")
_CODE_PATTERN = r"^(# ?)?\d+$"
"""A number that may name a store or a till."""
_NO_SALES_PATTERN = (
    r"(?i)^((store |shop )?closed|(\w+ )?holiday|no (sales?|data)|none|null|nan?"
    r"|geschlossen|ruhetag|feiertag|ferm[eé]|f[eé]ri[eé]|cerrado|festivo|chiuso|fechado|gesloten)"
    r"(\W*$| (for|due to) | ?[-:(])"
)
"""A units cell that stands for 0 on a day without sales."""
_PAGE_PATTERN = re.compile(
    r"(?i)\W*\b(page|seite|p[aá]gina|sida|side|sivu|strona)\W*\d+(\W*\w{0,3}\W*\d+)?\W*$"
    r"|[\s,(-]+(continued|cont'?d?\.?)\)?$|^sep=.?$"
)
"""Page numbers, '(continued)' and Excel's line for the delimiter."""


class Title(NamedTuple):
    text: str
    """All cells of the row, with # for dates and times."""
    name: str
    """The cells with words, as in the file."""
    label: str
    """`name` with # for dates and numbers, which differ in the next export."""
    word_cell_count: int = 1

    def list_forms(self) -> tuple[str, str, str]:
        return self.text, self.name, self.label


def find_blocks(table: Table, rows: pl.DataFrame, columns: Columns) -> dict[int, list[Title | None]]:
    """Return the titles above each block by its first sale's row. None is a repeated header.

    `rows` comes from `arrange_cells`, with `is_sale`.
    """
    sale_rows = rows["row"].filter(rows["is_sale"])
    if table.header.pivot_column:
        sale_rows = sale_rows.unique().sort()
    if sale_rows.is_empty():
        return {}
    is_other = pl.repeat(True, table.cells.height, eager=True)
    is_other = is_other.scatter(sale_rows - table.cells["row"][0], False)
    is_other &= table.cells["row"] < sale_rows[-1]  # A footer has no sale below it.
    lines: list[tuple[int, _Cells | None]] = [(0, (*row,)) for row in table.header.title_rows]
    values: set[str] = set()
    if is_other.any():
        is_header = table.find_repeated_headers([*columns.indexes.values(), *table.header.pivot_indexes])
        lines += [(row, None) for row in table.cells["row"].filter(is_other & is_header)]
        cells, values = _find_title_cells(table, rows, columns, is_other & ~is_header, sale_rows)
        lines += [(row[0], row[1:]) for row in cells.iter_rows()]
    lines.sort(key=lambda line: line[0])
    distinct_cells = {cells for _, cells in lines if cells}
    values.update(filter(None, itertools.chain(*distinct_cells)))
    titles = {cells: _create_title(cells, values) for cells in distinct_cells}
    starts = sale_rows.gather(sale_rows.search_sorted(pl.Series([row for row, _ in lines], dtype=pl.UInt32)))
    numbers = {cells for cells, title in titles.items() if title and re.fullmatch(r"[1-9]\d*", title.text)}
    number_starts = [start for start, (_, line) in zip(starts, lines, strict=True) if line in numbers]
    if numbers and not _has_restart(rows, number_starts):
        titles |= dict.fromkeys(numbers)  # They are page numbers.
    blocks: dict[int, list[Title | None]] = {sale_rows[0]: []}
    total_titles = {cells: title for cells in distinct_cells if (title := _create_total_title(cells))}
    day_starts: set[int] = set()
    footers: set[_Cells] = set()
    if total_titles:
        day_starts = _find_day_starts(rows) - {sale_rows[0]}
        # A footer ends every group of days: it is also below the last sale, or between all of several days.
        cells, _ = _find_title_cells(table, rows, columns, table.cells["row"] > sale_rows[-1], sale_rows)
        footers.update(cells.drop("row").iter_rows())
        for total, title in total_titles.items():
            labeled = (
                start for start, (_, line) in zip(starts, lines, strict=True) if title.text in (line or ())
            )
            if len(day_starts) > 1 and day_starts.issubset(labeled):
                footers.add(total)
    for start, (row, line) in zip(starts, lines, strict=True):
        if line is None or titles.get(line):
            blocks.setdefault(start, []).append(None if line is None else titles[line])
        elif line in total_titles and start == row + 1 and not (line in footers and start in day_starts):
            blocks.setdefault(start, []).append(total_titles[line])
    return blocks


def find_sale_rows(rows: pl.DataFrame) -> pl.Series:
    """Return whether each of `rows` has a date, and a product for which the file states any value."""
    is_sale = _find_dates(rows["date"], is_date) & rows["product"].is_not_null()
    values = pl.col("units", "price", "promotion", "in_stock", "out_of_stock", "weight", "returned_units")
    has_value = rows.select(pl.any_horizontal(values.is_not_null())).to_series()
    if (is_empty := is_sale & ~has_value).any():
        is_known = rows["product"].is_in(rows["product"].filter(is_sale & has_value).unique().implode())
        # A file that leaves the units of its products empty may also list products that never sold.
        if not (is_known & is_empty).any():
            return is_sale & has_value
        unsold = list_distinct(rows["product"].filter(is_empty & ~is_known))
        return is_sale & ~match_values(rows["product"], list(filter(may_name_other_rows, unsold)))
    return is_sale


def remove_times(dates: pl.Series) -> pl.Series:
    return dates.str.replace(r"[ T]\d{1,2}:\d\d.*", "")


def _find_day_starts(rows: pl.DataFrame) -> set[int]:
    """Return the row of each day's first sale."""
    sales = rows.select("row", day=edit_texts(rows["date"], remove_times)).filter(rows["is_sale"])
    return set(sales.group_by("day").agg(pl.min("row"))["row"])


def _has_restart(rows: pl.DataFrame, first_rows: list[int]) -> bool:
    """Return whether sales return to an earlier day or repeat a product's day only across `first_rows`."""
    sales = rows.select("row", "product", day=edit_texts(rows["date"], remove_times)).filter(rows["is_sale"])
    sales = sales.sort("row").with_columns(page=pl.col("row").is_in(first_rows).cum_sum())

    def has_repetition(*group: str) -> bool:
        day = pl.struct("day", *group)
        is_return = ~day.is_first_distinct() & (day != day.shift())
        is_repeated = pl.struct("day", "product", *group).is_duplicated()
        return bool(sales.select((is_return | is_repeated).any()).item())

    return has_repetition() and not has_repetition("page")


def _is_only_date(text: str) -> bool:
    """`is_date` also accepts 'Voids 2026-03-14', whose word could be a weekday in another language."""
    return not re.search(r"[^\W\d_]{2}", DATE_PATTERN.sub("#", text)) and is_date(text, allows_time=True)


def _find_dates(cells: pl.Series, is_valid: Callable[[str], bool]) -> pl.Series:
    """A cell of numbers is a date, if a damaged one. 'Store 2' and '2. Voids' are none."""
    is_dated = match_pattern(cells, r"\d")
    texts = list_distinct(cells.filter(is_dated & match_pattern(cells, r"^\W*\p{L}|^\d{1,3}\W+\p{L}\D*$")))
    days = remove_times(texts)
    others = texts.filter(days.is_in([day for day in days.unique() if not is_valid(day)]))
    return is_dated & ~cells.is_in(others.to_list()).fill_null(False) if len(others) else is_dated


def _find_title_cells(
    table: Table, rows: pl.DataFrame, columns: Columns, is_other: pl.Series, sale_rows: pl.Series
) -> tuple[pl.DataFrame, set[str]]:
    """Return the rows of `is_other` with a word that no sale has in its column, and the sales' values."""
    others, names = table.cells.filter(is_other), {str(index): key for key, index in columns.indexes.items()}
    keys = {key: others[name] for name, key in names.items() if name in others.columns}
    if others.is_empty():
        return others, set()
    is_entry = has_new_word = is_dated = pl.repeat(False, others.height, eager=True)
    values: set[str] = set()
    is_known, indexes = {}, sale_rows - table.cells["row"][0]
    has_one_cell = others.drop("row").select(pl.sum_horizontal(pl.all().is_not_null()) == 1).to_series()
    for cells in others.drop("row"):
        key = names.get(cells.name, "")
        is_filled = key in ("product", "store", "receipt", "date")
        known = rows[key].filter(rows["is_sale"]) if is_filled else table.cells[cells.name].gather(indexes)
        if isinstance(cells.dtype, pl.Enum):
            cells, known = cells.cast(pl.String), list_distinct(known)
            values.update(known)
        else:
            others = others.with_columns(table.decode_receipts(cells))
            known = known.filter(known.is_in(cells.drop_nulls().implode()))
        is_known[key] = cells.is_in(known.implode()).fill_null(False)
        if int(cells.name) not in map(table.find_index, table.layout.ignored_headers):
            is_word = match_pattern(others[cells.name], r"\p{L}")
            if key not in ("product", "store", "receipt"):
                is_code = has_one_cell & match_pattern(others[cells.name], _CODE_PATTERN)
                if key in ("units", "price") or int(cells.name) in columns.number_indexes:  # It may be a sum.
                    is_code &= match_pattern(others[cells.name], r"^(#|0\d)")
                is_word |= is_code
            has_new_word = has_new_word | (is_word & ~is_known[key])
    has_units = keys["units"].is_not_null() if "units" in keys else is_entry
    if "units" in keys and "product" in keys:
        is_title = keys["product"].is_null() & match_pattern(keys["units"], r"^\p{L}{2}")
        is_title &= ~match_pattern(keys["units"], _NO_SALES_PATTERN) | is_known.get("date", False)
        has_units &= ~is_title
    if "date" in keys:
        is_dated = _find_dates(keys["date"], _is_only_date)
    # The other checks report a sale with a damaged date or without a product, and a receipt's other rows.
    is_entry = has_units & (is_dated | is_known.get("product", False)) | is_known.get("receipt", False)
    for index in (*columns.kinds, *([columns.indexes["receipt"]] if "receipt" in keys else ())):
        is_entry |= is_dated & others[str(index)].is_not_null()
    # With empty cells for 0, a product without sales looks like a title. Sections would repeat products.
    if (
        table.header.pivot_column == "date"
        and rows.height < len(sale_rows) * len(table.header.pivot_indexes)
        and rows.filter("is_sale").n_unique(["store", "product"]) == len(sale_rows)
    ):
        products = [text for text in list_distinct(keys["product"]) if not may_name_other_rows(text)]
        is_entry |= match_values(keys["product"], products)
    return others.filter(has_new_word & ~is_entry), values


def _create_total_title(row: _Cells) -> Title | None:
    """Return a title if `row` is only the label of a total. Its sums may be in the rows below it."""
    text = " ".join(filter(None, row))
    return Title(text, text, text) if re.search(TOTAL_PATTERN, text) and _WORD_PATTERN.search(text) else None


def _create_title(row: _Cells, values: set[str]) -> Title | None:
    """Return None if `row` has only amounts, dates, a page number, or the total of one of `values`."""
    cells = [text for cell in row if (text := " ".join(_PAGE_PATTERN.sub("", (cell or "")[:200]).split()))]
    words = []
    for cell in filter(_WORD_PATTERN.search, cells):
        subject = re.sub(NAMED_TOTAL_PATTERN, "", cell)
        is_total = re.search(TOTAL_PATTERN, cell) or (subject != cell and subject in values)
        if not (is_total or _is_only_date(subject)):
            words.append(cell)
    if len(cells) == 1 and re.search(_CODE_PATTERN, cells[0]) and not is_date(cells[0]):
        words = cells
    if not words:
        return None
    name = " ".join(words)
    label = _NUMBER_PATTERN.sub("#", DATE_PATTERN.sub("#", name))
    return Title(DATE_PATTERN.sub("#", " ".join(cells)), name, label, len(words))
