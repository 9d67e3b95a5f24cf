"""Asks about the titled sections of a report, such as 'Voids' or 'Store: South', before they are summed."""

import itertools
import re

import polars as pl

from fedkin.forecast.sales.dates import is_date
from fedkin.forecast.sales.headers import Cells
from fedkin.forecast.sales.kind_words import Kind, find_kind
from fedkin.forecast.sales.numbers import parse_other_numbers
from fedkin.forecast.sales.options import SECTION_HEADER, RowFilter, SalesOptions
from fedkin.forecast.sales.questions import Question
from fedkin.forecast.sales.subtotals import TOTAL_PATTERN
from fedkin.forecast.sales.tables import Table
from fedkin.forecast.sales.text_columns import (
    edit_texts,
    encode_texts,
    list_distinct,
    match_pattern,
    match_values,
)
from fedkin.protocol.errors import ConfigurationError

_MAX_LISTED_TITLE_COUNT = 4
_PAGE_PATTERN = r"(?i)^(page|seite|p[aá]gina|sida|side|sivu|strona)\W*\d"
_CONTINUATION_PATTERN = r"(?i)[\s,(-]+(continued|cont'?d?\.?)\)?$"
_LABELED_TITLE_PATTERN = r":\s*[^\W\d_]"
"""A report that follows a section such as 'Store: South' has a title of its own."""
_NON_SALE_KINDS = ("void", "other", "return", "refunded")
# Sections of voids or the like with this many rows, and this fraction of the other rows, may hold sales.
_MIN_APPENDED_ROW_COUNT, _MIN_APPENDED_FRACTION = 20, 0.25
_MAX_CANDIDATE_COUNT = 1000
"""More distinct texts in sparse rows are notes or names, and no titles."""
_REPORT_NAME_PATTERN = r"(?i)purchase|budget|forecast|plan|target|test|draft|\d[.,]\d\d(\s|$)|\b0\b|:.*[\d-]"
"""Above a header, a text such as 'Customer Purchases' or 'Refunds: 0' describes the whole report."""


def find_section_titles(table: Table, date_index: int | None, product_index: int | None) -> pl.DataFrame:
    """Return the first `row` and the `title` of each section. An appended report has the title null."""
    titles = _find_title_rows(table).with_columns(pl.col("title").str.replace(_CONTINUATION_PATTERN, ""))
    title_rows, titles = titles["row"], titles.filter(~pl.col("title").str.contains(_PAGE_PATTERN))
    if date_index is None or not isinstance((dates := table.get_column(date_index)).dtype, pl.Enum):
        return titles
    candidates = _find_kind_words(table, dates, product_index)
    candidates = candidates.filter(~pl.col("row").is_in(title_rows.implode()))
    summing_titles = _find_summing_titles(candidates, table, dates)
    titles = pl.concat([titles, summing_titles.select("row", "title")])
    candidates = candidates.filter(~pl.col("is_sale"), ~pl.col("row").is_in(summing_titles["row"].implode()))
    candidates = candidates.filter(~pl.col("has_several_totals"))  # Without a matching sum, it is a summary.
    if product_index is not None and not candidates.is_empty():
        products = table.get_column(product_index)
        if product_index < date_index:  # Labels such as 'Total' are then in the column of products.
            products = pl.select(pl.when(match_pattern(dates, r"\d")).then(products)).to_series()
        candidates = _remove_product_summaries(candidates, table, products)
    if titles.is_empty() and candidates.is_empty():
        return titles
    has_date = match_pattern(dates, r"\d") & ~table.cells["row"].is_in(title_rows.implode())
    is_header = match_values(dates, [table.header.cells[date_index]])
    days = edit_texts(dates, _remove_times)
    rows = (
        pl.DataFrame(
            {
                "row": table.cells["row"],
                "is_header": is_header,
                "is_new_day": days.is_first_distinct() & has_date,
            }
        )
        .with_columns(day=days)
        .filter(has_date | is_header)
    )
    # Above a new day, such a word is a line of the previous day's summary.
    candidates = candidates.join_asof(rows.filter(~pl.col("is_header")), on="row", strategy="forward")
    titles = pl.concat([titles, candidates.filter(~pl.col("is_new_day")).select("row", "title")]).sort("row")
    starts = _find_appended_reports(rows, titles)
    return pl.concat([titles, starts.select("row", title=pl.lit(None, pl.String))]).sort("row")


