"""What the administrator's commands share: the admin file option and the output formats."""

import functools
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import Any

import click
import msgspec

from fedkin.cli.parameter_types import FILE_PATH
from fedkin.client.admin import AdminClient

json_option = click.option("--json", "as_json", is_flag=True, help="Print JSON.")


def pass_admin_client(callback: Callable[..., None]) -> Callable[..., None]:
    """Add the option `--admin-file` and pass its `AdminClient` as the first argument.

    The token is read from a file, since other users of a machine can see a process's arguments.
    """

    @click.option(
        "--admin-file",
        type=FILE_PATH,
        default="admin.toml",
        envvar="FEDKIN_ADMIN_FILE",
        show_default=True,
        show_envvar=True,
        help="File with the cluster's endpoints and admin token, written by 'fedkin cluster'.",
    )
    @functools.wraps(callback)
    def call_with_client(admin_file: Path, **arguments: Any) -> None:
        descriptions: list[str] = []

        def print_first_outage(description: str) -> None:
            if not descriptions:
                descriptions.append(description)
                click.echo(f"Warning: {description}", err=True)

        with AdminClient.from_file(admin_file, on_outage=print_first_outage) as admin:
            callback(admin, **arguments)

    return call_with_client


def print_json(message: object) -> None:
    click.echo(msgspec.json.format(msgspec.json.encode(message)))


def print_table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    lines = [list(header), *([str(cell) for cell in row] for row in rows)]
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    click.echo("\n".join("  ".join(map(str.ljust, line, widths)).rstrip() for line in lines))
