"""Decides how long a sales table's periods are, on which day each starts, and which are complete.

After `align_periods`, the date of every row is the first day of its period.
journal/bugs/young-weekly-store-orders-sevenfold.md has the reasons.
"""

import dataclasses
import datetime

import numpy as np
import polars as pl

from fedkin.forecast.availability import MAX_OUT_OF_STOCK_DAYS
from fedkin.forecast.history import Dates, Indexes, detect_period_days
from fedkin.forecast.sales import SalesTable
from fedkin.forecast.sales.headers import find_week_date, is_week_header
from fedkin.forecast.sales.options import SalesOptions, WeekDate
from fedkin.forecast.sales.questions import Question
from fedkin.protocol.errors import ConfigurationError

_DAY = datetime.timedelta(days=1)
_ANCHOR_DATE_COUNT = 13
"""The most frequent weekday of this many latest dates is the one on which the weeks are dated."""
_MIN_WEEKLY_PREFIX_COUNT = 4
# A period with less than this share of the usual units may be running.
_MIN_COMPLETE_SHARE = 0.8
# The first days of a week hold at most their share of this many open days, and this much more.
_MIN_OPEN_DAY_COUNT, _MAX_EXCESS_SHARE = 6, 0.1
# With this share of the mean units, and this many, a running price is no single markdown. The shares are by
# `period_days`, for a lower and for a higher price.
_MIN_PRICED_SHARES, _MIN_PRICED_UNITS = {1: (1.0, 0.5), 7: (0.2, 0.2)}, 5
# Above this multiple of the second largest period, it may be the price of a bulk sale.
_MAX_PRICED_PEAK_RATIO = 3
# The highest regular price may be mistyped.
_HIGH_PRICE_QUANTILE = 0.9
# With this share of the mean units, and this many, a discontinued product's sales are no leftover stock.
_MIN_RELISTING_SHARE, _MIN_RELISTING_UNITS = 0.2, 2
# Less than this share of the mean units within `MAX_OUT_OF_STOCK_DAYS` may have been leftovers.
_MAX_LEFTOVER_SHARE = 0.5
_LATEST_CLOSING_HOUR = 22
"""A store that is open later sells too little after this hour for its day to be incomplete."""


def align_periods(sales: SalesTable, today: datetime.date | None = None) -> SalesTable:
    """Return `sales` with `period_days`, and with each week dated by its first day.

    With `today`, raises `ConfigurationError` if the dates are too few to tell days from weeks.
    """
    if sales.period_days is not None:
        return sales
    sales = _drop_weekly_prefix(sales)
    dates = list_sale_dates(sales)
    if _choose_period_days(sales, dates, today) == 1:
        return dataclasses.replace(sales, period_days=1)
    is_dated_by_end = _get_week_date(sales) == "last"
    # Mirrored in time, last days are first days.
    sign, row_dates = -1 if is_dated_by_end else 1, sales.rows["date"].unique()
    days, sale_days = sign * row_dates.to_physical().to_numpy(), sign * dates.astype(np.int64)
    anchors = _find_week_anchors(days, sale_days)
    first_dates = pl.Series(sign * anchors - 6 * is_dated_by_end, dtype=pl.Int32).cast(pl.Date)
    # A report whose range starts or ends within a week has only a part of that week.
    is_partial = (days == sale_days.min()) & (days - anchors > 1)
    rows = sales.rows.filter(~pl.col("date").is_in(row_dates.filter(is_partial).implode()))
    rows = rows.with_columns(pl.col("date").replace_strict(row_dates, first_dates))
    return dataclasses.replace(sales, rows=rows, period_days=7)


def check_week_date(sales: SalesTable) -> None:
    """Ask whether weekly dates are first or last days. The default of `align_periods` is first days."""
    if _get_week_date(sales) is not None:
        return
    dates = list_sale_dates(_drop_weekly_prefix(sales))
    try:
        period_days = _choose_period_days(sales, dates, None)
    except ConfigurationError:
        return  # The periods are longer than weeks, which `align_periods` reports.
    if period_days == 7:
        raise Question(
            f"the sales are weekly. Is {dates[-1].item():%A, %Y-%m-%d} the first or last day of its week?",
            [SalesOptions(week_date="first"), SalesOptions(week_date="last")],
        )


