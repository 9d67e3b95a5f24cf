"""Completes the units from the columns beside them: weights, returned units and units of measure."""

import itertools
import re
from collections.abc import Mapping

import polars as pl

from fedkin.forecast.sales.amounts import is_proportional
from fedkin.forecast.sales.headers import normalize_header
from fedkin.forecast.sales.kind_words import list_word_kinds
from fedkin.forecast.sales.numbers import (
    COUNT_UNIT,
    COUNT_UNITS,
    get_unit_divisor,
    parse_cell_units,
    parse_other_numbers,
)
from fedkin.forecast.sales.options import SalesOptions
from fedkin.forecast.sales.questions import Question
from fedkin.forecast.sales.result import format_number
from fedkin.forecast.sales.text_columns import edit_texts, encode_texts, list_distinct, map_distinct
from fedkin.protocol.errors import ConfigurationError

_WEIGHT_TOLERANCE, _MIN_CHANGE_FRACTION = 0.02, 0.25
_MIN_PORTION_COUNT, _MIN_PORTION_FRACTION = 3, 0.01
"""So many single rows with another weight, over half of a product's rows, are portions of other sizes."""
_MIN_SINGLE_WEIGHING_FRACTION = 0.95
_KILOGRAMS_PER_POUND = 0.45359237
_SAME_PRICE_TOLERANCE = 0.2
_MAX_SAME_UNIT_RATIO = 2.5
"""Units of measure that seem to be one are not if their prices differ by more than this factor."""
_CONVERTED, _ACCEPTED = "(converted)", "(accepted)"


def apply_weights(
    rows: pl.DataFrame, headers: dict[str, str], options: SalesOptions, warnings: list[str]
) -> pl.DataFrame:
    """Count a weighed product by weight. Its units are then the number of weighings, nearly always 1."""
    if "weight" not in headers:
        return rows
    weight, units = pl.col("weight").abs(), pl.col("units")
    has_weight = (weight > 0) & (units != 0)

    def is_changing(values: pl.Expr, rounding_error: pl.Expr | float = 0) -> pl.Expr:
        """The weight of a package is rounded, and changes once in a while."""
        values = values.filter(has_weight)
        is_change = values.diff().abs() > _WEIGHT_TOLERANCE * values
        is_change &= values.diff().abs() > rounding_error
        # An old and a new package alternate too, but only for a while.
        indexes = (is_change & is_change.shift(-1)).arg_true()
        has_portions = (indexes.len() >= (_MIN_PORTION_FRACTION * values.len()).clip(_MIN_PORTION_COUNT)) & (
            indexes.max() - indexes.min() > values.len() / 2
        )
        return ((is_change.mean() >= _MIN_CHANGE_FRACTION) | has_portions).over("product")

    # Equal units have equal rounded weights. Otherwise, each row's weight can be off by half a step.
    step_per_unit = _find_rounding_step(rows["weight"]) / units.abs().filter(has_weight)
    rounding_error = (step_per_unit + step_per_unit.shift()) / 2 * (step_per_unit.diff() != 0)
    # A fixed weight is stated for the row or for one unit.
    is_varying = (is_changing(weight) & is_changing(weight / units.abs(), rounding_error)).fill_null(False)
    single_fraction = (units.abs().filter(has_weight) == 1).mean().over("product")
    is_weighed = is_varying & (single_fraction >= _MIN_SINGLE_WEIGHING_FRACTION)
    if "weight" in options.headers:
        is_weighed = pl.lit(True)
    weighed_count, unused_count = rows.select(
        weighed=(has_weight & is_weighed).sum(), unused=(has_weight & is_varying & ~is_weighed).sum()
    ).row(0)
    if unused_count:
        raise Question(
            f"{unused_count} rows have a varying weight under {headers['weight']!r}. Are the products "
            "ordered by that weight, or by their units?",
            [SalesOptions(headers={"weight": name}) for name in (headers["weight"], "")],
        )
    if not weighed_count:
        del headers["weight"]
        return rows
    warnings.append(f"{weighed_count} rows count by {headers['weight']!r}. --column weight= prevents that")
    is_converted, returned = has_weight & is_weighed, pl.col("returned_units")
    return rows.with_columns(
        units=pl.when(is_converted).then(weight * units.sign()).otherwise(units),
        returned_units=pl.when(is_converted).then(weight * returned / units.abs()).otherwise(returned),
    )


