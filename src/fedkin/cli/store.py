"""`fedkin store`: the agent that runs in a store."""

import datetime
import functools
import logging
import math
from importlib import metadata
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click

from fedkin.cli.options.holidays import pass_holiday_region
from fedkin.cli.options.parameter_types import DIRECTORY_PATH, EXISTING_FILE, FILE_PATH
from fedkin.cli.options.tables import SalesReader, pass_catalog_options, pass_sales_reader
from fedkin.cli.store_inspect import inspect_sales
from fedkin.cli.store_schedule import repeat_without_once
from fedkin.forecast.sharing import DEFAULT_SHARED_FRACTION

if TYPE_CHECKING:
    from fedkin.client.credentials import Credentials
    from fedkin.forecast.output import CycleReport

_DATE = click.DateTime(["%Y-%m-%d"])
_logger = logging.getLogger("fedkin.store")


@click.group()
def command() -> None:
    """Read a store's sales, train, sync and forecast."""


command.add_command(inspect_sales)


def _parse_closures(
    context: click.Context, option: click.Parameter, texts: tuple[str, ...]
) -> list[tuple[datetime.date, datetime.date]]:
    closures = []
    for text in texts:
        dates = [_DATE.convert(part, option, context).date() for part in text.split("..", 1)]
        if dates[-1] < dates[0]:
            raise click.BadParameter(f"{text} ends before it starts")
        closures.append((dates[0], dates[-1]))
    return closures