def exclude_running_periods(sales: SalesTable, first_date: datetime.date, today: datetime.date) -> SalesTable:
    """Keep the sales of the periods that ended before `first_date`, and the plan rows of the later ones.

    `sales` comes from `align_periods`. From `today` on, a row with 0 units or a promotion is a plan that
    lists no product, and so is one with many units or one that ends a price cut. The first sale of a product
    lists it, and so do several units after `MAX_OUT_OF_STOCK_DAYS` with at most leftovers.
    Other sales of a running period are dropped. A plan stays until its product's first sale.
    """
    period = (sales.period_days or 1) * _DAY
    has_running_sales = first_date >= today  # An earlier order date hides them too.
    if sales.exported_on is not None and sales.period_days == 7:
        first_date = min(first_date, sales.exported_on + _DAY)
    first_listing_date = today
    if sales.exported_on is not None and sales.exported_on < today and _is_exported_before_closing(sales):
        first_date, first_listing_date = min(first_date, sales.exported_on), sales.exported_on
    units, is_complete = pl.col("units"), pl.col("date") + period <= first_date
    is_current = pl.col("date") + period > today
    is_plan, is_launch = units.is_null() | ((units == 0) & is_current), pl.lit(False)
    if has_running_sales:
        is_launch, has_valid_price = _classify_running_sales(sales, is_complete, first_date)
        is_launch &= pl.col("date") + period > first_listing_date
        is_plan |= is_launch | (is_current & (has_valid_price | (pl.col("promotion") > 0)))
    last_date = sales.rows.select(pl.col("date").filter(is_complete, units > 0).max()).item()
    is_after_sales = pl.col("date") > (last_date or datetime.date.min)
    is_awaited = (units.is_null() | ~is_complete).all().over("product")
    rows = sales.rows.filter(
        pl.when(is_complete).then(units.is_not_null() | is_after_sales | is_awaited).otherwise(is_plan)
    )
    rows = rows.with_columns(
        units=pl.when(is_complete).then(units),
        in_stock=pl.when(~is_complete & units.is_not_null() & ~is_launch).then(False).otherwise("in_stock"),
    )
    return dataclasses.replace(sales, rows=rows)


def list_sale_dates(sales: SalesTable) -> Dates:
    dates = sales.rows.select("date", "units").filter(pl.col("units") > 0)["date"]
    return dates.unique().sort().to_numpy()


def _classify_running_sales(
    sales: SalesTable, is_complete: pl.Expr, first_date: datetime.date
) -> tuple[pl.Expr, pl.Expr]:
    """Return whether a running period's row lists its product, and whether its price is a plan."""
    units, price = pl.col("units"), pl.col("price")
    is_recent = pl.col("date") >= first_date - MAX_OUT_OF_STOCK_DAYS * _DAY
    regular_prices = price.filter(pl.col("promotion").fill_null(0) == 0, price > 0)
    statistics = (
        sales.rows.lazy()
        .filter(is_complete, pl.col("product").is_in(pl.col("product").filter(~is_complete).implode()))
        .group_by("product")
        .agg(
            mean_units=units.filter(units > 0).mean().fill_null(0),
            recent_units=units.filter(units > 0, is_recent).sum(),
            last_price=regular_prices.last(),
            max_price=regular_prices.quantile(_HIGH_PRICE_QUANTILE, "higher"),
            peak_units=units.top_k(2).min(),
        )
        .collect()
    )
    mean_units, recent_units, last_price, max_price, peak_units = (
        pl.col("product").replace_strict(
            statistics["product"], values, default=None, return_dtype=values.dtype
        )
        for values in statistics.drop("product")
    )
    is_returning = (recent_units < _MAX_LEFTOVER_SHARE * mean_units) & (
        units >= (_MIN_RELISTING_SHARE * mean_units).clip(_MIN_RELISTING_UNITS + recent_units)
    )
    cut_share, rise_share = _MIN_PRICED_SHARES[sales.period_days or 1]
    min_units = pl.when(price < last_price).then(cut_share).otherwise(rise_share) * mean_units
    max_units = (_MAX_PRICED_PEAK_RATIO * peak_units).clip(2 * _MIN_PRICED_UNITS)
    has_valid_price = units.is_between(min_units.clip(_MIN_PRICED_UNITS), max_units)
    has_valid_price |= (price > last_price) & (price <= max_price)
    return (units > 0) & ((mean_units.fill_null(0) == 0) | is_returning), has_valid_price