def _find_rounding_step(weights: pl.Series) -> float:
    """Return the value of the last decimal that any weight has, or 0 above three decimals."""
    weights = weights.unique().drop_nulls().cast(pl.Float64)
    for decimal_count in range(4):
        if ((weights - weights.round(decimal_count)).abs() <= 1e-6 * weights.abs()).all():
            return 10.0**-decimal_count
    return 0


def drop_net_returns(rows: pl.DataFrame, headers: dict[str, str], number_columns: list[str]) -> pl.DataFrame:
    """Clear `returned_units`, and its entry in `headers`, if the units are net already."""
    no_returns = rows.with_columns(returned_units=pl.lit(None, pl.Float32))
    if "returned_units" not in headers:
        return no_returns
    returned, units = pl.col("returned_units").abs().fill_null(0), pl.col("units")
    returns = rows.filter(returned > 0)
    is_net = (
        normalize_header(headers["units"]).startswith("net")
        or returns.select((units == -returned).fill_null(False).all()).item()
        or any(
            returns.select(
                (parse_other_numbers(returns[column]) == units + returned).fill_null(False).all()
            ).item()
            for column in number_columns
        )
    )
    if is_net:
        del headers["returned_units"]
    return no_returns if is_net else rows


def subtract_returned_units(
    rows: pl.DataFrame, headers: Mapping[str, str], options: SalesOptions, warnings: list[str]
) -> pl.DataFrame:
    """Subtract `returned_units` from the result of `classify_rows`, so that each return counts once."""
    if "returned_units" not in headers:
        return rows.drop("returned_units")
    header, units = headers["returned_units"], pl.col("units").fill_null(0)
    # On a return's own row, the column repeats the units.
    returned = pl.when(units >= 0, ~pl.col("is_void")).then(pl.col("returned_units").abs()).fill_null(0)
    has_return_row = ((units < 0) & ~pl.col("is_void")).any().over("store", "product")
    if (
        "returned_units" not in options.headers
        and rows.select(((returned > 0) & has_return_row).any()).item()
    ):
        raise Question(
            f"a product has both rows with returns and units under {header!r}. Are they the same returns?",
            [SalesOptions(headers={"returned_units": name}) for name in ("", header)],
        )
    is_usable = pl.all_horizontal(pl.col("date", "product").is_not_null())
    total = format_number(rows.select(returned.filter(is_usable).sum()).item())
    warnings.append(f"{total} returned units are subtracted. --column returned_units= prevents that")
    # Beside the units that were returned, the status of their order only repeats them.
    order = pl.col("receipt") if rows["receipt"].count() else pl.col("row")
    return rows.with_columns(
        units=pl.when(returned > 0).then(units - returned).otherwise("units"),
        is_refunded=pl.col("is_refunded") & ~(returned > 0).any().over("store", order),
    ).drop("returned_units")


def check_unused_returns(
    rows: pl.DataFrame, number_headers: Mapping[str, str], headers: Mapping[str, str], options: SalesOptions
) -> None:
    """Ask about whole numbers under a header such as 'Returns', which can be units or money."""
    if "returned_units" in (*headers, *options.headers) or normalize_header(headers["units"]).startswith(
        "net"
    ):
        return
    for name, header in number_headers.items():
        if (
            not {"return", "refunded"}.isdisjoint(list_word_kinds(header))
            and list_distinct(rows[name]).str.contains(r"^-?\d+$").all()
            and 0 < float(parse_other_numbers(rows[name]).abs().sum()) <= float(rows["units"].abs().sum())
        ):
            raise Question(
                f"it is unknown whether {header!r} holds returned units that {headers['units']!r} includes.",
                [SalesOptions(headers={"returned_units": header}), SalesOptions(ignored_headers=(header,))],
            )


def apply_cell_units(rows: pl.DataFrame, headers: dict[str, str]) -> pl.DataFrame:
    """Take `unit_of_measure` from cells such as '20 pcs' and '0.5 kg', if they name several."""
    measures = edit_texts(rows["units_text"], parse_cell_units)
    if "unit_of_measure" in headers and measures.count():
        # '2 pcs' may be two cases, but '500 g' is converted already.
        stated, in_cell = pl.col("unit_of_measure").cast(pl.String), pl.lit(measures).cast(pl.String)
        merged = pl.when((in_cell != COUNT_UNIT) | stated.is_null()).then(in_cell).otherwise(stated)
        return rows.with_columns(unit_of_measure=encode_texts(rows.select(merged).to_series()))
    if len(list_distinct(measures)) < 2:
        return rows
    headers["unit_of_measure"] = headers["units"]
    return rows.with_columns(unit_of_measure=measures)


