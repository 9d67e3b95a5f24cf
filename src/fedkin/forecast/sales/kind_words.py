"""The words for rows that look like sales in every number, such as a cancelled order."""

import itertools
import re
import unicodedata
from typing import Literal, TypeAlias

from fedkin.forecast.sales.subtotals import TOTAL_PATTERN

Kind: TypeAlias = Literal["sale", "return", "void", "refunded", "other", "total"]
"""A refunded row is a sale that was returned later. Other rows, such as deliveries, are no demand."""

SALE_PATTERN = r"sales?|sold|sell|verkauf|vente|venta|venda"
"""Words that make a column of any header a column of transaction types."""
_PATTERNS: dict[Kind, str] = {
    "void": r"void(ed)?|cancell?ed|deleted|failed|declined|rejected|expired|aborted|abandoned|draft|quote"
    r"|training|test|storn(o|iert)|annulee?|anulad[oa]|cancelad[oa]",
    "other": r"waste|shrink(age)?|damaged|transfer|purchase|adjustment|budget|forecast|plan|target|revenue",
    "refunded": r"(?<!partially )(?<!partly )(refunded|returned)",
    "return": r"(sales)?returns?|refunds?|credit ?(note|memo)|refundreceipt|retoure?|ruckgabe|gutschrift"
    r"|devolucion",
    "sale": rf"{SALE_PATTERN}|payment|paid|partially ?(paid|refunded|returned)|closed|completed?|done|posted"
    r"|invoiced?|salesreceipt|order|fulfilled|shipped|delivered|picked ?up|success(ful)?|succeeded|approved"
    r"|authori[sz]ed|captured|pending|settled|confirmed|processing|ok|valid|normal|regular|actual|active"
    r"|inactive|discontinued|(ausgangs|bar)?rechnung|(bar|karten)verkauf|(kassen)?bon|kassenbeleg|quittung"
    r"|bezahlt|abgeschlossen",
}
_PREPOSITIONS = ("by", "at", "in", "to", "via", "due", "after")
_NEUTRAL_WORDS = (
    "order", "payment", "sale", "sales", "invoice", "transaction", "receipt", "ticket", "item", "line",
    "customer", "retail", "pos", "cash", "card", "full", "fully", "post", "auto", "onaccount",
    "online", "web", "store", "instore", "successfully",
)  # fmt: skip
"""In a phrase, these name only what has the status."""
ROW_WORD_PATTERN = (
    rf"(?i)^(?:{_PATTERNS['void']}|{_PATTERNS['other']}|{_PATTERNS['return']})$|{TOTAL_PATTERN}"
)
"""A cell that, under any header, is only a word for a row that is no sale."""


def find_kind(text: str, allows_other_words: bool) -> Kind | None:
    """Return the kind that `text` names, with `allows_other_words` also in 'Shipped - Delivered'."""
    if re.search(TOTAL_PATTERN, text):
        return "total"
    words = _split_words(text)
    if (kind := _match_kind(" ".join(words)) or _match_kind("".join(words))) or not allows_other_words:
        return kind
    # Any other word can reverse the meaning, as in 'Refund requested' and 'Refund declined'.
    words = list(itertools.takewhile(lambda word: word not in _PREPOSITIONS, words))
    kinds = {_match_kind(word) for word in words if word not in _NEUTRAL_WORDS and not word.isdigit()}
    kinds = kinds or set(map(_match_kind, words)) - {None}
    return kinds.pop() if len(kinds) == 1 else None


def list_word_kinds(text: str) -> set[Kind | None]:
    """Return the kinds of the single words of `text`."""
    return set(map(_match_kind, _split_words(re.sub(r"(?<=[a-z])(?=[A-Z])", " ", text))))


def may_name_other_rows(label: str) -> bool:
    """Return whether any word of a title, also in the plural, names rows that are no sales."""
    singular = re.sub(r"s\b", "", re.sub(r"cancell?ation", "cancelled", label.casefold()))
    return not list_word_kinds(singular).isdisjoint(("void", "other", "return", "refunded"))


def _split_words(text: str) -> list[str]:
    letters = "".join(
        each for each in unicodedata.normalize("NFKD", text[:200]) if not unicodedata.combining(each)
    )
    return " ".join(re.findall(r"[^\W_]+", letters.casefold())).removeprefix("wc ").split()  # WooCommerce's.


def _match_kind(words: str) -> Kind | None:
    return next((kind for kind, pattern in _PATTERNS.items() if re.fullmatch(pattern, words)), None)
