"""Reads the columns that mark a row as void or as a return with a flag or a time."""

import re

import polars as pl

from fedkin.forecast.sales.dates import is_date
from fedkin.forecast.sales.headers import find_cells, normalize_header
from fedkin.forecast.sales.kind_words import find_kind, list_word_kinds
from fedkin.forecast.sales.numbers import list_unknown_flags, parse_flags
from fedkin.forecast.sales.options import SalesOptions
from fedkin.forecast.sales.questions import Question
from fedkin.forecast.sales.tables import Table
from fedkin.forecast.sales.text_columns import list_distinct

FLAG_PATTERN = r"(?i)^(true|false|yes|no|[ynx01])$"
PROMOTION_PATTERN = r"promo|aktion|angebot|oferta|offer|deal(?!er)|special|onsale|markdown|campaign|discount"
_AMOUNT_PATTERN = r"^\W*([2-9]|\d\d+|\d+[.,]\d*[1-9])([.,]\d+)*\W*$"
_TIME_PATTERN = r"\d:\d\d|^1[0-8]\d{8}(\d{3}|\.\d+)?$|^\d{8}T?\d{6}"
"""A time of day, a Unix time, or a compact timestamp."""


def find_flagged_rows(
    rows: pl.DataFrame, name: str, header: str, purpose: str, options: SalesOptions
) -> pl.Series:
    """Return which rows the column `name` marks. Its `purpose` is 'voided' or 'returned'."""
    texts = list_distinct(rows[name])
    texts = texts.filter((parse_flags(texts) != 0).fill_null(False))
    others = {text for text in texts if not (re.search(_TIME_PATTERN, text) or is_date(text))}
    if purpose == "voided" and any(re.search(_AMOUNT_PATTERN, text) for text in others):
        # These are the day's voided units or money, beside its sales.
        return pl.repeat(False, rows.height, eager=True)
    own_kinds = ("void",) if purpose == "voided" else ("return", "refunded")
    kinds = {text: find_kind(text, allows_other_words=True) for text in list_unknown_flags(texts)}
    unknown = sorted(text for text in others & kinds.keys() if kinds[text] not in (*own_kinds, "sale"))
    is_settled = purpose in options.headers or _is_filtered(header, options)
    if unknown and not is_settled:
        raise _create_flag_question(header, unknown, is_void=purpose == "voided")
    unmarked = {text for text in kinds if kinds[text] == "sale"}
    unmarked.update(() if purpose in options.headers else unknown)
    is_flagged = rows[name].is_in([text for text in texts if text not in unmarked]).fill_null(False)
    if (
        purpose == "voided"
        and not is_settled
        and texts.to_list() == ["1"]
        and _may_be_count(rows, header, is_flagged)
    ):
        raise Question(
            f"the file has one row for each product and day. Is 1 under {header!r} the number of voids, or "
            "does it make the whole row void?",
            [SalesOptions(ignored_headers=(header,)), SalesOptions(headers={"voided": header})],
        )
    return is_flagged


def check_unused_flags(cells: pl.Series, header: str, options: SalesOptions) -> None:
    """Ask about yes and no under a header such as 'Is Returned', which marks the return or the sale."""
    kinds, texts = list_word_kinds(header), list_distinct(cells)
    if kinds.isdisjoint(("void", "return", "refunded")) or not texts.str.contains(FLAG_PATTERN).all():
        return
    if re.fullmatch(r"(is)?return(customer|guest)", normalize_header(header)):
        return
    is_settled = _is_filtered(header, options) or bool(find_cells(options.accepted_headers, header))
    is_settled |= "" in (options.headers.get("voided"), options.headers.get("returned"))
    if (values := texts.filter(parse_flags(texts) > 0).to_list()) and not is_settled:
        raise _create_flag_question(header, values, is_void="void" in kinds)


def describe_unused_promotions(table: Table, unused_indexes: list[int]) -> list[str]:
    """Return a warning for each column of flags under a header such as 'promo_item_yn'."""
    warnings = []
    for index in unused_indexes:
        if re.search(PROMOTION_PATTERN, normalize_header(header := table.header.cells[index])):
            texts = list_distinct(table.get_column(index))
            if len(texts) <= 4 and not list_unknown_flags(texts) and (parse_flags(texts) == 1).any():
                answer = SalesOptions(headers={"promotion": header}).format_arguments()
                warnings.append(f"{header!r} is not read. If it marks promotions, pass {answer}")
    return warnings


def _create_flag_question(header: str, values: list[str], is_void: bool) -> Question:
    values = values[:10]
    subtraction = SalesOptions(return_filters=tuple(f"{header}={value}" for value in values))
    answers = [
        *([] if is_void else [subtraction]),
        SalesOptions(filters=tuple(f"{header}!={value}" for value in values)),
        SalesOptions(ignored_headers=(header,)),
    ]
    return Question(f"it is unknown whether the rows with {values} under {header!r} are sales.", answers)


def _is_filtered(header: str, options: SalesOptions) -> bool:
    return bool(find_cells(options.list_filtered_headers(), header))


def _may_be_count(rows: pl.DataFrame, header: str, is_flagged: pl.Series) -> bool:
    """A daily summary has no receipts, and does not repeat a product within a day."""
    if (
        re.match(r"(?i)is", header)
        or rows["receipt"].count()
        or not (rows["units"].filter(is_flagged) > 1).any()
    ):
        return False
    return not rows.select("store", "date", "product").head(2**17).is_duplicated().any()