def add_first_title(
    titles: pl.DataFrame, table: Table, product_index: int | None, options: SalesOptions
) -> pl.DataFrame:
    """Add a title above the first header if a filter names it, or if it names voids or the like.

    Any other text there is the title of the whole report.
    """
    filtered_titles, has_sales_title = _list_filtered_titles(options), False
    # A footer has no product below it, and so begins no section.
    rows, first_page = table.cells["row"], table.cells.clear()
    if product_index is not None:
        products = table.get_column(product_index)
        is_header = match_values(products, [table.header.cells[product_index]])
        rows = rows.filter(products.is_not_null() & ~is_header)
        if is_header.any():
            first_page = table.cells.filter(products.is_not_null() & (is_header.cum_sum() == 0))
    rows = rows.filter(~rows.is_in(titles["row"].implode()))
    later_rows = rows.filter(titles["row"].search_sorted(rows) > 0)
    has_later_section = not later_rows.is_empty()
    # Empty sections can lie between the first section and the sales.
    next_titles = titles.filter(pl.col("row") < later_rows[0]) if has_later_section else titles.head(1)
    precedes_sales = any(_find_title_kind(title) == "sale" for title in next_titles["title"].drop_nulls())
    for index, row in reversed(list(enumerate(table.header.title_rows))):
        cells = [cell for cell in row if cell]
        has_sales_title |= len(cells) > 2 and _find_title_kind(cells[0]) == "sale"
        can_end = precedes_sales or _is_page_title(row, first_page)
        if can_end and _is_non_sale_total(row):
            cells = cells[:1]
        if not (len(cells) == 1 or (len(cells) == 2 and cells[0].endswith(":"))):
            continue
        title = re.sub(_CONTINUATION_PATTERN, "", " ".join(cells))
        kind = "sale" if "revenue" in title.lower() else _find_title_kind(title)
        has_sales_title |= kind == "sale"
        if has_sales_title and kind in _NON_SALE_KINDS:
            continue  # That section is empty.
        if title.lower() in filtered_titles or (kind in _NON_SALE_KINDS and (has_later_section or can_end)):
            return pl.concat([pl.DataFrame({"row": [index + 1], "title": [title]}, titles.schema), titles])
    return titles


def _is_page_title(row: Cells, page: pl.DataFrame) -> bool:
    """Whether `row` may apply only to `page`, the cells above the first repeated header.

    A value in `row` must be the row count of `page` or the sum of a column, and is otherwise a summary.
    """
    cells = [cell for cell in row if cell]
    if page.is_empty():
        return False
    if not _is_non_sale_total(row):
        return not re.search(_REPORT_NAME_PATTERN, " ".join(cells))
    value = parse_other_numbers(encode_texts(pl.Series(cells[1:]))).abs()
    totals = [parse_other_numbers(column).abs().sum() for column in page.select(pl.selectors.enum())]
    return any(((value - total).abs() < 0.005).any() for total in (page.height, *totals) if total)


def _is_non_sale_total(row: Cells) -> bool:
    """Whether `row` has only a word such as 'Voids', without a colon, and totals."""
    cells = [cell for cell in row if cell]
    has_totals = len(cells) > 1 and all(re.search(r"\d", cell) for cell in cells[2:])
    return has_totals and not cells[0].endswith(":") and _find_title_kind(cells[0]) in _NON_SALE_KINDS


def _list_filtered_titles(options: SalesOptions) -> set[str]:
    filters = map(RowFilter.from_text, (*options.filters, *options.return_filters))
    return {each.value.lower() for each in filters if each.header == SECTION_HEADER}


