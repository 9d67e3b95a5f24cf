"""Compares the rows of each value in a column of labels, to find the values that may not be sales."""

import re
from collections.abc import Sequence
from dataclasses import dataclass

import polars as pl

from fedkin.forecast.sales.amounts import sample_products
from fedkin.forecast.sales.flag_columns import FLAG_PATTERN, PROMOTION_PATTERN
from fedkin.forecast.sales.kind_words import Kind, find_kind
from fedkin.forecast.sales.numbers import parse_flags
from fedkin.forecast.sales.options import SalesOptions
from fedkin.forecast.sales.questions import MAX_ANSWER_COUNT, Question
from fedkin.forecast.sales.result import format_number
from fedkin.forecast.sales.reversals import get_link_keys, pair_rows
from fedkin.forecast.sales.subtotals import TOTAL_PATTERN
from fedkin.forecast.sales.text_columns import match_pattern, unify_letter_case

_MAX_UNITS = 1e6
"""A barcode in the units would outweigh all other rows."""
_MIN_DELIVERY_SIZE_RATIO = 4
_MIN_DELIVERY_FRACTION = 0.3
_MIN_UNPAID_FRACTION = 0.05
_MAX_RETURN_FRACTION = 0.7
_MIN_DOMINANT_FRACTION = 0.75
_TENDER_PATTERN = re.compile(r"\b(cash|card)\b", re.IGNORECASE)
_MIN_STATUS_FRACTION, _MAX_STATUS_COUNT = 0.6, 6
_ATTRIBUTE_PATTERN = re.compile(
    r"cashier|clerk|employee|staff|server|seller|user|operator|regist|till|terminal|device|lane|kass|caiss|caj[ae]"
    r"|pay|tender|zahl|paiement|pago|channel|source|dining|customer|member|loyalty|kunde|client|name|categor"
    r"|depart|brand|vendor|supplier|size|colou?r|variant|modifier|discount|tax|vat|currency|countr|city|day|weather"
    r"|sales.?(person|m[ae]n|rep\b|repres|assist|agent)|(served|sold|rung|created|entered).?by|wait(er|ress)"
    r"|associate|bedien|dept|gender|entry.?method|revenue.?cent|^service$"
    r"|(order|service).?(type|mode)|fulfil+ment(.?(type|method))?$|shift|meal|origin|price",
    re.IGNORECASE,
)
"""Headers of who sold, bought or paid how and what. Their rows are all sales."""
_SALE_FLAG_PATTERN = re.compile(
    rf"{PROMOTION_PATTERN}|holiday|week|stock|online|web|weigh|scan|manual|coupon|gift|take.?(away|out)|to.?go"
    r"|snap|ebt|wic|display|feature|organic|new|return.?(customer|guest)",
    re.IGNORECASE,
)
_MAX_VOID_FRACTION = 0.3


@dataclass(frozen=True)
class Label:
    """The rows with one value. Their units have the signs of the file."""

    text: str
    kind: Kind | None
    row_count: int
    units: float
    open_units: float
    """Without the pairs of rows that cancel."""
    negative_fraction: float
    size_ratio: float
    """The lower quartile of a row's units, as a multiple of its product's median."""
    usual_size_ratio: float
    """Its median."""
    price_ratio: float | None
    """The median of the same for the money per unit. It is negative for a refund whose units have no sign."""

    @property
    def is_paid(self) -> bool:
        """Whether the rows have the usual prices, and not cost prices or none."""
        return (self.price_ratio or 0) > 0.85


class LabelEvidence:
    """The rows that could count, with the signs of the file. Medians come from a sample of the products."""

    def __init__(self, rows: pl.DataFrame, label_columns: Sequence[str], is_negated: bool) -> None:
        size = pl.col("units").abs()
        is_usable = size.is_between(0, _MAX_UNITS, closed="none") & pl.col("date").is_not_null()
        is_product = rows["product"].is_not_null() & ~match_pattern(rows["product"], TOTAL_PATTERN)
        usable = rows.select(is_usable.fill_null(False)).to_series() & is_product
        # In a ledger the positive rows are the fewer.
        reversals, sales = sorted(
            (usable & (rows["units"] < 0), usable & (rows["units"] > 0)), key=pl.Series.sum
        )
        is_cancelled = pair_rows(rows, reversals, sales, get_link_keys(rows))
        is_cancelled |= pair_rows(rows, reversals & ~is_cancelled, sales & ~is_cancelled, [])
        labels = (unify_letter_case(rows[column]) for column in label_columns)
        rows = rows.select(
            "store",
            "date",
            "product",
            "units",
            "price_ratio",
            *labels,
            is_usable=usable,
            is_cancelled=is_cancelled,
        )
        self.rows = rows.lazy().filter("is_usable").with_columns(pl.col("units") * (-1 if is_negated else 1))
        self.sample = (
            sample_products(rows)
            .filter("is_usable")
            .with_columns(size_ratio=size / size.quantile(0.5, "lower").over("product"))
        )
        self.row_count, self.product_count, self.unit_count = (
            self.rows.select(pl.len(), pl.col("product").n_unique(), size.sum())
            .collect(engine="streaming")
            .row(0)
        )

    def summarize_labels(
        self, column: str, allows_other_words: bool, values: list[str] | None = None
    ) -> list[Label]:
        """Return the `values` (default: all) of `column`, the most frequent first."""
        units = pl.col("units")
        rows = self.rows if values is None else self.rows.filter(pl.col(column).is_in(values))
        sums = rows.group_by(column).agg(
            row_count=pl.len(),
            units=units.sum().round(8),
            open_units=(units * ~pl.col("is_cancelled")).sum().round(8),
            negative_fraction=(units < 0).mean(),
        )
        ratios = self.sample.group_by(column).agg(
            size_ratio=pl.col("size_ratio").quantile(0.25, "lower"),
            usual_size_ratio=pl.col("size_ratio").median(),
            price_ratio=pl.col("price_ratio").median(),
        )
        groups = sums.collect(engine="streaming").join(ratios, column, "left", nulls_equal=True)
        labels = (
            Label(text or "", find_kind(text or "", allows_other_words), *figures)
            for text, *figures in groups.with_columns(
                pl.col("size_ratio", "usual_size_ratio").fill_null(1)
            ).rows()
        )
        return sorted(labels, key=_rank_label)


