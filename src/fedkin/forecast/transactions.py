"""Reads the columns that say whether a row is a sale, a return or void."""

from collections.abc import Collection, Mapping

import polars as pl

from fedkin.forecast.headers import normalize_header
from fedkin.forecast.numbers import parse_flags
from fedkin.protocol.errors import ConfigurationError

_KIND_PATTERNS = {
    "sale": r"sales?|sold|sell|payment|paid|partially(paid|refunded)|closed|completed?|done|posted|invoiced?"
    r"|salesreceipt|order|fulfilled|shipped|delivered|pickedup|success(ful)?|succeeded|approved"
    r"|authori[sz]ed|captured|settled|confirmed|processing|ok|valid|normal|regular|active|inactive|discontinued"
    r"|verkauf|rechnung|bezahlt|abgeschlossen|vente|venta|venda",
    "return": r"(sales)?returns?|refunds?|credit(note|memo)|refundreceipt|retoure?|ruckgabe|gutschrift"
    r"|devolucion",
    # A refunded order is a sale and its return in one row.
    "void": r"void(ed)?|cancell?ed|deleted|failed|declined|rejected|expired|aborted|abandoned|draft|quote"
    r"|training|test|refunded|storniert|annulee?|anulad[oa]|cancelad[oa]",
}


def classify_rows(
    cells: pl.DataFrame, headers: Mapping[str, str], filtered_headers: Collection[str]
) -> pl.DataFrame:
    """Add `void_text`, the cell that makes a row void or else null, and `is_return`.

    Raises if a column separates rows by a value of unknown meaning, unless a row filter names its header.
    """
    void_texts, is_return = [pl.lit(None, pl.String)], parse_flags(cells["returned"]) > 0
    for column in ("status", "transaction_type"):
        values = cells[column].drop_nulls().unique(maintain_order=True).to_frame("value")
        keys = pl.Series(map(normalize_header, values["value"]), dtype=pl.String)
        kinds = {
            kind: values.filter(keys.str.contains(rf"^(?:wc)?(?:{pattern})$"))["value"].to_list()
            for kind, pattern in _KIND_PATTERNS.items()
        }
        known_values = {value for kind_values in kinds.values() for value in kind_values}
        unknown_values = [value for value in values["value"] if value not in known_values]
        header = headers.get(column, "")
        # 'Type' without any known value is the product's category.
        is_settled = normalize_header(header) in filtered_headers or (
            normalize_header(header) == "type" and not known_values
        )
        if unknown_values and cells[column].n_unique() > 1 and not is_settled:
            raise ConfigurationError(
                f"{header!r} has the values {values['value'].head(10).to_list()}, and it is unknown whether "
                f"{unknown_values[0]!r} is a sale: keep rows with --where {header + '=VALUE'!r}, drop rows "
                f"with --where {header + '!=VALUE'!r}, or ignore the column with --column {column}="
            )
        void_texts.append(pl.when(pl.col(column).is_in(kinds["void"])).then(column))
        is_return |= cells[column].is_in(kinds["return"])
    # Numbers above 1 under such a header are the day's voided units or money, beside its sales.
    if not cells["voided"].str.contains(r"^\W*([2-9]|\d\d+|\d+[.,]\d*[1-9])([.,]\d+)?\W*$").any():
        void_texts.append(pl.when(parse_flags(cells["voided"]) != 0).then("voided"))
    return cells.with_columns(void_text=pl.coalesce(void_texts), is_return=is_return.fill_null(False))