@command.command("run", context_settings={"show_default": True})
@click.option(
    "--credentials", "credentials_path", type=EXISTING_FILE, required=True, help="The store's TOML file."
)
@click.option("--sales", "sales_path", type=EXISTING_FILE, required=True, help="CSV, Excel or Parquet.")
@click.option(
    "--catalog", "catalog_path", type=EXISTING_FILE, required=True, help="The federation's products."
)
@click.option(
    "--output",
    "output_path",
    type=FILE_PATH,
    default="forecast.csv",
    help="The forecast, as .csv or .xlsx. NAME.lead-time.csv and NAME.report.json go beside it.",
)
@click.option(
    "--state-directory",
    type=DIRECTORY_PATH,
    help="Holds the outbox and the adopted model.  [default: NAME.state beside the credentials file]",
)
@click.option("--horizon-days", type=click.IntRange(1, 28), default=14, help="Days to forecast.")
@click.option(
    "--lead-time-days", type=click.IntRange(1, 28), default=7, help="Days that an order must cover."
)
@click.option(
    "--order-date",
    type=_DATE,
    metavar="DATE",
    help="The first day to forecast, such as 2027-01-11. Later sales are not used.  [default: today]",
)
@click.option(
    "--closed",
    "closures",
    metavar="DATE[..DATE]",
    multiple=True,
    callback=_parse_closures,
    help="A day or a range of days on which the store was or will be closed. The sales of a day or week "
    "that overlaps it are left out. Repeatable.",
)
@click.option(
    "--service-level",
    "service_levels",
    type=click.FloatRange(1, 99.9),
    multiple=True,
    default=(50, 80, 95),
    help="The probability, in percent, with which the lead time's demand is covered. Repeatable.",
)
@pass_holiday_region
@click.option(
    "--new-product",
    "new_products",
    metavar="CODE",
    multiple=True,
    help="Also forecast this product, which is new or relisted. Repeatable.",
)
@click.option(
    "--on-sale-from",
    "listings",
    type=(_DATE, str),
    metavar="DATE CODE",
    multiple=True,
    help="The same, for a product that is on sale only from DATE. Repeatable.",
)
@click.option(
    "--expected-daily-units",
    type=click.FloatRange(0, 1e9, min_open=True),
    metavar="UNITS",
    help="Before the first sale: the units of all products on a mean day of the opening week. The plan rows "
    "name the products. It is ignored from the first day with sales on.",
)
@click.option(
    "--shared-fraction",
    type=click.FloatRange(0, 1),
    default=DEFAULT_SHARED_FRACTION,
    help="Of the store's products, the part whose patterns are uploaded. Uploads show that it sells those.",
)
@click.option(
    "--interval-minutes",
    type=click.FloatRange(0, 7 * 24 * 60, min_open=True),
    default=15,
    help="Mean time between cycles; each varies by up to 20%.",
)
@click.option(
    "--include-today", is_flag=True, help="Treat today's sales as complete: for a run after closing."
)
@click.option(
    "--accept-smaller-export",
    is_flag=True,
    help="Use the sales although they lack some of the last export's.",
)
@click.option("--once", is_flag=True, help="Run one cycle and exit, as for cron.")
@repeat_without_once
@pass_sales_reader
@pass_catalog_options
def run_agent(
    credentials_path: Path,
    sales_path: Path,
    catalog_path: Path,
    output_path: Path,
    state_directory: Path | None,
    horizon_days: int,
    lead_time_days: int,
    order_date: datetime.datetime | None,
    closures: list[tuple[datetime.date, datetime.date]],
    service_levels: tuple[float, ...],
    holiday_region: str | None,
    new_products: tuple[str, ...],
    listings: tuple[tuple[datetime.datetime, str], ...],
    expected_daily_units: float | None,
    shared_fraction: float,
    include_today: bool,
    accept_smaller_export: bool,
    reader: SalesReader,
    catalog_options: dict[str, Any],
) -> None:
    """Train on the sales, sync, and write a forecast. The files are read again in each cycle."""
    # Imported here, since `inspect` and the process that repeats the cycle need none of these.
    from fedkin.client.client import Client
    from fedkin.client.credentials import load_credentials
    from fedkin.forecast.agent_state import open_state
    from fedkin.forecast.catalog import read_catalog
    from fedkin.forecast.completeness import read_unchanged_file
    from fedkin.forecast.idle_cycles import CycleCounter, compute_input_digest
    from fedkin.forecast.output_paths import list_output_paths

    if output_path.suffix.lower() not in (".csv", ".xlsx"):
        raise click.BadParameter(f"{output_path} must end in .csv or .xlsx", param_hint="--output")
    if expected_daily_units is not None and math.isnan(expected_daily_units):
        raise click.BadParameter("nan is not a number of units", param_hint="--expected-daily-units")
    state_directory = state_directory or credentials_path.with_suffix(".state")
    credentials = load_credentials(credentials_path)
    with open_state(credentials, state_directory, credentials_path) as (directory, client):
        options = {
            name: value
            for name, value in sorted(click.get_current_context().params.items())
            if name not in ("interval_minutes", "exit_with_parent")
        }
        input_digest = compute_input_digest(
            sales_path,
            [catalog_path, credentials_path],
            reader.options,
            (metadata.version("fedkin"), options),
        )
        counter = CycleCounter(directory, input_digest, list_output_paths(output_path))
        if isinstance(client, Client) and counter.try_skip_cycle(client):
            click.echo(
                f"{datetime.datetime.now():%Y-%m-%d %H:%M:%S} kept {output_path}: the sales are unchanged, "
                f"and version {counter.version} has settled. Idle cycles before the next sync: "
                f"{counter.count_remaining_idle_cycles()}"
            )
            return
        sales = read_unchanged_file(sales_path, functools.partial(reader.read_file, is_for_forecast=True))
        catalog = read_catalog(catalog_path, sales, **catalog_options)
        # JAX is loaded after the reader has returned its memory.
        from fedkin.forecast.agent import AgentSettings, Cycle
        from fedkin.forecast.order_plan import OrderPlan

        for path in list_output_paths(output_path):
            if path.exists() and any(map(path.samefile, (credentials_path, sales_path, catalog_path))):
                raise click.BadParameter(f"{path} is an input file", param_hint="--output")
        plan = OrderPlan(
            includes_today=include_today,
            order_date=order_date.date() if order_date else None,
            closures=closures,
            new_products=new_products,
            listing_dates={code: date.date() for date, code in listings},
            expected_daily_units=expected_daily_units,
        )
        settings = AgentSettings(
            state_directory=directory,
            output_path=output_path,
            horizon_days=horizon_days,
            plan=plan,
            accepts_smaller_export=accept_smaller_export,
            lead_time_days=lead_time_days,
            service_levels=sorted(set(service_levels)),
            holiday_region=holiday_region,
            shared_fraction=shared_fraction,
            secret_directory=state_directory,
            secret_copy_path=credentials_path.with_suffix(".secret"),
        )
        cycle = Cycle(client, sales, catalog, settings)
        notes = [
            sales.describe_headers(),
            *reader.describe_options(),
            *(f"rows left out: {issue}" for issue in sales.excluded),
        ]
        del sales  # Frees the rows before training.
        report = cycle.run()
        if report.cloud_version is not None and cycle.permanent_error is None:
            counter.record_sync(report.cloud_version)
        _print_report(report, output_path, credentials)
    for note in notes:
        click.echo(f"  {note}")
    if cycle.permanent_error is not None:
        raise cycle.permanent_error


def _print_report(report: "CycleReport", output_path: Path, credentials: "Credentials") -> None:
    for warning in report.warnings:
        _logger.warning("%s", warning)
    click.echo(
        f"{report.created_at:%Y-%m-%d %H:%M:%S} wrote {output_path}: {report.product_count} products, "
        f"{report.first_date} to {report.last_date}"
    )
    sync_result = (
        "not synced" if report.cloud_version is None else f"synced to version {report.cloud_version}"
    )
    # Only the user can notice that these are another store's credentials.
    click.echo(
        f"  {credentials.client_id} in federation {credentials.federation}: {sync_result}; "
        f"adopted the {report.adopted_model} model"
    )
    if backtest := report.backtest:
        click.echo(
            f"  backtest {backtest.first_date} to {backtest.last_date}: WAPE {backtest.wape:.1%}, "
            f"seasonal naive {backtest.seasonal_naive_wape:.1%}, bias {backtest.bias:+.1%}"
        )