def _find_summing_titles(candidates: pl.DataFrame, table: Table, dates: pl.Series) -> pl.DataFrame:
    """Return the `candidates` whose total always sums or counts the rows directly below, unlike a summary."""
    candidates = candidates.filter("has_total")
    has_first_total = any(map(_is_non_sale_total, table.header.title_rows))
    if candidates.is_empty() or (candidates["is_sale"].all() and not has_first_total):
        return candidates.clear()
    is_header = match_values(dates, [table.header.cells[int(dates.name)]])
    is_in_run = match_pattern(dates, r"\d") | is_header
    is_candidate = table.cells["row"].is_in(candidates["row"].implode())
    rows = pl.DataFrame({"row": table.cells["row"], "run": (~is_in_run).cum_sum(), "is_total": is_candidate})
    # A repeated header either ends the summed rows or begins their next page.
    rows = rows.with_columns(can_end_section=(is_header | ~is_in_run).shift(-1, fill_value=True))
    value, summing_rows, nonzero_rows = pl.col("value").abs(), [], []
    difference = (value.fill_null(0).cum_sum() - 2 * value.first()).filter("can_end_section").abs().min()
    rows = rows.with_columns(has_date=is_in_run & ~is_header)
    rows = rows.join(candidates.select("row", "total"), on="row", how="left", maintain_order="left")
    columns = map(parse_other_numbers, table.cells.select(pl.selectors.enum()).drop(dates.name))
    for column in itertools.chain(columns, rows.select(pl.when("has_date").then(1.0))):
        runs = (
            rows.with_columns(value=pl.coalesce(column, "total"))
            .group_by("run")
            .agg(pl.first("row", "is_total", "value"), difference=difference)
        )
        runs = runs.filter("is_total", pl.col("difference") < 0.005)
        summing_rows += runs["row"].to_list()
        nonzero_rows += runs.filter(value > 0)["row"].to_list()
    # A summary line with 0 and no rows directly below it has their sum too.
    is_title = pl.col("row").is_in(summing_rows).all() & pl.col("row").is_in(nonzero_rows).any()
    # If the sales have such a title, any other word directly above rows is one too, whatever its total.
    leading_rows = rows.filter("is_total", pl.col("has_date").any().over("run"))["row"]
    has_sales_title = (is_title.over("title") & pl.col("is_sale")).any()
    titles = candidates.filter(
        is_title.over("title") | (has_sales_title & pl.col("row").is_in(leading_rows.implode()))
    )
    # A word such as 'Sales' is needed only to end one of the other sections.
    return titles.clear() if titles["is_sale"].all() and not has_first_total else titles


def _remove_product_summaries(candidates: pl.DataFrame, table: Table, products: pl.Series) -> pl.DataFrame:
    """Drop each word with a total that only new products follow. Voids would repeat earlier products.

    A report that prints a summary of 0 prints it for each product, so a single such word is kept.
    """
    sections = _find_sections(table.cells, candidates)
    rows = pl.DataFrame({"row": table.cells["row"], "section": sections, "product": products})
    repeating_sections = (
        rows.filter(~pl.col("row").is_in(candidates["row"].implode()))
        .drop_nulls("product")
        .unique(["section", "product"])
        .with_columns(is_repeated=pl.col("section") > pl.col("section").min().over("product"))
        .group_by("section")
        .agg(pl.col("is_repeated").any())
    )
    new_sections = repeating_sections.filter(~pl.col("is_repeated"))["section"]
    is_summary = pl.col("has_total") & (pl.int_range(pl.len()) + 1).is_in(
        new_sections.cast(pl.Int64).implode()
    )
    first_labels = pl.Series(itertools.chain(*table.header.title_rows), dtype=pl.String)
    is_single = pl.col("title").is_unique() & ~pl.col("title").is_in(first_labels.implode())
    return candidates.filter(~is_summary | (pl.col("total").eq_missing(0) & is_single))


def _find_appended_reports(rows: pl.DataFrame, titles: pl.DataFrame) -> pl.DataFrame:
    """Return the first `row` of each report that ends a section, such as 'Voids', without a title.

    The section has only earlier days above that report's header, and only new days below it. Another store's
    section can look the same, so the title must name rows that are no sales, or recur.
    """
    closable_titles = [
        title
        for title, count in titles["title"].value_counts().rows()
        if _find_title_kind(title) in _NON_SALE_KINDS
        or (count > 1 and not re.search(_LABELED_TITLE_PATTERN, title))
    ]
    sections = _find_sections(rows, titles)
    is_earlier_day = ~pl.col("is_header") & (pl.col("section").first().over("day") < pl.col("section"))
    return (
        rows.with_columns(section=sections, title=_list_titles(titles).gather(sections))
        .with_columns(earlier_row=pl.when(is_earlier_day).then("row"))
        .filter(pl.col("title").is_in(closable_titles))
        .with_columns(
            index=pl.int_range(pl.len()).over("section"),
            follows_header=pl.col("is_header").shift(),
            last_earlier_row=pl.col("earlier_row").max().over("section").fill_null(0),
        )
        .filter("is_new_day")
        .unique("section", keep="first")
        .filter("follows_header", pl.col("index") > 1, pl.col("row") > pl.col("last_earlier_row"))
    )