def _rank_label(label: Label) -> tuple[int, float, float, str]:
    # Slightly smaller negative rows are returns. Much smaller ones may be the sales of a ledger.
    size = label.usual_size_ratio * (_MIN_DELIVERY_SIZE_RATIO - 0.1 if label.units < 0 else 1)
    return -label.row_count, size, -label.units, label.text


def find_minority_labels(header: str, labels: Sequence[Label], has_kind_column: bool) -> list[Label]:
    """Return the rarer values of a column that could be a status, since it has only a few words.

    No number tells a cancelled sale from a paid one, so only a question can. If another column says what a
    row is, one word must also fill most rows, as a status does.
    """
    main, *others = labels
    if has_kind_column and not _is_dominant(main, labels):
        return []
    has_words = all(
        not re.search(r"\d", label.text) and not _TENDER_PATTERN.search(label.text) for label in labels
    )
    if not (main.text and has_words) or len(labels) > _MAX_STATUS_COUNT:
        return []
    if _ATTRIBUTE_PATTERN.search(header) or parse_flags(pl.Series([main.text]), None).count():
        return []
    return [
        label
        for label in others
        if label.text and label.kind is None and label.open_units and not _is_reversal(label, labels)
    ]


def find_rare_flags(header: str, labels: Sequence[Label]) -> list[Label]:
    """Return the rare value of a column of yes and no, which may mark void rows under an unknown header."""
    if len(labels) < 2 or _ATTRIBUTE_PATTERN.search(header) or _SALE_FLAG_PATTERN.search(header):
        return []
    if not all(re.search(FLAG_PATTERN, label.text) for label in labels if label.text):
        return []
    max_row_count = _MAX_VOID_FRACTION * sum(label.row_count for label in labels)
    values = parse_flags(pl.Series([label.text or "0" for label in labels]))
    return [
        label
        for label, value in zip(labels, values, strict=True)
        if value != values[0] and label.text and label.row_count <= max_row_count and label.open_units > 0
    ]


def find_doubtful_labels(labels: Sequence[Label], purpose: str | None, is_numeric: bool) -> list[Label]:
    """Return the values whose rows would be counted although they may be no sales."""
    if len(labels) < 2:
        return []
    main = _choose_main_label(labels)
    others = [label for label in labels if label is not main]
    is_ledger = main.negative_fraction > 0.5
    if is_numeric and not is_ledger:
        return []
    has_tenders = any(_TENDER_PATTERN.search(label.text) for label in labels)
    unknown = [
        label for label in others if label.kind is None and (is_ledger or not _is_reversal(label, labels))
    ]
    has_anomaly = any(_is_anomaly(label, main, labels, purpose) for label in unknown)
    if not has_anomaly:
        is_status = purpose == "status" or (purpose and not has_tenders and _is_transaction_type(labels))
        unknown = [label for label in unknown if label.text and label.open_units] if is_status else []
    doubtful_kinds = {"total"} if has_tenders else {"total", "other"}
    if not purpose:
        # Under a status header these words are applied without a question.
        unknown += [
            label
            for label in others
            if label.kind in ("void", "return", "refunded")
            and label.open_units * main.units > 0
            and (label.price_ratio or 0) > -0.5
        ]
    return [label for label in others if label in unknown or label.kind in doubtful_kinds]


