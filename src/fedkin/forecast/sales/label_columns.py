"""Asks about a column of labels if counting all of its rows could give a wrong total.

See journal/sales-files.md for the evidence that makes a column a question.
"""

import re
from collections.abc import Sequence
from dataclasses import dataclass

import polars as pl

from fedkin.forecast.sales.column_choice import Columns
from fedkin.forecast.sales.headers import is_store_header, normalize_header
from fedkin.forecast.sales.kind_words import ROW_WORD_PATTERN, SALE_PATTERN, find_kind
from fedkin.forecast.sales.labels import (
    Label,
    LabelEvidence,
    create_label_question,
    describe_labels,
    find_doubtful_labels,
    find_minority_labels,
    find_rare_flags,
)
from fedkin.forecast.sales.options import RowFilter, SalesOptions
from fedkin.forecast.sales.questions import Question
from fedkin.forecast.sales.result import format_number
from fedkin.forecast.sales.text_columns import list_distinct, match_pattern

LABEL_PURPOSES = ("status", "transaction_type")
MAX_LABEL_COUNT = 30
"""A column with more values is free text."""
_MIN_AGREEING_ROW_COUNT = 30
"""Fewer rows can have the value of their day's first row by chance."""
# A product has an attribute's value for so many days, and this fraction of the products has only one value.
_MIN_ATTRIBUTE_DAY_COUNT, _MIN_CONSTANT_PRODUCT_FRACTION = 7, 0.75
_MAX_EMPTY_FRACTION = 0.1


@dataclass(frozen=True)
class LabelColumn:
    name: str
    header: str
    purpose: str | None
    """'status' or 'transaction_type', if the header or the values show that."""
    is_numeric: bool = False


def list_label_columns(rows: pl.DataFrame, columns: Columns, headers: Sequence[str]) -> list[LabelColumn]:
    """Return the columns that may say what a row is, the most likely first."""
    label_columns = [
        LabelColumn(str(index), headers[index], purpose)
        for index, purpose in columns.kinds.items()
        if purpose in LABEL_PURPOSES and not _is_product_type(rows, str(index), headers[index])
    ]
    value_counts = {index: rows[str(index)].n_unique() for index in columns.text_indexes}
    for index in sorted(value_counts, key=value_counts.__getitem__):
        is_type = (
            1 < value_counts[index] <= MAX_LABEL_COUNT
            and match_pattern(rows[str(index)], rf"(?i)^(?:{SALE_PATTERN})$").sum() >= rows.height / 3
            and not re.search("(?i)pri[cx]|preis", headers[index])  # A sale price.
        )
        # 'Item status' is as often the product's, whose 'Deleted' or 'Draft' voids no sale.
        is_status = normalize_header(headers[index]).endswith("itemstatus") and (
            match_pattern(rows[str(index)], r"(?i)^(shipped|delivered|fulfilled)$").any()
        )
        purpose = "transaction_type" if is_type else "status" if is_status else None
        label_columns.append(LabelColumn(str(index), headers[index], purpose))
    numbers = (LabelColumn(str(index), headers[index], None, True) for index in columns.number_indexes)
    return [*label_columns, *numbers]


