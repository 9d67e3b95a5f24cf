"""The options that say how to read a sales file or a catalog."""

import functools
import re
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click

from fedkin.cli.options.parameter_types import EXISTING_FILE
from fedkin.protocol.errors import ConfigurationError

if TYPE_CHECKING:
    from fedkin.forecast.sales import SalesTable
    from fedkin.forecast.sales.options import SalesOptions

Command = Callable[..., None]

ENCODING_HELP = "The encoding of a text file that is not UTF-8 or UTF-16, such as cp1252."
_FILTER_HELP = "Keep only the rows with this value, or with HEADER!=VALUE drop them. Repeatable."


@dataclass(frozen=True)
class SalesReader:
    options: "SalesOptions"
    options_path: Path | None
    """The file that some of `options` come from."""

    def read_file(self, path: Path, *, is_for_forecast: bool = False) -> "SalesTable":
        from fedkin.forecast.periods import check_week_date
        from fedkin.forecast.sales import read_sales

        return read_sales(
            path, options=self.options, is_for_forecast=is_for_forecast, check_table=check_week_date
        )

    def describe_options(self) -> list[str]:
        return (
            [f"options with {self.options_path}: {self.options.format_arguments()}"]
            if self.options_path
            else []
        )


def _check_assignments(
    context: click.Context, option: click.Parameter, values: tuple[str, ...]
) -> tuple[str, ...]:
    for value in values:
        if not re.match(r".+=", value, re.DOTALL):
            raise click.BadParameter(f"{value!r} is not {option.metavar}")
    return values


def _parse_mapping(
    context: click.Context, option: click.Parameter, values: tuple[str, ...]
) -> dict[str, str]:
    return dict(value.split("=", 1) for value in _check_assignments(context, option, values))


def _add_assignment_option(
    name: str, metavar: str, help_text: str, is_mapping: bool = False
) -> Callable[[Command], Command]:
    callback = _parse_mapping if is_mapping else _check_assignments
    return click.option(name, multiple=True, metavar=metavar, callback=callback, help=help_text)


def pass_sales_reader(function: Command) -> Command:
    """Add the options for ambiguous files, and pass a `SalesReader` with them as `reader`."""

    @click.option(
        "--sales-options",
        "options_path",
        type=EXISTING_FILE,
        help="Saved values of the options below.  [default: sales-options.toml beside the catalog]",
    )
    @click.option("--date-order", type=click.Choice(["dmy", "mdy", "ymd"]), help="For dates like 01/02/2026.")
    @click.option("--decimal-mark", type=click.Choice(["point", "comma"]), help="For numbers like 1,234.")
    @_add_assignment_option(
        "--column",
        "COLUMN=HEADER",
        "Name a column's header or number, as in units=Pieces, or none, as in price=. Repeatable.",
        is_mapping=True,
    )
    @click.option("--sheet", help="The Excel sheet, if several hold sales.")
    @click.option("--encoding", metavar="NAME", help=ENCODING_HELP)
    @_add_assignment_option("--where", "HEADER=VALUE", _FILTER_HELP)
    @_add_assignment_option("--subtract", "HEADER=VALUE", "The rows with this value are returns. Repeatable.")
    @click.option(
        "--count-unknown",
        multiple=True,
        metavar="HEADER",
        help="Its values of unknown meaning are sales. Repeatable.",
    )
    @click.option("--ignore-column", multiple=True, metavar="HEADER", help="Do not read it. Repeatable.")
    @_add_assignment_option(
        "--unit-factor",
        "UNIT=FACTOR",
        "Convert a unit of measure, as in CASE=12. Repeatable.",
        is_mapping=True,
    )
    @click.option(
        "--time-zone", metavar="NAME", help="The store's zone, such as Europe/Berlin, for UTC times."
    )
    @click.option(
        "--day-start", metavar="HH:MM", help="Earlier sales count for the day before, as with 04:00."
    )
    @click.option("--no-header", is_flag=True, help="The columns have only numbers, from 1.")
    @click.option("--row-per-unit", is_flag=True, help="Count each row as one unit.")
    @click.option("--column-per-product", is_flag=True, help="The headers are products.")
    @click.option("--negate-units", is_flag=True, help="Sales are negative in the file.")
    @click.option(
        "--count-section", multiple=True, metavar="TITLE", help="The rows under it are sales. Repeatable."
    )
    @click.option(
        "--end-section",
        multiple=True,
        metavar="TITLE=LINE",
        help="A dropped or subtracted section ends at this line. Repeatable.",
    )
    @click.option(
        "--continue-section", multiple=True, metavar="TITLE=LINE", help="It continues there. Repeatable."
    )
    @click.option(
        "--overlap",
        type=click.Choice(
            ["sum", "sum-sections", "replace", "replace-reports", "replace-sections", "replace-blocks"]
        ),
        help="For sales that occur again in another part of the file.",
    )
    @_add_assignment_option(
        "--copies",
        "KIND=keep|drop",
        "For rows that may be copies of others. KIND is days, rows, lines or omitted. Repeatable.",
        is_mapping=True,
    )
    @click.option("--week-date", type=click.Choice(["first", "last"]), help="The day that dates a week.")
    @functools.wraps(function)
    def run_command(options_path: Path | None, **arguments: Any) -> None:
        # Imported here, since `fedkin federation` runs without polars.
        import msgspec

        from fedkin.forecast.sales.options import SalesOptions, find_options_file, load_options

        fields = {
            name: arguments.pop(name.replace("-", "_")) for name in SalesOptions.__struct_encode_fields__
        }
        try:
            options = msgspec.convert(fields, SalesOptions, strict=False)
        except (msgspec.ValidationError, ConfigurationError) as error:
            raise click.UsageError(str(error)) from error
        if options_path is None and (catalog_path := arguments["catalog_path"]):
            options_path = find_options_file(catalog_path)
        if options_path is not None:
            options = load_options(options_path).merge(options)
        function(reader=SalesReader(options, options_path), **arguments)

    return run_command


def pass_catalog_options(function: Command) -> Command:
    """Add the options of a catalog file, and pass them as `catalog_options`, for `read_catalog`."""

    @click.option(
        "--catalog-column", "catalog_header", metavar="HEADER", help="The header of its product codes."
    )
    @click.option("--catalog-sheet", metavar="NAME", help="The Excel sheet, if several hold products.")
    @click.option("--catalog-encoding", metavar="NAME", help=ENCODING_HELP)
    @click.option(
        "--catalog-where",
        "catalog_filters",
        multiple=True,
        metavar="HEADER=VALUE",
        callback=_check_assignments,
        help=_FILTER_HELP,
    )
    @functools.wraps(function)
    def run_command(*positional_arguments: Any, **arguments: Any) -> None:
        options = {
            name: arguments.pop(f"catalog_{name}") for name in ("header", "sheet", "encoding", "filters")
        }
        function(*positional_arguments, catalog_options=options, **arguments)

    return run_command
