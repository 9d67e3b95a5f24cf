"""Uses amount = units x price, which holds in any language, to check the units and the prices."""

import re
from collections.abc import Sequence

import polars as pl

from fedkin.forecast.sales.headers import normalize_header
from fedkin.forecast.sales.numbers import parse_other_numbers
from fedkin.forecast.sales.options import SalesOptions
from fedkin.forecast.sales.questions import Question

SAMPLE_ROW_COUNT = 50_000
_PRICE_TOLERANCE = 0.3
"""How far a discount usually takes a price from the product's median."""
_REVENUE_PATTERN = (
    r"(net(to)?|gross|brutto|line|item|row|sub|gesamt|amount|revenue|sales?|total|sum(me|of)?|value|price"
    r"|umsatz|betrag|montant|import[eo]|(in|ex)(cl?)?(tax|vat)|eur|usd|gbp)+"
)
"""A whole header. Any other word, as in 'Total Markup', may name a margin."""


def sample_products(rows: pl.DataFrame, product_column: str = "product") -> pl.DataFrame:
    """Return about `SAMPLE_ROW_COUNT` rows, with as many of each product as possible."""
    if rows.height <= SAMPLE_ROW_COUNT:
        return rows
    step = min(rows.height // SAMPLE_ROW_COUNT, 1 + rows[product_column].n_unique() // 50)
    sample = rows.filter(pl.col(product_column).to_physical() % step == 0)
    return (rows if sample.is_empty() else sample).tail(2 * SAMPLE_ROW_COUNT)


def find_amount_column(rows: pl.DataFrame, columns: Sequence[str]) -> str | None:
    """Return the one of `columns` that holds each row's revenue, rather than its cost, tax or margin."""
    sample = sample_products(rows.select("product", "units", *columns)).filter(pl.col("units").abs() > 0)
    unit_value = (pl.col("value") / pl.col("units")).abs()
    totals = {}
    for column in columns if sample.height else ():
        values = sample.select("product", "units", value=parse_other_numbers(sample[column]))
        is_stable, has_cents, total = values.select(
            stable=((unit_value / _get_usual(unit_value) - 1).abs() < _PRICE_TOLERANCE)
            .fill_null(False)
            .mean()
            >= 0.6,
            cents=(pl.col("value") % 1 != 0).any(),
            total=pl.col("value").abs().sum(),
        ).row(0)
        # If all rows have the same units, only cents tell money from a number such as a shelf's.
        is_amount = is_proportional(values, "value")
        if is_stable and (has_cents if is_amount is None else is_amount):
            totals[column] = total
    return max(totals, key=totals.__getitem__, default=None)


def find_weight_column(rows: pl.DataFrame, columns: Sequence[str]) -> str | None:
    """Return the one of `columns` for which amount = weight x price, in the rows of one unit."""
    sample = sample_products(rows.select("product", "units", "price", *columns)).filter(
        pl.col("price") > 0, units=1
    )
    values = {column: parse_other_numbers(sample[column]) for column in columns}
    for column, weights in values.items():
        is_weighed = weights % 1 != 0
        amounts = (weights * sample["price"]).filter(is_weighed)
        # A discount factor stays below 1, and a tax factor near it.
        if (weights.filter(is_weighed) > 1.3).any() and not (sample["price"].filter(is_weighed) == 1).all():
            others = (other.filter(is_weighed) for name, other in values.items() if name != column)
            if any(
                ((other - amounts).abs() < 0.011 + amounts / 1000).sum() > 0.8 * len(amounts)
                for other in others
            ):
                return column
    return None


def is_proportional(rows: pl.DataFrame, column: str) -> bool | None:
    """Return whether `column` grows with a product's units. None if the units do not vary."""
    rows = sample_products(rows.select("product", pl.col("units", column).abs()))
    rows = rows.filter(pl.col("units") > 0, pl.col(column) > 0)
    units, value = (pl.col(name).log() - _get_usual(pl.col(name).log()) for name in ("units", column))
    changes = rows.select(units=units, value=value).filter(pl.col("units").abs() > 0.1)
    if changes.is_empty():
        return None
    return bool(changes.select(((pl.col("value") / pl.col("units") - 1).abs() < 0.35).mean() > 0.6).item())


def compute_price_ratios(rows: pl.DataFrame, amount_column: str | None) -> pl.Series:
    """Return the money per unit as a multiple of the product's median: 0 for none, null if unknown.

    It is negative where the sign of the money is opposite to that of the units.
    """
    if amount_column is not None:
        prices = parse_other_numbers(rows[amount_column]) / rows["units"]
    elif rows["price"].count():
        prices = rows["price"]
    else:
        return pl.repeat(None, rows.height, dtype=pl.Float32, eager=True)
    frame = rows.select("product", price=prices.cast(pl.Float32).fill_null(0))
    price = pl.col("price")
    # A ledger may credit every sale. Otherwise a negative amount is a refund, whatever its size.
    sign = -1 if (frame["price"] < 0).sum() > 2 * (frame["price"] > 0).sum() else 1
    sizes = pl.when(price.is_finite() & (price != 0)).then(price.abs())
    usual = sign * sizes.quantile(0.5, "higher").over("product")
    return frame.select(pl.when(price.is_finite()).then(price / usual)).to_series()


def check_negative_amounts(
    rows: pl.DataFrame, price_ratios: pl.Series, column: str, header: str, options: SalesOptions
) -> pl.Series:
    """Return `price_ratios` without the signs that show a sale below cost, if `column` is a margin.

    A refund repeats a price of its product. Any other negative value is one only in a column of revenue.
    """
    is_negative = ((price_ratios < 0) & (rows["units"] > 0)).fill_null(False)
    if not is_negative.any():
        return price_ratios
    if rows["price"].count():
        sample = sample_products(rows.select("product", "units", "price", column))
        shares = (parse_other_numbers(sample[column]) / sample["units"] / sample["price"]).abs()
        if ((shares - 1).abs() < _PRICE_TOLERANCE).sum() > shares.is_finite().sum() / 2:
            return price_ratios
        return price_ratios.set(is_negative & ((price_ratios + 1).abs() >= _PRICE_TOLERANCE), None)
    if re.fullmatch(_REVENUE_PATTERN, normalize_header(header)) or header in options.accepted_headers:
        return price_ratios
    frame = rows.select("product", "row", size=price_ratios.abs().round(2))
    unusual = frame.filter(is_negative, (pl.col("size") - 1).abs() >= _PRICE_TOLERANCE)
    prices = frame.lazy().filter(price_ratios > 0).drop("row")
    if (
        unmatched := unusual.lazy().join(prices, ["product", "size"], "anti").collect(engine="streaming")
    ).height:
        raise Question(
            f"{header!r} is negative in row {unmatched['row'].min()!s}. Is it a margin, or a refund?",
            [SalesOptions(ignored_headers=(header,)), SalesOptions(accepted_headers=(header,))],
        )
    return price_ratios


def _get_usual(values: pl.Expr) -> pl.Expr:
    return values.quantile(0.5, "lower").over("product")