def _find_kind_words(table: Table, dates: pl.Series, product_index: int | None) -> pl.DataFrame:
    """Return the rows with only a word such as 'Voids', or with it as a first cell or date, and totals."""
    cells = table.cells.select("row", pl.selectors.enum())
    filled_count = pl.sum_horizontal(pl.exclude("row").is_not_null().cast(pl.UInt16))
    has_label = dates.is_not_null() | cells.to_series(1).is_not_null()
    has_totals = filled_count == 2
    if product_index is not None:
        has_totals |= dates.is_null() | table.get_column(product_index).is_null()
    words = cells.filter(~match_pattern(dates, r"\d"), (filled_count <= 1) | (has_totals & has_label)).select(
        "row",
        title=pl.coalesce(pl.col(dates.name).cast(pl.String), pl.exclude("row").cast(pl.String)),
        has_total=filled_count > 1,
        has_several_totals=filled_count > 2,
        is_in_date_column=pl.col(dates.name).is_not_null(),
        total=pl.coalesce(pl.col(name).cast(pl.String) for name in reversed(cells.columns[1:])),
    )
    texts = words["title"].drop_nulls().value_counts(sort=True)["title"].head(_MAX_CANDIDATE_COUNT)
    kinds = {text: kind for text in texts if (kind := _find_title_kind(text)) in (*_NON_SALE_KINDS, "sale")}
    # A revenue sums ordinary sales too, so only one total beside the date column's word can make a title.
    is_revenue = pl.col("title").str.contains("(?i)revenue") & pl.col("has_total")
    can_be_title = ~is_revenue | (pl.col("is_in_date_column") & ~pl.col("has_several_totals"))
    words = words.filter(pl.col("title").is_in(list(kinds)), can_be_title)
    words = words.with_columns(total=pl.when(~is_revenue).then("total"))
    return words.with_columns(
        # One of several totals applies only to its own column.
        total=pl.when(~pl.col("has_several_totals")).then(parse_other_numbers(encode_texts(words["total"]))),
        is_sale=pl.col("title").is_in([text for text in kinds if kinds[text] == "sale"]),
    )


def _find_title_kind(title: str) -> Kind | None:
    singular = re.sub(r"s\b", "", re.sub(r"cancell?ation", "cancelled", title.casefold()))
    return find_kind(title, True) or find_kind(singular, True)


def _find_title_rows(table: Table) -> pl.DataFrame:
    """Return the `row` and `title` of each row with only its first cell, or a label and its value."""
    cells = table.cells.select("row", pl.selectors.enum())
    filled_count = pl.sum_horizontal(pl.exclude("row").is_not_null().cast(pl.UInt16))
    first_column = next((each for each in table.cells.drop("row") if each.count()), table.cells["row"])
    if not isinstance(first_column.dtype, pl.Enum):
        # The column of receipts holds hashes, so only a repeated header shows a title in it.
        matches = (match_values(each, [table.header.cells[int(each.name)]]) for each in cells.drop("row"))
        is_header = pl.sum_horizontal(0, *matches) > 1
        is_title = (filled_count == 0) & first_column.is_not_null() & is_header.shift(-1)
        return cells.filter(is_title).select("row", title=pl.format("section {}", pl.int_range(pl.len()) + 2))
    first_text = pl.col(first_column.name).cast(pl.String)
    titles = (
        cells.filter(first_column.is_not_null(), filled_count <= 2)
        .filter((filled_count == 1) | first_text.str.ends_with(":"))
        .select(
            "row", title=pl.concat_str(pl.exclude("row").cast(pl.String), separator=" ", ignore_nulls=True)
        )
        .filter(pl.col("title").str.contains(r"\p{L}"), ~pl.col("title").str.contains(TOTAL_PATTERN))
    )
    dates = [title for title in list_distinct(titles["title"]) if is_date(title, allows_time=True)]
    return titles.filter(~pl.col("title").is_in(pl.Series(dates, dtype=pl.String).implode()))


