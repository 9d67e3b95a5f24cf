"""`fedkin store`: the agent that runs in a store, and a check of its sales file."""

import functools
import logging
import random
import signal
import time
from collections.abc import Callable
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click
import polars as pl

from fedkin.cli.parameter_types import DIRECTORY_PATH, EXISTING_FILE, FILE_PATH
from fedkin.forecast.catalog import normalize_code, read_catalog
from fedkin.forecast.dates import DateOrder
from fedkin.forecast.numbers import DecimalMark
from fedkin.forecast.sales import OPTIONAL_COLUMNS, REQUIRED_COLUMNS, SalesTable, read_sales
from fedkin.protocol.errors import FedkinError

if TYPE_CHECKING:
    from fedkin.client.credentials import Credentials
    from fedkin.forecast.output import CycleReport

SalesReader = Callable[[Path], SalesTable]

INTERVAL_JITTER = 0.2
_logger = logging.getLogger("fedkin.store")


def _parse_headers(
    context: click.Context, option: click.Parameter, values: tuple[str, ...]
) -> dict[str, str]:
    columns = (*REQUIRED_COLUMNS, *OPTIONAL_COLUMNS)
    headers = {column: header for column, _, header in (value.partition("=") for value in values)}
    if not all(column in columns and header for column, header in headers.items()):
        raise click.BadParameter(f"expected COLUMN=HEADER with a COLUMN of {', '.join(columns)}")
    return headers


def _pass_sales_reader(function: Callable[..., None]) -> Callable[..., None]:
    """Add the options for ambiguous files, and pass `read_sales` bound to them as `read_file`."""

    @click.option("--date-order", type=click.Choice(["dmy", "mdy", "ymd"]), help="For dates like 01/02/2026.")
    @click.option("--decimal-mark", type=click.Choice(["point", "comma"]), help="For numbers like 1,234.")
    @click.option(
        "--column",
        "headers",
        multiple=True,
        metavar="COLUMN=HEADER",
        callback=_parse_headers,
        help="Name a column's header, as in units=Pieces. Repeatable.",
    )
    @click.option("--sheet", help="The Excel sheet, if several hold sales.")
    @functools.wraps(function)
    def run_command(
        date_order: DateOrder | None,
        decimal_mark: DecimalMark | None,
        headers: dict[str, str],
        sheet: str | None,
        **arguments: Any,
    ) -> None:
        read_file = functools.partial(
            read_sales, date_order=date_order, decimal_mark=decimal_mark, headers=headers, sheet=sheet
        )
        function(read_file=read_file, **arguments)

    return run_command


@click.group()
def command() -> None:
    """Read a store's sales, train, sync and forecast."""