def create_label_question(
    header: str,
    purpose: str | None,
    labels: Sequence[Label],
    doubtful: Sequence[Label],
    options: SalesOptions,
    has_other_values: bool,
) -> Question:
    main = _choose_main_label(labels)
    is_ledger = main.negative_fraction > 0.5 and not has_other_values
    returns = [label for label in doubtful if label.kind == "return"]
    dropped = [label for label in doubtful if label not in returns]

    def create_answer(kept_label: Label | None, subtracted: Sequence[Label] = ()) -> SalesOptions:
        left_out = [label for label in dropped if label is not kept_label]
        kept = [label for label in labels if label not in left_out]
        filters = [f"{header}!={label.text}" for label in left_out]
        # Listing the sales also leaves out the values that this file does not have yet.
        if len(kept) <= len(left_out) and not has_other_values and all(each.kind != "void" for each in kept):
            filters = [f"{header}={label.text}" for label in kept]
        return SalesOptions(
            filters=tuple(filters),
            return_filters=tuple(f"{header}={label.text}" for label in (*returns, *subtracted)),
            negates_units=is_ledger and not options.negates_units,
        )

    answers = [create_answer(None)]
    for label in [each for each in dropped if each.kind is None][:3]:
        # A small group of unknown meaning could be the returns, with or without a sign.
        is_small = abs(label.units) < _MAX_RETURN_FRACTION * abs(main.units) and purpose != "status"
        if is_small and label.units * main.units < 0 and len(dropped) > 1:
            answers.insert(0 if main.kind is None else len(answers), create_answer(label))
        elif is_small and label.units > 0 and main.units > 0:
            answers.append(create_answer(label, [label]))
        if purpose and not is_ledger and len(dropped) > 1 and label.size_ratio < _MIN_DELIVERY_SIZE_RATIO:
            answers.append(create_answer(label))
    if len(dropped) > 2 and purpose == "status":
        answers[1:1] = [SalesOptions(filters=(f"{header}!={label.text}",)) for label in dropped[-3:]]
    elif not (purpose or is_ledger or has_other_values) and len(labels) <= _MAX_STATUS_COUNT:
        # Any one of several unknown words may be the one for a cancelled sale.
        candidates = [
            *(dropped if len(dropped) > 1 else ()),
            *(() if _is_dominant(main, labels) or main.kind else [main]),
        ]
        answers[1:1] = [
            SalesOptions(filters=(f"{header}!={each.text}",)) for each in candidates if not each.kind
        ]
    is_majority = (
        purpose == "status" and main.kind and sum(each.row_count for each in dropped) > main.row_count
    )
    # Beside negative rows that are named as sales, purchases are none.
    if not (is_ledger and main.kind == "sale" and any(each.kind == "other" for each in dropped)):
        answers.insert(0 if is_majority else MAX_ANSWER_COUNT - 1, SalesOptions(accepted_headers=(header,)))
    names = " or ".join(repr(label.text) for label in doubtful)
    return Question(
        f"it is unknown whether {names} is a sale. Units {describe_labels(header, labels)}.", answers
    )


def describe_labels(header: str, labels: Sequence[Label]) -> str:
    return f"by {header!r}: " + ", ".join(f"{label.text!r} {format_number(label.units)}" for label in labels)


def _is_dominant(label: Label, labels: Sequence[Label]) -> bool:
    return label.row_count >= _MIN_STATUS_FRACTION * sum(each.row_count for each in labels)


def _choose_main_label(labels: Sequence[Label]) -> Label:
    """Return the value that most likely marks a sale."""
    order: list[Kind | None] = ["sale", None, "other"]
    return min(labels, key=lambda label: order.index(label.kind) if label.kind in order else len(order))


def _is_reversal(label: Label, labels: Sequence[Label]) -> bool:
    """Return whether the sign of the units or of the money shows returns, which need no word."""
    if label.negative_fraction < 0.9 and (label.price_ratio or 0) > -0.5:
        return False
    sold_units = sum(each.units for each in labels if each.units > 0 and each is not label)
    return abs(label.open_units) < _MAX_RETURN_FRACTION * sold_units


def _is_anomaly(label: Label, main: Label, labels: Sequence[Label], purpose: str | None) -> bool:
    """Return whether the rows of `label` behave as stock movements do, and those of a cashier do not."""
    fraction = abs(label.open_units) / (sum(abs(each.open_units) for each in labels) or 1)
    if abs(label.negative_fraction - main.negative_fraction) > 0.8:
        # A few rows against the sign of the sales are returns.
        return abs(label.open_units) >= _MAX_RETURN_FRACTION * abs(main.units) / (2 if main.units < 0 else 1)
    if main.is_paid and label.price_ratio is not None and abs(label.price_ratio) < 0.1:
        return fraction >= _MIN_UNPAID_FRACTION or bool(purpose)
    if label.is_paid and not purpose:
        return False
    # Text with digits, such as a receipt's number or a time, names no kind of row.
    is_name = bool(purpose) or not re.search(r"\d", label.text)
    is_large = label.size_ratio >= _MIN_DELIVERY_SIZE_RATIO * main.usual_size_ratio
    return (
        is_large and fraction >= _MIN_DELIVERY_FRACTION and is_name and not _TENDER_PATTERN.search(label.text)
    )


def _is_transaction_type(labels: Sequence[Label]) -> bool:
    """Kinds of transaction have a known word among them, are codes, or are nearly all one."""
    is_dominated = abs(labels[0].units) >= _MIN_DOMINANT_FRACTION * sum(abs(label.units) for label in labels)
    return (
        any(label.kind for label in labels)
        or all(len(label.text) <= 2 or label.text.isdigit() for label in labels)
        or (is_dominated and not all(label.is_paid for label in labels))
    )
