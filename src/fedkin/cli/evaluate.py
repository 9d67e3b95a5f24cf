"""`fedkin evaluate`."""

import functools
import sys
import typing
from collections.abc import Callable
from pathlib import Path

import click

from fedkin.cli.options.holidays import pass_holiday_region
from fedkin.cli.options.output_directory import create_output_directory
from fedkin.cli.options.parameter_types import DIRECTORY_PATH, EXISTING_FILE, POSITIVE_INTEGER
from fedkin.forecast.sales.options import DateOrder, WeekDate
from fedkin.simulation.evaluation.comparison import LIGHTGBM_METHOD, METHODS, SIMPLE_BASELINES
from fedkin.simulation.evaluation.fleets import FLEETS, LARGE_FLEETS, create_fleet
from fedkin.simulation.evaluation.gain_report import format_gains
from fedkin.simulation.evaluation.gains import GainSettings, measure_gains
from fedkin.simulation.evaluation.report import format_report, write_report
from fedkin.simulation.evaluation.task import DEFAULT_ROUND_COUNT, Fleet, Task
from fedkin.simulation.evaluation.workers import evaluate_fleets
from fedkin.simulation.sales_file import create_sales_task, read_chain

_FLEET_SETS = {
    "tuning": [name for name, fleet in FLEETS.items() if not fleet.is_held_out],
    "held-out": [name for name, fleet in FLEETS.items() if fleet.is_held_out],
    "all": list(FLEETS),
}
_DEFAULT_FLEETS = ("types", "changes")


@click.command(context_settings={"show_default": True})
@click.option(
    "--fleet",
    "fleet_names",
    multiple=True,
    type=click.Choice([*_FLEET_SETS, *FLEETS, *LARGE_FLEETS]),
    help=f"A synthetic fleet or a set of them; repeatable.  [default: {', '.join(_DEFAULT_FLEETS)}]",
)
@click.option(
    "--sales",
    "sales_path",
    type=EXISTING_FILE,
    help="A sales file with a store column, instead of synthetic fleets. Its last weeks are held out.",
)
@click.option("--history-days", type=POSITIVE_INTEGER, help="With --sales: train on only this many days.")
@click.option("--stores", "store_count", type=click.IntRange(min=2), help="With --sales: sample this many.")
@click.option("--date-order", type=click.Choice(typing.get_args(DateOrder)), help="With --sales.")
@click.option(
    "--week-date",
    type=click.Choice(typing.get_args(WeekDate)),
    help="With --sales: the day that dates a week.",
)
@pass_holiday_region
@click.option(
    "--method",
    "methods",
    multiple=True,
    type=click.Choice([*METHODS, LIGHTGBM_METHOD]),
    help="Repeatable.  [default: all; with --sales, local, fedavg, fedavg_finetuned, fedkin and fedkin_int8]",
)
@click.option(
    "--gains/--no-gains",
    "measures_gains",
    default=None,
    help="With --sales: also measure what federation gains mature stores, new stores, new products and first "
    "holidays, in up to three windows.  [default: yes, unless --method is given]",
)
@click.option("--rounds", "round_count", type=POSITIVE_INTEGER, default=DEFAULT_ROUND_COUNT)
@click.option(
    "--seeds", "seed_count", type=POSITIVE_INTEGER, default=1, help="Use the seeds 1 to this number."
)
@click.option("--output-directory", type=DIRECTORY_PATH, default="fedkin-evaluation")
def command(
    fleet_names: tuple[str, ...],
    sales_path: Path | None,
    history_days: int | None,
    store_count: int | None,
    date_order: DateOrder | None,
    week_date: WeekDate | None,
    holiday_region: str | None,
    methods: tuple[str, ...],
    measures_gains: bool | None,
    round_count: int,
    seed_count: int,
    output_directory: Path,
) -> None:
    """Compare the server's weighting rule with tuned baselines, offline.

    In each round 70% of the stores train and then sync one at a time. Each baseline is tuned on the
    held-out error of the first seed; fedkin is not tuned. fedkin_int8 is fedkin with the encoding int8.
    In fedkin_fit the stores call fit. lightgbm is a gradient-boosted model that each store fits alone.
    """
    factories: dict[str, Callable[[int], Fleet]]
    seeds, gains = range(1, seed_count + 1), []
    if sales_path is None:
        options = (history_days, store_count, date_order, week_date, holiday_region, measures_gains)
        if any(options) or LIGHTGBM_METHOD in methods:
            raise click.UsageError(
                "--history-days, --stores, --date-order, --week-date, --holidays, --gains and "
                "--method lightgbm need --sales"
            )
        factories = {
            name: functools.partial(create_fleet, name, round_count=round_count)
            for choice in fleet_names or _DEFAULT_FLEETS
            for name in _FLEET_SETS.get(choice, [choice])
        }
        methods = methods or tuple(METHODS)
    else:
        if fleet_names or {"oracle", "fedkin_fit"} & set(methods):
            raise click.UsageError("--sales cannot be combined with --fleet or --method oracle or fedkin_fit")
        create_task = functools.partial(
            create_sales_task,
            sales_path,
            history_days=history_days,
            store_count=store_count,
            date_order=date_order,
            holiday_region=holiday_region,
            week_date=week_date,
        )
        create_task(1)  # Reports a bad file before the workers start.
        factories = {sales_path.name: functools.partial(_create_sales_fleet, create_task, round_count)}
        measures_gains = not methods if measures_gains is None else measures_gains
        methods = methods or (*SIMPLE_BASELINES, "fedkin", "fedkin_int8")
    create_output_directory(output_directory)

    selected_methods = [name for name in (*METHODS, LIGHTGBM_METHOD) if name in methods]
    job_count = len(factories) * len(selected_methods)
    with click.progressbar(length=job_count, label="Evaluating", show_pos=True, file=sys.stderr) as bar:
        results = evaluate_fleets(factories, selected_methods, seeds, lambda: bar.update(1))
    click.echo(format_report(results))
    if sales_path and measures_gains:
        click.echo("Measuring the gains", err=True)
        chain = read_chain(sales_path, store_count, date_order, week_date, holiday_region is not None)
        gains = measure_gains(chain, GainSettings(round_count, history_days, holiday_region), seeds)
        click.echo(format_gains(gains))
    write_report(results, output_directory, gains)
    click.echo(f"Tables, plots and JSON are in {output_directory}")


def _create_sales_fleet(create_task: Callable[[int], Task], round_count: int, seed: int) -> Fleet:
    return Fleet(create_task(seed), seed, round_count)