@command.command("inspect")
@click.argument("sales_path", metavar="FILE", type=EXISTING_FILE)
@click.option("--catalog", "catalog_path", type=EXISTING_FILE, help="Also list the products that it lacks.")
@_pass_sales_reader
def inspect_sales(sales_path: Path, catalog_path: Path | None, read_file: SalesReader) -> None:
    """Print what is read from a sales file, and which rows are left out."""
    table = read_file(sales_path)
    sales = table.rows.filter(pl.col("units").is_not_null())
    prices = sales["price"].drop_nulls()
    figures: dict[str, object] = {
        "rows": sales.height,
        "products": len(set(map(normalize_code, sales["product"].unique()))),
        "date range": f"{sales['date'].min()!s} to {sales['date'].max()!s}",
        "dates with rows": sales["date"].n_unique(),
        "total units": _format_number(sales["units"].sum()),
        "rows with returns": (sales["units"] < 0).sum(),
        "rows with a price": len(prices),
        "mean price": _format_number(prices.mean()) if len(prices) else "none",
        "rows on promotion": (sales["promotion"] > 0).sum(),
        "planned rows": table.rows.height - sales.height,
    }
    if (store_count := sales["store"].drop_nulls().n_unique()) > 1:
        figures["stores"] = store_count
    if catalog_path is not None:
        unlisted_products = read_catalog(catalog_path).find_unlisted_products(table)
        figures["not in catalog"] = f"{len(unlisted_products)} {unlisted_products[:10] or ''}".strip()
    for name, value in figures.items():
        click.echo(f"{name}: {value}")
    click.echo(f"rows left out: {sum(issue.row_count for issue in table.left_out)}")
    for issue in table.left_out:
        click.echo(f"  {issue}")
    for issue in table.ignored_values:
        click.echo(f"values ignored: {issue}")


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
    help="The forecast, as .csv or .xlsx. The backtest goes beside it, to NAME.report.json.",
)
@click.option(
    "--state-directory",
    type=DIRECTORY_PATH,
    help="Holds the outbox and the adopted model.  [default: NAME.state beside the credentials file]",
)
@click.option("--horizon-days", type=click.IntRange(1, 28), default=14, help="Days to forecast.")
@click.option(
    "--interval-minutes",
    type=click.FloatRange(0, 7 * 24 * 60, min_open=True),
    default=15,
    help="Mean time between cycles; each varies by up to 20%.",
)
@click.option(
    "--include-today", is_flag=True, help="Treat today's sales as complete: for a run after closing."
)
@click.option("--once", is_flag=True, help="Run one cycle and exit, as for cron.")
@_pass_sales_reader
def run_agent(
    credentials_path: Path,
    sales_path: Path,
    catalog_path: Path,
    output_path: Path,
    state_directory: Path | None,
    horizon_days: int,
    interval_minutes: float,
    include_today: bool,
    once: bool,
    read_file: SalesReader,
) -> None:
    """Train on the sales, sync, and write a forecast. The files are read again in each cycle."""
    # JAX's garbage collection callback can swallow a KeyboardInterrupt. The agent may be killed at any point.
    previous_handler = signal.signal(signal.SIGINT, signal.SIG_DFL)
    click.get_current_context().call_on_close(lambda: signal.signal(signal.SIGINT, previous_handler))
    # Imported here, since JAX would add a second to `fedkin store inspect`.
    from fedkin.client.client import Client
    from fedkin.forecast.agent import AgentSettings, Cycle, lock_agent

    if output_path.exists() and any(map(output_path.samefile, (credentials_path, sales_path, catalog_path))):
        raise click.BadParameter(f"{output_path} is an input file", param_hint="--output")
    if output_path.suffix.lower() not in (".csv", ".xlsx"):
        raise click.BadParameter(f"{output_path} must end in .csv or .xlsx", param_hint="--output")
    logging.basicConfig(format="%(asctime)s %(levelname)s %(message)s")
    state_directory = state_directory or credentials_path.with_suffix(".state")
    settings = AgentSettings(state_directory, output_path, horizon_days, include_today)

    def run_cycle() -> None:
        with (
            Client.from_credentials(credentials_path, state_directory) as client,
            lock_agent(state_directory),
        ):
            cycle = Cycle(client, read_file(sales_path), read_catalog(catalog_path), settings)
            _print_report(cycle.run(), output_path, client.credentials)
        if cycle.permanent_error is not None:
            raise cycle.permanent_error

    if once:
        run_cycle()
    else:
        _repeat_cycle(run_cycle, 60 * interval_minutes)


def _repeat_cycle(run_cycle: Callable[[], None], interval_s: float) -> None:
    while True:
        next_start = time.monotonic() + interval_s * random.uniform(1 - INTERVAL_JITTER, 1 + INTERVAL_JITTER)
        try:
            run_cycle()
        except FedkinError as error:  # For example an export that is being rewritten.
            _logger.error("%s", error)
        time.sleep(max(0.0, next_start - time.monotonic()))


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
            f"seasonal naive {backtest.seasonal_naive_wape:.1%}"
        )


def _format_number(value: object) -> str:
    return f"{value:.4f}".rstrip("0").rstrip(".")