def _choose_period_days(sales: SalesTable, dates: Dates, today: datetime.date | None) -> int:
    header = sales.headers.get("date", "")
    names_weeks = sales.has_week_cells or is_week_header(header)
    gaps = np.diff(dates).astype(np.int64)
    if len(dates) and names_weeks and (len(dates) <= 3 or np.median(gaps) > 2):
        detect_period_days(dates)  # Refuses months.
        return 7
    if today is not None and (
        (len(dates) == 2 and gaps[0] % 7 == 0) or (len(dates) == 1 and dates[0].item() < today - _DAY)
    ):
        raise ConfigurationError(
            f"the sales file has sales only on {' and '.join(map(str, dates))}, which can be days or weeks. "
            f"If they are weeks, rename the header {header!r} to 'week start' or 'week ending'. Otherwise "
            "the next day with sales decides it"
        )
    return detect_period_days(dates)


def _get_week_date(sales: SalesTable) -> WeekDate | None:
    """What the cells or the header state takes precedence over the option."""
    if sales.has_week_cells:
        return "first"
    return find_week_date(sales.headers.get("date", "")) or sales.week_date


def _is_exported_before_closing(sales: SalesTable) -> bool:
    """The closing time is unknown, so low sales on the day of the export are taken for a part of that day."""
    if sales.export_hour >= _LATEST_CLOSING_HOUR:
        return False
    dates = list_sale_dates(sales)
    is_last_day = (
        len(dates) > 1 and dates[-1].item() + ((sales.period_days or 1) - 1) * _DAY == sales.exported_on
    )
    return is_last_day and _compute_last_share(sales) < _MIN_COMPLETE_SHARE


def _compute_last_share(sales: SalesTable) -> float:
    """Return the units of the last date as a share of the usual ones, of its weekday if there are any."""
    totals = (
        sales.rows.lazy()
        .filter(pl.col("units") > 0)
        .group_by("date")
        .agg(pl.sum("units"))
        .sort("date")
        .collect()
    )
    weekday = pl.col("date").dt.weekday()
    same_weekdays = totals.filter(weekday == weekday.last())
    units = (same_weekdays if same_weekdays.height > 1 else totals)["units"].to_numpy()
    return float(units[-1] / np.median(units[-5:-1]))


def _find_week_anchors(days: Indexes, sale_days: Indexes) -> Indexes:
    """Return the first day of the week of each of `days`. `sale_days` has the latest dates last."""
    latest = np.sort(sale_days[-_ANCHOR_DATE_COUNT:])[::-1]
    anchor = latest[np.bincount(latest % 7)[latest % 7].argmax()]
    offsets = (days - anchor) % 7
    # An export that is a day early has no row on its week's own date, unlike the rest of a split week.
    is_early = (offsets == 6) & ~np.isin(days + 1, sale_days) & np.isin(days, sale_days)
    is_early &= ~np.isin(days - 1, sale_days)
    return np.asarray(days - offsets + 7 * is_early, np.int64)


def _drop_weekly_prefix(sales: SalesTable) -> SalesTable:
    """Leave out the weekly rows of a file that continues with daily ones."""
    dates = list_sale_dates(sales)
    gaps = np.diff(dates).astype(np.int64)
    count = int((gaps < 6).argmax()) if len(gaps) else 0
    if count < _MIN_WEEKLY_PREFIX_COUNT or len(gaps) - count < 2 or np.median(gaps[count:]) > 2:
        return sales
    first_date = dates[count + 1].item()  # The date before it may still be that of a week.
    warning = (
        f"the dates before {first_date} are a week or more apart, so only the later, daily rows are used"
    )
    rows = sales.rows.filter(pl.col("date") >= first_date)
    return dataclasses.replace(sales, rows=rows, warnings=[*sales.warnings, warning])