def check_label_columns(
    rows: pl.DataFrame,
    label_columns: Sequence[LabelColumn],
    has_kind_column: bool,
    options: SalesOptions,
    warnings: list[str],
) -> list[str]:
    """Raise a question about the first column with doubtful rows. Warn if an option has settled that column.

    Returns the units by value of each column that separates a product's rows.
    """
    label_columns = [each for each in label_columns if each.header and rows[each.name].n_unique() > 1]
    settled_headers = [*options.list_filtered_headers(), *options.accepted_headers]
    for column in label_columns:
        if "store" not in options.headers and not _is_listed(column.header, settled_headers):
            _check_locations(rows, column)
    # Other numbers are measures, and not the codes of stock movements.
    label_columns = [
        each
        for each in label_columns
        if not each.is_numeric or match_pattern(rows[each.name], r"^\d{1,4}$").all()
    ]
    if not label_columns:
        return []
    evidence = LabelEvidence(rows, [each.name for each in label_columns], options.negates_units)
    accepts_all = "" in map(options.headers.get, LABEL_PURPOSES)
    has_kind_column = has_kind_column or _has_sign_column(evidence, label_columns)
    breakdowns = []
    for column in label_columns:
        values = list_distinct(rows[column.name])
        is_description = not column.purpose and len(values) > max(8, evidence.product_count / 2)
        is_free_text = is_description or len(values) > MAX_LABEL_COUNT
        labels, doubtful = _find_labels(evidence, column, values if is_free_text else None, has_kind_column)
        if _is_listed(column.header, settled_headers):
            doubtful = [label for label in doubtful if not _is_answered(label, column.header, options)]
        elif doubtful and not (
            accepts_all or (is_description and _are_misnamed_sales(evidence, column, doubtful))
        ):
            raise create_label_question(
                column.header, column.purpose, labels, doubtful, options, is_free_text
            )
        if doubtful:
            answer = SalesOptions(filters=tuple(f"{column.header}!={label.text}" for label in doubtful[:10]))
            warnings.append(
                f"{sum(label.row_count for label in doubtful)} rows with "
                f"{format_number(sum(label.units for label in doubtful))} units count although their "
                f"{column.header!r} may not mean a sale. To leave them out, pass {answer.format_arguments()}"
            )
        is_repeated = 1 < len(labels) <= evidence.row_count / 2 and not (is_free_text or column.is_numeric)
        if is_repeated and not _describes_product(evidence.sample, column.name):
            breakdowns.append(describe_labels(column.header, labels))
    return breakdowns


def _find_labels(
    evidence: LabelEvidence, column: LabelColumn, free_texts: pl.Series | None, has_kind_column: bool
) -> tuple[list[Label], list[Label]]:
    """Return the values of `column` that were examined, and the doubtful ones."""
    if free_texts is None:
        labels = evidence.summarize_labels(column.name, allows_other_words=bool(column.purpose))
        doubtful = find_doubtful_labels(labels, column.purpose, column.is_numeric)
        if labels and not (doubtful or column.purpose or column.is_numeric or is_store_header(column.header)):
            doubtful = find_minority_labels(column.header, labels, has_kind_column)
            if doubtful and _describes_day(evidence.rows, column.name):
                doubtful = []
        if not (doubtful or has_kind_column) and (flags := find_rare_flags(column.header, labels)):
            return labels, flags if _may_mark_voids(evidence, column.name, flags[0]) else []
    else:
        words = free_texts.filter(free_texts.str.contains(ROW_WORD_PATTERN)).to_list()
        labels = evidence.summarize_labels(column.name, False, words) if words else []
        doubtful = [label for label in labels if label.kind != "return" or label.units > 0]
    if doubtful and _describes_product(evidence.rows, column.name):
        # Over this many rows, the status of an order would differ within a product.
        is_long = evidence.row_count >= 10 * evidence.product_count
        if not column.purpose:
            doubtful = [label for label in doubtful if label.kind == "total"]
        elif column.purpose == "status" and (
            is_long or any(each.text.lower() == "active" for each in labels)
        ):
            doubtful = [label for label in doubtful if label.kind]
    elif doubtful and not column.purpose and _is_changing_attribute(evidence.rows, column.name):
        doubtful = [label for label in doubtful if label.kind]
    elif doubtful and not column.purpose and _is_incomplete_attribute(evidence, column.name, labels):
        doubtful = [label for label in doubtful if label.kind or not label.text]
    return labels, doubtful


def _may_mark_voids(evidence: LabelEvidence, name: str, flag: Label) -> bool:
    """Return whether enough rows show neither daily totals nor an attribute of a day or a product."""
    sample = evidence.sample
    has_daily_totals = sample.n_unique(["store", "date", "product"]) == sample.height
    if (has_daily_totals and sample.height >= _MIN_AGREEING_ROW_COUNT) or _describes_day(evidence.rows, name):
        return False
    return flag.row_count == 1 or not _describes_product(evidence.rows, name)


def _is_incomplete_attribute(evidence: LabelEvidence, name: str, labels: Sequence[Label]) -> bool:
    """Return whether each product has one value, apart from a few empty cells."""
    empty_count = sum(label.row_count for label in labels if not label.text)
    is_rare = 0 < empty_count <= _MAX_EMPTY_FRACTION * evidence.row_count
    return is_rare and _describes_product(evidence.rows.drop_nulls(name), name)