def add_section_column(table: Table, titles: pl.DataFrame, options: SalesOptions) -> Table:
    """Give each row the title above it, if a row filter needs that. The first section has none."""
    if SECTION_HEADER not in options.list_filtered_headers():
        return table
    return table.add_column(SECTION_HEADER, _list_titles(titles).gather(_find_sections(table.cells, titles)))


def check_excluded_sections(rows: pl.DataFrame, titles: pl.DataFrame, options: SalesOptions) -> None:
    """Refuse if a section that a filter drops or negates has a day of its own, as appended sales would.

    `rows` comes from `arrange_cells`. Under an unknown title, which can be a store with other opening days,
    only the day of the section's last row counts. A title such as 'Store: South' is a store, so the day
    before must be its own too, or the title must recur within that day, or only that day must follow a
    row without a sale, such as a header.
    """
    row_filters = [
        each for each in map(RowFilter.from_text, options.filters) if each.header == SECTION_HEADER
    ]
    filters = [each for each in row_filters if each.is_negated]
    filters += [each for each in map(RowFilter.from_text, options.return_filters) if not each.is_negated]
    values = {each.value.lower() for each in filters if each.header == SECTION_HEADER}
    if kept_values := {each.value.lower() for each in row_filters if not each.is_negated}:
        values |= {title.lower() for title in list_distinct(titles["title"])} - kept_values
    if not values or SECTION_HEADER in options.accepted_headers:
        return
    sales = rows.select("row", "date", "product", "units").drop_nulls()
    sales = sales.filter(match_pattern(sales["date"], r"\d"))
    days = (
        sales.with_columns(section=_find_sections(sales, titles))
        .with_columns(follows_gap=(pl.col("row").diff() > 1) & (pl.col("section").diff() == 0))
        .group_by("section", day=edit_texts(sales["date"], _remove_times))
        .agg(pl.max("row"), pl.first("follows_gap"), row_count=pl.len())
        .sort("row")
    )
    days = days.with_columns(title=_list_titles(titles).gather(days["section"]).cast(pl.String))
    is_excluded = pl.col("title").str.to_lowercase().is_in(list(values)).fill_null(False)
    days = days.with_columns(is_own=is_excluded.all().over("day")).with_columns(
        is_last=pl.col("section").is_last_distinct(),
        is_recurring=pl.col("is_own").shift().over("section") | (pl.len().over("title", "day") > 1),
    )
    follows_only_gap = pl.col("follows_gap") & (pl.col("follows_gap").sum().over("section") == 1)
    days = days.with_columns(pl.col("is_recurring") | follows_only_gap)
    for day in days.filter("is_own").iter_rows(named=True):
        is_doubtful = _find_title_kind(day["title"]) in _NON_SALE_KINDS or (
            day["is_last"] and (day["is_recurring"] or not re.search(_LABELED_TITLE_PATTERN, day["title"]))
        )
        if is_doubtful and is_date(day["day"], allows_time=True):
            raise _create_section_error(
                f"row {day['row']} under {day['title']!r} has the date {day['day']!r}, which no other "
                "section has, so it may be a sale of an appended report"
            )
    # A second report of the same day, as for another shift, has no day of its own.
    kept_count = int(days.filter(~is_excluded)["row_count"].sum())
    for title, count in (
        days.filter(is_excluded).group_by("title").agg(pl.sum("row_count")).sort("title").rows()
    ):
        is_large = count >= max(_MIN_APPENDED_ROW_COUNT, _MIN_APPENDED_FRACTION * kept_count)
        if is_large and _find_title_kind(title) in _NON_SALE_KINDS:
            raise _create_section_error(
                f"{count} rows are under {title!r} and {kept_count} in the other sections, so some may be "
                "sales of an appended report"
            )