def convert_line_totals(rows: pl.DataFrame, headers: Mapping[str, str], warnings: list[str]) -> pl.DataFrame:
    """Divide the prices by the units if they are the totals of their rows."""
    if not (rows["price"].count() and is_proportional(rows, "price")):
        return rows
    warnings.append(f"{headers['price']!r} is proportional to the units, so the price is its value per unit")
    price, units = pl.col("price"), pl.col("units")
    return rows.with_columns(
        price=pl.when(units != 0).then((price / units).round(6)).when(units.is_null()).then(price)
    )


def apply_unit_factors(rows: pl.DataFrame, unit_factors: Mapping[str, float]) -> pl.DataFrame:
    if not unit_factors:
        return rows
    factors = {name.strip().lower(): float(factor) for name, factor in unit_factors.items()}
    measures = rows["unit_of_measure"]
    names = {name: _ACCEPTED if factor == 1 else _CONVERTED for name, factor in factors.items()}

    def rename_measures(texts: pl.Series) -> pl.Series:
        return texts.str.to_lowercase().replace(names)

    row_factors = map_distinct(
        measures,
        lambda texts: texts.str.to_lowercase().replace_strict(factors, default=None, return_dtype=pl.Float64),
    )
    return rows.with_columns(
        pl.col("units", "returned_units") * row_factors.fill_null(1),
        pl.col("price") / row_factors.fill_null(1),
        unit_of_measure=edit_texts(measures, rename_measures),
    )


def check_units_of_measure(rows: pl.DataFrame, headers: Mapping[str, str]) -> None:
    """Ask if a product has several units of measure. Those with the same price are one unit."""
    if "unit_of_measure" not in headers:
        return
    measures = edit_texts(rows["unit_of_measure"], lambda texts: texts.str.to_lowercase())
    prices = (
        rows.select("product", measure=measures, price=pl.when(pl.col("price_ratio") > 0).then("price_ratio"))
        .filter(pl.col("measure").is_null() | (pl.col("measure").cast(pl.String) != _ACCEPTED))
        .group_by("product", "measure", maintain_order=True)
        .agg(pl.col("price").median(), pl.len())
        .filter(pl.col("product").is_duplicated())
        .sort("len", descending=True, maintain_order=True)
    )
    for (product,), group in prices.group_by("product", maintain_order=True):
        for (_, name, price, _), (_, other_name, other_price, _) in itertools.combinations(group.rows(), 2):
            name, other_name, header = name or "", other_name or "", headers["unit_of_measure"]
            price_factor = other_price / price if price and other_price else None
            seems_same = not {name, other_name}.isdisjoint(("", _CONVERTED)) or _are_synonyms(
                name, other_name
            )
            if seems_same and 1 / _MAX_SAME_UNIT_RATIO < (price_factor or 1) < _MAX_SAME_UNIT_RATIO:
                continue
            divisors = get_unit_divisor(name), get_unit_divisor(other_name)
            factor = divisors[0] / divisors[1] if divisors != (1, 1) else price_factor
            is_pound = {name, other_name} == {"kg", "lb"}
            if is_pound:
                name, other_name, factor = "kg", "lb", _KILOGRAMS_PER_POUND
            if factor and abs(factor - 1) < _SAME_PRICE_TOLERANCE:
                continue
            # Cases are converted to pieces, and grams to kilograms.
            if factor and not is_pound and (factor < 1) == (divisors == (1, 1)):
                name, other_name, factor = other_name, name, 1 / factor
            factors = [factor if factor < 1 else round(factor), 1] if factor else [1]
            if other_name in ("", _CONVERTED) or (name == _CONVERTED and _are_synonyms(other_name, "each")):
                raise ConfigurationError(
                    f"the prices of product {product!r} in {[name, other_name]} under {header!r} show "
                    "different sizes, and --unit-factor holds for all products: export one unit"
                )
            answers = [SalesOptions(unit_factors={other_name: each}) for each in dict.fromkeys(factors)]
            if header != headers["units"]:
                answers.append(SalesOptions(filters=(f"{header}!={other_name}",)))
            raise Question(
                f"product {product!r} is counted in {[name, other_name]} under {header!r}. "
                f"If one {other_name!r} holds N {name!r}, pass --unit-factor with that N.",
                answers,
            )


def _are_synonyms(*names: str) -> bool:
    shorter, longer = sorted(map(normalize_header, names), key=len)
    is_abbreviation = (
        len(shorter) > 1 and shorter.isalpha() and longer.isalpha() and longer.startswith(shorter)
    )
    return is_abbreviation or all(re.fullmatch(COUNT_UNITS, name.rstrip(".")) for name in names)