def _is_product_type(rows: pl.DataFrame, name: str, header: str) -> bool:
    """'Type' is as often a category, which has one value for each product."""
    if normalize_header(header) not in ("type", "typ", "tipo"):
        return False
    kinds = {find_kind(value, allows_other_words=False) for value in list_distinct(rows[name])}
    return "sale" not in kinds and None in kinds and _describes_product(rows, name)


def _describes_product(rows: pl.DataFrame | pl.LazyFrame, name: str) -> bool:
    counts = (
        rows.lazy()
        .select("store", "product", name)
        .unique()
        .drop_nulls("product")
        .collect(engine="streaming")
    )
    return counts.height == counts.n_unique(["store", "product"])


def _is_changing_attribute(rows: pl.LazyFrame, name: str) -> bool:
    """Return whether most products keep one of several values and none alternates, as with product groups.

    A status alternates within a product, or changes in most products, as from 'invoiced' to 'open'.
    """
    spans = (
        rows.group_by("store", "product", name)
        .agg(first=pl.min("date"), last=pl.max("date"), day_count=pl.col("date").n_unique())
        .sort("first", "last")
        .collect(engine="streaming")
    )
    keys = ["store", "product"]
    constant = spans.filter(pl.len().over(keys) == 1)
    return (
        not spans.select((pl.col("first") < pl.col("last").shift()).over(keys).any()).item()
        and constant.filter(pl.col("day_count") >= _MIN_ATTRIBUTE_DAY_COUNT)[name].n_unique() > 1
        and constant.height >= _MIN_CONSTANT_PRODUCT_FRACTION * spans.n_unique(keys)
    )


def _has_sign_column(evidence: LabelEvidence, label_columns: Sequence[LabelColumn]) -> bool:
    """Return whether a column tells the negative rows from the others, and so says what a row is."""
    is_negative = pl.col("units") < 0
    if evidence.sample.select(is_negative.n_unique()).item() < 2:
        return False
    return any(
        evidence.sample.select(
            (is_negative.n_unique().over(each.name) == 1).all()
            & (pl.col(each.name).n_unique() <= MAX_LABEL_COUNT)
        ).item()
        for each in label_columns
    )


def _are_misnamed_sales(evidence: LabelEvidence, column: LabelColumn, labels: Sequence[Label]) -> bool:
    """Return whether `labels` replace the name of a product in rows that were paid as usual."""
    others = evidence.sample.filter(~pl.col(column.name).is_in([label.text for label in labels]))
    has_names = others.n_unique(["product", column.name]) < 1.5 * others["product"].n_unique()
    return has_names and all(label.is_paid for label in labels)


def _describes_day(rows: pl.LazyFrame, name: str) -> bool:
    """A season or a holiday has one value for all rows of a day, and a status does not."""
    days = rows.group_by("date").agg(pl.len(), pl.col(name).n_unique()).collect(engine="streaming")
    return bool((days[name] == 1).all()) and int((days["len"] - 1).sum()) >= _MIN_AGREEING_ROW_COUNT


def _check_locations(rows: pl.DataFrame, column: LabelColumn) -> None:
    """Ask about a second column of locations, which would be summed. A shelf has one value per product."""
    if not is_store_header(column.header):
        return
    stores = rows.select("store", column.name).unique().drop_nulls(column.name)["store"]
    if stores.is_duplicated().any() and not _describes_product(rows, column.name):
        values = list_distinct(rows[column.name])
        raise Question(
            f"{column.header!r} has the values {values.head(10).to_list()}. Are all of them this store?",
            [
                SalesOptions(ignored_headers=(column.header,)),
                *(SalesOptions(filters=(f"{column.header}={value}",)) for value in values),
            ],
        )


def _is_listed(header: str, headers: Sequence[str]) -> bool:
    return header in headers or normalize_header(header) in filter(None, map(normalize_header, headers))


def _is_answered(label: Label, header: str, options: SalesOptions) -> bool:
    """Return whether an option names `label`, or accepts all values under `header`."""
    filters = map(RowFilter.from_text, (*options.filters, *options.return_filters))
    is_named = any(
        _is_listed(header, [each.header]) and each.value.lower() == label.text.lower() for each in filters
    )
    return is_named or _is_listed(header, options.accepted_headers)