def _create_section_error(cause: str) -> ConfigurationError:
    answer = SalesOptions(accepted_headers=(SECTION_HEADER,))
    return ConfigurationError(
        f"{cause}. Export the sales without that section. If all rows under that title belong to it, also "
        f"pass {answer.format_arguments()}"
    )


def _remove_times(dates: pl.Series) -> pl.Series:
    return dates.str.replace(r"[ T]\d{1,2}:\d\d.*", "")


def check_sections(rows: pl.DataFrame, titles: pl.DataFrame, options: SalesOptions) -> None:
    """Ask if a title names voids or the like, or if a product's dates overlap in two sections.

    Sections for pages, months or categories have other dates or other products.
    """
    if titles.is_empty() or SECTION_HEADER in options.accepted_headers:
        return
    sales = rows.select("row", "store", "product", "date", "units").filter(pl.col("units") != 0)
    sales = sales.filter(~match_pattern(sales["product"], TOTAL_PATTERN)).drop_nulls(["product", "date"])
    sections = _find_sections(sales, titles)
    sales = sales.with_columns(section=sections, title=_list_titles(titles).gather(sections))
    kinds = {title: _find_title_kind(title) for title in list_distinct(sales["title"])}
    doubtful = [title for title, kind in kinds.items() if kind in ("void", "other")]
    # Returns with a sign count rightly in any section.
    positive_titles = set(list_distinct(sales.filter(pl.col("units") > 0)["title"]))
    doubtful += [
        title for title in kinds if kinds[title] in ("return", "refunded") and title in positive_titles
    ]
    overlapping = _find_overlapping_titles(sales)
    doubtful += [title for title in overlapping if title not in doubtful and title in positive_titles]
    answered = _list_filtered_titles(options)
    if not (doubtful := [title for title in doubtful if title.lower() not in answered]):
        return
    # An answer must keep the sales. If they still overlap without the other sections, a question follows.
    doubtful = [title for title in doubtful if kinds[title] != "sale"] or doubtful
    listed = doubtful[:_MAX_LISTED_TITLE_COUNT]
    answers = [SalesOptions(filters=tuple(f"{SECTION_HEADER}!={title}" for title in listed))]
    answers += [SalesOptions(accepted_headers=(SECTION_HEADER,))]
    answers += [SalesOptions(return_filters=tuple(f"{SECTION_HEADER}={title}" for title in listed))]
    kept_titles = [
        *([""] if len(doubtful) > len(listed) else ()),
        *(each for each in listed if not kinds[each]),
    ]
    answers += [SalesOptions(filters=(f"{SECTION_HEADER}={title}",)) for title in kept_titles]
    row = titles.filter(title=listed[0])["row"][0]
    raise Question(
        f"row {row} begins a section. It is unknown whether the rows under {listed} are this store's sales. "
        "If no answer agrees with the till, export the sales without those rows.",
        answers,
    )


def _list_titles(titles: pl.DataFrame) -> pl.Series:
    return encode_texts(pl.concat([pl.Series([None], dtype=pl.String), titles["title"]]))


def _find_sections(rows: pl.DataFrame, titles: pl.DataFrame) -> pl.Series:
    return titles["row"].search_sorted(rows["row"], side="right")


def _find_overlapping_titles(sales: pl.DataFrame) -> list[str]:
    date, title = pl.col("date"), pl.col("title")
    sections = (
        sales.group_by("section").agg(title.first(), last_date=date.sort_by("row").last()).sort("section")
    )
    # A new page or receipt continues the day above it. Titles that alternate divide each day.
    can_continue = title.is_unique() | (title.filter(pl.col("section") > 0).n_unique() == 1)
    sections = sections.select(
        "section", continued_date=pl.when(can_continue).then(pl.col("last_date").shift())
    )
    ranges = (
        sales.join(sections, "section")
        .filter(date.ne_missing(pl.col("continued_date")))
        .group_by("store", "product", "section")
        .agg(title.first(), first=date.min(), last=date.max())
        .sort("first", "section")
    )
    overlaps = (pl.col("first") <= pl.col("last").cum_max().shift()) | (
        pl.col("last") >= pl.col("first").shift(-1)
    )
    return list_distinct(ranges.filter(overlaps.over("store", "product")).sort("section")["title"]).to_list()
